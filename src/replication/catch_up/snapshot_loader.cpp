#include "replication/catch_up/snapshot_loader.h"

#include <fmt/format.h>

#include <algorithm>

namespace seawall::replication {
namespace {

/// The window covers several scheduling delays on busy machines, and stays below the donor's limit on its queue.
constexpr uint64_t kWindowBytes = kMessageSizeMax / 2;
constexpr uint64_t kWindowPartitionCountMin = 2;
constexpr uint64_t kWindowPartitionCountMax = 32;
/// An overloaded donor's bulk thread can wait for a core for over 10 s.
constexpr Duration kStallTimeoutMax = std::chrono::seconds(30);

}  // namespace

SnapshotLoader::SnapshotLoader(Core& core)
    : options_(core.options),
      table_(core.table),
      environment_(core.environment),
      counters_(core.counters),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      outbox_(core.outbox),
      donor_selector_(core) {}

void SnapshotLoader::start(NodeId donor, bool donor_wins) {
  if (!is_table_writable_ || clock_.get_now() < retry_time_) return;
  transfer_ = Transfer{.donor = donor,
                       .nonce = environment_.draw_token(),
                       .donor_incarnation = peers_.get_peer(donor).summary.incarnation,
                       .donor_wins = donor_wins,
                       .applied_at_request = store_.get_applied(),
                       .request_time = clock_.get_now()};
  progress_time_ = clock_.get_now();
  outbox_.send(donor, SnapshotRequest{transfer_->nonce}, Channel::kBulk);
}

void SnapshotLoader::handle_start(NodeId source, const SnapshotStart& start) {
  if (!transfer_ || transfer_->donor != source || transfer_->nonce != start.nonce || transfer_->has_started) return;
  if (start.partition_count == 0 || !prepare_store(start)) return fail();
  store_.start_snapshot(start.state, false, {start.partition_count, start.session_count});
  claim_.reset();
  if (load_start_time_ == kNever) load_start_time_ = clock_.get_now();
  transfer_->has_started = true;
  transfer_->donor_generation = start.generation;
  transfer_->store_generation = store_.get_generation();
  transfer_->partition_count = start.partition_count;
  progress_time_ = clock_.get_now();
  ++counters_.snapshots_started;
  environment_.report_event({EventKind::kSnapshotStarted, source, start.session_count,
                             fmt::format("loading {} sessions at {} from {}", start.session_count,
                                         format_version(start.state.chain.tip), peers_.get_roster().get_name(source))});
  request_partitions();
}

/// Returns false if this node must not take the snapshot.
bool SnapshotLoader::prepare_store(const SnapshotStart& start) {
  is_capacity_too_low_ = options_.max_sessions < start.state.max_sessions;
  if (is_capacity_too_low_ || view_.is_primary()) return false;
  if (store_.has_version() && store_.get_applied() != transfer_->applied_at_request) return false;
  const bool donor_wins = transfer_->donor_wins || start.primary_view == view_.get_fence();
  if (donor_wins || store_.get_merged() <= start.state.chain.tip) return true;
  // The donor is behind. Only a node that holds nothing but part of a snapshot starts again from it.
  if (store_.was_verified() || store_.has_version()) return false;
  store_.discard();
  return true;
}

void SnapshotLoader::handle_part(NodeId source, const SnapshotPart& part) {
  if (!transfer_ || !transfer_->has_started || transfer_->donor != source || transfer_->nonce != part.nonce) return;
  if (part.generation != transfer_->donor_generation || store_.get_generation() != transfer_->store_generation) {
    return fail("the donor's table or this node's was replaced");
  }
  // The expected part may be queued behind discarded ones. Requesting it again would add duplicates to that queue.
  transfer_->request_time = clock_.get_now();
  if (std::exchange(transfer_->is_probing, false) && part.partition_index > transfer_->received_count) {
    transfer_->requested_count = transfer_->received_count;
    return request_partitions();
  }
  if (part.partition_index != transfer_->received_count || part.partition_index >= transfer_->partition_count) return;
  store_.merge_snapshot_part(part);
  progress_time_ = clock_.get_now();
  ++transfer_->received_count;
  transfer_->part_size_max = std::max(transfer_->part_size_max, part.entries.size());
  transfer_->requested_count = std::max(transfer_->requested_count, transfer_->received_count);
  if (transfer_->received_count < transfer_->partition_count) return request_partitions();
  store_.finish_snapshot();
  outbox_.request_poll();
}

void SnapshotLoader::request_partitions() {
  // A slow poll suggests that the snapshot fills a queue that the live stream shares.
  const bool is_congested = peers_.get_peer(transfer_->donor).round_trip >
                            2 * kPollInterval + peers_.get_sites().get_link_delay(transfer_->donor);
  const uint64_t window =
      is_congested || transfer_->received_count == 0
          ? kWindowPartitionCountMin
          : std::clamp(kWindowBytes / transfer_->part_size_max, kWindowPartitionCountMin, kWindowPartitionCountMax);
  transfer_->request_time = clock_.get_now();
  // Requests leave in groups, because each group wakes three threads.
  if (transfer_->requested_count - transfer_->received_count > window * 3 / 4) return;
  const uint64_t end_index = std::min(transfer_->partition_count, transfer_->received_count + window);
  for (; transfer_->requested_count < end_index; ++transfer_->requested_count) {
    outbox_.send(transfer_->donor, SnapshotRequest{transfer_->nonce, transfer_->requested_count}, Channel::kBulk);
  }
}

void SnapshotLoader::handle_reply(NodeId source, const Reply& reply) {
  if (store_.get_phase() != Store::Phase::kVerifying && store_.get_phase() != Store::Phase::kRestored) return;
  const bool is_donor = reply.summary.is_verified || (get_donor() == source && reply.summary.applied.is_set());
  if (!is_donor) return;
  const DigestClaim claim{reply.summary.applied, reply.digest};
  // A voter's image may be the last copy of its newest sessions. Any donor may confirm it, but a filter that no quorum
  // checks must not refute it.
  const bool is_voter_image = store_.is_from_disk() && peers_.is_voter(peers_.get_local_id());
  const bool confirms_image =
      is_voter_image && claim.version == store_.get_applied() && claim.digest == table_.get_digest();
  const bool may_refute = reply.stream && !(is_voter_image && peers_.is_filter(source) && !reply.summary.is_current);
  if (!confirms_image && !may_refute) return;
  if (!claim_ || claim.version.view != claim_->version.view || store_.has_applied(claim.version)) claim_ = claim;
  verify_claim();
}

void SnapshotLoader::verify_claim() {
  if (!claim_ || store_.get_applied().index < claim_->version.index) return;
  const DigestClaim claim = *std::exchange(claim_, std::nullopt);
  if (store_.is_verified() || !store_.check_digest(claim)) return;
  store_.mark_verified();
  failed_donor_.reset();
  outbox_.request_poll();
}

void SnapshotLoader::request_snapshot_parts() {
  // While this thread was descheduled it asked for nothing, which is not the donor's failure.
  progress_time_ = std::max(progress_time_, clock_.get_resume_time());
  verify_claim();
  if (store_.has_version()) load_start_time_ = kNever;
  if (!transfer_) return;
  if (transfer_->has_started && store_.is_verified()) return abort();
  if (store_.get_phase() == Store::Phase::kVerifying && transfer_->has_started &&
      std::exchange(transfer_->applied_at_request, store_.get_applied()) != store_.get_applied()) {
    progress_time_ = clock_.get_now();
  }
  if (transfer_->has_started && store_.get_generation() != transfer_->store_generation)
    return fail("the table diverged");
  if (peers_.get_peer(transfer_->donor).summary.incarnation != transfer_->donor_incarnation)
    return fail("the donor restarted");
  const Peer& donor = peers_.get_peer(transfer_->donor);
  if (transfer_->has_started && !donor.summary.applied.is_set()) return fail("the donor lost its table");
  if (const std::optional<std::string_view> reason = find_expired_timeout()) return fail(*reason);
  // Repeated requests would accumulate in a stalled connection, and the donor would answer them all when it resumes.
  if (is_donor_silent()) return;
  if (!clock_.poll_timer(transfer_->request_time, transfer_->has_started ? kResponseTimeout : kPeerTimeout)) return;
  transfer_->request_time = clock_.get_now();
  if (!transfer_->has_started) return outbox_.send(transfer_->donor, SnapshotRequest{transfer_->nonce}, Channel::kBulk);
  if (transfer_->received_count == transfer_->partition_count) return;
  // Parts arrive in order, so the answer to the last request shows whether the others are lost or only delayed.
  transfer_->is_probing = true;
  outbox_.send(transfer_->donor, SnapshotRequest{transfer_->nonce, transfer_->requested_count - 1}, Channel::kBulk);
}

std::optional<std::string_view> SnapshotLoader::find_expired_timeout() const {
  if (clock_.is_recent(progress_time_, 2 * kPollInterval)) return std::nullopt;
  const NodeId donor_id = transfer_->donor;
  const Peer& donor = peers_.get_peer(donor_id);
  if (store_.get_phase() <= Store::Phase::kLoading && donor.summary.is_verified) {
    // A restart discards the received partitions and the replies in flight, and gains nothing with the same donor.
    const bool has_other_donor = donor_selector_.select_donor(donor_id).value_or(donor_id) != donor_id;
    if (!has_other_donor && clock_.is_recent(progress_time_, kStallTimeoutMax)) return std::nullopt;
  }
  // A transfer that has not begun loses nothing by changing its donor.
  const bool can_donate = peers_.can_fetch_from(donor_id) && donor.summary.applied.is_set();
  if (!transfer_->has_started && !can_donate) return "the donor is unavailable";
  if (clock_.has_elapsed(progress_time_, compute_stall_timeout())) return "the transfer stalled";
  if (is_donor_silent()) return "the donor stopped answering";
  return std::nullopt;
}

/// The other donors may be as slow. The timeout grows with the time spent loading, so that one transfer finishes.
Duration SnapshotLoader::compute_stall_timeout() const {
  const bool is_loading = transfer_ && transfer_->has_started && store_.get_phase() <= Store::Phase::kLoading;
  if (!is_loading || load_start_time_ == kNever) return kStallTimeout;
  return std::clamp(progress_time_ - load_start_time_, kStallTimeout, kStallTimeoutMax);
}

bool SnapshotLoader::is_donor_silent() const {
  return transfer_ &&
         clock_.has_elapsed(std::max(peers_.get_peer(transfer_->donor).summary_time, progress_time_), kResponseTimeout);
}

void SnapshotLoader::fail(std::string_view reason) {
  if (transfer_->has_started) {
    environment_.report_event({EventKind::kSnapshotFailed, transfer_->donor, transfer_->received_count,
                               fmt::format("the snapshot from {} ended after {} of {} partitions: {}",
                                           peers_.get_roster().get_name(transfer_->donor), transfer_->received_count,
                                           transfer_->partition_count, reason)});
  }
  failed_donor_ = transfer_->donor;
  last_failure_ = reason.empty() ? "" : fmt::format("gave up waiting for {}: {}", describe_awaited_step(), reason);
  retry_time_ = clock_.get_now() + (is_capacity_too_low_ ? kStallTimeout : kPollInterval);
  transfer_.reset();
}

std::string SnapshotLoader::describe_awaited_step() const {
  const std::string donor = peers_.get_roster().get_name(transfer_->donor);
  if (!transfer_->has_started) return fmt::format("the start of a snapshot from {} on the bulk connection", donor);
  if (transfer_->received_count == transfer_->partition_count) return fmt::format("the log and digest from {}", donor);
  return fmt::format("partition {} of {} from {} on the bulk connection", transfer_->received_count + 1,
                     transfer_->partition_count, donor);
}

std::string SnapshotLoader::describe_stall() const {
  if (transfer_ && clock_.has_elapsed(progress_time_, kResponseTimeout)) {
    return fmt::format("stalled for {} ms, waiting for {}",
                       (clock_.get_now() - progress_time_) / std::chrono::milliseconds(1), describe_awaited_step());
  }
  return failed_donor_ && clock_.is_recent(retry_time_, kStallTimeout) ? last_failure_ : "";
}

std::optional<NodeId> SnapshotLoader::get_donor() const {
  return transfer_ ? std::optional(transfer_->donor) : std::nullopt;
}

std::optional<double> SnapshotLoader::get_fraction() const {
  if (!transfer_ || !transfer_->has_started) return std::nullopt;
  return static_cast<double>(transfer_->received_count) / static_cast<double>(transfer_->partition_count);
}

}  // namespace seawall::replication
