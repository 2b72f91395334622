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
  const auto get_start_state = [](const Summary& summary) { return summary.start_state.value_or(StartState{}); };
  if (has_node([](const Summary& summary) { return summary.was_verified; })) return SiteData::kSufficient;

  Version newest_table;
  Version last_insert;
  for (const RosterEntry& node : peers.get_roster().nodes) {
    const Summary* summary = find_summary(node.id);
    if (summary == nullptr) continue;
    newest_table = std::max(newest_table, summary->stored);
    last_insert = std::max(last_insert, get_start_state(*summary).last_insert);
  }
  const Quorums quorums = peers.get_quorums();
  const NodeCounts with_data = count_nodes(std::mem_fn(&Summary::has_data));
  const bool has_data_quorum = Quorums::is_voter_quorum(with_data);
  // An image lacks commits if its disk was full or slow, so a voter without data may have been their only holder.
  if (newest_table < last_insert && !quorums.has_all_voters(with_data)) {
    return newest_table.is_set() || has_data_quorum ? SiteData::kPartial : SiteData::kAbsent;
  }
  // The first activation consumes the permits of two voters, so no two remain.
  if (has_data_quorum || Quorums::is_voter_quorum(count_nodes(
                             [&](const Summary& summary) { return get_start_state(summary).may_bootstrap; }))) {
    return SiteData::kSufficient;
  }
  if (!newest_table.is_set()) return SiteData::kAbsent;
  // One of three voters may have missed any commit. Only the filters can then prove that its table is not outdated.
  const NodeCounts witnesses{with_data.voter_count, count_nodes([&](const Summary& summary) {
                                                      return get_start_state(summary).last_insert.is_set();
                                                    }).filter_count};
  const bool has_every_session =
      quorums.intersects_every_commit(with_data) || quorums.intersects_every_insert(witnesses);
  return has_every_session && quorums.intersects_every_activation(with_data) ? SiteData::kSufficient
                                                                             : SiteData::kPartial;
}

}  // namespace seawall::replication
