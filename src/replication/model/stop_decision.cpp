#include "replication/model/stop_decision.h"

#include <fmt/format.h>

namespace seawall::replication {
namespace {

void count_node(NodeKind kind, NodeCounts& counts) {
  counts.voter_count += kind == NodeKind::kVoter ? 1 : 0;
  counts.filter_count += kind == NodeKind::kFilter ? 1 : 0;
}

}  // namespace

std::optional<StopRefusal> check_stop(const LeavingNode& node, std::span<const RemainingNode> remaining_nodes,
                                      NodeCounts roster_counts) {
  const bool is_filter = node.kind == NodeKind::kFilter;
  NodeCounts replacements;
  NodeCounts quorum_nodes;
  RouterSet routers_with_one = 0;
  RouterSet routers_with_two = 0;
  for (const RemainingNode& other : remaining_nodes) {
    if (other.counts_for_quorum) count_node(other.kind, quorum_nodes);
    if (!other.can_replace || (other.kind == NodeKind::kFilter) != is_filter) continue;
    count_node(other.kind, replacements);
    routers_with_two |= routers_with_one & other.routers;
    routers_with_one |= other.routers;
  }
  const auto refuse = [&](StopObstacle obstacle, std::string_view consequence) {
    return StopRefusal{obstacle, fmt::format("stopping {} would leave {}", node.name, consequence)};
  };
  if (node.needs_replacement) {
    if (node.kind == NodeKind::kVoter && !Quorums::is_voter_quorum(replacements))
      return refuse(StopObstacle::kNoReplacement, "fewer than two ready voters; wait until the others are ready");
    if (is_filter && replacements.filter_count == 0)
      return refuse(StopObstacle::kNoReplacement, "no ready filter; wait until another is ready");
    // Two trackers remain, so that one never receives the whole mirror.
    const bool needs_one = is_filter || node.has_several_sites;
    if ((node.routers & ~(needs_one ? routers_with_one : routers_with_two)) != 0) {
      return refuse(StopObstacle::kUnservedRouter,
                    fmt::format("{} with BFD to every router; check the others' router links and cluster.toml",
                                is_filter   ? "no ready filter"
                                : needs_one ? "no ready tracker"
                                            : "fewer than two ready trackers"));
    }
  }
  if (node.leaves_roster) {
    roster_counts.voter_count -= node.kind == NodeKind::kVoter ? 1 : 0;
    roster_counts.filter_count -= is_filter ? 1 : 0;
  }
  if (!node.leaves_quorum || node.kind == NodeKind::kNonVotingTracker ||
      Quorums(roster_counts).is_activation_quorum(quorum_nodes)) {
    return std::nullopt;
  }
  return refuse(StopObstacle::kQuorum,
                fmt::format("{} of {} voters and {} of {} filters, too few to change the rules; wait until all voters, "
                            "or two voters and most filters, run without it",
                            quorum_nodes.voter_count, roster_counts.voter_count, quorum_nodes.filter_count,
                            roster_counts.filter_count));
}

std::optional<std::string> check_addition(const RosterEntry& node, NodeCounts running_nodes, NodeCounts roster_counts) {
  const Quorums present(roster_counts);
  count_node(node.kind, roster_counts);
  const Quorums larger(roster_counts);
  const bool ends_inserts = present.is_insert_quorum(running_nodes) && !larger.is_insert_quorum(running_nodes);
  if (!ends_inserts && (!present.is_activation_quorum(running_nodes) || larger.is_activation_quorum(running_nodes)))
    return std::nullopt;
  return fmt::format(
      "adding {} would leave {} of {} voters and {} of {} filters running, too few to {}; start, replace or remove the "
      "missing nodes first",
      node.name, running_nodes.voter_count, roster_counts.voter_count, running_nodes.filter_count,
      roster_counts.filter_count, ends_inserts ? "establish sessions" : "change the rules");
}

}  // namespace seawall::replication
