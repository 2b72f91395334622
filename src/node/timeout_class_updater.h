#pragma once

#include <deque>

#include "node/admin/admin_api.h"
#include "node/class_move_marker.h"
#include "node/rule_activation_queue.h"

namespace seawall {

/// Moves existing sessions into the timeout class that a new rule set gives their service. Every voter does so, which
/// makes it independent of any one's failure.
///
/// In doubt a session gets the longer timeout. A voter that lacks an earlier rule set assumes that every class has
/// changed. It shortens a timeout only in its first scan after a change that it saw in time, because a later scan could
/// meet an import that states the old class on purpose.
class TimeoutClassUpdater {
 public:
  /// Call it before the replication thread starts.
  explicit TimeoutClassUpdater(AdminApi& api);

  /// Call it often, on a thread of its own.
  void update_sessions();

 private:
  using RuleSetPointer = std::shared_ptr<const rules::RuleSet>;

  enum class ScanResult : uint8_t { kInterrupted, kMovedSessions, kDeferredSessions, kFoundNone };

  /// Updates `rules_` and `earlier_rules_`. Every loop calls it, so that `activations_` does not fill.
  void read_activations();
  void add_earlier_rules(RuleSetPointer rule_set);
  /// Fills `earlier_rules_` from the node's rule history, because an earlier process may have stopped during a scan.
  void load_earlier_rules();
  /// Submits the sessions that need a new class under `rules_`, as it is at the call.
  ScanResult scan_table(bool can_only_refresh);
  /// Returns true once the primary has decided all that was submitted since `start_time`, or false if some was dropped.
  bool wait_for_decisions(Instant start_time);
  /// Returns whether the table is current. Raises `shortening_version_min_` if it has not been for a while.
  bool poll_replica();
  /// A primary of wire version 1 keeps a session's class, and takes each submission for a refresh.
  bool is_primary_outdated();
  /// Returns false if the scan must restart. `version_min` is `shortening_version_min_` at its start.
  bool submit_entries(std::span<const SessionEntry> entries, uint64_t version_min);

  AdminApi& api_;
  ClassMoveMarker marker_;
  /// The marker's version at the start, if the previous process had stored a later rule set.
  std::optional<uint64_t> interrupted_version_;
  RuleActivationQueue activations_;
  RuleSetPointer rules_;
  /// The rule sets whose classes a session may still have, until a repeated scan finds none.
  std::deque<RuleSetPointer> earlier_rules_;
  /// `earlier_rules_` lacks such a set.
  bool has_unknown_rules_ = false;
  /// A class may have changed since the last scan began.
  bool has_new_change_ = false;
  /// An earlier set below this version shortens no timeout.
  uint64_t shortening_version_min_ = 0;
  /// The version of `rules_` when the last scan that could move sessions began.
  uint64_t scan_version_ = 0;
  /// When poll_replica last found the table current.
  Instant current_time_ = Instant::min();
  /// When the last complete scan since the last change of a class began.
  std::optional<Tick> scan_tick_;
  Instant change_time_ = Instant::min();
  Instant next_scan_time_;
};

}  // namespace seawall
