#include "replication/primary.h"

#include <algorithm>

namespace seawall::replication {

Primary::Primary(Core& core, RuleLibrary& library, const ViewPlan& plan)
    : clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      local_(core.local),
      outbox_(core.outbox),
      sequencer_(core),
      tick_clock_(core, plan.joins),
      rules_(core, library, plan.highest_rules),
      requests_(core, rules_),
      confirmation_time_(core.clock.get_now()) {
  std::vector<Record> records{plan.start};
  records.insert(records.end(), plan.joins.begin(), plan.joins.end());
  sequencer_.append_batch(std::move(records));
}

bool Primary::is_backup(NodeId voter) const {
  const Summary& summary = peers_.get_peer(voter).summary;
  return voter != peers_.get_local_id() && summary.fence == view_.get_fence() && summary.can_acknowledge &&
         summary.leadership == Leadership::kFollowing;
}

void Primary::advance_log(const SessionLimits* limits) {
  for (const NodeId voter : peers_.get_voters()) {
    if (is_backup(voter)) confirmation_time_ = std::max(confirmation_time_, peers_.get_peer(voter).answered_poll_time);
  }
  if (!clock_.is_recent_excluding_stall(confirmation_time_, 2 * kLeaderTimeout)) return view_.stop_leading();
  if (hand_over()) return;

  sequencer_.sequence_submissions(limits);
  std::vector<Record> records;
  if (sequencer_.are_records_applied() && local_.summary.is_current) {
    rules_.decide(records);
    requests_.decide(records);
    if (records.empty() && sequencer_.get_gate().is_view_witnessed()) rules_.start_edits();
    // A filter may run a set that was only accepted, so no recovery may give its number to another.
    if (!sequencer_.get_gate().is_view_witnessed()) {
      std::erase_if(records, [](const Record& record) { return std::holds_alternative<record::StoreRules>(record); });
    }
    const auto changes_roster = [](const Record& record) { return std::holds_alternative<record::SetRoster>(record); };
    if (std::ranges::none_of(records, changes_roster)) tick_clock_.decide(records, sequencer_.get_pressure_time());
  }
  sequencer_.append_batch(std::move(records));
}

/// Submissions go only to the primary, so the site of a voter that only `backup` reaches in time establishes few or
/// no sessions. A voter that is current without this one's replies gets those of `backup`. A primary that is
/// heard but not current orders no insert, tick or rule set at all.
bool Primary::is_better_connected(NodeId backup) const {
  if (!local_.summary.is_current && peers_.get_peer(backup).summary.is_current) return true;
  const SiteHealth& site = peers_.get_peer(backup).site;
  const auto is_heard_only_there = [&](NodeId voter) {
    // A delay of the link to `backup` itself is the same from its side.
    const bool is_usable = voter == backup ? peers_.can_fetch_from(voter) : peers_.is_answering(voter);
    const bool has_link_failed =
        !peers_.is_reachable(voter) || (!is_usable && peers_.get_peer(voter).summary.is_current);
    return !peers_.get_sites().is_local(voter) && has_link_failed && site.usable_trackers.test(voter);
  };
  return std::ranges::any_of(peers_.get_voters(), is_heard_only_there) &&
         site.serving_filter_count >= peers_.get_peer(peers_.get_local_id()).site.serving_filter_count;
}

std::optional<NodeId> Primary::choose_successor() const {
  std::optional<NodeId> successor;
  for (const NodeId voter : peers_.get_voters()) {
    const Summary& summary = peers_.get_peer(voter).summary;
    if (!is_backup(voter) || !peers_.is_reachable(voter) || !summary.is_intact || summary.is_draining) continue;
    if (peers_.is_answering(voter)) return voter;
    if (!successor) successor = voter;
  }
  return successor;
}

bool Primary::hand_over() {
  const std::optional<NodeId> successor = choose_successor();
  if (!successor || !is_better_connected(*successor)) best_connected_time_ = clock_.get_now();
  if (!successor || (!local_.summary.is_draining && clock_.is_recent(best_connected_time_, kStallTimeout))) {
    hand_over_time_ = kNever;
    return false;
  }
  if (hand_over_time_ == kNever) hand_over_time_ = clock_.get_now();
  if (store_.get_log().get_tail().empty() || clock_.poll_timer(hand_over_time_, kPeerTimeout)) {
    view_.stop_leading();
    view_.record_hand_over();
    outbox_.send(*successor, HandOver{view_.get_fence()});
  }
  return true;
}

}  // namespace seawall::replication
