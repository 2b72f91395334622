#include "replication/requests/roster_changes.h"

#include <fmt/format.h>

#include <algorithm>

namespace seawall::replication {
namespace {

bool is_remaining(const PeerTable& peers, NodeId node, const NodeSet& stopping_nodes) {
  return !stopping_nodes.test(node) && peers.is_reachable(node) &&
         peers.get_peer(node).summary.health == Health::kReady;
}

bool may_replace(const PeerTable& peers, NodeId other, NodeId node, const NodeSet& stopping_nodes) {
  return other != node && peers.is_filter(other) == peers.is_filter(node) && is_remaining(peers, other, stopping_nodes);
}

Routing get_routing(const Peer& peer) { return peer.summary.routing.value_or(Routing{}); }

bool has_routed_replacements(const PeerTable& peers, NodeId node, const NodeSet& stopping_nodes) {
  RouterSet routers_with_one = 0;
  RouterSet routers_with_two = 0;
  for (const RosterEntry& other : peers.get_roster().nodes) {
    if (!may_replace(peers, other.id, node, stopping_nodes)) continue;
    const RouterSet ready_routers = get_routing(peers.get_peer(other.id)).ready_routers;
    routers_with_two |= routers_with_one & ready_routers;
    routers_with_one |= ready_routers;
  }
  // Two trackers remain, so that one never receives the whole mirror.
  const RouterSet covered_routers = peers.is_filter(node) ? routers_with_one : routers_with_two;
  const Routing routing = get_routing(peers.get_peer(node));
  return (routing.usable_routers & ~routing.retired_routers.value_or(0) & ~covered_routers) == 0;
}

}  // namespace

std::optional<std::string> put_in_roster(const RosterEntry& node, Roster& roster) {
  if (node.id >= kNodeCountMax) return fmt::format("node id {} is above the limit of {}", node.id, kNodeCountMax - 1);
  for (RosterEntry& listed : roster.nodes) {
    if (listed.id != node.id && listed.name != node.name) continue;
    if (listed.id != node.id || listed.name != node.name || listed.kind != node.kind) {
      return fmt::format("{} (id {}) is already in the cluster with another id, name or role; remove it first",
                         listed.name, listed.id);
    }
    listed = node;
    return std::nullopt;
  }
  if (node.kind == NodeKind::kVoter && roster.get_nodes(NodeKind::kVoter).count() >= kVoterCountMax) {
    return fmt::format("the cluster already has {} voters; remove one first, or add a non-voting tracker",
                       kVoterCountMax);
  }
  roster.nodes.push_back(node);
  return std::nullopt;
}

std::optional<std::string> remove_from_roster(const PeerTable& peers, NodeId node, Roster& roster) {
  if (roster.find_node(node) == nullptr) return fmt::format("the cluster has no node with id {}", node);
  const std::string name = roster.get_name(node);
  if (node == peers.get_local_id() ||
      (peers.is_reachable(node) && peers.get_peer(node).summary.health != Health::kDown)) {
    return fmt::format("{} is still in service; drain or stop it first", name);
  }
  if (peers.is_filter(node) && peers.get_filters().size() == 1) {
    return fmt::format("{} is the only filter; add another first", name);
  }
  const auto is_other_intact_voter = [&](NodeId voter) {
    return voter != node && peers.is_reachable(voter) && peers.get_peer(voter).summary.is_intact;
  };
  if (std::ranges::count_if(peers.get_voters(), is_other_intact_voter) < 2) {
    return fmt::format("removing {} would leave fewer than two intact voters; add or restart another first", name);
  }
  std::erase_if(roster.nodes, [node](const RosterEntry& listed) { return listed.id == node; });
  return std::nullopt;
}

bool has_only_new_replacements(const PeerTable& peers, NodeId node, const NodeSet& stopping_nodes) {
  bool has_new_replacement = false;
  for (const RosterEntry& other : peers.get_roster().nodes) {
    if (!may_replace(peers, other.id, node, stopping_nodes)) continue;
    const Peer& peer = peers.get_peer(other.id);
    if (peer.report.was_ready_throughout) return false;
    has_new_replacement |= get_routing(peer).is_ready_at_every_router();
  }
  return has_new_replacement;
}

std::optional<std::string> check_drain(const PeerTable& peers, NodeId node, const NodeSet& stopping_nodes) {
  const auto is_spare = [&](NodeId other) { return other != node && is_remaining(peers, other, stopping_nodes); };
  const std::string name = peers.get_roster().get_name(node);
  if (peers.is_voter(node) && std::ranges::count_if(peers.get_voters(), is_spare) < 2) {
    return fmt::format("stopping {} would leave fewer than two ready voters; wait until the others are ready", name);
  }
  if (peers.is_filter(node) && std::ranges::none_of(peers.get_filters(), is_spare)) {
    return fmt::format("stopping {} would leave no ready filter; wait until another is ready", name);
  }
  if (has_routed_replacements(peers, node, stopping_nodes)) return std::nullopt;
  return fmt::format(
      "stopping {} would leave {} with BFD to every router; check the others' router links and cluster.toml", name,
      peers.is_filter(node) ? "no ready filter" : "fewer than two ready trackers");
}

std::optional<std::string> check_stop(const PeerTable& peers, NodeId node, const NodeSet& stopping_nodes) {
  if (!peers.is_voter(node) && !peers.is_filter(node)) return std::nullopt;
  const NodeCounts remaining = peers.count_nodes([&](NodeId other) {
    const Peer& peer = peers.get_peer(other);
    return other != node && !stopping_nodes.test(other) && peers.is_reachable(other) && peer.summary.is_current &&
           !peer.summary.stop_kind;
  });
  if (peers.get_quorums().is_insert_quorum(remaining)) return std::nullopt;
  return fmt::format(
      "stopping {} would leave {} of {} voters and {} of {} filters, {}; wait until all voters or half of the filters "
      "run without it",
      peers.get_roster().get_name(node), remaining.voter_count, peers.get_voters().size(), remaining.filter_count,
      peers.get_filters().size(), kNoInsertQuorumText);
}

std::string describe_quorum_loss(const PeerTable& peers, NodeId node, const NodeSet& stopping_nodes) {
  const NodeCounts remaining = peers.count_nodes([&](NodeId other) {
    return other != node && !stopping_nodes.test(other) && peers.is_reachable(other) &&
           !peers.get_peer(other).summary.is_draining;
  });
  const Quorums quorums = peers.get_quorums();
  if (quorums.is_activation_quorum(remaining)) return {};
  return fmt::format(
      "only {} of {} voters and {} of {} filters remain in service; while the others are stopped, {}. "
      "Keep all voters, or two voters and most filters, running",
      remaining.voter_count, peers.get_voters().size(), remaining.filter_count, peers.get_filters().size(),
      quorums.is_insert_quorum(remaining) ? "rule changes fail" : "new flows get no session and rule changes fail");
}

}  // namespace seawall::replication
