#include "replication/catch_up/upstream_selector.h"

#include <algorithm>
#include <tuple>
#include <vector>

namespace seawall::replication {
namespace {

constexpr unsigned kDelayDoublingCountMax = 3;

}  // namespace

UpstreamSelector::UpstreamSelector(Core& core)
    : counters_(core.counters), clock_(core.clock), store_(core.store), peers_(core.peers), view_(core.view) {}

bool UpstreamSelector::is_usable(NodeId node) const {
  const Summary& summary = peers_.get_peer(node).summary;
  // While a view is being led, a node below its fence may be on a branch that the view abandons.
  const bool is_below_fence = summary.fence < view_.get_fence() && view_.find_leader();
  return node != peers_.get_local_id() && peers_.can_fetch_from(node) && summary.is_verified && !is_below_fence;
}

std::optional<NodeId> UpstreamSelector::find_most_advanced() const {
  const auto get_rank = [this](NodeId node) {
    const Peer& peer = peers_.get_peer(node);
    // A node that has not just answered may be unable to receive the subscription.
    const bool can_stream =
        clock_.is_recent(peer.answered_poll_time, 2 * kPollInterval) && peer.summary.applied > store_.get_applied();
    return std::tuple(can_stream, peer.summary.applied, !peers_.is_filter(node), peer.summary_time);
  };
  std::optional<NodeId> best;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (is_usable(node.id) && (!best || get_rank(node.id) > get_rank(*best))) best = node.id;
  }
  return best;
}

std::optional<NodeId> UpstreamSelector::find_preferred() const {
  const std::optional<NodeId> primary = view_.find_primary();
  if (!primary) return std::nullopt;
  const NodeSet& usable_trackers = peers_.get_peer(*primary).site.usable_trackers;
  std::vector<NodeId> candidates;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (node.id == *primary || node.id == peers_.get_local_id()) continue;
    const Summary& summary = peers_.get_peer(node.id).summary;
    if (node.kind == NodeKind::kVoter ? is_usable(node.id) && summary.is_current && !summary.is_draining
                                      : peers_.is_filter(peers_.get_local_id()) && usable_trackers.test(node.id)) {
      candidates.push_back(node.id);
    }
  }
  return candidates.empty() ? primary : candidates[peers_.get_local_id() % candidates.size()];
}

bool UpstreamSelector::is_lagging() {
  const Version& applied = store_.get_applied();
  if (target_.is_set() && applied >= target_) {
    target_ = {};
    failed_switch_count_ = 0;
  }
  if (!target_.is_set()) {
    const std::optional<NodeId> best = find_most_advanced();
    if (!best || peers_.get_peer(*best).summary.applied <= applied) return false;
    target_ = peers_.get_peer(*best).summary.applied;
    target_time_ = clock_.get_now();
    applied_at_target_time_ = applied;
    // Without a primary, no batch is on its way to an upstream that is not ahead itself.
    const bool is_upstream_behind = upstream_ && peers_.get_peer(*upstream_).summary.applied <= applied;
    if (is_upstream_behind && peers_.is_filter(peers_.get_local_id()) && !view_.find_primary()) return true;
  }
  return clock_.poll_timer(target_time_, kCurrentLease / 4 * (1U << failed_switch_count_));
}

std::optional<NodeId> UpstreamSelector::select_upstream() {
  if (!clock_.has_elapsed(check_time_, kEvaluationInterval)) {
    if (target_.is_set()) clock_.wake_at(check_time_ + kEvaluationInterval);
    return upstream_;
  }
  check_time_ = clock_.get_now();
  const bool is_backup = peers_.is_voter(peers_.get_local_id()) && view_.find_primary();
  const bool has_failed = !upstream_ || (clock_.has_elapsed(switch_time_, kPeerTimeout) && !is_usable(*upstream_));
  if (is_lagging()) {
    switch_to(find_most_advanced());
    const bool is_slow = store_.get_applied() != applied_at_target_time_;
    failed_switch_count_ = is_slow ? std::min(failed_switch_count_ + 1, kDelayDoublingCountMax) : 0;
    target_ = {};
  } else if (has_failed || clock_.has_elapsed(switch_time_, kStallTimeout) ||
             (peers_.get_peer(*upstream_).summary.is_draining && clock_.has_elapsed(switch_time_, kPeerTimeout))) {
    if (is_backup) {
      switch_to(std::nullopt);
    } else if (const std::optional<NodeId> preferred = find_preferred()) {
      switch_to(preferred);
    } else {
      switch_to(has_failed ? find_most_advanced() : upstream_);
    }
  }
  return upstream_;
}

bool UpstreamSelector::try_switch_to_voter() {
  const std::vector<NodeId>& voters = peers_.get_voters();
  const auto voter = std::ranges::find_if(voters, [this](NodeId node) {
    return is_usable(node) && peers_.get_peer(node).summary.applied > store_.get_applied();
  });
  if (voter != voters.end()) switch_to(*voter);
  return voter != voters.end();
}

void UpstreamSelector::switch_to(std::optional<NodeId> node) {
  switch_time_ = clock_.get_now();
  if (node == upstream_) return;
  upstream_ = node;
  ++counters_.upstream_changes;
}

std::optional<NodeId> UpstreamSelector::select_donor(std::optional<NodeId> avoided) const {
  const auto get_rank = [&](NodeId node) {
    const Summary& summary = peers_.get_peer(node).summary;
    // Current nodes are equally good, so the load is spread. Among the others the newest table wins.
    const uint64_t index = summary.is_current ? 0 : summary.applied.index;
    const unsigned spread = (node + 1U) * (peers_.get_local_id() + 1U) * 2654435761U;
    return std::tuple(summary.applied.view, node != avoided, summary.is_current, index, !peers_.is_filter(node),
                      !summary.is_draining, summary.leadership != Leadership::kPrimary, spread);
  };
  std::optional<NodeId> best;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (is_usable(node.id) && (!best || get_rank(node.id) > get_rank(*best))) best = node.id;
  }
  return best;
}

}  // namespace seawall::replication
