#include "replication/sessions/tick_clock.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <limits>
#include <ranges>
#include <utility>

#include "replication/core/fixed_mirrors.h"

namespace seawall::replication {

TickClock::TickClock(Core& core, std::span<const record::Join> recovery_joins)
    : environment_(core.environment),
      table_(core.table),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      local_(core.local) {
  for (const record::Join& join : recovery_joins) recovery_members_.set(join.node);
}

void TickClock::decide(std::vector<Record>& records, Instant pressure_time) {
  const ReplicatedState& state = store_.get_state();
  // Members cannot report while the log stands still, and that is not their failure.
  if (clock_.has_elapsed(std::exchange(decision_time_, clock_.get_now()), kCurrentLease)) {
    timeout_base_ = clock_.get_now();
    if (has_appended_tick_) recovery_members_.reset();
  }

  const size_t record_count = records.size();
  bool has_member = false;
  bool is_complete = true;
  for (const RosterEntry& node : state.roster.nodes) {
    update_member(node.id, records);
    if (has_appended_tick_ && !is_loading_member(node.id)) recovery_members_.reset(node.id);
    if (state.awaited_nodes.test(node.id)) update_awaited_node(node.id, records);
    if (state.members.at(node.id).incarnation == 0 || is_loading_member(node.id)) continue;
    has_member = true;
    is_complete &= has_progress(node.id);
  }
  if (records.size() != record_count || !has_member || !is_complete) return;
  update_capacity(records);
  if (!has_appended_tick_) has_unconfirmed_leave_ |= may_have_missed_leave();
  const bool restarts_hold = std::exchange(has_unconfirmed_leave_, false) || must_restart_hold();
  ExpiryClock next = choose_next_clock(restarts_hold);
  if (peers_.get_sites().has_several_sites()) {
    next = site_hold_.limit_horizons(state, next,
                                     std::ranges::any_of(peers_.get_sites().list_sites(),
                                                         std::bind_front(&TickClock::may_site_use_missing_node, this)),
                                     find_reported_since(), pressure_time);
  }
  records.emplace_back(record::AdvanceTick{next, restarts_hold});
  has_appended_tick_ = true;
  timeout_base_ = clock_.get_now();
}

void TickClock::update_unscanned_activations(uint64_t scanned_version) {
  const ReplicatedState& state = store_.get_state();
  std::deque<Activation>& activations = unscanned_activations_;
  if (activations.empty() || activations.back().rule_version != state.active_rules.version) {
    activations.push_back({state.active_rules.version, unlimited_clock_.value_or(state.clock).horizons});
  }
  while (!activations.empty() && activations.front().rule_version <= scanned_version) activations.pop_front();
}

ExpiryClock TickClock::choose_next_clock(bool restarts_hold) {
  const ClassMoveProgress progress = environment_.get_class_move_progress();
  update_unscanned_activations(progress.rule_version);
  const ReplicatedState& state = store_.get_state();
  const ExpiryClock held = state.compute_next_clock(/*restarts_hold=*/true);
  ExpiryClock next = unlimited_clock_.emplace(state.compute_next_clock(restarts_hold));
  for (size_t index = 0; index < kTimeoutClassCount; ++index) {
    Tick& horizon = next.horizons.at(index);
    horizon = std::min(horizon, progress.scan_tick.value_or(horizon));
    if (!unscanned_activations_.empty()) horizon = std::min(horizon, unscanned_activations_.front().horizons.at(index));
    horizon = std::max(horizon, held.horizons.at(index));
  }
  return next;
}

bool TickClock::has_progress(NodeId node) const {
  const ReplicatedState& state = store_.get_state();
  const Peer& peer = peers_.get_peer(node);
  // A tick number means the same only on the same branch of the log.
  return peer.summary.incarnation == state.members.at(node).incarnation && peer.report.progress == state.clock.tick &&
         store_.has_stored(peer.summary.applied);
}

bool TickClock::is_loading_member(NodeId node) const {
  const Summary& summary = peers_.get_peer(node).summary;
  return recovery_members_.test(node) && summary.incarnation == store_.get_state().members.at(node).incarnation &&
         !summary.is_verified && peers_.is_answering(node);
}

/// The ticks stand still during this wait, and a hold follows it. Both must fit into the bound on a session's expiry.
Duration TickClock::compute_silence_timeout() const {
  const ReplicatedState& state = store_.get_state();
  if (state.active_rules.version == 0) return kProgressTimeout;
  const Duration idle_timeout = std::ranges::min(state.timeouts, {}, &ClassTimeout::ticks).ticks * kTickDuration;
  return std::min(kProgressTimeout, std::max(idle_timeout, kMemberLease) * 3 / 4);
}

/// A member that was already silent when the log resumed gets only the time to reconnect.
bool TickClock::is_silent(const Peer& peer) const {
  return clock_.has_elapsed(timeout_base_, kMemberLease / 2) &&
         clock_.has_elapsed(peer.report_time, compute_silence_timeout());
}

void TickClock::update_member(NodeId node, std::vector<Record>& records) {
  const Member& member = store_.get_state().members.at(node);
  const Peer& peer = peers_.get_peer(node);
  const bool is_polling = clock_.is_recent(peer.report_time, kPeerTimeout);
  Watch& watch = watches_[node];
  const Tick tick = store_.get_state().clock.tick;
  if (std::exchange(watch.incarnation, peer.summary.incarnation) != peer.summary.incarnation) {
    watch.first_tick = tick + 1;
  }
  const bool is_cut_off = !is_polling || (peer.summary.was_verified && !peer.summary.is_current);
  if (member.incarnation == 0 && (is_cut_off || member.lost_incarnation == peer.summary.incarnation)) {
    // The hold then ends when a hit that the node reports at its return would expire; see cover_without_extension.
    watch.first_tick = std::max(watch.first_tick, tick + (kTrackerMarginTicks - kHoldMarginTicks));
  }
  if (member.incarnation != 0 || watch.member_time == kNever) watch.member_time = clock_.get_now();
  if (member.incarnation == 0) {
    watch.progress_time = clock_.get_now();
    if (is_polling && peer.report.requests_join) {
      records.emplace_back(record::Join{node, peer.summary.incarnation});
    }
    return;
  }
  const bool is_same_process = peer.summary.incarnation == member.incarnation;
  if (std::exchange(watch.flush_count, peer.report.flush_count) != peer.report.flush_count || has_progress(node)) {
    watch.progress_time = clock_.get_now();
  }
  if (is_same_process && peer.report.requests_leave) {
    records.emplace_back(record::Leave{node});
    has_unconfirmed_leave_ |= !has_confirmed_withdrawal(node);
  } else if ((is_polling && !is_same_process) ||
             clock_.has_elapsed(std::max(watch.progress_time, timeout_base_), kProgressTimeout) || is_silent(peer)) {
    records.emplace_back(record::Lost{node});
  }
}

/// Silence does not show that a node has lost what it held, so this wait has no timeout.
void TickClock::update_awaited_node(NodeId node, std::vector<Record>& records) {
  const Peer& peer = peers_.get_peer(node);
  const bool has_resubmitted = peer.summary.applied.view == view_.get_fence() && !peer.summary.has_extra_sessions;
  const auto runs_held_rules = [&](NodeId filter) {
    return peers_.get_peer(filter).summary.running_rule_version >= peer.summary.get_held_rule_version();
  };
  const bool has_delivered_rules =
      !local_.lacks_rules_of(peer.summary) ||
      (local_.is_recovery_stalled && std::ranges::all_of(peers_.get_filters(), runs_held_rules));
  if (has_resubmitted && has_delivered_rules) records.emplace_back(record::Resubmitted{node});
}

/// The cluster grows once every node has been restarted with more capacity.
void TickClock::update_capacity(std::vector<Record>& records) const {
  uint64_t capacity = std::numeric_limits<uint64_t>::max();
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    capacity = std::min(capacity, peers_.get_peer(node.id).report.max_sessions);
  }
  if (capacity > store_.get_state().max_sessions) records.emplace_back(record::SetCapacity{capacity});
}

/// The routers of a site without a ready filter have withdrawn its announcement, provided that another site has one.
/// Only SiteHold waits for such a site.
bool TickClock::must_restart_hold() const {
  const ReplicatedState& state = store_.get_state();
  const auto is_announced = [&](const NodeSet& site) {
    return std::ranges::any_of(peers_.get_filters(), [&](NodeId filter) {
      const Peer& peer = peers_.get_peer(filter);
      return site.test(filter) && state.members.at(filter).incarnation != 0 &&
             clock_.is_recent(peer.routed_time, kMemberLease);
    });
  };
  const SiteMap& sites = peers_.get_sites();
  if (!sites.has_several_sites()) return may_site_use_missing_node(sites.get_local_nodes());
  const auto has_no_ready_node = [this](const NodeSet& nodes) {
    return find_missing_nodes(nodes).any() && find_routers_with_ready_member(nodes) == 0;
  };
  return may_use_lost_process(~NodeSet()) || std::ranges::any_of(split_by_role(~NodeSet()), has_no_ready_node) ||
         std::ranges::any_of(sites.list_sites() | std::views::filter(is_announced),
                             std::bind_front(&TickClock::may_site_use_missing_node, this));
}

std::optional<Tick> TickClock::find_reported_since() const {
  std::optional<Tick> tick;
  for (const RosterEntry& node : store_.get_state().roster.nodes) {
    if (!has_progress(node.id)) return std::nullopt;
    tick = std::max(tick, std::optional(watches_.at(node.id).first_tick));
  }
  return tick;
}

std::array<NodeSet, 2> TickClock::split_by_role(const NodeSet& nodes) const {
  const Roster& roster = store_.get_state().roster;
  const NodeSet filters = roster.get_nodes(NodeKind::kFilter);
  return {nodes & filters, nodes & roster.get_nodes() & ~filters};
}

/// A node that has left may return as a degraded one, or in local bypass, without the primary's knowledge. At the first
/// start no node is a member yet, but no session needs a hold either.
NodeSet TickClock::find_missing_nodes(const NodeSet& nodes) const {
  const ReplicatedState& state = store_.get_state();
  const bool has_sessions = table_.get_counts().total != 0;
  NodeSet missing_nodes;
  for (const RosterEntry& node : state.roster.nodes) {
    const Member& member = state.members.at(node.id);
    missing_nodes.set(node.id, member.lost_incarnation != 0 || is_loading_member(node.id) ||
                                   (member.incarnation == 0 && has_sessions));
  }
  return missing_nodes & nodes;
}

RouterSet TickClock::find_listed_routers(const NodeSet& nodes) const {
  RouterSet routers = 0;
  for (const RosterEntry& node : store_.get_state().roster.nodes) {
    const std::optional<Routing>& routing = peers_.get_peer(node.id).summary.routing;
    if (nodes.test(node.id) && routing) routers |= routing->listed_routers & ~routing->retired_routers.value_or(0);
  }
  return routers;
}

RouterSet TickClock::find_routers_with_ready_member(const NodeSet& nodes) const {
  const ReplicatedState& state = store_.get_state();
  RouterSet routers = 0;
  for (const RosterEntry& node : state.roster.nodes) {
    const Peer& peer = peers_.get_peer(node.id);
    if (nodes.test(node.id) && state.members.at(node.id).incarnation != 0 && peer.report.was_ready_throughout)
      routers |= peer.summary.routing.value_or(Routing{}).listed_routers;
  }
  return routers;
}

bool TickClock::have_packets_moved(const NodeSet& missing_nodes, const NodeSet& role_nodes,
                                   RouterSet ready_routers) const {
  if ((missing_nodes & find_fixed_mirror_trackers(peers_, local_.routing)).any()) return false;
  RouterSet listed_routers = find_listed_routers(role_nodes);
  // Trackers accept the mirror of every router, including one that has BFD only with their site's filters.
  for (const NodeSet& site : peers_.get_sites().list_sites()) {
    if (split_by_role(site & missing_nodes)[1].any()) listed_routers |= find_listed_routers(site);
  }
  if (listed_routers != 0) return (listed_routers & ~ready_routers) == 0;
  // A location that only has a vote gets no packets: it has no filter, and all routers belong to other sites.
  const auto is_without_filters = [&](const NodeSet& site) {
    return (site & missing_nodes).any() && split_by_role(site)[0].none();
  };
  return std::ranges::any_of(peers_.get_sites().list_sites(), is_without_filters) &&
         std::cmp_greater_equal(std::popcount(find_listed_routers(~NodeSet())), local_.routing.router_ids.size());
}

/// The node may be back before the next tick, which then finds no node missing.
bool TickClock::has_confirmed_withdrawal(NodeId leaving_node) const {
  if (table_.get_counts().total == 0) return true;
  if (peers_.get_peer(leaving_node).summary.stop_kind == StopKind::kUnplanned) return false;
  const ReplicatedState& state = store_.get_state();
  const SiteMap& sites = peers_.get_sites();
  const NodeSet role_nodes = split_by_role(sites.get_site_nodes(leaving_node))[peers_.is_filter(leaving_node) ? 0 : 1];
  RouterSet ready_routers = 0;
  for (const RosterEntry& node : state.roster.nodes) {
    if (role_nodes.test(node.id) && node.id != leaving_node && state.members.at(node.id).incarnation != 0)
      ready_routers |= peers_.get_peer(node.id).summary.routing.value_or(Routing{}).ready_routers;
  }
  return have_packets_moved(NodeSet().set(leaving_node), role_nodes, ready_routers);
}

bool TickClock::may_have_missed_leave() const {
  const auto is_earlier = [this](NodeId voter) { return has_earlier_release(peers_, voter); };
  return std::ranges::any_of(peers_.get_voters(), is_earlier) &&
         std::ranges::any_of(store_.get_state().roster.nodes, [this](const RosterEntry& node) {
           return node.kind != NodeKind::kFilter && !has_confirmed_withdrawal(node.id);
         });
}

bool TickClock::may_site_use_missing_node(const NodeSet& site) const {
  return may_use_lost_process(site) || std::ranges::any_of(split_by_role(site), [this](const NodeSet& nodes) {
           const NodeSet missing_nodes = find_missing_nodes(nodes);
           return missing_nodes.any() &&
                  !have_packets_moved(missing_nodes, nodes, find_routers_with_ready_member(nodes));
         });
}

bool TickClock::may_use_lost_process(const NodeSet& nodes) const {
  const ReplicatedState& state = store_.get_state();
  return std::ranges::any_of(state.roster.nodes, [&](const RosterEntry& node) {
    const Peer& peer = peers_.get_peer(node.id);
    // A router that misses the withdrawal of a lost node uses it for the whole detection time.
    const Duration use_duration =
        kCurrentLease + peer.summary.routing.value_or(Routing{}).detection_time + kRouterReactionTime;
    // Its `ready` session ends within the same time of its loss, so a much later report of one is a delayed poll.
    const Instant routed_time = std::min(peer.routed_time, watches_.at(node.id).member_time + 2 * use_duration);
    const bool is_lost =
        is_loading_member(node.id) || state.members.at(node.id).lost_incarnation == peer.summary.incarnation;
    return nodes.test(node.id) && is_lost && clock_.is_recent(routed_time, use_duration);
  });
}

}  // namespace seawall::replication
