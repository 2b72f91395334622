#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

#include "filter/limits/token_bucket.h"

namespace seawall::filter {

/// Makes part of a bucket's debt drain more slowly. A token that costs `factor` times as much then still counts as one
/// towards the tolerances, which separate the ranks by only a few tokens. Accesses are relaxed: after a race, one token
/// counts in full.
class DebtDiscount {
 public:
  static constexpr uint32_t kFactorMax = 16;

  /// Returns the part of the bucket's debt that does not count towards its tolerances.
  BucketTime get_discount(BucketTime now) const {
    const BucketTime word = word_.load(std::memory_order_relaxed);
    if (word <= now) [[likely]] {
      return 0;
    }
    return word - now - (word - now) / (word % kFactorMax + 1);
  }

  /// The caller adds `cost` times `factor` to the bucket's debt.
  void add_token(BucketTime now, BucketTime cost, uint32_t factor) {
    const BucketTime end = std::max(word_.load(std::memory_order_relaxed), now) + cost * factor;
    word_.store(end - end % kFactorMax + factor - 1, std::memory_order_relaxed);
  }

  /// Removes slow tokens that count as up to `cost` towards the tolerances. Returns by how much the discount fell,
  /// which the caller refunds in addition to `cost`.
  BucketTime remove_tokens(BucketTime now, BucketTime cost) {
    BucketTime word = word_.load(std::memory_order_relaxed);
    if (word <= now) return 0;
    const BucketTime factor = word % kFactorMax + 1;
    const BucketTime duration = std::min(cost * factor, word - now) / kFactorMax * kFactorMax;
    if (!word_.compare_exchange_strong(word, word - duration, std::memory_order_relaxed)) return 0;
    return duration - duration / factor;
  }

  void reset() { word_.store(0, std::memory_order_relaxed); }

 private:
  std::atomic<BucketTime> word_;  ///< When the slow tokens are paid for. The lowest bits are `factor` - 1.
};

/// This filter's share of one budget. Zeroed memory is full.
struct RankedBucket {
  TokenBucket total;
  DebtDiscount discount;
  /// A sixteenth of the rate for each rank after the first, used when better ranks have taken the rest. Its tokens
  /// count towards `total` too.
  std::array<TokenBucket, 4> reserves;

  BucketTime get_debt(BucketTime now) const { return total.get_debt(now) - discount.get_discount(now); }
  void spend_until(BucketTime time) { total.spend_until(time); }
  void reset() {
    total.reset();
    discount.reset();
  }
};

}  // namespace seawall::filter
