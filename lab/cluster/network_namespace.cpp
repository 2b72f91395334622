#include "lab/cluster/network_namespace.h"

#include <sched.h>

#include "base/error.h"
#include "base/file.h"
#include "lab/cluster/child_process.h"

namespace seawall::lab {

void enter_network_namespace(const std::filesystem::path& log_path) {
  if (unshare(CLONE_NEWNET) != 0) {
    throw_system_error("cannot create a network namespace; cluster.links, link_loss and router_link need root");
  }
  run_network_script("ip link set lo up", log_path);
}

std::string run_network_script(const std::string& script, const std::filesystem::path& log_path) {
  remove(log_path);
  // sysfs shows the interfaces of the namespace that mounted it.
  ChildProcess shell({.arguments = {"/usr/bin/unshare", "--mount", "sh", "-ec", "mount -t sysfs sysfs /sys\n" + script},
                      .log_path = log_path});
  if (shell.wait_for_exit(std::chrono::minutes(1)) != 0) {
    throw Error("cannot configure the network namespace, which needs iproute2, ethtool and nftables: {}",
                read_last_lines(log_path, 3));
  }
  return read_file(log_path);
}

}  // namespace seawall::lab
