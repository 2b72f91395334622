#include "replication/catch_up/search_plan.h"

#include <algorithm>
#include <cmath>
#include <span>

namespace seawall::replication {
namespace {

/// Up to this many other nodes are all polled.
constexpr size_t kCompleteSearchCountMax = 16;
/// Of the nodes that a voter names as serving.
constexpr size_t kNamedNodeCount = 4;
/// The fixed neighbours, at distances that grow geometrically, through which a batch reaches any node in a few hops.
constexpr size_t kNeighbourCount = 6;
/// The nodes that change with each step, and so find a holder that a network partition hides from all others.
/// Each silent neighbour adds one.
constexpr size_t kRotatingNodeCount = 2;

/// Returns the first kNamedNodeCount of `candidates` that are in `named_nodes`, preferably at this site.
NodeSet select_named_nodes(std::span<const NodeId> candidates, const NodeSet& named_nodes, const SiteMap& sites) {
  NodeSet selected;
  for (const NodeSet& preferred : {named_nodes & sites.get_local_nodes(), named_nodes}) {
    for (const NodeId node : candidates) {
      if (preferred.test(node) && selected.count() < kNamedNodeCount) selected.set(node);
    }
  }
  return selected;
}

}  // namespace

NodeSet select_searched_nodes(const PeerTable& peers, const Store& store, size_t step_index) {
  const NodeId local_id = peers.get_local_id();
  const NodeSet others =
      (peers.get_roster().get_nodes() & ~peers.get_roster().get_nodes(NodeKind::kVoter)).reset(local_id);
  if (others.count() <= kCompleteSearchCountMax) return others;
  // Each node starts after its own id, so that all receive equally many polls.
  std::vector<NodeId> candidates;
  for (size_t distance = 1; distance < kNodeCountMax; ++distance) {
    const auto node = static_cast<NodeId>((local_id + distance) % kNodeCountMax);
    if (others.test(node)) candidates.push_back(node);
  }

  NodeSet routed_nodes;
  NodeSet serving_nodes;
  NodeCounts intact;
  bool hears_voter = false;
  for (const NodeId voter : peers.get_voters()) {
    // A late answer still counts, because an overload delays it too.
    if (!peers.can_fetch_from(voter)) continue;
    const Peer& peer = peers.get_peer(voter);
    hears_voter = true;
    intact.voter_count += peer.summary.is_intact ? 1 : 0;
    routed_nodes |= peer.site.routed_nodes.value_or(NodeSet()) & peer.site.used_filters.value_or(NodeSet());
    serving_nodes |= peer.site.used_filters.value_or(NodeSet()) | peer.site.usable_trackers;
  }
  // Two intact voters have every session, so the node only needs to know whether a filter can replace it.
  if (Quorums::is_voter_quorum(intact) && store.get_state().awaited_nodes.none()) {
    const NodeSet used_filters = serving_nodes & others & peers.get_roster().get_nodes(NodeKind::kFilter);
    const NodeSet fallback_nodes = peers.is_filter(local_id) && used_filters.any() ? used_filters : serving_nodes;
    return select_named_nodes(candidates, (routed_nodes & others).any() ? routed_nodes : fallback_nodes,
                              peers.get_sites());
  }

  NodeSet selected;
  size_t rotating_count = kRotatingNodeCount;
  if (store.get_phase() != Store::Phase::kEmpty) {
    for (size_t index = 0; index < kNeighbourCount; ++index) {
      const double distance = std::pow(candidates.size(), static_cast<double>(index) / kNeighbourCount);
      const NodeId neighbour = candidates[std::max(index, static_cast<size_t>(distance) - 1)];
      selected.set(neighbour);
      rotating_count += peers.is_reachable(neighbour) ? 0 : 1;
    }
    // A holder that this node has found, or that has polled it, stays in the search.
    NodeSet holders;
    for (const NodeId node : candidates) {
      const Summary& summary = peers.get_peer(node).summary;
      holders.set(node, peers.is_reachable(node) &&
                            (summary.has_extra_sessions || summary.last_insert > store.get_last_insert()));
    }
    selected |= select_named_nodes(candidates, holders, peers.get_sites());
  } else if (hears_voter) {
    selected = select_named_nodes(candidates, serving_nodes, peers.get_sites());
  } else {
    rotating_count += kNeighbourCount;
  }
  for (size_t index = 0; index < rotating_count; ++index) {
    selected.set(candidates[(step_index * rotating_count + index) % candidates.size()]);
  }
  return selected;
}

}  // namespace seawall::replication
