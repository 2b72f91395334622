#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "node/node_status.h"

namespace seawall {

enum class StepState : uint8_t { kPending, kStarted, kDone, kSkipped };

/// The restart of one node.
struct UpgradeStep {
  std::string name;
  /// The program that `up` starts next; empty to leave that unchanged.
  std::string binary;
  /// The build that the node must report afterwards; empty for any.
  std::string build;
  std::string previous_binary;
  std::string previous_build;
  StepState state = StepState::kPending;
  /// With how many routers the restarted node must have a BFD session, if it still lists as many.
  size_t router_count = 0;
  /// The highest format of a rule set that `build` reads, or 0 if that is unknown.
  uint32_t rule_format = 0;
  uint32_t previous_rule_format = 0;
  /// The build before the plan's restart command first ran. An inherited `previous_build` can be older.
  /// Empty while the plan has skipped the node from its start.
  std::string initial_build;
  /// `previous_build` was read after the upgrade began, so it may be the new build; see infer_previous_builds.
  bool is_previous_build_assumed = false;

  bool is_due() const { return state == StepState::kPending || state == StepState::kStarted; }
};

/// The progress of a rolling upgrade. It is saved at each step, so that the upgrade can be resumed or reversed.
struct UpgradePlan {
  /// Empty if `seawall up` restarts the nodes.
  std::string restart_command;
  bool is_rollback = false;
  std::vector<UpgradeStep> steps;
  /// The plan has begun, and the check of all nodes after its last step has not passed yet.
  bool is_final_check_due = false;
  /// By name, the build of each node that `--skip` left out when the plan was made; empty if it did not answer.
  std::map<std::string, std::string> skipped_builds;

  /// Returns whether every step is done or skipped.
  bool is_finished() const;
};

/// Orders the nodes of a cluster status: filters, voters, other trackers, and the primary last. The first upgraded
/// voter takes over, so the new release decides expiry while the other trackers restart.
UpgradePlan make_upgrade_plan(NodeStatuses nodes, const std::string& binary, const std::string& restart_command);

/// Returns every node that `upgrade` has touched to its previous build, the most recent one first.
UpgradePlan make_rollback_plan(const UpgradePlan& upgrade, const std::string& restart_command);

/// Makes every step of `plan` restart its node with `binary`, unless that is already its target.
void set_target_binary(UpgradePlan& plan, const std::string& binary);

/// A new upgrade that replaces an unfinished one inherits its previous builds, so that a rollback undoes both.
/// With an equal restart command it is a retry, and inherits the initial builds too.
/// A node that `saved` has touched and `plan` omits gets a skipped step.
/// If `saved` is an unfinished rollback that left different builds, its targets become the previous builds.
void inherit_previous_builds(UpgradePlan& plan, UpgradePlan saved);

/// If the upgrade takes another node to the assumed previous build of a step, that step gets that node's previous
/// build instead. `nodes` holds the status of any of the nodes.
void infer_previous_builds(UpgradePlan& plan, const NodeStatuses& nodes);

/// Makes `plan` cover exactly the `nodes` of a cluster status: it skips the steps of other nodes, adds the missing
/// ones, and repeats those whose node reports another build than the step's.
void reconcile_plan(UpgradePlan& plan, const NodeStatuses& nodes);

/// Throws an Error unless `seawall up` can start the build of each due step.
void require_binaries(const UpgradePlan& plan);

std::optional<UpgradePlan> load_upgrade_plan(const std::filesystem::path& path);
void save_upgrade_plan(const std::filesystem::path& path, const UpgradePlan& plan);

}  // namespace seawall
