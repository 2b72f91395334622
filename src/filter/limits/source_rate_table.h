#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

#include "base/branchless.h"
#include "base/huge_array.h"
#include "base/keyed_hash.h"
#include "base/prefetch.h"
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
  [[gnu::always_inline]] Microseconds charge_source(uint64_t hash, Instant now, Microseconds cost,
                                                    Microseconds tolerance) {
    const auto time = static_cast<uint64_t>(now.time_since_epoch() / Microseconds(1));
    const auto get_debt = [time](uint64_t word) {
      const uint64_t debt = (word - time) & kTimeMask;
      return debt & -to_opaque_count((debt <= kDebtMax) & (word != 0));
    };
    const uint64_t fingerprint = hash << kTimeBitCount;
    auto& slots = lines_[reduce_to_range(hash, lines_.size())].slots;
    // Without branches, because spoofed sources make every comparison unpredictable. The source's own slot ranks first.
    uint64_t best_rank = UINT64_MAX;
#pragma GCC unroll 4
    for (size_t index = 0; index < kSlotCount; ++index) {
      const uint64_t word = slots[index].load(std::memory_order_relaxed);
      best_rank = std::min(
          best_rank,
          (to_opaque_count((word ^ fingerprint) > kTimeMask) * kOtherSource + get_debt(word)) * kSlotCount + index);
    }
    const uint64_t best_debt = best_rank / kSlotCount;
    const Microseconds debt(best_debt < kOtherSource ? best_debt : 0);
    if (debt <= tolerance) {
      slots[best_rank % kSlotCount].store(
          fingerprint | ((time + std::min<uint64_t>((debt + cost).count(), kDebtMax)) & kTimeMask),
          std::memory_order_relaxed);
    }
    return debt;
  }

  void prefetch_source(uint64_t hash) const { prefetch_memory(&lines_[reduce_to_range(hash, lines_.size())]); }
  void prefault_memory() const { lines_.prefault(); }

 private:
  static constexpr int kTimeBitCount = 40;
  static constexpr uint64_t kTimeMask = (uint64_t{1} << kTimeBitCount) - 1;
  /// The time wraps, so a larger debt is a time in the past.
  static constexpr uint64_t kDebtMax = Microseconds(std::chrono::seconds(20)).count();
  static constexpr uint64_t kOtherSource = kDebtMax + 1;
  static constexpr size_t kSlotCount = 4;

  struct alignas(32) Line {
    /// From the high bits: fingerprint (24), the microsecond until which the rate is spent (40).
    std::array<std::atomic<uint64_t>, kSlotCount> slots;
  };

  HugeArray<Line> lines_{65'536};
};

}  // namespace seawall::filter
