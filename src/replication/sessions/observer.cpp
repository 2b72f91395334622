#include "replication/sessions/observer.h"

#include <algorithm>

#include "replication/core/fixed_mirrors.h"
#include "replication/sessions/refresh_admission.h"

namespace seawall::replication {
namespace {

constexpr size_t kBusyEntryCountMin = 256;

}  // namespace

Observer::Observer(Core& core)
    : table_(core.table),
      environment_(core.environment),
      counters_(core.counters),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      local_(core.local),
      outbox_(core.outbox),
      submitter_(core, kMemberLease) {}

void Observer::follow_store() {
  const bool is_new_table = std::exchange(generation_, store_.get_generation()) != store_.get_generation();
  if (std::exchange(tick_, store_.get_state().clock.tick) != store_.get_state().clock.tick || is_new_table ||
      !store_.is_verified()) {
    tick_time_ = std::clamp(tick_time_ + kLocalTickDuration, clock_.get_now() - kTickCreditMax, clock_.get_now());
    // The new horizon may have expired a session that had a packet since the report, and other nodes drop it now.
    if (std::exchange(local_.report.progress, std::nullopt)) collect_time_ = kNever;
  }
  if (std::exchange(resubmission_count_, store_.get_resubmission_count()) != store_.get_resubmission_count()) {
    resubmission_time_ = clock_.get_now();
    collected_through_ = kNever;
    if (pass_start_) pass_start_ = kNever;  // The running pass has missed some of these entries.
    local_.summary.has_extra_sessions = true;
  }
}

void Observer::collect_refreshes(Instant ready_since) {
  follow_store();
  const Instant progress_due = tick_time_ + kLocalTickDuration;
  if (hit_time_max_ == kNever && table_.has_marked_hit()) hit_time_max_ = clock_.get_now();
  expire_adopted_sessions();
  if (local_.get_dirty_bit_policy() == Store::DirtyBits::kClearCovered) {
    // A node that follows the log without being a member dates all its hits, and each tick can outdate some.
    if (std::exchange(checked_tick_, tick_) != tick_ || local_.is_member()) forget_outdated_hits();
    if (local_.is_member()) hit_time_max_ = std::max(hit_time_max_, local_.clear_dirty_until);
    store_.resubmit_truncated_entries();
    check_completed(progress_due);
    collect_dirty(progress_due);
    submitter_.send_submissions();
  }

  const Instant flush_point = get_flush_point();
  const bool has_extra_sessions = resubmission_time_ != kNever && flush_point <= resubmission_time_;
  if (std::exchange(local_.summary.has_extra_sessions, has_extra_sessions) != has_extra_sessions)
    outbox_.request_poll();
  force_missing_hold();
  ObserverReport& report = local_.report;
  report.was_ready_throughout = ready_since < tick_time_ - kRouterReactionTime;
  if (!report.progress && clock_.poll_timer(progress_due, {}) && flush_point >= progress_due) {
    if (missing_hold_tick_ || find_awaited_trackers().any()) {
      ++report.flush_count;
    } else {
      report.progress = tick_;
      outbox_.request_poll();
    }
  }
  // The whole cluster's tick now waits for this node's workers and submissions, which may not wake it.
  if (!report.progress && clock_.get_now() >= progress_due && clock_.is_recent(progress_due, kPollInterval)) {
    clock_.wake_at(clock_.get_now() + kBatchIntervalMin);
  }
}

NodeSet Observer::find_awaited_trackers() const {
  if (!has_earlier_release(peers_, view_.find_primary())) return {};
  NodeSet trackers = find_trackers_without_failover(peers_, local_.routing);
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (store_.get_state().members.at(node.id).incarnation != 0) trackers.reset(node.id);
  }
  return trackers;
}

void Observer::force_missing_hold() {
  const NodeId local_id = peers_.get_local_id();
  const std::optional<NodeId> primary = view_.find_primary();
  if (!peers_.is_filter(local_id) || !primary) return;
  if (!has_earlier_release(peers_, primary)) return missing_hold_tick_.reset();
  const ReplicatedState& state = store_.get_state();
  if (const NodeSet trackers = find_awaited_trackers(); trackers.any()) {
    const auto has_left = [&](const RosterEntry& node) {
      return trackers.test(node.id) && state.members.at(node.id).lost_incarnation == 0;
    };
    if (std::ranges::any_of(peers_.get_roster().nodes, has_left)) missing_hold_tick_ = state.clock.tick;
    tracker_absence_time_ = clock_.get_now();
    return;
  }
  if (state.hold_start >= missing_hold_tick_) missing_hold_tick_.reset();
  if (!missing_hold_tick_ || !local_.is_member()) return;
  // An upgraded voter acts first, and then the filters of this site in the order of their ids.
  const bool has_upgraded_voter =
      std::ranges::any_of(peers_.get_voters(), [this](NodeId voter) { return !has_earlier_release(peers_, voter); });
  const auto precedes = [&](NodeId filter) { return filter < local_id && peers_.get_sites().is_local(filter); };
  const auto rank = std::ranges::count_if(peers_.get_filters(), precedes) + (has_upgraded_voter ? 1 : 0);
  if (!clock_.poll_timer(tracker_absence_time_, rank * kMemberLease)) return;
  missing_hold_tick_.reset();
  local_.forced_incarnation = local_.summary.incarnation = environment_.draw_token();
  outbox_.request_poll();
}

/// The cluster may have expired the previous process's extra sessions since the checkpoint. They are checked against
/// its clock before this process first serves, and again before it first submits.
void Observer::expire_adopted_sessions() {
  if (!store_.has_adopted_extra_sessions() || !store_.is_verified() || could_submit_) return;
  could_submit_ = local_.get_dirty_bit_policy() == Store::DirtyBits::kClearCovered;
  if (!std::exchange(was_verified_, true) || could_submit_) remove_idle_entries(~std::bitset<kTimeoutClassCount>());
}

/// A returning node has no reason to restore a session that the cluster has expired, if its own last hit of that
/// session is a whole timeout ago too.
void Observer::forget_outdated_hits() {
  const ReplicatedState& state = store_.get_state();
  if (hit_time_max_ == kNever || clock_.get_now() < hit_time_max_ || state.awaited_nodes.any()) return;
  std::bitset<kTimeoutClassCount> timeout_classes;
  for (size_t index = 0; index < kTimeoutClassCount; ++index) {
    timeout_classes[index] = clock_.has_elapsed(hit_time_max_, state.timeouts.at(index).ticks * kLocalTickDuration);
  }
  if (timeout_classes.any()) remove_idle_entries(timeout_classes);
}

void Observer::remove_idle_entries(std::bitset<kTimeoutClassCount> timeout_classes) {
  std::array<HitSecond, kTimeoutClassCount> recent_seconds{};
  for (size_t index = 0; index < kTimeoutClassCount; ++index) {
    const Duration timeout = store_.get_state().timeouts.at(index).ticks * kLocalTickDuration;
    recent_seconds.at(index) = to_hit_second(clock_.get_now() - timeout);
  }
  std::vector<SlotIndex> slot_indexes = submitter_.take_slot_indexes();
  constexpr size_t kGroupSize = 65536;
  for (int pass_count = 0; pass_count < 2;) {  // The first pass may have begun earlier.
    pass_count += table_.take_dirty(kGroupSize, slot_indexes) ? 1 : 0;
  }
  table_.remove_expired_dirty(slot_indexes, timeout_classes, recent_seconds);
  collected_through_ = kNever;
  pass_start_.reset();
}

size_t Observer::submit_uncovered(Submission submission, Duration delay) {
  submission.entries.clear();
  if (table_.get_counts().total >= compute_resubmission_limit(store_.get_state())) {
    table_.drop_unreplicated(submission.slot_indexes);
  }
  table_.encode_uncovered(submission.slot_indexes, get_margin_ticks(peers_.is_filter(peers_.get_local_id())),
                          submission.entries);
  const size_t entry_count = submission.entry_count = submission.slot_indexes.size();
  if (entry_count != 0) submitter_.add(std::move(submission), delay);
  return entry_count;
}

void Observer::check_completed(Instant progress_due) {
  while (std::optional<Submission> submission = submitter_.take_completed()) {
    const size_t submitted_count = submission->entry_count;
    const bool is_awaited = submission->origin_time < progress_due && workers_passed_ >= progress_due;
    if (submit_uncovered(std::move(*submission), kPollInterval) < submitted_count && is_awaited) {
      ++local_.report.flush_count;
    }
  }
}

// A refresh is not urgent before the tick ends, and each submission costs the primary two messages. A busy tracker
// collects more often, because a new session waits on every node for the submission ahead of it. A filter collects less
// often, because the trackers usually report the same hits, and what their refreshes cover is not submitted again.
Duration Observer::choose_collect_interval() const {
  if (!peers_.is_filter(peers_.get_local_id())) return is_busy_ ? kPollInterval / 5 : kPollInterval;
  return local_.summary.is_draining || local_.summary.has_extra_sessions ? kPollInterval : 5 * kPollInterval;
}

void Observer::collect_dirty(Instant progress_due) {
  const Instant passed = std::min(workers_passed_, clock_.get_now());
  const bool is_awaited = collected_through_ < progress_due && passed >= progress_due;
  const size_t count_max = submitter_.get_free_count();
  const Duration interval = choose_collect_interval();
  if (count_max == 0 || (!pass_start_ && !is_awaited && clock_.is_recent(collect_time_, interval))) return;
  collect_time_ = clock_.get_now();
  if (!pass_start_) pass_start_ = passed;

  Submission submission{SubmitKind::kRefresh, collected_through_};
  const bool is_complete = table_.take_dirty(count_max, submission.slot_indexes);
  const size_t entry_count = submit_uncovered(std::move(submission), {});
  is_busy_ = entry_count >= kBusyEntryCountMin;
  counters_.refreshes_reported += entry_count;
  if (is_complete) {
    collected_through_ = std::max(collected_through_, *std::exchange(pass_start_, std::nullopt));
  } else {
    if (is_awaited) ++local_.report.flush_count;
    clock_.wake_at(clock_.get_now());
  }
}

}  // namespace seawall::replication
