#pragma once

#include "replication/core/peer_table.h"

namespace seawall::replication {

/// Returns Routing::fixed_mirror_trackers of `local_routing`, and the trackers that this node has heard of as such.
///
/// Cluster files may differ, so a tracker's own report counts. Voters repeat the result, which makes it outlast their
/// restarts while that tracker is missing. A repeated report counts only until the tracker itself has been heard.
NodeSet find_fixed_mirror_trackers(const PeerTable& peers, const Routing& local_routing);

}  // namespace seawall::replication
