#pragma once

#include <array>
#include <deque>
#include <span>

#include "replication/core/core.h"
#include "replication/sessions/submitter.h"

namespace seawall::replication {

/// Holds a tracker's confirmed flows until the primary has decided them. Strong, weak and adopted flows queue apart,
/// so that a flood of forgeable ones never displaces the others.
class InsertQueue {
 public:
  explicit InsertQueue(Core& core);

  /// Returns how many of `entries` fit, from the front.
  size_t add(std::span<const SessionEntry> entries, InsertKind kind);
  void handle_result(const SubmitResult& result) { submitter_.handle_result(result); }
  void submit_inserts();

  [[nodiscard]] size_t get_entry_count() const;
  /// The last time at which flows had waited long because the primary takes them more slowly than they arrive.
  [[nodiscard]] Instant get_backlog_time() const { return backlog_time_; }
  /// See Status::adoptions_decided_after.
  [[nodiscard]] Instant get_dropped_until() const { return dropped_until_; }
  [[nodiscard]] Instant get_oldest_adoption_origin() const;

 private:
  struct Lane {
    std::deque<Submission> submissions;
    size_t entry_count = 0;

    /// Removes the first submission, or as many of its entries as reach `size` bytes.
    Submission take_submission(size_t size);
  };

  /// Returns the tick to note for a confirmed flow. After a pause, the workers discard waiting input by the timeouts of
  /// their rule set. While that set is outdated, this therefore returns the tick from before the pause.
  [[nodiscard]] Tick get_confirmation_tick() const;
  /// Notes from the log's ticks that more time has passed than the local clock shows, because that clock stood still.
  void detect_clock_stop();
  /// Notes the flows that another tracker may have established, and that may have expired since. This needs no clock.
  void detect_expiry();
  void drop_outdated();

  const ReplicaOptions& options_;
  Counters& counters_;
  Clock& clock_;
  const Store& store_;
  const LocalState& local_;
  const PeerTable& peers_;
  const ViewState& view_;
  Submitter submitter_;
  /// In order of priority.
  std::array<Lane, 3> lanes_;
  /// The first instant at which this node was current in one tick.
  struct TickPeriod {
    Tick tick;
    Instant start;
  };
  /// Of the last ticks, oldest first.
  std::deque<TickPeriod> tick_periods_;
  /// The last call of add() at one tick of this node's log, which the cluster had then reached.
  struct Addition {
    Tick tick;
    Instant time;
  };
  /// Of the last kProgressTimeout, oldest first.
  std::deque<Addition> additions_;
  std::optional<Tick> confirmation_tick_;  ///< Of the last step in which this node was current.
  /// The flows that were added before this instant are outdated, whatever the local clock says.
  Instant outdated_until_ = kNever;
  Instant send_time_ = kNever;
  Instant backlog_time_ = kNever;
  Instant dropped_until_ = kNever;  ///< Adopted flows that were added before this may have been dropped undecided.
};

}  // namespace seawall::replication
