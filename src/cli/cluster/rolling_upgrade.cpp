#include "cli/cluster/rolling_upgrade.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "base/file.h"
#include "cli/cluster/node_restarter.h"
#include "cli/cluster/shell_command.h"
#include "cli/cluster/stored_rules.h"
#include "cli/common/interruption.h"
#include "cli/common/progress.h"
#include "io/clock.h"
#include "io/http/cluster_status.h"
#include "replication/model/status.h"
#include "rules/formats/codec.h"

namespace seawall {
namespace {

using nlohmann::json;

/// A node may be unready for this long, as during a change of the primary, without stopping the upgrade.
constexpr std::chrono::seconds kHealthTimeout{3};
constexpr std::chrono::milliseconds kHealthPollInterval{100};

const json& get_status(const json& nodes, const std::string& name) {
  return *std::ranges::find_if(nodes, [&](const json& node) { return node.at("name") == name; });
}

bool has_status(const json& nodes, const std::string& name) {
  return std::ranges::any_of(nodes, [&](const json& node) { return node.at("name") == name; });
}

bool is_ready_peer(const json& node, const json& other) {
  return other.at("name") != node.at("name") && other.at("role") == node.at("role") && other.at("state") == "ready";
}

bool has_ready_node(const json& nodes) {
  return std::ranges::any_of(nodes, [](const json& node) { return node.at("state") == "ready"; });
}

bool is_out_of_service(const json& node) { return node.at("state") == "unreachable" || node.at("state") == "down"; }

/// Returns whether `node` is a filter or voter that the other `nodes` cannot replace, whatever the routers do.
bool needs_force(const json& nodes, const json& node) {
  const bool is_voter = node.value("is_voter", false);
  const auto spare_count = std::ranges::count_if(
      nodes, [&](const json& other) { return is_ready_peer(node, other) && other.at("is_voter") == is_voter; });
  return is_voter ? spare_count < 2 : node.at("role") == "filter" && spare_count == 0;
}

/// Returns whether the ready `nodes` are an insert quorum only with `node`, so that the primary would refuse its stop.
bool is_needed_for_inserts(const json& nodes, const json& node, replication::NodeCounts roster_counts) {
  const auto is_quorum_without = [&](const json& omitted_name) {
    replication::NodeCounts counts;
    for (const json& other : nodes) {
      if (other.at("state") != "ready" || other.at("name") == omitted_name) continue;
      counts.voter_count += other.value("is_voter", false) ? 1 : 0;
      counts.filter_count += other.at("role") == "filter" ? 1 : 0;
    }
    return replication::Quorums(roster_counts).is_insert_quorum(counts);
  };
  return is_quorum_without(nullptr) && !is_quorum_without(node.at("name"));
}

/// Returns whether `node` is a voter with a stalled worker, whose drain would be refused although two other voters
/// keep the quorum. Such a voter gets no traffic, but still votes.
bool is_spare_stalled_voter(const json& nodes, const json& node) {
  const auto is_stalled = [](const json& voter) {
    return voter.at("state") == "down" && voter.value("reason", "") == replication::kStalledWorkerReason;
  };
  const auto is_other_voter = [&](const json& other) {
    return other.at("name") != node.at("name") && (other.at("state") == "ready" || is_stalled(other)) &&
           other.value("is_voter", false) && other.value("is_intact", false) && other.value("has_quorum", false) &&
           !other.value("is_draining", false);
  };
  return node.value("is_voter", false) && is_stalled(node) && needs_force(nodes, node) &&
         std::ranges::count_if(nodes, is_other_voter) >= 2;
}

DrainOverride choose_drain_override(const UpgradePolicy& policy, const UpgradePlan& plan, const json& nodes,
                                    const json& node) {
  if (plan.is_rollback && is_spare_stalled_voter(nodes, node)) return DrainOverride::kAll;
  if (!policy.is_forced) return DrainOverride::kNone;
  if (needs_force(nodes, node)) return DrainOverride::kAll;
  return is_needed_for_inserts(nodes, node, policy.roster_counts) ? DrainOverride::kInsertQuorum : DrainOverride::kNone;
}

/// A node that has failed, or has lost a router in an earlier attempt, must get as many as the others of its role have.
size_t count_expected_routers(const json& nodes, const UpgradeStep& step) {
  const json& node = get_status(nodes, step.name);
  std::optional<size_t> peer_count;
  for (const json& other : nodes) {
    if (is_ready_peer(node, other)) {
      peer_count = std::max(peer_count.value_or(0), other.at("connected_router_count").get<size_t>());
    }
  }
  return std::max(peer_count.value_or(step.router_count), node.value("connected_router_count", size_t{0}));
}

/// A rollback takes the nodes that are not ready first, because it cannot take out a ready one before they are back.
UpgradeStep& choose_next_step(UpgradePlan& plan, const json& nodes) {
  return *std::ranges::min_element(plan.steps, {}, [&](const UpgradeStep& step) {
    return std::pair{!step.is_due(),
                     step.is_due() && plan.is_rollback && get_status(nodes, step.name).at("state") == "ready"};
  });
}

/// The crash counts of the nodes that have been upgraded, by name.
using CrashCounts = std::map<std::string, uint64_t>;

/// A restarted node is ready again within kHealthTimeout, so only its counter shows a crash. A rollback must go on.
void require_no_new_crash(const UpgradePlan& plan, const json& nodes, CrashCounts& crash_counts) {
  if (plan.is_rollback) return;
  for (const json& node : nodes) {
    const std::string name = node.at("name");
    const auto step = std::ranges::find(plan.steps, name, &UpgradeStep::name);
    if (step == plan.steps.end() || step->state != StepState::kDone || !node.contains("counters")) continue;
    const uint64_t count = node.at("counters").value("consecutive_crashes", uint64_t{0});
    if (count > crash_counts.try_emplace(name, count).first->second) {
      throw Error("{} has crashed since it was upgraded; read its log", name);
    }
  }
}

bool has_pending_node_exited(const UpgradePlan& plan, const json& earlier_nodes, const json& nodes) {
  return std::ranges::any_of(plan.steps, [&](const UpgradeStep& step) {
    if (step.state != StepState::kPending) return false;
    const json& earlier = get_status(earlier_nodes, step.name);
    return !earlier.at("pid").is_null() && has_process_exited(earlier, get_status(nodes, step.name));
  });
}

/// A restart command names no build, so the target is unknown. Returns the steps whose nodes have kept a build that
/// another node has left.
std::vector<UpgradeStep*> find_steps_without_effect(UpgradePlan& plan, const json& nodes) {
  std::vector<UpgradeStep*> unchanged_steps;
  std::set<std::string> replaced_builds;
  for (UpgradeStep& step : plan.steps) {
    if (step.state != StepState::kDone || !step.build.empty() || !has_status(nodes, step.name)) continue;
    if (get_status(nodes, step.name).at("build") == step.initial_build) {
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
std::vector<UpgradeStep*> find_diverged_steps(UpgradePlan& plan, const json& nodes) {
  std::vector<UpgradeStep*> unchanged_steps;
  std::map<std::string, std::set<std::string>> builds_by_previous_build;
  for (UpgradeStep& step : plan.steps) {
    if (step.state != StepState::kDone || !step.build.empty() || !has_status(nodes, step.name)) continue;
    const std::string build = get_status(nodes, step.name).at("build");
    builds_by_previous_build[step.previous_build].insert(build);
    if (build == step.initial_build) unchanged_steps.push_back(&step);
  }
  std::erase_if(unchanged_steps,
                [&](const UpgradeStep* step) { return builds_by_previous_build.at(step->previous_build).size() == 1; });
  return unchanged_steps;
}

std::string describe_target(const UpgradeStep& step) {
  return step.binary.empty() ? "build " + step.build : step.binary;
}

}  // namespace

RollingUpgrade::RollingUpgrade(ClusterDirectory directory, ClusterConfig cluster, Secrets secrets, UpgradePolicy policy)
    : directory_(std::move(directory)), cluster_(std::move(cluster)), secrets_(std::move(secrets)), policy_(policy) {}

json RollingUpgrade::fetch_nodes() const {
  return fetch_cluster_status(cluster_, secrets_, kStatusTimeout).at("nodes");
}

json RollingUpgrade::require_healthy_cluster(std::string_view ignored_name) const {
  const ProgressDisplay progress("checking that the nodes are ready");
  for (const Instant deadline = read_clock() + kHealthTimeout;; sleep_unless_interrupted(kHealthPollInterval)) {
    json nodes = fetch_nodes();
    std::vector<std::string> problems;
    for (const json& node : nodes) {
      const std::string name = node.at("name");
      if (name == ignored_name || node.at("state") == "ready") continue;
      problems.push_back(fmt::format("{} is {}", name, describe_state(node)));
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
}

void RollingUpgrade::require_readable_rules(const UpgradeStep& step) const {
  if (step.binary.empty() && step.rule_format != 1) return;
  const AdminClient node(cluster_.get_node(step.name), secrets_);
  const json feature = node.get_json("/v1/rules/history").value("format2_feature", json());
  if (feature.is_null()) return;
  if (step.binary.empty() || run_shell(R"("$SEAWALL_BINARY" rules show >/dev/null)",
                                       {"SEAWALL_BINARY=" + step.binary, "SEAWALL_CLUSTER=" + directory_.root.string()},
                                       policy_.ready_timeout) != 0) {
    throw Error("{} cannot read the active rule set, which has {}; remove that first", describe_target(step),
                feature.get<std::string>());
  }
}

void RollingUpgrade::require_suitable_binary(UpgradePlan plan) const {
  const json nodes = run_with_progress("asking the nodes", [&] { return fetch_nodes(); });
  reconcile_plan(plan, nodes);
  if (!policy_.is_forced) require_readable_stored_rules(plan, nodes);
  const auto step = std::ranges::find_if(plan.steps, [&](const UpgradeStep& candidate) {
    return candidate.is_due() && get_status(nodes, candidate.name).at("state") == "ready";
  });
  if (step != plan.steps.end()) require_readable_rules(*step);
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
    const json initial_nodes = run_with_progress("asking the nodes", [&] { return fetch_nodes(); });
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

void RollingUpgrade::run_steps(UpgradePlan& plan, const json& initial_nodes) const {
  reconcile_plan(plan, initial_nodes);
  save_upgrade_plan(get_plan_path(), plan);
  require_restart_method(plan);
  require_readable_stored_rules(plan, initial_nodes);
  if (plan.is_rollback) restore_failed_nodes(plan);
  CrashCounts crash_counts;
  while (!plan.is_finished()) {
    json nodes = run_with_progress("asking the nodes", [&] { return fetch_nodes(); });
    require_no_new_crash(plan, nodes, crash_counts);
    UpgradeStep& step = choose_next_step(plan, nodes);
    const json node = get_status(nodes, step.name);
    // Restarting a node that routers do not use costs no capacity, and may be what repairs the cluster.
    if (plan.is_rollback ? node.at("state") == "ready" : !is_out_of_service(node)) {
      nodes = require_healthy_cluster(step.name);
      require_no_new_crash(plan, nodes, crash_counts);
      require_readable_rules(step);
    }
    start_step(plan, step, nodes, choose_drain_override(policy_, plan, nodes, node));
    finish_step(plan, step);
  }
  const json final_nodes = require_healthy_cluster();
  require_no_new_crash(plan, final_nodes, crash_counts);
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

/// A node that is not ready cannot be asked for the active rule set. It starts from the one that it has stored, and
/// then needs the cluster's.
void RollingUpgrade::require_readable_stored_rules(const UpgradePlan& plan, const json& nodes) const {
  const auto is_failed = [&](const UpgradeStep& step) {
    return step.is_due() && get_status(nodes, step.name).at("state") != "ready";
  };
  if (std::ranges::none_of(plan.steps, is_failed)) return;
  const std::optional<std::string> format1_problem = find_format1_problem(nodes);
  // A node whose stored set is outdated fetches the active one.
  if (!format1_problem && has_ready_node(nodes)) return;
  for (const UpgradeStep& step : plan.steps) {
    if (!is_failed(step)) continue;
    std::optional<std::string> problem = step.rule_format == 1 ? format1_problem : std::nullopt;
    if (const auto feature = find_unreadable_feature(directory_, cluster_.cluster_id, step, policy_.ready_timeout)) {
      problem = fmt::format("cannot read the rule set of {}, which has {}", step.name, *feature);
    }
    if (!problem) continue;
    if (!policy_.is_forced) {
      throw Error(
          "{} {}. Remove that first, or {}. With --force a node that cannot read the rules starts without them: "
          "existing sessions pass, but a push then discards the listed servers",
          describe_target(step), *problem,
          plan.restart_command.empty() ? "name a build that reads it with `--rollback --binary PROGRAM`"
                                       : "start the failed nodes with a build that reads it");
    }
    print_progress(fmt::format("{} {}; if {} starts without rules, a push would discard the listed servers",
                               describe_target(step), *problem, step.name));
  }
}

std::optional<std::string> RollingUpgrade::find_format1_problem(const json& nodes) const {
  bool is_format_known = false;
  for (const json& node : nodes) {
    if (has_ready_node(nodes) && node.at("state") != "ready") continue;
    const std::string name = node.at("name");
    std::optional<std::string> feature;
    if (node.at("rule_version") > 0) {
      const json history = AdminClient(cluster_.get_node(name), secrets_).get_json("/v1/rules/history");
      if (const json value = history.value("format2_feature", json()); !value.is_null()) feature = value;
    } else if (const auto spec = load_stored_rules(directory_, cluster_.cluster_id, name)) {
      feature = rules::find_format2_feature(*spec);
    } else {
      continue;
    }
    if (feature) return fmt::format("cannot read the rule set of {}, which has {}", name, *feature);
    is_format_known = true;
  }
  if (is_format_known) return std::nullopt;
  return "reads only rule format 1, and no node can say whether the rule set has a timed block, a server's mode, a "
         "shared address or another feature of format 2";
}

/// Restarts every failed node before it waits for one to be ready, because none may be able to without the others.
void RollingUpgrade::restore_failed_nodes(UpgradePlan& plan) const {
  std::vector<UpgradeStep*> restarted;
  const auto restart_nodes = [&](const auto& has_failed) {
    const json nodes = run_with_progress("asking the nodes", [&] { return fetch_nodes(); });
    for (UpgradeStep& step : plan.steps) {
      if (!step.is_due() || std::ranges::count(restarted, &step) != 0) continue;
      const json& node = get_status(nodes, step.name);
      if (!has_failed(node)) continue;
      // A node that was only slow to answer, or a drained filter, may still carry traffic.
      const bool may_forward =
          node.at("state") == "unreachable" || (node.at("role") == "filter" && node.at("is_draining"));
      start_step(plan, step, nodes, may_forward ? DrainOverride::kNone : DrainOverride::kAll);
      restarted.push_back(&step);
    }
  };
  // A voter that is `down` may still vote.
  restart_nodes([](const json& node) { return is_out_of_service(node) && !node.value("is_voter", false); });
  // Nodes whose build cannot read the rule set never become ready, so none of them could replace another.
  const auto cannot_read_rules = [&](const json& node) {
    const auto step = std::ranges::find(plan.steps, node.at("name").get<std::string>(), &UpgradeStep::name);
    return policy_.is_forced && node.at("state") == "degraded" && node.at("rule_version") == 0 &&
           node.at("build") != step->build;
  };
  restart_nodes([&](const json& node) { return node.at("role") == "tracker" && cannot_read_rules(node); });
  const bool has_restarted_voter =
      std::ranges::any_of(restarted, [&](const UpgradeStep* step) { return cluster_.get_node(step->name).is_voter; });
  // No restart of a single voter brings a quorum, and filters can start from it only while it keeps its process.
  const bool is_quorum_possible = std::ranges::count(cluster_.nodes, true, &NodeConfig::is_voter) >= 2;
  if (is_quorum_possible && !wait_for_quorum(has_restarted_voter ? policy_.ready_timeout : kHealthTimeout)) {
    restart_nodes([](const json& node) { return node.value("is_voter", false); });
  }
  for (UpgradeStep* step : restarted) finish_step(plan, *step);
  // Such filters still forward sessions, so each must be back before the next one stops.
  for (UpgradeStep& step : plan.steps) {
    if (!step.is_due() || !policy_.is_forced) continue;
    const json nodes = run_with_progress("asking the nodes", [&] { return fetch_nodes(); });
    if (!cannot_read_rules(get_status(nodes, step.name))) continue;
    start_step(plan, step, nodes, DrainOverride::kAll);
    finish_step(plan, step);
  }
}

bool RollingUpgrade::wait_for_quorum(Duration timeout) const {
  const ProgressDisplay progress("waiting for a quorum");
  const auto has_quorum = [](const json& node) {
    return node.at("state") == "ready" || node.value("has_quorum", false);
  };
  for (const Instant deadline = read_clock() + timeout;; sleep_unless_interrupted(kHealthPollInterval)) {
    if (std::ranges::any_of(fetch_nodes(), has_quorum)) return true;
    if (read_clock() >= deadline) return false;
  }
}

void RollingUpgrade::start_step(UpgradePlan& plan, UpgradeStep& step, const json& nodes,
                                DrainOverride drain_override) const {
  print_progress(fmt::format("[{}/{}] {}", &step - plan.steps.data() + 1, plan.steps.size(), step.name));
  step.router_count = count_expected_routers(nodes, step);
  step.state = StepState::kStarted;
  plan.is_final_check_due = true;
  save_upgrade_plan(get_plan_path(), plan);
  const NodeConfig& node = cluster_.get_node(step.name);
  NodeRestarter(directory_, plan.restart_command, policy_.ready_timeout)
      .restart_node(node, {node, secrets_}, step, drain_override);
}

void RollingUpgrade::finish_step(UpgradePlan& plan, UpgradeStep& step) const {
  const NodeControl control(cluster_.get_node(step.name), secrets_);
  const json status = control.wait_until_ready(policy_.ready_timeout, step.router_count);
  print_progress(fmt::format("  {} is ready after {:.1f} s with build {}", step.name,
                             status.at("uptime_seconds").get<double>(), status.at("build").get<std::string>()));
  run_with_progress("watching " + step.name, [&] { sleep_unless_interrupted(policy_.settle_time); });
  if (control.wait_until_ready(kHealthTimeout, step.router_count).at("pid") != status.at("pid")) {
    throw Error("{} exited soon after it became ready; read its log", step.name);
  }
  step.state = StepState::kDone;
  infer_previous_builds(plan, json::array({status}));
  save_upgrade_plan(get_plan_path(), plan);
}

}  // namespace seawall
