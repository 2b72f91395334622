#include <bit>

#include "session/address_index.h"
#include "session/packed_codec.h"
#include "session/table_implementation.h"

namespace seawall {
namespace {

using Implementation = SessionTable::Implementation;

/// What the address index must record after a merge.
enum class IndexChange : uint8_t { kNone, kPair, kPairAndRemote };

/// Most refreshes stay within what the address index already holds for the remote address alone.
[[gnu::always_inline]] inline bool changes_remote_cell(SlotState stored, SlotState merged, const ExpiryClock& clock) {
  const auto get_epoch = [&](SlotState state) {
    return state.get_value(clock.tick).active_until.value / AddressIndex::kTicksPerEpoch;
  };
  return stored.has(SlotState::kLocalOnly) || get_epoch(stored) != get_epoch(merged) ||
         stored.get_proof() != merged.get_proof() || stored.get_timeout_class() != merged.get_timeout_class();
}

/// Returns false if the stored value stays.
[[gnu::always_inline]] inline bool try_replace(Implementation& table, const SlotArray::Match& match,
                                               const PackedEntry& entry, uint64_t key_hash, bool clear_covered) {
  const ExpiryClock& clock = table.clock;
  const SlotState stored = match.state;
  const bool was_live = stored.is_live(clock);
  const bool is_newer = !was_live || entry.state.get_value(clock.tick) > stored.get_value(clock.tick);
  const SlotState winner{is_newer ? entry.state.bits : stored.get_replicated_bits()};
  if (clear_covered && Implementation::is_covered(winner, clock)) {
    // A dirty bit that a reader sets at this moment is covered too, so no compare-and-swap is needed.
    match.slot->state.store(winner.bits | (stored.bits & SlotState::kOverflow), std::memory_order_release);
  } else if (is_newer) {
    constexpr uint64_t kKeptMask = SlotState::kOverflow | SlotState::kDirty;
    uint64_t bits = stored.bits;
    while (!match.slot->state.compare_exchange_weak(bits, winner.bits | (bits & kKeptMask))) {
    }
  }
  if (!is_newer) return false;

  if (was_live) {
    table.digest.remove(key_hash, stored);
  } else if (stored.has(SlotState::kLocalOnly) && !stored.has(SlotState::kDirty) &&
             stored.get_ticks_after(clock.tick) > winner.get_ticks_after(clock.tick)) {
    table.set_dirty_bit(*match.slot);  // The unconfirmed value may have covered hits that the merged one does not.
  }
  table.get_checksum(*match.slot) += compute_digest_term(key_hash, winner) - compute_digest_term(key_hash, stored);
  if (stored.has(SlotState::kLocalOnly)) --table.get_local_count(*match.slot);
  const PackedEntry previous{stored, entry.addresses};
  if (stored.get_proof() != winner.get_proof()) {
    table.count_for_server(entry, 1);
    table.count_for_server(previous, -1);
    if (was_live) table.notify_count_observer(entry, 1);
    if (was_live && stored.get_proof() == ProofLevel::kStrong) ++table.generation;
    if (winner.get_proof() == ProofLevel::kStrong) table.changes.record_upgraded(entry);
  } else if (!was_live) {
    table.notify_count_observer(previous, -1);
  }
  if (table.options.listener != nullptr && !Implementation::is_visible(stored, clock)) {
    table.changes.record_removed(previous);
    table.changes.record_added(entry);
  } else if (stored.get_timeout_class() != winner.get_timeout_class()) [[unlikely]] {
    table.changes.record_class_change(entry);
  }
  return true;
}

/// Collects entries of one address family and merges them together, so that their cache misses overlap and no branch
/// depends on the family.
template <bool IsIpv6>
class MergeBatch {
 public:
  // NOLINTNEXTLINE(*-member-init): the arrays are written before they are read
  MergeBatch(Implementation& table, bool clear_covered, EntryAppender* absent_entries)
      : table_(table), clear_covered_(clear_covered), absent_entries_(absent_entries) {}

  [[gnu::always_inline]] void add(const PackedEntry& entry) {
    states_[count_] = entry.state.bits;
    std::copy_n(entry.addresses.begin(), kAddressWordCount, addresses_[count_].begin());
    if (++count_ == kCapacity) flush();
  }

  [[gnu::noinline]] void flush() {
    size_t count = std::exchange(count_, 0);
    if (count == 0) return;
    hash_entries(count);
    update_end_ = updates_.data();
    if (absent_entries_ == nullptr && is_in_memory_order(count)) count = insert_absent_entries(count);
    prefetch_home_buckets(count);
    prefetch_further_memory(count);
    for (size_t index = 0; index < count; ++index) {
      const PackedEntry entry = get_entry(index);
      const IndexChange change = merge_entry(entry, hashes_[index]);
      if (change != IndexChange::kNone) append_update(entry, change);
    }
    if (update_end_ != updates_.data()) table_.options.address_index->record_updates({updates_.data(), update_end_});
  }

 private:
  static constexpr size_t kCapacity = 256;
  static constexpr size_t kAddressWordCount = IsIpv6 ? 4 : 1;

  /// Sets the family's bit again, so that the compiler knows it.
  [[gnu::always_inline]] PackedEntry get_entry(size_t index) const {
    const auto& words = addresses_[index];
    if constexpr (IsIpv6) {
      return {{states_[index] | SlotState::kIpv6}, words};
    } else {
      return {{states_[index] & ~SlotState::kIpv6}, {words[0]}};
    }
  }

  void hash_entries(size_t count) {
    const KeyedHash hash = table_.hash;  // A copy, which the stores below cannot alias.
    for (size_t index = 0; index < count; ++index) hashes_[index] = get_entry(index).hash_key(hash);
  }

  [[gnu::always_inline]] void append_update(const PackedEntry& entry, IndexChange change) {
    const AddressIndex* const address_index = table_.options.address_index;
    if (address_index == nullptr) return;
    update_end_ = address_index->write_updates(entry, change == IndexChange::kPairAndRemote, update_end_);
  }

  /// Inserts the entries that are absent and fit into their home bucket, as nine tenths of a snapshot do. Moves the
  /// others to the front, and returns their count.
  [[gnu::noinline]] size_t insert_absent_entries(size_t count) {
    constexpr size_t kReadAheadBucketCount = 512;
    constexpr size_t kSumPrefetchDistance = 8;
    SlotArray& slots = table_.slots;
    const size_t first_index = slots.get_home_index(hashes_[0]);
    size_t kept_count = 0;
    for (size_t index = 0; index < count; ++index) {
      // The processor's own prefetcher stops at every 4 KiB.
      slots.prefetch_bucket(std::min(first_index + kReadAheadBucketCount + index, slots.get_bucket_count() - 1));
      table_.digest.prefetch_sum({states_[std::min(index + kSumPrefetchDistance, count - 1)]});
      const PackedEntry entry = get_entry(index);
      const uint64_t key_hash = hashes_[index];
      const size_t home_index = slots.get_home_index(key_hash);
      Slot* const slot = slots.find_home_slot(home_index, entry, key_hash);
      if (slot == nullptr || !entry.state.is_live(table_.clock)) [[unlikely]] {
        states_[kept_count] = states_[index];
        addresses_[kept_count] = addresses_[index];
        hashes_[kept_count++] = key_hash;
        continue;
      }
      table_.index_entry(home_index, entry, key_hash);
      slots.occupy_home_slot(*slot, entry, key_hash);
      table_.count_entry(home_index, entry, key_hash);
      table_.digest.add(key_hash, entry.state);
      append_update(entry, IndexChange::kPairAndRemote);
    }
    table_.has_replicated_entries = table_.has_replicated_entries || kept_count < count;
    return kept_count;
  }

  /// Prefetches have loops of their own: other instructions between them would keep their page walks from overlapping.
  void prefetch_home_buckets(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      prefetched_[index] = &table_.slots.get_slots(table_.slots.get_home_index(hashes_[index]));
    }
    for (const void* address : std::span(prefetched_).first(count)) prefetch_memory(address);
    for (const uint64_t bits : std::span(states_).first(count)) table_.digest.prefetch_sum({bits});
  }

  /// Guesses whether the entries are part of a snapshot.
  [[nodiscard]] bool is_in_memory_order(size_t count) const {
    return table_.slots.get_home_index(hashes_[count - 1] - hashes_[0]) < table_.buckets_per_partition;
  }

  /// Prefetches the IPv6 record of a likely match, or else what an insert touches beside the home bucket.
  void prefetch_further_memory(size_t count) {
    const SlotArray& slots = table_.slots;
    size_t address_count = 0;
    for (size_t index = 0; index < count; ++index) {
      const size_t home_index = slots.get_home_index(hashes_[index]);
      const auto& bucket = slots.get_slots(home_index);
      const unsigned candidates = slots.find_candidates(home_index, get_entry(index), hashes_[index]);
      if (IsIpv6 && candidates != 0) {
        prefetched_[address_count++] = slots.locate_ipv6_addresses(bucket[std::countr_zero(candidates)]);
        continue;
      }
      const auto is_absent = static_cast<size_t>(candidates == 0);
      const auto is_full = static_cast<size_t>(!bucket.back().load_state().is_empty());
      const auto has_overflow = static_cast<size_t>(slots.has_overflow(home_index));
      prefetched_[address_count] = table_.key_filter.locate_cell(home_index);
      address_count += is_absent;
      prefetched_[address_count] = &bucket + 1;
      address_count += is_absent & (is_full | has_overflow);
      prefetched_[address_count] = slots.locate_overflow_count(home_index);
      address_count += is_absent & is_full & ~has_overflow;
    }
    for (const void* address : std::span(prefetched_).first(address_count)) prefetch_memory(address);
  }

  [[gnu::always_inline]] IndexChange merge_entry(const PackedEntry& entry, uint64_t key_hash) {
    if (!entry.state.is_live(table_.clock)) return IndexChange::kNone;
    const SlotArray::Match match = table_.slots.find(entry, key_hash);
    if (match.slot == nullptr) {
      if (absent_entries_ != nullptr) {
        absent_entries_->append_entry(entry);
        return IndexChange::kNone;
      }
      table_.insert(entry, key_hash);
    } else if (!try_replace(table_, match, entry, key_hash, clear_covered_)) {
      return IndexChange::kNone;
    }
    table_.digest.add(key_hash, entry.state);
    table_.has_replicated_entries = true;
    const bool changes_remote = match.slot == nullptr || changes_remote_cell(match.state, entry.state, table_.clock);
    return changes_remote ? IndexChange::kPairAndRemote : IndexChange::kPair;
  }

  Implementation& table_;
  bool clear_covered_;
  EntryAppender* absent_entries_;  ///< If set, it receives the entries that would need a new slot.
  size_t count_ = 0;
  std::array<uint64_t, kCapacity> states_;
  std::array<std::array<uint64_t, kAddressWordCount>, kCapacity> addresses_;
  std::array<uint64_t, kCapacity> hashes_;
  std::array<const void*, 3 * kCapacity> prefetched_;
  std::array<AddressIndex::Update, 2 * kCapacity> updates_;
  AddressIndex::Update* update_end_ = nullptr;
};

/// Merges the results of `count` calls of `get_next_entry`.
template <typename Generator>
void merge_entries(Implementation& table, size_t count, bool clear_covered, Generator get_next_entry,
                   EntryAppender* absent_entries = nullptr) {
  MergeBatch<false> ipv4_batch(table, clear_covered, absent_entries);
  MergeBatch<true> ipv6_batch(table, clear_covered, absent_entries);
  for (; count > 0; --count) {
    const PackedEntry entry = get_next_entry();
    entry.is_ipv6() ? ipv6_batch.add(entry) : ipv4_batch.add(entry);
  }
  ipv4_batch.flush();
  ipv6_batch.flush();
  table.changes.flush_changes();
}

}  // namespace

void SessionTable::merge(std::span<const SessionEntry> entries, bool clear_covered) {
  merge_entries(*implementation_, entries.size(), clear_covered, [next = entries.begin()]() mutable {
    SEAWALL_ASSERT(next->value.proof != ProofLevel::kNone);
    return PackedEntry::pack(*next++);
  });
}

size_t SessionTable::merge_encoded(ByteView entries, bool clear_covered) {
  const size_t entry_count = count_entries(entries);
  merge_entries(*implementation_, entry_count, clear_covered,
                [position = entries.data()]() mutable { return read_packed_entry(position); });
  return entry_count;
}

Bytes SessionTable::merge_existing(ByteView entries) {
  Bytes absent_entries;
  absent_entries.reserve(entries.size());
  EntryAppender appender(absent_entries);
  const auto read_entry = [position = entries.data()]() mutable { return read_packed_entry(position); };
  merge_entries(*implementation_, count_entries(entries), false, read_entry, &appender);
  appender.flush_entries();
  return absent_entries;
}

}  // namespace seawall
