#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/time.h"

namespace seawall::filter {

/// One worker's counts of the recent packets without a session, by a hash of their destination address alone. They are
/// coarser than MissCounters, but need no look-up of the server or the service. Every count halves four times per
/// second. One that reaches kFloodedCountMin jumps to kCountMax and sets a bit, so a flood reads only 32 KiB of bits.
class AddressMissCounters {
 public:
  static constexpr uint32_t kCountMax = UINT8_MAX;
  /// 62 to 124 misses per second. A flooded address's count decays to it, so its next miss is not quiet.
  static constexpr uint32_t kQuietCountMax = kCountMax / 8;

  /// Multiples of the golden ratio spread consecutive addresses evenly.
  [[gnu::always_inline]] static uint32_t get_index(uint32_t destination_digest) {
    constexpr uint64_t kMultiplier = 0x9e37'79b9'7f4a'7c15;
    return destination_digest * kMultiplier >> (64 - kIndexBitCount);
  }

  void begin_batch(Instant now) {
    const int64_t epoch = now.time_since_epoch() / std::chrono::milliseconds(250);
    if (epoch <= epoch_) return;
    const int64_t shift = std::min<int64_t>(epoch - std::exchange(epoch_, epoch), 8);
    for (size_t word_index = 0; word_index < flooded_bits_.size(); ++word_index) {
      uint64_t bits = 0;
      for (size_t offset = 0; offset < 64; ++offset) {
        const uint8_t count = counts_[64 * word_index + offset] >>= shift;
        bits |= uint64_t{count >= kFloodedCountMin} << offset;
      }
      flooded_bits_[word_index] = bits;
    }
  }

  bool is_flooded(uint32_t index) const { return (flooded_bits_[index / 64] >> index % 64 & 1) != 0; }
  /// Returns the new count.
  uint32_t add_miss(uint32_t index) {
    if (counts_[index] + 1U < kFloodedCountMin) return ++counts_[index];
    mark_flooded(index);
    return kCountMax;
  }
  void mark_flooded(uint32_t index) {
    counts_[index] = kCountMax;
    flooded_bits_[index / 64] |= uint64_t{1} << index % 64;
  }

 private:
  static constexpr int kIndexBitCount = 18;
  /// Above kQuietCountMax, so that a few joins do not keep an address flooded.
  static constexpr uint32_t kFloodedCountMin = 40;

  std::vector<uint8_t> counts_ = std::vector<uint8_t>(size_t{1} << kIndexBitCount);
  std::array<uint64_t, (size_t{1} << kIndexBitCount) / 64> flooded_bits_{};
  int64_t epoch_ = 0;
};

}  // namespace seawall::filter
