#include <fmt/format.h>
#include <unistd.h>

#include <csignal>

#include "base/file.h"
#include "cli/cluster/node_restarter.h"
#include "cli/cluster/return_path_check.h"
#include "cli/cluster/rolling_upgrade.h"
#include "cli/commands.h"
#include "cli/common/command.h"
#include "cli/common/interruption.h"
#include "cli/common/progress.h"
#include "io/http/cluster_status.h"

namespace seawall {
namespace {

namespace fs = std::filesystem;

struct UpgradeOptions {
  std::string binary;
  std::string restart_command;
  std::vector<std::string> skipped_names;
  bool is_resuming = false;
  bool is_rollback = false;
  bool is_forced = false;
  double timeout_seconds = kReadyTimeout.count();
  double settle_seconds = 1;
};

std::string resolve_binary(const std::string& path) {
  if (path.empty()) return path;
  if (access(path.c_str(), X_OK) != 0) throw_system_error("cannot execute {}", path);
  return fs::canonical(path);
}

ClusterConfig omit_nodes(ClusterConfig cluster, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    const NodeId id = cluster.get_node(name).id;
    std::erase_if(cluster.nodes, [id](const NodeConfig& node) { return node.id == id; });
  }
  if (cluster.nodes.empty()) throw Error("--skip names every node");
  return cluster;
}

/// Returns the builds of the nodes `names`, with an empty one for a node that does not answer.
std::map<std::string, std::string> fetch_builds(const CommonOptions& common, const std::vector<std::string>& names) {
  if (names.empty()) return {};
  ClusterConfig cluster = common.load_config();
  std::erase_if(cluster.nodes, [&](const NodeConfig& node) { return std::ranges::count(names, node.name) == 0; });
  const ProgressDisplay progress("asking the skipped nodes");
  std::map<std::string, std::string> builds;
  for (const NodeStatus& node : fetch_node_statuses(cluster, common.load_secrets(), kStatusTimeout))
    builds[node.name] = node.build;
  return builds;
}

UpgradePlan choose_plan(const CommonOptions& common, const UpgradeOptions& options, const RollingUpgrade& upgrade,
                        std::optional<UpgradePlan> saved) {
  if (!options.is_resuming && !options.is_rollback) {
    upgrade.require_spare_nodes();
    const std::string binary = resolve_binary(options.binary);
    UpgradePlan plan = make_upgrade_plan(upgrade.require_healthy_cluster(), binary, options.restart_command);
    upgrade.require_restart_method(plan);
    plan.skipped_builds = fetch_builds(common, options.skipped_names);
    if (saved) inherit_previous_builds(plan, *saved);
    return plan;
  }
  if (!saved) throw Error("no upgrade has been run from this directory, so there is none to resume or roll back");
  if (!options.binary.empty() && !saved->restart_command.empty()) {
    throw Error("the upgrade used --restart-command, so --binary cannot roll it back");
  }
  if (options.is_rollback && !saved->is_rollback) return make_rollback_plan(*saved, options.restart_command);
  if (options.is_resuming && upgrade.is_plan_complete(*saved)) {
    throw Error(
        "the last {} is complete, so there is nothing to resume. An upgrade that was refused has not begun; repeat "
        "its command, with --skip for a dead node",
        saved->is_rollback ? "rollback" : "upgrade");
  }
  if (!options.restart_command.empty()) saved->restart_command = options.restart_command;
  return *saved;
}

/// Makes `up` start nodes that are added later with the program of `step`. The skipped nodes keep theirs.
void select_default_binary(const fs::path& run_directory, const UpgradeStep& step,
                           const std::vector<std::string>& skipped_names) {
  if (step.binary.empty()) return;
  const fs::path default_link = run_directory / "binary";
  const fs::path previous = fs::exists(default_link) ? fs::canonical(default_link) : fs::path(step.previous_binary);
  for (const std::string& name : skipped_names) {
    const fs::path link = run_directory / (name + ".binary");
    if (!fs::exists(link) && fs::exists(previous)) select_binary(link, previous);
  }
  select_binary(default_link, step.binary);
}

Duration to_duration(double seconds) { return std::chrono::round<Duration>(std::chrono::duration<double>(seconds)); }

void run_upgrade(const CommonOptions& common, const UpgradeOptions& options) {
  const ClusterConfig cluster = common.load_config();
  if (!options.is_rollback) {
    require_complete_config(cluster, common.load_secrets());
    require_return_paths(common.directory, cluster, common.load_secrets());
  }
  const RollingUpgrade upgrade(common.directory, omit_nodes(cluster, options.skipped_names), common.load_secrets(),
                               {to_duration(options.timeout_seconds), to_duration(options.settle_seconds),
                                options.is_forced, count_roster_nodes(cluster)});
  const fs::path run_directory = common.directory.get_run_directory();
  fs::create_directories(run_directory);
  const FileDescriptor lock = try_lock_file(run_directory / "upgrade.lock");
  if (!lock) throw Error("another `seawall upgrade` is running in this directory; wait until it ends");

  UpgradePlan plan = choose_plan(common, options, upgrade, load_upgrade_plan(upgrade.get_plan_path()));
  if (options.is_rollback && !options.binary.empty()) set_target_binary(plan, resolve_binary(options.binary));
  upgrade.require_suitable_builds(plan);  // A refused plan must not replace the saved one.
  defer_interruptions();
  std::ignore =
      std::signal(SIGPIPE, [](int /*signal_number*/) {});  // Unlike SIG_IGN, the restart command does not inherit it.
  try {
    upgrade.run_plan(plan);
    require_complete_config(cluster, common.load_secrets());
  } catch (const Error& error) {
    throw Error("{}.\nThe {} has stopped. Continue with `seawall upgrade --resume`{}.", error.what(),
                plan.is_rollback ? "rollback" : "upgrade", plan.is_rollback ? "" : ", or go back with `--rollback`");
  }
  select_default_binary(run_directory, plan.steps.front(), options.skipped_names);
  print_progress(fmt::format(
      "The {} is complete{}{}.", plan.is_rollback ? "rollback" : "upgrade",
      options.skipped_names.empty() ? "" : ", except for the skipped nodes: ", fmt::join(options.skipped_names, ", ")));
}

}  // namespace

void add_upgrade_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("upgrade", "Drain and restart every node in turn");
  const auto options = std::make_shared<UpgradeOptions>();
  auto* binary = command.add_option("--binary", options->binary, "The program that the local `seawall up` will start")
                     ->check(CLI::ExistingFile);
  command
      .add_option("--restart-command", options->restart_command,
                  "A shell command that restarts $SEAWALL_NODE, a $SEAWALL_ROLE on $SEAWALL_HOST")
      ->excludes(binary);
  auto* resume = command.add_flag("--resume", options->is_resuming, "Continue the last upgrade")->excludes(binary);
  command.add_flag("--rollback", options->is_rollback, "Undo the last upgrade")->excludes(resume);
  command.add_flag("--force", options->is_forced, "Also restart the only filter, or one of only two voters");
  command.add_option("--skip", options->skipped_names, "A node to leave out, such as a dead one; repeats")
      ->allow_extra_args(false);
  command
      .add_option("--timeout", options->timeout_seconds,
                  "Seconds for the restart command, and for the node to be ready")
      ->check(CLI::Range(1.0, 86400.0))
      ->capture_default_str();
  command.add_option("--settle", options->settle_seconds, "Seconds to watch a node before the next is drained")
      ->check(CLI::Range(0.0, 86400.0))
      ->capture_default_str();
  command.callback([common = add_common_options(command, false), options] { run_upgrade(*common, *options); });
}

}  // namespace seawall
