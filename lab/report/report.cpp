#include "lab/report/report.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "lab/report/expectations.h"

namespace seawall::lab {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kReportFormatVersion = 2;

Json divide(double dividend, double divisor) { return divisor > 0 ? Json(dividend / divisor) : Json(); }

double to_milliseconds(Duration duration) { return std::round(to_seconds(duration) * 1e4) / 10; }

Json to_json(const Distribution& distribution) {
  const auto get = [&](double value) { return distribution.sample_count > 0 ? Json(value) : Json(); };
  return {{"p50", get(distribution.p50)},
          {"p99", get(distribution.p99)},
          {"max", distribution.max > 0 ? Json(distribution.max) : get(distribution.max)},
          {"samples", distribution.sample_count}};
}

Json divide_counts(uint64_t dividend, uint64_t divisor) {
  return divide(static_cast<double>(dividend), static_cast<double>(divisor));
}

Json to_json(const Delivery& delivery) {
  return {{"packets_sent", delivery.sent_count},
          {"packets_lost", delivery.lost_count},
          {"delivery_fraction", divide_counts(delivery.sent_count - delivery.lost_count, delivery.sent_count)},
          {"longest_gap_ms", delivery.sent_count > 0 ? Json(to_milliseconds(delivery.longest_gap)) : Json()}};
}

void add_classes(const Scenario& scenario, const TrafficResults& traffic, Json& report) {
  report["join_time_ms"] = to_json(traffic.all_classes.join_time_ms);
  report["handshake_session_fraction"] =
      divide_counts(traffic.all_classes.counts.joins.success_count, traffic.all_classes.counts.connected_count);
  report["before_session"] = to_json(traffic.all_classes.counts.before_session);
  report["in_session"] = to_json(traffic.all_classes.counts.in_session);
  report["classes"] = Json::object();
  for (size_t index = 0; const SessionClass& session_class : scenario.traffic.population.classes) {
    const ClassResults results = index < traffic.classes.size() ? traffic.classes[index++] : ClassResults{};
    const ClassCounts& counts = results.counts;
    report["classes"][session_class.name] = {
        {"join_attempts", counts.joins.attempt_count},
        {"uncounted_joins", counts.uncounted_join_count},
        {"connected_fraction", divide_counts(counts.connected_count, counts.joins.attempt_count)},
        {"join_success_fraction", divide_counts(counts.joins.success_count, counts.joins.attempt_count)},
        {"join_time_ms", to_json(results.join_time_ms)},
        {"before_session", to_json(counts.before_session)},
        {"in_session", to_json(counts.in_session)}};
  }
}

void add_checks(const Findings& findings, Json& report) {
  for (size_t index = 0; index < kPromiseCount; ++index) {
    const CheckResult& check = findings.checks.at(index);
    const std::string name = fmt::format("p{}", index + 1);
    report["violations"][name] = check.violation_count;
    report["checks"][name] = {{"samples", check.sample_count},
                              {"violations", check.violation_count},
                              {"overflow_losses", check.overflow_loss_count},
                              {"examples", check.examples}};
  }
  for (size_t index = 0; const char* name : {"failed_filter", "unreachable_holder", "no_holder", "loading_snapshot"}) {
    const ExcusedLosses& losses = findings.excused_losses.at(index++);
    report["accepted_limits"][name] = {{"packets", losses.packet_count}, {"probes", losses.probe_count}};
  }
  report["late_sessions"] = {{"count", findings.late_sessions.count},
                             {"excused_count", findings.late_sessions.excused_count}};
  report["expiry_sample_count"] = findings.expiry_sample_count;
  report["inconclusive_probe_count"] = findings.inconclusive_probe_count;
  report["undecided_checks"] = {{"count", findings.undecided.violation_count},
                                {"examples", findings.undecided.examples}};
}

void add_traffic(const TrafficResults& traffic, Json& report) {
  report.update({
      {"session_count", traffic.session_count},
      {"attack_pps", traffic.attack_pps},
      {"attack_gbit_per_second", traffic.attack_gbit_per_second},
      {"player_pps", traffic.player_pps},
      {"mirror_pps", traffic.mirror_pps},
      {"half_open_per_second", traffic.half_open_per_second},
      {"half_open_answered_per_second", traffic.half_open_answered_per_second},
      {"joins_per_second", traffic.joins_per_second},
      {"departures_per_second", traffic.departures_per_second},
      {"sessions_disconnected", traffic.sessions_disconnected},
      {"sessions_lapsed", traffic.sessions_lapsed},
      {"established_packets_dropped", traffic.established_packets_dropped},
      {"failover_packets_lost", traffic.failover_packets_lost},
      {"misrouted_packets_lost", traffic.misrouted_packets_lost},
      {"delivery_fraction", divide_counts(traffic.delivered_packet_count,
                                          traffic.delivered_packet_count + traffic.established_packets_dropped)},
      {"longest_gap_ms", to_json(traffic.all_classes.counts.in_session).at("longest_gap_ms")},
      {"establishment_pause_ms", traffic.establishment_pause_ms > 0 ? Json(traffic.establishment_pause_ms) : Json()},
      {"establishment_pause_end_seconds", traffic.establishment_pause_end_seconds},
      {"propagation_ms", to_json(traffic.propagation_ms)},
      {"disturbed_propagation_ms", to_json(traffic.disturbed_propagation_ms)},
      {"lost_copy_propagation_ms", to_json(traffic.lost_copy_propagation_ms)},
      {"repaired_sample_count", traffic.repaired_sample_count},
      {"ramp_propagation_ms", to_json(traffic.ramp_propagation_ms)},
      {"added_delay_ms", to_json(traffic.added_delay_ms)},
      {"challenge_count", traffic.challenge_count},
      {"filter_withdrawal_count", traffic.filter_withdrawal_count},
      {"lab_socket_drop_count", traffic.lab_socket_drop_count},
      {"lab_cpu_seconds", traffic.lab_cpu_seconds},
  });
  const JoinResults& joins = traffic.joins;
  for (const auto& [name, counts] : {std::pair{"targeted", joins.targeted},
                                     {"untargeted", joins.untargeted},
                                     {"targeted_tcp", joins.targeted_tcp},
                                     {"targeted_udp", joins.targeted_udp}}) {
    report["join_success_fraction"][name] = divide_counts(counts.success_count, counts.attempt_count);
    report["join_attempts"][name] = counts.attempt_count;
  }
}

void add_availability(const TrafficResults& traffic, Json& report) {
  Duration total{};
  Duration longest{};
  for (const Interval& period : traffic.loss_periods) {
    total += period.end - period.begin;
    longest = std::max(longest, period.end - period.begin);
  }
  const std::optional<FilterUse>& use = traffic.filter_use;
  report["loss_periods"] = {{"count", traffic.loss_periods.size()},
                            {"longest_ms", to_milliseconds(longest)},
                            {"total_ms", to_milliseconds(total)}};
  report["filters_in_use"] = {{"fraction_min", use ? Json(use->fraction_min) : Json()},
                              {"longest_shortage_ms", use ? Json(to_milliseconds(use->longest_shortage)) : Json()},
                              {"removal_count", use ? Json(use->removal_count) : Json()}};
}

/// Returns null if no node of `role` was measured.
Json find_rss_bytes_max(const RunRecord& record, Role role) {
  uint64_t result = 0;
  for (const NodeConfig& node : record.config.nodes) {
    const auto usage = record.usage.find(node.id);
    if (node.role == role && usage != record.usage.end()) result = std::max(result, usage->second.rss_bytes_max);
  }
  return result > 0 ? Json(result) : Json();
}

void add_costs(const RunRecord& record, Json& report) {
  const Sample first = record.samples.empty() ? Sample{} : record.samples.front();
  const Sample last = record.samples.empty() ? Sample{} : record.samples.back();
  const double sync_seconds = last.sync.seconds - first.sync.seconds;
  const double change_count = last.sync.change_count - first.sync.change_count;
  const double byte_count = last.sync.byte_count - first.sync.byte_count;
  const Json filter_rss_bytes_max = find_rss_bytes_max(record, Role::kFilter);
  const Json tracker_rss_bytes_max = find_rss_bytes_max(record, Role::kTracker);
  const std::vector<Duration>& stalls = record.traffic.stalls;
  const std::vector<double>& rejoins = record.observation.rejoin_seconds;
  report.update({
      {"ramp_seconds", record.ramp_seconds},
      {"timeline_seconds", to_seconds(last.time - first.time)},
      {"timeline_unix_seconds", record.timeline_unix_seconds},
      {"changes_per_second", divide(change_count, sync_seconds)},
      {"sync_bytes_per_change", divide(byte_count, change_count)},
      {"rejoin_count", rejoins.size()},
      {"rejoin_seconds_max", rejoins.empty() ? Json() : Json(std::ranges::max(rejoins))},
      {"node_rss_bytes_max", std::max(filter_rss_bytes_max, tracker_rss_bytes_max)},
      {"filter_rss_bytes_max", filter_rss_bytes_max},
      {"tracker_rss_bytes_max", tracker_rss_bytes_max},
      {"filter_packets_per_cpu_second", divide(static_cast<double>(record.traffic.filter_packet_count),
                                               last.filter_cpu_seconds - first.filter_cpu_seconds)},
      {"tracker_packets_per_cpu_second", divide(static_cast<double>(record.traffic.tracker_packet_count),
                                                last.tracker_cpu_seconds - first.tracker_cpu_seconds)},
      {"machine_stall_count", stalls.size()},
      {"machine_stall_ms_max", stalls.empty() ? 0 : to_milliseconds(std::ranges::max(stalls))},
      {"is_cpu_stall_detection_active", record.is_cpu_stall_detection_active},
      {"build_count", record.observation.builds.size()},
      {"primary_change_count", record.observation.primary_change_count},
      {"rule_pushes",
       {{"accepted", record.pushes.accepted_count},
        {"refused", record.pushes.refused_count},
        {"unconfirmed", record.pushes.unconfirmed_count},
        {"seconds_max", record.pushes.accepted_count > 0 ? Json(record.pushes.seconds_max) : Json()}}},
  });
}

Json build_timeline(const std::vector<Sample>& samples) {
  Json rows = Json::array();
  for (size_t index = 1; index < samples.size(); ++index) {
    Json row = {{"seconds", to_seconds(samples[index].time - samples[0].time)}};
    row.update(measure_interval(samples[index - 1], samples[index]));
    rows.push_back(std::move(row));
  }
  return rows;
}

bool is_in_window(const Window& window, double seconds) {
  return seconds > to_seconds(window.start) && seconds <= to_seconds(window.start + window.duration);
}

Json summarize_buckets(const Window& window, const std::vector<Sample>& samples, Buckets Progress::* member) {
  Buckets buckets;
  for (const Sample& sample : samples) {
    if (!is_in_window(window, to_seconds(sample.time - samples[0].time))) continue;
    std::ranges::copy(sample.progress.*member, std::back_inserter(buckets));
  }
  return to_json(compute_distribution(std::move(buckets)));
}

/// Returns the distributions, and the minimum, mean and maximum of each series, over the rows that end inside `window`.
Json summarize_window(const Window& window, const std::vector<Sample>& samples, const Json& timeline) {
  Json summary = {{"propagation_ms", summarize_buckets(window, samples, &Progress::propagation)},
                  {"disturbed_propagation_ms", summarize_buckets(window, samples, &Progress::disturbed_propagation)},
                  {"lost_copy_propagation_ms", summarize_buckets(window, samples, &Progress::lost_copy_propagation)},
                  {"added_delay_ms", summarize_buckets(window, samples, &Progress::added_delay)}};
  const Json columns = measure_interval({}, {.time = Instant(Duration(1))});
  for (const auto& column : columns.items()) {
    std::vector<double> values;
    for (const Json& row : timeline) {
      const Json& value = row.at(column.key());
      if (is_in_window(window, row.at("seconds")) && value.is_number()) values.push_back(value);
    }
    summary[column.key()] = {
        {"min", values.empty() ? Json() : Json(std::ranges::min(values))},
        {"mean", divide(std::reduce(values.begin(), values.end()), static_cast<double>(values.size()))},
        {"max", values.empty() ? Json() : Json(std::ranges::max(values))}};
  }
  return summary;
}

void add_history(const Scenario& scenario, const RunRecord& record, Json& report) {
  const Instant start = record.samples.empty() ? Instant::max() : record.samples[0].time;
  Json timeline = build_timeline(record.samples);
  report["windows"] = {{"all", summarize_window({.duration = kForever}, record.samples, timeline)}};
  for (const Window& window : scenario.windows)
    report["windows"][window.name] = summarize_window(window, record.samples, timeline);

  std::vector<Period> periods = record.log.periods;
  std::erase_if(periods, [&](const Period& period) { return period.start < start; });
  std::ranges::sort(periods, {}, &Period::start);
  for (const auto& type : kFaultTypeNames) {
    report["fault_counts"][std::string(type.name)] = std::ranges::count(periods, type.name, &Period::kind);
  }
  report["actions"] = report["events"] = Json::array();
  for (const Period& period : periods) {
    report["actions"].push_back({{"start_seconds", to_seconds(period.start - start)},
                                 {"end_seconds", to_seconds(period.end - start)},
                                 {"kind", period.kind},
                                 {"description", period.description}});
  }
  for (const Event& event : record.log.events) {
    if (event.time < start) continue;
    report["events"].push_back({{"seconds", to_seconds(event.time - start)},
                                {"kind", format_enum(event.kind, kEventKindNames)},
                                {"subject", event.subject}});
  }
  report["timeline"] = std::move(timeline);
}

Json describe_slow_joins(const Scenario& scenario, const RunRecord& record) {
  const auto get_name = [&](NodeId id) {
    const auto node = std::ranges::find(record.config.nodes, id, &NodeConfig::id);
    return node == record.config.nodes.end() ? "none" : node->name;
  };
  const std::vector<SessionClass>& classes = scenario.traffic.population.classes;  // Without the lab's own class.
  Json joins = Json::array();
  for (const SlowJoin& join : record.traffic.slow_joins) {
    Json late_filters = Json::object();
    for (const auto& [filter, offset] : join.late_filters) late_filters[get_name(filter)] = to_milliseconds(offset);
    joins.push_back(
        {{"seconds", record.samples.empty() ? Json() : Json(to_seconds(join.handshake_end - record.samples[0].time))},
         {"class", join.class_index < classes.size() ? Json(classes[join.class_index].name) : Json()},
         {"server", join.server},
         {"handshake_ms", to_milliseconds(join.handshake_time)},
         {"tracker", get_name(join.tracker)},
         {"first_probe_ms", to_milliseconds(join.first_probe)},
         {"first_filter_ms", join.first_filter ? Json(to_milliseconds(*join.first_filter)) : Json()},
         {"last_filter_ms", to_milliseconds(join.last_filter)},
         {"late_filters", late_filters},
         {"filter_delay_ms", to_milliseconds(join.filter_delay)},
         {"lab_send_lag_ms", to_milliseconds(join.send_lag)},
         {"lab_receive_lag_ms", to_milliseconds(join.receive_lag)}});
  }
  return joins;
}

Json describe_nodes(const RunRecord& record) {
  Json nodes = Json::array();
  for (const auto& [id, observation] : record.observation.nodes) {
    Json& node = nodes.emplace_back(observation.status);
    if (const auto usage = record.usage.find(id); usage != record.usage.end()) {
      node.update({{"cpu_seconds", usage->second.cpu_seconds}, {"rss_bytes_max", usage->second.rss_bytes_max}});
    }
  }
  return nodes;
}

/// A violation or a failure outweighs an invalid run; a missed expectation does not, since the load may be its cause.
void evaluate_run(const Scenario& scenario, const RunRecord& record, Json& report) {
  std::vector<std::string> unmet;
  for (const Expectation& expectation : scenario.expectations) {
    const std::optional<std::string> problem = check_expectation(expectation, report);
    if (problem && !record.samples.empty()) unmet.push_back(*problem);
  }
  std::vector<std::string> invalid_reasons = record.traffic.invalid_reasons;
  std::ranges::copy(record.log.invalid_reasons, std::back_inserter(invalid_reasons));
  const bool has_failed = record.traffic.findings.count_violations() > 0 || !record.log.failures.empty() ||
                          (!unmet.empty() && invalid_reasons.empty());
  report.update({{"passed", !has_failed && invalid_reasons.empty()},
                 {"outcome", has_failed                ? "failed"
                             : invalid_reasons.empty() ? "passed"
                                                       : "invalid"},
                 {"failures", record.log.failures},
                 {"unmet_expectations", unmet},
                 {"invalid_reasons", invalid_reasons}});
}

}  // namespace

Json build_report(const Scenario& scenario, const RunRecord& record) {
  const auto count_nodes = [&](Role role) { return std::ranges::count(record.config.nodes, role, &NodeConfig::role); };
  Json report = {{"format_version", kReportFormatVersion},
                 {"scenario", scenario.name},
                 {"seed", scenario.traffic.seed},
                 {"scale", scenario.scale},
                 {"passed", false},
                 {"outcome", ""},
                 {"failures", Json::array()},
                 {"unmet_expectations", Json::array()},
                 {"invalid_reasons", Json::array()},
                 {"filter_count", count_nodes(Role::kFilter)},
                 {"tracker_count", count_nodes(Role::kTracker)},
                 {"is_batched", record.config.use_offloads}};
  add_checks(record.traffic.findings, report);
  add_traffic(record.traffic, report);
  add_availability(record.traffic, report);
  add_classes(scenario, record.traffic, report);
  add_costs(record, report);
  add_history(scenario, record, report);
  report["slow_joins"] = describe_slow_joins(scenario, record);
  report["nodes"] = describe_nodes(record);
  evaluate_run(scenario, record, report);
  return report;
}

void validate_expectations(const Scenario& scenario) { build_report(scenario, {}); }

}  // namespace seawall::lab
