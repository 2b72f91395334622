#include "node/replacement_check.h"

#include <algorithm>

namespace seawall {
namespace {

/// Without a primary no node is ready, so a degraded one replaces another that it is not behind. A bypassed filter
/// forwards every packet, so only another bypassed one is equivalent to it.
bool is_equivalent(const NodeStatus& other, const NodeStatus& self) {
  if (self.is_bypassed) return other.is_bypassed && other.is_in_service();
  return !self.is_voter && other.state == ServiceState::kDegraded && other.is_verified &&
         other.log_index >= self.log_index && other.session_count >= self.session_count &&
         other.rule_version >= self.rule_version;
}

}  // namespace

std::optional<replication::StopRefusal> check_stop_without_primary(const NodeStatus& self, const NodeStatuses& nodes,
                                                                   const ClusterConfig& config, StopStage stage) {
  // A status only counts routers, so one bit stands for all of them.
  std::vector<replication::RemainingNode> remaining_nodes;
  for (const NodeStatus& other : nodes) {
    if (other.name == self.name || (other.is_stop_pending && stage != StopStage::kAfterWithdrawal)) continue;
    if (other.is_reachable()) {
      const bool has_routers = other.site == self.site && other.connected_router_count >= self.connected_router_count &&
                               other.connected_router_count == other.router_count;
      remaining_nodes.push_back({other.get_kind(), other.is_ready() || is_equivalent(other, self),
                                 /*counts_for_quorum=*/true, has_routers ? 1U : 0U});
    } else if (config.get_node(other.name).is_voter && std::ranges::count(self.member_names, other.name) != 0) {
      remaining_nodes.push_back({.kind = replication::NodeKind::kVoter, .counts_for_quorum = true});
    }
  }
  const replication::LeavingNode node{.name = self.name,
                                      .kind = self.get_kind(),
                                      .needs_replacement = stage != StopStage::kAfterDrain,
                                      .leaves_quorum = stage != StopStage::kAfterWithdrawal && self.is_verified,
                                      .routers = self.connected_router_count != 0 ? 1U : 0U,
                                      .has_several_sites = std::ranges::any_of(
                                          nodes, [&](const NodeStatus& other) { return other.site != self.site; })};
  return replication::check_stop(node, remaining_nodes, count_roster_nodes(config));
}

}  // namespace seawall
