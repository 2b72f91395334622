#pragma once

#include "replication/core/core.h"

namespace seawall::replication {

/// Returns the nodes without a vote that a node polls while the voters do not keep it ready. `step_index` advances
/// every kResponseTimeout.
///
/// Invariant: in a large cluster, a search costs a few polls and a few new connections per step, whatever the number
/// of nodes. Nodes search when they are overloaded, and polls between all pairs would keep them so.
NodeSet select_searched_nodes(const PeerTable& peers, const Store& store, size_t step_index);

}  // namespace seawall::replication
