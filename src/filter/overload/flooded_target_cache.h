#pragma once

#include <emmintrin.h>

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "base/time.h"

namespace seawall::filter {

/// One worker's set of the targets that it has found flooded in the current epoch of 2 s. A target is a destination
/// address and a few header fields, so a test needs no look-up of the server or the service.
///
/// Even in a full cache only one other target in 8,000 matches, and the hash changes with each epoch.
class FloodedTargetCache {
 public:
  explicit FloodedTargetCache(uint64_t seed) : multiplier_(seed | 1) {}

  void begin_batch(Instant now) {
    const bool is_new_overload = now - std::exchange(batch_time_, now) >= std::chrono::milliseconds(500);
    if (now < epoch_end_ && !is_new_overload) return;
    epoch_end_ = now + std::chrono::seconds(2);
    clear();
  }
  void clear() {
    std::ranges::fill(buckets_, 0);
    multiplier_ *= 6364136223846793005;
  }

  /// `fields` is not 0. Multiples of the golden ratio spread consecutive addresses evenly.
  [[gnu::always_inline]] uint64_t hash_target(uint32_t destination_digest, uint64_t fields) const {
    return destination_digest * 0x9e37'79b9'7f4a'7c15 + fields * multiplier_;
  }

  void prefetch(uint64_t hash) const { prefetch_memory(&buckets_[hash >> 48]); }
  bool contains(uint64_t hash) const {
    const __m128i tags = _mm_cvtsi64_si128(static_cast<int64_t>(buckets_[hash >> 48]));
    return _mm_movemask_epi8(_mm_cmpeq_epi16(tags, _mm_set1_epi16(static_cast<int16_t>(get_tag(hash))))) != 0;
  }
  /// Replaces the oldest target of a full bucket.
  void insert_target(uint64_t hash) {
    if (!contains(hash)) buckets_[hash >> 48] = buckets_[hash >> 48] << 16 | get_tag(hash);
  }
  void erase_target(uint64_t hash) {
    uint64_t& bucket = buckets_[hash >> 48];
    for (int shift = 0; shift < 64; shift += 16) {
      if ((bucket >> shift & 0xffff) == get_tag(hash)) bucket ^= get_tag(hash) << shift;
    }
  }

 private:
  /// Never 0, which marks an unused slot.
  static uint64_t get_tag(uint64_t hash) { return (hash >> 32 & 0xffff) | 1; }

  std::vector<uint64_t> buckets_ = std::vector<uint64_t>(size_t{1} << 16);  ///< Four tags each.
  uint64_t multiplier_;
  Instant batch_time_;
  Instant epoch_end_;
};

}  // namespace seawall::filter
