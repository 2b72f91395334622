#include "replication/rules/rule_runner.h"

#include <algorithm>

namespace seawall::replication {
namespace {

/// Leaves slow disks the time to store an awaited set.
constexpr Duration kRecoveryActivationTimeout = std::chrono::seconds(10);

}  // namespace

RuleRunner::RuleRunner(Core& core, RuleLibrary& library)
    : environment_(core.environment),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      local_(core.local),
      outbox_(core.outbox),
      library_(library),
      initial_disk_version_(core.options.stored_rules ? core.options.stored_rules->id.version : 0),
      disk_rules_(core.options.stored_rules) {
  is_gate_final_ = !core.peers.is_filter(core.peers.get_local_id());
  if (is_gate_final_) version_min_ = local_.ready_rule_version_min = 0;
  if (!disk_rules_) return;
  local_.summary.disk_rules = disk_rules_->id;
  library_.offer(*disk_rules_);
}

bool RuleRunner::has_rule_witnesses() const {
  bool has_tracker = false;
  bool has_filter = initial_disk_version_ != 0;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (!peers_.is_reachable(node.id)) continue;
    const Summary& summary = peers_.get_peer(node.id).summary;
    has_tracker |= node.kind != NodeKind::kFilter && summary.is_survivor();
    has_filter |= node.kind == NodeKind::kFilter && summary.running_rule_version != 0;
  }
  return has_tracker && has_filter;
}

void RuleRunner::update_gate() {
  if (is_gate_final_ || !store_.is_verified()) return;
  is_gate_final_ = local_.is_complete();
  if (!is_gate_final_ && (activating_ || running_.version != 0)) return;
  const bool is_discovering = clock_.is_recent(std::max(discovery_start_, clock_.get_resume_time()), kDiscoveryTime);
  // The first set may arrive much later, so the minimum is computed again until then.
  const uint64_t earlier_min = is_gate_final_ ? 0 : version_min_.value_or(0);
  if (!is_gate_final_ && is_discovering) return version_min_.reset();
  uint64_t highest = std::max({earlier_min, local_.summary.disk_rules.version, peers_.find_site_rule_version()});
  bool is_voter_missing = false;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (peers_.is_reachable(node.id)) {
      highest = std::max(highest, peers_.get_peer(node.id).summary.get_held_rule_version());
    } else {
      is_voter_missing |= node.kind == NodeKind::kVoter;
    }
  }
  // A process whose disk is lost may have run an accepted set that only the missing voter has.
  const ReplicatedState& state = store_.get_state();
  const bool may_have_run_stored = is_voter_missing && initial_disk_version_ < state.active_rules.version &&
                                   state.stored_rules.view.epoch == store_.get_applied().view.epoch;
  version_min_ = std::max(highest, is_gate_final_ && may_have_run_stored ? state.stored_rules.version : 0);
  gate_time_ = clock_.get_now();
  if (is_gate_final_) local_.ready_rule_version_min = *version_min_;
}

void RuleRunner::update_recovery_stall() {
  const ReplicatedState& state = store_.get_state();
  const bool is_waiting = local_.summary.is_current && state.awaited_nodes.any() &&
                          state.stored_rules.version > state.active_rules.version &&
                          state.stored_rules.version == local_.summary.loaded_rule_version;
  recovery_wait_start_ = is_waiting ? std::min(recovery_wait_start_, clock_.get_now()) : Instant::max();
  local_.is_recovery_stalled = clock_.has_elapsed(recovery_wait_start_, kRecoveryActivationTimeout);
}

void RuleRunner::handle_stored(const RuleSetId& id, bool is_durable) {
  if (!storing_ || storing_->id != id) return;
  if (is_durable) {
    disk_rules_ = storing_;
    local_.summary.disk_rules = id;
    outbox_.request_poll();
  } else {
    store_failure_time_ = clock_.get_now();
  }
  storing_.reset();
}

void RuleRunner::handle_activated(const RuleSetId& id) {
  if (activating_ != id) return;
  activating_.reset();
  running_ = id;
  local_.summary.running_rule_version = id.version;
  local_.summary.running_rules = id;
  outbox_.request_poll();
}

void RuleRunner::update_rules() {
  if (!is_gate_final_ && (view_.has_witnesses() || !has_rule_witnesses())) discovery_start_ = clock_.get_now();
  if (disk_rules_) library_.offer(*disk_rules_);
  // After a start, the set on disk is usually still the active one, so it compiles while the table is verified.
  if (disk_rules_ && running_.version == 0) library_.require(disk_rules_->id);
  if (running_.version != 0) library_.require(running_);
  if (activating_) library_.require(*activating_);
  if (store_.get_phase() == Store::Phase::kEmpty) return;
  const ReplicatedState& state = store_.get_state();
  local_.summary.active_rules = std::max(activating_.value_or(running_), state.active_rules);
  if (store_.is_from_disk()) return;

  if (state.stored_rules.version != 0) {
    const RuleLibrary::Entry& stored = library_.require(state.stored_rules);
    if (stored.limits) {
      if (std::exchange(local_.summary.loaded_rule_version, state.stored_rules.version) != state.stored_rules.version) {
        outbox_.request_poll();
      }
      store_if_newer(stored);
    } else if (state.active_rules.version != 0) {
      store_if_newer(library_.require(state.active_rules));
    }
  }
  // A set that came from a peer may be ahead of the log.
  if (running_.version > local_.summary.disk_rules.version) store_if_newer(library_.require(running_));
  update_gate();
  // A forced recovery has given the number of the running set to other content. The primary then renumbers that.
  if (running_.version == state.active_rules.version && !running_.has_same_content(state.active_rules)) {
    local_.ready_rule_version_min = std::max(local_.ready_rule_version_min, running_.version + 1);
  }
  update_recovery_stall();
  activate_newest();
}

void RuleRunner::store_if_newer(const RuleLibrary::Entry& entry) {
  const RuleSetId& id = entry.rule_set.id;
  const RuleSetId& disk_id = local_.summary.disk_rules;
  // Of two contents with one number, the activated one replaces the other.
  const bool is_newer =
      id > disk_id || (id.version == disk_id.version && id != disk_id && id == store_.get_state().active_rules);
  if (!entry.limits || !is_newer || storing_ || clock_.is_recent(store_failure_time_, kResponseTimeout)) return;
  storing_ = entry.rule_set;
  environment_.store_rules(*storing_);
}

RuleSetId RuleRunner::find_newest_running_rules() const {
  RuleSetId newest;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (peers_.can_fetch_from(node.id))
      newest = std::max(newest, peers_.get_peer(node.id).summary.find_running_rules());
  }
  return newest;
}

void RuleRunner::activate_newest() {
  const ReplicatedState& state = store_.get_state();
  const bool is_first = running_.version == 0;
  if (peers_.is_filter(peers_.get_local_id()) && (is_first || !local_.is_complete())) {
    // A peer may be ahead of this node's log, or the content of the log's set may be out of reach.
    const RuleSetId newest = find_newest_running_rules();
    if (newest.version != state.active_rules.version && try_activate(newest)) return;
  }
  if (try_activate(state.active_rules)) return;
  // Restarted voters cannot tell whether the awaited set was active. A filter that runs it is right in both cases.
  if (local_.is_recovery_stalled && peers_.is_filter(peers_.get_local_id()) && try_activate(state.stored_rules)) return;
  // Without a quorum, no node can tell whether the accepted set was activated. It is valid, and the next primary's
  // choice. With a quorum its activation is usually a moment away, unless too few nodes can store it.
  const bool is_activation_stalled = !local_.summary.is_current || clock_.has_elapsed(gate_time_, kStallTimeout);
  if (is_activation_stalled && version_min_ > std::max(state.active_rules.version, running_.version)) {
    try_activate(state.stored_rules);
  }
}

bool RuleRunner::try_activate(const RuleSetId& id) {
  if (id.version <= running_.version) return false;
  const RuleLibrary::Entry& entry = library_.require(id);
  if (!entry.limits || activating_ || !version_min_ || id.version < *version_min_) return false;
  activating_ = id;
  local_.summary.active_rules = std::max(local_.summary.active_rules, id);
  environment_.activate_rules(entry.rule_set);
  return true;
}

const SessionLimits* RuleRunner::find_active_limits() {
  const RuleSetId& active = store_.get_state().active_rules;
  const SessionLimits* limits = active.version != 0 ? library_.require(active).limits.get() : nullptr;
  return limits == nullptr && running_.version != 0 ? library_.require(running_).limits.get() : limits;
}

}  // namespace seawall::replication
