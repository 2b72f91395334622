#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "rules/lookup/range_map.h"

namespace seawall::rules {

/// Tells in one memory read that a key has the value 0 in a RangeMap, from a tenth of that map's memory.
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
    while ((span >> shift_) >= std::max<size_t>(kBlocksPerRangeMax * ranges.size(), 4096)) ++shift_;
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
  bool may_have_value(Key key) const {
    const size_t block = get_block(key);
    return (words_[block / 64] >> block % 64 & 1) != 0;
  }

 private:
  static constexpr size_t kBlocksPerRangeMax = 12;

  size_t get_block(Key key) const { return std::min<size_t>(static_cast<Key>(key - lowest_) >> shift_, block_count_); }
  void mark_block(size_t block) { words_[block / 64] |= uint64_t{1} << block % 64; }

  Key lowest_ = 0;
  uint32_t shift_ = 0;
  size_t block_count_ = 0;
  std::vector<uint64_t> words_{0};
};

}  // namespace seawall::rules
