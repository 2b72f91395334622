#include "attacks/series.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/error.h"
#include "rules/formats/syntax.h"

namespace seawall::attacks {
namespace {

using nlohmann::json;

constexpr uint32_t kStepSecondsMax = 1U << 30;
/// The end of the year 9999, in milliseconds.
constexpr uint64_t kTimeMax = 253'402'300'799'999;

json describe_volume(const Volume& volume) {
  return {{"forwarded_packets", volume.forwarded_packets},
          {"forwarded_bytes", volume.forwarded_bytes},
          {"dropped_packets", volume.dropped_packets},
          {"dropped_bytes", volume.dropped_bytes}};
}

uint64_t read_unsigned(const json& value, uint64_t maximum = UINT64_MAX) {
  if (!value.is_number_integer() || value < 0 || value.get<uint64_t>() > maximum) {
    throw Error("the series of the attack event has a value that is no integer from 0 to {}", maximum);
  }
  return value;
}

}  // namespace

Volume& Volume::operator+=(const Volume& other) {
  forwarded_packets += other.forwarded_packets;
  forwarded_bytes += other.forwarded_bytes;
  dropped_packets += other.dropped_packets;
  dropped_bytes += other.dropped_bytes;
  return *this;
}

void EventSeries::add_point(const SeriesPoint& point) {
  constexpr int64_t kJitterMs = 500;  // Measurements are about a second apart.
  if (!points.empty() && point.time < points.back().time + int64_t{step_seconds} * 1000 - kJitterMs) {
    points.back().measured_ms += point.measured_ms;
    points.back().volume += point.volume;
    return;
  }
  points.push_back(point);
  if (points.size() <= kPointCountMax || step_seconds >= kStepSecondsMax) return;
  step_seconds *= 2;
  for (const SeriesPoint& earlier : std::exchange(points, {})) add_point(earlier);
}

void to_json(json& encoded, const EventSeries& series) {
  encoded = {{"step_seconds", series.step_seconds}, {"points", json::array()}};
  for (const auto& [time, measured_ms, volume] : series.points) {
    encoded["points"].push_back({time, measured_ms, volume.forwarded_packets, volume.forwarded_bytes,
                                 volume.dropped_packets, volume.dropped_bytes});
  }
}

void from_json(const json& encoded, EventSeries& series) {
  series = {static_cast<uint32_t>(std::max<uint64_t>(read_unsigned(encoded.at("step_seconds"), kStepSecondsMax), 1))};
  for (const json& point : encoded.at("points")) {
    series.points.push_back({static_cast<int64_t>(read_unsigned(point.at(0), kTimeMax)),
                             read_unsigned(point.at(1)),
                             {read_unsigned(point.at(2)), read_unsigned(point.at(3)), read_unsigned(point.at(4)),
                              read_unsigned(point.at(5))}});
  }
}

json describe_series(uint32_t step_seconds, const std::vector<SeriesPoint>& points) {
  json descriptions = json::array();
  Volume totals;
  for (const SeriesPoint& point : points) {
    json& description = descriptions.emplace_back(describe_volume(point.volume));
    description["time"] = rules::format_utc_time(point.time / 1000);
    description["seconds"] = static_cast<double>(point.measured_ms) / 1000;
    totals += point.volume;
  }
  return {{"step_seconds", step_seconds}, {"points", std::move(descriptions)}, {"totals", describe_volume(totals)}};
}

}  // namespace seawall::attacks
