#include "replication/catch_up/poller.h"

#include <algorithm>

#include "replication/catch_up/search_plan.h"

namespace seawall::replication {
namespace {

/// A node that takes no traffic may poll only often enough to keep the others reachable.
constexpr Duration kDonorSearchInterval = 4 * kPollInterval;
static_assert(kDonorSearchInterval < kPeerTimeout);
/// Trackers without a vote poll each other only to test the links that their flow summaries take.
constexpr Duration kLinkTestInterval = 2 * kPollInterval;
constexpr uint64_t kEarlyPollChangeCountMin = 1024;
/// A filter that has applied this many changes polls after kFastPollInterval. See journal/burst-of-joins.md.
constexpr uint64_t kFastPollChangeCountMin = 5000;
constexpr Duration kFastPollInterval = kPollInterval * 2 / 5;

std::optional<std::vector<uint64_t>> omit_if_empty(const std::vector<uint64_t>& set_ids) {
  if (set_ids.empty()) return {};
  return set_ids;
}

}  // namespace

Poller::Poller(Core& core, StreamServer& stream_server, const Subscriber& subscriber)
    : table_(core.table),
      counters_(core.counters),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      local_(core.local),
      outbox_(core.outbox),
      stream_server_(stream_server),
      subscriber_(subscriber),
      start_time_(core.clock.get_now()) {}

void Poller::handle_poll(NodeId source, const Poll& poll) {
  view_.record_summary(source, poll.summary);
  peers_.record_poll(source, poll);
  const std::optional<StreamStatus> stream = stream_server_.handle_poll(source, poll);
  outbox_.send(source, Reply{local_.summarize(), poll.summary.incarnation, poll.send_time, table_.get_digest(),
                             get_site_health(), /*replaced_image=*/std::nullopt, stream,
                             omit_if_empty(local_.extra_set_ids), omit_if_empty(local_.copied_set_ids)});
}

bool Poller::handle_reply(NodeId source, const Reply& reply) {
  if (reply.poll_incarnation != local_.summary.incarnation || reply.poll_send_time < start_time_ ||
      reply.poll_send_time > clock_.get_now()) {
    return false;
  }
  view_.record_summary(source, reply.summary);
  peers_.record_reply(source, reply);
  return true;
}

void Poller::send_polls() {
  is_poll_due_ |= outbox_.take_poll_request();
  // A new primary inserts nothing until it hears that enough nodes follow its view.
  is_poll_due_ |= std::exchange(applied_view_, store_.get_applied().view) != store_.get_applied().view;
  // The primary's LogWindow grows with each poll of the filters, so they poll early while the rate of changes rises.
  const uint64_t change_count = counters_.changes_applied - polled_change_count_;
  const bool is_rate_rising = change_count >= std::max(kEarlyPollChangeCountMin, interval_change_count_ * 5 / 4);
  // The wait for a poll counts as the filter's delay, and at a high rate their sum would make the log seem congested.
  const bool is_rate_high =
      change_count >= kFastPollChangeCountMin && clock_.has_elapsed(poll_time_, kFastPollInterval);
  is_poll_due_ |= peers_.is_filter(peers_.get_local_id()) && (is_rate_rising || is_rate_high);
  const Duration interval = peers_.get_sites().get_poll_interval();
  if (!clock_.poll_timer(poll_time_, is_poll_due_ ? kBatchIntervalMin : interval)) return;
  is_poll_due_ = false;
  polled_change_count_ = counters_.changes_applied;
  interval_change_count_ = change_count;
  poll_time_ = clock_.get_now();
  first_poll_time_ = std::min(first_poll_time_, poll_time_);
  clock_.wake_at(poll_time_ + interval);

  was_eligible_ |= local_.summary.is_eligible;
  const bool is_search_due =
      store_.get_phase() != Store::Phase::kEmpty || clock_.has_elapsed(search_time_, kDonorSearchInterval);
  NodeSet searched_nodes;
  if (is_search_due && must_search()) {
    search_time_ = poll_time_;
    const auto step_index = static_cast<size_t>((poll_time_ - first_poll_time_) / kResponseTimeout);
    // A filter may have withdrawn for a superset holder, and returns as soon as that one is silent.
    searched_nodes = select_searched_nodes(peers_, store_, step_index) | local_.superset_holders;
  }
  Poll poll{local_.summarize(), clock_.get_now(), local_.report};
  const bool is_non_voting_tracker =
      !peers_.is_voter(peers_.get_local_id()) && !peers_.is_filter(peers_.get_local_id());
  if (is_non_voting_tracker) poll.report.usable_trackers = get_site_health().usable_trackers;
  const SiteMap& sites = peers_.get_sites();
  const bool seeks_local_donor = sites.has_several_sites() && !store_.is_verified();
  const bool is_link_test_due =
      (is_non_voting_tracker || seeks_local_donor) && clock_.has_elapsed(link_test_time_, kLinkTestInterval);
  if (is_link_test_due) link_test_time_ = poll_time_;
  // On a narrow link the replies alone can exceed the capacity, and their queue would never drain. A filter that has
  // withdrawn learns from them when it must return.
  const bool has_withdrawn =
      peers_.is_filter(peers_.get_local_id()) && local_.summary.health == Health::kDown && local_.summary.is_survivor();
  const bool skips_late_peers = has_withdrawn && clock_.is_recent(late_peer_poll_time_, kDonorSearchInterval);
  if (!skips_late_peers) late_peer_poll_time_ = poll_time_;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (skips_late_peers && peers_.get_peer(node.id).round_trip >= kDiscoveryTime) continue;
    poll.subscription = subscriber_.get_subscription(node.id);
    if (poll.subscription) peers_.record_subscription(node.id);
    const bool is_upstream = poll.subscription || subscriber_.get_upstream() == node.id;
    const bool is_tested = is_link_test_due && node.kind == NodeKind::kNonVotingTracker &&
                           node.id != peers_.get_local_id() && sites.is_local(node.id);
    if (node.kind == NodeKind::kVoter || is_upstream || is_tested || searched_nodes.test(node.id))
      outbox_.send(node.id, poll);
  }
}

/// Two intact voters have everything. If they do not answer, or do not keep this node ready, any node may be ahead.
/// A drained filter needs the other filters' router sessions.
bool Poller::must_search() const {
  const bool may_be_in_use = was_eligible_ || local_.summary.health == Health::kDegraded;
  const bool has_fallen_behind = may_be_in_use && !local_.summary.is_eligible && !local_.summary.is_draining;
  const bool is_drained_filter =
      local_.summary.is_draining && !local_.report.requests_leave && peers_.is_filter(peers_.get_local_id());
  return !peers_.is_voter(peers_.get_local_id()) && clock_.has_elapsed(first_poll_time_, kPeerTimeout) &&
         (has_fallen_behind || is_drained_filter || !view_.has_witnesses());
}

const SiteHealth& Poller::get_site_health() {
  if (clock_.is_recent(site_time_, kEvaluationInterval)) return site_;
  site_time_ = clock_.get_now();
  site_ = {.wire_version = peers_.find_lowest_wire_version(),
           .used_filters = peers_.find_used_filters(kPeerTimeout),
           .unrouted_filters = peers_.find_unrouted_filters(),
           .running_rule_version = site_.running_rule_version};
  NodeSet backlogged_nodes;
  NodeSet serving_trackers;
  NodeSet ready_trackers;
  NodeSet& drained_filters = site_.drained_filters.emplace();
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    const Summary& summary = peers_.get_peer(node.id).summary;
    if (!peers_.is_reachable(node.id)) continue;
    site_.running_rule_version = std::max(site_.running_rule_version.value_or(0), summary.running_rule_version);
    drained_filters.set(node.id, node.kind == NodeKind::kFilter && summary.has_planned_drain());
    backlogged_nodes.set(node.id, summary.has_backlog.value_or(false));
    if (summary.health == Health::kDown) continue;
    const bool is_ready = summary.health == Health::kReady;
    if (node.kind == NodeKind::kFilter) {
      ++site_.serving_filter_count;
      site_.eligible_filter_count += summary.is_eligible ? 1 : 0;
      site_.ready_filter_count += is_ready ? 1 : 0;
    } else {
      serving_trackers.set(node.id);
      // Each change of the owners replays summaries, and that load could cause the next lapse of a lease.
      Instant& ready_time = tracker_ready_times_.try_emplace(node.id, kNever).first->second;
      if (is_ready) ready_time = site_time_;
      const bool has_short_lapse = !summary.is_current && clock_.is_recent_excluding_stall(ready_time, kDiscoveryTime);
      ready_trackers.set(node.id, is_ready || has_short_lapse);
    }
  }
  if (peers_.is_voter(peers_.get_local_id())) {
    NodeSet& routed_nodes = site_.routed_nodes.emplace();
    const NodeSet filters = peers_.get_roster().get_nodes(NodeKind::kFilter);
    for (const NodeSet& nodes : peers_.get_sites().list_sites()) {
      routed_nodes |= find_routed_nodes(nodes & filters) | find_routed_nodes(nodes & ~filters);
    }
    site_.backlogged_nodes = backlogged_nodes;
    if (peers_.get_sites().is_anycast()) site_.starting_site_filters = find_starting_site_filters(routed_nodes);
  }
  const NodeSet candidates = prefer_at_each_site(ready_trackers, serving_trackers);
  NodeSet owners = candidates & ~find_partly_connected_trackers(candidates);
  // The primary would miss the summaries of a tracker that it does not hear and that is still in the mirror.
  if (view_.is_primary() && local_.is_partly_connected && (owners & peers_.get_sites().get_local_nodes()).count() > 1) {
    owners.reset(peers_.get_local_id());
  }
  site_.usable_trackers = prefer_at_each_site(owners, candidates);
  return site_;
}

NodeSet Poller::find_starting_site_filters(const NodeSet& routed_nodes) const {
  NodeSet running;
  NodeSet eligible;
  for (const NodeId filter : peers_.get_filters()) {
    const Summary& summary = peers_.get_peer(filter).summary;
    running.set(filter, peers_.is_reachable(filter) && !summary.is_draining);
    eligible.set(filter, running.test(filter) && summary.is_eligible);
  }
  NodeSet filters;
  for (const NodeSet& site : peers_.get_sites().list_sites()) {
    const bool are_only_others_announced = (routed_nodes & running).any() && (routed_nodes & running & site).none();
    if (are_only_others_announced && 2 * (eligible & site).count() < (running & site).count())
      filters |= running & site;
  }
  return filters;
}

NodeSet Poller::prefer_at_each_site(const NodeSet& preferred, const NodeSet& fallback) const {
  NodeSet selected;
  for (const NodeSet& nodes : peers_.get_sites().list_sites()) {
    selected |= nodes & ((nodes & preferred).any() ? preferred : fallback);
  }
  return selected;
}

NodeSet Poller::find_routed_nodes(const NodeSet& group) const {
  RouterSet routers = 0;
  NodeSet nodes;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (!group.test(node.id)) continue;
    const Summary& summary = peers_.get_peer(node.id).summary;
    if (!peers_.is_reachable(node.id) || !summary.routing) continue;
    routers |= summary.routing->usable_routers;
    nodes.set(node.id, summary.health == Health::kReady && summary.routing->ready_routers != 0);
  }
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (nodes.test(node.id) && (routers & ~peers_.get_peer(node.id).summary.routing->ready_routers) != 0)
      nodes.reset(node.id);
  }
  return nodes;
}

NodeSet Poller::find_partly_connected_trackers(const NodeSet& trackers) {
  NodeSet partly_connected;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    const bool misses_tracker = view_.is_primary() && node.id != peers_.get_local_id() && trackers.test(node.id) &&
                                !peers_.hears_trackers(node.id, trackers);
    if (!misses_tracker) {
      link_failure_times_.erase(node.id);
      continue;
    }
    const Instant failure_time = link_failure_times_.try_emplace(node.id, clock_.get_now()).first->second;
    partly_connected.set(node.id, clock_.has_elapsed(failure_time, kResponseTimeout));
  }
  return partly_connected;
}

}  // namespace seawall::replication
