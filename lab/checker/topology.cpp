#include "lab/checker/topology.h"

namespace seawall::lab {

void Topology::add_fault(const Fault& fault) {
  if (fault.is_link_fault()) {
    link_faults_.push_back(&fault);
  } else if (fault.stops_nodes()) {
    for (const NodeId node : fault.nodes) running_nodes_.reset(node);
  }
}

NodeSet Topology::get_neighbours(NodeId node) const {
  NodeSet neighbours = running_nodes_[node] ? running_nodes_ : NodeSet();
  for (const Fault* fault : link_faults_) {
    if (!fault->hits_node(node) && std::ranges::count(fault->peers, node) == 0) continue;
    for (const NodeId other : fault->hits_node(node) ? fault->peers : fault->nodes) neighbours.reset(other);
  }
  return neighbours;
}

NodeSet Topology::find_reachable_nodes(const NodeSet& origins) const {
  NodeSet reached = origins & running_nodes_;
  for (NodeSet visited; visited != reached;) {
    for (NodeId node = 0; node < kNodeCountMax; ++node) {
      if (!reached[node] || visited[node]) continue;
      visited.set(node);
      reached |= get_neighbours(node);
    }
  }
  return reached;
}

bool Topology::has_quorum(const NodeSet& voters, const NodeSet& filters) const {
  const auto has_tracker = [&](const std::vector<NodeId>& nodes) {
    return std::ranges::any_of(nodes, [&](NodeId node) { return !filters[node]; });
  };
  // A tracker behind a slow link can stay the primary, or the owner of flows.
  if (std::ranges::any_of(link_faults_, [&](const Fault* fault) {
        return fault->kind == FaultKind::kSlowLink && has_tracker(fault->nodes) && has_tracker(fault->peers);
      })) {
    return false;
  }
  for (NodeId voter = 0; voter < kNodeCountMax; ++voter) {
    if (!voters[voter]) continue;
    const NodeSet trackers = get_neighbours(voter) & ~filters;
    NodeSet linked_filters = (trackers & voters).count() >= 2 ? filters : NodeSet();
    for (NodeId tracker = 0; tracker < kNodeCountMax; ++tracker) {
      if (!trackers[tracker]) continue;
      const NodeSet neighbours = get_neighbours(tracker);
      linked_filters &= (neighbours & ~filters) == trackers ? neighbours : NodeSet();
    }
    if (2 * linked_filters.count() >= filters.count()) return true;
  }
  return false;
}

}  // namespace seawall::lab
