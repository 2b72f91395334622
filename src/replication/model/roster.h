#pragma once

#include <bitset>
#include <cstdint>
#include <string>
#include <vector>

#include "config/cluster_config.h"

namespace seawall::replication {

using NodeSet = std::bitset<kNodeCountMax>;

enum class NodeKind : uint8_t { kVoter, kNonVotingTracker, kFilter };

struct RosterEntry {
  NodeId id = 0;
  NodeKind kind = NodeKind::kFilter;
  std::string name;
  /// JSON with whatever the host needs to reach a node that its own cluster file does not list. Replication reads only
  /// its "site".
  std::string descriptor;

  bool operator==(const RosterEntry&) const = default;
};

/// The configured nodes. The cluster file gives the first roster; after that the replicated one is authoritative.
struct Roster {
  std::vector<RosterEntry> nodes;

  [[nodiscard]] const RosterEntry* find_node(NodeId id) const;
  /// Returns the name of `id`, or "node ID" if it is not listed.
  [[nodiscard]] std::string get_name(NodeId id) const;
  [[nodiscard]] NodeSet get_nodes() const;
  [[nodiscard]] NodeSet get_nodes(NodeKind kind) const;

  bool operator==(const Roster&) const = default;
};

}  // namespace seawall::replication
