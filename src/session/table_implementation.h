#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <vector>

#include "session/change_buffer.h"
#include "session/digest.h"
#include "session/dirty_bitmap.h"
#include "session/hit_dates.h"
#include "session/key_filter.h"
#include "session/low_port_index.h"
#include "session/server_counter.h"
#include "session/slot_array.h"
#include "session/table.h"

namespace seawall {

/// The state behind SessionTable. table_reader.cpp has the calls of any thread, table_merge.cpp the merges,
/// table_writer.cpp the allocation of slots, table_dirty.cpp the dirty entries, table_reload.cpp the unconfirmed ones
/// and table_maintenance.cpp the scans.
class SessionTable::Implementation {
 public:
  /// An entry is covered while active_until >= tick + kCoverageTicks.
  static constexpr int32_t kCoverageTicks = 2;

  explicit Implementation(const TableOptions& table_options);

  static bool is_covered(SlotState state, const ExpiryClock& clock, int32_t margin_ticks = kCoverageTicks) {
    return !state.has(SlotState::kLocalOnly) && state.get_ticks_after(clock.tick) >= margin_ticks;
  }
  static bool is_visible(SlotState state, const ExpiryClock& clock) {
    return !state.is_empty() && (state.has(SlotState::kDirty | SlotState::kLocalOnly) || state.is_live(clock));
  }
  static StoredSession to_stored_session(const PackedEntry& entry, const ExpiryClock& clock);

  /// Calls `visitor(slot, entry)` for each occupied slot of a partition. IPv4 and IPv6 entries come in runs, which
  /// makes the branches on the family predictable, here and on the node that loads a snapshot.
  template <typename Visitor>
  [[gnu::always_inline]] void visit_entries(size_t partition_index, Visitor visitor) const {
    constexpr size_t kGroupBucketCount = 128;
    using SlotList = std::array<Slot*, kGroupBucketCount * SlotArray::kSlotsPerBucket>;
    const size_t end = std::min((partition_index + 1) * buckets_per_partition, slots.get_bucket_count());
    for (size_t first = partition_index * buckets_per_partition; first < end; first += kGroupBucketCount) {
      // Collecting first avoids a branch on each slot's unpredictable occupancy.
      SlotList ipv4_slots;  // NOLINT(*-member-init): written before it is read
      SlotList ipv6_slots;  // NOLINT(*-member-init)
      size_t ipv4_count = 0;
      size_t ipv6_count = 0;
      const size_t slot_count = std::min(kGroupBucketCount, end - first) * SlotArray::kSlotsPerBucket;
      for (Slot& slot : std::span(slots.get_slots(first).data(), slot_count)) {
        const SlotState state = slot.load_state();
        const auto is_occupied = static_cast<size_t>(!state.is_empty());
        const auto is_ipv6 = static_cast<size_t>(state.has(SlotState::kIpv6));
        ipv4_slots[ipv4_count] = ipv6_slots[ipv6_count] = &slot;
        ipv4_count += is_occupied & ~is_ipv6;
        ipv6_count += is_occupied & is_ipv6;
      }
      for (Slot* slot : std::span(ipv6_slots).first(ipv6_count)) slots.prefetch_ipv6_addresses(*slot);
      for (const auto run : {std::span(ipv4_slots).first(ipv4_count), std::span(ipv6_slots).first(ipv6_count)}) {
        for (Slot* slot : run) visitor(*slot, slots.read(*slot));
      }
    }
  }

  ExpiryClock load_clock() const;
  void publish_clock(const ExpiryClock& new_clock);
  SlotArray::Match find(const PackedEntry& key) const { return slots.find(key, key.hash_key(hash)); }
  uint64_t& get_checksum(const Slot& slot) { return checksums[slots.get_bucket_index(slot) >> partition_shift]; }
  size_t& get_local_count(const Slot& slot) { return local_counts[slots.get_bucket_index(slot) >> partition_shift]; }

  /// Stores `entry`, whose key must be absent. The digest is the caller's to update.
  [[gnu::always_inline]] Slot& insert(const PackedEntry& entry, uint64_t key_hash) {
    const size_t home_index = slots.get_home_index(key_hash);
    Slot* slot = slots.find_empty_slot(home_index);
    if (slot == nullptr) slot = &find_free_slot(key_hash);
    index_entry(home_index, entry, key_hash);
    slots.occupy(*slot, entry, key_hash);
    if (entry.state.has(SlotState::kLocalOnly)) ++get_local_count(*slot);
    count_entry(slots.get_bucket_index(*slot), entry, key_hash);
    return *slot;
  }
  /// Lets look-ups reach a new entry. It precedes the publication of the slot.
  [[gnu::always_inline]] void index_entry(size_t home_index, const PackedEntry& entry, uint64_t key_hash) {
    low_ports.add_entry(LowPortIndex::get_cell(entry));
    key_filter.add_key(home_index, key_hash);
  }
  /// Recomputes a bucket's bits of the KeyFilter from the slots.
  void refresh_key_filter(size_t home_index) const;
  /// Adds a new entry to the checksum of its partition and to the counts of its server, and tells the listener.
  [[gnu::always_inline]] void count_entry(size_t bucket_index, const PackedEntry& entry, uint64_t key_hash) {
    checksums[bucket_index >> partition_shift] += compute_digest_term(key_hash, entry.state);
    if (options.count_servers || options.listener != nullptr) announce_entry(PackedEntry(entry));
  }
  /// Returns the first empty or reclaimable slot from the home bucket on, or throws TableFullError.
  Slot& find_free_slot(uint64_t key_hash);
  /// Drops the entries that are not live and do not fit beside the partition's live ones, or beside `live_count_min`.
  /// Returns true if it dropped any.
  bool drop_excess_entries(size_t partition_index, size_t live_count_min);
  void drop_entry(Slot& slot);
  void set_dirty_bit(Slot& slot) {
    slot.state.fetch_or(SlotState::kDirty);
    dirty_buckets.mark(slots.get_bucket_index(slot));
  }
  void set_local_only_bit(Slot& slot) {
    if (!SlotState{slot.state.fetch_or(SlotState::kLocalOnly)}.has(SlotState::kLocalOnly)) ++get_local_count(slot);
  }
  void announce_entry(const PackedEntry& entry);
  /// Removes the expired `entry` from `slot` unless it has become dirty.
  bool try_reclaim(Slot& slot, const PackedEntry& entry, uint64_t key_hash);
  void count_for_server(const PackedEntry& entry, int32_t count) {
    if (!options.count_servers) return;
    server_counter.add(entry, count);
    if (count < 0) notify_count_observer(entry, count);
  }
  void notify_count_observer(const PackedEntry& entry, int32_t count) const {
    if (count_observer) [[unlikely]] {
      count_observer(entry.unpack(clock.tick), count);
    }
  }
  /// Reclaims an expired slot, unless it is dirty.
  void retire_slot(Slot& slot, const PackedEntry& entry, uint64_t key_hash);
  /// Returns false, and repairs the partition, if its recomputed `checksum` or `local_count` is wrong.
  bool compare_checksum(size_t partition_index, uint64_t checksum, size_t local_count);
  void repair_partition(size_t partition_index);

  // Read by every thread.
  const TableOptions options;
  const KeyedHash hash;
  const size_t buckets_per_partition;
  const unsigned partition_shift;
  /// The tick, then the horizons. Readers may mix two successive clocks, which is as if they had read earlier.
  std::array<std::atomic<uint32_t>, 1 + kTimeoutClassCount> published_clock{};
  std::atomic<uint64_t> generation = 0;
  SlotArray slots;
  DirtyBitmap dirty_buckets;
  HitDates hit_dates;
  LowPortIndex low_ports;
  KeyFilter key_filter{options.has_key_filter ? slots.get_bucket_count() : 0};

  // The writer's own.
  alignas(64) ExpiryClock clock;
  LiveDigest digest;
  /// Per partition, the sum of the digest terms of all occupied slots, expired ones too.
  std::vector<uint64_t> checksums;
  /// Per partition, the number of entries with kLocalOnly. The checksum omits that bit, but snapshots depend on it.
  std::vector<size_t> local_counts;
  /// Per partition, the slots of those entries when encode_extra_entries last searched for them.
  std::vector<std::vector<Slot*>> local_slots = std::vector<std::vector<Slot*>>(local_counts.size());
  std::vector<size_t> suspect_partition_indexes;
  ServerCounter server_counter;
  CountObserver count_observer;
  ChangeBuffer changes{options.listener};
  std::vector<size_t> dirty_bucket_indexes;
  std::vector<Slot*> expired_slots;
  size_t scan_partition_index = 0;
  uint64_t dropped_count = 0;
  Bytes offered_derived_state;
  /// Whether a slot may hold a replicated entry, live or expired.
  bool has_replicated_entries = false;
};

}  // namespace seawall
