#pragma once

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "base/time.h"

namespace seawall::filter {

/// One worker's counts of the recent packets without a session, by their Kind and a hash of their destination address.
/// They are coarser than MissCounters, but need no look-up of the server or the service. Every count halves four times
/// per second. One that reaches kFloodedCountMin jumps to kCountMax and sets a bit, so a flood of one Kind reads only
/// 32 KiB of bits.
class AddressMissCounters {
 public:
  enum class Kind : uint8_t {
    kFirstPacket,  ///< UDP, or a SYN.
    kLaterTcpSegment,
    kLowSourcePort,  ///< Below 1024, as in most reflected floods. It takes precedence.
  };

  static constexpr uint32_t kCountMax = UINT8_MAX;
  /// 62 to 124 misses per second. A flooded address's count decays to it, so its next miss is not quiet.
  static constexpr uint32_t kQuietCountMax = kCountMax / 8;

  /// Multiples of the golden ratio spread consecutive addresses evenly.
  [[gnu::always_inline]] static uint32_t get_index(uint32_t destination_digest, Kind kind) {
    constexpr uint64_t kMultiplier = 0x9e37'79b9'7f4a'7c15;
    return static_cast<uint32_t>(kind) << kHashBitCount | destination_digest * kMultiplier >> (64 - kHashBitCount);
  }
  static Kind get_kind(uint32_t index) { return static_cast<Kind>(index >> kHashBitCount); }

  void begin_batch(Instant now) {
    const int64_t epoch = now.time_since_epoch() / std::chrono::milliseconds(250);
    if (epoch <= epoch_) return;
    const int64_t shift = std::min<int64_t>(epoch - std::exchange(epoch_, epoch), 8);
    const __m128i mask = _mm_set1_epi8(static_cast<char>(UINT8_MAX >> shift));
    for (size_t word_index = 0; word_index < flooded_bits_.size(); ++word_index) {
      uint64_t bits = 0;
      for (size_t offset = 0; offset < 64; offset += sizeof(__m128i)) {
        auto* const stored = reinterpret_cast<__m128i*>(&counts_[64 * word_index + offset]);
        const __m128i counts = _mm_and_si128(_mm_srli_epi16(_mm_loadu_si128(stored), static_cast<int>(shift)), mask);
        _mm_storeu_si128(stored, counts);
        // The comparison is signed, and a halved count is below 128.
        const __m128i are_flooded = _mm_cmpgt_epi8(counts, _mm_set1_epi8(kFloodedCountMin - 1));
        bits |= static_cast<uint64_t>(_mm_movemask_epi8(are_flooded)) << offset;
      }
      flooded_bits_[word_index] = bits;
    }
    for (size_t word_index = 0; word_index < kWordCountPerKind; ++word_index) merge_kinds(word_index);
  }

  bool is_flooded(uint32_t index) const { return (flooded_bits_[index / 64] >> index % 64 & 1) != 0; }
  /// Returns whether the address is flooded with any Kind, which saves finding that of a packet.
  bool has_any_flood(uint32_t destination_digest) const {
    const uint32_t index = get_index(destination_digest, Kind::kFirstPacket);
    return (merged_bits_[index / 64] >> index % 64 & 1) != 0;
  }
  void prefetch_count(uint32_t index) const { prefetch_memory(&counts_[index]); }
  /// Returns the new count.
  uint32_t add_miss(uint32_t index) {
    if (counts_[index] + 1U < kFloodedCountMin) return ++counts_[index];
    mark_flooded(index);
    return kCountMax;
  }
  void cancel_misses(uint32_t index, uint32_t miss_count) {
    counts_[index] -= std::min<uint32_t>(counts_[index], miss_count);
    if (counts_[index] >= kFloodedCountMin || !is_flooded(index)) return;
    flooded_bits_[index / 64] &= ~(uint64_t{1} << index % 64);
    merge_kinds(index / 64 % kWordCountPerKind);
  }
  void mark_flooded(uint32_t index) {
    counts_[index] = kCountMax;
    flooded_bits_[index / 64] |= uint64_t{1} << index % 64;
    merged_bits_[index / 64 % kWordCountPerKind] |= uint64_t{1} << index % 64;
  }

 private:
  static constexpr int kHashBitCount = 18;
  static constexpr size_t kCounterCount = size_t{3} << kHashBitCount;
  static constexpr size_t kWordCountPerKind = (size_t{1} << kHashBitCount) / 64;
  /// Above kQuietCountMax, so that a few joins do not keep an address flooded.
  static constexpr uint32_t kFloodedCountMin = 40;

  void merge_kinds(size_t word_index) {
    merged_bits_[word_index] = flooded_bits_[word_index] | flooded_bits_[kWordCountPerKind + word_index] |
                               flooded_bits_[2 * kWordCountPerKind + word_index];
  }

  std::vector<uint8_t> counts_ = std::vector<uint8_t>(kCounterCount);
  std::array<uint64_t, kCounterCount / 64> flooded_bits_{};
  std::array<uint64_t, kWordCountPerKind> merged_bits_{};  ///< The union of the three kinds' `flooded_bits_`.
  int64_t epoch_ = 0;
};

}  // namespace seawall::filter
