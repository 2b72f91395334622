#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/time.h"
#include "config/cluster_config.h"
#include "storage/roster_store.h"

namespace seawall {

/// Decides at which addresses a node connects to each peer and accepts it.
///
/// The replicated roster is authoritative, but only a current node knows that its copy is the newest. Until then
/// cluster.toml may be newer, so its addresses count too, unless this node has seen the roster supersede them.
class PeerDirectory {
 public:
  PeerDirectory(const ClusterConfig& cluster, const NodeConfig& local_node,
                const std::optional<replication::Roster>& stored_roster, storage::RetiredAddresses retired_addresses);

  /// Before the first set_roster, returns the roster that the replica starts from.
  [[nodiscard]] const replication::Roster& get_roster() const { return roster_; }
  [[nodiscard]] const storage::RetiredAddresses& get_retired_addresses() const { return retired_addresses_; }
  [[nodiscard]] std::multimap<NodeId, Endpoint> list_addresses() const;
  /// Returns the nodes of cluster.toml that the roster lacks, unless this node has seen a current roster without them.
  [[nodiscard]] replication::NodeSet find_unlisted_nodes() const;
  /// Returns the arguments of force_address whose nodes the roster has not moved since.
  [[nodiscard]] const std::map<NodeId, NodeConfig>& get_forced_nodes() const { return forced_nodes_; }

  void set_roster(const replication::Roster& roster);
  /// Call it while this node is current. Returns true if it has retired an address of cluster.toml.
  bool confirm_roster(Instant now);
  /// The operator has moved `node` without a quorum. Throws an Error unless the roster has its id, name and kind.
  void force_address(const NodeConfig& node);

 private:
  [[nodiscard]] const NodeConfig* find_node(NodeId id) const;
  [[nodiscard]] bool is_in_roster(const NodeConfig& node) const;
  [[nodiscard]] bool is_alternative(const NodeConfig& node) const;
  void retire_address(const NodeConfig& node);

  std::vector<NodeConfig> configured_nodes_;
  replication::Roster roster_;
  std::vector<NodeConfig> roster_nodes_;
  storage::RetiredAddresses retired_addresses_;
  std::map<NodeId, NodeConfig> forced_nodes_;
  std::optional<Instant> confirmation_time_;
};

}  // namespace seawall
