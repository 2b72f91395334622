#include "node/replica/peer_directory.h"

#include <algorithm>

#include "base/error.h"
#include "node/node_descriptor.h"

namespace seawall {
namespace {

/// After a recovery, a node at a new address has this long to publish it in the roster.
constexpr std::chrono::seconds kPublicationTimeout{5};
constexpr size_t kRetiredAddressCountMax = 1024;

bool has_node(const replication::Roster& roster, const NodeConfig& node) {
  const replication::RosterEntry* entry = roster.find_node(node.id);
  return entry != nullptr && entry->name == node.name && entry->kind == make_roster_entry(node).kind;
}

}  // namespace

PeerDirectory::PeerDirectory(const ClusterConfig& cluster, const NodeConfig& local_node,
                             const std::optional<replication::Roster>& stored_roster,
                             storage::RetiredAddresses retired_addresses)
    : configured_nodes_(cluster.nodes), retired_addresses_(std::move(retired_addresses)) {
  roster_ = stored_roster && has_node(*stored_roster, local_node) ? *stored_roster : make_roster(cluster);
  roster_nodes_ = decode_roster(roster_);
  if (local_node.is_voter) return;
  // A tracker that was added during this node's absence may be its only donor.
  for (NodeConfig node : configured_nodes_) {
    if (node.role != Role::kTracker || find_node(node.id) != nullptr || !is_alternative(node)) continue;
    node.is_voter = false;
    roster_.nodes.push_back(make_roster_entry(node));
    roster_nodes_.push_back(std::move(node));
  }
}

const NodeConfig* PeerDirectory::find_node(NodeId id) const {
  const auto node = std::ranges::find(roster_nodes_, id, &NodeConfig::id);
  return node == roster_nodes_.end() ? nullptr : &*node;
}

bool PeerDirectory::is_in_roster(const NodeConfig& node) const {
  const NodeConfig* listed = find_node(node.id);
  return listed != nullptr && listed->peer_address == node.peer_address;
}

bool PeerDirectory::is_alternative(const NodeConfig& node) const {
  return !is_in_roster(node) && std::ranges::count(retired_addresses_, std::pair(node.id, node.peer_address)) == 0;
}

void PeerDirectory::retire_address(const NodeConfig& node) {
  if (retired_addresses_.size() >= kRetiredAddressCountMax) retired_addresses_.erase(retired_addresses_.begin());
  retired_addresses_.emplace_back(node.id, node.peer_address);
}

std::multimap<NodeId, Endpoint> PeerDirectory::list_addresses() const {
  std::multimap<NodeId, Endpoint> addresses;
  for (const NodeConfig& node : roster_nodes_) addresses.emplace(node.id, node.peer_address);
  for (const NodeConfig& node : configured_nodes_) {
    if (addresses.contains(node.id) && is_alternative(node)) addresses.emplace(node.id, node.peer_address);
  }
  for (const auto& [id, node] : forced_nodes_) {
    addresses.erase(id);
    addresses.emplace(id, node.peer_address);
  }
  return addresses;
}

replication::NodeSet PeerDirectory::find_unlisted_nodes() const {
  replication::NodeSet nodes;
  for (const NodeConfig& node : configured_nodes_)
    nodes.set(node.id, find_node(node.id) == nullptr && is_alternative(node));
  return nodes;
}

void PeerDirectory::set_roster(const replication::Roster& roster) {
  roster_ = roster;
  for (const NodeConfig& previous : std::exchange(roster_nodes_, decode_roster(roster))) {
    if (!is_in_roster(previous)) forced_nodes_.erase(previous.id);
    if (confirmation_time_ && is_alternative(previous)) retire_address(previous);
  }
  for (const NodeConfig& node : roster_nodes_) {
    if (confirmation_time_) std::erase(retired_addresses_, std::pair(node.id, node.peer_address));
  }
}

bool PeerDirectory::confirm_roster(Instant now) {
  if (!confirmation_time_) confirmation_time_ = now;
  if (now < *confirmation_time_ + kPublicationTimeout) return false;
  bool has_retired = false;
  for (const NodeConfig& node : configured_nodes_) {
    if (!is_alternative(node)) continue;
    retire_address(node);
    has_retired = true;
  }
  return has_retired;
}

void PeerDirectory::force_address(const NodeConfig& node) {
  if (!has_node(roster_, node)) {
    throw Error("the roster has no {} with id {} and the same role and vote; see `seawall cluster list`", node.name,
                node.id);
  }
  forced_nodes_.erase(node.id);
  if (!is_in_roster(node)) forced_nodes_.emplace(node.id, node);
}

}  // namespace seawall
