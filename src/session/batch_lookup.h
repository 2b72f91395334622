#pragma once

#include <emmintrin.h>

#include <array>
#include <bit>
#include <cstddef>
#include <span>

#include "base/branchless.h"
#include "session/hashed_key.h"
#include "session/key_filter.h"
#include "session/slot_array.h"

namespace seawall {

/// Finds up to kKeyCountMax keys at once. Each step is a loop without an unpredictable branch, and few
/// instructions separate two prefetches: more would keep their page walks from overlapping. See
/// journal/filter-path.md.
class BatchLookup {
 public:
  static constexpr size_t kKeyCountMax = kFilteredKeyCountMax;

  // NOLINTNEXTLINE(*-member-init): the arrays are written before they are read
  BatchLookup(const SlotArray& slots, const LowPortIndex& low_ports, std::span<const HashedKey> keys,
              const KeyFilter* key_filter = nullptr)
      : slots_(slots), low_ports_(low_ports), key_filter_(key_filter), keys_(keys) {}

  /// Calls `visitor(index, match)` for each key that has a slot, in no particular order.
  template <typename Visitor>
  [[gnu::always_inline]] void find_keys(Visitor visitor) {
    Slot* const first_slot = slots_.get_slots(0).data();
    const size_t bucket_count = slots_.get_bucket_count();
    Probe* pending_end = key_filter_ == nullptr ? select_by_low_port() : select_by_key_filter();
    Probe* candidate_end = candidates_.data();
    const auto probe_count = static_cast<size_t>(pending_end - probes_.data());
#pragma GCC unroll 4
    for (const Probe& probe : std::span(probes_.data(), std::min(probe_count, kPrefetchDistance)))
      prefetch_memory(probe.slots);

    for (int round = 0; round < kRoundCountMax && pending_end != probes_.data(); ++round) {
      Probe* const first_candidate = candidate_end;
      pending_end = scan_buckets(pending_end, candidate_end, round == 0 ? kPrefetchDistance : probe_count);
      for (Probe& probe : std::span(probes_.data(), pending_end)) {
        probe.slots += SlotArray::kSlotsPerBucket;
        if (probe.slots == first_slot + bucket_count * SlotArray::kSlotsPerBucket) probe.slots = first_slot;
        prefetch_memory(probe.slots);
      }
      candidate_end = verify_ipv4_candidates({first_candidate, candidate_end}, visitor);
    }

    const std::span<const Probe> ipv6_candidates(candidates_.data(), candidate_end);
    for (const Probe& candidate : ipv6_candidates) slots_.prefetch_ipv6_addresses(*candidate.slots);
    for (const Probe& probe : std::span(probes_.data(), pending_end)) find_singly(probe.index, visitor);
    for (const Probe& candidate : ipv6_candidates) {
      const HashedKey& key = keys_[candidate.index];
      const PackedEntry stored = slots_.read(*candidate.slots);
      const uint64_t difference = (stored.addresses[0] ^ key.remote->high) | (stored.addresses[1] ^ key.remote->low) |
                                  (stored.addresses[2] ^ key.server->high) | (stored.addresses[3] ^ key.server->low);
      finish_candidate(candidate.index, {candidate.slots, stored.state}, difference, visitor);
    }
  }

 private:
  /// Few keys need more buckets than this; they are looked up singly.
  static constexpr int kRoundCountMax = 5;
  /// Scanning this many buckets takes as long as a cache miss with its page walk.
  static constexpr size_t kPrefetchDistance = 64;

  /// The bucket to read next for the key at `index`, or for an IPv6 candidate its slot.
  struct alignas(16) Probe {
    Slot* slots;
    uint32_t tag;  ///< The upper half of the key's address word.
    uint32_t index;
  };

  [[gnu::always_inline]] static Probe make_probe(Slot* first_slot, size_t bucket_count, const HashedKey& key,
                                                 uint32_t index) {
    return {first_slot + reduce_to_range(key.hash, bucket_count) * SlotArray::kSlotsPerBucket,
            static_cast<uint32_t>(key.address_word >> 32), index};
  }

  // These two write the probes of the keys that may have a slot, and return their end.

  [[gnu::always_inline]] Probe* select_by_low_port() {
    Slot* const first_slot = slots_.get_slots(0).data();
    const size_t bucket_count = slots_.get_bucket_count();
    Probe* pending_end = probes_.data();
    uint32_t index = 0;
    for (const HashedKey& key : keys_) {
      *pending_end = make_probe(first_slot, bucket_count, key, index++);
      pending_end += to_opaque_count(low_ports_.may_contain(key.low_port_cell));
    }
    return pending_end;
  }

  [[gnu::noinline]] Probe* select_by_key_filter() {
    const size_t bucket_count = slots_.get_bucket_count();
    const auto* const cells = key_filter_->get_cells();
    const LowPortIndex& low_ports = low_ports_;
    const std::span<const HashedKey> keys = keys_;
    // NOLINTBEGIN(*-member-init): written before they are read
    std::array<const HashedKey*, kKeyCountMax> selected_keys;
    std::array<const std::atomic<KeyFilter::Bits>*, kKeyCountMax> selected_cells;
    std::array<KeyFilter::Bits, kKeyCountMax> cell_bits;
    // NOLINTEND(*-member-init)
    size_t count = 0;
    for (const HashedKey& key : keys) {
      selected_keys[count] = &key;
      selected_cells[count] = &cells[reduce_to_range(key.hash, bucket_count)];
      count += to_opaque_count(low_ports.may_contain(key.low_port_cell));
    }
    // The fewer instructions separate the prefetches, the more page walks overlap.
#pragma GCC unroll 8
    for (size_t position = 0; position < count; ++position) prefetch_memory(selected_cells[position]);
    // Many of these loads still miss. In the loop below, the next key would wait for the store that depends on them.
#pragma GCC unroll 8
    for (size_t position = 0; position < count; ++position)
      cell_bits[position] = selected_cells[position]->load(std::memory_order_relaxed);
    size_t kept_count = 0;
    for (size_t position = 0; position < count; ++position) {
      const HashedKey* const key = selected_keys[position];
      const KeyFilter::Bits bits = KeyFilter::get_bits(key->hash);
      selected_keys[kept_count] = key;
      kept_count += to_opaque_count((cell_bits[position] & bits) == bits);
    }
    Slot* const first_slot = slots_.get_slots(0).data();
    Probe* pending_end = probes_.data();
    for (const HashedKey* key : std::span(selected_keys.data(), kept_count)) {
      *pending_end++ = make_probe(first_slot, bucket_count, *key, key - keys.data());
    }
    return pending_end;
  }

  /// Returns a bit for each slot of the probe's bucket that has its tag. The vector loads race with the writer, but
  /// each aligned tag is read whole, and callers load a matching slot again atomically.
  [[gnu::no_sanitize_thread]] static unsigned match_tags(const Probe& probe) {
    static_assert(sizeof(Slot) == sizeof(__m128i) && offsetof(Slot, addresses) == 8 && SlotArray::kSlotsPerBucket == 4);
    const auto* slots = reinterpret_cast<const __m128i*>(probe.slots);
    const __m128i tags =
        _mm_unpackhi_epi64(_mm_unpackhi_epi32(slots[0], slots[1]), _mm_unpackhi_epi32(slots[2], slots[3]));
    return _mm_movemask_ps(_mm_castsi128_ps(_mm_cmpeq_epi32(tags, _mm_set1_epi32(static_cast<int>(probe.tag)))));
  }

  /// Appends the probes whose tag matches at `candidate_end`, and keeps those that continue in the next bucket. Returns
  /// their end. It prefetches those after the first `prefetched_count` on the way.
  [[gnu::always_inline]] Probe* scan_buckets(Probe* pending_end, Probe*& candidate_end, size_t prefetched_count) {
    Probe* kept_end = probes_.data();
    const Probe* unfetched = probes_.data() + prefetched_count;
    for (const Probe& probe : std::span(probes_.data(), pending_end)) {
      if (unfetched < pending_end) prefetch_memory(unfetched++->slots);
      const size_t match_mask = match_tags(probe) != 0 ? SIZE_MAX : 0;
      const auto has_overflow = static_cast<size_t>(probe.slots->load_state().has(SlotState::kOverflow));
      const __m128i copy = _mm_load_si128(reinterpret_cast<const __m128i*>(&probe));
      _mm_store_si128(reinterpret_cast<__m128i*>(candidate_end), copy);
      _mm_store_si128(reinterpret_cast<__m128i*>(kept_end), copy);
      candidate_end += match_mask & 1;
      kept_end += has_overflow & ~match_mask;
    }
    return kept_end;
  }

  /// Decides the IPv4 candidates and keeps the others. Returns their end.
  template <typename Visitor>
  [[gnu::always_inline]] Probe* verify_ipv4_candidates(std::span<Probe> candidates, Visitor& visitor) {
    Probe* kept_end = candidates.data();
    for (const Probe& candidate : candidates) {
      const uint32_t index = candidate.index;
      // The writer may have replaced the tag meanwhile; then any slot will do, because the comparison fails.
      Slot* slot = candidate.slots + std::countr_zero(match_tags(candidate) | 1U << (SlotArray::kSlotsPerBucket - 1));
      if (keys_[index].is_ipv6()) {
        *kept_end++ = {slot, 0, index};
        continue;
      }
      const PackedEntry stored = slots_.read(*slot);
      finish_candidate(index, {slot, stored.state}, stored.addresses[0] ^ keys_[index].address_word, visitor);
    }
    return kept_end;
  }

  template <typename Visitor>
  [[gnu::always_inline]] void finish_candidate(size_t index, SlotArray::Match match, uint64_t address_difference,
                                               Visitor& visitor) const {
    const uint64_t key_difference = (match.state.bits ^ keys_[index].key_bits) & SlotState::kKeyMask;
    if ((address_difference | key_difference) == 0 && !match.state.is_empty()) [[likely]] {
      visitor(index, match);
    } else {
      find_singly(index, visitor);
    }
  }

  template <typename Visitor>
  [[gnu::always_inline]] void find_singly(size_t index, Visitor& visitor) const {
    const SlotArray::Match match = find_key(slots_, keys_[index]);
    if (match.slot != nullptr) visitor(index, match);
  }
  [[gnu::noinline]] static SlotArray::Match find_key(const SlotArray& slots, const HashedKey& key) {
    return slots.find(key.to_packed_entry(), key.hash);
  }

  const SlotArray& slots_;
  const LowPortIndex& low_ports_;
  const KeyFilter* key_filter_;
  std::span<const HashedKey> keys_;
  std::array<Probe, kKeyCountMax> probes_;
  std::array<Probe, kKeyCountMax + 1> candidates_;
};

}  // namespace seawall
