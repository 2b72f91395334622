#include "replication/catch_up/upstream_selector.h"

#include <algorithm>
#include <tuple>
#include <vector>

namespace seawall::replication {
namespace {

constexpr unsigned kDelayDoublingCountMax = 3;
constexpr Duration kSlowNodeSwitchIntervalMax = std::chrono::seconds(8);
/// Several times what a full table takes between two sites.
constexpr Duration kLocalDonorTimeout = std::chrono::seconds(60);

/// A slow link delivers batches in bursts. A node that has withdrawn gets no traffic, so it can wait for the next one.
Duration get_batch_timeout(const LocalState& local) {
  return local.summary.health == Health::kDown && local.summary.is_survivor() ? kProgressTimeout : kResponseTimeout;
}

}  // namespace

UpstreamSelector::UpstreamSelector(Core& core)
    : counters_(core.counters),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      local_(core.local) {}

bool UpstreamSelector::is_usable(NodeId node) const {
  const Summary& summary = peers_.get_peer(node).summary;
  // While a view is being led, a node below its fence may be on a branch that the view abandons.
  const bool is_below_fence = summary.fence < view_.get_fence() && view_.find_leader();
  const bool is_heard = peers_.can_fetch_from(node) || (node == upstream_ && is_bottleneck_local());
  return node != peers_.get_local_id() && is_heard && summary.is_verified && !is_below_fence;
}

/// Filters prefer trackers, so a tracker that kept streaming from a filter would form a cycle, which no batch enters.
/// The primary streams a batch one round trip later than a backup could, which between sites uses up the lease.
bool UpstreamSelector::is_temporary_upstream(NodeId node) const {
  return peers_.get_peer(node).summary.is_draining ||
         (node == view_.find_primary() && !peers_.get_sites().is_local(node)) ||
         (peers_.is_filter(node) && !peers_.is_filter(peers_.get_local_id()) && view_.has_witnesses());
}

bool UpstreamSelector::has_just_answered(NodeId node) const {
  return clock_.is_recent(peers_.get_peer(node).answered_poll_time,
                          2 * kPollInterval + peers_.get_sites().get_link_delay(node));
}

void UpstreamSelector::record_batch(NodeId node) {
  if (node == upstream_) batch_time_ = clock_.get_now();
  if (local_.summary.is_current) backlog_time_ = kNever;
  if (local_.summary.is_current || peers_.is_answering(node)) return;
  if (clock_.has_elapsed(backlog_time_, get_batch_timeout(local_))) backlog_start_ = clock_.get_now();
  backlog_time_ = clock_.get_now();
}

bool UpstreamSelector::is_bottleneck_local() const {
  return clock_.is_recent(backlog_time_, get_batch_timeout(local_)) &&
         backlog_time_ - backlog_start_ >= kDiscoveryTime && upstream_ && !has_just_answered(*upstream_) &&
         clock_.is_recent(std::max(change_time_, batch_time_), get_batch_timeout(local_));
}

/// The interval between switches doubles. A stream delays the replies on its connection, so those of the filters and of
/// one voter stay free: they tell a slow filter when to withdraw and to return.
bool UpstreamSelector::may_try_upstream(NodeId node) const {
  const Duration interval =
      std::min(std::max(change_time_, backlog_start_) - backlog_start_, kSlowNodeSwitchIntervalMax);
  const auto stays_free = [&](NodeId voter) { return voter != node && has_just_answered(voter); };
  return clock_.has_elapsed(change_time_, interval) && !peers_.is_filter(node) && has_just_answered(node) &&
         std::ranges::any_of(peers_.get_voters(), stays_free);
}

std::optional<NodeId> UpstreamSelector::find_most_advanced() const {
  const SiteMap& sites = peers_.get_sites();
  const auto get_rank = [&](NodeId node) {
    const Peer& peer = peers_.get_peer(node);
    // A node that has not just answered may be unable to receive the subscription.
    const bool can_stream = has_just_answered(node) && peer.summary.applied > store_.get_applied();
    const bool has_target_locally =
        sites.has_several_sites() && sites.is_local(node) && target_.is_set() && peer.summary.applied >= target_;
    const auto gap = gap_times_.find(node);
    const bool is_lossy = gap != gap_times_.end() && clock_.is_recent(gap->second, kStallTimeout);
    return std::tuple(can_stream, !is_lossy, has_target_locally, peer.summary.applied, sites.is_local(node),
                      !peers_.is_filter(node), peer.summary_time);
  };
  const auto is_candidate = [this, is_slow = is_bottleneck_local()](NodeId node) {
    return !is_slow || node == upstream_ || may_try_upstream(node);
  };
  std::optional<NodeId> best;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (is_candidate(node.id) && is_usable(node.id) && (!best || get_rank(node.id) > get_rank(*best))) best = node.id;
  }
  return best;
}

std::optional<NodeId> UpstreamSelector::find_preferred() const {
  const std::optional<NodeId> primary = view_.find_primary();
  if (!primary) return std::nullopt;
  const NodeId local_id = peers_.get_local_id();
  const SiteMap& sites = peers_.get_sites();
  const NodeSet& usable_trackers = peers_.get_peer(*primary).site.usable_trackers;
  std::vector<NodeId> relays;
  std::vector<NodeId> backups;
  std::optional<NodeId> remote_backup;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (node.id == *primary || node.id == local_id) continue;
    const Summary& summary = peers_.get_peer(node.id).summary;
    if (node.kind != NodeKind::kVoter) {
      if (usable_trackers.test(node.id) && sites.is_local(node.id)) relays.push_back(node.id);
    } else if (is_usable(node.id) && summary.is_current && !summary.is_draining) {
      if (sites.is_local(node.id)) {
        backups.push_back(node.id);
      } else if (!remote_backup || sites.get_link_delay(node.id) < sites.get_link_delay(*remote_backup)) {
        remote_backup = node.id;
      }
    }
  }
  const auto select_spread = [local_id](const std::vector<NodeId>& nodes) { return nodes[local_id % nodes.size()]; };
  if (peers_.is_filter(local_id) && !relays.empty()) {
    // Backups commit, write the image and answer every poll, so they stream to filters only if the relays are fewer.
    if (relays.size() <= backups.size()) relays.insert(relays.begin(), backups.begin(), backups.end());
    return select_spread(relays);
  }
  if (!backups.empty()) return select_spread(backups);
  if (sites.is_local(*primary)) return primary;
  // The site has no working voter. Its first tracker fetches the log, from a backup, where each batch commits first.
  const auto first_relay = std::ranges::min_element(relays);
  return first_relay != relays.end() && *first_relay < local_id ? *first_relay : remote_backup.value_or(*primary);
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
    const std::optional<NodeId> primary = view_.find_primary();
    const bool hears_primary = primary && peers_.is_reachable(*primary);
    if (is_upstream_behind && peers_.is_filter(peers_.get_local_id()) && !hears_primary) return true;
  }
  const Instant stream_start = upstream_ ? change_time_ + peers_.get_sites().get_link_delay(*upstream_) : kNever;
  return clock_.poll_timer(std::max(target_time_, stream_start), kCurrentLease / 4 * (1U << failed_switch_count_));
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
  } else if (has_failed || (clock_.has_elapsed(switch_time_, kStallTimeout) && !is_bottleneck_local()) ||
             (is_temporary_upstream(*upstream_) && clock_.has_elapsed(switch_time_, kPeerTimeout))) {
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

bool UpstreamSelector::is_overdue(Instant input_time) {
  const Duration silence_max = peers_.get_sites().get_poll_interval() + kPollInterval / 2;
  if (!clock_.is_recent_excluding_stall(input_time, silence_max)) return true;
  if (clock_.is_recent(input_time, silence_max)) clock_.wake_at(input_time + silence_max);
  return false;
}

std::optional<NodeId> UpstreamSelector::select_standby() {
  const SiteMap& sites = peers_.get_sites();
  if (!sites.has_several_sites() || !upstream_ || peers_.is_voter(peers_.get_local_id())) return std::nullopt;
  const Peer& upstream = peers_.get_peer(*upstream_);
  const bool is_stream_starting = upstream.answered_poll_time < change_time_;
  if (is_stream_starting && previous_upstream_ && is_usable(*previous_upstream_)) return previous_upstream_;

  if (!is_overdue(std::max({upstream.summary_time, batch_time_, change_time_ + sites.get_link_delay(*upstream_)}))) {
    return std::nullopt;
  }
  const auto get_rank = [&](NodeId node) {
    return std::tuple(!sites.is_local(node), node == view_.find_primary(), sites.get_link_delay(node));
  };
  std::optional<NodeId> best;
  for (const NodeId voter : peers_.get_voters()) {
    if (voter != upstream_ && is_usable(voter) && (!best || get_rank(voter) < get_rank(*best))) best = voter;
  }
  return best;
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
  previous_upstream_ = std::exchange(upstream_, node);
  change_time_ = clock_.get_now();
  ++counters_.upstream_changes;
}

bool UpstreamSelector::must_await_local_donor(NodeId donor, Instant start_time) const {
  const SiteMap& sites = peers_.get_sites();
  const NodeId local_id = peers_.get_local_id();
  if (sites.is_local(donor) || peers_.is_voter(local_id) || !sites.is_anycast()) return false;
  // Without a ready filter at any site, the routers may use this one.
  const auto hears_ready_filter = [this](NodeId voter) {
    return peers_.is_reachable(voter) && peers_.get_peer(voter).site.ready_filter_count != 0;
  };
  if (std::ranges::none_of(peers_.get_voters(), hears_ready_filter)) return false;
  return std::ranges::any_of(peers_.get_roster().nodes, [&](const RosterEntry& node) {
    const bool loads_first = node.kind == NodeKind::kVoter ||
                             (node.kind != NodeKind::kFilter && (peers_.is_filter(local_id) || node.id < local_id));
    if (!loads_first || !sites.is_local(node.id)) return false;
    if (!peers_.is_reachable(node.id)) return clock_.is_recent(start_time, kStallTimeout);  // It may be starting.
    return !peers_.get_peer(node.id).summary.is_current && clock_.is_recent(start_time, kLocalDonorTimeout);
  });
}

bool UpstreamSelector::are_most_filters_loading() const {
  const std::optional<NodeId> primary = view_.find_primary();
  if (!primary || !peers_.is_filter(peers_.get_local_id())) return false;
  const size_t serving_count = peers_.get_peer(*primary).site.serving_filter_count;
  return peers_.get_filters().size() > serving_count + std::max(serving_count, peers_.get_voters().size());
}

bool UpstreamSelector::expects_more_donors() const {
  const auto is_confirming_image = [this](NodeId voter) {
    const Summary& summary = peers_.get_peer(voter).summary;
    return peers_.is_reachable(voter) && peers_.get_sites().is_local(voter) && summary.applied.is_set() &&
           !summary.is_survivor();
  };
  return are_most_filters_loading() && std::ranges::any_of(peers_.get_voters(), is_confirming_image);
}

std::optional<NodeId> UpstreamSelector::select_donor(std::optional<NodeId> avoided) const {
  const auto get_rank = [&, spares_primary = !are_most_filters_loading()](NodeId node) {
    const Summary& summary = peers_.get_peer(node).summary;
    // Current nodes are equally good, so the load is spread. Among the others the newest table wins.
    const uint64_t index = summary.is_current ? 0 : summary.applied.index;
    return std::tuple(summary.applied.view, node != avoided, summary.is_current, index,
                      peers_.get_sites().is_local(node), !peers_.is_filter(node), !summary.is_draining,
                      !spares_primary || summary.leadership != Leadership::kPrimary);
  };
  std::vector<NodeId> best;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (!is_usable(node.id) || (!best.empty() && get_rank(node.id) < get_rank(best.front()))) continue;
    if (!best.empty() && get_rank(node.id) > get_rank(best.front())) best.clear();
    best.push_back(node.id);
  }
  return best.empty() ? std::nullopt : std::optional(best[peers_.get_local_id() % best.size()]);
}

}  // namespace seawall::replication
