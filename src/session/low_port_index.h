#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

#include "session/slot.h"

namespace seawall {

/// Counts the table's entries whose remote port is below 1024, by a hash of their remote address.
///
/// Reflected floods come from such ports and players hardly ever do, so these 16 KiB answer most look-ups of such a
/// flood without a cache miss. Many such entries cost only that gain, so the hash needs no key.
///
/// One thread writes: it counts an entry before it publishes the slot, and until it has emptied it. The slot's own
/// release store orders the two, so accesses are relaxed.
class LowPortIndex {
 public:
  using Cell = uint32_t;

  /// Every key with a higher port has this cell, whose count is never 0.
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

  LowPortIndex() { counts_[kHighPortCell] = 1; }

  /// Returns false only if no entry has `cell`.
  bool may_contain(Cell cell) const { return counts_[cell].load(std::memory_order_relaxed) != 0; }

  void add_entry(Cell cell) {
    if (cell != kHighPortCell) counts_[cell].fetch_add(1, std::memory_order_relaxed);
  }
  /// The count can be 0 only if the entry's key has been corrupted.
  void remove_entry(Cell cell) {
    if (cell != kHighPortCell && may_contain(cell)) counts_[cell].fetch_sub(1, std::memory_order_relaxed);
  }
  void clear() {
    for (Cell cell = 0; cell < kHighPortCell; ++cell) counts_[cell].store(0, std::memory_order_relaxed);
  }

 private:
  std::array<std::atomic<uint32_t>, kEmptyCell + 1> counts_{};
};

}  // namespace seawall
