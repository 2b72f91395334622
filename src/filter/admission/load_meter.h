#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/time.h"
#include "filter/admission/rank.h"

namespace seawall::filter {

/// Measures offered load in one word that all workers share: a count that halves every half second.
///
/// The count saturates, so a flood soon only reads it. Accesses are relaxed, and a race loses one increment.
class LoadMeter {
 public:
  /// The increment for one packet of the whole site.
  static constexpr uint32_t kUnit = 16;

  static uint32_t to_epoch(Instant now) {
    return static_cast<uint32_t>(now.time_since_epoch() / std::chrono::milliseconds(500)) & kEpochMask;
  }

  uint32_t get_count(uint32_t epoch) const {
    const uint32_t word = word_.load(std::memory_order_relaxed);
    // Another worker may have read the clock later, in the next epoch.
    const uint32_t age = std::clamp((epoch + 1 - word) & kEpochMask, 1U, 32U) - 1;
    return word >> kEpochBitCount >> age;
  }

  /// Returns the level before `increment` is added: 0 if the count is below `credit`, else 1, and 2 and 3 from an
  /// excess of about 85 and 680 units per second.
  LoadLevel add_load(uint32_t increment, uint32_t epoch, uint32_t credit = 0) {
    const uint32_t count = get_count(epoch);
    if (count >= kCountMax) return kLoadLevelMax;
    credit = std::min(credit, kCountMax / 4);  // A saturated count keeps the highest level when it halves.
    word_.store((count + std::min(increment, kCountMax)) << kEpochBitCount | epoch, std::memory_order_relaxed);
    return int{count >= credit} + int{count >= credit + 64 * kUnit} + int{count >= credit + 512 * kUnit};
  }

  /// Returns false only if the load is below `rate` packets per second.
  bool may_exceed(uint32_t rate, uint32_t epoch) const {
    return get_count(epoch) >= std::min(rate, kCountMax / kUnit) * kUnit / 2;
  }

  /// Returns the peak count of a steady load of `rate` packets per second, at most half of the saturated count.
  static uint32_t to_peak_count(uint32_t rate) { return std::min(rate, kCountMax / kUnit / 2) * kUnit; }

  void reset() { word_.store(0, std::memory_order_relaxed); }

 private:
  static constexpr int kEpochBitCount = 14;
  static constexpr uint32_t kEpochMask = (1U << kEpochBitCount) - 1;
  static constexpr uint32_t kCountMax = 4096 * kUnit;

  std::atomic<uint32_t> word_;
};

/// Hysteresis for a threshold on a LoadMeter, whose count under a steady load starts each epoch at half of its peak.
/// Zeroed memory is inactive. Accesses are relaxed, and a race shortens the hold by one epoch.
class ThresholdLatch {
 public:
  /// Returns whether `is_reached` was true in `epoch` or in the previous epoch.
  bool update_state(bool is_reached, uint32_t epoch) {
    const auto end_epoch = static_cast<uint16_t>(epoch + 2);
    const uint16_t stored_epoch = end_epoch_.load(std::memory_order_relaxed);
    if (is_reached && stored_epoch != end_epoch) end_epoch_.store(end_epoch, std::memory_order_relaxed);
    return is_reached || stored_epoch == end_epoch || stored_epoch == end_epoch - 1;
  }

 private:
  std::atomic<uint16_t> end_epoch_;
};

}  // namespace seawall::filter
