#pragma once

#include <algorithm>
#include <vector>

#include "base/time.h"

namespace seawall::lab {

/// The end of an interval that is still open. Margins can be added to it without overflow.
inline constexpr Instant kNever = Instant(Duration::max() / 2);

/// A closed interval on the checker's clock.
struct Interval {
  Instant begin;
  Instant end = kNever;

  bool overlaps(const Interval& other) const { return begin <= other.end && other.begin <= end; }
  bool contains(const Interval& other) const { return begin <= other.begin && other.end <= end; }
  Interval widen(Duration margin) const { return {begin - margin, end + margin}; }
};

/// Returns `intervals` in order of time, with those that are at most `gap_max` apart joined.
inline std::vector<Interval> merge_intervals(std::vector<Interval> intervals, Duration gap_max = {}) {
  std::ranges::sort(intervals, {}, &Interval::begin);
  std::vector<Interval> merged;
  for (const Interval& interval : intervals) {
    if (merged.empty() || interval.begin > merged.back().end + gap_max) merged.push_back(interval);
    merged.back().end = std::max(merged.back().end, interval.end);
  }
  return merged;
}

/// The intervals during which one condition held, in order of time.
class IntervalSet {
 public:
  bool is_open() const { return !intervals_.empty() && intervals_.back().end == kNever; }
  /// Records that the condition has the value `holds` from `time` on.
  void set(bool holds, Instant time) {
    if (holds == is_open()) return;
    if (holds) {
      intervals_.push_back({time});
    } else {
      intervals_.back().end = time;
    }
  }
  void add(const Interval& interval) { intervals_.push_back(interval); }

  bool overlaps(const Interval& other) const {
    return std::ranges::any_of(intervals_, [&](const Interval& interval) { return interval.overlaps(other); });
  }
  bool contains(const Interval& other) const {
    return std::ranges::any_of(intervals_, [&](const Interval& interval) { return interval.contains(other); });
  }
  /// Returns the last interval that began at or before `time`, or null.
  const Interval* find_latest(Instant time) const {
    const auto next = std::ranges::upper_bound(intervals_, time, {}, &Interval::begin);
    return next == intervals_.begin() ? nullptr : &*std::prev(next);
  }
  /// Returns the beginning of the first interval that ends at or after `time`, or kNever.
  Instant find_next_begin(Instant time) const {
    const auto next = std::ranges::lower_bound(intervals_, time, {}, &Interval::end);
    return next == intervals_.end() ? kNever : next->begin;
  }
  const std::vector<Interval>& get_intervals() const { return intervals_; }

 private:
  std::vector<Interval> intervals_;
};

}  // namespace seawall::lab
