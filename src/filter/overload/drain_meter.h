#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"

namespace seawall::filter {

/// Measures how fast a worker drains one backlog, from the age of the oldest queued packet after each read.
///
/// The drain ratio is the span of arrival times that the worker has read, divided by the time that this took. Below 1
/// the backlog grows. The higher ratio of the last two windows counts, because one stall lowers only one of them.
class DrainMeter {
 public:
  /// As long as the interval between the bursts of a sender, or between the time slices of a worker.
  static constexpr Duration kWindowDuration = std::chrono::milliseconds(8);
  static constexpr double kRatioMin = 1.0 / 32;

  DrainMeter() = default;
  DrainMeter(Instant now, Duration backlog_age) : window_start_(now), window_start_age_(backlog_age) {}

  void record_read(Instant now, Duration backlog_age) {
    const Duration elapsed = now - window_start_;
    if (elapsed < kWindowDuration) return;
    const double growth = std::chrono::duration<double>(backlog_age - window_start_age_) / elapsed;
    ratios_ = {ratios_[1], std::clamp(1 - growth, kRatioMin, 1.0)};
    window_start_ = now;
    window_start_age_ = backlog_age;
  }

  /// Returns a value from kRatioMin to 1.
  double get_ratio() const { return std::ranges::max(ratios_); }

 private:
  Instant window_start_;
  Duration window_start_age_{};
  std::array<double, 2> ratios_{1, 1};
};

}  // namespace seawall::filter
