#pragma once

#include <smmintrin.h>

#include <array>
#include <bit>
#include <cstdint>

#include "tracker/flow_evidence.h"

namespace seawall::tracker {

/// Tells the flows of one bucket apart. Buckets store no keys: the summary that completes a proof brings its own.
struct FlowIdentity {
  /// Clear in the fingerprint that a bucket stores for a confirmed flow.
  static constexpr uint32_t kPendingFlag = 1;

  static constexpr uint8_t kWeightMask = 0x7f;
  /// The server has sent a SYN or a token, which a later packet of the flow cannot replace.
  static constexpr uint8_t kHandshakeFlag = 0x80;

  uint32_t fingerprint;  ///< Bits of the flow's keyed hash, with kPendingFlag and at least one other bit set.
  /// Four times the binary logarithm of the server's recent count of unconfirmed flows, and perhaps kHandshakeFlag.
  uint8_t eviction_class;
};

/// One set of a set-associative cache of half-open flows. All-zero bytes are an empty bucket.
///
/// Its functions read only the tags, four ways per instruction, so the caller can prefetch the evidence in between.
template <size_t WayCount>
class alignas(64) FlowBucket {
 public:
  static constexpr uint32_t kLifetime = FlowEvidence::kLifetime;
  /// Younger flows are evicted only if the bucket has no other.
  static constexpr uint32_t kProtectedAge = FlowTime::to_units(std::chrono::seconds(3));
  /// The same for an unconfirmed flow with kHandshakeFlag. It covers four retransmissions of TCP.
  static constexpr uint32_t kHandshakeProtectedAge = FlowTime::to_units(std::chrono::seconds(16));
  /// The tags start the bucket. A miss reads only their first half.
  static constexpr size_t kTagsSize = WayCount * 8;

  /// Returns the flow's way, or WayCount.
  size_t find_way(FlowIdentity identity) const {
    unsigned matches = 0;
#pragma GCC unroll 4
    for (size_t way = 0; way < WayCount; way += kLaneCount) {
      matches |= get_lane_bits((load_lanes(fingerprints_, way) | FlowIdentity::kPendingFlag) == identity.fingerprint)
                 << way;
    }
    return std::countr_zero(matches | 1U << WayCount);
  }

  /// Returns the time of the last summary of the flow in `way`.
  FlowTime get_time(size_t way) const { return {stamps_[way] >> 8U}; }
  uint8_t get_eviction_class(size_t way) const { return static_cast<uint8_t>(stamps_[way]); }
  uint32_t& get_fingerprint(size_t way) { return fingerprints_[way]; }
  FlowEvidence& get_evidence(size_t way) { return evidence_[way]; }

  void set_flow(size_t way, FlowIdentity identity, FlowTime now) {
    fingerprints_[way] = identity.fingerprint;
    stamps_[way] = now.value << 8U | identity.eviction_class;
  }
  void remove_flow(size_t way) { fingerprints_[way] = 0; }

  struct Victim {
    size_t way;
    bool is_early_eviction;  ///< It holds a flow of less than kProtectedAge.
  };

  /// Returns the way for a flow that is not in the bucket. Among protected flows that is the one with the greatest
  /// product of its age and its server's rate of unconfirmed flows, which gives every flooded server an equal share.
  /// Such a share can last for less than a round trip, so younger flows are exempt unless they fill most of the bucket.
  Victim choose_victim(FlowTime now) const {
    constexpr uint32_t kUnprotectedRank = 1U << 24U;
    // Each candidate is its rank followed by its way, so that the maximum names the victim without a branch.
    Lanes best_candidates{};
    Lanes best_old_candidates{};
    unsigned young_ways = 0;
#pragma GCC unroll 4
    for (uint32_t way = 0; way < WayCount; way += kLaneCount) {
      const Lanes fingerprints = load_lanes(fingerprints_, way);
      const Lanes stamps = load_lanes(stamps_, way);
      const Lanes ages = (((now.value << 8U | 0xffU) - stamps) | Lanes(fingerprints == 0)) >> 8U;
      const Lanes is_pending = -(fingerprints & FlowIdentity::kPendingFlag);
      const Lanes protected_ages = (stamps & is_pending & FlowIdentity::kHandshakeFlag) == 0
                                       ? Lanes{} + kProtectedAge
                                       : Lanes{} + kHandshakeProtectedAge;
      // Of the unprotected flows, confirmed ones go first, and then the youngest. Otherwise periodic keepalives in an
      // overfull bucket would evict each other before their next packet, and few would be adopted.
      const Lanes unprotected_ranks = ages > kLifetime ? ages : kLifetime - (ages & is_pending);
      const Lanes ranks = ages > protected_ages
                              ? kUnprotectedRank + unprotected_ranks
                              : compute_logarithms(ages + 1) + ((stamps & FlowIdentity::kWeightMask) << 14U);
      const Lanes candidates = ranks * uint32_t{WayCount} + (Lanes{0, 1, 2, 3} + way);
      const auto is_young = Lanes(ages < kRoundTripMax);
      best_candidates = take_maximum(best_candidates, candidates);
      best_old_candidates = take_maximum(best_old_candidates, candidates & ~is_young);
      young_ways |= get_lane_bits(is_young) << way;
    }
    const bool is_mostly_young = std::popcount(young_ways) > int{WayCount * 3 / 4};
    const uint32_t candidate = reduce_to_maximum(is_mostly_young ? best_candidates : best_old_candidates);
    const size_t way = candidate % WayCount;
    return {way, candidate / WayCount < kUnprotectedRank && now - get_time(way) < kProtectedAge};
  }

 private:
  static constexpr uint32_t kRoundTripMax = FlowTime::to_units(std::chrono::milliseconds(400));
  static constexpr size_t kLaneCount = 4;
  using Lanes = uint32_t __attribute__((vector_size(16)));
  using Words = std::array<uint32_t, WayCount>;
  static_assert(WayCount % kLaneCount == 0 && WayCount < 32 && std::has_single_bit(WayCount));

  static Lanes load_lanes(const Words& words, size_t way) {
    Lanes lanes;
    std::memcpy(&lanes, &words[way], sizeof(lanes));
    return lanes;
  }
  static unsigned get_lane_bits(auto comparison) { return _mm_movemask_ps(std::bit_cast<__m128>(comparison)); }
  /// Returns approximate binary logarithms, plus a constant, with 16 bits of fraction: the high bits of a float.
  static Lanes compute_logarithms(Lanes values) {
    return std::bit_cast<Lanes>(_mm_cvtepi32_ps(std::bit_cast<__m128i>(values))) >> 7U;
  }
  static Lanes take_maximum(Lanes left, Lanes right) { return left > right ? left : right; }
  static uint32_t reduce_to_maximum(Lanes lanes) {
    lanes = take_maximum(lanes, __builtin_shufflevector(lanes, lanes, 2, 3, 0, 1));
    return take_maximum(lanes, __builtin_shufflevector(lanes, lanes, 1, 0, 3, 2))[0];
  }

  Words fingerprints_{};  ///< Zero marks a free way.
  Words stamps_{};        ///< The time of the last summary (24 bits), then the eviction class.
  std::array<FlowEvidence, WayCount> evidence_{};
};

}  // namespace seawall::tracker
