#include "replication/health/catch_up_gate.h"

#include <algorithm>

namespace seawall::replication {

CatchUpGate::CatchUpGate(Core& core)
    : clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      local_(core.local),
      late_replies_(core.clock, core.peers) {}

bool CatchUpGate::has_sessions(const Target& target) const {
  return target.last_insert <= store_.get_verified_version();
}

bool CatchUpGate::has_reached(const Target& target) const {
  return has_sessions(target) && target.rule_version <= local_.summary.running_rule_version;
}

void CatchUpGate::handle_reply(NodeId source, const Reply& reply) {
  const Summary& summary = reply.summary;
  update_input_lateness(source, summary);
  late_replies_.record_reply(source);
  const Target target{clock_.get_now(), summary.last_insert.value_or(summary.applied),
                      summary.find_running_rules().version};
  if (!summary.is_verified || has_reached(target)) {
    if (summary.is_verified) reached_times_[source] = clock_.get_now();
    targets_.erase(source);
  } else {
    std::deque<Target>& targets = targets_[source];
    targets.push_back(target);
    // Of the targets that are past every deadline, the newest implies the others.
    while (targets.size() > 1 && clock_.has_elapsed(targets[1].time, kRuleSwapGrace)) targets.pop_front();
  }
  const bool has_hidden_lag =
      is_input_late_ && peers_.get_peer(source).round_trip >= kResponseTimeout && names_other_ready_filter(source);
  const bool has_withdrawn = open_time_ != kNever && !is_open_;
  if (has_withdrawn || (!peers_.is_answering(source) && (has_hidden_lag || shows_better_filter(source)))) {
    late_replies_.record_replacement(source);
  }
}

bool CatchUpGate::names_other_ready_filter(NodeId node) const {
  const SiteHealth& site = peers_.get_peer(node).site;
  NodeSet filters = site.routed_nodes.value_or(NodeSet()) & site.used_filters.value_or(NodeSet());
  return filters.reset(peers_.get_local_id()).any();
}

/// A reply that queues behind the stream names only batches that have arrived before it, so no target shows the lag.
/// A peer that has always answered in time may share this node's slow link, unless it is current.
void CatchUpGate::update_input_lateness(NodeId source, const Summary& summary) {
  const Version last_insert = summary.last_insert.value_or(Version{});
  const bool has_new_insert = std::exchange(last_inserts_[source], last_insert) < last_insert;
  const bool was_late = late_peers_.test(source);
  late_peers_.set(source, !peers_.is_answering(source));
  if (peers_.is_answering(source)) {
    if (!was_late && !summary.is_current) return;
    late_since_ = Instant::max();
    is_input_late_ = false;
  } else if (has_new_insert && names_other_ready_filter(source)) {
    late_since_ = std::min(late_since_, clock_.get_now());
    is_input_late_ = clock_.has_elapsed(late_since_, kResponseTimeout);
  }
}

NodeSet CatchUpGate::find_peers_ahead() const {
  // If a router has no filter, a holder of extra sessions does not wait for nodes that may have copied them from it.
  NodeSet nodes = local_.unfetched_holders;
  if (nodes.any() && has_unserved_router()) nodes = local_.first_unfetched_holders;
  if (has_withdrawn_for_holder_) nodes = find_better_holders();
  nodes &= ~local_.copy_holders;
  for (const auto& [node, targets] : targets_) {
    const auto reached = reached_times_.find(node);
    const bool is_followed = reached != reached_times_.end() && clock_.is_recent(reached->second, kDiscoveryTime);
    if (!is_followed || clock_.has_elapsed(targets.front().time, kPeerTimeout)) nodes.set(node);
  }
  return nodes;
}

/// A delayed reply may come from a filter that has died since.
bool CatchUpGate::is_serving_filter(NodeId node) const {
  return peers_.is_filter(node) && peers_.is_answering(node) && peers_.get_peer(node).summary.health != Health::kDown;
}

bool CatchUpGate::can_replace(NodeId node) const {
  const std::optional<Routing>& routing = peers_.get_peer(node).summary.routing;
  if (!peers_.is_filter(node) || peers_.get_peer(node).summary.health == Health::kDown) return false;
  if (!routing) return true;
  // Without a filter, this site's routers end their announcement, and its traffic moves to the other site.
  if (!peers_.get_sites().is_local(node)) return routing->usable_routers != 0;
  return (local_.routing.usable_routers & ~routing->usable_routers) == 0;
}

/// A holder may be the only filter in use, so this one must return before BFD detects the holder's failure. A silence
/// counts only up to the previous update, because later messages may be unread after a stall of this thread.
void CatchUpGate::record_silent_holders() {
  const Instant read_time = std::exchange(update_time_, clock_.get_now());
  for (const NodeId filter : peers_.get_filters()) {
    if (!local_.superset_holders.test(filter)) continue;
    const Peer& peer = peers_.get_peer(filter);
    const Duration detection_time = peer.summary.routing ? peer.summary.routing->detection_time : Duration::zero();
    const Duration timeout = std::max(detection_time, 3 * kPollInterval) - kPollInterval;
    if (read_time >= peer.summary_time + timeout) silence_times_[filter] = clock_.get_now();
  }
}

NodeSet CatchUpGate::find_better_holders() const {
  NodeSet holders;
  for (const NodeId filter : peers_.get_filters()) {
    const Summary& summary = peers_.get_peer(filter).summary;
    // The first replies after a pause can still name a BFD session that has failed during it.
    const auto silence = silence_times_.find(filter);
    const bool was_silent = silence != silence_times_.end() && clock_.is_recent(silence->second, kPollInterval);
    holders.set(filter, local_.superset_holders.test(filter) && peers_.is_answering(filter) && can_replace(filter) &&
                            !was_silent && summary.stop_kind.value_or(StopKind::kPlanned) != StopKind::kUnplanned &&
                            summary.applied >= store_.get_last_insert() &&
                            summary.running_rule_version >= local_.summary.running_rule_version);
  }
  return holders;
}

bool CatchUpGate::shows_better_filter(NodeId node) const {
  const auto item = targets_.find(node);
  if (item == targets_.end()) return false;
  const std::deque<Target>& targets = item->second;
  const auto is_overdue = [this](const Target& target) {
    return !has_reached(target) &&
           clock_.has_elapsed(target.time, has_sessions(target) ? kRuleSwapGrace : kPeerTimeout);
  };
  const bool is_far_behind = store_.is_verified() && !has_sessions(targets.front()) &&
                             targets.back().time - targets.front().time >= kResponseTimeout;
  return (is_far_behind && names_other_ready_filter(node)) ||
         (can_replace(node) && std::ranges::any_of(targets, is_overdue));
}

bool CatchUpGate::must_withdraw() const {
  return late_replies_.find_used_filters().any() || std::ranges::any_of(targets_, [this](const auto& item) {
           const NodeId node = item.first;
           // What a filter had stays true however late its reply is, and a voter can tell that it is still in use.
           return shows_better_filter(node) &&
                  (peers_.is_answering(node) ||
                   (peers_.is_reachable(node) && peers_.find_other_used_filters().test(node)));
         });
}

bool CatchUpGate::is_unused() const {
  const Routing& routing = local_.routing;
  return local_.summary.health == Health::kDown || (routing.listed_routers != 0 && routing.usable_routers == 0);
}

bool CatchUpGate::is_replaced_at_every_router() const {
  const RouterSet answering_routers = local_.routing.routers_with_other_filter.value_or(0);
  return answering_routers != 0 && (local_.routing.usable_routers & ~answering_routers) == 0;
}

bool CatchUpGate::has_unserved_router() const {
  const NodeSet used_filters = peers_.find_other_used_filters() | late_replies_.find_used_filters();
  RouterSet live_routers = 0;
  for (const NodeId voter : peers_.get_voters()) {
    const std::optional<Routing>& routing = peers_.get_peer(voter).summary.routing;
    if (peers_.is_answering(voter) && routing) live_routers |= routing->usable_routers;
  }
  const RouterSet answering_routers = local_.routing.routers_with_other_filter.value_or(0);
  return (used_filters.none() && answering_routers == 0) ||
         (past_routers_ & live_routers & ~answering_routers & ~peers_.find_served_routers(used_filters)) != 0;
}

/// Filters that return together get time to catch up, so that the best one comes into use first. One that needs a
/// snapshot may lack most sessions, so it gets the time to load it, unless every other filter is known to be down.
Duration CatchUpGate::choose_return_delay() const {
  const auto may_be_serving = [this](NodeId filter) {
    return filter != peers_.get_local_id() && (!peers_.is_answering(filter) || is_serving_filter(filter));
  };
  const bool awaits_snapshot = !store_.is_verified() && std::ranges::any_of(peers_.get_filters(), may_be_serving);
  return awaits_snapshot ? kProgressTimeout : 2 * kDiscoveryTime;
}

void CatchUpGate::update_gate() {
  const Instant now = clock_.get_now();
  for (auto& [node, targets] : targets_) {
    for (; !targets.empty() && has_reached(targets.front()); targets.pop_front()) reached_times_[node] = now;
  }
  std::erase_if(targets_, [this](const auto& item) {
    const auto& [node, targets] = item;
    return targets.empty() ||
           (clock_.has_elapsed(targets.back().time, kDiscoveryTime) && !late_replies_.is_awaited(node));
  });

  const bool is_proved =
      local_.is_complete() && local_.summary.running_rule_version >= store_.get_state().active_rules.version;
  const bool has_polled = is_proved || clock_.has_elapsed(clock_.get_resume_time(), kDiscoveryTime);
  if (is_open_) open_time_ = now;
  past_routers_ |= local_.routing.usable_routers;
  // Filters that return together get time to catch up, so that the best one comes into use first.
  const bool has_waited =
      is_last_filter_ || (open_time_ != kNever && clock_.has_elapsed(open_time_, choose_return_delay()));
  record_silent_holders();
  if (local_.superset_holders.none()) no_superset_time_ = now;
  const bool has_better_holder = clock_.has_elapsed(no_superset_time_, kPeerTimeout) && find_better_holders().any();
  has_withdrawn_for_holder_ =
      local_.unfetched_holders.any() && (has_withdrawn_for_holder_ || (has_better_holder && !is_unused()));
  const bool is_behind = is_input_late_ || find_peers_ahead().any();
  if (is_replaced_at_every_router()) late_replies_.record_router_answer();
  late_replies_.update_evidence(is_behind);
  is_last_filter_ = has_polled && is_behind && has_waited && has_unserved_router();
  if (has_polled && (!is_behind || is_last_filter_)) {
    is_open_ = true;
    // Each change publishes a lease, so the time advances in steps.
    if (clock_.has_elapsed(caught_up_time_, kDiscoveryTime + kPollInterval)) caught_up_time_ = now - kDiscoveryTime;
  } else if (has_better_holder || must_withdraw() || is_unused() || (is_behind && is_replaced_at_every_router())) {
    is_open_ = false;
  }
}

}  // namespace seawall::replication
