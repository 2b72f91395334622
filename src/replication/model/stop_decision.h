#pragma once

#include <optional>
#include <span>
#include <string>

#include "replication/model/quorum.h"
#include "replication/model/roster.h"
#include "replication/model/routing.h"

namespace seawall::replication {

/// What follows a node's withdrawal from the routers. A drain is checked as that will be.
enum class DrainPurpose : uint8_t { kKeepRunning, kStop, kRemoval };

/// The node that asks to drain or to stop.
struct LeavingNode {
  std::string name;
  NodeKind kind = NodeKind::kFilter;
  /// False if the routers have already moved, with an earlier approval.
  bool needs_replacement = true;
  /// False if the process keeps running, or has never counted for a quorum.
  bool leaves_quorum = true;
  /// The quorum is then that of the roster without the node.
  bool leaves_roster = false;
  /// The routers that use the node.
  RouterSet routers = 0;
  /// The cluster has several sites, which share the mirror's load, so one tracker may receive that of a router.
  bool has_several_sites = false;
};

/// Another node, which has not been allowed to stop.
struct RemainingNode {
  NodeKind kind = NodeKind::kFilter;
  bool can_replace = false;
  bool counts_for_quorum = false;
  /// The routers that would use the node as a replacement.
  RouterSet routers = 0;
};

/// In the order in which check_stop tests them.
enum class StopObstacle : uint8_t { kNoReplacement, kUnservedRouter, kQuorum };

struct StopRefusal {
  StopObstacle obstacle = StopObstacle::kNoReplacement;
  std::string message;
};

/// Decides every unforced drain and stop; the callers differ only in how they learn of the `remaining_nodes`.
///
/// Invariant: two ready voters and a ready filter remain, every router that uses `node` keeps a filter or two
/// trackers, and the nodes that keep running are an activation quorum, and so also an insert quorum.
std::optional<StopRefusal> check_stop(const LeavingNode& node, std::span<const RemainingNode> remaining_nodes,
                                      NodeCounts roster_counts);

/// Returns the reason to refuse the addition of `node`, which cannot run before the roster lists it.
///
/// Invariant: each quorum that the `running_nodes` form in the present roster, they also form in the larger one.
std::optional<std::string> check_addition(const RosterEntry& node, NodeCounts running_nodes, NodeCounts roster_counts);

}  // namespace seawall::replication
