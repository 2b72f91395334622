#pragma once

#include "cli/cluster/node_control.h"
#include "cli/cluster/upgrade_plan.h"
#include "replication/model/quorum.h"

namespace seawall {

struct UpgradePolicy {
  /// How long the restart command may run, and how long a restarted node may take to answer and to become ready.
  Duration ready_timeout = kReadyTimeout;
  /// How long it must then stay ready before the next node is drained.
  Duration settle_time = std::chrono::seconds{1};
  /// Drains a filter even if no other is ready, a voter even if no two others are, and stops either even if the
  /// activation quorum needs it.
  bool is_forced = false;
  /// Includes the skipped nodes.
  replication::NodeCounts roster_counts;
};

/// Restarts the nodes of a plan one at a time, and never takes out a ready node while another is out.
class RollingUpgrade {
 public:
  /// Nodes that `cluster` omits are neither restarted nor required to be ready.
  RollingUpgrade(ClusterDirectory directory, ClusterConfig cluster, Secrets secrets, UpgradePolicy policy);

  /// Returns the status of every node once all are ready, except perhaps `ignored_name`. Throws an Error otherwise.
  NodeStatuses require_healthy_cluster(std::string_view ignored_name = {}) const;

  /// Throws an Error if the cluster is too small to lose a voter or a filter, unless the policy is forced.
  void require_spare_nodes() const;

  /// Throws an Error if a node or a target of `plan` is commit 1fad856 or earlier, or if run_plan would refuse a
  /// program of `plan` for the rule set. Changes nothing.
  void require_suitable_builds(UpgradePlan plan) const;

  /// Returns true if `plan` has passed its final check, and no node has to restart for it.
  bool is_plan_complete(UpgradePlan plan) const;

  /// Throws an Error unless `plan` has a restart command, or `seawall up` runs here and the plan's programs exist.
  void require_restart_method(const UpgradePlan& plan) const;

  /// Saves `plan`, runs its unfinished steps and saves it around each. Throws an Error at the first failure, or if in
  /// the end a node is not ready with its build. A rollback starts over if a node that it has yet to restore has
  /// exited.
  void run_plan(UpgradePlan& plan) const;

  std::filesystem::path get_plan_path() const { return directory_.get_run_directory() / "upgrade.json"; }

 private:
  NodeStatuses fetch_nodes() const;
  NodeStatuses fetch_nodes_with_progress() const;
  void run_steps(UpgradePlan& plan, const NodeStatuses& initial_nodes) const;
  void run_final_check(UpgradePlan& plan, const NodeStatuses& final_nodes) const;
  /// Throws an Error if the step's program cannot decode the rule set that its node would run, which would then never
  /// be ready. The policy can force the step of a node that is not ready.
  void require_readable_rules(const UpgradeStep& step, const NodeStatuses& nodes) const;
  void require_readable_rules(const UpgradePlan& plan, const NodeStatuses& nodes) const;
  std::optional<std::string> find_rule_problem(const UpgradeStep& step, const NodeStatuses& nodes) const;
  void restore_failed_nodes(UpgradePlan& plan) const;
  /// A filter without rules is `down`. If forced steps have left only such filters, bypasses them and throws an Error.
  void bypass_filters_without_rules(const UpgradePlan& plan) const;
  bool wait_for_quorum(Duration timeout) const;
  /// `nodes` is the current status of the cluster.
  void start_step(UpgradePlan& plan, UpgradeStep& step, const NodeStatuses& nodes, DrainOverride drain_override) const;
  void finish_step(UpgradePlan& plan, UpgradeStep& step) const;

  ClusterDirectory directory_;
  ClusterConfig cluster_;
  Secrets secrets_;
  UpgradePolicy policy_;
};

}  // namespace seawall
