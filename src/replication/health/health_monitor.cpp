#include "replication/health/health_monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>

namespace seawall::replication {

std::string_view to_string(UnreadyStep step) {
  static constexpr std::array kTexts{"",
                                     "starting",
                                     "removed from the cluster",
                                     "draining",
                                     "waiting for a node that has the table",
                                     "loading a snapshot",
                                     "waiting for another node to confirm the table",
                                     "not confirmed as current by two intact voters",
                                     "not a member",
                                     "not yet an intact voter",
                                     "collecting sessions and rules",
                                     "not running the active rule set",
                                     "waiting for the other filters",
                                     "the MTU toward the routers is below the voters'; raise it to 1600",
                                     "lost repeatedly while the table is nearly full; it joins after a probation of 5 "
                                     "s, doubled for each further loss",
                                     "could not keep up with its packets while the others could; it returns "
                                     "after a backoff of 0.5 to 32 s",
                                     "the routers lost it repeatedly; it returns after a backoff of up to 32 s"};
  return kTexts.at(static_cast<size_t>(step));
}

HealthMonitor::HealthMonitor(Core& core, MirrorMonitor& mirror_monitor)
    : environment_(core.environment),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      local_(core.local),
      outbox_(core.outbox),
      freshness_(core),
      gate_(core),
      rejoin_backoff_(core),
      withdrawal_backoff_(core),
      mirror_monitor_(mirror_monitor),
      last_proof_time_(core.clock.get_now()),
      stale_session_time_(core.clock.get_now()),
      witnessed_incarnation_(core.local.summary.incarnation) {}

void HealthMonitor::handle_reply(NodeId source, const Reply& reply) {
  freshness_.handle_reply(source, reply);
  gate_.handle_reply(source, reply);
  if (source != peers_.get_local_id() && reply.summary.is_verified) witnessed_incarnation_ = reply.poll_incarnation;
}

void HealthMonitor::handle_routing(const Routing& routing) {
  routed_since_ = routing.is_ready_at_every_router() ? std::min(routed_since_, clock_.get_now()) : Instant::max();
  if (std::exchange(local_.routing, routing) != routing) outbox_.request_poll();
}

void HealthMonitor::update_health() {
  const bool was_ready = lease_.get_health(clock_.get_now()) == Health::kReady;
  basis_ = freshness_.compute_basis();
  last_proof_time_ = std::max(last_proof_time_, basis_);
  local_.summary.is_current = clock_.is_recent(basis_, kCurrentLease);
  local_.is_lagging = clock_.has_elapsed(basis_, (kCurrentLease + peers_.compute_quorum_delay()) / 2) &&
                      clock_.is_recent(basis_, kMemberLease);
  local_.summary.was_current = local_.summary.is_current || local_.summary.was_current.value_or(false);
  gate_.update_gate();

  Lease lease = lease_;
  lease.margin_ticks = get_margin_ticks(peers_.is_filter(peers_.get_local_id()));
  const std::optional<NodeId> primary = view_.find_primary();
  if (primary && peers_.get_peer(*primary).summary.accepts_inserts.value_or(true)) insert_time_ = basis_;
  lease.has_tracker_quorum = clock_.is_recent(std::min(basis_, insert_time_), kResponseTimeout + kDiscoveryTime);
  lease.is_mirror_silent = mirror_monitor_.update_withdrawal(was_ready ? get_ready_since() : Instant::max());
  if (!store_.is_verified() || !local_.is_member() || local_.report.requests_leave) {
    lease.member_until = kNever;
  } else if (local_.summary.is_current) {
    lease.member_until = basis_ + kMemberLease;
  }
  local_.clear_dirty_until = std::max(lease.member_until, basis_ + kCurrentLease);
  update_site(lease);
  rejoin_backoff_.update_backoff(site_);
  update_join_request();

  const Instant rule_deadline = compute_rule_deadline(was_ready);
  const bool was_waiting = unready_step_ == UnreadyStep::kWaitingForFilters || is_swapping_during_wait_;
  unready_step_ = find_unready_step();
  if (unready_step_ == UnreadyStep::kNone && clock_.get_now() >= rule_deadline) {
    unready_step_ = UnreadyStep::kActivatingRules;
  }
  const bool is_eligible = unready_step_ == UnreadyStep::kNone;
  is_swapping_during_wait_ = was_waiting && unready_step_ == UnreadyStep::kActivatingRules;
  if (std::exchange(local_.summary.is_eligible, is_eligible) != is_eligible) {
    if (!was_waiting) eligible_since_ = clock_.get_now();
    outbox_.request_poll();
  }
  if (local_.summary.is_eligible && !was_ready && !is_resuming() && must_wait_for_other_filters()) {
    unready_step_ = UnreadyStep::kWaitingForFilters;
  }
  update_withdrawal_backoff();
  const bool is_ready = unready_step_ == UnreadyStep::kNone;
  update_service(lease, is_ready);
  lease.filters_in_use = count_filters_in_use(is_ready);
  lease.used_filters = is_ready ? site_.used_filters.value_or(~NodeSet()) : ~NodeSet();
  lease.router_count = std::popcount(local_.routing.usable_routers);
  lease.ready_until = is_ready ? std::min(basis_ + kCurrentLease, rule_deadline) : kNever;
  if (is_ready) last_ready_time_ = clock_.get_now();
  lease.is_swapping_rules = is_ready && rule_deadline != Instant::max();
  if (!is_ready || !was_ready) ready_since_ = is_ready ? clock_.get_now() : Instant::max();

  if (lease.is_mirror_silent != lease_.is_mirror_silent) {
    const Health health =
        std::min(lease.get_health(clock_.get_now()), lease.is_mirror_silent ? Health::kDegraded : Health::kReady);
    environment_.report_event({EventKind::kHealthChanged, peers_.get_local_id(), static_cast<uint64_t>(health),
                               fmt::format("{}: {}", to_string(health),
                                           lease.is_mirror_silent ? kSilentMirrorReason : "returning to the mirror")});
  }
  if (lease != lease_) {
    lease_ = lease;
    environment_.publish_lease(lease_);
  }
  update_summary();
}

void HealthMonitor::update_service(Lease& lease, bool is_ready) {
  const bool is_filter = peers_.is_filter(peers_.get_local_id());
  const bool may_serve = is_ready || !is_filter || (gate_.is_open() && local_.summary.running_rule_version != 0);
  lease.is_displaced = is_filter && !is_ready && gate_.is_displaced();
  if (is_filter && !is_ready) lease.caught_up_time = gate_.get_caught_up_time();
  if (local_.routing.may_have_stale_session) stale_session_time_ = clock_.get_now();
  // Routers may still take a process that has just started for its ready predecessor, so it is not degraded that early.
  has_served_ |= may_serve && store_.is_verified() && !local_.lacks_capacity() &&
                 (is_ready || clock_.poll_timer(stale_session_time_, kRouterReactionTime));
  const uint64_t incarnation = local_.summary.incarnation;
  const bool is_witnessed = witnessed_incarnation_ == incarnation || local_.forced_incarnation == incarnation;
  lease.is_serving = has_served_ && may_serve && (!local_.summary.is_draining || local_.is_standby) &&
                     peers_.is_listed(peers_.get_local_id()) && is_witnessed;
}

UnreadyStep HealthMonitor::find_unready_step() const {
  using enum UnreadyStep;
  if (!peers_.is_listed(peers_.get_local_id())) return kRemoved;
  if (local_.summary.is_draining) return kDraining;
  if (store_.get_phase() == Store::Phase::kEmpty) return kFindingDonor;
  if (store_.get_phase() == Store::Phase::kLoading) return kLoadingSnapshot;
  if (!store_.is_verified()) return kVerifyingTable;
  if (!local_.summary.is_current) return kBecomingCurrent;
  if (!local_.is_member()) return rejoin_backoff_.is_active() ? kRejoinBackoff : kJoining;
  if (has_low_link_mtu()) return kLowLinkMtu;
  if (peers_.is_voter(peers_.get_local_id()) && !store_.is_intact()) return kBecomingIntact;
  return store_.get_state().awaited_nodes.any() ? kCollectingSessions : kNone;
}

bool HealthMonitor::has_low_link_mtu() const {
  if (!local_.routing.is_link_mtu_insufficient) return false;
  int vote_balance = 0;
  for (const NodeId voter : peers_.get_voters()) {
    if (voter == peers_.get_local_id()) continue;
    const std::optional<Routing>& routing = peers_.get_peer(voter).summary.routing;
    vote_balance += routing && routing->link_mtu > local_.routing.link_mtu ? 1 : -1;
  }
  return vote_balance > 0;
}

Instant HealthMonitor::compute_rule_deadline(bool was_ready) {
  const uint64_t running_version = local_.summary.running_rule_version;
  if (running_version < local_.ready_rule_version_min) return kNever;
  if (running_version != 0 && running_version >= store_.get_state().active_rules.version) {
    rules_outdated_since_ = kNever;
    return Instant::max();
  }
  if (!was_ready) return kNever;
  if (rules_outdated_since_ == kNever) rules_outdated_since_ = clock_.get_now();
  return rules_outdated_since_ + kRuleSwapGrace;
}

void HealthMonitor::update_join_request() {
  // A drained process that was lost rejoins, because only its report ends the hold. A stalled one would stop the ticks.
  const bool was_lost =
      store_.get_state().members.at(peers_.get_local_id()).lost_incarnation == local_.summary.incarnation;
  const bool may_join = !is_worker_stalled_ && !rejoin_backoff_.is_active() &&
                        (!local_.summary.is_draining || (was_lost && !local_.report.requests_leave));
  const bool requests_join =
      peers_.is_listed(peers_.get_local_id()) && local_.summary.is_current && !local_.is_member() && may_join;
  if (!std::exchange(local_.report.requests_join, requests_join) && requests_join) outbox_.request_poll();
}

bool HealthMonitor::is_resuming() const {
  return last_ready_time_ != kNever && clock_.has_stalled_since(last_ready_time_ - kCurrentLease) &&
         clock_.is_recent_excluding_stall(last_ready_time_, kCurrentLease);
}

/// The first filters to recover wait briefly for the others, so that one does not receive the whole site.
bool HealthMonitor::must_wait_for_other_filters() {
  if (!peers_.is_filter(peers_.get_local_id())) return false;
  // The other sites carry this one's traffic meanwhile, so the wait may last as long as a load of the table.
  constexpr Duration kSiteStartTimeout = std::chrono::seconds(30);
  // After a short lapse the voter's report is older than the lapse's end.
  if (site_.starting_site_filters.value_or(NodeSet()).test(peers_.get_local_id()) &&
      clock_.has_elapsed(last_ready_time_, kCurrentLease) && !clock_.poll_timer(eligible_since_, kSiteStartTimeout)) {
    return true;
  }
  const bool is_enough = 2 * site_.ready_filter_count >= site_.serving_filter_count ||
                         site_.eligible_filter_count == site_.serving_filter_count;
  return !is_enough && !clock_.poll_timer(eligible_since_, kDiscoveryTime);
}

uint32_t HealthMonitor::count_filters_in_use(bool is_ready) const {
  NodeSet unused_peers = site_.drained_filters.value_or(NodeSet());
  if (is_ready) unused_peers |= site_.unrouted_filters.value_or(NodeSet());
  unused_peers.reset(peers_.get_local_id());
  const auto may_be_in_use = [&](NodeId filter) {
    if (unused_peers.test(filter)) return false;
    return !is_ready || store_.get_state().members.at(filter).incarnation != 0;
  };
  return std::max<uint32_t>(std::ranges::count_if(peers_.get_filters(), may_be_in_use), 1);
}

void HealthMonitor::update_withdrawal_backoff() {
  const std::optional<NodeId> source = find_site_source();
  // A waiting node has no grace period for a swap of the rules, which is no reason to restart its wait.
  const bool is_swapping = withdrawal_backoff_.get_cause() != WithdrawalBackoff::Cause::kNone &&
                           unready_step_ == UnreadyStep::kActivatingRules;
  withdrawal_backoff_.update_backoff(source ? &peers_.get_peer(*source) : nullptr,
                                     local_.summary.is_eligible || is_swapping || is_resuming());
  if (!withdrawal_backoff_.has_backlog()) {
    local_.summary.has_backlog.reset();
  } else if (!std::exchange(local_.summary.has_backlog, true)) {
    outbox_.request_poll();
  }
  const WithdrawalBackoff::Cause cause = withdrawal_backoff_.get_cause();
  if (!local_.summary.is_eligible || cause == WithdrawalBackoff::Cause::kNone) return;
  unready_step_ = cause == WithdrawalBackoff::Cause::kSlow ? UnreadyStep::kTooSlow : UnreadyStep::kFlapping;
}

/// Nodes agree best if they all accept the version of the primary, or else of the same other voter.
std::optional<NodeId> HealthMonitor::find_site_source() const {
  const auto has_answered = [this](NodeId voter) { return peers_.is_answering(voter); };
  if (const std::optional<NodeId> primary = view_.find_primary(); primary && has_answered(*primary)) return primary;
  const auto voter = std::ranges::find_if(peers_.get_voters(), has_answered);
  return voter == peers_.get_voters().end() ? std::nullopt : std::optional(*voter);
}

void HealthMonitor::update_site(Lease& lease) {
  const std::optional<NodeId> source = find_site_source();
  if (source) site_ = peers_.get_peer(*source).site;
  if (!source) site_.drained_filters.reset();  // They may have returned since.
  lease.usable_trackers = site_.usable_trackers;
  if (peers_.is_filter(peers_.get_local_id())) return;
  lease.is_cluster_mixed = peers_.find_cluster_wire_version() < kWireFormatVersion;
  // A tracker that is cut off from the primary stays in the mirror until it is lost. The primary then excludes both
  // of them, and this arrives at the same owners without its reply.
  const NodeSet connected_trackers = update_tracker_links();
  if (local_.is_partly_connected && source != view_.find_primary()) {
    lease.usable_trackers = connected_trackers | (lease.usable_trackers & ~peers_.get_sites().get_local_nodes());
  }
  if (source)
    site_poll_time_ = peers_.get_peer(*source).answered_poll_time + peers_.get_sites().get_link_delay(*source);
  // A change of the owners delays the handshakes that span it, so this node's own stall must cause none.
  const bool has_source = source || (clock_.has_stalled_since(site_poll_time_) &&
                                     clock_.is_recent_excluding_stall(site_poll_time_, kPeerTimeout));
  if (!has_source || lease.usable_trackers.none()) lease.usable_trackers = NodeSet().set(peers_.get_local_id());
}

NodeSet HealthMonitor::update_tracker_links() {
  NodeSet named_trackers;
  for (const NodeId voter : peers_.get_voters()) {
    if (voter != peers_.get_local_id() && peers_.is_answering(voter))
      named_trackers |= peers_.get_peer(voter).site.usable_trackers;
  }
  named_trackers.reset(peers_.get_local_id());
  named_trackers &= peers_.get_sites().get_local_nodes();  // Summaries stay at their site.
  NodeSet heard_trackers;
  NodeSet connected_trackers;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (!named_trackers.test(node.id) || !peers_.is_reachable(node.id)) continue;
    heard_trackers.set(node.id);
    connected_trackers.set(node.id, peers_.hears_trackers(node.id, named_trackers));
  }
  if (heard_trackers == named_trackers) fully_connected_time_ = clock_.get_now();
  local_.is_partly_connected = clock_.has_elapsed(fully_connected_time_, kResponseTimeout);
  return connected_trackers.any() ? connected_trackers : heard_trackers;
}

void HealthMonitor::update_summary() {
  const bool is_stalled = is_worker_stalled_ && lease_.is_serving;
  const Health health = is_stalled ? Health::kDown : lease_.get_health(clock_.get_now());
  if (std::exchange(local_.summary.health, health) == health) return;
  outbox_.request_poll();
  const std::string_view reason = is_stalled ? kStalledWorkerReason : to_string(unready_step_);
  environment_.report_event({EventKind::kHealthChanged, peers_.get_local_id(), static_cast<uint64_t>(health),
                             health == Health::kReady ? "ready" : fmt::format("{}: {}", to_string(health), reason)});
}

}  // namespace seawall::replication
