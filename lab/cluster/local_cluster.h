#pragma once

#include <deque>

#include "lab/cluster/node_links.h"
#include "lab/cluster/node_process.h"
#include "lab/cluster/veth_network.h"

namespace seawall::lab {

/// A cluster on free loopback ports whose nodes are child processes of the lab.
class LocalCluster {
 public:
  /// Creates the cluster directory with `seawall init`. No node runs yet. If the lab has cores of its own, the
  /// calling thread and those that it starts no longer run on the filters' cores.
  LocalCluster(const Scenario& scenario, const ClusterDirectory& directory);

  /// Stops the whole cluster, and returns a description of each node that did not exit with code 0.
  std::vector<std::string> stop_nodes();

  NodeLinks& get_links() { return links_; }
  const ClusterConfig& get_config() const { return config_; }
  double read_receive_cpu_seconds(NodeId id) const { return network_ ? network_->read_receive_cpu_seconds(id) : 0; }
  std::deque<NodeProcess>& get_nodes() { return nodes_; }
  NodeProcess& get_node(NodeId id) { return nodes_.at(id); }

 private:
  ClusterConfig config_;
  Duration stop_timeout_;
  std::optional<VethNetwork> network_;
  NodeLinks links_;
  std::deque<NodeProcess> nodes_;
};

}  // namespace seawall::lab
