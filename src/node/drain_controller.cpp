#include "node/drain_controller.h"

#include <spdlog/spdlog.h>

#include "io/clock.h"

namespace seawall {
namespace {

using replication::Replica;
using replication::RequestId;
using replication::RequestOutcome;
using replication::RequestResult;

/// After this long only packets of sessions count, because probes and stray packets can arrive without a route.
constexpr std::chrono::milliseconds kStrayPacketInterval{750};
constexpr std::chrono::milliseconds kOverdueQuietInterval{2000};
constexpr std::chrono::milliseconds kRouterPollInterval{5};
constexpr std::chrono::milliseconds kClusterStopTimeout{250};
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

void warn_unless_left(const RequestResult& result) {
  if (result.outcome == RequestOutcome::kSucceeded) return;
  spdlog::warn("the node could not leave the membership, so expiry will be held: {}", result.message);
}

}  // namespace

RequestResult DrainController::drain_node(DrainOverride drain_override) {
  const std::scoped_lock lock(mutex_);
  is_stop_requested_ = false;
  RequestResult result = withdraw_from_routers(drain_override == DrainOverride::kAll);
  is_insert_quorum_ignored_ |=
      drain_override == DrainOverride::kInsertQuorum && result.outcome == RequestOutcome::kSucceeded;
  if (withdrawal_time_ && !is_drained_) return_to_service();
  return result;
}

void DrainController::resume_node() {
  const std::scoped_lock lock(mutex_);
  if (is_stopped_) throw Error("the node is stopping; start it again once it has exited");
  return_to_service();
}

void DrainController::resume_if_needed() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !is_drained_ || is_forced_ || is_stopped_) return;
  check_replacements(IsolationAction::kStandby);
}

DrainController::ReplacementCheck DrainController::check_replacements(IsolationAction isolation_action) {
  if (node_.role != Role::kFilter || !withdrawal_time_ || is_forced_) return ReplacementCheck::kPassed;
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
    return ReplacementCheck::kResumed;
  }
  if (isolation_action == IsolationAction::kStandby) update_standby();
  return are_missing ? ReplacementCheck::kMissing : ReplacementCheck::kPassed;
}

void DrainController::update_standby() {
  const bool was_standby = is_standby_;
  host_.submit_task([this](Replica& replica, Instant /*now*/) { is_standby_ = replica.update_standby(); }).get();
  if (is_standby_ == was_standby) return;
  workers_.set_withdrawn(!is_standby_);
  bfd_.notify_health_change();
  if (is_standby_) {
    spdlog::warn("no node answers, so this drained filter signals degraded, for routers that have no ready one");
  } else {
    spdlog::info("this drained filter signals down again");
  }
}

void DrainController::return_to_service() {
  host_.submit_task([](Replica& replica, Instant now) { replica.cancel_drain(now); }).get();
  workers_.set_withdrawn(false);
  is_drained_ = is_forced_ = is_insert_quorum_ignored_ = is_standby_ = false;
  if (std::exchange(withdrawal_time_, std::nullopt)) spdlog::info("returning to service");
}

void DrainController::prepare_removal() {
  const std::scoped_lock lock(mutex_);
  if (is_drained_) warn_unless_left(finish_drain().get());
}

RequestResult DrainController::stop_node(const SpareCheck& is_spare) {
  const std::scoped_lock lock(mutex_);
  is_stop_requested_ = true;
  RequestResult result = withdraw_from_routers(/*is_forced=*/false, is_spare);
  if (result.outcome != RequestOutcome::kSucceeded) return result;
  if (!result.message.empty()) spdlog::warn("after this stop, {}", result.message);
  warn_unless_left(leave_membership().get());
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

std::future<RequestResult> DrainController::start_drain(bool is_forced) {
  const auto start = is_stop_requested_ && !is_insert_quorum_ignored_ ? &Replica::start_stop : &Replica::start_drain;
  return host_.submit_request([start, is_forced](Replica& replica, RequestId request, Instant now) {
    (replica.*start)(request, is_forced, now);
  });
}

RequestResult DrainController::request_approval(bool is_forced, IsolationAction isolation_action) {
  std::future<RequestResult> approval = start_drain(is_forced);
  while (true) {
    const bool is_answered = approval.wait_for(kRouterPollInterval) == std::future_status::ready;
    const ReplacementCheck check = check_replacements(isolation_action);
    if (check == ReplacementCheck::kResumed) return {RequestOutcome::kRefused, std::string(kFailedReplacementMessage)};
    if (!is_answered) continue;
    if (check == ReplacementCheck::kPassed) return approval.get();
    // The primary checks only the routers that have BFD with this filter, and a withdrawn filter has none.
    std::this_thread::sleep_for(kRouterPollInterval);
  }
}

RequestResult DrainController::confirm_without_primary(const SpareCheck& is_spare, IsolationAction isolation_action) {
  if (is_spare && !is_spare(SpareCheckStage::kConfirmation)) {
    return {RequestOutcome::kRefused, std::string(kFailedReplacementMessage)};
  }
  return request_approval(/*is_forced=*/true, isolation_action);
}

RequestResult DrainController::withdraw_from_routers(bool is_forced, const SpareCheck& is_spare) {
  if (is_stopped_) return {};
  is_forced_ |= is_forced;
  retired_routers_ = find_retired_routers(context_);
  if (!withdrawal_time_) {
    plane_.hand_over_flows();
    const replication::Routing routing = read_routing_();  // Before start_drain ends the sessions.
    has_unconfirmed_router_ = (routing.listed_routers & ~routing.usable_routers) != 0;
  }
  // A drained voter or filter may be needed again.
  const bool was_approved = is_drained_ && !node_.is_voter;
  const bool was_standby = is_standby_;
  RequestResult result = request_approval(is_forced_ || (was_approved && node_.role != Role::kFilter),
                                          is_drained_ ? IsolationAction::kStandby : IsolationAction::kResume);
  const bool has_primary = result.outcome != RequestOutcome::kUnavailable;
  // Without a primary to ask, the approval of a filter's drain stands, unless a router has used it as a standby, which
  // includes the time of the request, or has had less than that time to do so.
  const bool is_needed_standby =
      is_standby_ && (!was_standby || plane_.count_session_packets() != drained_packet_count_);
  const bool is_approval_valid = was_approved && !is_needed_standby;
  if (!has_primary && (is_approval_valid || (is_spare && is_spare(SpareCheckStage::kApproval)))) {
    result = start_drain(/*is_forced=*/true).get();
  }
  if (result.outcome != RequestOutcome::kSucceeded) {
    if (withdrawal_time_ && !is_drained_) return_to_service();
    return result;
  }
  // A standby that gets here has been found spare in spite of its isolation.
  const IsolationAction isolation_action = is_standby_ ? IsolationAction::kIgnore : IsolationAction::kResume;
  if (std::exchange(is_standby_, false) || was_standby) {
    is_drained_ = false;
    withdrawal_time_.reset();
  }
  // A tracker receives only copies, so its stop loses no packet.
  const bool must_be_quiet = node_.role == Role::kFilter && !is_forced_;
  if (is_drained_ && (!must_be_quiet || plane_.count_session_packets() == drained_packet_count_)) return result;
  const Instant withdrawal_time = withdrawal_time_.value_or(read_clock());
  withdrawal_time_ = withdrawal_time;
  workers_.set_withdrawn(true);
  bfd_.notify_health_change();
  const RouterWaitResult wait_result = wait_for_routers(withdrawal_time, must_be_quiet, isolation_action);
  if (wait_result == RouterWaitResult::kResumed) {
    return {RequestOutcome::kRefused, std::string(kFailedReplacementMessage)};
  }
  if (wait_result == RouterWaitResult::kMoved) {
    // The wait can be shorter than ReplacementMonitor's detection time, so the replacements are checked again.
    RequestResult confirmation = result;
    if (must_be_quiet) {
      confirmation = has_primary ? request_approval(/*is_forced=*/false, IsolationAction::kResume)
                                 : confirm_without_primary(is_approval_valid ? nullptr : is_spare, isolation_action);
    }
    if (confirmation.outcome == RequestOutcome::kRefused) {
      return_to_service();
      return confirmation;
    }
    spdlog::info("drained: the routers have moved");
  } else if (must_be_quiet) {
    return {RequestOutcome::kRefused, std::string(kUnmovedRouterMessage)};
  } else {
    spdlog::warn("{}", kUnmovedRouterMessage);
  }
  is_drained_ = true;
  drained_packet_count_ = plane_.count_session_packets();
  return result;
}

DrainController::RouterWaitResult DrainController::wait_for_routers(Instant withdrawal_time, bool must_be_quiet,
                                                                    IsolationAction isolation_action) {
  const Instant start = read_clock();
  // A router that has ignored the withdrawal so far must not pass for moved because of one gap in its traffic.
  const bool is_overdue = start - withdrawal_time > kRouterTimeout;
  const Duration quiet_interval = is_overdue ? kOverdueQuietInterval : kQuietInterval;
  Instant last_activity = start;
  uint64_t session_packet_count = plane_.count_session_packets();
  const bool needs_long_silence = must_be_quiet && has_unconfirmed_router_;
  // An upper bound, until this loop sees a packet of a session itself.
  Instant last_session_packet = session_packet_count == 0 ? Instant::min() : workers_.get_last_packet_instant();
  for (Instant now = start; now - last_activity < quiet_interval ||
                            (needs_long_silence && now < last_session_packet + kUnconfirmedQuietInterval);) {
    std::this_thread::sleep_for(kRouterPollInterval);
    if (check_replacements(isolation_action) == ReplacementCheck::kResumed) return RouterWaitResult::kResumed;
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
  is_stopped_ = true;
  workers_.stop_workers();
  return finish_drain();
}

std::future<RequestResult> DrainController::finish_drain() {
  return host_.submit_request(
      [](Replica& replica, RequestId request, Instant now) { replica.finish_drain(request, now); });
}

}  // namespace seawall
