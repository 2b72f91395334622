#include "cli/cluster/rolling_upgrade.h"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/file.h"
#include "cli/cluster/node_restarter.h"
#include "cli/cluster/target_check.h"
#include "cli/common/interruption.h"
#include "cli/common/progress.h"
#include "io/clock.h"
#include "replication/model/stop_decision.h"

namespace seawall {
namespace {

using replication::StopObstacle;

/// A node may be unready for this long, as during a change of the primary, without stopping the upgrade.
constexpr std::chrono::seconds kHealthTimeout{3};
constexpr std::chrono::milliseconds kHealthPollInterval{100};

const NodeStatus& get_status(const NodeStatuses& nodes, const std::string& name) { return *find_status(nodes, name); }

/// Returns what the primary would hold against the stop of `node`, apart from the routers, which no policy overrides.
/// The other `nodes` count if `is_counted` holds for them.
std::optional<StopObstacle> find_stop_obstacle(const NodeStatuses& nodes, const NodeStatus& node,
                                               replication::NodeCounts roster_counts,
                                               const std::function<bool(const NodeStatus&)>& is_counted) {
  std::vector<replication::RemainingNode> remaining_nodes;
  for (const NodeStatus& other : nodes) {
    if (other.name != node.name && is_counted(other))
      remaining_nodes.push_back({.kind = other.get_kind(), .can_replace = true, .counts_for_quorum = true});
  }
  const auto refusal = replication::check_stop({node.name, node.get_kind()}, remaining_nodes, roster_counts);
  return refusal ? std::optional(refusal->obstacle) : std::nullopt;
}

/// Such a voter gets no traffic, but still votes.
bool is_stalled_voter(const NodeStatus& node) {
  return node.is_voter && node.state == ServiceState::kDown && node.has_stalled_worker && !node.is_draining;
}

/// Returns true if `node` is at one of several sites, and the routers there have no other node of its role.
bool is_only_node_at_site(const ClusterConfig& cluster, const NodeConfig& node) {
  const auto is_replacement = [&](const NodeConfig& other) {
    return other.id != node.id && other.role == node.role && other.site == node.site;
  };
  return !node.site.empty() && std::ranges::none_of(cluster.nodes, is_replacement) &&
         std::ranges::any_of(cluster.routers, [&](const RouterConfig& router) { return router.sends_to(node); });
}

DrainOverride choose_drain_override(const UpgradePolicy& policy, const UpgradePlan& plan, const NodeStatuses& nodes,
                                    const NodeStatus& node) {
  const auto obstacle = find_stop_obstacle(nodes, node, policy.roster_counts, &NodeStatus::is_ready);
  if (!obstacle) return DrainOverride::kNone;
  if (policy.is_forced) return obstacle == StopObstacle::kQuorum ? DrainOverride::kQuorum : DrainOverride::kAll;
  // Two stalled voters would each wait for the other to be ready.
  const auto keeps_quorum = [](const NodeStatus& other) {
    return (other.is_ready() || is_stalled_voter(other)) && other.has_quorum && (other.is_intact || !other.is_voter);
  };
  const bool is_spare =
      plan.is_rollback && is_stalled_voter(node) &&
      find_stop_obstacle(nodes, node, policy.roster_counts, keeps_quorum) != StopObstacle::kNoReplacement;
  return is_spare && obstacle == StopObstacle::kNoReplacement ? DrainOverride::kAll : DrainOverride::kNone;
}

/// A node that has failed, or has lost a router in an earlier attempt, must get as many as the others of its role
/// and site have.
size_t count_expected_routers(const NodeStatuses& nodes, const UpgradeStep& step) {
  const NodeStatus& node = get_status(nodes, step.name);
  std::optional<size_t> peer_count;
  for (const NodeStatus& other : nodes) {
    if (other.name != node.name && other.role == node.role && other.site == node.site && other.is_ready())
      peer_count = std::max(peer_count.value_or(0), other.connected_router_count);
  }
  return std::max(peer_count.value_or(step.router_count), node.connected_router_count);
}

/// A rollback takes the nodes that are not ready first, because it cannot take out a ready one before they are back.
UpgradeStep& choose_next_step(UpgradePlan& plan, const NodeStatuses& nodes) {
  return *std::ranges::min_element(plan.steps, {}, [&](const UpgradeStep& step) {
    return std::pair{!step.is_due(), step.is_due() && plan.is_rollback && get_status(nodes, step.name).is_ready()};
  });
}

/// The crash counts of the nodes that have been upgraded, by name.
using CrashCounts = std::map<std::string, uint64_t>;

/// A restarted node is ready again within kHealthTimeout, so only its counter shows a crash. A rollback must go on.
void require_no_new_crash(const UpgradePlan& plan, const NodeStatuses& nodes, CrashCounts& crash_counts) {
  if (plan.is_rollback) return;
  for (const NodeStatus& node : nodes) {
    const auto step = std::ranges::find(plan.steps, node.name, &UpgradeStep::name);
    if (step == plan.steps.end() || step->state != StepState::kDone || !node.is_reachable()) continue;
    const uint64_t count = node.consecutive_crash_count;
    if (count > crash_counts.try_emplace(node.name, count).first->second) {
      throw Error("{} has crashed since it was upgraded; read its log", node.name);
    }
  }
}

bool has_pending_node_exited(const UpgradePlan& plan, const NodeStatuses& earlier_nodes, const NodeStatuses& nodes) {
  return std::ranges::any_of(plan.steps, [&](const UpgradeStep& step) {
    if (step.state != StepState::kPending) return false;
    const NodeStatus& earlier = get_status(earlier_nodes, step.name);
    return earlier.is_reachable() && has_process_exited(earlier, get_status(nodes, step.name));
  });
}

/// A restart command names no build, so the target is unknown. Returns the steps whose nodes have kept a build that
/// another node has left.
std::vector<UpgradeStep*> find_steps_without_effect(UpgradePlan& plan, const NodeStatuses& nodes) {
  std::vector<UpgradeStep*> unchanged_steps;
  std::set<std::string> replaced_builds;
  for (UpgradeStep& step : plan.steps) {
    if (step.state != StepState::kDone || !step.build.empty() || find_status(nodes, step.name) == nullptr) continue;
    if (get_status(nodes, step.name).build == step.initial_build) {
      unchanged_steps.push_back(&step);
    } else {
      replaced_builds.insert(step.initial_build);
    }
  }
  std::erase_if(unchanged_steps,
                [&](const UpgradeStep* step) { return !replaced_builds.contains(step->initial_build); });
  return unchanged_steps;
}

/// Returns the steps that changed no build although an unfinished upgrade, which `plan` has replaced, left their nodes
/// on different builds. It is unknown which of those is the target.
std::vector<UpgradeStep*> find_diverged_steps(UpgradePlan& plan, const NodeStatuses& nodes) {
  std::vector<UpgradeStep*> unchanged_steps;
  std::map<std::string, std::set<std::string>> builds_by_previous_build;
  for (UpgradeStep& step : plan.steps) {
    if (step.state != StepState::kDone || !step.build.empty() || find_status(nodes, step.name) == nullptr) continue;
    const std::string build = get_status(nodes, step.name).build;
    builds_by_previous_build[step.previous_build].insert(build);
    if (build == step.initial_build) unchanged_steps.push_back(&step);
  }
  std::erase_if(unchanged_steps,
                [&](const UpgradeStep* step) { return builds_by_previous_build.at(step->previous_build).size() == 1; });
  return unchanged_steps;
}

}  // namespace

RollingUpgrade::RollingUpgrade(ClusterDirectory directory, ClusterConfig cluster, Secrets secrets, UpgradePolicy policy)
    : directory_(std::move(directory)), cluster_(std::move(cluster)), secrets_(std::move(secrets)), policy_(policy) {}

NodeStatuses RollingUpgrade::fetch_nodes() const { return fetch_node_statuses(cluster_, secrets_, kStatusTimeout); }

NodeStatuses RollingUpgrade::fetch_nodes_with_progress() const {
  return run_with_progress("asking the nodes", [&] { return fetch_nodes(); });
}

NodeStatuses RollingUpgrade::require_healthy_cluster(std::string_view ignored_name) const {
  const ProgressDisplay progress("checking that the nodes are ready");
  for (const Instant deadline = read_clock() + kHealthTimeout;; sleep_unless_interrupted(kHealthPollInterval)) {
    NodeStatuses nodes = fetch_nodes();
    std::vector<std::string> problems;
    for (const NodeStatus& node : nodes) {
      if (node.name == ignored_name || node.is_ready()) continue;
      problems.push_back(fmt::format("{} is {}", node.name, node.description));
    }
    if (problems.empty()) return nodes;
    if (read_clock() >= deadline) {
      throw Error("the cluster is unhealthy: {}. Repair it, or leave a node out with --skip",
                  fmt::join(problems, "; "));
    }
  }
}

void RollingUpgrade::require_spare_nodes() const {
  if (policy_.is_forced) return;
  if (std::ranges::count(cluster_.nodes, Role::kFilter, &NodeConfig::role) == 1) {
    throw Error("all traffic would stop while the only filter restarts; add a filter, or accept that with --force");
  }
  if (std::ranges::count(cluster_.nodes, true, &NodeConfig::is_voter) == 2) {
    throw Error("new sessions would wait while one of two voters restarts; add a tracker, or accept that with --force");
  }
  for (const NodeConfig& node : cluster_.nodes) {
    if (!is_only_node_at_site(cluster_, node)) continue;
    throw Error("site {} would have no {} while {} restarts; add one there, or accept that with --force", node.site,
                to_string(node.role), node.name);
  }
}

bool RollingUpgrade::is_plan_complete(UpgradePlan plan) const {
  if (plan.is_final_check_due || !plan.is_finished()) return false;
  reconcile_plan(plan, fetch_nodes_with_progress());
  return plan.is_finished();
}

void RollingUpgrade::require_suitable_builds(UpgradePlan plan) const {
  const NodeStatuses nodes = fetch_nodes_with_progress();
  reconcile_plan(plan, nodes);
  require_supported_releases(plan, nodes);
  require_readable_rules(plan, nodes);
}

void RollingUpgrade::require_readable_rules(const UpgradePlan& plan, const NodeStatuses& nodes) const {
  bool has_checked_ready_node = false;
  for (const UpgradeStep& step : plan.steps) {
    if (step.is_due() && !(get_status(nodes, step.name).is_ready() && std::exchange(has_checked_ready_node, true)))
      require_readable_rules(step, nodes);
  }
}

std::optional<std::string> RollingUpgrade::find_rule_problem(const UpgradeStep& step, const NodeStatuses& nodes) const {
  // A node whose stored set is outdated fetches the active one.
  const auto ready_node = std::ranges::find_if(nodes, &NodeStatus::is_ready);
  return ready_node == nodes.end() ? check_stored_rules(directory_, cluster_.cluster_id, step, policy_.ready_timeout)
                                   : check_active_rules(directory_, {cluster_.get_node(ready_node->name), secrets_},
                                                        step, policy_.ready_timeout);
}

void RollingUpgrade::require_readable_rules(const UpgradeStep& step, const NodeStatuses& nodes) const {
  const std::optional<std::string> problem = find_rule_problem(step, nodes);
  if (!problem) return;
  if (get_status(nodes, step.name).is_ready()) throw Error("{}; remove that first", *problem);
  if (!policy_.is_forced) {
    throw Error(
        "{}. Remove that first, or name a build that reads it with `--rollback --binary PROGRAM`. With --force a node "
        "that cannot read the rules starts without them, and if no filter is then in service, the filters are "
        "bypassed: every packet passes",
        *problem);
  }
  print_progress(fmt::format("{}; {} may start without rules", *problem, step.name));
}

void RollingUpgrade::require_restart_method(const UpgradePlan& plan) const {
  if (!plan.restart_command.empty()) return;
  require_binaries(plan);
  if (try_lock_file(directory_.get_run_directory() / "up.lock")) {
    throw Error("`seawall up` is not running here, so nothing would restart a node; give --restart-command");
  }
}

void RollingUpgrade::run_plan(UpgradePlan& plan) const {
  save_upgrade_plan(get_plan_path(), plan);  // Whatever fails below, --resume must continue this plan.
  for (size_t attempt_count = 1;; ++attempt_count) {
    const NodeStatuses initial_nodes = fetch_nodes_with_progress();
    try {
      run_steps(plan, initial_nodes);
      return;
    } catch (const Error& error) {
      if (!plan.is_rollback || attempt_count > plan.steps.size()) throw;
      throw_if_interrupted();
      if (!has_pending_node_exited(plan, initial_nodes, fetch_nodes())) throw;
      print_progress(fmt::format("a node has exited, so the rollback starts over after this error: {}", error.what()));
    }
  }
}

void RollingUpgrade::run_steps(UpgradePlan& plan, const NodeStatuses& initial_nodes) const {
  reconcile_plan(plan, initial_nodes);
  save_upgrade_plan(get_plan_path(), plan);
  require_restart_method(plan);
  require_readable_rules(plan, initial_nodes);
  if (plan.is_rollback) restore_failed_nodes(plan);
  CrashCounts crash_counts;
  while (!plan.is_finished()) {
    NodeStatuses nodes = fetch_nodes_with_progress();
    require_no_new_crash(plan, nodes, crash_counts);
    UpgradeStep& step = choose_next_step(plan, nodes);
    const NodeStatus node = get_status(nodes, step.name);
    // Restarting a node that routers do not use costs no capacity, and may be what repairs the cluster.
    if (plan.is_rollback ? node.is_ready() : node.is_in_service()) {
      nodes = require_healthy_cluster(step.name);
      require_no_new_crash(plan, nodes, crash_counts);
      require_readable_rules(step, nodes);
    }
    const bool lacks_replacement = policy_.is_forced && is_only_node_at_site(cluster_, cluster_.get_node(step.name));
    start_step(plan, step, nodes,
               lacks_replacement ? DrainOverride::kAll : choose_drain_override(policy_, plan, nodes, node));
    finish_step(plan, step);
  }
  const NodeStatuses final_nodes = require_healthy_cluster();
  require_no_new_crash(plan, final_nodes, crash_counts);
  run_final_check(plan, final_nodes);
}

void RollingUpgrade::run_final_check(UpgradePlan& plan, const NodeStatuses& final_nodes) const {
  reconcile_plan(plan, final_nodes);
  if (const auto step = std::ranges::find_if(plan.steps, &UpgradeStep::is_due); step != plan.steps.end()) {
    throw Error("{} no longer runs build {}; check what starts it", step->name, step->build);
  }
  std::vector<std::string> problems;
  for (UpgradeStep* step : find_steps_without_effect(plan, final_nodes)) {
    step->state = StepState::kStarted;
    problems.push_back(fmt::format("{} still runs build {}", step->name, step->initial_build));
  }
  if (!problems.empty()) {
    save_upgrade_plan(get_plan_path(), plan);
    throw Error("{}, which other nodes have left; check the restart command there", fmt::join(problems, ", "));
  }
  for (UpgradeStep* step : find_diverged_steps(plan, final_nodes)) {
    step->state = StepState::kStarted;
    problems.push_back(fmt::format("{} runs {}", step->name, step->initial_build));
  }
  if (!problems.empty()) {
    save_upgrade_plan(get_plan_path(), plan);
    throw Error(
        "the nodes have restarted, but their builds still differ after an earlier, unfinished upgrade: {}; install one "
        "build on all of them",
        fmt::join(problems, ", "));
  }
  plan.is_final_check_due = false;
  save_upgrade_plan(get_plan_path(), plan);
}

/// Restarts every failed node before it waits for one to be ready, because none may be able to without the others.
void RollingUpgrade::restore_failed_nodes(UpgradePlan& plan) const {
  std::vector<UpgradeStep*> restarted;
  const auto restart_nodes = [&](const auto& has_failed) {
    const NodeStatuses nodes = fetch_nodes_with_progress();
    for (UpgradeStep& step : plan.steps) {
      if (!step.is_due() || std::ranges::count(restarted, &step) != 0) continue;
      const NodeStatus& node = get_status(nodes, step.name);
      if (!has_failed(node)) continue;
      // A node that was only slow to answer, or a drained filter, may still carry traffic.
      const bool may_forward = !node.is_reachable() || (node.role == Role::kFilter && node.is_draining);
      start_step(plan, step, nodes, may_forward ? DrainOverride::kNone : DrainOverride::kAll);
      restarted.push_back(&step);
    }
  };
  // A voter that is `down` may still vote.
  restart_nodes([](const NodeStatus& node) { return !node.is_in_service() && !node.is_voter; });
  // Nodes whose build cannot read the rule set never become ready, so none of them could replace another.
  const auto cannot_read_rules = [&](const NodeStatus& node) {
    const auto step = std::ranges::find(plan.steps, node.name, &UpgradeStep::name);
    return policy_.is_forced && node.state == ServiceState::kDegraded && node.rule_version == 0 &&
           node.build != step->build;
  };
  restart_nodes([&](const NodeStatus& node) { return node.role == Role::kTracker && cannot_read_rules(node); });
  const bool has_restarted_voter =
      std::ranges::any_of(restarted, [&](const UpgradeStep* step) { return cluster_.get_node(step->name).is_voter; });
  // No restart of a single voter brings a quorum, and filters can start from it only while it keeps its process.
  const bool is_quorum_possible = std::ranges::count(cluster_.nodes, true, &NodeConfig::is_voter) >= 2;
  if (is_quorum_possible && !wait_for_quorum(has_restarted_voter ? policy_.ready_timeout : kHealthTimeout)) {
    restart_nodes([](const NodeStatus& node) { return node.is_voter; });
  }
  if (policy_.is_forced) bypass_filters_without_rules(plan);
  for (UpgradeStep* step : restarted) finish_step(plan, *step);
  // Such filters still forward sessions, so each must be back before the next one stops.
  for (UpgradeStep& step : plan.steps) {
    if (!step.is_due() || !policy_.is_forced) continue;
    const NodeStatuses nodes = fetch_nodes_with_progress();
    if (!cannot_read_rules(get_status(nodes, step.name))) continue;
    start_step(plan, step, nodes, DrainOverride::kAll);
    finish_step(plan, step);
  }
}

void RollingUpgrade::bypass_filters_without_rules(const UpgradePlan& plan) const {
  const NodeStatuses nodes = fetch_nodes_with_progress();
  if (std::ranges::any_of(nodes,
                          [](const NodeStatus& node) { return node.role == Role::kFilter && node.is_in_service(); }))
    return;
  std::vector<std::string> names;
  for (const UpgradeStep& step : plan.steps) {
    if (!step.is_due()) continue;
    const NodeStatus& node = get_status(nodes, step.name);
    if (node.role != Role::kFilter || node.build != step.build || node.rule_version != 0 ||
        !find_rule_problem(step, nodes))
      continue;
    AdminClient(cluster_.get_node(step.name), secrets_).post_json("/v1/bypass", {{"enabled", true}}, kStatusTimeout);
    names.push_back(step.name);
  }
  if (names.empty()) return;
  throw Error(
      "no filter can read the rules, so the bypass is on at {}, and every packet passes unfiltered. Restore the rules "
      "with `seawall upgrade --rollback --force --binary PROGRAM`, and then run `seawall bypass off --all`",
      fmt::join(names, ", "));
}

bool RollingUpgrade::wait_for_quorum(Duration timeout) const {
  const ProgressDisplay progress("waiting for a quorum");
  const auto has_quorum = [](const NodeStatus& node) { return node.is_ready() || node.has_quorum; };
  for (const Instant deadline = read_clock() + timeout;; sleep_unless_interrupted(kHealthPollInterval)) {
    if (std::ranges::any_of(fetch_nodes(), has_quorum)) return true;
    if (read_clock() >= deadline) return false;
  }
}

void RollingUpgrade::start_step(UpgradePlan& plan, UpgradeStep& step, const NodeStatuses& nodes,
                                DrainOverride drain_override) const {
  print_progress(fmt::format("[{}/{}] {}", &step - plan.steps.data() + 1, plan.steps.size(), step.name));
  step.router_count = count_expected_routers(nodes, step);
  step.state = StepState::kStarted;
  plan.is_final_check_due = true;
  save_upgrade_plan(get_plan_path(), plan);
  const NodeConfig& node = cluster_.get_node(step.name);
  NodeRestarter(directory_, plan.restart_command, policy_.ready_timeout)
      .restart_node(node, {node, secrets_}, step, drain_override, [&] {
        // Until the drain, the primary could accept a change that needs the node's present release.
        if (get_status(nodes, step.name).is_ready()) require_readable_rules(step, nodes);
      });
}

void RollingUpgrade::finish_step(UpgradePlan& plan, UpgradeStep& step) const {
  const NodeControl control(cluster_.get_node(step.name), secrets_);
  const NodeStatus status = control.wait_until_ready(policy_.ready_timeout, step.router_count);
  print_progress(
      fmt::format("  {} is ready after {:.1f} s with build {}", step.name, status.uptime_seconds, status.build));
  run_with_progress("watching " + step.name, [&] { sleep_unless_interrupted(policy_.settle_time); });
  if (control.wait_until_ready(kHealthTimeout, step.router_count).pid != status.pid) {
    throw Error("{} exited soon after it became ready; read its log", step.name);
  }
  step.state = StepState::kDone;
  infer_previous_builds(plan, {status});
  save_upgrade_plan(get_plan_path(), plan);
}

}  // namespace seawall
