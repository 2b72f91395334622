#include "attacks/detector.h"

#include <ranges>

#include "base/address.h"
#include "rules/changes/overrides.h"

namespace seawall::attacks {
namespace {

/// Beside a large flood, one sample of a stray packet stands for more packets than a threshold.
constexpr double kSampleCountMin = 10;
/// Clients make about this many flows for each session at most, failed joins included.
constexpr double kFlowsPerSessionMax = 4;
/// A client sends about this many packets at most before it has a session.
constexpr double kPacketsPerSessionMax = 100;
/// A few legitimate flows that never become sessions, such as one-way streams, must stay below a threshold.
constexpr double kProvisionalWeight = 0.2;
/// While its prefix is attacked, a service needs this share of the packets for an event of its own.
constexpr double kProminentShare = 0.1;

double count_sessions(const std::string& target, const Measurement& measurement) {
  const std::optional<Breakdown>& counts = measurement.session_counts;
  return counts && counts->contains(target) ? counts->at(target) : 0;
}

double compute_hostile_rate(const std::string& target, const Traffic& traffic, const Measurement& measurement) {
  if (traffic.sample_count < kSampleCountMin) return 0;
  // A flood that began within the window counts at its rate in the second half, which saves its diversion up to 0.5 s.
  const double growth = std::clamp(2 * traffic.recent_packets / std::max(traffic.packets, 1.0), 1.0, 2.0);
  const double stopped_rate = growth * (traffic.stopped_packets + traffic.observed_packets);
  if (!measurement.session_counts) return stopped_rate;
  const double session_rate = count_sessions(target, measurement) / measurement.seconds;
  const double unexplained_flows = growth * traffic.admitted_flows - kFlowsPerSessionMax * session_rate;
  const double unexplained_packets = growth * traffic.provisional_packets - kPacketsPerSessionMax * session_rate;
  return stopped_rate + std::max({unexplained_flows, kProvisionalWeight * unexplained_packets, 0.0});
}

double compute_prefix_threshold(const std::string& name) {
  const Prefix prefix = parse_prefix(name);
  const int host_bit_count = prefix.address.is_ipv4() ? std::min(32 - prefix.length, 16) : 0;
  return AttackDetector::kPrefixThreshold + 0.25 * (1 << host_bit_count);
}

/// The attacks on a server's previous and next owner are separate events, so that neither sees the other's.
bool has_new_owner(const Event& event, const Measurement& measurement) {
  const auto service = measurement.report.services.find(event.target);
  return service != measurement.report.services.end() &&
         (service->second.server_name != event.server_name || service->second.tenant != event.tenant);
}

bool is_target_bypassed(const Event& event, const rules::Spec* spec) {
  if (spec == nullptr) return false;
  const Prefix target = event.parse_target_prefix();
  if (!event.is_on_prefix()) return find_mode(*spec, target.address) == rules::Mode::kBypass;
  const auto is_measured = [&](const rules::ServerMode& entry) {
    return entry.mode != rules::Mode::kBypass && target.contains(entry.address);
  };
  return find_prefix_mode(*spec, target) == rules::Mode::kBypass && std::ranges::none_of(spec->modes, is_measured);
}

void extend_series(Event& event, const Traffic& rates, const Measurement& measurement) {
  const auto to_amount = [&](double rate) -> uint64_t {
    return std::llround(std::max(rate, 0.0) * measurement.seconds);
  };
  const uint64_t measured_ms = to_amount(1000);
  event.series.add_point(
      {std::max<WallTime>(measurement.time - measured_ms, event.start_time),
       measured_ms,
       {to_amount(rates.packets - rates.stopped_packets), to_amount(rates.bytes - rates.stopped_bytes),
        to_amount(rates.stopped_packets), to_amount(rates.stopped_bytes)}});
}

void record_silence(Event& event, bool is_final) {
  event.packets_per_second = event.bits_per_second = event.stopped_per_second = 0;
  if (is_final) event.stage = Stage::kEnded;
}

}  // namespace

std::vector<Event> AttackDetector::add_measurement(const Measurement& measurement) {
  std::vector<Event> transitions;
  attacked_targets_.clear();
  std::map<std::string, double> previous_quiet_seconds = std::exchange(quiet_seconds_, {});
  for (Event& event : log_.list_events(&Event::is_active) | std::views::reverse) {
    ++event.revision;
    // The wall clock counts only as far as there may have been a gap in the measurements.
    const double counted_seconds = previous_quiet_seconds[event.id];
    const double wall_seconds = static_cast<double>(measurement.time - event.last_seen_time) / 1000;
    const double earlier_seconds =
        std::clamp(wall_seconds - measurement.seconds, counted_seconds, counted_seconds + measurement.gap_seconds_max);
    const bool is_bypassed = is_target_bypassed(event, measurement.spec);  // Its silence is no evidence.
    const double quiet_seconds = quiet_seconds_[event.id] =
        is_bypassed ? counted_seconds : earlier_seconds + measurement.seconds;
    // Two trackers that were cut off from each other may both have started an event. The older one continues.
    const bool has_ended = (!is_bypassed && earlier_seconds >= kQuietSeconds) ||
                           active_events_.contains(event.target) || has_new_owner(event, measurement);
    record_silence(event, has_ended || quiet_seconds >= kQuietSeconds);
    event.is_bypassed = is_bypassed && event.is_active();
    active_events_.emplace(has_ended ? event.id : event.target, event);
  }

  std::map<std::string, Services> attacked_services;
  for (const auto& [prefix, traffic] : measurement.report.prefixes) attacked_services[prefix];
  const auto get_rate = [](const ServiceTraffic& service) { return service.traffic.packets; };
  for (const auto* service : select_largest(measurement.report.services, SIZE_MAX, get_rate)) {
    const Traffic& traffic = service->second.traffic;
    if (compute_hostile_rate(service->first, traffic, measurement) < kServiceThreshold &&
        traffic.blocked_sources.empty())
      continue;
    attacked_services[service->second.prefix].push_back(service);
  }
  for (const auto& [prefix, services] : attacked_services) examine_prefix(prefix, services, measurement);

  for (auto& [target, event] : std::exchange(active_events_, {})) {
    if (event.is_active() && !event.is_bypassed && event.packets_per_second == 0) extend_series(event, {}, measurement);
    if (event.revision == 1 || !event.is_active()) transitions.push_back(event);
    log_.merge_event(std::move(event));
  }
  return transitions;
}

void AttackDetector::examine_prefix(const std::string& prefix, const Services& services,
                                    const Measurement& measurement) {
  const auto reported = measurement.report.prefixes.find(prefix);
  const Traffic whole = reported == measurement.report.prefixes.end() ? Traffic{} : reported->second;
  const double threshold = compute_prefix_threshold(prefix);
  Traffic remainder = whole;
  for (const auto* service : services) remainder.add_traffic(service->second.traffic, -1);
  const bool is_remainder_attacked = compute_hostile_rate(prefix, remainder, measurement) >= threshold;
  const bool is_spread = services.size() > kServiceEventsPerPrefixMax || is_remainder_attacked;

  const auto may_start_event = [&](const Traffic& traffic) {
    const auto is_on_service = [](const Event& event) { return !event.is_on_prefix(); };
    const auto is_in_prefix = [&](const Event& event) { return is_on_service(event) && event.prefix == prefix; };
    return (!is_spread || traffic.packets >= kProminentShare * whole.packets) &&
           count_active_events(is_in_prefix) < kServiceEventsPerPrefixMax &&
           count_active_events(is_on_service) < kActiveEventCountMax;
  };
  bool has_omitted_service = false;
  for (const auto* service : services) {
    if (active_events_.contains(service->first) || may_start_event(service->second.traffic)) {
      record_attack(service->first, service->second, measurement);
    } else {
      has_omitted_service = true;
    }
  }
  if ((is_spread || has_omitted_service) && whole.packets > 0 &&
      (active_events_.contains(prefix) || count_active_events(&Event::is_on_prefix) < kActiveEventCountMax)) {
    record_attack(prefix, {.prefix = prefix, .traffic = whole}, measurement);
  }
  const auto add_target = [&](const std::string& target) {
    const auto event = active_events_.find(active_events_.contains(target) ? target : prefix);
    attacked_targets_.push_back({parse_target_prefix(target), event == active_events_.end() ? "" : event->second.id});
  };
  if (is_remainder_attacked) add_target(prefix);
  for (const auto* service : services) add_target(service->first);
}

void AttackDetector::record_attack(const std::string& target, const ServiceTraffic& current,
                                   const Measurement& measurement) {
  Event& event = active_events_[target];
  if (event.id.empty()) {
    const WallTime start_time = measurement.time - 1000;
    event = {.id = make_event_id(start_time, target),
             .revision = 1,
             .target = target,
             .prefix = current.prefix,
             .server_name = current.server_name,
             .start_time = start_time,
             .strong_session_count = 0,
             .tenant = current.tenant};
  }
  const Traffic& rates = current.traffic;
  quiet_seconds_[event.id] = 0;
  event.stage = Stage::kStarted;
  event.is_bypassed = false;
  event.last_seen_time = std::max(event.last_seen_time, measurement.time);
  event.packets_per_second = rates.packets;
  event.bits_per_second = 8 * rates.bytes;
  event.stopped_per_second = rates.stopped_packets;
  event.peak_packets_per_second = std::max(event.peak_packets_per_second, event.packets_per_second);
  event.peak_bits_per_second = std::max(event.peak_bits_per_second, event.bits_per_second);
  event.totals.add_traffic(rates, measurement.seconds);
  event.totals.trim_breakdowns(rates);
  extend_series(event, rates, measurement);
  event.session_count += count_sessions(target, measurement);
  if (event.strong_session_count && measurement.strong_session_counts.contains(target)) {
    // A session that gains strong proof may have begun before the event.
    event.strong_session_count =
        std::min(*event.strong_session_count + measurement.strong_session_counts.at(target), event.session_count);
  }
}

size_t AttackDetector::count_active_events(const std::function<bool(const Event&)>& is_counted) const {
  return std::ranges::count_if(active_events_ | std::views::values, is_counted);
}

}  // namespace seawall::attacks
