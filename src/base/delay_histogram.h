#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/time.h"

namespace seawall {

/// The distribution of one kind of delay since the process started.
struct DelayHistogram {
  /// The inclusive upper bounds of all buckets but the last.
  static constexpr std::array<std::chrono::milliseconds::rep, 8> kBoundsMilliseconds{2, 5, 10, 25, 50, 100, 250, 1000};

  void record_delay(Duration delay) {
    const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(delay).count();
    ++counts[std::ranges::lower_bound(kBoundsMilliseconds, milliseconds) - kBoundsMilliseconds.begin()];
    sum += delay;
    max = std::max(max, delay);
  }

  void merge(const DelayHistogram& other) {
    for (size_t index = 0; index < counts.size(); ++index) counts[index] += other.counts[index];
    sum += other.sum;
    max = std::max(max, other.max);
  }

  std::array<uint64_t, kBoundsMilliseconds.size() + 1> counts{};
  /// Not a Duration, which overlapping delays could overflow in a long-running process.
  std::chrono::duration<double> sum{};
  Duration max{};
};

}  // namespace seawall
