#include "lab/report/text.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace seawall::lab {
namespace {

using Json = nlohmann::ordered_json;

std::string format_number(const Json& value) { return value.is_number() ? format_quantity(value.get<double>()) : "-"; }

std::string format_percentage(const Json& fraction) {
  if (!fraction.is_number()) return "-";
  // Rounded down, so that only a complete success reads 100%.
  return fmt::format("{:g}%", std::floor(fraction.get<double>() * 1e5) / 1e3);
}

std::string format_time(const Json& milliseconds) {
  return milliseconds.is_number() ? format_milliseconds(milliseconds.get<double>()) : "-";
}

std::string format_seconds(const Json& seconds) {
  return seconds.is_number() ? format_milliseconds(seconds.get<double>() * 1000) : "-";
}

std::string format_distribution(const Json& distribution) {
  if (distribution.at("max").is_null()) return "no sample";
  return fmt::format("p50 {}, p99 {}, max {}", format_time(distribution.at("p50")), format_time(distribution.at("p99")),
                     format_time(distribution.at("max")));
}

std::string format_early_delivery(const Json& delivery) {
  return fmt::format("{} of {} packets delivered, longest gap {}", format_percentage(delivery.at("delivery_fraction")),
                     format_number(delivery.at("packets_sent")), format_time(delivery.at("longest_gap_ms")));
}

std::string format_class(const std::string& name, const Json& results) {
  return fmt::format("{}: of {} joins, {} connected and {} succeeded; without a session, {}", name,
                     format_number(results.at("join_attempts")), format_percentage(results.at("connected_fraction")),
                     format_percentage(results.at("join_success_fraction")),
                     format_early_delivery(results.at("before_session")));
}

std::string format_slow_join(const Json& join) {
  const auto get = [&](const char* key) { return format_time(join.at(key)); };
  std::string late_filters;
  for (const auto& filter : join.at("late_filters").items())
    late_filters += (late_filters.empty() ? " (late: " : ", ") + filter.key();
  return fmt::format("at {} through {}: first filter after {}, last after {}{}; the lab sent {} and received {} late",
                     format_seconds(join.at("seconds")), join.at("tracker").get<std::string>(), get("first_filter_ms"),
                     get("last_filter_ms"), late_filters.empty() ? "" : late_filters + ")", get("lab_send_lag_ms"),
                     get("lab_receive_lag_ms"));
}

/// Returns every loss that is no violation.
std::vector<std::string> list_excused_losses(const Json& report) {
  std::vector<std::string> texts;
  for (const auto& [key, cause] : {std::pair{"failed_filter", "on the way to a failed filter"},
                                   {"unreachable_holder", "at filters that could reach no holder of the session"},
                                   {"no_holder", "without a surviving holder or filter"},
                                   {"loading_snapshot", "while filters that had been cut off loaded a snapshot"}}) {
    const Json& losses = report.at("accepted_limits").at(key);
    if (losses.at("packets") == 0 && losses.at("probes") == 0) continue;
    texts.push_back(fmt::format("{} packets and {} probes lost {}", format_number(losses.at("packets")),
                                format_number(losses.at("probes")), cause));
  }
  if (const Json& count = report.at("misrouted_packets_lost"); count > 0) {
    texts.push_back(
        fmt::format("{} packets lost because the lab sent them after a route change", format_number(count)));
  }
  if (const Json& count = report.at("inconclusive_probe_count"); count > 0) {
    texts.push_back(fmt::format("{} probes were sent after a route change, or belonged to no session and were shed",
                                format_number(count)));
  }
  return texts;
}

/// Returns the figures that a run without faults, pressure or violations does not have.
std::vector<std::pair<std::string, std::string>> format_disturbances(const Json& report) {
  std::vector<std::pair<std::string, std::string>> figures;
  if (const Json& periods = report.at("loss_periods"); periods.at("count") > 0) {
    figures.emplace_back("loss periods",
                         fmt::format("{}, the longest {}, in all {}", format_number(periods.at("count")),
                                     format_time(periods.at("longest_ms")), format_time(periods.at("total_ms"))));
  }
  if (const Json& use = report.at("filters_in_use"); use.at("removal_count") > 0) {
    figures.emplace_back(
        "routes", fmt::format("{} removals of a filter; at least {} of the filters were in use",
                              format_number(use.at("removal_count")), format_percentage(use.at("fraction_min"))));
  }
  if (const Json& late = report.at("late_sessions"); late.at("count") > 0 || late.at("excused_count") > 0) {
    figures.emplace_back("late joins",
                         fmt::format("{} without an excuse, {} during a fault or pressure",
                                     format_number(late.at("count")), format_number(late.at("excused_count"))));
  }
  for (const auto& [key, cause] : {std::pair{"disturbed_propagation_ms", "during a fault or pressure"},
                                   {"lost_copy_propagation_ms", "after a lost mirror copy"}}) {
    if (report.at(key).at("samples") == 0) continue;
    figures.emplace_back("propagation", fmt::format("{}: {}", cause, format_distribution(report.at(key))));
  }
  return figures;
}

std::string format_checks(const Json& report) {
  std::vector<std::string> parts;
  for (const auto& [name, check] : report.at("checks").items()) {
    parts.push_back(fmt::format("{} {}/{}", absl::AsciiStrToUpper(name), check.at("violations").dump(),
                                format_number(check.at("samples"))));
    if (check.at("overflow_losses") > 0)
      parts.back() += fmt::format(" ({} at overflowing queues)", check.at("overflow_losses").dump());
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace

std::string format_quantity(double value) {
  std::string_view prefix;
  for (const std::string_view next : {"k", "M", "G", "T"}) {
    if (std::abs(value) < 999.5) break;
    value /= 1000;
    prefix = next;
  }
  return fmt::format("{:.3g}{}", value, prefix);
}

std::string format_milliseconds(double milliseconds) {
  if (std::abs(milliseconds) < 999.5) return fmt::format("{:.3g} ms", milliseconds);
  return fmt::format("{:g} s", std::round(milliseconds / 10) / 100);
}

std::string format_progress(const Json& row) {
  const auto get = [&](const char* key) { return format_number(row.at(key)); };
  return fmt::format("sessions {:>5} | attack {:>5} pps | players {:>5} pps | filters ready {} | violations {}",
                     get("session_count"), get("attack_pps"), get("player_pps"), get("ready_filter_count"),
                     get("violation_count"));
}

std::string format_outcome(const Json& report) {
  return absl::AsciiStrToUpper(report.at("outcome").get<std::string>());
}

std::vector<std::pair<std::string, std::string>> format_figures(const Json& report) {
  const auto get = [&](const char* key) { return format_number(report.at(key)); };
  const Json& joins = report.at("join_success_fraction");
  std::vector<std::pair<std::string, std::string>> figures = {
      {"load", fmt::format("{} sessions, {} attack pps, {} player pps, {} changes/s", get("session_count"),
                           get("attack_pps"), get("player_pps"), get("changes_per_second"))},
      {"players", fmt::format("{} disconnected, {} packets dropped, {} delivered, longest gap {}",
                              get("sessions_disconnected"), get("established_packets_dropped"),
                              format_percentage(report.at("in_session").at("delivery_fraction")),
                              format_time(report.at("longest_gap_ms")))},
      {"joins", fmt::format("{} at attacked servers, {} at the others", format_percentage(joins.at("targeted")),
                            format_percentage(joins.at("untargeted")))},
      {"time to join", format_distribution(report.at("join_time_ms"))},
      {"no session", format_early_delivery(report.at("before_session"))},
      {"propagation", format_distribution(report.at("propagation_ms"))},
      {"added delay", format_distribution(report.at("added_delay_ms"))},
      {"nodes", fmt::format("{} rejoins, slowest {}; {} packets per filter CPU-second", get("rejoin_count"),
                            format_seconds(report.at("rejoin_seconds_max")), get("filter_packets_per_cpu_second"))},
      {"peak memory",
       fmt::format("{}B in a filter, {}B in a tracker", get("filter_rss_bytes_max"), get("tracker_rss_bytes_max"))},
      {"violations", format_checks(report) + " samples"},
  };
  for (size_t index = 0; const std::string& text : list_excused_losses(report)) {
    figures.emplace(figures.begin() + static_cast<ptrdiff_t>(index++), "excused", text);
  }
  for (const auto& [name, results] : report.at("classes").items()) {
    const bool has_failed_join = results.at("join_attempts") > 0 && results.at("join_success_fraction") < 1;
    if (has_failed_join || results.at("before_session").at("packets_lost") > 0)
      figures.emplace_back("class", format_class(name, results));
  }
  std::ranges::move(format_disturbances(report), std::back_inserter(figures));
  if (report.at("machine_stall_count") > 0) {
    figures.emplace_back("machine",
                         fmt::format("{} stalls of a CPU or of the router, up to {}", get("machine_stall_count"),
                                     format_time(report.at("machine_stall_ms_max"))));
  }
  if (report.at("is_cpu_stall_detection_active") == false) {
    figures.emplace_back("machine", "stalls of a CPU were not detected, because SCHED_FIFO was refused");
  }
  if (const Json& slow_joins = report.at("slow_joins"); !slow_joins.empty()) {
    figures.emplace_back("slowest join", format_slow_join(slow_joins.front()));
  }
  return figures;
}

std::vector<std::string> list_problems(const Json& report) {
  std::vector<std::string> problems;
  const auto add_all = [&](const std::string& label, const Json& texts) {
    for (const Json& text : texts) problems.push_back(fmt::format("{}: {}", label, text.get<std::string>()));
  };
  for (const auto& [name, check] : report.at("checks").items())
    add_all(absl::AsciiStrToUpper(name), check.at("examples"));
  add_all("failure", report.at("failures"));
  add_all("unmet", report.at("unmet_expectations"));
  add_all("invalid", report.at("invalid_reasons"));
  return problems;
}

std::string format_verdict(const Json& report) {
  std::string text = fmt::format("\n{}: {} (seed {})\n", format_outcome(report),
                                 report.at("scenario").get<std::string>(), report.at("seed").dump());
  if (!report.at("timeline").empty()) {
    for (const auto& [label, figures] : format_figures(report)) text += fmt::format("  {:<12} {}\n", label, figures);
  }
  for (const std::string& problem : list_problems(report)) text += fmt::format("  {}\n", problem);
  return text;
}

}  // namespace seawall::lab
