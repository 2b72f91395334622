#include "cli/cluster/upgrade_plan.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "base/error.h"
#include "base/file.h"
#include "node/build_id.h"

namespace seawall {

// NOLINTBEGIN: the library's macros
NLOHMANN_JSON_SERIALIZE_ENUM(StepState, {{StepState::kPending, "pending"},
                                         {StepState::kStarted, "started"},
                                         {StepState::kDone, "done"},
                                         {StepState::kSkipped, "skipped"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UpgradeStep, name, binary, build, previous_binary, previous_build, state,
                                   router_count, rule_format, previous_rule_format, initial_build,
                                   is_previous_build_assumed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UpgradePlan, restart_command, is_rollback, steps, is_final_check_due, skipped_builds)
// NOLINTEND

namespace {

constexpr int kPlanFormatVersion = 1;

/// The kernel marks the path of a running program whose file was replaced.
std::string remove_deleted_marker(const std::string& path) {
  constexpr std::string_view kMarker = " (deleted)";
  return path.ends_with(kMarker) ? path.substr(0, path.size() - kMarker.size()) : path;
}

/// An unreachable node reports no build.
const std::string& get_build_or(const NodeStatus& node, const std::string& assumed_build) {
  return node.build.empty() ? assumed_build : node.build;
}

/// Returns the first step that takes its node from another build to `build`, or nullptr. A restart command names no
/// target, so the build that the node reports in `nodes` is used.
const UpgradeStep* find_upgraded_step(const UpgradePlan& plan, const NodeStatuses& nodes, const std::string& build) {
  if (plan.is_rollback) return nullptr;
  for (const UpgradeStep& step : plan.steps) {
    if (step.previous_build == build) continue;
    const auto has_build = [&](const NodeStatus& node) { return node.name == step.name && node.build == build; };
    if (step.build.empty() ? std::ranges::any_of(nodes, has_build) : step.build == build) return &step;
  }
  return nullptr;
}

bool is_untouched(const UpgradeStep& step) {
  return step.state == StepState::kPending && step.initial_build == step.previous_build;
}

void copy_previous_build(const UpgradeStep& source, UpgradeStep& step) {
  step.previous_binary = source.previous_binary;
  step.previous_build = source.previous_build;
  step.previous_rule_format = source.previous_rule_format;
  step.is_previous_build_assumed = source.is_previous_build_assumed;
}

/// Returns whether `plan` skipped the node `name` while it ran `build`. For a node that did not answer, it suffices
/// that another node ran `build`.
bool was_skipped_with_build(const UpgradePlan& plan, const std::string& name, const std::string& build) {
  const auto skipped = plan.skipped_builds.find(name);
  if (skipped == plan.skipped_builds.end()) return false;
  if (!skipped->second.empty()) return skipped->second == build;
  return std::ranges::any_of(plan.steps, [&](const UpgradeStep& step) {
    return step.previous_build == build && !step.is_previous_build_assumed;
  });
}

/// A node that was added or left out gets the target of the others. A rollback restarts it unless it reports that
/// build; an unreachable node reports none.
UpgradeStep make_missing_step(const UpgradePlan& plan, const NodeStatus& node) {
  const UpgradeStep& other = plan.steps.at(0);
  const std::string build = node.build;
  UpgradeStep step{.name = node.name,
                   .binary = other.binary,
                   .build = other.build,
                   .previous_binary = node.binary,
                   .previous_build = build,
                   .state = plan.is_rollback && build == other.build ? StepState::kDone : StepState::kPending,
                   .rule_format = other.rule_format,
                   .previous_rule_format = node.rule_format,
                   .initial_build = get_build_or(node, other.initial_build),
                   .is_previous_build_assumed = !was_skipped_with_build(plan, node.name, build)};
  if (build.empty() || plan.is_rollback) copy_previous_build(other, step);
  return step;
}

void add_missing_steps(UpgradePlan& plan, const NodeStatuses& nodes) {
  for (const NodeStatus& node : nodes) {
    if (std::ranges::count(plan.steps, node.name, &UpgradeStep::name) == 0) {
      plan.steps.push_back(make_missing_step(plan, node));
    }
  }
  infer_previous_builds(plan, nodes);
}

/// Returns the fields of the cluster status that make_upgrade_plan has recorded in `plan`.
NodeStatuses list_initial_nodes(const UpgradePlan& plan) {
  NodeStatuses nodes;
  for (const UpgradeStep& step : plan.steps) {
    nodes.push_back({.name = step.name,
                     .binary = step.previous_binary,
                     .build = step.previous_build,
                     .rule_format = step.previous_rule_format});
  }
  return nodes;
}

/// Returns the part of an upgrade that the unfinished `rollback` has not undone, given the builds in the new `plan`.
/// It is empty if those builds are equal, because the site then has one build to return to.
std::vector<UpgradeStep> list_unrestored_steps(const UpgradePlan& plan, const UpgradePlan& rollback) {
  if (std::ranges::adjacent_find(plan.steps, std::not_equal_to(), &UpgradeStep::initial_build) == plan.steps.end())
    return {};
  std::vector<UpgradeStep> steps;
  for (const UpgradeStep& step : rollback.steps) {
    const auto current = std::ranges::find(plan.steps, step.name, &UpgradeStep::name);
    if (current == plan.steps.end() ? step.state == StepState::kDone : current->initial_build == step.build) continue;
    steps.push_back({.name = step.name,
                     .previous_binary = step.binary.empty() ? step.previous_binary : step.binary,
                     .previous_build = step.build,
                     .state = StepState::kStarted,
                     .router_count = step.router_count,
                     .previous_rule_format = step.rule_format});
  }
  return steps;
}

}  // namespace

bool UpgradePlan::is_finished() const { return std::ranges::none_of(steps, &UpgradeStep::is_due); }

UpgradePlan make_upgrade_plan(NodeStatuses nodes, const std::string& binary, const std::string& restart_command) {
  std::ranges::stable_sort(nodes, {}, [](const NodeStatus& node) {
    return std::tuple{node.role == Role::kTracker, node.is_primary, !node.is_voter, node.site};
  });
  const std::string build = binary.empty() ? "" : compute_build_id(binary);
  UpgradePlan plan{.restart_command = restart_command};
  for (const NodeStatus& node : nodes) {
    plan.steps.push_back({node.name, binary, build, node.binary, node.build});
    plan.steps.back().previous_rule_format = node.rule_format;
    plan.steps.back().initial_build = node.build;
  }
  return plan;
}

UpgradePlan make_rollback_plan(const UpgradePlan& upgrade, const std::string& restart_command) {
  UpgradePlan plan{.restart_command = restart_command, .is_rollback = true};
  for (size_t index = upgrade.steps.size(); index-- > 0;) {
    const UpgradeStep& step = upgrade.steps[index];
    plan.steps.push_back({.name = step.name,
                          .binary = upgrade.restart_command.empty() ? remove_deleted_marker(step.previous_binary) : "",
                          .build = step.previous_build,
                          .previous_binary = step.previous_binary,
                          .state = step.state == StepState::kPending ? StepState::kDone : StepState::kPending,
                          .rule_format = step.previous_rule_format});
  }
  return plan;
}

void set_target_binary(UpgradePlan& plan, const std::string& binary) {
  const std::string build = compute_build_id(binary);
  for (UpgradeStep& step : plan.steps) {
    if (step.build != build) {
      step.state = StepState::kPending;
      step.rule_format = 0;
    }
    step.binary = binary;
    step.build = build;
  }
}

void inherit_previous_builds(UpgradePlan& plan, UpgradePlan saved) {
  const auto is_unfinished = [&](const UpgradeStep& step) {
    return step.is_due() && std::ranges::count(plan.steps, step.name, &UpgradeStep::name) != 0;
  };
  if (!saved.is_final_check_due && std::ranges::none_of(saved.steps, is_unfinished)) return;
  add_missing_steps(saved, list_initial_nodes(plan));
  for (auto& [name, build] : plan.skipped_builds) {
    if (saved.skipped_builds.contains(name)) build = saved.skipped_builds.at(name);
  }
  const bool is_retry = plan.restart_command == saved.restart_command;
  const std::vector<UpgradeStep> earlier_steps = saved.is_rollback ? list_unrestored_steps(plan, saved) : saved.steps;
  for (UpgradeStep& step : plan.steps) {
    const auto earlier = std::ranges::find(earlier_steps, step.name, &UpgradeStep::name);
    if (earlier == earlier_steps.end()) continue;
    step.is_previous_build_assumed = earlier->is_previous_build_assumed;
    if (is_untouched(*earlier)) continue;
    copy_previous_build(*earlier, step);
    if (is_retry && !earlier->initial_build.empty()) step.initial_build = earlier->initial_build;
    step.state = StepState::kStarted;
  }
  for (UpgradeStep step : earlier_steps) {
    if (is_untouched(step) || std::ranges::count(plan.steps, step.name, &UpgradeStep::name) != 0) continue;
    step.binary = plan.steps.front().binary;
    step.build = plan.steps.front().build;
    step.rule_format = plan.steps.front().rule_format;
    step.state = StepState::kSkipped;
    if (!is_retry) step.initial_build.clear();
    // The first step, and in a rollback the last one, determines the target of nodes that are added later.
    plan.steps.insert(plan.steps.begin() + 1, std::move(step));
  }
}

void infer_previous_builds(UpgradePlan& plan, const NodeStatuses& nodes) {
  for (UpgradeStep& step : plan.steps) {
    if (!step.is_previous_build_assumed) continue;
    if (const UpgradeStep* other = find_upgraded_step(plan, nodes, step.previous_build))
      copy_previous_build(*other, step);
  }
}

void reconcile_plan(UpgradePlan& plan, const NodeStatuses& nodes) {
  for (UpgradeStep& step : plan.steps) {
    if (step.is_due() && find_status(nodes, step.name) == nullptr) step.state = StepState::kSkipped;
  }
  add_missing_steps(plan, nodes);
  for (const NodeStatus& node : nodes) {
    const auto step = std::ranges::find(plan.steps, node.name, &UpgradeStep::name);
    if (step->initial_build.empty()) step->initial_build = get_build_or(node, step->previous_build);
    const bool has_other_build = !step->build.empty() && get_build_or(node, step->build) != step->build;
    if (step->state == StepState::kSkipped || (step->state == StepState::kDone && has_other_build)) {
      step->state = StepState::kStarted;
    }
  }
}

void require_binaries(const UpgradePlan& plan) {
  std::set<std::pair<std::string, std::string>> checked;
  for (const UpgradeStep& step : plan.steps) {
    if (!step.is_due() || step.build.empty() || !checked.emplace(step.binary, step.build).second) continue;
    if (step.binary.empty()) {
      throw Error("the upgrade used --restart-command; give the one that installs and restarts the previous build");
    }
    if (!std::filesystem::exists(step.binary) || compute_build_id(step.binary) != step.build) {
      throw Error(
          "{} needs build {} from {}, which has since changed; restore that file, or upgrade to a copy with --binary",
          step.name, step.build, step.binary);
    }
  }
}

std::optional<UpgradePlan> load_upgrade_plan(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return std::nullopt;
  try {
    auto document = nlohmann::json::parse(read_file(path));
    if (document.at("format_version") != kPlanFormatVersion) {
      throw Error("{} has format_version {}; use the build that wrote it, or remove it", path.string(),
                  document.at("format_version").dump());
    }
    for (nlohmann::json& step : document.at("steps")) {  // A plan of commit 1fad856 lacks these fields.
      step.emplace("router_count", 0);
      step.emplace("rule_format", document.at("is_rollback") == true ? 1 : 0);
      step.emplace("previous_rule_format", 1);
      step.emplace("initial_build", step.value("previous_build", ""));
      step.emplace("is_previous_build_assumed", false);
    }
    document.emplace("is_final_check_due", false);
    document.emplace("skipped_builds", nlohmann::json::object());
    return document.get<UpgradePlan>();
  } catch (const nlohmann::json::exception& error) {
    throw Error("{} is damaged ({}); remove it and start a new upgrade", path.string(), error.what());
  }
}

void save_upgrade_plan(const std::filesystem::path& path, const UpgradePlan& plan) {
  nlohmann::json document = plan;
  document["format_version"] = kPlanFormatVersion;
  replace_file(path, document.dump(2) + '\n', kOwnerOnlyPermissions);
}

}  // namespace seawall
