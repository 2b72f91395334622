#include <fmt/core.h>

#include "cli/cluster/node_control.h"
#include "cli/commands.h"
#include "cli/common/command.h"

namespace seawall {
namespace {

struct DrainOptions {
  std::string name;
  bool is_resuming = false;
  bool is_forced = false;
};

void run_drain(const CommonOptions& common, const DrainOptions& options) {
  const NodeControl node(common.load_config().get_node(options.name), common.load_secrets());
  if (options.is_resuming) {
    const auto status = node.find_status();
    node.resume_node();
    if (status && status->is_stop_pending) {
      fmt::print(
          "The pending stop is cancelled. If it came from `systemctl stop`, run `systemctl start --no-block "
          "seawall-{}@{}` there, so that systemd restarts the node after its next exit.\n",
          to_string(status->role), options.name);
    }
    node.wait_until_ready(kReadyTimeout);
    fmt::print("{} is ready.\n", options.name);
  } else {
    node.drain_node(options.is_forced ? DrainOverride::kAll : DrainOverride::kNone);
    fmt::print("{0} is drained. It returns with `seawall drain {0} --resume`, or when it restarts.\n", options.name);
  }
}

}  // namespace

void add_drain_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("drain", "Take one node out of service without loss, or return it");
  const auto options = std::make_shared<DrainOptions>();
  command.add_option("NAME,--name", options->name, "The node")->required();
  auto* resume = command.add_flag("--resume", options->is_resuming, "Return the node to service");
  command.add_flag("--force", options->is_forced, "Drain even the last filter, or a voter that the quorum needs")
      ->excludes(resume);
  command.callback([common = add_common_options(command, false), options] { run_drain(*common, *options); });
}

}  // namespace seawall
