#pragma once

#include <atomic>
#include <boost/lockfree/queue.hpp>
#include <vector>

#include "base/keyed_hash.h"
#include "filter/limits/token_bucket.h"
#include "soft_state/demand_exchange.h"

namespace seawall::filter {

/// This filter's shares of the limits that filters divide by demand: those on weak traffic and on sessions' fragments.
///
/// Workers read shares and add samples. The soft-state thread takes the samples and sets the shares. Accesses are
/// relaxed, because each word is self-contained.
class LimitShares {
 public:
  /// As a service code, it names the fragment limit of an address.
  static constexpr uint64_t kFragmentsCode = UINT64_MAX;
  /// The debt of a bucket from which its traffic is sampled, well before any is dropped.
  static constexpr BucketTime kNearLimitDebt = kBucketSecond / 20;

  explicit LimitShares(const KeyedHash& hash) : hash_(hash) {}

  /// Returns the fraction of the limit that this filter may use, or 0 if it has only its equal share.
  double get_share(const soft_state::LimitKey& key) const {
    const uint64_t hash = hash_(key);
    const uint64_t word = words_[hash & kShareMask].load(std::memory_order_relaxed);
    return (word ^ hash) > kShareMask ? 0 : static_cast<double>(word & kShareMask) / kShareMask;
  }

  void set_share(const soft_state::LimitKey& key, double share) {
    const uint64_t hash = hash_(key);
    words_[hash & kShareMask].store((hash & ~kShareMask) | static_cast<uint64_t>(share * kShareMask),
                                    std::memory_order_relaxed);
  }

  /// Call it for sampled traffic while the limit is nearly reached or its share is raised. A full queue drops it.
  void add_sample(const soft_state::DemandSample& sample) { samples_.bounded_push(sample); }
  bool try_take_sample(soft_state::DemandSample& sample) { return samples_.pop(sample); }

  static constexpr size_t kSampleCountMax = 8192;

 private:
  static constexpr uint64_t kShareMask = 0xffff;

  KeyedHash hash_;
  /// Direct-mapped: the high bits of a key's hash, then its share. After a collision one limit has its equal share.
  std::vector<std::atomic<uint64_t>> words_ = std::vector<std::atomic<uint64_t>>(kShareMask + 1);
  boost::lockfree::queue<soft_state::DemandSample> samples_{kSampleCountMax};
};

}  // namespace seawall::filter
