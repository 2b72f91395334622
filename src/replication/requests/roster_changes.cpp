#include "replication/requests/roster_changes.h"

#include <fmt/format.h>

#include <algorithm>

namespace seawall::replication {
namespace {

bool may_replace(const PeerTable& peers, NodeId other, NodeId node, const NodeSet& stopping_nodes) {
  return other != node && peers.is_filter(other) == peers.is_filter(node) && !stopping_nodes.test(other) &&
         peers.is_reachable(other) && peers.get_peer(other).summary.health == Health::kReady;
}

Routing get_routing(const Peer& peer) { return peer.summary.routing.value_or(Routing{}); }

bool counts_for_quorum(const PeerTable& peers, NodeId node, const NodeSet& stopping_nodes) {
  const Summary& summary = peers.get_peer(node).summary;
  return !stopping_nodes.test(node) && peers.is_reachable(node) && summary.is_current && !summary.stop_kind;
}

NodeCounts count_roster_nodes(const PeerTable& peers) {
  return peers.count_nodes([](NodeId /*node*/) { return true; });
}

/// Peers refuse a process that the roster does not list at its address, so such a change is that process's stop.
std::optional<std::string> check_retirement(const PeerTable& peers, NodeId node, DrainPurpose purpose,
                                            const NodeSet& stopping_nodes) {
  const Summary& summary = peers.get_peer(node).summary;
  if (!peers.is_reachable(node) || summary.stop_kind || (!summary.is_current && summary.health == Health::kDown)) {
    return std::nullopt;
  }
  const auto refusal = check_drain(peers, node, purpose, stopping_nodes);
  return refusal ? std::optional(refusal->message) : std::nullopt;
}

}  // namespace

std::optional<std::string> put_in_roster(const PeerTable& peers, NodeId source, const RosterEntry& node,
                                         const NodeSet& stopping_nodes, Roster& roster) {
  if (node.id >= kNodeCountMax) return fmt::format("node id {} is above the limit of {}", node.id, kNodeCountMax - 1);
  for (RosterEntry& listed : roster.nodes) {
    if (listed.id != node.id && listed.name != node.name) continue;
    if (listed.id != node.id || listed.name != node.name || listed.kind != node.kind) {
      return fmt::format("{} (id {}) is already in the cluster with another id, name or role; remove it first",
                         listed.name, listed.id);
    }
    if (source != node.id && listed != node) {
      if (auto refusal = check_retirement(peers, node.id, DrainPurpose::kStop, stopping_nodes)) return refusal;
    }
    listed = node;
    return std::nullopt;
  }
  if (node.kind == NodeKind::kVoter && roster.get_nodes(NodeKind::kVoter).count() >= kVoterCountMax) {
    return fmt::format("the cluster already has {} voters; remove one first, or add a non-voting tracker",
                       kVoterCountMax);
  }
  const NodeCounts running_nodes =
      peers.count_nodes([&](NodeId other) { return counts_for_quorum(peers, other, stopping_nodes); });
  if (auto refusal = check_addition(node, running_nodes, count_roster_nodes(peers))) return refusal;
  roster.nodes.push_back(node);
  return std::nullopt;
}

std::optional<std::string> remove_from_roster(const PeerTable& peers, NodeId node, const NodeSet& stopping_nodes,
                                              Roster& roster) {
  if (roster.find_node(node) == nullptr) return fmt::format("the cluster has no node with id {}", node);
  const std::string name = roster.get_name(node);
  const Summary& summary = peers.get_peer(node).summary;
  const bool is_bypassed = get_routing(peers.get_peer(node)).is_bypassed && !summary.is_draining;
  if (node == peers.get_local_id() || (peers.is_reachable(node) && (summary.health != Health::kDown || is_bypassed))) {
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
  if (auto refusal = check_retirement(peers, node, DrainPurpose::kRemoval, stopping_nodes)) return refusal;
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

std::optional<StopRefusal> check_drain(const PeerTable& peers, NodeId node, DrainPurpose purpose,
                                       const NodeSet& stopping_nodes) {
  LeavingNode leaving_node;
  std::vector<RemainingNode> remaining_nodes;
  for (const RosterEntry& entry : peers.get_roster().nodes) {
    const Summary& summary = peers.get_peer(entry.id).summary;
    const Routing routing = get_routing(peers.get_peer(entry.id));
    if (entry.id == node) {
      leaving_node = {.name = entry.name,
                      .kind = entry.kind,
                      .leaves_quorum = purpose != DrainPurpose::kKeepRunning && summary.is_survivor(),
                      .leaves_roster = purpose == DrainPurpose::kRemoval,
                      .routers = routing.usable_routers & ~routing.retired_routers.value_or(0),
                      .has_several_sites = peers.get_sites().has_several_sites()};
    } else if (!stopping_nodes.test(entry.id) && peers.is_reachable(entry.id)) {
      remaining_nodes.push_back({.kind = entry.kind,
                                 .can_replace = summary.health == Health::kReady,
                                 .counts_for_quorum = counts_for_quorum(peers, entry.id, stopping_nodes),
                                 .routers = routing.ready_routers});
    }
  }
  return check_stop(leaving_node, remaining_nodes, count_roster_nodes(peers));
}

}  // namespace seawall::replication
