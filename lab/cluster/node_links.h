#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "lab/cluster/link_proxy.h"
#include "lab/cluster/node_process.h"

namespace seawall::lab {

/// The links between the nodes of a local cluster. Only those with a delay or a possible fault pass through a proxy.
class NodeLinks {
 public:
  /// Must be called before the nodes start.
  void add_routes(const Scenario& scenario, std::deque<NodeProcess>& nodes);

  /// The changes are +1 when a fault starts and -1 when it ends, so that faults can overlap.
  void change_cut(NodeId source, NodeId destination, int change);
  void change_speed(NodeId source, NodeId destination, Duration latency, double bytes_per_second, int change);
  uint64_t get_delayed_count(NodeId source, NodeId destination) const {
    return links_.at({source, destination}).condition.delayed_count;
  }

 private:
  struct Link {
    LinkCondition condition;
    PeerRoute* route = nullptr;
  };

  void add_route(NodeProcess& source, const NodeConfig& destination, Duration delay);

  std::mutex mutex_;
  std::map<std::pair<NodeId, NodeId>, Link> links_;
  std::map<std::pair<std::string, std::string>, LinkProxy> proxies_;  ///< One thread for each pair of sites.
};

}  // namespace seawall::lab
