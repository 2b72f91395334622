#include "lab/traffic/results/summary.h"

#include <fmt/core.h>

#include "lab/traffic/model/pacing.h"

namespace seawall::lab {
namespace {

constexpr double kAchievedFractionMin = 0.95;
constexpr int64_t kRatePeriodSeconds = 5;

double divide_count(uint64_t count, double divisor) { return divisor > 0 ? static_cast<double>(count) / divisor : 0; }

/// Returns for how many seconds of the timeline any phase that `is_selected` accepts was active.
template <typename Predicate>
double measure_attack_seconds(const TrafficSettings& settings, Duration duration, const Predicate& is_selected) {
  constexpr Duration kResolution = std::chrono::milliseconds(1);
  Duration total{};
  for (Duration time{}; time < duration; time += kResolution) {
    for (size_t index = 0; index + 1 < settings.attacks.size(); ++index) {
      if (!is_selected(index) || !settings.attacks[index].schedule.is_active(time)) continue;
      total += kResolution;
      break;
    }
  }
  return to_seconds(total);
}

void set_rates(const TrafficSettings& settings, const AttackPlan& attacks, const Statistics& statistics,
               Duration duration, TrafficResults& results) {
  const auto get_rate = [&](Counter counter, double seconds) {
    return divide_count(statistics.get_timeline_count(counter), seconds);
  };
  const double attack_seconds = measure_attack_seconds(settings, duration, [](size_t) { return true; });
  const double half_open_seconds =
      measure_attack_seconds(settings, duration, [&](size_t index) { return attacks.get_traits(index).is_half_open; });
  results.attack_pps = get_rate(Counter::kAttackSent, attack_seconds);
  results.attack_gbit_per_second = get_rate(Counter::kAttackBytes, attack_seconds) * 8e-9;
  results.half_open_per_second = get_rate(Counter::kHalfOpenSent, half_open_seconds);
  results.half_open_answered_per_second = get_rate(Counter::kHalfOpenAnswered, half_open_seconds);
  results.player_pps = get_rate(Counter::kPlayerSent, to_seconds(duration));
  results.mirror_pps = get_rate(Counter::kTrackerPackets, to_seconds(duration));
  results.joins_per_second = get_rate(Counter::kJoinsStarted, to_seconds(duration));
  results.departures_per_second = get_rate(Counter::kDepartures, to_seconds(duration));
  results.filter_packet_count = statistics.get_timeline_count(Counter::kFilterPackets);
  results.tracker_packet_count = statistics.get_timeline_count(Counter::kTrackerPackets);
}

/// Returns 0 if no session was late. Most late sessions are no sample of the propagation, or belong to the ramp.
Duration find_longest_late_wait(const Statistics& statistics) {
  const LateSessions& late = statistics.findings.late_sessions;
  if (late.count == 0 || statistics.slow_joins.empty()) return late.longest_wait;
  return std::max(late.longest_wait, statistics.slow_joins.front().last_filter);
}

void set_player_results(const Statistics& statistics, TrafficResults& results) {
  const Counters& counters = statistics.counters;
  results.sessions_disconnected = counters[Counter::kSessionsDisconnected];
  results.sessions_lapsed = counters[Counter::kSessionsLapsed];
  results.established_packets_dropped = counters[Counter::kPlayerDropped];
  results.failover_packets_lost = counters[Counter::kPlayerFailoverLost];
  results.misrouted_packets_lost = counters[Counter::kPlayerMisrouted];
  results.delivered_packet_count = counters[Counter::kPlayerDelivered];
  results.establishment_pause_ms = to_seconds(statistics.longest_establishment_pause.first) * 1000;
  results.establishment_pause_end_seconds = to_seconds(statistics.longest_establishment_pause.second);
  results.propagation_ms = statistics.propagation.get_distribution();
  results.propagation_ms.max =
      std::max(results.propagation_ms.max, to_seconds(find_longest_late_wait(statistics)) * 1000);
  results.disturbed_propagation_ms = statistics.disturbed_propagation.get_distribution();
  results.lost_copy_propagation_ms = statistics.lost_copy_propagation.get_distribution();
  results.repaired_sample_count = counters[Counter::kRepairedSamples];
  results.ramp_propagation_ms = statistics.ramp_propagation.get_distribution();
  results.slow_joins = statistics.slow_joins;
  results.added_delay_ms = statistics.added_delay.get_distribution();
  results.loss_periods = statistics.loss_periods;
  results.joins = statistics.joins;
  ClassStatistics total;
  for (const ClassStatistics& entry : statistics.classes) {
    results.classes.push_back(entry.get_results());
    total.merge(entry);
  }
  results.all_classes = total.get_results();
  results.challenge_count = counters[Counter::kChallenges];
}

/// Returns the first second of a period in which the lab gave up too much of its load, which a long run's mean hides.
std::optional<int64_t> find_underloaded_period(const Statistics& statistics, unsigned thread_count) {
  const auto& times = statistics.skipped_times;
  for (auto first = times.begin(); first != times.end(); ++first) {
    Duration skipped_time{};
    for (auto entry = first; entry != times.lower_bound(first->first + kRatePeriodSeconds); ++entry)
      skipped_time += entry->second;
    if (to_seconds(skipped_time) > (1 - kAchievedFractionMin) * kRatePeriodSeconds * thread_count) return first->first;
  }
  return std::nullopt;
}

std::vector<std::string> list_invalid_reasons(const TrafficSettings& settings, const Statistics& statistics,
                                              Duration duration) {
  std::vector<std::string> reasons;
  const auto require_rate = [&](const std::string& name, uint64_t achieved, double requested) {
    // Each thread may still owe a fraction of an item.
    if (static_cast<double>(achieved + settings.thread_count) >= kAchievedFractionMin * requested) return;
    reasons.push_back(fmt::format("the lab reached only {:.1f}% of the requested {}; give it more threads or cores",
                                  100 * divide_count(achieved, requested), name));
  };
  const Counters& counters = statistics.counters;
  require_rate("player rates", counters[Counter::kPacedNanoseconds],
               static_cast<double>(duration.count()) * settings.thread_count);
  require_rate("joins", counters[Counter::kJoinsStarted], static_cast<double>(counters[Counter::kJoinsRequested]));
  for (size_t index = 0; index + 1 < settings.attacks.size(); ++index) {
    const AttackPhase& phase = settings.attacks[index];
    if (statistics.attack_flow_counts[index] == 0)
      reasons.push_back(fmt::format("attack phase {} sent no packet", index + 1));
    require_rate(
        fmt::format("rate of attack phase {}", index + 1), statistics.attack_flow_counts[index],
        phase.packets_per_second / phase.packets_per_flow * to_seconds(phase.schedule.get_active_time(duration)));
  }
  if (const std::optional<int64_t> second = find_underloaded_period(statistics, settings.thread_count)) {
    reasons.push_back(
        fmt::format("the lab sent under 95% of its load in the {} s from {} s; give it more threads or cores",
                    kRatePeriodSeconds, *second));
  }
  for (size_t index = 0; index < statistics.impaired_copy_counts.size(); ++index) {
    if (statistics.impaired_copy_counts[index] == 0)
      reasons.push_back(fmt::format("mirror impairment {} applied to no packet", index + 1));
  }
  if (counters[Counter::kUnattributedLost] > 0) {
    reasons.push_back(
        fmt::format("{} packets were lost while the lab's own sockets overflowed; raise net.core.rmem_max",
                    counters[Counter::kUnattributedLost]));
  }
  if (const CheckResult& undecided = statistics.findings.undecided; undecided.violation_count > 0) {
    reasons.push_back(
        fmt::format("{} checks failed within 1 s of a machine stall, such as \"{}\"; repeat the run on a quiet machine",
                    undecided.violation_count, undecided.examples.front()));
  }
  for (size_t index = 0; index < kPromiseCount; ++index) {
    const CheckResult& check = statistics.findings.checks[index];
    if (check.sample_count + check.violation_count > 0) continue;
    reasons.push_back(fmt::format("the check of P{} had no samples", index + 1));
  }
  return reasons;
}

}  // namespace

TrafficResults summarize_run(const TrafficSettings& settings, const AttackPlan& attacks, const Statistics& statistics,
                             Duration duration) {
  TrafficResults results{statistics.findings, list_invalid_reasons(settings, statistics, duration)};
  set_rates(settings, attacks, statistics, duration, results);
  set_player_results(statistics, results);
  results.lab_socket_drop_count =
      statistics.counters[Counter::kSocketDrops] + statistics.counters[Counter::kSendFailures];
  results.lab_cpu_seconds = to_seconds(statistics.cpu_time);
  return results;
}

}  // namespace seawall::lab
