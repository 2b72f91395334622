#pragma once

#include <cstdint>
#include <utility>

#include "base/time.h"

namespace seawall::filter {

/// Decides by how many filters each budget is divided, and since when this one has had its share, so that no two
/// filters spend the same tokens.
class BudgetDivisor {
 public:
  /// Returns the value for BatchContext::filters_in_use. Call it for every batch, empty ones included.
  uint32_t update_divisor(Instant now, uint32_t filters_in_use) {
    if (std::exchange(reported_count_, filters_in_use) != filters_in_use) change_time_ = now;
    if (reported_count_ > divisor_ || now - change_time_ >= kShareGrowthDelay) divisor_ = reported_count_;
    return divisor_;
  }

  /// Returns the value for BatchContext::share_start. Call it for every batch too.
  Instant update_share_start(Instant now, bool is_in_use) {
    if (now > last_use_time_ + kShareGrowthDelay) share_start_ = now;
    if (is_in_use) last_use_time_ = now;
    return share_start_;
  }

 private:
  /// A filter that has left may have spent its share this far ahead.
  static constexpr std::chrono::seconds kShareGrowthDelay{1};

  uint32_t divisor_ = 1;
  uint32_t reported_count_ = 0;
  Instant change_time_;
  Instant last_use_time_ = Instant::min();
  Instant share_start_;
};

}  // namespace seawall::filter
