#include "session/derived_state.h"

namespace seawall {
namespace {

using Implementation = SessionTable::Implementation;

constexpr size_t kShardCount = 16;

/// What a scan of consecutive partitions derives from their slots.
struct Shard {
  LiveDigest digest;
  ServerCounter server_counter;
  std::vector<uint32_t> ipv6_indexes;
  std::vector<SlotIndex> special_slot_indexes;
  /// The keys whose home bucket is in another partition. Another thread may be writing their cells of the KeyFilter.
  std::vector<uint64_t> displaced_key_hashes;
  /// The weight of the buckets that the entries have passed, minus that of the overflow counts. All shards' sum is 0.
  uint64_t overflow_difference = 0;
  bool has_wrong_overflow_flag = false;
};

/// Returns the sum of the weights of the buckets from `first_index` up to `end_index`, which may have wrapped.
uint64_t compute_path_weight(uint64_t first_index, uint64_t end_index) {
  return end_index * end_index * end_index - first_index * first_index * first_index;
}

void scan_overflow_counts(const Implementation& table, size_t partition_index, Shard& shard) {
  const SlotArray& slots = table.slots;
  const size_t end = std::min((partition_index + 1) * table.buckets_per_partition, slots.get_bucket_count());
  for (size_t index = partition_index * table.buckets_per_partition; index < end; ++index) {
    const uint8_t count = slots.get_overflow_count(index);
    shard.overflow_difference -= count * compute_path_weight(index, slots.get_next_index(index));
    shard.has_wrong_overflow_flag |= slots.has_overflow(index) != (count != 0);
  }
}

/// Returns the partition's checksum.
uint64_t scan_partition(const Implementation& table, size_t partition_index, const ExpiryClock& clock, Shard& shard) {
  uint64_t checksum = 0;
  table.visit_entries(partition_index, [&](Slot& slot, const PackedEntry& entry) {
    const uint64_t key_hash = entry.hash_key(table.hash);
    checksum += compute_digest_term(key_hash, entry.state);
    const size_t home_index = table.slots.get_home_index(key_hash);
    shard.overflow_difference += compute_path_weight(home_index, table.slots.get_bucket_index(slot));
    if (home_index >> table.partition_shift == partition_index) [[likely]] {
      table.key_filter.add_key(home_index, key_hash);
    } else {
      shard.displaced_key_hashes.push_back(key_hash);
    }
    if (entry.state.is_live(clock)) shard.digest.add(key_hash, entry.state);
    if (table.options.count_servers) shard.server_counter.add(entry, 1);
    if (entry.is_ipv6()) shard.ipv6_indexes.push_back(table.slots.get_ipv6_index(slot));
    if (DerivedState::is_special(entry.state)) shard.special_slot_indexes.push_back(table.slots.get_slot_index(slot));
  });
  return checksum;
}

/// Leaves only what the log has replicated, and the unexpired extra sessions, of which no other node may have a copy.
void forget_observations(Implementation& table, const std::vector<Slot*>& dirty_slots, bool keeps_unconfirmed) {
  for (Slot* slot : dirty_slots) {
    PackedEntry entry = table.slots.read(*slot);
    if (entry.state.has(SlotState::kLocalOnly)) ++table.get_local_count(*slot);
    const bool is_extra =
        entry.state.has(SlotState::kLocalOnly) && (keeps_unconfirmed || entry.state.has(SlotState::kDirty));
    if (is_extra && !entry.state.is_expired(table.clock) && table.find(entry).slot == slot) {
      if (entry.state.has(SlotState::kDirty)) table.set_dirty_bit(*slot);
      continue;
    }
    entry.state.bits = slot->state &= ~SlotState::kDirty;
    if (!entry.state.is_live(table.clock)) table.try_reclaim(*slot, entry, entry.hash_key(table.hash));
  }
}

SlotArray::Ipv6Allocation find_ipv6_allocation(const std::vector<Shard>& shards) {
  std::vector<bool> is_index_used;
  for (const Shard& shard : shards) {
    for (const uint32_t index : shard.ipv6_indexes) {
      if (index >= is_index_used.size()) is_index_used.resize(index + 1);
      is_index_used[index] = true;
    }
  }
  SlotArray::Ipv6Allocation allocation{static_cast<uint32_t>(is_index_used.size())};
  for (uint32_t index = 0; index < allocation.used_count; ++index) {
    if (!is_index_used[index]) allocation.free_indexes.push_back(index);
  }
  return allocation;
}

/// Also fills the KeyFilter. Returns no value if the overflow counts do not match the slots.
std::optional<DerivedState> scan_table(const Implementation& table, const ExpiryClock& clock,
                                       const ParallelRunner& run_parallel) {
  std::vector<Shard> shards(kShardCount);
  DerivedState state{.checksums = std::vector<uint64_t>(table.checksums.size())};
  std::vector<uint64_t>& checksums = state.checksums;
  run_parallel(kShardCount, [&](size_t shard_index) {
    Shard shard;  // A local, so that neighbouring shards share no cache line.
    shard.digest.set_horizons(clock);
    const size_t end = (shard_index + 1) * checksums.size() / kShardCount;
    for (size_t index = shard_index * checksums.size() / kShardCount; index < end; ++index) {
      checksums[index] = scan_partition(table, index, clock, shard);
      scan_overflow_counts(table, index, shard);
    }
    shards[shard_index] = std::move(shard);
  });
  uint64_t overflow_difference = 0;
  state.digest.set_horizons(clock);
  for (Shard& shard : shards) {
    overflow_difference += shard.overflow_difference;
    state.digest.merge(shard.digest);
    state.server_counter.merge(shard.server_counter);
    std::ranges::copy(shard.special_slot_indexes, std::back_inserter(state.special_slot_indexes));
    for (const uint64_t hash : shard.displaced_key_hashes)
      table.key_filter.add_key(table.slots.get_home_index(hash), hash);
  }
  if (overflow_difference != 0 || std::ranges::any_of(shards, &Shard::has_wrong_overflow_flag)) return std::nullopt;
  state.ipv6_allocation = find_ipv6_allocation(shards);
  return state;
}

}  // namespace

bool SessionTable::adopt_memory(const ExpiryClock& clock, std::optional<uint64_t> expected_digest,
                                const ParallelRunner& run_parallel) {
  Implementation& table = *implementation_;
  SEAWALL_ASSERT(!table.has_replicated_entries);
  table.slots.expose_all_ipv6_records();
  const Bytes offered = std::exchange(table.offered_derived_state, {});
  std::optional<DerivedState> state = decode_derived_state(table, clock, offered, run_parallel);
  if (!state || state->digest.get_total().digest != expected_digest) state = scan_table(table, clock, run_parallel);
  if (!state || (expected_digest && state->digest.get_total().digest != *expected_digest)) {
    table.slots.restore_ipv6_allocation({});
    table.key_filter.clear();
    return false;
  }

  if (!state->key_filter_bytes.empty()) table.key_filter.restore_bytes(state->key_filter_bytes);
  table.publish_clock(clock);
  table.checksums = std::move(state->checksums);
  table.digest = std::move(state->digest);
  table.server_counter = std::move(state->server_counter);
  table.scan_partition_index = state->scan_partition_index;
  table.has_replicated_entries = true;
  table.slots.restore_ipv6_allocation(state->ipv6_allocation);
  std::vector<Slot*> dirty_slots;
  for (const SlotIndex index : state->special_slot_indexes) {
    Slot& slot = table.slots.get_slot(index);
    const PackedEntry entry = table.slots.read(slot);
    table.low_ports.add_entry(LowPortIndex::get_cell(entry));
    if (entry.state.has(SlotState::kDirty | SlotState::kLocalOnly)) dirty_slots.push_back(&slot);
  }
  forget_observations(table, dirty_slots, /*keeps_unconfirmed=*/!expected_digest);
  return true;
}

bool SessionTable::has_local_entries() const {
  return std::ranges::any_of(implementation_->local_counts, [](size_t count) { return count != 0; });
}

}  // namespace seawall
