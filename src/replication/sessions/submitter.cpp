#include "replication/sessions/submitter.h"

#include <algorithm>

#include "session/entry_codec.h"

namespace seawall::replication {
namespace {

/// The primary's queue is twice as long, so it refuses no submission while nodes agree on the roster.
constexpr size_t kInFlightEntryCountMax = size_t{1} << 18;
constexpr size_t kSubmissionsPerChunk = 4;

/// Longer than the round trip to the primary, so that the number of submissions in flight can grow.
Duration get_adoption_sample_duration(const PeerTable& peers, const ViewState& view) {
  return std::chrono::milliseconds(50) +
         peers.get_sites().get_link_delay(view.find_primary().value_or(peers.get_local_id()));
}

}  // namespace

Submitter::Submitter(Core& core, Duration result_timeout)
    : options_(core.options),
      table_(core.table),
      environment_(core.environment),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      outbox_(core.outbox),
      result_timeout_(result_timeout) {}

void Submitter::add(Submission submission, Duration delay) {
  entry_count_ += submission.entry_count;
  pending_.push_back({std::move(submission), environment_.draw_token(), clock_.get_now() + delay, clock_.get_now()});
}

/// A lost submission stops the cluster's ticks, so a node with few of them asks for their results early.
Duration Submitter::get_result_timeout() const {
  constexpr size_t kCheapEntryCountMax = 1024;
  if (entry_count_ > kCheapEntryCountMax) return result_timeout_;
  return std::min(result_timeout_, 2 * std::max(kPeerTimeout, result_delay_));
}

void Submitter::handle_result(const SubmitResult& result) {
  const auto pending = std::ranges::find(pending_, result.nonce, &Pending::nonce);
  if (pending == pending_.end()) return;
  result_delay_ = clock_.get_now() - pending->send_time;
  // The primary answers in order, so those that were sent later are queued there and not lost.
  for (Pending& later : std::ranges::subrange(pending + 1, pending_.end())) {
    if (later.awaits_result) later.due_time = clock_.get_now() + get_result_timeout();
  }
  if (pending->submission.kind == SubmitKind::kAdopted && result.version.is_set()) {
    adoption_result_times_.push_back(clock_.get_now());
    while (clock_.has_elapsed(adoption_result_times_.front(), get_adoption_sample_duration(peers_, view_)))
      adoption_result_times_.pop_front();
  }
  pending->awaits_result = false;
  pending->result = result.version;
  pending->due_time = clock_.get_now() + (result.version.is_set() ? kMemberLease : kPollInterval / 2);
}

/// Another node may have reported the same hits. Once those sessions have expired, a late refresh would revive them.
void Submitter::remove_covered_refreshes(Pending& pending) {
  Submission& submission = pending.submission;
  if (submission.kind != SubmitKind::kRefresh || clock_.is_recent(pending.encode_time, kResponseTimeout)) return;
  pending.encode_time = clock_.get_now();
  submission.entries.clear();
  table_.encode_uncovered(submission.slot_indexes, get_margin_ticks(peers_.is_filter(peers_.get_local_id())),
                          submission.entries);
  entry_count_ -= submission.entry_count - submission.slot_indexes.size();
  submission.entry_count = submission.slot_indexes.size();
}

void Submitter::send_submissions() {
  if (pending_.empty()) return;
  const std::optional<NodeId> primary = view_.find_primary();
  if (!primary) return;
  const View view = *primary == peers_.get_local_id() ? view_.get_fence() : peers_.get_peer(*primary).summary.fence;
  const bool is_new_view = std::exchange(primary_view_, view) != view;
  for (Pending& pending : pending_) {
    if (!is_new_view && !clock_.poll_timer(pending.due_time, {})) continue;
    pending.due_time = clock_.get_now() + get_result_timeout();
    if (!is_new_view && pending.awaits_result && clock_.is_recent(pending.send_time, result_timeout_)) {
      // The primary ignores the nonce of a queued submission. It answers that of a lost one, whose entries the caller
      // then finds uncovered.
      outbox_.send(*primary, Submit{pending.nonce, pending.submission.kind});
      continue;
    }
    remove_covered_refreshes(pending);
    outbox_.send(*primary, Submit{pending.nonce, pending.submission.kind, pending.submission.entries});
    pending.awaits_result = true;
    pending.send_time = clock_.get_now();
  }
}

std::optional<Submission> Submitter::take_completed() {
  const auto completed =
      std::ranges::find_if(pending_, [this](const Pending& pending) { return store_.has_applied(pending.result); });
  if (completed == pending_.end()) return std::nullopt;
  Submission submission = std::move(completed->submission);
  pending_.erase(completed);
  entry_count_ -= submission.entry_count;
  return submission;
}

size_t Submitter::drop_before(Instant instant) {
  size_t dropped_count = 0;
  std::erase_if(pending_, [&](const Pending& pending) {
    const bool is_dropped = pending.submission.origin_time < instant;
    if (is_dropped) dropped_count += pending.submission.entry_count;
    return is_dropped;
  });
  entry_count_ -= dropped_count;
  return dropped_count;
}

std::vector<SlotIndex> Submitter::take_slot_indexes() {
  std::vector<SlotIndex> slot_indexes;
  for (const Pending& pending : pending_) {
    std::ranges::copy(pending.submission.slot_indexes, std::back_inserter(slot_indexes));
  }
  drop_before(Instant::max());
  return slot_indexes;
}

size_t Submitter::get_free_count() const {
  constexpr size_t kSubmissionCountMax = 64;
  const size_t filter_count = peers_.get_filters().size();
  const size_t role_node_count =
      peers_.is_filter(peers_.get_local_id()) ? filter_count : peers_.get_roster().nodes.size() - filter_count;
  const size_t window = kInFlightEntryCountMax / 2 / role_node_count;
  if (entry_count_ >= window || pending_.size() >= kSubmissionCountMax) return 0;
  return std::clamp<size_t>(options_.chunk_bytes / kIpv4EntrySize / kSubmissionsPerChunk, 1, window - entry_count_);
}

bool Submitter::can_add_adoption() const {
  const auto is_unanswered = [](const Pending& pending) {
    return pending.submission.kind == SubmitKind::kAdopted && !pending.result.is_set();
  };
  const auto is_recent = [this](Instant time) {
    return clock_.is_recent(time, get_adoption_sample_duration(peers_, view_));
  };
  return std::ranges::count_if(pending_, is_unanswered) <= std::ranges::count_if(adoption_result_times_, is_recent);
}

Instant Submitter::get_oldest_origin() const {
  Instant oldest = Instant::max();
  for (const Pending& pending : pending_) oldest = std::min(oldest, pending.submission.origin_time);
  return oldest;
}

}  // namespace seawall::replication
