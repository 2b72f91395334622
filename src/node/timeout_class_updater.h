#pragma once

#include <deque>

#include "node/admin/admin_api.h"
#include "node/class_move_marker.h"

namespace seawall {

/// Moves existing sessions into the timeout class that a new rule set gives their service. Every voter does so, which
/// makes it independent of any one's failure.
class TimeoutClassUpdater {
 public:
  /// Call it before the replication thread starts.
  explicit TimeoutClassUpdater(AdminApi& api);

  /// Call it often, on a thread of its own.
  void update_sessions();

 private:
  struct EarlierRules {
    std::shared_ptr<const rules::RuleSet> rule_set;
    /// False for a set of the history. Another voter may have ended its scan, and an import may have followed.
    bool may_shorten = true;
  };

  enum class ScanResult : uint8_t { kInterrupted, kMovedSessions, kDeferredSessions, kFoundNone };

  /// Fills `earlier_rules_` from the node's rule history, because an earlier process may have stopped during a scan.
  void load_earlier_rules();
  /// Submits the sessions that need a new class.
  ScanResult scan_table();
  /// Returns true once the primary has decided all that was submitted since `start_time`, or false if some was dropped.
  bool wait_for_decisions(Instant start_time);
  bool is_table_current();
  /// A primary of wire version 1 keeps a session's class, and takes each submission for a refresh.
  bool is_primary_outdated();
  void submit_entries(std::span<const SessionEntry> entries);

  AdminApi& api_;
  ClassMoveMarker marker_;
  /// The marker's version at the start, if the previous process had stored a later rule set.
  std::optional<uint64_t> interrupted_version_;
  std::shared_ptr<const rules::RuleSet> rules_;
  /// The rule sets whose classes a session may still have, until a repeated scan finds none.
  std::deque<EarlierRules> earlier_rules_;
  /// When the last complete scan since the last change of a class began.
  std::optional<Tick> scan_tick_;
  Instant change_time_ = Instant::min();
  Instant next_scan_time_;
};

}  // namespace seawall
