#pragma once

#include "config/cluster_config.h"
#include "replication/model/roster.h"

namespace seawall {

/// Returns Routing::fixed_mirror_trackers according to `cluster`. `gre_receiver` is a tracker that has received GRE.
///
/// Only a route moves copies, so a tap stays with its tracker. So does what a sender without BFD addresses to a
/// tracker, unless all of the site's two or more trackers have that packet_address and it is not unspecified.
replication::NodeSet list_fixed_mirror_trackers(const ClusterConfig& cluster, std::optional<NodeId> gre_receiver);

}  // namespace seawall
