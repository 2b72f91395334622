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
                                   router_count, rule_format, previous_rule_format, initial_build)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UpgradePlan, restart_command, is_rollback, steps, is_final_check_due)
// NOLINTEND

namespace {

constexpr int kPlanFormatVersion = 1;

/// The kernel marks the path of a running program whose file was replaced.
std::string remove_deleted_marker(const std::string& path) {
  constexpr std::string_view kMarker = " (deleted)";
  return path.ends_with(kMarker) ? path.substr(0, path.size() - kMarker.size()) : path;
}

/// Release 0.1.0 does not report its format.
uint32_t get_rule_format(const nlohmann::json& node) { return node.value("rule_format", 1); }

/// A node that was added or left out gets the target of the others. A rollback restarts it only if its build differs.
UpgradeStep make_missing_step(const UpgradePlan& plan, const nlohmann::json& node) {
  const UpgradeStep& other = plan.steps.at(0);
  return {.name = node.at("name"),
          .binary = other.binary,
          .build = other.build,
          .previous_binary = node.value("binary", other.previous_binary),
          .previous_build = node.value("build", other.previous_build),
          .state = plan.is_rollback ? StepState::kDone : StepState::kPending,
          .rule_format = other.rule_format,
          .previous_rule_format = node.contains("build") ? get_rule_format(node) : other.previous_rule_format,
          .initial_build = node.value("build", other.initial_build)};
}

}  // namespace

bool UpgradePlan::is_finished() const { return std::ranges::none_of(steps, &UpgradeStep::is_due); }

UpgradePlan make_upgrade_plan(nlohmann::json nodes, const std::string& binary, const std::string& restart_command) {
  std::ranges::stable_sort(nodes.get_ref<nlohmann::json::array_t&>(), {}, [](const nlohmann::json& node) {
    return std::pair{node.at("role") == "tracker", node.value("is_primary", false)};
  });
  const std::string build = binary.empty() ? "" : compute_build_id(binary);
  UpgradePlan plan{.restart_command = restart_command};
  for (const nlohmann::json& node : nodes) {
    plan.steps.push_back({node.at("name"), binary, build, node.at("binary"), node.at("build")});
    plan.steps.back().previous_rule_format = get_rule_format(node);
    plan.steps.back().initial_build = node.at("build");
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

void inherit_previous_builds(UpgradePlan& plan, const UpgradePlan& saved) {
  const auto is_unfinished = [&](const UpgradeStep& step) {
    return step.is_due() && std::ranges::count(plan.steps, step.name, &UpgradeStep::name) != 0;
  };
  if (!saved.is_final_check_due && std::ranges::none_of(saved.steps, is_unfinished)) return;
  for (UpgradeStep& step : plan.steps) {
    const auto earlier = std::ranges::find(saved.steps, step.name, &UpgradeStep::name);
    if (earlier == saved.steps.end() || earlier->state == StepState::kPending) continue;
    step.previous_binary = earlier->previous_binary;
    step.previous_build = earlier->previous_build;
    step.previous_rule_format = earlier->previous_rule_format;
    if (plan.restart_command == saved.restart_command) step.initial_build = earlier->initial_build;
    step.state = StepState::kStarted;
  }
}

void reconcile_plan(UpgradePlan& plan, const nlohmann::json& nodes) {
  for (UpgradeStep& step : plan.steps) {
    const auto is_its_node = [&](const nlohmann::json& node) { return node.at("name") == step.name; };
    if (step.is_due() && std::ranges::none_of(nodes, is_its_node)) step.state = StepState::kSkipped;
  }
  for (const nlohmann::json& node : nodes) {
    auto step = std::ranges::find(plan.steps, node.at("name").get<std::string>(), &UpgradeStep::name);
    if (step == plan.steps.end()) step = plan.steps.insert(step, make_missing_step(plan, node));
    const bool has_other_build = !step->build.empty() && node.value("build", step->build) != step->build;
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
    for (nlohmann::json& step : document.at("steps")) {  // A plan of release 0.1.0 lacks these fields.
      step.emplace("router_count", 0);
      step.emplace("rule_format", document.at("is_rollback") == true ? 1 : 0);
      step.emplace("previous_rule_format", 1);
      step.emplace("initial_build", step.value("previous_build", ""));
    }
    document.emplace("is_final_check_due", false);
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
