#include "lab/traffic/players/propagation_meter.h"

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;

/// A filter that has not passed a probe this long after the first one did is recorded with that time.
constexpr Duration kPropagationTimeout = 1s;
/// A join without a session is followed for this long, or for its join timeout if that is longer.
constexpr Duration kEstablishmentTimeout = 5s;
/// A join is reported as slow from this propagation time on.
constexpr Duration kSlowPropagation = 100ms;
/// Just below the 3 s that the repair of a lost handshake takes.
constexpr Duration kRepairTimeMin = 2500ms;
/// A filter of a slow join is named if it was this far behind the first one.
constexpr Duration kLateFilterLag = 20ms;
/// Concurrent traces per thread, so that their probes do not add to an overload.
constexpr size_t kTraceCountMax = 16;
/// The mean number of probes per sample, at most. Slow samples need more rounds, so without a limit a congested link of
/// the lab would get ever more probes.
constexpr double kProbesPerSampleMax = 1000;

}  // namespace

void PropagationMeter::offer_join(SessionId session, Interval handshake, const HandshakeCopies& copies) {
  if (limiter_.try_take_sample()) start_sample({session, {handshake.end, handshake.end - handshake.begin}, copies});
}

void PropagationMeter::trace_late_join(SessionId session, Interval handshake, NodeId probed_filter) {
  if (traced_sessions_.size() >= kTraceCountMax ||
      std::ranges::any_of(samples_, [&](const auto& entry) { return entry.second.session == session; }))
    return;
  const Duration elapsed = context_.now - handshake.end;
  start_sample({.session = session,
                .timing = {.handshake_end = handshake.end,
                           .handshake_time = handshake.end - handshake.begin,
                           .first_probe = elapsed},
                .is_trace = true,
                .probed_filter = probed_filter,
                .next_offset = elapsed});
}

void PropagationMeter::cancel_trace(SessionId session) { std::erase(traced_sessions_, session); }

void PropagationMeter::start_sample(Sample sample) {
  const Flow flow = population_.get_flow(sample.session);
  sample.timing.class_index = sample.session.class_index;
  sample.timing.server = flow.server;
  sample.timing.tracker = context_.select_tracker(flow, Direction::kInbound);
  if (sample.is_trace) traced_sessions_.push_back(sample.session);
  rounds_.schedule(sample.timing.handshake_end + sample.next_offset, next_number_);
  samples_.emplace(next_number_++, std::move(sample));
}

void PropagationMeter::send_probes() {
  const double samples_per_second = context_.settings.checker.propagation_samples_per_second;
  limiter_.add_credit(context_.get_share(samples_per_second));
  probe_credit_ =
      std::min(probe_credit_ + context_.get_share(samples_per_second) * kProbesPerSampleMax, 2 * kProbesPerSampleMax);
  rounds_.run_due(context_.now, [&](uint32_t number) {
    Sample& sample = samples_.at(number);
    if (send_round(number, sample)) return;
    if (sample.is_trace) cancel_trace(sample.session);
    samples_.erase(number);
  });
}

bool PropagationMeter::send_round(uint32_t number, Sample& sample) {
  const Instant now = context_.now;
  if (sample.is_trace && std::ranges::count(traced_sessions_, sample.session) == 0) return false;
  const Session* session = population_.find_session(sample.session);
  if (session == nullptr || session->state == SessionState::kFree || session->state == SessionState::kDeparted ||
      now > sample.timing.handshake_end + get_timeout(sample)) {
    record_unfinished_sample(sample);
    return false;
  }
  if (now >= sample.established + kPropagationBound && !std::exchange(sample.is_deadline_probed, true)) {
    send_deadline_round(sample);
  }
  // Until the first filter has the session, the filters that come into use count too.
  if (sample.established == kNever) sample.pending_filters = context_.history->get_filters();
  sample.pending_filters &= context_.routes->used;
  if ((sample.pending_filters.any() || sample.established == kNever) &&
      now < sample.established + kPropagationTimeout) {
    probe_pending_filters(number, sample);
    return true;
  }
  if (!sample.is_deadline_probed) {
    rounds_.schedule(sample.established + kPropagationBound, number);
    return true;
  }
  for (const NodeId filter : context_.routes->filters) {
    if (!sample.pending_filters[filter]) continue;
    sample.timing.last_filter = std::max(sample.timing.last_filter, sample.next_offset);
    sample.timing.late_filters.emplace_back(filter, sample.next_offset);
  }
  record_sample(sample);
  return false;
}

Duration PropagationMeter::get_timeout(const Sample& sample) const {
  return std::max(kEstablishmentTimeout, population_.get_class(sample.session.class_index).join_timeout);
}

void PropagationMeter::finish_samples() {
  for (auto& [number, sample] : samples_) {
    if (!sample.is_trace) record_unfinished_sample(sample);
  }
  samples_.clear();
}

void PropagationMeter::record_unfinished_sample(Sample& sample) {
  const Duration wait = std::min(context_.now - sample.timing.handshake_end, get_timeout(sample));
  if ((sample.established != kNever && sample.pending_filters.none()) || wait <= kPropagationBound) return;
  if (sample.established == kNever) record_establishment_pause(sample, context_.now);
  sample.timing.last_filter = wait;
  record_sample(sample);
}

void PropagationMeter::record_establishment_pause(const Sample& sample, Instant end) {
  if (!context_.is_timeline || sample.is_trace) return;
  auto& longest_pause = context_.statistics.longest_establishment_pause;
  longest_pause = std::max(longest_pause, {end - last_establishment_, end - context_.site.timeline_begin.load()});
}

void PropagationMeter::probe_pending_filters(uint32_t number, Sample& sample) {
  // A probe stands for the time at which it was due. If this thread is late, that is still after the last probe that
  // failed, so lateness cannot inflate the result.
  const Duration elapsed = context_.now - sample.timing.handshake_end;
  const Duration offset = std::min(elapsed, sample.next_offset + context_.settings.batch_interval);
  sample.timing.send_lag = std::max(sample.timing.send_lag, elapsed - offset);
  const bool has_credit = probe_credit_ > 0;
  for (const NodeId filter : context_.routes->filters) {
    // A skipped round can only make the result longer.
    if (!sample.pending_filters[filter] || !has_credit) continue;
    --probe_credit_;
    PacketRecord record = population_.make_record(sample.session, Purpose::kPropagationProbe, filter);
    record.reference = static_cast<uint32_t>(offset / 1us);
    record.detail = number;
    population_.send_probe(record);
  }
  sample.next_offset = elapsed + elapsed / 16 + 1us;
  rounds_.schedule(sample.timing.handshake_end + sample.next_offset, number);
}

void PropagationMeter::send_deadline_round(const Sample& sample) {
  for (const NodeId filter : context_.routes->filters) {
    PacketRecord record = population_.make_record(sample.session, Purpose::kSessionProbe, filter);
    record.reference = context_.history->to_timestamp(sample.established);
    population_.send_probe(record);
  }
}

void PropagationMeter::handle_passed_probe(const PacketRecord& record, Instant arrival) {
  const auto found = samples_.find(record.detail);
  if (found == samples_.end() || !found->second.pending_filters[record.filter]) return;
  Sample& sample = found->second;
  sample.pending_filters.reset(record.filter);
  SlowJoin& timing = sample.timing;
  const Duration offset = std::chrono::microseconds(record.reference);
  if (sample.established == kNever) {
    timing.first_filter = offset;
    record_establishment_pause(sample, arrival);
    if (context_.is_timeline && !sample.is_trace) last_establishment_ = arrival;
  }
  sample.established = std::min(sample.established, arrival);
  timing.last_filter = std::max(timing.last_filter, offset);
  if (offset >= timing.first_filter.value_or(offset) + kLateFilterLag)
    timing.late_filters.emplace_back(record.filter, offset);
  timing.filter_delay = std::max(timing.filter_delay, arrival - record.sent);
  timing.receive_lag = std::max(timing.receive_lag, context_.now - arrival);
}

void PropagationMeter::record_sample(const Sample& sample) {
  const SlowJoin& timing = sample.timing;
  Statistics& statistics = context_.statistics;
  const Instant deadline = timing.handshake_end + kPropagationBound;
  if (sample.is_trace && context_.history->is_sent_to_stopped_node(
                             sample.probed_filter, {deadline, timing.handshake_end + timing.first_probe}))
    return;
  const Interval interval{timing.handshake_end, timing.handshake_end + timing.last_filter};
  const bool has_lost_copy = sample.copies.has_lost_copy(*context_.history);
  const bool is_disturbed = has_lost_copy || context_.history->is_establishment_disturbed(
                                                 interval, population_.get_join_limits(sample.session));
  if (!is_disturbed && timing.last_filter >= kSlowPropagation) statistics.add_slow_join(timing);
  if (sample.is_trace) return;
  if (timing.handshake_end < context_.site.timeline_begin.load()) {
    statistics.ramp_propagation.add(timing.last_filter);
    return;
  }
  if (timing.last_filter > kRepairTimeMin) ++statistics.counters[Counter::kRepairedSamples];
  if (has_lost_copy) {
    statistics.lost_copy_propagation.add(timing.last_filter);
  } else {
    (is_disturbed ? statistics.disturbed_propagation : statistics.propagation).add(timing.last_filter);
  }
}

}  // namespace seawall::lab
