#include "replication/rules/rule_coordinator.h"

#include <fmt/format.h>

#include <algorithm>

namespace seawall::replication {
namespace {

using std::chrono::milliseconds;

/// Activation waits this long for current nodes to compile the set, so that they stay or can become ready.
constexpr Duration kLoadWait = milliseconds(3000);
/// A change replaces a pending set that a reachable quorum has failed to compile, or to write, for this long. The wait
/// doubles with each replacement, so that a stream of edits cannot outrun slow nodes.
constexpr Duration kCompileWait = milliseconds(5000);
constexpr Duration kWriteWait = milliseconds(20'000);
constexpr int kWaitDoublingCountMax = 3;
constexpr Duration kFallbackWait = milliseconds(3000);

TimeoutTicks convert_timeouts(const SessionLimits& limits) {
  const milliseconds longest = std::ranges::max(limits.timeouts);
  TimeoutTicks ticks{};
  std::ranges::transform(limits.timeouts, ticks.begin(), [longest](milliseconds timeout) {
    const auto count = ((timeout.count() == 0 ? longest : timeout) + kTickDuration - milliseconds(1)) / kTickDuration;
    return static_cast<int32_t>(std::clamp<int64_t>(count, 1, kTimeoutTicksMax));
  });
  return ticks;
}

}  // namespace

RuleCoordinator::RuleCoordinator(Core& core, RuleLibrary& library, const RuleSetId& highest_answered)
    : options_(core.options),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      library_(library),
      edits_(core, library),
      highest_known_(highest_answered),
      active_held_time_(core.clock.get_now()) {}

bool RuleCoordinator::is_on_reachable_disk(const RuleSetId& id) const {
  return std::ranges::any_of(peers_.get_roster().nodes, [&](const RosterEntry& node) {
    return peers_.is_reachable(node.id) && peers_.get_peer(node.id).summary.disk_rules == id;
  });
}

bool RuleCoordinator::is_stored_set_lost() {
  return stored_.version > active_version_ && !library_.fetch_content(stored_).rule_set.content &&
         clock_.has_elapsed(stored_time_, kResponseTimeout) && !is_on_reachable_disk(stored_);
}

bool RuleCoordinator::may_replace_stored_set(Instant wait_start) const {
  if (stored_.version <= active_version_) return true;
  const NodeCounts compiled = peers_.count_nodes(
      [this](NodeId node) { return peers_.get_peer(node).summary.loaded_rule_version == stored_.version; });
  const Duration wait = peers_.get_quorums().is_activation_quorum(compiled) ? kWriteWait : kCompileWait;
  return clock_.has_elapsed(wait_start, wait * (1 << std::clamp(pending_set_count_ - 1, 0, kWaitDoublingCountMax)));
}

std::optional<bool> RuleCoordinator::supersedes_highest_rules(const RuleSetId& later) {
  // A filter may run a set that was only accepted.
  const auto has_activated = [&](const RosterEntry& node) {
    return node.kind != NodeKind::kFilter && peers_.get_peer(node.id).summary.active_rules > later;
  };
  if (later.view <= highest_known_.view || std::ranges::any_of(peers_.get_roster().nodes, has_activated)) return false;
  // The initial set of a cluster whose disks were empty has no edits, nor has a set without a change log.
  if (const RuleSet& held = library_.fetch_content(later).rule_set; held.content) {
    return held.change_log != nullptr && !held.is_initial();
  }
  return is_on_reachable_disk(later) ? std::nullopt : std::optional(false);
}

std::optional<RuleSetId> RuleCoordinator::find_newest_rules() {
  const RuleSetId& active = store_.get_state().active_rules;
  RuleSetId latest = stored_;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    const Summary& summary = peers_.get_peer(node.id).summary;
    highest_known_ = std::max({highest_known_, stored_, summary.disk_rules, summary.active_rules});
    if (!peers_.is_reachable(node.id)) continue;
    latest = std::ranges::max(latest, summary.disk_rules, {},
                              [](const RuleSetId& id) { return std::tie(id.view, id.version); });
  }
  if (highest_known_.version <= active.version) return stored_;
  for (const RuleSetId& later : {latest, active}) {
    const std::optional<bool> is_superseding = supersedes_highest_rules(later);
    if (!is_superseding) return std::nullopt;
    if (*is_superseding) return later.version > active.version ? later : stored_;
  }
  return highest_known_;
}

const RuleSetId& RuleCoordinator::get_required_rules() const {
  return active_version_ != 0 ? store_.get_state().active_rules : stored_;
}

std::optional<RuleSetId> RuleCoordinator::find_fallback() {
  const RuleSetId& active = get_required_rules();
  if (active.version == 0 || library_.require(active).rule_set.content || is_on_reachable_disk(active) ||
      view_.find_missing_nodes().any()) {
    active_held_time_ = clock_.get_now();
  }
  if (active_held_time_ == clock_.get_now()) return std::nullopt;
  const std::optional<RuleSet>& initial = options_.initial_rules;
  const RuleSetId initial_id = initial ? offer_initial_rules() : RuleSetId{};  // It may be the missing content.
  RuleSetId highest_held;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    const Summary& summary = peers_.get_peer(node.id).summary;
    if (peers_.is_reachable(node.id)) highest_held = std::max(highest_held, summary.disk_rules);
    const bool has_other_view_copy = peers_.is_reachable(node.id) && summary.disk_rules.has_same_content(active);
    if (summary.get_held_rule_version() >= active.version && !has_other_view_copy) active_held_time_ = clock_.get_now();
  }
  if (clock_.is_recent(active_held_time_, kFallbackWait)) return std::nullopt;
  if (active.has_same_content(highest_held)) {
    // Only the change log is lost, so the copy of another view takes the id of the lost set.
    RuleSet copy = library_.fetch_content(highest_held).rule_set;
    copy.id = active;
    if (copy.content) library_.offer(copy);
    return std::nullopt;
  }
  if (highest_held.version != 0) return highest_held;
  return initial && initial_id.version < active.version ? std::optional(initial_id) : std::nullopt;
}

RuleSetId RuleCoordinator::offer_initial_rules() {
  if (!initial_rules_) {
    initial_rules_ = options_.initial_rules.value();
    initial_rules_->id = make_rule_set_id(initial_rules_->id.version, *initial_rules_->content);
  }
  library_.offer(*initial_rules_);
  RuleSetId id = initial_rules_->id;
  id.view = view_.get_fence();
  return id;
}

std::optional<std::string> RuleCoordinator::describe_remaining_rules() {
  // A set reaches a disk, and so a summary, only after it is compiled.
  for (const RuleSetId& id : {stored_, get_required_rules()}) {
    if (library_.fetch_content(id).rule_set.content) return fmt::format("the primary has version {}", id.version);
  }
  // The last summary of an unreachable node counts. The recovery has heard each node or given it up.
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    const Summary& summary = peers_.get_peer(node.id).summary;
    const uint64_t version = std::max(summary.get_held_rule_version(), summary.loaded_rule_version);
    if (version == 0) continue;
    return fmt::format("{} has version {}{}", node.name, version,
                       peers_.is_reachable(node.id) ? "" : " and must be started or removed");
  }
  const std::optional<RuleSet>& initial = options_.initial_rules;
  if (!initial || initial->id.version >= get_required_rules().version) return std::nullopt;
  return fmt::format("the primary has version {} from {}", initial->id.version, kInitialRulesAuthor);
}

void RuleCoordinator::decide(std::vector<Record>& records) {
  const ReplicatedState& state = store_.get_state();
  if (std::exchange(stored_, state.stored_rules) != state.stored_rules) {
    stored_time_ = storable_since_ = clock_.get_now();
    ++pending_set_count_;
    quorum_time_ = kNever;
  }
  const NodeCounts reachable = peers_.count_nodes([this](NodeId node) { return peers_.is_reachable(node); });
  if (!peers_.get_quorums().is_activation_quorum(reachable)) storable_since_ = clock_.get_now();
  if (std::exchange(active_version_, state.active_rules.version) != state.active_rules.version) {
    pending_set_count_ = 0;
    activations_.push_back({active_version_, clock_.get_now()});
  }
  while (activations_.size() > 1 && clock_.has_elapsed(activations_[1].time, kRuleAcknowledgementWait)) {
    activations_.pop_front();
  }
  const std::optional<RuleSetId> newest = find_newest_rules();
  is_stored_set_newest_ = newest == stored_;
  if (!is_stored_set_newest_) {
    if (newest) records.emplace_back(record::StoreRules{*newest});
  } else if (stored_.version == 0 && options_.initial_rules && view_.find_missing_nodes().none()) {
    records.emplace_back(record::StoreRules{offer_initial_rules()});
  } else if (const std::optional<RuleSetId> fallback = find_fallback()) {
    // The lost set stays the stored one, so it is activated again if a node that has it returns.
    const RuleLibrary::Entry& entry = library_.require(*fallback);
    if (entry.limits) records.emplace_back(record::ActivateRules{*fallback, convert_timeouts(*entry.limits)});
  } else if (stored_.version > active_version_ && has_storage_quorum(stored_)) {
    if (quorum_time_ == kNever) quorum_time_ = clock_.get_now();
    const RuleLibrary::Entry& entry = library_.require(stored_);
    if (entry.limits && (are_current_nodes_loaded(stored_) || clock_.has_elapsed(quorum_time_, kLoadWait))) {
      records.emplace_back(record::ActivateRules{stored_, convert_timeouts(*entry.limits)});
    }
  }
  edits_.finish_batch(records);
}

void RuleCoordinator::start_edits() {
  if (stored_.version == 0 || !is_stored_set_newest_ || view_.find_missing_nodes().any()) return;
  // The holder of an abandoned set runs nothing below its number.
  const auto runs_other_content = [this](const RosterEntry& node) {
    const RuleSetId running = peers_.get_peer(node.id).summary.find_running_rules();
    return running.version == stored_.version && !running.has_same_content(stored_);
  };
  const bool has_abandoned_set =
      highest_known_.version > stored_.version || std::ranges::any_of(peers_.get_roster().nodes, runs_other_content);
  if (const RuleSet& stored = library_.fetch_content(stored_).rule_set; stored.content) {
    if (!may_replace_stored_set(has_abandoned_set ? stored_time_ : storable_since_)) return;
    return edits_.start_batch(stored, has_abandoned_set ? highest_known_.version + 1 : 0, has_abandoned_set);
  }
  if (active_version_ == 0 || !is_stored_set_lost()) return;
  const RuleSet& active = library_.fetch_content(store_.get_state().active_rules).rule_set;
  // A restarted filter may run nothing below the lost set's number.
  const bool has_waiting_filter = std::ranges::any_of(peers_.get_filters(), [this](NodeId filter) {
    const Summary& summary = peers_.get_peer(filter).summary;
    return peers_.is_reachable(filter) && summary.is_current && !summary.is_eligible && !summary.is_draining;
  });
  if (active.content) edits_.start_batch(active, highest_known_.version + 1, has_abandoned_set || has_waiting_filter);
}

std::optional<RequestResult> RuleCoordinator::evaluate_edit(NodeId source, uint64_t token,
                                                            const request::EditRules& edit) {
  const RuleEditQueue::Decision* decision = edits_.request_decision(source, token, edit);
  if (decision == nullptr || !is_running_everywhere(decision->version)) return std::nullopt;
  RequestResult result = decision->result;
  edits_.remove_decision(token);
  return result;
}

bool RuleCoordinator::has_storage_quorum(const RuleSetId& id) const {
  const auto has_stored = [&](NodeId node) {
    return peers_.is_reachable(node) && peers_.get_peer(node).summary.disk_rules == id;
  };
  return peers_.get_quorums().is_activation_quorum(peers_.count_nodes(has_stored));
}

bool RuleCoordinator::are_current_nodes_loaded(const RuleSetId& id) const {
  return std::ranges::all_of(peers_.get_roster().nodes, [&](const RosterEntry& node) {
    const Summary& summary = peers_.get_peer(node.id).summary;
    return !peers_.is_reachable(node.id) || (summary.health != Health::kReady && !summary.is_current) ||
           summary.loaded_rule_version >= id.version;
  });
}

bool RuleCoordinator::is_running_everywhere(uint64_t version) {
  if (active_version_ < version) return false;
  const ReplicatedState& state = store_.get_state();
  const auto cannot_be_ready_without = [&](const RosterEntry& node) {
    const Member& member = state.members.at(node.id);
    const Summary& summary = peers_.get_peer(node.id).summary;
    const bool was_just_lost = member.hold_start && state.clock.tick - *member.hold_start < kHoldMarginTicks;
    return summary.running_rule_version >= version || (member.incarnation == 0 && !was_just_lost);
  };
  if (std::ranges::all_of(state.roster.nodes, cannot_be_ready_without)) return true;
  // Later activations do not restart the wait, or a dead node would delay a stream of edits without end.
  auto first = activations_.end() - 1;
  while (first != activations_.begin() && first[-1].version >= version) --first;
  return clock_.poll_timer(first->time, kRuleAcknowledgementWait);
}

std::optional<RequestResult> RuleCoordinator::check_push(const request::PushRules& push) {
  const auto refuse = [](std::string message) { return RequestResult{RequestOutcome::kRefused, std::move(message)}; };
  if (push.expected_version == 0 && stored_.version != 0) {
    if (const std::optional<std::string> remaining = describe_remaining_rules()) {
      return RequestResult{RequestOutcome::kUnavailable,
                           fmt::format("the push was not applied, because this node runs no rule set yet while {}; "
                                       "check `seawall status` and try again",
                                       *remaining)};
    }
  } else if (push.expected_version.value_or(stored_.version) != stored_.version &&
             (push.expected_version != active_version_ || !is_stored_set_lost())) {
    return refuse(fmt::format("the newest rule set is version {}, not the expected {}; review it and push again",
                              stored_.version, *push.expected_version));
  }
  if (push.id.version > stored_.version) return std::nullopt;
  return refuse(fmt::format("rule set version {} is stale: the cluster already has version {}{}; use version {}",
                            push.id.version, stored_.version,
                            stored_.has_same_content(push.id) ? " with this content" : "", stored_.version + 1));
}

std::optional<RequestResult> RuleCoordinator::evaluate_push(NodeId source, uint64_t token,
                                                            const request::PushRules& push, PushProgress& progress,
                                                            std::vector<Record>& records) {
  const ReplicatedState& state = store_.get_state();
  progress.is_accepted |= state.has_accepted(token);
  if (progress.is_accepted) {
    progress.was_active |= state.active_rules.has_same_content(push.id);
    if (!is_running_everywhere(push.id.version)) return std::nullopt;
    if (progress.was_active) return RequestResult{};
    return RequestResult{
        RequestOutcome::kUnavailable,
        fmt::format("version {} has replaced version {}, which may never have run; see `seawall rules history`",
                    active_version_, push.id.version)};
  }
  if (!records.empty() || !is_stored_set_newest_ || highest_known_.version > stored_.version) return std::nullopt;
  const bool is_activation_pending = stored_.version > active_version_;
  if (is_activation_pending && stored_.has_same_content(push.id) &&
      push.expected_version.value_or(stored_.version) == stored_.version) {
    library_.require(stored_, source);
    records.emplace_back(record::StoreRules{stored_, token});
    return std::nullopt;
  }
  if (std::optional<RequestResult> refusal = check_push(push)) return refusal;
  // Another node may still be compiling a set that it fetched from the previous primary.
  if (push.expected_version == 0 && stored_.version != 0 && clock_.is_recent(active_held_time_, kFallbackWait)) {
    return std::nullopt;
  }

  RuleSetId id = push.id;
  id.view = view_.get_fence();
  const RuleLibrary::Entry& entry = library_.require(id, source);
  if (entry.load_error) return RequestResult{RequestOutcome::kRefused, *entry.load_error};
  if (entry.limits && may_replace_stored_set(storable_since_)) {
    records.emplace_back(record::StoreRules{id, token});
  }
  return std::nullopt;
}

}  // namespace seawall::replication
