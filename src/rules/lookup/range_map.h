#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "base/prefetch.h"

namespace seawall::rules {

/// Maps every key to the value of the range that contains it, in about two memory reads and without an unpredictable
/// branch.
///
/// A node divides the span of its range starts into equal slots, about one per start. A slot with at most
/// kScanLength starts names the entry before them, and the look-up counts the following starts that are not above the
/// key. A more crowded slot names a child node, so clustered keys such as IPv6 prefixes add a level, not a search.
template <typename Key>
class RangeMap {
 public:
  /// A range extends to the start of the next one.
  struct Entry {
    Key start;
    uint32_t value;
  };

  static constexpr size_t kBatchSizeMax = 256;

  /// The starts must be strictly ascending from zero.
  explicit RangeMap(std::vector<Entry> entries = {{0, 0}});

  [[gnu::always_inline]] uint32_t find(Key key) const { return scan_entries(find_first_entry(key), key); }

  /// Returns the first and the last of some keys around `key` that all have its value.
  std::pair<Key, Key> find_bounds(Key key) const {
    if (key == static_cast<Key>(~Key{0})) return {key, key};  // The start of the padding.
    const Entry* entry = find_first_entry(key);
    while (entry[1].start <= key) ++entry;
    return {entry->start, entry[1].start - 1};
  }

  /// Calls `visit(position, value)` for each of up to kBatchSizeMax `keys`. The cache misses of each step overlap.
  template <typename Visit>
  void find_batch(std::span<const Key> keys, Visit visit) const {
    std::array<const Entry*, kBatchSizeMax> first_entries;  // NOLINT(*-member-init): written before it is read
    for (const Key key : keys) prefetch_memory(&slots_[root_.get_slot_index(key)]);
    for (size_t position = 0; position < keys.size(); ++position) {
      first_entries[position] = find_first_entry(keys[position]);
      prefetch_memory(first_entries[position]);
      prefetch_memory(first_entries[position] + kScanLength);
    }
    for (size_t position = 0; position < keys.size(); ++position) {
      visit(position, scan_entries(first_entries[position], keys[position]));
    }
  }

 private:
  static constexpr uint32_t kScanLength = 3;
  static constexpr uint32_t kChildFlag = 1U << 31;

  struct Node {
    Key lowest = 0;
    Key highest = 0;
    uint32_t first_slot = 0;
    uint32_t shift = 0;

    size_t get_slot_index(Key key) const {
      return first_slot + static_cast<size_t>((std::min(std::max(key, lowest), highest) - lowest) >> shift);
    }
  };

  [[gnu::always_inline]] const Entry* find_first_entry(Key key) const {
    if (root_.highest == 0) return entries_.data();  // So few entries that the scan covers them.
    uint32_t slot = slots_[root_.get_slot_index(key)];
    while ((slot & kChildFlag) != 0) slot = slots_[children_[slot & ~kChildFlag].get_slot_index(key)];
    return &entries_[slot];
  }

  [[gnu::always_inline]] static uint32_t scan_entries(const Entry* first_entry, Key key) {
    size_t passed_count = 0;
#pragma GCC unroll 4
    for (uint32_t offset = 1; offset <= kScanLength; ++offset) passed_count += first_entry[offset].start <= key;
    return first_entry[passed_count].value;
  }

  Node build_node(uint32_t begin, uint32_t end);

  Node root_;
  std::vector<uint32_t> slots_;
  std::vector<Entry> entries_;  ///< Followed by kScanLength copies of the last value.
  std::vector<Node> children_;
};

extern template class RangeMap<uint32_t>;
extern template class RangeMap<uint64_t>;
extern template class RangeMap<__uint128_t>;

}  // namespace seawall::rules
