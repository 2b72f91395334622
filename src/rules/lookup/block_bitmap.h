#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "rules/lookup/range_map.h"

namespace seawall::rules {

/// Tells in one memory read that a key has the value 0 in a RangeMap, from a part of that map's memory.
///
/// It divides the span of the range starts into equal blocks, with one bit each. One more bit stands for all other
/// keys.
template <typename Key>
class BlockBitmap {
 public:
  BlockBitmap() = default;
  /// `ranges` are as RangeMap takes them.
  explicit BlockBitmap(const std::vector<typename RangeMap<Key>::Entry>& ranges)
      : lowest_(ranges[std::min<size_t>(1, ranges.size() - 1)].start) {
    const Key span = ranges.back().start - lowest_;
    while ((span >> shift_) >= get_block_count_limit(ranges.size())) ++shift_;
    block_count_ = (span >> shift_) + 1;
    words_.resize(block_count_ / 64 + 1);
    for (size_t index = 1; index + 1 < ranges.size(); ++index) {
      if (ranges[index].value == 0) continue;
      const size_t last_block = get_block(ranges[index + 1].start - 1);
      for (size_t block = get_block(ranges[index].start); block <= last_block; ++block) mark_block(block);
    }
    // Keys below lowest_ wrap around, possibly into the last block.
    if (ranges.front().value != 0 || ranges.back().value != 0) {
      mark_block(block_count_ - 1);
      mark_block(block_count_);
    }
  }

  /// Returns false only if the value of `key` is 0.
  bool may_have_value(Key key) const { return is_marked(get_block(key)); }

  // The same in steps, for a batch.
  size_t get_block(Key key) const { return std::min<size_t>(static_cast<Key>(key - lowest_) >> shift_, block_count_); }
  void prefetch_block(size_t block) const { prefetch_memory(&words_[block / 64]); }
  bool is_marked(size_t block) const { return (words_[block / 64] >> block % 64 & 1) != 0; }

 private:
  /// A false match costs as much as ten tests, so a bitmap of up to 2 MiB is finer.
  static size_t get_block_count_limit(size_t range_count) {
    return std::max(12 * range_count, std::clamp<size_t>(48 * range_count, 4096, size_t{1} << 24));
  }

  void mark_block(size_t block) { words_[block / 64] |= uint64_t{1} << block % 64; }

  Key lowest_ = 0;
  uint32_t shift_ = 0;
  size_t block_count_ = 0;
  std::vector<uint64_t> words_{0};
};

}  // namespace seawall::rules
