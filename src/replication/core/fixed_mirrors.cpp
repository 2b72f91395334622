#include "replication/core/fixed_mirrors.h"

#include "replication/model/options.h"

namespace seawall::replication {

NodeSet find_fixed_mirror_trackers(const PeerTable& peers, const Routing& local_routing) {
  NodeSet trackers = local_routing.fixed_mirror_trackers.value_or(NodeSet());
  NodeSet repeated_trackers;
  NodeSet unheard_trackers;
  for (const RosterEntry& node : peers.get_roster().nodes) {
    if (node.kind == NodeKind::kFilter) continue;
    const std::optional<Routing>& routing = peers.get_peer(node.id).summary.routing;
    const NodeSet reported = routing ? routing->fixed_mirror_trackers.value_or(NodeSet()) : NodeSet();
    repeated_trackers |= reported;
    if (node.id == peers.get_local_id()) continue;
    unheard_trackers.set(node.id, !routing);
    if (reported.test(node.id)) trackers.set(node.id);
  }
  return trackers | (repeated_trackers & unheard_trackers);
}

bool has_earlier_release(const PeerTable& peers, std::optional<NodeId> node) {
  return node && peers.get_peer(*node).summary.wire_version.value_or(kWireFormatVersion) < kWireFormatVersion;
}

NodeSet find_trackers_without_failover(const PeerTable& peers, const Routing& local_routing) {
  NodeSet trackers;
  RouterSet listed_routers = local_routing.listed_routers;
  RouterSet tracker_routers = 0;
  for (const RosterEntry& node : peers.get_roster().nodes) {
    if (!peers.get_sites().is_local(node.id)) continue;
    trackers.set(node.id, node.kind != NodeKind::kFilter);
    const std::optional<Routing>& routing = peers.get_peer(node.id).summary.routing;
    if (!routing) continue;
    listed_routers |= routing->listed_routers;
    if (trackers.test(node.id) && peers.is_reachable(node.id)) tracker_routers |= routing->usable_routers;
  }
  const bool lacks_bfd = tracker_routers == 0 || (listed_routers & ~tracker_routers) != 0;
  return lacks_bfd ? trackers : trackers & find_fixed_mirror_trackers(peers, local_routing);
}

}  // namespace seawall::replication
