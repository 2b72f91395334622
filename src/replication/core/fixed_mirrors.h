#pragma once

#include "replication/core/peer_table.h"

namespace seawall::replication {

/// Returns Routing::fixed_mirror_trackers of `local_routing`, and the trackers that this node has heard of as such.
///
/// Cluster files may differ, so a tracker's own report counts. Voters repeat the result, which makes it outlast their
/// restarts while that tracker is missing. A repeated report counts only until the tracker itself has been heard.
NodeSet find_fixed_mirror_trackers(const PeerTable& peers, const Routing& local_routing);

/// Returns true if `node` has reported a wire version below that of this build.
bool has_earlier_release(const PeerTable& peers, std::optional<NodeId> node);

/// Returns the trackers at this node's site to which copies may be sent while they are down: those with a fixed mirror,
/// or all if a router of the site has no BFD session with a tracker.
NodeSet find_trackers_without_failover(const PeerTable& peers, const Routing& local_routing);

}  // namespace seawall::replication
