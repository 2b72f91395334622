#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <deque>
#include <mutex>
#include <vector>

#include "base/bytes.h"
#include "base/huge_array.h"
#include "base/prefetch.h"
#include "session/slot.h"

namespace seawall {

/// The open-addressed storage of the session table. A bucket is one cache line of four slots, with a flag that says
/// whether a look-up must continue in the next one, so most hits and misses cost one memory access. Entries never
/// move and removal leaves no tombstone.
///
/// Readers take no lock. The writer publishes a slot by a release store of its state after the addresses, and empties
/// the state before it reuses them. A reader loads the state before and after the addresses, all with acquire; a new
/// occupant has a later active_until, so equal states prove that the addresses belong to them.
///
/// A writer that is killed at any point leaves every entry reachable: overflow counts rise before an entry is published
/// and fall after it is removed. A change to what the arrays mean needs a new kTableLayoutVersion.
class SlotArray {
 public:
  static constexpr size_t kSlotsPerBucket = 4;

  /// A slot and the state that it had while it held the key.
  struct Match {
    Slot* slot = nullptr;
    SlotState state;
  };

  SlotArray(size_t bucket_count, const HugeAllocator& allocator, HugeCommitter committer);

  size_t get_bucket_count() const { return buckets_.size(); }
  size_t get_bucket_index(const Slot& slot) const { return get_slot_index(slot) / kSlotsPerBucket; }
  size_t get_slot_index(const Slot& slot) const {
    return static_cast<size_t>(reinterpret_cast<const char*>(&slot) - reinterpret_cast<const char*>(buckets_.data())) /
           sizeof(Slot);
  }
  size_t get_home_index(uint64_t key_hash) const { return reduce_to_range(key_hash, buckets_.size()); }
  size_t get_next_index(size_t index) const { return index + 1 == buckets_.size() ? 0 : index + 1; }
  std::array<Slot, kSlotsPerBucket>& get_slots(size_t bucket_index) const { return buckets_[bucket_index].slots; }
  Slot& get_slot(size_t slot_index) const {
    return get_slots(slot_index / kSlotsPerBucket)[slot_index % kSlotsPerBucket];
  }
  void prefetch_bucket(size_t bucket_index) const { prefetch_memory(&buckets_[bucket_index]); }
  void prefault_memory() const;
  void reserve_ipv6_records();

  /// Returns a bit for each slot of a bucket whose address word suits `key`.
  [[gnu::always_inline]] unsigned find_candidates(size_t bucket_index, const PackedEntry& key,
                                                  uint64_t key_hash) const {
    const uint64_t expected = key.is_ipv6() ? key_hash << 32 : key.addresses[0];
    const uint64_t mask = key.is_ipv6() ? ~uint64_t{UINT32_MAX} : UINT64_MAX;
    unsigned candidates = 0;
#pragma GCC unroll 4
    for (size_t index = 0; index < kSlotsPerBucket; ++index) {
      const uint64_t word = get_slots(bucket_index)[index].addresses.load(std::memory_order_relaxed);
      candidates |= unsigned{(word & mask) == expected} << index;
    }
    return candidates;
  }
  bool has_overflow(size_t bucket_index) const {
    return get_slots(bucket_index)[0].load_state().has(SlotState::kOverflow);
  }
  const void* locate_ipv6_addresses(const Slot& slot) const { return ipv6_addresses_.data() + get_ipv6_index(slot); }
  const void* locate_overflow_count(size_t bucket_index) const { return &overflow_counts_[bucket_index]; }
  uint8_t get_overflow_count(size_t bucket_index) const { return overflow_counts_[bucket_index]; }
  void prefetch_ipv6_addresses(const Slot& slot) const { prefetch_memory(locate_ipv6_addresses(slot)); }

  size_t get_ipv6_index(const Slot& slot) const {
    return get_ipv6_index(slot.addresses.load(std::memory_order_relaxed));
  }

  /// Returns a consistent copy of `slot`. The addresses of an empty slot have no meaning.
  [[gnu::always_inline]] PackedEntry read(const Slot& slot) const {
    for (PackedEntry entry{slot.load_state()};;) {
      entry.addresses = {slot.addresses.load(std::memory_order_acquire)};
      if (entry.is_ipv6()) {
        const auto& words = ipv6_addresses_[get_ipv6_index(entry.addresses[0])].words;
#pragma GCC unroll 4
        for (size_t index = 0; index < words.size(); ++index) {
          entry.addresses[index] = words[index].load(std::memory_order_acquire);
        }
      }
      const SlotState confirmed = slot.load_state();
      if (confirmed.bits == entry.state.bits) [[likely]]
        return entry;
      entry.state = confirmed;
    }
  }

  [[gnu::always_inline]] Match match_candidates(size_t bucket_index, unsigned candidates,
                                                const PackedEntry& key) const {
    for (; candidates != 0; candidates &= candidates - 1) {
      Slot& slot = get_slots(bucket_index)[std::countr_zero(candidates)];
      const PackedEntry stored = read(slot);
      uint64_t difference = (stored.state.bits ^ key.state.bits) & SlotState::kKeyMask;
      difference |= stored.addresses[0] ^ key.addresses[0];
      if (key.is_ipv6()) {
        difference |= (stored.addresses[1] ^ key.addresses[1]) | (stored.addresses[2] ^ key.addresses[2]) |
                      (stored.addresses[3] ^ key.addresses[3]);
      }
      if (difference == 0 && !stored.state.is_empty()) return {&slot, stored.state};
    }
    return {};
  }

  [[gnu::always_inline]] Match find(const PackedEntry& key, uint64_t key_hash) const {
    const size_t home_index = get_home_index(key_hash);
    size_t index = home_index;
    do {
      const Match match = match_candidates(index, find_candidates(index, key, key_hash), key);
      if (match.slot != nullptr || !has_overflow(index)) return match;
      index = get_next_index(index);
    } while (index != home_index);
    return {};
  }

  // ---- The writer's thread ----

  [[gnu::always_inline]] Slot* find_empty_slot(size_t bucket_index) const {
    auto& bucket = get_slots(bucket_index);
    unsigned empty_slots = 0;
#pragma GCC unroll 4
    for (size_t index = 0; index < kSlotsPerBucket; ++index) {
      empty_slots |= unsigned{SlotState{bucket[index].state.load(std::memory_order_relaxed)}.is_empty()} << index;
    }
    return empty_slots == 0 ? nullptr : &bucket[std::countr_zero(empty_slots)];
  }
  /// Returns an empty slot of the home bucket of `key`, if that bucket alone shows that the key is absent. Its branches
  /// are predictable only while most keys are absent.
  [[gnu::always_inline]] Slot* find_home_slot(size_t home_index, const PackedEntry& key, uint64_t key_hash) const {
    auto& bucket = get_slots(home_index);
    if (has_overflow(home_index)) return nullptr;
    Slot* empty_slot = nullptr;
#pragma GCC unroll 4
    for (size_t index = kSlotsPerBucket; index-- > 0;) {
      const uint64_t word = bucket[index].addresses.load(std::memory_order_relaxed);
      if (key.is_ipv6() ? word >> 32 == static_cast<uint32_t>(key_hash) : word == key.addresses[0]) [[unlikely]]
        return nullptr;
      const uint64_t bits = bucket[index].state.load(std::memory_order_relaxed);
      asm("test %[mask], %[bits]; cmovz %[slot], %[result]"
          : [result] "+r"(empty_slot)
          : [mask] "r"(uint64_t{3} << 34), [bits] "r"(bits), [slot] "r"(&bucket[index])
          : "cc");
    }
    return empty_slot;
  }
  /// Stores `entry`, whose key must be absent, in the empty `slot`.
  [[gnu::always_inline]] void occupy(Slot& slot, const PackedEntry& entry, uint64_t key_hash) {
    const size_t bucket_index = get_bucket_index(slot);
    for (size_t index = get_home_index(key_hash); index != bucket_index; index = get_next_index(index)) {
      add_overflow(index);
    }
    occupy_home_slot(slot, entry, key_hash);
  }
  /// The same for a slot of the key's home bucket.
  [[gnu::always_inline]] void occupy_home_slot(Slot& slot, const PackedEntry& entry, uint64_t key_hash) {
    const uint64_t word = entry.is_ipv6() ? key_hash << 32 | store_ipv6_addresses(entry.addresses) : entry.addresses[0];
    const uint64_t bits = entry.state.bits | (slot.load_state().bits & SlotState::kOverflow);
    slot.addresses.store(word, std::memory_order_release);
    slot.state.store(bits, std::memory_order_release);
  }
  /// Empties `slot` unless a reader has set its dirty bit since `state` was loaded.
  bool try_vacate(Slot& slot, SlotState state, uint64_t key_hash);
  /// Empties a slot whose key is corrupt. The overflow flags that it caused stay set, which costs only time.
  static void discard(Slot& slot) { slot.state.fetch_and(SlotState::kOverflow); }
  void clear();
  /// Lets read() follow any IPv6 index of adopted memory, until restore_ipv6_allocation.
  void expose_all_ipv6_records() { ipv6_index_max_.store(ipv6_addresses_.size() - 1, std::memory_order_relaxed); }

  struct Ipv6Allocation {
    uint32_t used_count = 0;             ///< No record from this index on has been used.
    std::vector<uint32_t> free_indexes;  ///< Those below it.
  };
  Ipv6Allocation get_ipv6_allocation() const {
    return {used_ipv6_count_, {free_ipv6_indexes_.begin(), free_ipv6_indexes_.end()}};
  }
  void restore_ipv6_allocation(const Ipv6Allocation& allocation);
  /// Returns the memory of all entries, if only the first `ipv6_count` IPv6 records are in use.
  std::array<ByteView, 3> list_memory_ranges(size_t ipv6_count) const;

 private:
  struct alignas(64) Bucket {
    std::array<Slot, kSlotsPerBucket> slots;
  };
  struct alignas(32) Ipv6Addresses {
    std::array<std::atomic<uint64_t>, 4> words;
  };

  /// The index is clamped because a reader may see the IPv4 addresses of a slot's next occupant, and must not touch
  /// uncommitted memory. Relaxed: the writer has seen the bound before it publishes an index.
  size_t get_ipv6_index(uint64_t word) const {
    return std::min<size_t>(word & UINT32_MAX, ipv6_index_max_.load(std::memory_order_relaxed));
  }
  void commit_ipv6_records(size_t record_count);
  uint32_t store_ipv6_addresses(PackedEntry::AddressWords addresses);
  void add_overflow(size_t bucket_index);

  HugeArray<Bucket> buckets_;
  /// Dense, so that only the IPv6 share of the table is committed.
  HugeArray<Ipv6Addresses> ipv6_addresses_;
  /// Per bucket, the number of entries that have passed it. A count that reaches 255 stays there.
  HugeArray<uint8_t> overflow_counts_;
  std::atomic<size_t> ipv6_index_max_ = 0;
  /// A deque, so that a mass expiry never copies it.
  alignas(64) std::deque<uint32_t> free_ipv6_indexes_;
  std::atomic<uint32_t> used_ipv6_count_ = 0;
  HugeCommitter committer_;
  std::mutex commit_mutex_;  ///< Guards changes of the next member and of ipv6_index_max_.
  std::atomic<size_t> committed_ipv6_count_ = 0;
};

}  // namespace seawall
