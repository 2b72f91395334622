#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <vector>

namespace seawall::attacks {

/// Packets, and the bytes of their IP packets. Dropped ones include those that were challenged or answered.
struct Volume {
  uint64_t forwarded_packets = 0;
  uint64_t forwarded_bytes = 0;
  uint64_t dropped_packets = 0;
  uint64_t dropped_bytes = 0;

  Volume& operator+=(const Volume& other);
  bool operator==(const Volume&) const = default;
};

/// The traffic of one step of a series. A step without any measurement has no point.
struct SeriesPoint {
  int64_t time = 0;          ///< Its start, in milliseconds since 1970.
  uint64_t measured_ms = 0;  ///< The part of the step that `volume` covers.
  Volume volume;

  bool operator==(const SeriesPoint&) const = default;
};

/// An attack's traffic over time. The step doubles whenever there are too many points.
struct EventSeries {
  static constexpr size_t kPointCountMax = 120;

  uint32_t step_seconds = 1;
  std::vector<SeriesPoint> points;

  /// Appends `point`, or adds it to the last one if it starts within that one's step.
  void add_point(const SeriesPoint& point);
  bool operator==(const EventSeries&) const = default;
};

// The form inside a stored event. from_json throws an Error or a JSON exception.
void to_json(nlohmann::json& encoded, const EventSeries& series);
void from_json(const nlohmann::json& encoded, EventSeries& series);

/// Returns the form that the admin API shows: `step_seconds`, `points` and their `totals`.
nlohmann::json describe_series(uint32_t step_seconds, const std::vector<SeriesPoint>& points);

}  // namespace seawall::attacks
