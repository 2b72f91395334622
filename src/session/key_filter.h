#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <cstring>

#include "base/bytes.h"
#include "base/huge_array.h"
#include "base/prefetch.h"

namespace seawall {

/// A Bloom filter of 16 bits for each bucket of the table, over the keys whose home that bucket is. It has a
/// thirty-second of the table's size, so it stays within reach of the processor's caches, and excludes about 92% of a
/// flood's keys at max_sessions. See journal/look-up-caches.md.
///
/// One thread writes: it adds a key before it publishes the slot, and removes it after it has emptied it. The slot's
/// own release store orders the two, so accesses are relaxed.
class KeyFilter {
 public:
  using Bits = uint16_t;

  /// A `bucket_count` of 0 turns it off.
  explicit KeyFilter(size_t bucket_count) : cells_(bucket_count) {}

  /// The bucket depends on the high bits of the hash, and these on the lowest.
  static Bits get_bits(uint64_t key_hash) { return kBitPairs[key_hash % kBitPairs.size()]; }

  bool is_enabled() const { return cells_.size() != 0; }
  const std::atomic<Bits>* get_cells() const { return cells_.data(); }
  void prefault_memory() const { cells_.prefault(); }

  // ---- The writer's thread ----

  /// Returns what add_key touches. It may be prefetched even if the filter is off.
  const void* locate_cell(size_t home_index) const { return cells_.data() + (is_enabled() ? home_index : 0); }
  void add_key(size_t home_index, uint64_t key_hash) const {
    if (is_enabled()) store_bits(home_index, cells_[home_index].load(std::memory_order_relaxed) | get_bits(key_hash));
  }
  /// `bits` are those of all keys that remain.
  void store_bits(size_t home_index, Bits bits) const { cells_[home_index].store(bits, std::memory_order_relaxed); }
  void clear() const {
    for (size_t index = 0; index < cells_.size(); ++index) store_bits(index, 0);
  }
  ByteView get_bytes() const { return {reinterpret_cast<const uint8_t*>(cells_.data()), cells_.size() * sizeof(Bits)}; }
  /// `bytes` is a result of get_bytes for the same `bucket_count`.
  void restore_bytes(ByteView bytes) const {
    for (size_t index = 0; index < cells_.size(); ++index) {
      Bits bits = 0;
      std::memcpy(&bits, &bytes[index * sizeof(bits)], sizeof(bits));
      store_bits(index, bits);
    }
  }

 private:
  static constexpr auto kBitPairs = [] {
    std::array<Bits, 256> pairs{};
    for (unsigned index = 0; index < pairs.size(); ++index) {
      pairs[index] = static_cast<Bits>(1U << index % 16 | 1U << (index % 16 + 1 + index / 16 % 15) % 16);
    }
    return pairs;
  }();

  HugeArray<std::atomic<Bits>> cells_;
};

}  // namespace seawall
