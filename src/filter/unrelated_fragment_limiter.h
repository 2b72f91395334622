#pragma once

#include <algorithm>
#include <cstdint>

#include "base/address.h"
#include "base/huge_array.h"
#include "base/keyed_hash.h"
#include "filter/pair_cache.h"
#include "filter/token_bucket.h"

namespace seawall::filter {

/// Limits the later fragments from unknown addresses that no first fragment follows. All workers share it.
///
/// By default, Linux keeps about 1,680 of them for up to 60 s, and then discards the fragments of sessions too. The
/// filters together pass about 900 per server address in that time.
class UnrelatedFragmentLimiter {
 public:
  explicit UnrelatedFragmentLimiter(const KeyedHash& hash) : hash_(hash) {}

  bool has_token(const Address& server, BucketTime now) const { return get_bucket(server).get_debt(now) <= kBurst; }

  /// Each fragment costs `filters_in_use` tokens. `pair_hash` is an AddressIndex::hash_pair.
  void take_tokens(const Address& server, uint64_t pair_hash, uint32_t filters_in_use, BucketTime now,
                   FlowCache::Time cache_time) {
    get_bucket(server).take(now, filters_in_use * kTokenCost);
    const uint32_t count = token_counts_.find_value(pair_hash, cache_time).value_or(0);
    token_counts_.insert_pair(pair_hash, cache_time, std::min(count + filters_in_use, PairCache::kValueLimit - 1));
  }

  /// Call it when a first fragment passes any filter, so that the fragments of new clients are not limited.
  void refund_tokens(const Address& server, uint64_t pair_hash, FlowCache::Time cache_time) {
    if (const uint32_t count = clear_token_count(pair_hash, cache_time)) get_bucket(server).refund(count * kTokenCost);
  }

  /// Returns the number of tokens that the pair has taken, and excludes them from later refunds.
  uint32_t clear_token_count(uint64_t pair_hash, FlowCache::Time cache_time) {
    const uint32_t count = token_counts_.find_value(pair_hash, cache_time).value_or(0);
    if (count != 0) token_counts_.insert_pair(pair_hash, cache_time, 0);
    return count;
  }

  void prefault_memory() const {
    buckets_.prefault();
    token_counts_.prefault_memory();
  }

 private:
  static constexpr BucketTime kTokenCost = kBucketSecond / 10;
  static constexpr BucketTime kBurst = 30 * kBucketSecond;
  static constexpr size_t kBucketCount = size_t{1} << 18;

  /// A push can change a server's index, so the key is its address.
  TokenBucket& get_bucket(const Address& server) const {
    return buckets_[hash_(server.high, server.low) % kBucketCount];
  }

  KeyedHash hash_;
  HugeArray<TokenBucket> buckets_{kBucketCount};
  /// The tokens that each address pair has taken since its last first fragment.
  PairCache token_counts_{size_t{1} << 14, FlowCache::kRetryAgeMax};
};

}  // namespace seawall::filter
