#pragma once

#include <bitset>
#include <vector>

#include "replication/core/core.h"
#include "replication/sessions/submitter.h"

namespace seawall::replication {

/// Turns the dirty bits that the packet workers set into refreshes, and reports progress once no hit is unreported.
///
/// It tracks one instant, the flush point: every hit before it is covered by the replicated table. Progress, leaving
/// and the end of a resubmission all wait for that point to pass an instant of their own.
class Observer {
 public:
  explicit Observer(Core& core);

  void handle_workers_passed(Instant passed) { workers_passed_ = passed; }
  void handle_result(const SubmitResult& result) { submitter_.handle_result(result); }
  /// Withdraws what a change of the tick or of the table has made untrue.
  void follow_store();
  /// `ready_since` is the start of this node's current period of readiness.
  void collect_refreshes(Instant ready_since);

  [[nodiscard]] Instant get_flush_point() const { return std::min(collected_through_, submitter_.get_oldest_origin()); }
  [[nodiscard]] size_t get_reported_count() const { return submitter_.get_entry_count(); }

 private:
  void expire_adopted_sessions();
  void forget_outdated_hits();
  /// Removes the dirty entries of `timeout_classes` that have expired and had no marked hit within their timeout.
  void remove_idle_entries(std::bitset<kTimeoutClassCount> timeout_classes);
  /// A member does not rely on a primary of an earlier release to hold expiry for a tracker that is down, and stops the
  /// ticks instead. Returns the trackers for which it does so.
  [[nodiscard]] NodeSet find_awaited_trackers() const;
  /// Such a primary starts no hold for the packets that a stopped tracker has missed, but one for a member that
  /// restarts. Unless an upgraded voter replaces it once the tracker is back, one filter rejoins as a new incarnation.
  void force_missing_hold();
  void check_completed(Instant progress_due);
  [[nodiscard]] Duration choose_collect_interval() const;
  void collect_dirty(Instant progress_due);
  /// Submits the slots of `submission` that this node's margin does not cover, and returns their count.
  size_t submit_uncovered(Submission submission, Duration delay);

  SessionTable& table_;
  Environment& environment_;
  Counters& counters_;
  Clock& clock_;
  Store& store_;
  const PeerTable& peers_;
  const ViewState& view_;
  LocalState& local_;
  Outbox& outbox_;
  Submitter submitter_;
  Instant workers_passed_ = kNever;
  /// Every dirty bit that was set before this instant is cleared or in a submission.
  Instant collected_through_ = kNever;
  /// What collected_through_ becomes when the running pass over the dirty entries ends.
  std::optional<Instant> pass_start_;
  Instant collect_time_ = kNever;
  /// No hit is later than this, except those that the table dates.
  Instant hit_time_max_ = kNever;
  bool is_busy_ = false;
  /// The two states in which expire_adopted_sessions has already checked the entries.
  bool was_verified_ = false;
  bool could_submit_ = false;
  Tick tick_;
  Tick checked_tick_;  ///< The last one in which forget_outdated_hits was due.
  Instant tick_time_ = kNever;
  /// The last tick in which this filter saw a stopped tracker, until a hold covers it. It reports no progress
  /// meanwhile.
  std::optional<Tick> missing_hold_tick_;
  Instant tracker_absence_time_ = kNever;
  uint64_t generation_ = 0;
  uint64_t resubmission_count_ = 0;
  Instant resubmission_time_ = kNever;
};

}  // namespace seawall::replication
