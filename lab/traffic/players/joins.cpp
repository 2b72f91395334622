#include "lab/traffic/players/joins.h"

#include "base/prefetch.h"

#include "lab/checker/evaluation.h"

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTcpInitialRetryInterval = 1s;
/// Until its session is established, a player exchanges one packet with the server and is probed at this interval.
constexpr Duration kVerificationInterval = 200ms;
constexpr Duration kOverdueVerificationInterval = 1s;
/// A filter ranks a packet as a retry if it follows the previous attempt by this much.
constexpr Duration kRetryWindowBegin = 300ms;
constexpr Duration kRetryWindowEnd = 9s;
/// A join whose deadline probe has not come back after this time is traced at every filter.
constexpr Duration kTraceDelay = 15ms;

}  // namespace

Joins::Joins(ShardContext& context, Population& population, PropagationMeter& meter)
    : context_(context), population_(population), meter_(meter) {
  const PopulationSettings& settings = context.settings.population;
  double total_count = 0;
  for (const SessionClass& session_class : settings.classes) {
    total_count += static_cast<double>(session_class.session_count);
  }
  for (const SessionClass& session_class : settings.classes) {
    const double share = static_cast<double>(session_class.session_count) / std::max(total_count, 1.0);
    // The floor keeps a small class from taking long to replace a failed join.
    demands_.push_back(
        {context.divide_count(session_class.session_count), settings.ramp_joins_per_second * std::max(share, 0.01)});
    context.statistics.ramp_remaining_count += demands_.back().ramp_count;
  }
}

void Joins::send_packets() {
  // The ramp is closed loop: it waits while a second's worth of joins is pending.
  const double pending_max = context_.settings.population.ramp_joins_per_second / context_.settings.thread_count + 64;
  const bool can_ramp = static_cast<double>(joins_.size() - free_indexes_.size()) < pending_max;
  for (size_t class_index = 0; class_index < demands_.size(); ++class_index) {
    ClassDemand& demand = demands_[class_index];
    if (can_ramp && demand.ramp_count > 0) {
      const uint64_t count = std::min(demand.ramp.add(context_.get_share(demand.ramp_per_second)), demand.ramp_count);
      demand.ramp_count -= count;
      start_class_joins(class_index, JoinCause::kRamp, count);
    }
    if (context_.is_timeline) {
      start_class_joins(class_index, JoinCause::kArrival, demand.arrivals.add(get_arrival_share(class_index)));
    }
  }
  timers_.run_due(
      context_.now, [&](const Timer& timer) { prefetch_memory(&joins_[timer.join_index].timer_serial); },
      [&](const Timer& timer) {
        if (joins_[timer.join_index].timer_serial == timer.serial) handle_timer(joins_[timer.join_index]);
      });
}

double Joins::get_arrival_share(size_t class_index) const {
  return context_.get_share(population_.get_class(class_index).arrivals_per_second) +
         context_.get_event_share(PopulationEventKind::kJoin, class_index);
}

void Joins::start_class_joins(size_t class_index, JoinCause cause, uint64_t count) {
  if (count == 0) return;
  const SessionClass& session_class = population_.get_class(class_index);
  const bool is_query = session_class.handshake == Handshake::kQuery;
  // Two replies to a repeated DNS request are an exchange, but no browser's query may make a session.
  if (!is_query || session_class.initiator == Initiator::kServer) {
    context_.site.checker.add_possible_sessions(count, is_query || session_class.handshake == Handshake::kUdp);
  }
  if (cause == JoinCause::kArrival) context_.count(Counter::kJoinsRequested, count);
  for (; count > 0; --count) {
    const std::optional<SessionId> session = population_.allocate_session(class_index);
    if (!session) return;
    if (cause == JoinCause::kRamp && context_.settings.population.is_adopted) {
      start_in_midstream(*session);
      continue;
    }
    start_join(*session, cause);
    if (cause == JoinCause::kArrival) context_.count(Counter::kJoinsStarted);
  }
}

void Joins::start_in_midstream(SessionId session) {
  population_.set_state(session, SessionState::kEstablished);
  population_.get_session(session).last_seen = population_.get_session(session).established = context_.timestamp;
  --context_.statistics.ramp_remaining_count;
}

void Joins::start_join(SessionId session, JoinCause cause) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(static_cast<uint32_t>(joins_.size()));
    joins_.emplace_back();
  }
  population_.set_state(session, SessionState::kJoining);
  population_.get_session(session).join_index = free_indexes_.back();
  Join& join = joins_[free_indexes_.back()];
  free_indexes_.pop_back();

  const SessionClass& session_class = population_.get_class(session.class_index);
  const auto draw_duration = [&](Duration min, Duration max) {
    return min + (max - min) * context_.random.draw_below(1024) / 1024;
  };
  join = {.session = session,
          .begin = context_.now,
          .round_trip = draw_duration(session_class.round_trip_min, session_class.round_trip_max),
          .retry_interval = draw_duration(session_class.retry_interval, session_class.retry_interval_max),
          .log_number = cause == JoinCause::kArrival ? join_log_.begin_join(session.class_index) : 0,
          .server_load = context_.site.server_load.count_join(population_.get_flow(session), context_.now),
          .timer_serial = join.timer_serial,
          .cause = cause,
          .is_request_due = session_class.initiator == Initiator::kServer};
  send_handshake_packet(join);
}

Joins::Join* Joins::find_join(SessionId session) {
  const Session* state = population_.find_session(session);
  if (state == nullptr || (state->state != SessionState::kJoining && state->state != SessionState::kConnected))
    return nullptr;
  return &joins_[state->join_index];
}

void Joins::schedule_timer(Join& join, Instant due) {
  timers_.schedule(std::max(due, context_.now + 1ns),
                   {static_cast<uint32_t>(&join - joins_.data()), ++join.timer_serial});
}

void Joins::begin_step(Join& join, Step step, Instant due) {
  join.step = step;
  join.attempt_count = 0;
  join.is_request_due = false;
  join.challenge_error.reset();
  schedule_timer(join, due);
}

void Joins::handle_timer(Join& join) {
  const SessionClass& session_class = get_class(join);
  const bool is_connected = join.step == Step::kVerifying;
  const bool has_timed_out = context_.now >= join.begin + session_class.join_timeout &&
                             join.cause != JoinCause::kOverdue && !(is_connected && join.attempt_count == 0);
  const bool has_given_up = !is_connected && !join.challenge_error && join.attempt_count > 0 &&
                            join.attempt_count == session_class.attempt_count_max;
  if (join.probed_filter != kNoRoute) {
    meter_.trace_late_join(join.session, {join.begin, join.handshake_end}, std::exchange(join.probed_filter, kNoRoute));
    schedule_timer(join, context_.now + kVerificationInterval - kTraceDelay);
  } else if (has_timed_out && is_connected && session_class.stays_without_session &&
             join.cause == JoinCause::kArrival) {
    record_result(join, false);
    join.cause = JoinCause::kOverdue;
    send_verification(join);
  } else if (has_timed_out || has_given_up) {
    finish_join(join, false);
  } else if (is_connected) {
    send_verification(join);
  } else if (join.challenge_error) {
    // A stack in SYN-SENT resets an unacceptable ACK, and retransmits its SYN only at the usual time.
    population_.send_inbound(join.session, Message::kReset, Purpose::kHandshake, *join.challenge_error);
    join.challenge_error.reset();
    schedule_timer(join, join.retry_time);
  } else {
    send_handshake_packet(join);
  }
}

Duration Joins::get_retry_interval(const Join& join, unsigned attempt_index) const {
  return get_class(join).handshake == Handshake::kTcp ? kTcpInitialRetryInterval * (1 << std::min(attempt_index, 6U))
                                                      : join.retry_interval;
}

unsigned Joins::count_timely_retries(const Join& join) const {
  const SessionClass& session_class = get_class(join);
  Duration elapsed = join.round_trip + kPropagationBound;
  for (unsigned count = 0;; ++count) {
    const Duration interval = get_retry_interval(join, count);
    elapsed += interval;
    if (count + 1 == session_class.attempt_count_max || elapsed >= session_class.join_timeout ||
        interval < kRetryWindowBegin || interval > kRetryWindowEnd) {
      return count;
    }
  }
}

void Joins::send_handshake_packet(Join& join) {
  const SessionClass& session_class = get_class(join);
  if (std::exchange(join.is_request_due, false)) {
    join.copies.is_complete &= population_.send_outbound(join.session, Message::kOpen);
    schedule_timer(join, context_.now + join.round_trip);
    return;
  }
  Message message = session_class.handshake == Handshake::kQuery ? Message::kQuery : Message::kOpen;
  if (session_class.initiator == Initiator::kServer) message = Message::kAccept;
  if (join.step == Step::kConfirming) message = Message::kConfirm;
  join.copies.is_complete &= population_.send_inbound(join.session, message, Purpose::kHandshake);
  join.is_request_due = message == Message::kAccept;
  Duration interval = get_retry_interval(join, join.attempt_count++);
  if (join.attempt_count == session_class.attempt_count_max) interval = kLossTimeout;
  if (join.is_request_due) interval -= std::min(join.round_trip, interval / 2);
  join.retry_time = std::min(context_.now + interval, join.begin + session_class.join_timeout);
  schedule_timer(join, join.retry_time);
}

void Joins::handle_challenge(const SessionChallenge& challenge) {
  Join* join = find_join(challenge.session);
  if (join == nullptr || join->step != Step::kOpening || get_class(*join).handshake != Handshake::kTcp) return;
  context_.count(Counter::kChallenges);
  const Flow flow = population_.get_flow(challenge.session);
  join->challenge_error = challenge.acknowledgement - get_initial_sequence_number(flow, Direction::kInbound) - 1;
  schedule_timer(*join, context_.now + join->round_trip);
}

void Joins::handle_arrival(const PacketRecord& record, bool is_mirrored) {
  Join* join = find_join(record.get_session());
  if (join == nullptr || join->step == Step::kVerifying) return;
  join->copies.is_complete &= is_mirrored;
  const auto message = static_cast<Message>(record.message);
  if (get_class(*join).handshake == Handshake::kQuery) {
    if (message == Message::kQuery) population_.send_outbound(join->session, Message::kQuery);
    join->join_time = context_.now - join->begin;
    finish_join(*join, true);
  } else if (join->step == Step::kOpening && message <= Message::kAccept) {
    answer_first_packet(*join);
  } else if (join->step == Step::kConfirming && message == Message::kConfirm) {
    complete_handshake(*join);
  }
}

void Joins::record_tracker(Join& join, Direction direction) {
  join.copies.copies.at(join.copies.copy_count++) = {
      context_.select_tracker(population_.get_flow(join.session), direction), context_.timestamp};
}

void Joins::answer_first_packet(Join& join) {
  const SessionClass& session_class = get_class(join);
  const bool is_client = session_class.initiator == Initiator::kClient;
  if (is_client && !context_.site.servers.try_accept_flow(population_.get_flow(join.session).server, context_.now)) {
    join.was_ignored = true;
    return;
  }
  join.copies.is_complete &= population_.send_outbound(join.session, is_client ? Message::kAccept : Message::kConfirm);
  if (session_class.handshake != Handshake::kTcp) record_tracker(join, Direction::kInbound);  // No proof needs a SYN.
  record_tracker(join, Direction::kOutbound);
  if (!is_client && session_class.handshake == Handshake::kTcp) {
    complete_handshake(join);
  } else {
    begin_step(join, Step::kConfirming, context_.now + join.round_trip);
  }
}

void Joins::complete_handshake(Join& join) {
  record_tracker(join, Direction::kInbound);
  join.step = Step::kVerifying;
  join.join_time = context_.now - join.begin;
  population_.set_state(join.session, SessionState::kConnected);
  completed_handshakes_.push_back({static_cast<uint32_t>(&join - joins_.data()), ++join.timer_serial});
}

void Joins::finish_batch() {
  if (completed_handshakes_.empty()) return;
  const Instant handshake_end = read_clock();
  for (const Timer& completed : completed_handshakes_) {
    Join& join = joins_[completed.join_index];
    if (join.timer_serial != completed.serial) continue;
    join.handshake_end = handshake_end;
    begin_step(join, Step::kVerifying, handshake_end + kPropagationBound);
    if (join.cause != JoinCause::kLapse) meter_.offer_join(join.session, {join.begin, handshake_end}, join.copies);
  }
  completed_handshakes_.clear();
}

void Joins::send_verification(Join& join) {
  const bool is_first = std::exchange(join.attempt_count, 1) == 0;
  if (!is_first) {
    population_.send_outbound(join.session, Message::kData);
    population_.send_inbound(join.session, Message::kData, Purpose::kEarlyData);
  }
  const bool has_deadline =
      is_first && !join.copies.has_lost_copy(*context_.history) && join.cause != JoinCause::kLapse;
  PacketRecord record = population_.make_record(
      join.session, has_deadline ? Purpose::kDeadlineProbe : Purpose::kDiscoveryProbe, context_.draw_used_filter());
  record.reference = context_.history->to_timestamp(join.handshake_end);
  record.set_join_limits(population_.get_join_limits(join.session));
  population_.send_probe(record);
  if (has_deadline) join.probed_filter = record.filter;
  const Duration interval = join.cause == JoinCause::kOverdue ? kOverdueVerificationInterval : kVerificationInterval;
  schedule_timer(join, context_.now + (has_deadline ? kTraceDelay : interval));
}

void Joins::handle_passed_probe(const PacketRecord& record, Instant arrival) {
  if (record.purpose == Purpose::kDeadlineProbe) meter_.cancel_trace(record.get_session());
  Join* join = find_join(record.get_session());
  if (join == nullptr || record.sent < join->begin) return;
  finish_join(*join, true);
  population_.get_session(record.get_session()).established = context_.history->to_timestamp(arrival) + 1;
}

void Joins::finish_join(Join& join, bool is_established) {
  const bool has_session = is_established && get_class(join).handshake != Handshake::kQuery;
  population_.set_state(join.session, has_session ? SessionState::kEstablished : SessionState::kFree);
  ++join.timer_serial;
  free_indexes_.push_back(static_cast<uint32_t>(&join - joins_.data()));
  if (join.cause != JoinCause::kOverdue) record_result(join, is_established);
  if (join.cause != JoinCause::kRamp) return;
  if (is_established) {
    --context_.statistics.ramp_remaining_count;
  } else {
    ++demands_[join.session.class_index].ramp_count;
  }
}

void Joins::record_result(const Join& join, bool is_established) {
  context_.count(is_established ? Counter::kJoinsSucceeded : Counter::kJoinsFailed);
  if (join.cause == JoinCause::kArrival) count_result(join, is_established);
  if (join.cause != JoinCause::kLapse) evaluate_result(join, is_established);
}

void Joins::count_result(const Join& join, bool is_established) {
  const Flow flow = population_.get_flow(join.session);
  const Instant timeline_begin = context_.site.timeline_begin;
  const Interval interval{join.begin, context_.now};
  JoinOutcome outcome{.join_time = join.join_time,
                      .is_success = is_established,
                      .is_targeted = context_.site.attacks.is_targeted(flow.server, join.begin - timeline_begin,
                                                                       context_.now - timeline_begin),
                      .is_tcp = flow.is_tcp};
  const ServerLoad& load = context_.site.server_load;
  if (get_class(join).initiator == Initiator::kClient && !join.was_ignored &&
      load.is_flooded(flow, join.server_load, interval, timeline_begin) && !context_.history->is_near_stall(interval)) {
    // The bound must not depend on the outcome, so it covers the floods of the whole timeout.
    const Interval timeout{join.begin, join.begin + get_class(join).join_timeout};
    outcome.chance_min =
        load.compute_join_chance(flow, join.server_load, timeout, timeline_begin, count_timely_retries(join));
  }
  join_log_.finish_join(join.session.class_index, join.log_number, outcome);
}

void Joins::evaluate_result(const Join& join, bool is_established) {
  JoinRecord record{{join.begin, context_.now}, is_established};
  if (!is_established) {
    const bool is_flooded = context_.site.server_load.is_flooded(population_.get_flow(join.session), join.server_load,
                                                                 record.interval, context_.site.timeline_begin);
    const bool was_retried = join.step == Step::kVerifying || join.attempt_count > 1;
    record.is_obstructed =
        is_flooded || join.was_ignored || join.copies.has_lost_copy(*context_.history) || !was_retried;
    record.limits = population_.get_join_limits(join.session);
  }
  evaluate_join(record, *context_.history, context_.statistics.findings);
}

}  // namespace seawall::lab
