#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

#include "base/huge_array.h"
#include "base/keyed_hash.h"
#include "base/time.h"

namespace seawall::filter {

/// A token bucket for each of many sources, in fixed memory that all workers share.
///
/// A new source replaces the one with the least debt in its line, so a flood of spoofed addresses does not erase a
/// heavy sender. Each slot is one self-contained word, so accesses are relaxed: a race loses one charge.
class SourceRateTable {
 public:
  using Microseconds = std::chrono::microseconds;

  /// Adds `cost` to the debt of `hash` unless that exceeds `tolerance`. Returns the debt before.
  Microseconds charge_source(uint64_t hash, Instant now, Microseconds cost, Microseconds tolerance) {
    const auto time = static_cast<uint64_t>(now.time_since_epoch() / Microseconds(1));
    const auto get_debt = [time](uint64_t word) {
      const Microseconds debt((word - time) & kTimeMask);
      return debt > kDebtMax || word == 0 ? Microseconds(0) : debt;
    };
    const uint64_t fingerprint = hash << kTimeBitCount;
    auto& line = lines_[reduce_to_range(hash, lines_.size())].slots;
    auto& slot = *std::ranges::min_element(line, {}, [&](const std::atomic<uint64_t>& candidate) {
      const uint64_t word = candidate.load(std::memory_order_relaxed);
      return (word & ~kTimeMask) == fingerprint ? Microseconds(-1) : get_debt(word);
    });
    const uint64_t word = slot.load(std::memory_order_relaxed);
    const Microseconds debt = (word & ~kTimeMask) == fingerprint ? get_debt(word) : Microseconds(0);
    if (debt <= tolerance) {
      slot.store(fingerprint | ((time + std::min(debt + cost, kDebtMax).count()) & kTimeMask),
                 std::memory_order_relaxed);
    }
    return debt;
  }

  void prefault_memory() const { lines_.prefault(); }

 private:
  static constexpr int kTimeBitCount = 40;
  static constexpr uint64_t kTimeMask = (uint64_t{1} << kTimeBitCount) - 1;
  /// The time wraps, so a larger debt is a time in the past.
  static constexpr Microseconds kDebtMax = std::chrono::seconds(20);

  struct alignas(64) Line {
    /// From the high bits: fingerprint (24), the microsecond until which the rate is spent (40).
    std::array<std::atomic<uint64_t>, 8> slots;
  };

  HugeArray<Line> lines_{32'768};
};

}  // namespace seawall::filter
