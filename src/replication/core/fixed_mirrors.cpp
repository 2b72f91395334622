#include "replication/core/fixed_mirrors.h"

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

}  // namespace seawall::replication
