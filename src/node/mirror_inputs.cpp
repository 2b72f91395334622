#include "node/mirror_inputs.h"

#include <algorithm>

namespace seawall {

replication::NodeSet list_fixed_mirror_trackers(const ClusterConfig& cluster, std::optional<NodeId> gre_receiver) {
  replication::NodeSet trackers;
  for (const NodeConfig& node : cluster.nodes) {
    if (node.role != Role::kTracker) continue;
    const bool has_shared_address = std::ranges::any_of(cluster.nodes, [&](const NodeConfig& other) {
      return other.id != node.id && other.role == Role::kTracker && other.site == node.site &&
             other.packet_address == node.packet_address;
    });
    const bool has_servers = std::ranges::any_of(
        cluster.nodes, [&](const NodeConfig& other) { return other.role == Role::kFilter && other.site == node.site; });
    const bool has_sender_without_bfd = (has_servers && !cluster.mirror_sources.empty()) || node.id == gre_receiver;
    trackers.set(node.id, !node.mirror_interface.empty() || (has_sender_without_bfd && !has_shared_address));
  }
  return trackers;
}

}  // namespace seawall
