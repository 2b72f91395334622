#pragma once

#include <algorithm>
#include <cstdint>

#include "base/address.h"
#include "base/huge_array.h"
#include "base/keyed_hash.h"
#include "filter/admission/pair_cache.h"
#include "filter/limits/token_bucket.h"

namespace seawall::filter {

/// Limits the later fragments from unknown addresses that no first fragment follows. All workers share it.
///
/// By default, Linux keeps about 1,680 of them for up to 60 s, and then discards the fragments of sessions too. The
/// filters together pass about 900 per server address in that time, or 1,200 with the excess burst.
class UnrelatedFragmentLimiter {
 public:
  explicit UnrelatedFragmentLimiter(const KeyedHash& hash) : hash_(hash) {}

  bool has_token(const Address& server, BucketTime now) const { return get_bucket(server).get_debt(now) <= kBurst; }

  /// Call it when an admitted datagram has lost a fragment. Without the excess burst, datagrams that need two tokens
  /// would each waste the one that has just accrued, and keep the bucket empty after a flood.
  void enable_excess_burst(const Address& server, FlowCache::Time cache_time) {
    excess_burst_servers_.insert_pair(hash_(server.high, server.low), cache_time, 0);
  }

  /// Call it when a fragment passes within has_token. `datagram_hash` is a FragmentCache::hash_fragment.
  void record_started_datagram(uint64_t datagram_hash, FlowCache::Time cache_time) {
    started_datagrams_.insert_pair(datagram_hash, cache_time, 0);
  }

  /// Returns whether a fragment may exceed kBurst to complete a started datagram.
  bool has_excess_token(const Address& server, uint64_t pair_hash, uint64_t datagram_hash, uint32_t filters_in_use,
                        BucketTime now, FlowCache::Time cache_time) const {
    return excess_burst_servers_.find_value(hash_(server.high, server.low), cache_time) &&
           started_datagrams_.find_value(datagram_hash, cache_time) &&
           token_counts_.find_value(pair_hash, cache_time).value_or(0) < kFragmentCountMax * filters_in_use &&
           get_bucket(server).get_debt(now) <= kBurst + kExcessBurst;
  }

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
    started_datagrams_.prefault_memory();
    excess_burst_servers_.prefault_memory();
  }

 private:
  static constexpr BucketTime kTokenCost = kBucketSecond / 10;
  static constexpr BucketTime kBurst = 30 * kBucketSecond;
  /// Any datagram that fits into a full bucket can be completed.
  static constexpr BucketTime kExcessBurst = kBurst;
  /// Of a datagram of 64 KiB at an MTU of 1,280. An address pair that has taken tokens for more gets no excess burst.
  static constexpr uint32_t kFragmentCountMax = 54;
  static constexpr size_t kBucketCount = size_t{1} << 18;

  /// A push can change a server's index, so the key is its address.
  TokenBucket& get_bucket(const Address& server) const {
    return buckets_[hash_(server.high, server.low) % kBucketCount];
  }

  KeyedHash hash_;
  HugeArray<TokenBucket> buckets_{kBucketCount};
  /// The tokens that each address pair has taken since its last first fragment.
  PairCache token_counts_{size_t{1} << 14, FlowCache::kRetryAgeMax};
  PairCache started_datagrams_{size_t{1} << 12, FlowCache::kRetryAgeMin};
  PairCache excess_burst_servers_{size_t{1} << 12, FlowCache::kRetryAgeMax};
};

}  // namespace seawall::filter
