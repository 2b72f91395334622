#include "replication/sessions/tick_clock.h"

#include <algorithm>
#include <limits>
#include <ranges>

namespace seawall::replication {

TickClock::TickClock(Core& core, std::span<const record::Join> recovery_joins)
    : environment_(core.environment),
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
  const bool restarts_hold = must_restart_hold();
  ExpiryClock next = choose_next_clock(restarts_hold);
  if (peers_.get_sites().has_several_sites()) {
    next = site_hold_.limit_horizons(state, next, may_any_site_use_lost_node(), find_reported_since(), pressure_time);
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
  if (member.lost_incarnation != 0 && member.lost_incarnation == peer.summary.incarnation) {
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

bool TickClock::are_non_members_stopped() const {
  const ReplicatedState& state = store_.get_state();
  NodeSet non_members;
  NodeSet unrestarted_nodes = state.roster.get_nodes();
  for (const RosterEntry& node : state.roster.nodes) {
    const Member& member = state.members.at(node.id);
    if (member.lost_incarnation != 0) return false;
    if (member.incarnation == 0) {
      non_members.set(node.id);
    } else {
      unrestarted_nodes &= peers_.get_peer(node.id).report.unrestarted_nodes.value_or(NodeSet());
    }
  }
  return (non_members & ~unrestarted_nodes).none();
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
  const auto has_unreported_use = [this](const NodeSet& site) { return may_use_lost_node(site); };
  const SiteMap& sites = peers_.get_sites();
  return may_use_lost_node(~NodeSet()) ||
         (sites.has_several_sites() &&
          std::ranges::any_of(sites.list_sites() | std::views::filter(is_announced), has_unreported_use));
}

std::optional<Tick> TickClock::find_reported_since() const {
  std::optional<Tick> tick;
  for (const RosterEntry& node : store_.get_state().roster.nodes) {
    if (!has_progress(node.id)) return std::nullopt;
    tick = std::max(tick, std::optional(watches_.at(node.id).first_tick));
  }
  return tick;
}

bool TickClock::may_any_site_use_lost_node() const {
  return std::ranges::any_of(peers_.get_sites().list_sites(),
                             [this](const NodeSet& site) { return may_use_lost_node(site); });
}

bool TickClock::may_use_lost_node(const NodeSet& nodes) const {
  const ReplicatedState& state = store_.get_state();
  for (const bool is_filter : {false, true}) {
    bool has_lost_node = false;
    bool has_ready_node = false;
    bool has_non_member = false;
    bool was_routed = false;
    for (const RosterEntry& node : state.roster.nodes) {
      if (!nodes.test(node.id) || peers_.is_filter(node.id) != is_filter) continue;
      const Member& member = state.members.at(node.id);
      const Peer& peer = peers_.get_peer(node.id);
      // A router that misses the withdrawal of a lost node uses it for the whole detection time.
      const Duration use_duration =
          kCurrentLease + peer.summary.routing.value_or(Routing{}).detection_time + kRouterReactionTime;
      // Its `ready` session ends within the same time of its loss, so a much later report of one is a delayed poll.
      const Instant routed_time = std::min(peer.routed_time, watches_.at(node.id).member_time + 2 * use_duration);
      const bool is_loading = is_loading_member(node.id);
      const bool is_process_lost = is_loading || member.lost_incarnation == peer.summary.incarnation;
      if (is_process_lost && clock_.is_recent(routed_time, use_duration)) return true;
      has_lost_node |= is_loading || member.lost_incarnation != 0;
      has_non_member |= member.incarnation == 0;
      was_routed |= peer.routed_time != kNever;
      has_ready_node |= member.incarnation != 0 && peer.report.was_ready_throughout;
    }
    // A node that has left may return as a degraded one, which routers with BFD then use. A filter in local bypass
    // does so without any node's reply, so only trackers can be known to be stopped.
    has_lost_node |= has_non_member && was_routed && (is_filter || !are_non_members_stopped());
    if (has_lost_node && !has_ready_node) return true;
  }
  return false;
}

}  // namespace seawall::replication
