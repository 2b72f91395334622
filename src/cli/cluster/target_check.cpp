#include "cli/cluster/target_check.h"

#include <nlohmann/json.hpp>
#include <set>

#include "base/file.h"
#include "cli/cluster/shell_command.h"
#include "cli/cluster/stored_rules.h"
#include "rules/formats/codec.h"
#include "rules/formats/formatter.h"

namespace seawall {
namespace {

/// Every later build reports at least format 2, and an upgrade plan records that for the build that it replaces.
constexpr uint32_t kUnsupportedRuleFormat = 1;

bool is_first_release(const std::string& binary) {
  const char* script = R"sh([ "$(timeout -s KILL 5 "$SEAWALL_BINARY" --version 2>&1)" = "seawall 0.1.0" ])sh";
  return run_shell(script, {"SEAWALL_BINARY=" + binary}, std::chrono::seconds(10)) == 0;
}

/// Commits 1fad856 and 6a3d1eb print the same version, but only the latter lists the command `attacks`.
bool is_unsupported_program(const std::string& binary) {
  const char* script = R"sh(! "$SEAWALL_BINARY" --help | grep -q '^ *attacks ')sh";
  return is_first_release(binary) && run_shell(script, {"SEAWALL_BINARY=" + binary}, std::chrono::seconds(10)) == 0;
}

}  // namespace

void require_supported_releases(const UpgradePlan& plan, const NodeStatuses& nodes) {
  constexpr std::string_view kProblem = "commit 1fad856 or earlier, which cannot run in one cluster with this release";
  for (const NodeStatus& node : nodes) {
    if (node.rule_format != kUnsupportedRuleFormat) continue;
    throw Error("{} runs {}. Upgrade it with the `seawall upgrade` of commit 6a3d1eb first. No node has been changed",
                node.name, kProblem);
  }
  const bool has_sites = std::ranges::any_of(nodes, [](const NodeStatus& node) { return !node.site.empty(); });
  std::set<std::string> checked_binaries{""};
  for (const UpgradeStep& step : plan.steps) {
    if (has_sites && step.is_due() && !checked_binaries.contains(step.binary) && is_first_release(step.binary)) {
      throw Error(
          "the target of {} is release 0.1.0, which has no sites. Reduce the cluster to one site, remove the site keys "
          "from cluster.toml and restart the nodes first. No node has been changed",
          step.name);
    }
    if (step.is_due() && (step.rule_format == kUnsupportedRuleFormat ||
                          (checked_binaries.insert(step.binary).second && is_unsupported_program(step.binary)))) {
      throw Error(
          "the target of {} is {}. Go to commit 6a3d1eb, and use its `seawall upgrade` from there. No node has "
          "been changed",
          step.name, kProblem);
    }
  }
}

std::optional<std::string> check_active_rules(const ClusterDirectory& directory, const AdminClient& ready_node,
                                              const UpgradeStep& step, Duration timeout) {
  // Known also for a build that a restart command installs.
  if (step.rule_format > kUnsupportedRuleFormat && step.rule_format < rules::kRuleFormatVersion) {
    const std::string encoded = ready_node.send_request({.path = "/v1/rules", .query = {{"format", "binary"}}});
    if (const auto feature = rules::find_unreadable_feature(rules::decode(to_byte_view(encoded)), step.rule_format)) {
      return fmt::format("the target of {} is {}, which cannot read {}", step.name,
                         rules::get_release_name(step.rule_format), *feature);
    }
  }
  // Every build reads a set of format 1. Without --json, commit 6a3d1eb prints the node's text and does not parse it.
  if (step.binary.empty() || ready_node.get_json("/v1/rules/history").at("format2_feature").is_null() ||
      run_shell(R"("$SEAWALL_BINARY" rules show --json >/dev/null)",
                {"SEAWALL_BINARY=" + step.binary, "SEAWALL_CLUSTER=" + directory.root.string()}, timeout) == 0) {
    return std::nullopt;
  }
  return fmt::format("{} cannot read the active rule set, for the reason that it has printed", step.binary);
}

std::optional<std::string> check_stored_rules(const ClusterDirectory& directory, uint64_t cluster_id,
                                              const UpgradeStep& step, Duration timeout) {
  const auto spec = step.binary.empty() ? std::nullopt : load_stored_rules(directory, cluster_id, step.name);
  if (!spec || !rules::find_format2_feature(*spec)) return std::nullopt;
  const std::filesystem::path path = directory.get_run_directory() / "rule-check" / "rules.toml";
  replace_file(path, rules::format_rules(*spec), kOwnerOnlyPermissions);
  const std::optional<int> status =
      run_shell(R"("$SEAWALL_BINARY" rules check "$SEAWALL_RULES" >/dev/null)",
                {"SEAWALL_BINARY=" + step.binary, "SEAWALL_RULES=" + path.string()}, timeout);
  std::filesystem::remove(path);
  if (status == 0) return std::nullopt;
  return fmt::format("{} cannot read the rule set of {}, for the reason that it has printed", step.binary, step.name);
}

}  // namespace seawall
