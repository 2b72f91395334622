#include "node/drain_controller.h"

#include <spdlog/spdlog.h>

#include "io/clock.h"

namespace seawall {
namespace {

using replication::Replica;
using replication::RequestId;
using replication::RequestOutcome;
using replication::RequestResult;

/// A router confirms the BFD state before it has changed its routes, so the traffic must also have ended for this long.
constexpr std::chrono::milliseconds kQuietInterval{250};
/// Replaces kQuietInterval at a filter that lacks a router's BFD session, because only silence shows that it has moved.
constexpr std::chrono::seconds kUnconfirmedQuietInterval{5};
/// A sender that ignores BFD, such as a static mirror or a router whose routing daemon has died, never stops.
constexpr std::chrono::seconds kRouterTimeout{5};
/// After this long only packets of sessions count, because probes and stray packets can arrive without a route.
constexpr std::chrono::milliseconds kStrayPacketInterval{750};
constexpr std::chrono::milliseconds kOverdueQuietInterval{2000};
constexpr std::chrono::milliseconds kRouterPollInterval{5};
constexpr std::chrono::milliseconds kClusterStopTimeout{250};
constexpr std::string_view kUnmovedRouterMessage =
    "packets of sessions still arrive after the withdrawal, so a router has not moved; check its BFD and its routes";
constexpr std::string_view kFailedReplacementMessage =
    "a router has no other filter left or no node answers, so this filter has returned to service; wait until another "
    "is ready";

replication::RouterSet find_retired_routers(const WorkerContext& context) {
  replication::RouterSet retired = 0;
  try {
    const ClusterConfig saved = load_cluster_config(context.get_directory().get_config_path());
    const std::vector<RouterConfig>& routers = context.get_cluster().routers;
    for (size_t index = 0; index < routers.size(); ++index) {
      const auto is_kept = [&, role = context.get_node().role](const RouterConfig& router) {
        return router.bfd_address == routers[index].bfd_address && router.node_role.value_or(role) == role;
      };
      if (std::ranges::none_of(saved.routers, is_kept)) retired |= replication::RouterSet{1} << index;
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("the node could not start again: {}", error.what());
  }
  return retired;
}

RequestResult make_refusal(std::string_view message) { return {RequestOutcome::kRefused, std::string(message)}; }

void warn_unless_left(const RequestResult& result) {
  if (result.outcome == RequestOutcome::kSucceeded) return;
  spdlog::warn("the node could not leave the membership, so expiry will be held: {}", result.message);
}

}  // namespace

RequestResult DrainController::drain_node(DrainOverride drain_override, DrainPurpose purpose) {
  const std::scoped_lock lock(mutex_);
  const bool is_stop = purpose != DrainPurpose::kKeepRunning;
  drain_override = std::max(drain_override, state_.stop_override);
  if (state_.is_forced && !is_stop) drain_override = DrainOverride::kAll;
  state_.is_forced |= drain_override == DrainOverride::kAll;
  RequestResult result = withdraw_from_routers({purpose, drain_override});
  if (result.outcome != RequestOutcome::kSucceeded) {
    if (state_.phase == Phase::kWithdrawing) return_to_service();
  } else if (is_stop || drain_override == DrainOverride::kQuorum) {
    state_.stop_override = drain_override;
  }
  return result;
}

void DrainController::resume_node() {
  const std::scoped_lock lock(mutex_);
  if (state_.phase == Phase::kStopped) throw Error("the node is stopping; start it again once it has exited");
  return_to_service();
}

void DrainController::resume_if_needed() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock && state_.is_drained()) poll_replacements(IsolationAction::kStandby);
}

void DrainController::prepare_removal() {
  const std::scoped_lock lock(mutex_);
  if (state_.is_drained()) warn_unless_left(finish_drain().get());
}

RequestResult DrainController::stop_node(const ReplacementCheck& check_replacements) {
  const std::scoped_lock lock(mutex_);
  RequestResult result = withdraw_from_routers({DrainPurpose::kStop, state_.stop_override, check_replacements});
  if (result.outcome == RequestOutcome::kSucceeded) warn_unless_left(leave_membership().get());
  return result;
}

void DrainController::stop_with_cluster() {
  const std::scoped_lock lock(mutex_);
  if (node_.role == Role::kFilter && workers_.get_health(read_clock()) == replication::Health::kDegraded)
    host_.submit_request(&Replica::announce_shutdown).wait_for(kClusterStopTimeout);
  workers_.set_withdrawn(true);
  bfd_.notify_health_change();
  host_.submit_request(&Replica::start_shutdown).wait_for(kClusterStopTimeout);
  leave_membership().wait_for(kClusterStopTimeout);
}

RequestResult DrainController::withdraw_from_routers(Attempt attempt) {
  if (state_.phase == Phase::kStopped) return {};
  retired_routers_ = find_retired_routers(context_);
  if (state_.phase == Phase::kServing) {
    plane_.hand_over_flows();
    const replication::Routing routing = read_routing_();  // Before start_drain ends the sessions.
    state_.has_unconfirmed_router = (routing.listed_routers & ~routing.usable_routers) != 0;
  }
  const bool was_standby = state_.phase == Phase::kStandby;
  if (RequestResult approval = approve_withdrawal(attempt); approval.outcome != RequestOutcome::kSucceeded) {
    if (state_.phase == Phase::kWithdrawing) return_to_service();
    return approval;
  }
  // A standby that gets here has been approved in spite of its isolation.
  const bool is_standby = state_.phase == Phase::kStandby;
  const IsolationAction isolation_action = is_standby ? IsolationAction::kIgnore : IsolationAction::kResume;
  if (state_.phase == Phase::kServing || was_standby || is_standby) {
    state_.phase = Phase::kWithdrawing;
    state_.withdrawal_time = read_clock();
  }
  if (state_.phase == Phase::kDrained && !(must_be_quiet(attempt) && has_new_packets())) return {};

  workers_.set_withdrawn(true);
  bfd_.notify_health_change();
  const RouterWaitResult wait_result = wait_for_routers(attempt, isolation_action);
  if (wait_result == RouterWaitResult::kResumed) return make_refusal(kFailedReplacementMessage);
  if (wait_result == RouterWaitResult::kTimedOut) {
    if (must_be_quiet(attempt)) return make_refusal(kUnmovedRouterMessage);
    spdlog::warn("{}", kUnmovedRouterMessage);
  } else if (RequestResult result = confirm_withdrawal(attempt, isolation_action);
             result.outcome == RequestOutcome::kRefused) {
    if (!state_.is_forced) return_to_service();
    return result;
  } else {
    spdlog::info("drained: the routers have moved");
  }
  state_.phase = Phase::kDrained;
  state_.drained_packet_count = plane_.count_session_packets();
  return {};
}

RequestResult DrainController::approve_withdrawal(Attempt& attempt) {
  const Phase initial_phase = state_.phase;
  // A drained voter or filter may be needed again.
  const bool is_forced = attempt.drain_override == DrainOverride::kAll ||
                         (state_.is_drained() && !node_.is_voter && node_.role != Role::kFilter);
  RequestResult result =
      request_approval(attempt, is_forced, state_.is_drained() ? IsolationAction::kStandby : IsolationAction::kResume);
  attempt.has_primary = result.outcome != RequestOutcome::kUnavailable;
  if (attempt.has_primary) return result;

  // The approval of a filter's drain stands, unless a router has used it as a standby, which includes the time of the
  // request, or has had less than that time to do so.
  const bool is_needed_standby =
      state_.phase == Phase::kStandby && (initial_phase != Phase::kStandby || has_new_packets());
  const bool is_approved = state_.is_drained() && !state_.is_forced && !node_.is_voter && !is_needed_standby;
  if (!attempt.check_replacements && !is_approved) return result;
  const bool needs_quorum = attempt.drain_override == DrainOverride::kNone;
  if (attempt.check_replacements && (!is_approved || needs_quorum)) {
    const StopStage stage = is_approved ? StopStage::kAfterDrain : StopStage::kBeforeWithdrawal;
    if (const auto refusal = attempt.check_replacements(stage))
      return make_refusal("no primary answers, and " + *refusal);
  }
  if (is_approved) attempt.check_replacements = nullptr;
  return start_drain(attempt, /*is_forced=*/true).get();
}

RequestResult DrainController::confirm_withdrawal(const Attempt& attempt, IsolationAction isolation_action) {
  if (!must_be_quiet(attempt)) return {};
  if (attempt.has_primary) return request_approval(attempt, /*is_forced=*/false, IsolationAction::kResume);
  if (attempt.check_replacements && attempt.check_replacements(StopStage::kAfterWithdrawal))
    return make_refusal(kFailedReplacementMessage);
  return request_approval(attempt, /*is_forced=*/true, isolation_action);
}

RequestResult DrainController::request_approval(const Attempt& attempt, bool is_forced,
                                                IsolationAction isolation_action) {
  std::future<RequestResult> approval = start_drain(attempt, is_forced);
  while (true) {
    const bool is_answered = approval.wait_for(kRouterPollInterval) == std::future_status::ready;
    const ReplacementState replacements = poll_replacements(isolation_action);
    if (replacements == ReplacementState::kResumed) return make_refusal(kFailedReplacementMessage);
    if (!is_answered) continue;
    if (replacements == ReplacementState::kPresent) return approval.get();
    // The primary checks only the routers that have BFD with this filter, and a withdrawn filter has none.
    std::this_thread::sleep_for(kRouterPollInterval);
  }
}

std::future<RequestResult> DrainController::start_drain(const Attempt& attempt, bool is_forced) {
  auto start = attempt.purpose == DrainPurpose::kRemoval ? &Replica::start_removal : &Replica::start_stop;
  if (attempt.purpose == DrainPurpose::kKeepRunning || attempt.drain_override == DrainOverride::kQuorum) {
    start = &Replica::start_drain;
  }
  return host_.submit_request([start, is_forced](Replica& replica, RequestId request, Instant now) {
    (replica.*start)(request, is_forced, now);
  });
}

DrainController::ReplacementState DrainController::poll_replacements(IsolationAction isolation_action) {
  if (node_.role != Role::kFilter || state_.is_forced || state_.phase == Phase::kServing)
    return ReplacementState::kPresent;
  bool have_failed = false;
  bool are_missing = false;
  bool are_unknown = false;
  const auto read_replacements = [&](Replica& replica, Instant /*now*/) {
    have_failed = replica.have_replacements_failed();
    are_missing = replica.are_replacements_missing();
    are_unknown = replica.are_replacements_unknown();
  };
  host_.submit_task(read_replacements).get();
  if (have_failed || (are_unknown && isolation_action == IsolationAction::kResume)) {
    spdlog::warn("ending the drain, because {}", have_failed ? "all other filters have failed" : "no node answers");
    return_to_service();
    return ReplacementState::kResumed;
  }
  if (isolation_action == IsolationAction::kStandby) update_standby();
  return are_missing ? ReplacementState::kMissing : ReplacementState::kPresent;
}

void DrainController::update_standby() {
  bool is_standby = false;
  host_.submit_task([&](Replica& replica, Instant /*now*/) { is_standby = replica.update_standby(); }).get();
  const Phase phase = is_standby ? Phase::kStandby : Phase::kDrained;
  if (std::exchange(state_.phase, phase) == phase) return;
  workers_.set_withdrawn(!is_standby);
  bfd_.notify_health_change();
  if (is_standby) {
    spdlog::warn("no node answers, so this drained filter signals degraded, for routers that have no ready one");
  } else {
    spdlog::info("this drained filter signals down again");
  }
}

void DrainController::return_to_service() {
  host_.submit_task([](Replica& replica, Instant now) { replica.cancel_drain(now); }).get();
  workers_.set_withdrawn(false);
  if (std::exchange(state_, {}).phase != Phase::kServing) spdlog::info("returning to service");
}

DrainController::RouterWaitResult DrainController::wait_for_routers(const Attempt& attempt,
                                                                    IsolationAction isolation_action) {
  const Instant withdrawal_time = state_.withdrawal_time;
  const Instant start = read_clock();
  // A router that has ignored the withdrawal so far must not pass for moved because of one gap in its traffic.
  const bool is_overdue = start - withdrawal_time > kRouterTimeout;
  const Duration quiet_interval = is_overdue ? kOverdueQuietInterval : kQuietInterval;
  Instant last_activity = start;
  uint64_t session_packet_count = plane_.count_session_packets();
  const bool needs_long_silence = must_be_quiet(attempt) && state_.has_unconfirmed_router;
  // An upper bound, until this loop sees a packet of a session itself.
  Instant last_session_packet = session_packet_count == 0 ? Instant::min() : workers_.get_last_packet_instant();
  for (Instant now = start; now - last_activity < quiet_interval ||
                            (needs_long_silence && now < last_session_packet + kUnconfirmedQuietInterval);) {
    std::this_thread::sleep_for(kRouterPollInterval);
    if (poll_replacements(isolation_action) == ReplacementState::kResumed) return RouterWaitResult::kResumed;
    now = read_clock();
    const bool has_timed_out = now - withdrawal_time > kRouterTimeout;
    const uint64_t previous_count = std::exchange(session_packet_count, plane_.count_session_packets());
    if (session_packet_count != previous_count && has_timed_out) return RouterWaitResult::kTimedOut;
    if (session_packet_count != previous_count) last_session_packet = now;
    if (session_packet_count != previous_count || (!has_timed_out && !bfd_.is_withdrawal_seen())) last_activity = now;
    last_activity =
        std::max(last_activity, std::min(workers_.get_last_packet_instant(), withdrawal_time + kStrayPacketInterval));
  }
  return RouterWaitResult::kMoved;
}

std::future<RequestResult> DrainController::leave_membership() {
  state_.phase = Phase::kStopped;
  workers_.stop_workers();
  return finish_drain();
}

std::future<RequestResult> DrainController::finish_drain() {
  return host_.submit_request(
      [](Replica& replica, RequestId request, Instant now) { replica.finish_drain(request, now); });
}

}  // namespace seawall
