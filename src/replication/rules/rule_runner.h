#pragma once

#include <optional>

#include "replication/core/core.h"
#include "replication/rules/rule_library.h"

namespace seawall::replication {

/// Every node's side of rule activation: it stores the newest set, and runs the active one but never an older one.
///
/// A restarted filter may have acknowledged a version that its disk no longer has, and no disk shows whether it is up
/// to date. A current log settles that. Without one, P1 still demands a rejoin from one tracker and one filter. So the
/// filter runs nothing until it has heard, for kDiscoveryTime, a surviving tracker and, if its own disk has no rules, a
/// filter that runs some. It then runs nothing below the highest version that it or a reachable node holds. Until it
/// runs a set, it takes no traffic.
class RuleRunner {
 public:
  RuleRunner(Core& core, RuleLibrary& library);

  void handle_stored(const RuleSetId& id, bool is_durable);
  void handle_activated(const RuleSetId& id);
  void update_rules();

  /// Returns the lowest version that this process may run, which is unknown until a surviving tracker has answered.
  [[nodiscard]] std::optional<uint64_t> get_version_min() const { return version_min_; }
  /// Returns the limits of the log's active set, or of the running one until that is loaded.
  const SessionLimits* find_active_limits();

 private:
  [[nodiscard]] bool has_rule_witnesses() const;
  void update_gate();
  void update_recovery_stall();
  void store_if_newer(const RuleLibrary::Entry& entry);
  [[nodiscard]] RuleSetId find_newest_running_rules() const;
  /// Returns true if `id` is being activated.
  bool try_activate(const RuleSetId& id);
  void activate_newest();

  Environment& environment_;
  const Clock& clock_;
  const Store& store_;
  const PeerTable& peers_;
  const ViewState& view_;
  LocalState& local_;
  Outbox& outbox_;
  RuleLibrary& library_;
  uint64_t initial_disk_version_;
  std::optional<RuleSet> disk_rules_;
  std::optional<RuleSet> storing_;
  Instant store_failure_time_ = kNever;
  std::optional<RuleSetId> activating_;
  RuleSetId running_;
  /// When two intact voters last answered, or a rule witness was last missing. In the first case this node had no
  /// reason to poll the others. In the second, a holder may return with the witness and connect a moment later.
  Instant discovery_start_ = kNever;
  bool is_gate_final_ = false;
  std::optional<uint64_t> version_min_;
  /// When version_min_ was last computed.
  Instant gate_time_ = kNever;
  /// Since when a recovery has awaited the activation of a compiled set.
  Instant recovery_wait_start_ = Instant::max();
};

}  // namespace seawall::replication
