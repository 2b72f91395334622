#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace seawall::filter {

/// Bounds one class of packets to a rate, with max-min fairness among their targets.
///
/// A packet is selected with the probability fair count / its target's count, so a target below the fair count loses
/// none. The fair count adapts until the class has its rate.
class FairSelector {
 public:
  /// `count_max` is the count at which a target's counter saturates.
  FairSelector(uint64_t seed, uint32_t count_max)
      : random_state_(seed), saturated_count_min_(count_max / 2), fair_count_max_(estimate_count(count_max) * kOne) {}

  /// `sample_period` says that only one in so many of the target's packets is offered.
  bool select_packet(uint32_t target_count, uint32_t sample_period = 1) {
    random_bits_ += 0x9e37'79b9'7f4a'7c15;
    const bool is_selected = (random_bits_ >> 48) * estimate_count(target_count) < fair_count_ * sample_period;
    selected_count_ += static_cast<size_t>(is_selected);
    return is_selected;
  }

  bool selects_less_than_one_in(uint32_t period, uint32_t target_count) const {
    return fair_count_ * period < estimate_count(target_count) * kOne;
  }

  /// Call it before each batch.
  void adapt_to_rate(uint32_t packets_per_second, Instant now) {
    random_bits_ = random_state_ = random_state_ * 6364136223846793005 + 1442695040888963407;
    const std::chrono::duration<double> elapsed = now - window_start_;
    if (elapsed < kWindowDuration && selected_count_ < kSelectedCountMax) return;
    const double ratio = elapsed.count() * packets_per_second / static_cast<double>(selected_count_ + 1);
    const auto fair_count = static_cast<uint64_t>(static_cast<double>(fair_count_) * std::clamp(ratio, 1.0 / 32, 2.0));
    const bool is_new_overload = elapsed >= std::chrono::seconds(1);
    fair_count_ = is_new_overload ? fair_count_max_ : std::clamp(fair_count, kOne / 256, fair_count_max_);
    window_start_ = now;
    selected_count_ = 0;
  }

 private:
  static constexpr uint64_t kOne = 1 << 16;
  static constexpr std::chrono::milliseconds kWindowDuration{2};
  /// Ends a window early, so that a new flood is soon bounded.
  static constexpr size_t kSelectedCountMax = 2048;
  static constexpr uint64_t kSaturationFactor = 64;

  /// A saturated counter, also one that has just been halved, understates its flood. The fair count would then fall
  /// by the same factor, below the counts of unflooded targets.
  uint64_t estimate_count(uint32_t count) const {
    return count < saturated_count_min_ ? count : std::min<uint64_t>(count * kSaturationFactor, UINT32_MAX);
  }

  uint64_t random_state_;
  uint64_t random_bits_ = 0;
  uint32_t saturated_count_min_;
  uint64_t fair_count_max_;
  uint64_t fair_count_ = fair_count_max_;  ///< In units of kOne.
  Instant window_start_;
  size_t selected_count_ = 0;
};

}  // namespace seawall::filter
