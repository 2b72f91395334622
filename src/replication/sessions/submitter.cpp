#include "replication/sessions/submitter.h"

#include <algorithm>

#include "session/entry_codec.h"

namespace seawall::replication {
namespace {

/// The primary's queue is twice as long, so it refuses no submission while nodes agree on the roster.
constexpr size_t kInFlightEntryCountMax = size_t{1} << 18;
constexpr size_t kSubmissionsPerChunk = 4;
/// An older primary would answer a query for lost inserts as if it had sequenced them.
constexpr uint8_t kInsertQueryWireVersion = 4;

uint64_t to_position(Instant time) { return static_cast<uint64_t>(time.time_since_epoch().count()); }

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
  // The answer to a query that crossed the result says nothing new.
  if (pending == pending_.end() || (!pending->awaits_result && !result.version.is_set())) return;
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

/// A query is a submission without entries. The primary ignores it if the nonce is queued. Otherwise it refuses
/// inserts, and answers refreshes, whose entries the caller then finds uncovered.
bool Submitter::can_query_result(const Pending& pending, const Summary& primary) const {
  if (!pending.awaits_result) return false;
  if (pending.submission.kind == SubmitKind::kRefresh) return clock_.is_recent(pending.send_time, result_timeout_);
  return primary.wire_version >= kInsertQueryWireVersion;
}

void Submitter::update_path(NodeId primary) {
  const Peer& peer = peers_.get_peer(primary);
  const bool is_local = primary == peers_.get_local_id();
  const View view = is_local ? view_.get_fence() : peer.summary.fence;
  if (std::exchange(primary_view_, view) != view) {
    path_.reset();
    for (Pending& pending : pending_) {
      pending.due_time = clock_.get_now();
      pending.awaits_result = false;
    }
  }
  if (is_local) return path_.reset();
  if (!path_) path_.emplace(clock_, options_.chunk_bytes);
  if (peer.answered_poll_time == kNever) return;
  path_->record_acknowledgement(to_position(peer.answered_poll_time), peer.answered_poll_time + peer.round_trip);
}

void Submitter::send_entries(NodeId primary, Pending& pending) {
  remove_covered_refreshes(pending);
  const Submission& submission = pending.submission;
  Submit submit{pending.nonce, submission.kind, submission.entries};
  if (submission.kind != SubmitKind::kRefresh) submit.age = clock_.get_now() - submission.origin_time;
  outbox_.send(primary, submit);
  pending.awaits_result = true;
  pending.send_time = clock_.get_now();
  if (!path_) return;
  path_->record_sent(to_position(clock_.get_now()), submission.entries.size());
  if (path_->get_free_bytes() <= 0 && !path_->is_congested()) outbox_.request_poll();
}

void Submitter::send_submissions() {
  const std::optional<NodeId> primary = view_.find_primary();
  if (!primary) return;
  update_path(*primary);
  const Summary& summary = peers_.get_peer(*primary).summary;
  is_blocked_ = false;
  for (Pending& pending : pending_) {
    if (!clock_.poll_timer(pending.due_time, {})) continue;
    if (can_query_result(pending, summary)) {
      outbox_.send(*primary, Submit{pending.nonce, pending.submission.kind});
    } else if (path_ && path_->get_free_bytes() <= 0) {
      is_blocked_ = true;
      continue;
    } else {
      send_entries(*primary, pending);
    }
    pending.due_time = clock_.get_now() + get_result_timeout();
  }
  // A congested path is paced, so its window opens between replies too.
  if (path_ && path_->is_congested() && get_free_bytes() == 0) clock_.wake_at(clock_.get_now() + kEvaluationInterval);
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
  const size_t free_bytes = get_free_bytes();
  if (entry_count_ >= window || pending_.size() >= kSubmissionCountMax || free_bytes == 0) return 0;
  const size_t size = std::min(options_.chunk_bytes / kSubmissionsPerChunk, free_bytes);
  return std::clamp<size_t>(size / kIpv4EntrySize, 1, window - entry_count_);
}

size_t Submitter::get_free_bytes() const {
  if (is_blocked_) return 0;
  if (!path_) return SIZE_MAX;
  int64_t free_bytes = path_->get_free_bytes();
  for (const Pending& pending : pending_) {
    if (pending.send_time == kNever) free_bytes -= std::ssize(pending.submission.entries);
  }
  return static_cast<size_t>(std::max<int64_t>(free_bytes, 0));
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
