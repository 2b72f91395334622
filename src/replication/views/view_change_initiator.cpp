#include "replication/views/view_change_initiator.h"

#include <algorithm>

#include "replication/core/fixed_mirrors.h"

namespace seawall::replication {

ViewChangeInitiator::ViewChangeInitiator(Core& core, Subscriber& subscriber, const SnapshotLoader& loader)
    : options_(core.options),
      environment_(core.environment),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      local_(core.local),
      outbox_(core.outbox),
      subscriber_(subscriber),
      loader_(loader),
      start_time_(core.clock.get_now() + 2 * kPollInterval) {}

void ViewChangeInitiator::handle_pre_vote_answer(NodeId source, const PreVoteAnswer& answer) {
  view_.record_summary(source, answer.summary);
  if (phase_ != Phase::kPreVote || answer.send_time < phase_time_ || answer.send_time > clock_.get_now()) return;
  answers_[source] = {.summary = answer.summary, .request_time = answer.send_time};
}

void ViewChangeInitiator::handle_fence_answer(NodeId source, const FenceAnswer& answer) {
  view_.record_summary(source, answer.summary);
  if (phase_ != Phase::kFence || answer.summary.fence != view_.get_fence()) return;
  Answer stored{.summary = answer.summary, .merged = answer.merged};
  for (const ByteView message : answer.uncommitted_batch_messages) {
    decode_batch(message);
    stored.uncommitted.push_back(copy_bytes(message));
  }
  answers_[source] = std::move(stored);
}

void ViewChangeInitiator::handle_hand_over(const HandOver& hand_over) {
  if (hand_over.view != view_.get_fence() || view_.is_leader()) return;
  if (const std::optional<NodeId> leader = view_.find_leader()) peers_.mark_unreachable(*leader);
  enter_phase(Phase::kPreVote);
}

void ViewChangeInitiator::enter_phase(Phase phase) {
  phase_ = phase;
  phase_time_ = clock_.get_now();
  send_time_ = kNever;
  quorum_time_ = kNever;
  if (phase != Phase::kFetch) answers_.clear();
  subscriber_.pin_source(phase == Phase::kFetch && source_ != peers_.get_local_id() ? source_ : std::nullopt);
  clock_.wake_at(clock_.get_now());
}

Duration ViewChangeInitiator::draw_delay(Duration delay_max) {
  return Duration(environment_.draw_random() % static_cast<uint64_t>(delay_max.count()));
}

void ViewChangeInitiator::abort() {
  view_.stop_leading();
  enter_phase(Phase::kIdle);
  start_time_ = clock_.get_now() + kPollInterval + draw_delay(kPeerTimeout - kPollInterval);
}

std::optional<ViewPlan> ViewChangeInitiator::advance_view_change() {
  if (process_start_ == kNever && local_.image_deferral == ImageDeferral::kNone) process_start_ = clock_.get_now();
  const bool lacks_capacity = local_.lacks_capacity() || loader_.is_capacity_too_low();
  if (phase_ >= Phase::kFence && (view_.get_leadership() != Leadership::kElecting || lacks_capacity)) abort();
  if (!peers_.is_voter(peers_.get_local_id()) || lacks_capacity) return std::nullopt;
  if (phase_ != Phase::kIdle || !must_replace_primary()) {
    takeover_time_ = kNever;
  } else if (takeover_time_ == kNever) {
    takeover_time_ = std::max(start_time_, clock_.get_now() + kPollInterval + draw_delay(kPeerTimeout));
  } else if (clock_.poll_timer(takeover_time_, {})) {
    // No voter answers a pre-vote while it hears a leader.
    is_recovery_ = false;
    start_election();
  }
  if (phase_ <= Phase::kPreVote && view_.find_leader()) {
    if (phase_ == Phase::kPreVote) enter_phase(Phase::kIdle);
    leaderless_since_ = kNever;
    return std::nullopt;
  }
  if (phase_ == Phase::kIdle) run_idle();
  if (phase_ == Phase::kPreVote) run_pre_vote();
  if (phase_ == Phase::kFence) run_fence();
  return phase_ == Phase::kFetch ? run_fetch() : std::nullopt;
}

bool ViewChangeInitiator::must_replace_primary() const {
  const std::optional<NodeId> primary = view_.find_primary();
  if (!primary || view_.is_leader()) return false;
  const Summary& summary = peers_.get_peer(*primary).summary;
  return has_earlier_release(peers_, primary) && summary.can_vote() &&
         local_.summary.running_rule_version >= store_.get_state().active_rules.version && local_.summary.is_current &&
         !local_.summary.is_draining && local_.summarize().can_vote();
}

void ViewChangeInitiator::run_idle() {
  if (leaderless_since_ == kNever) {
    leaderless_since_ = clock_.get_now();
    // The first reachable voter starts at once. The others leave it time for an election, so that few collide.
    const auto is_earlier_candidate = [this](NodeId voter) {
      return voter < peers_.get_local_id() && peers_.is_reachable(voter);
    };
    const bool is_first = std::ranges::none_of(peers_.get_voters(), is_earlier_candidate);
    const Duration delay = is_first ? Duration{} : kPollInterval / 2 + draw_delay(kPollInterval);
    start_time_ = std::max(start_time_, clock_.get_now() + delay);
  }
  // A voter that is draining or has handed over leads only if no other does.
  const bool yields_role = local_.summary.is_draining || view_.has_handed_over();
  if (yields_role && !clock_.poll_timer(leaderless_since_, kResponseTimeout)) return;
  if (clock_.poll_timer(start_time_, {})) enter_phase(Phase::kPreVote);
}

NodeCounts ViewChangeInitiator::count_answers(bool (*is_counted)(const Summary&)) const {
  return peers_.count_nodes(
      [&](NodeId node) { return answers_.contains(node) && is_counted(answers_.at(node).summary); });
}

/// A backup applies a batch before any other node can, so all voters together have applied every commit. The log names
/// each voter's last process, which rules out memory that an earlier one left behind.
bool ViewChangeInitiator::have_voters_retained_commits() const {
  return store_.is_intact() && std::ranges::all_of(peers_.get_voters(), [this](NodeId voter) {
           if (!answers_.contains(voter)) return false;
           const Summary& summary = answers_.at(voter).summary;
           const uint64_t last_incarnation = store_.get_last_member_incarnation(voter);
           return summary.is_intact ||
                  (summary.retained_incarnation && *summary.retained_incarnation == last_incarnation);
         });
}

bool ViewChangeInitiator::is_proved_complete() const {
  if (have_voters_retained_commits()) return true;
  const NodeCounts answering = count_answers([](const Summary&) { return true; });
  const NodeCounts surviving = count_answers([](const Summary& summary) { return summary.is_survivor(); });
  const NodeCounts intact = count_answers([](const Summary& summary) { return summary.is_intact; });
  const Quorums quorums = peers_.get_quorums();
  if (quorums.has_all_voters(answering) && quorums.intersects_every_commit(intact)) return true;
  // Two intact voters need a recovery view if one is excluded. They know every earlier view, so the filters need only
  // remember this one, which a restarted filter does too.
  if (Quorums::is_voter_quorum(intact)) return quorums.is_readmission_quorum(answering);
  return view_.holds_every_commit() &&
         quorums.is_partial_recovery_quorum({answering.voter_count, surviving.filter_count});
}

bool ViewChangeInitiator::have_all_answered() const {
  return std::ranges::all_of(peers_.get_roster().nodes,
                             [this](const RosterEntry& node) { return answers_.contains(node.id); });
}

bool ViewChangeInitiator::may_start_from_disks() const {
  // A surviving filter forwards, and others can rejoin from a surviving tracker. It is then better to wait, so that the
  // view adopts a missing node's table instead of making it diverge.
  const bool has_survivor =
      std::ranges::any_of(answers_, [](const auto& item) { return item.second.summary.is_survivor(); });
  const NodeCounts with_rules = count_answers([](const Summary& summary) { return summary.disk_rules.version != 0; });
  const Quorums quorums = peers_.get_quorums();
  const bool has_table = count_answers([](const Summary& summary) { return summary.stored.is_set(); }).voter_count != 0;
  return !has_survivor && has_table && quorums.intersects_every_activation(with_rules) &&
         quorums.is_full_recovery_quorum(count_answers([](const Summary&) { return true; }));
}

ViewChangeInitiator::Quorum ViewChangeInitiator::classify_quorum() const {
  const NodeCounts answering = count_answers([](const Summary&) { return true; });
  const auto own_answer = answers_.find(peers_.get_local_id());
  if (own_answer == answers_.end() || !Quorums::is_voter_quorum(answering)) return Quorum::kNone;
  if (Quorums::is_voter_quorum(count_answers([](const Summary& summary) { return summary.can_vote(); }))) {
    return own_answer->second.summary.can_vote() ? Quorum::kNormal : Quorum::kNone;
  }
  const SiteData data = assess_site_data(
      peers_, [this](NodeId node) { return answers_.contains(node) ? &answers_.at(node).summary : nullptr; });
  if (data != SiteData::kAbsent && clock_.get_now() < forced_until_) return Quorum::kRecovery;
  const bool is_recovery = data == SiteData::kSufficient && local_.unlisted_nodes.none() &&
                           (have_all_answered() || is_proved_complete() || may_start_from_disks());
  return is_recovery ? Quorum::kRecovery : Quorum::kNone;
}

bool ViewChangeInitiator::has_waited_for_others(Duration interval) {
  if (quorum_time_ == kNever) quorum_time_ = clock_.get_now();
  return have_all_answered() || clock_.poll_timer(quorum_time_, interval);
}

void ViewChangeInitiator::run_pre_vote() {
  // A voter ignores pre-votes until it too has noticed the primary's failure, which is usually a moment later.
  if (clock_.poll_timer(send_time_, send_time_ < phase_time_ + kPollInterval ? kEvaluationInterval : kPollInterval)) {
    send_time_ = clock_.get_now();
    for (const RosterEntry& node : peers_.get_roster().nodes) outbox_.send(node.id, PreVote{clock_.get_now()});
  }
  std::erase_if(answers_,
                [this](const auto& item) { return clock_.has_elapsed(item.second.request_time, kDiscoveryTime); });
  const Quorum quorum = classify_quorum();
  if (quorum == Quorum::kNone) {
    quorum_time_ = kNever;
    return;
  }
  is_recovery_ = quorum == Quorum::kRecovery;
  // The disks' roster may lack a running node, which needs time to connect.
  const bool is_from_disks = store_.is_from_disk() || local_.summary.disk_rules.version != 0;
  if (is_recovery_ && is_from_disks && !store_.was_verified() && !clock_.poll_timer(process_start_, kDiscoveryTime))
    return;
  // Without a proof, a missing node may hold more than the others, and gets time to start.
  if (is_recovery_ && !has_waited_for_others(is_proved_complete() ? kPeerTimeout : kStallTimeout)) return;
  start_election();
}

void ViewChangeInitiator::start_election() {
  // Every answer has already raised this node's fence to its own. If the images are lost, only rule sets name a view.
  View highest = view_.get_fence();
  for (const auto& [node, answer] : answers_) {
    if (is_recovery_) highest = std::max(highest, answer.summary.disk_rules.view);
  }
  const uint64_t id = environment_.draw_token();
  const uint32_t epoch_step = clock_.get_now() < forced_until_ ? kForcedEpochStep : 1;
  view_.start_election(is_recovery_ ? View{highest.epoch + epoch_step, 0, id}
                                    : View{highest.epoch, highest.count + 1, id});
  enter_phase(Phase::kFence);
}

void ViewChangeInitiator::run_fence() {
  if (clock_.poll_timer(send_time_, kPollInterval)) {
    send_time_ = clock_.get_now();
    const Fence fence{local_.summarize(), is_recovery_};
    for (const RosterEntry& node : peers_.get_roster().nodes) {
      if ((is_recovery_ || node.kind == NodeKind::kVoter) && !answers_.contains(node.id)) outbox_.send(node.id, fence);
    }
  }
  const Quorum quorum = classify_quorum();
  if (is_recovery_ ? quorum != Quorum::kNone && has_waited_for_others(kPeerTimeout) : quorum == Quorum::kNormal) {
    is_proved_complete_ = !is_recovery_ || is_proved_complete();
    source_ = choose_source();
    enter_phase(Phase::kFetch);
  } else if (clock_.has_elapsed(phase_time_, kResponseTimeout)) {
    abort();
  }
}

std::optional<NodeId> ViewChangeInitiator::choose_source() const {
  const auto get_rank = [this](NodeId node) {
    const Summary& summary = answers_.at(node).summary;
    return std::tuple(summary.stored, node == peers_.get_local_id(), summary.is_verified);
  };
  std::optional<NodeId> best;
  for (const auto& [node, answer] : answers_) {
    if (!answer.summary.stored.is_set() || (!is_recovery_ && !answer.summary.is_intact)) continue;
    if (!best || get_rank(node) > get_rank(*best)) best = node;
  }
  return best;
}

bool ViewChangeInitiator::adopt_tail(const Answer& source) {
  if (!store_.has_version() || !store_.has_applied(source.summary.applied)) return false;
  for (const SharedBytes& message : source.uncommitted) {
    if (!store_.store_uncommitted(decode_batch(*message), message)) return false;
  }
  return store_.has_stored(source.summary.stored);
}

std::optional<ViewPlan> ViewChangeInitiator::run_fetch() {
  if (!source_) {
    if (store_.get_phase() != Store::Phase::kEmpty) store_.diverge("no answering node has a complete table");
    ReplicatedState state =
        make_initial_state(peers_.get_roster(), options_.first_tick, options_.max_sessions, environment_.draw_token());
    // A refresh before the first rule set must not presume traffic for longer than that set's timeouts will allow.
    state.timeouts.fill({.ticks = 1, .next_ticks = 1});
    store_.start_snapshot(state, false);
    store_.finish_snapshot();
    return start_view();
  }
  if (adopt_tail(answers_.at(*source_))) return start_view();

  if (std::exchange(fetched_version_, store_.get_applied()) != store_.get_applied()) phase_time_ = clock_.get_now();
  const Peer& source = peers_.get_peer(*source_);
  // A voter can lead instead of this one. Any other source would be chosen again, and its transfer could restart.
  const Duration stall_timeout = peers_.is_voter(*source_) ? kStallTimeout : loader_.compute_stall_timeout();
  const bool has_restarted = source.summary.incarnation != answers_.at(*source_).summary.incarnation;
  if (source_ == peers_.get_local_id() || has_restarted || !source.summary.applied.is_set() ||
      clock_.has_elapsed(source.summary_time, kResponseTimeout) ||
      clock_.has_elapsed(std::max(phase_time_, loader_.get_progress_time()), stall_timeout)) {
    abort();
  }
  return std::nullopt;
}

NodeSet ViewChangeInitiator::find_possible_holders() const {
  NodeSet nodes = peers_.get_roster().get_nodes();
  for (const auto& [node, answer] : answers_) {
    const bool is_outside_chain = answer.merged.is_set() && !store_.has_stored(answer.merged);
    nodes.set(node, is_outside_chain || answer.summary.has_extra_sessions || local_.lacks_rules_of(answer.summary));
  }
  return nodes & store_.get_state().roster.get_nodes();
}

ViewPlan ViewChangeInitiator::start_view() {
  store_.mark_verified();
  store_.mark_intact();
  ViewPlan plan{.start = {.primary = peers_.get_local_id(), .is_recovery = is_recovery_}};
  for (const auto& [node, answer] : answers_) {
    const Summary& summary = answer.summary;
    plan.highest_rules = std::max({plan.highest_rules, summary.disk_rules, summary.active_rules});
    if (!is_recovery_) continue;
    if (peers_.is_voter(node) && store_.get_state().roster.find_node(node) != nullptr) {
      plan.joins.push_back({node, summary.incarnation});
    }
    plan.start.starts_hold |= source_ || summary.was_verified || answer.merged.is_set();
  }
  if (!is_proved_complete_) plan.start.awaited_nodes = find_possible_holders();
  view_.become_primary();
  outbox_.request_poll();
  forced_until_ = kNever;
  enter_phase(Phase::kIdle);
  return plan;
}

}  // namespace seawall::replication
