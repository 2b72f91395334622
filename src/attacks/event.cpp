#include "attacks/event.h"

#include <absl/time/time.h>
#include <fmt/format.h>
#include <xxhash.h>

#include "base/error.h"

namespace seawall::attacks {
namespace {

using nlohmann::json;

constexpr int kEventFormatVersion = 1;
/// The end of the year 9999.
constexpr WallTime kWallTimeMax = 253'402'300'799'999;
/// An address with a smaller share may have been repeated by chance.
constexpr double kAddressShareMin = 0.001;

template <typename AnyEvent, typename Visit>
void visit_fields(AnyEvent& event, Visit visit) {
  visit("id", event.id);
  visit("revision", event.revision);
  visit("target", event.target);
  visit("prefix", event.prefix);
  visit("server_name", event.server_name);
  visit("stage", event.stage);
  visit("notified_stage", event.notified_stage);
  visit("start_time", event.start_time);
  visit("last_seen_time", event.last_seen_time);
  visit("packets_per_second", event.packets_per_second);
  visit("bits_per_second", event.bits_per_second);
  visit("stopped_per_second", event.stopped_per_second);
  visit("peak_packets_per_second", event.peak_packets_per_second);
  visit("peak_bits_per_second", event.peak_bits_per_second);
  visit("session_count", event.session_count);
  visit("totals", event.totals);
}

std::string format_time(const char* format, WallTime time) {
  return absl::FormatTime(format, absl::FromUnixMillis(time), absl::UTCTimeZone());
}

json describe_breakdown(Breakdown breakdown, double packet_count, double share_min = 0) {
  // Stored and copied events have rounded amounts, and must give the same rows as the collector's own.
  for (auto& [name, amount] : breakdown) amount = std::round(amount);
  json rows = json::array();
  for (const auto* row : select_largest(breakdown, Traffic::kRowCountMax)) {
    const double share = row->second / std::max(std::round(packet_count), 1.0);
    if (share < share_min) break;
    rows.push_back(
        {{"name", row->first}, {"packets", std::llround(row->second)}, {"share", std::round(share * 1e4) / 1e4}});
  }
  return rows;
}

json describe_vectors(const Traffic& totals) {
  return describe_breakdown(totals.vectors, totals.packets, kVectorShareMin);
}

}  // namespace

void to_json(json& encoded, const Event& event) {
  encoded["format_version"] = kEventFormatVersion;
  visit_fields(event, [&](const char* name, const auto& value) { encoded[name] = value; });
  if (event.strong_session_count) encoded["strong_session_count"] = *event.strong_session_count;
  if (!event.tenant.empty()) encoded["tenant"] = event.tenant;
  if (event.is_bypassed) encoded["is_bypassed"] = true;
  if (!event.series.points.empty()) encoded["series"] = event.series;
}

void from_json(const json& encoded, Event& event) {
  if (const json& version = encoded.at("format_version"); version != kEventFormatVersion) {
    throw Error("the attack event has format_version {}, and this build reads {}", version.dump(), kEventFormatVersion);
  }
  visit_fields(event, [&](const char* name, auto& value) {
    const json& field = encoded.at(name);
    // The library converts any number to an integer, which is undefined outside the integer's range.
    if (field.is_number_float() && !std::is_same_v<decltype(value), double&>) {
      throw Error("the attack event has an invalid {}", name);
    }
    field.get_to(value);
  });
  if (encoded.contains("strong_session_count"))
    event.strong_session_count = encoded["strong_session_count"].get<double>();
  event.tenant = encoded.value("tenant", "");
  event.is_bypassed = encoded.value("is_bypassed", false);
  event.series = encoded.value("series", EventSeries{});
  // The id becomes a file name.
  if (event.id.empty() || event.id.find_first_not_of("0123456789abcdef-") != std::string::npos) {
    throw Error("the attack event has an invalid id");
  }
  if (event.stage == Stage::kNone || std::max(event.stage, event.notified_stage) > Stage::kEnded) {
    throw Error("the attack event has an invalid stage or notified_stage");
  }
  for (const WallTime time : {event.start_time, event.last_seen_time}) {
    if (time < 0 || time > kWallTimeMax) throw Error("the attack event has the invalid time {}", time);
  }
  parse_prefix(event.prefix);
  event.parse_target_prefix();
}

Prefix parse_target_prefix(std::string_view target) { return parse_prefix(target.substr(0, target.find(' '))); }

Prefix Event::parse_target_prefix() const { return attacks::parse_target_prefix(target); }

std::string make_event_id(WallTime start_time, std::string_view target) {
  return fmt::format("{}-{:08x}", format_time("%Y%m%d-%H%M%S", start_time),
                     XXH3_64bits_withSeed(target.data(), target.size(), start_time) >> 32);
}

json describe_event(const Event& event) {
  constexpr const char* kTimeFormat = "%Y-%m-%dT%H:%M:%SZ";
  const Traffic& totals = event.totals;
  json description{{"id", event.id},
                   {"kind", event.is_on_prefix() ? "prefix" : "service"},
                   {"target", event.target},
                   {"prefix", event.prefix},
                   {"server_name", event.server_name},
                   {"tenant", event.tenant.empty() ? json() : json(event.tenant)},
                   {"is_active", event.is_active()},
                   {"is_bypassed", event.is_bypassed},
                   {"start", format_time(kTimeFormat, event.start_time)},
                   {"end", event.is_active() ? json() : json(format_time(kTimeFormat, event.last_seen_time))},
                   {"duration_seconds", (event.last_seen_time - event.start_time + 500) / 1000},
                   {"packets_per_second", std::llround(event.packets_per_second)},
                   {"bits_per_second", std::llround(event.bits_per_second)},
                   {"stopped_per_second", std::llround(event.stopped_per_second)},
                   {"peak_packets_per_second", std::llround(event.peak_packets_per_second)},
                   {"peak_bits_per_second", std::llround(event.peak_bits_per_second)},
                   {"packets", std::llround(totals.packets)},
                   {"bytes", std::llround(totals.bytes)},
                   {"stopped_packets", std::llround(totals.stopped_packets)},
                   {"forwarded_packets", std::llround(std::round(totals.packets) - std::round(totals.stopped_packets))},
                   {"observed_packets", std::llround(totals.observed_packets)},
                   {"vectors", describe_vectors(totals)},
                   {"top_sources", describe_breakdown(totals.sources, totals.packets, kAddressShareMin)},
                   {"top_destinations", describe_breakdown(totals.destinations, totals.packets, kAddressShareMin)},
                   {"blocked_sources", describe_breakdown(totals.blocked_sources, totals.packets)},
                   {"stop_reasons", describe_breakdown(totals.stop_reasons, totals.packets)},
                   {"joins",
                    {{"admitted_flows", std::llround(totals.admitted_flows)},
                     {"priority_flows", std::llround(totals.priority_flows)},
                     {"refused_flows", std::llround(totals.refused_flows)},
                     {"new_sessions", std::llround(event.session_count)}}}};
  if (event.strong_session_count) description["joins"]["strong_sessions"] = std::llround(*event.strong_session_count);
  return description;
}

json describe_events(const std::vector<Event>& events) {
  json descriptions = json::array();
  for (const Event& event : events) descriptions.push_back(describe_event(event));
  return descriptions;
}

std::string summarize_event(const Event& event) {
  std::vector<std::string> vectors;
  for (const json& vector : describe_vectors(event.totals)) vectors.push_back(vector.at("name"));
  std::string blocked;
  for (const auto* row : select_largest(event.totals.blocked_sources, 3))
    blocked += (blocked.empty() ? "; blocked " : ", ") + row->first;
  return fmt::format("attack {} on {} {}: {}, peak {} packets/s and {} bit/s, {:.0f}% stopped{}", event.id,
                     event.target, event.is_active() ? "started" : "ended", fmt::join(vectors, " + "),
                     format_quantity(event.peak_packets_per_second), format_quantity(event.peak_bits_per_second),
                     100 * event.totals.stopped_packets / std::max(event.totals.packets, 1.0), blocked);
}

std::string format_quantity(double value) {
  for (const auto& [unit, suffix] : {std::pair{1e12, "T"}, {1e9, "G"}, {1e6, "M"}, {1e3, "k"}}) {
    if (value >= unit) return fmt::format("{:.1f}{}", value / unit, suffix);
  }
  return fmt::format("{:.0f}", value);
}

}  // namespace seawall::attacks
