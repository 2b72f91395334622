#include <tuple>

#include "session/table_implementation.h"

namespace seawall {
namespace {

/// Look-ups become slow above this share of the slots, which is 142% of max_sessions.
constexpr size_t kVisiblePercentMax = 85;
/// The occupancy of a smaller partition is mostly chance.
constexpr size_t kVisibleCountMin = 128;
/// Above this share of the slots, the length of a probe approaches that of the table.
constexpr size_t kLivePercentMax = 96;
/// At max_sessions, fewer than one insert in a million probes this many buckets.
constexpr size_t kLongProbeCount = 32;
constexpr size_t kRefreshedBucketCountMax = 4;

}  // namespace

bool SessionTable::Implementation::try_reclaim(Slot& slot, const PackedEntry& entry, uint64_t key_hash) {
  if (entry.state.has(SlotState::kDirty) || !slots.try_vacate(slot, entry.state, key_hash)) return false;
  low_ports.remove_entry(LowPortIndex::get_cell(entry));
  refresh_key_filter(slots.get_home_index(key_hash));
  get_checksum(slot) -= compute_digest_term(key_hash, entry.state);
  if (entry.state.has(SlotState::kLocalOnly)) --get_local_count(slot);
  count_for_server(entry, -1);
  changes.record_removed(entry);
  return true;
}

void SessionTable::Implementation::refresh_key_filter(size_t home_index) const {
  if (!key_filter.is_enabled()) return;
  KeyFilter::Bits bits = 0;
  size_t index = home_index;
  // A long chain keeps the bits of removed keys, which costs only time.
  for (size_t probe_count = 0; probe_count < kRefreshedBucketCountMax; ++probe_count) {
    for (const Slot& slot : slots.get_slots(index)) {
      if (slot.load_state().is_empty()) continue;
      const uint64_t key_hash = slots.read(slot).hash_key(hash);
      if (slots.get_home_index(key_hash) == home_index) bits |= KeyFilter::get_bits(key_hash);
    }
    if (!slots.has_overflow(index)) return key_filter.store_bits(home_index, bits);
    index = slots.get_next_index(index);
  }
}

Slot& SessionTable::Implementation::find_free_slot(uint64_t key_hash) {
  const size_t live_count_max = slots.get_bucket_count() * SlotArray::kSlotsPerBucket * kLivePercentMax / 100;
  size_t bucket_index = slots.get_home_index(key_hash);
  for (size_t probe_count = 1; probe_count <= slots.get_bucket_count(); ++probe_count) {
    if (Slot* slot = slots.find_empty_slot(bucket_index)) return *slot;
    for (Slot& slot : slots.get_slots(bucket_index)) {
      if (is_visible(slot.load_state(), clock)) continue;
      const PackedEntry stored = slots.read(slot);
      if (try_reclaim(slot, stored, stored.hash_key(hash))) return slot;
    }
    const bool is_long_probe = probe_count % kLongProbeCount == 0;
    if (is_long_probe && digest.count_entries() > live_count_max) break;
    if (is_long_probe && drop_excess_entries(bucket_index >> partition_shift, 0)) {
      bucket_index = slots.get_home_index(key_hash);
      probe_count = 0;
    } else {
      bucket_index = slots.get_next_index(bucket_index);
    }
  }
  throw TableFullError("the session table has no free slot with {} sessions; raise max_sessions ({})",
                       digest.count_entries(), options.max_sessions);
}

bool SessionTable::Implementation::drop_excess_entries(size_t partition_index, size_t live_count_min) {
  // The order of dropping: the unconfirmed entries that are nearest to their expiry, then the dirty ones.
  std::vector<std::tuple<int32_t, uint32_t, Slot*>> candidates;
  size_t live_count = 0;
  visit_entries(partition_index, [&](Slot& slot, const PackedEntry& entry) {
    const SlotState state = entry.state;
    if (state.is_live(clock)) {
      ++live_count;
    } else if (is_visible(state, clock)) {
      const int32_t remaining_ticks = state.get_ticks_after(clock.horizons[state.get_timeout_class()]);
      // The low bits of the hash spread equal entries over the partition.
      candidates.emplace_back(state.has(SlotState::kDirty) ? INT32_MAX : remaining_ticks,
                              static_cast<uint32_t>(entry.hash_key(hash)), &slot);
    }
  });
  const size_t slot_count = std::min(buckets_per_partition, slots.get_bucket_count()) * SlotArray::kSlotsPerBucket;
  const size_t visible_count_max = std::max(slot_count * kVisiblePercentMax / 100, kVisibleCountMin);
  const size_t kept_count = visible_count_max - std::min(visible_count_max, std::max(live_count, live_count_min));
  if (candidates.size() <= kept_count) return false;
  const auto first_kept = candidates.end() - static_cast<ptrdiff_t>(kept_count);
  std::ranges::nth_element(candidates, first_kept);
  const uint64_t previous_count = dropped_count;
  for (const auto& candidate : std::span(candidates.begin(), first_kept)) drop_entry(*std::get<Slot*>(candidate));
  return dropped_count != previous_count;
}

void SessionTable::Implementation::drop_entry(Slot& slot) {
  if (find(slots.read(slot)).slot != &slot) return;  // A corrupted key is left to the scan.
  slot.state.fetch_and(~SlotState::kDirty);
  const PackedEntry entry = slots.read(slot);
  if (try_reclaim(slot, entry, entry.hash_key(hash))) ++dropped_count;
}

void SessionTable::reserve_slots(size_t partition_index, uint64_t session_count) {
  Implementation& table = *implementation_;
  const uint64_t share = session_count * table.buckets_per_partition / table.slots.get_bucket_count();
  table.drop_excess_entries(partition_index, std::min(share, session_count));
}

void SessionTable::drop_unreplicated(std::span<const SlotIndex> slot_indexes) {
  Implementation& table = *implementation_;
  for (const SlotIndex index : slot_indexes) {
    Slot& slot = table.slots.get_slot(index);
    const SlotState state = slot.load_state();
    if (state.has(SlotState::kDirty) && !state.is_live(table.clock)) table.drop_entry(slot);
  }
}

uint64_t SessionTable::take_dropped_count() { return std::exchange(implementation_->dropped_count, 0); }

void SessionTable::Implementation::announce_entry(const PackedEntry& entry) {
  count_for_server(entry, 1);
  changes.record_added(entry);
}

}  // namespace seawall
