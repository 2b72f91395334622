#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "config/cluster_config.h"

namespace seawall::lab {

/// Clock faults are absent because they excuse nothing.
enum class FaultKind : uint8_t {
  kKill,       ///< Ends when the next process starts.
  kPause,      ///< Ends at the resume.
  kDrain,      ///< A graceful stop or an upgrade, which excuses no loss. Ends when the next process starts.
  kPartition,  ///< Cuts links between nodes, in one or both directions. The router still reaches them.
  kSlowLink,
  kLinkLoss,    ///< Random loss on every link between nodes. It may delay sessions, but excuses no loss.
  kRouterLink,  ///< No packet passes between the router and any node.
  kSlowNode,    ///< The node gets only a part of its CPU time.
  kDisk,        ///< A slow or full disk, which excuses nothing but a rule push that fails.
  kUnknown,     ///< Injected from outside: any of the above, any number of times, including a cut from the router.
};

struct Fault {
  FaultKind kind = FaultKind::kKill;
  std::vector<NodeId> nodes;
  std::vector<NodeId> peers;  ///< A link fault affects the links between these and `nodes`.
  bool keeps_disk = false;    ///< Of a restart.
  Duration latency{};         ///< Of a slow link.

  bool is_link_fault() const { return kind == FaultKind::kPartition || kind == FaultKind::kSlowLink; }
  /// Returns whether its nodes are stopped, or may be too slow to take part in the cluster.
  bool stops_nodes() const { return stops_packets() || kind == FaultKind::kDrain || kind == FaultKind::kSlowNode; }
  /// Returns whether its nodes can stop reading packets without warning.
  bool stops_packets() const {
    return kind == FaultKind::kKill || kind == FaultKind::kPause || kind == FaultKind::kUnknown;
  }
  bool hits_node(NodeId node) const { return std::ranges::find(nodes, node) != nodes.end(); }
};

using FaultId = size_t;

enum class PushOutcome : uint8_t {
  kUnknown,   ///< In progress, or it timed out: the rule set may become active at any time.
  kAccepted,  ///< The push returned success, so every ready filter has acknowledged it.
  kRefused,   ///< The rule set must never run.
};

using PushId = size_t;

/// The marker that every rule set allows besides its own.
inline constexpr uint16_t kCommonMarker = 999;

}  // namespace seawall::lab
