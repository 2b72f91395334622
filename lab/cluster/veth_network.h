#pragma once

#include <sys/types.h>
#include <filesystem>
#include <map>
#include <vector>
#include "lab/scenario/scenario.h"

namespace seawall::lab {

/// A veth pair between the lab and each node. Replication, BFD and the admin API stay on loopback.
///
///   VethSender -> qdisc -> l<pid>.<id> == n<pid>.<id> -> NAPI thread on the node's core -> AF_XDP or a UDP socket
///   next hop's UDP sockets <- NAPI thread on the lab's cores <- l<pid>.<id> == n<pid>.<id> <- AF_XDP
///
/// So each side pays for its own receive path, from the driver up. What a node sends through a socket returns on
/// loopback.
class VethNetwork {
 public:
  /// Gives the router, the next hop and the nodes their addresses on the pairs.
  static void assign_addresses(LinkType link_type, ClusterConfig& config);

  VethNetwork(const Scenario& scenario, const ClusterConfig& config, const std::filesystem::path& work_directory);

  /// Returns the CPU time of the node's NAPI threads, which a network card's interrupts would cost it too.
  double read_receive_cpu_seconds(NodeId node) const;

 private:
  std::map<NodeId, std::vector<pid_t>> napi_pids_;
};

}  // namespace seawall::lab
