#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

#include "session/slot.h"

namespace seawall {

/// Counts the table's entries whose remote port is below 1024, by a hash of their remote address.
///
/// Reflected floods come from such ports and players hardly ever do, so a bitmap of 512 bytes answers most look-ups of
/// such a flood without a cache miss. Many such entries cost only that gain, so the hash needs no key.
///
/// One thread writes: it counts an entry before it publishes the slot, and until it has emptied it. The slot's own
/// release store orders the two, so accesses are relaxed.
class LowPortIndex {
 public:
  using Cell = uint32_t;

  /// Every key with a higher port has this cell, for which may_contain is always true.
  static constexpr Cell kHighPortCell = 4096;
  /// No key has this cell, so a look-up with it finds nothing.
  static constexpr Cell kEmptyCell = kHighPortCell + 1;

  [[gnu::always_inline]] static Cell get_cell(const PackedEntry& key) {
    constexpr uint64_t kHighPortBits = uint64_t{0xfc00} << 16;
    const uint64_t remote = key.is_ipv6() ? key.addresses[0] ^ key.addresses[1] : key.addresses[0] >> 32;
    const Cell cell = static_cast<uint32_t>(remote ^ remote >> 32) * 0x9e37'79b1U >> 20;
    // Without a branch, because reflected and other packets alternate unpredictably.
    return std::min(cell | static_cast<Cell>(key.state.bits & kHighPortBits), kHighPortCell);
  }

  LowPortIndex() { set_bit(kHighPortCell); }

  /// Returns false only if no entry has `cell`.
  bool may_contain(Cell cell) const {
    return (bitmap_[cell / 64].load(std::memory_order_relaxed) >> cell % 64 & 1) != 0;
  }

  void add_entry(Cell cell) {
    if (cell != kHighPortCell && counts_[cell].fetch_add(1, std::memory_order_relaxed) == 0) set_bit(cell);
  }
  /// The count can be 0 only if the entry's key has been corrupted.
  void remove_entry(Cell cell) {
    if (cell != kHighPortCell && may_contain(cell) && counts_[cell].fetch_sub(1, std::memory_order_relaxed) == 1) {
      clear_bit(cell);
    }
  }
  void clear() {
    for (Cell cell = 0; cell < kHighPortCell; ++cell) {
      if (counts_[cell].exchange(0, std::memory_order_relaxed) != 0) clear_bit(cell);
    }
  }

 private:
  void set_bit(Cell cell) { bitmap_[cell / 64].fetch_or(uint64_t{1} << cell % 64, std::memory_order_relaxed); }
  void clear_bit(Cell cell) { bitmap_[cell / 64].fetch_and(~(uint64_t{1} << cell % 64), std::memory_order_relaxed); }

  /// The cells whose count is not 0. Unlike the counts, it stays in a reader's cache between batches.
  std::array<std::atomic<uint64_t>, kEmptyCell / 64 + 1> bitmap_{};
  std::array<std::atomic<uint32_t>, kHighPortCell> counts_{};
};

}  // namespace seawall
