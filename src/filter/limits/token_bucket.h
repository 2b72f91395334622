#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/time.h"

namespace seawall::filter {

/// Bucket time, in sixteenths of a nanosecond, so that the cost of one token is exact enough at any rate.
using BucketTime = int64_t;
inline constexpr BucketTime kBucketSecond = 16'000'000'000;

inline BucketTime to_bucket_time(Instant now) { return now.time_since_epoch().count() * 16; }

/// Returns the time in which `token_count` tokens accrue when `sharer_count` filters divide `rate`, which is not 0.
inline BucketTime compute_cost(uint64_t rate, uint64_t sharer_count, uint64_t token_count = 1) {
  return static_cast<BucketTime>(static_cast<double>(token_count * sharer_count) * kBucketSecond /
                                 static_cast<double>(rate)) +
         1;
}

/// A rate limit in one word that all workers share: the generic cell rate algorithm.
///
/// The word is the time until which the rate is already spent; its distance from now is the debt. A refusal only
/// reads it, so a flood causes no more writes than the rate admits. The word guards no other data, so every access is
/// relaxed. Zeroed memory is a full bucket.
class TokenBucket {
 public:
  BucketTime get_debt(BucketTime now) const {
    return std::max<BucketTime>(spent_until_.load(std::memory_order_relaxed) - now, 0);
  }

  /// Adds `cost` to the debt unless that exceeds `tolerance`. Returns whether it did.
  bool try_take(BucketTime now, BucketTime cost, BucketTime tolerance) {
    BucketTime spent_until = spent_until_.load(std::memory_order_relaxed);
    do {
      if (spent_until - now > tolerance) return false;
    } while (
        !spent_until_.compare_exchange_weak(spent_until, std::max(spent_until, now) + cost, std::memory_order_relaxed));
    return true;
  }

  void take(BucketTime now, BucketTime cost) { try_take(now, cost, INT64_MAX); }
  /// Raises the debt so that it lasts at least until `time`.
  void spend_until(BucketTime time) {
    if (spent_until_.load(std::memory_order_relaxed) < time) take(time, 0);
  }
  void refund(BucketTime cost) { spent_until_.fetch_sub(cost, std::memory_order_relaxed); }
  void reset() { spent_until_.store(0, std::memory_order_relaxed); }

 private:
  std::atomic<BucketTime> spent_until_;
};

}  // namespace seawall::filter
