#pragma once

#include <algorithm>
#include <cstdint>

#include "base/huge_array.h"
#include "filter/pair_cache.h"
#include "filter/token_bucket.h"

namespace seawall::filter {

/// Limits the later fragments from unknown addresses that no first fragment follows. All workers share it.
///
/// By default, Linux keeps about 1,680 of them for up to 60 s, and then discards the fragments of sessions too. The
/// filters together pass about 900 per server address in that time.
class UnrelatedFragmentLimiter {
 public:
  struct Context {
    uint32_t server_index;
    uint64_t pair_hash;  ///< An AddressIndex::hash_pair.
    uint32_t filters_in_use;
    BucketTime now;
    FlowCache::Time cache_time;
  };

  bool has_token(const Context& context) const { return get_bucket(context).get_debt(context.now) <= kBurst; }

  void take_token(const Context& context) {
    get_bucket(context).take(context.now, compute_cost(kFragmentsPerSecond, context.filters_in_use));
    const uint32_t count = token_counts_.find_value(context.pair_hash, context.cache_time).value_or(0);
    token_counts_.insert_pair(context.pair_hash, context.cache_time, std::min(count + 1, PairCache::kValueLimit - 1));
  }

  /// Call it when a first fragment passes, so that reordered fragments of new clients are not limited.
  void refund_tokens(const Context& context) {
    const uint32_t count = token_counts_.find_value(context.pair_hash, context.cache_time).value_or(0);
    if (count == 0) return;
    token_counts_.insert_pair(context.pair_hash, context.cache_time, 0);
    get_bucket(context).refund(compute_cost(kFragmentsPerSecond, context.filters_in_use, count));
  }

  void prefault_memory() const {
    buckets_.prefault();
    token_counts_.prefault_memory();
  }

 private:
  static constexpr uint32_t kFragmentsPerSecond = 10;
  static constexpr BucketTime kBurst = 30 * kBucketSecond;
  static constexpr size_t kBucketCount = size_t{1} << 18;

  TokenBucket& get_bucket(const Context& context) const { return buckets_[context.server_index % kBucketCount]; }

  HugeArray<TokenBucket> buckets_{kBucketCount};
  /// The tokens that each address pair has taken since its last first fragment.
  PairCache token_counts_{size_t{1} << 14, FlowCache::kRetryAgeMax};
};

}  // namespace seawall::filter
