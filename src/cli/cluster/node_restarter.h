#pragma once

#include "cli/cluster/node_control.h"
#include "cli/cluster/upgrade_plan.h"

namespace seawall {

/// Replaces the process of one node, through the operator's restart command or else the local `seawall up`.
class NodeRestarter {
 public:
  /// `timeout` limits the restart command, and then the wait for the new process.
  NodeRestarter(ClusterDirectory directory, std::string restart_command, Duration timeout)
      : directory_(std::move(directory)), restart_command_(std::move(restart_command)), timeout_(timeout) {}

  /// Drains the node, and returns once a new process of the step's build answers. Otherwise it throws an Error, after
  /// it has returned the old process to service. It calls `check_restart`, which may throw, after the drain.
  void restart_node(const NodeConfig& node, const NodeControl& control, const UpgradeStep& step,
                    DrainOverride drain_override, const std::function<void()>& check_restart) const;

 private:
  void run_restart_command(const NodeConfig& node, ServiceState state) const;
  /// Ends a process that does not answer, and makes `seawall up` start the next one without its restart delay.
  void request_termination(const NodeConfig& node) const;

  ClusterDirectory directory_;
  std::string restart_command_;
  Duration timeout_;
};

/// Points `link`, from which `seawall up` starts nodes, at `binary`.
void select_binary(const std::filesystem::path& link, const std::string& binary);

/// Returns whether the process that reported `status` no longer answers in `later_status` of the same node.
bool has_process_exited(const NodeStatus& status, const NodeStatus& later_status);

}  // namespace seawall
