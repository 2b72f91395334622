#pragma once

#include <array>
#include <cstdint>
#include <numeric>
#include <vector>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "session/slot.h"

namespace seawall {

/// Returns an entry's term in the table's digest.
inline uint64_t compute_digest_term(uint64_t key_hash, SlotState state) {
  const __uint128_t product = static_cast<__uint128_t>(key_hash ^ state.get_replicated_bits()) * 0x9e37'79b9'7f4a'7c15;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

/// The digest and the counts of the live entries. They are also kept per timeout class and active_until, so that
/// moving a horizon subtracts any number of expired entries without visiting them.
class LiveDigest {
 public:
  struct Sum {
    uint64_t digest = 0;
    std::array<uint32_t, 4> counts{};  ///< By ProofLevel.
  };

  /// `state` must be live.
  void add(uint64_t key_hash, SlotState state) { accumulate(state, compute_digest_term(key_hash, state), 1); }
  void remove(uint64_t key_hash, SlotState state) { accumulate(state, -compute_digest_term(key_hash, state), -1U); }
  /// A timeout of hours has a ring of megabytes.
  void prefetch_sum(SlotState state) const {
    const TickRing& ring = rings_[state.get_timeout_class()];
    if (ring.size != 0) prefetch_memory(&ring.sums[state.get_ticks_after({}) & (ring.size - 1)]);
  }
  /// Subtracts what `clock` expires. A horizon may move backwards only while the digest is empty.
  void set_horizons(const ExpiryClock& clock);
  /// Adds the entries of `other`, which has the same horizons.
  void merge(const LiveDigest& other);
  void encode(ByteWriter& writer) const;
  static LiveDigest decode(ByteReader& reader);
  const Sum& get_total() const { return total_; }
  uint64_t count_entries() const { return std::reduce(total_.counts.begin(), total_.counts.end(), uint64_t{0}); }

 private:
  /// A ring indexed by active_until that covers the ticks after `horizon`. Its size is a power of two.
  struct TickRing {
    Tick horizon;
    std::vector<Sum> sums;
    uint32_t size = static_cast<uint32_t>(sums.size());  ///< The vector's own size needs a division.

    Sum& at(Tick tick) { return sums[tick.value & (size - 1)]; }
    void grow(size_t size_min);
  };

  [[gnu::always_inline]] void accumulate(SlotState state, uint64_t term, uint32_t count) {
    TickRing& ring = rings_[state.get_timeout_class()];
    const int32_t distance = state.get_ticks_after(ring.horizon);
    if (static_cast<uint32_t>(distance) > ring.size) [[unlikely]]
      ring.grow(distance);
#pragma GCC unroll 2
    for (Sum* sum : {&ring.at(ring.horizon + distance), &total_}) {
      sum->digest += term;
      sum->counts[static_cast<size_t>(state.get_proof())] += count;
    }
  }

  std::array<TickRing, kTimeoutClassCount> rings_;
  Sum total_;
};

}  // namespace seawall
