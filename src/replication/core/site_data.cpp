#include "replication/core/site_data.h"

namespace seawall::replication {

SiteData assess_site_data(const PeerTable& peers, const std::function<const Summary*(NodeId)>& find_summary) {
  const auto count_nodes = [&](const auto& is_counted) {
    return peers.count_nodes([&](NodeId node) { return find_summary(node) && is_counted(*find_summary(node)); });
  };
  const auto has_node = [&](const auto& is_selected) {
    return std::ranges::any_of(peers.get_roster().nodes, [&](const RosterEntry& node) {
      return find_summary(node.id) && is_selected(*find_summary(node.id));
    });
  };
  // The first activation consumes the permits of two voters, so no two remain.
  if (has_node([](const Summary& summary) { return summary.was_verified; }) ||
      Quorums::is_voter_quorum(
          count_nodes([](const Summary& summary) { return summary.start_state == StartState::kMayBootstrap; }))) {
    return SiteData::kSufficient;
  }
  const NodeCounts with_data = count_nodes(std::mem_fn(&Summary::has_data));
  if (Quorums::is_voter_quorum(with_data)) return SiteData::kSufficient;
  if (!has_node([](const Summary& summary) { return summary.stored.is_set(); })) return SiteData::kAbsent;
  // Of volumes that return one at a time, the first may be outdated.
  const bool is_first_to_return =
      !peers.get_quorums().intersects_every_commit(with_data) &&
      has_node([](const Summary& summary) { return summary.start_state == StartState::kAwaitsData; });
  return is_first_to_return || !peers.get_quorums().intersects_every_activation(with_data) ? SiteData::kPartial
                                                                                           : SiteData::kSufficient;
}

}  // namespace seawall::replication
