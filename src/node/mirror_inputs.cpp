#include "node/mirror_inputs.h"

#include <algorithm>

namespace seawall {
namespace {

bool has_shared_address(const ClusterConfig& cluster, const NodeConfig& tracker) {
  const Address& address = tracker.packet_address.address;
  if (address == Address{} || address == Address::from_ipv4(0)) return false;
  bool has_other_tracker = false;
  for (const NodeConfig& other : cluster.nodes) {
    if (other.id == tracker.id || other.role != Role::kTracker || other.site != tracker.site) continue;
    if (other.packet_address != tracker.packet_address) return false;
    has_other_tracker = true;
  }
  return has_other_tracker;
}

}  // namespace

replication::NodeSet list_fixed_mirror_trackers(const ClusterConfig& cluster, std::optional<NodeId> gre_receiver) {
  replication::NodeSet trackers;
  for (const NodeConfig& node : cluster.nodes) {
    if (node.role != Role::kTracker) continue;
    const bool has_servers = std::ranges::any_of(
        cluster.nodes, [&](const NodeConfig& other) { return other.role == Role::kFilter && other.site == node.site; });
    const bool has_sender_without_bfd = (has_servers && !cluster.mirror_sources.empty()) || node.id == gre_receiver;
    trackers.set(node.id,
                 !node.mirror_interface.empty() || (has_sender_without_bfd && !has_shared_address(cluster, node)));
  }
  return trackers;
}

}  // namespace seawall
