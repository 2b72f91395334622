#include "session/table_implementation.h"

namespace seawall {
namespace {

using Implementation = SessionTable::Implementation;

constexpr size_t kShardCount = 16;

/// What a scan of consecutive partitions derives from their slots.
struct Shard {
  LiveDigest digest;
  ServerCounter server_counter;
  std::vector<uint32_t> ipv6_indexes;
  std::vector<Slot*> dirty_slots;
  std::vector<LowPortIndex::Cell> low_port_cells;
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
    shard.overflow_difference +=
        compute_path_weight(table.slots.get_home_index(key_hash), table.slots.get_bucket_index(slot));
    if (entry.state.is_live(clock)) shard.digest.add(key_hash, entry.state);
    if (table.options.count_servers) shard.server_counter.add(entry, 1);
    if (entry.is_ipv6()) shard.ipv6_indexes.push_back(table.slots.get_ipv6_index(slot));
    if (entry.state.has(SlotState::kDirty | SlotState::kLocalOnly)) shard.dirty_slots.push_back(&slot);
    const LowPortIndex::Cell cell = LowPortIndex::get_cell(entry);
    if (cell != LowPortIndex::kHighPortCell) shard.low_port_cells.push_back(cell);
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

}  // namespace

bool SessionTable::adopt_memory(const ExpiryClock& clock, std::optional<uint64_t> expected_digest,
                                const ParallelRunner& run_parallel) {
  Implementation& table = *implementation_;
  SEAWALL_ASSERT(!table.has_replicated_entries);
  std::vector<Shard> shards(kShardCount);
  std::vector<uint64_t> checksums(get_partition_count());
  table.slots.expose_all_ipv6_records();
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
  uint64_t digest = 0;
  uint64_t overflow_difference = 0;
  for (const Shard& shard : shards) {
    digest += shard.digest.get_total().digest;
    overflow_difference += shard.overflow_difference;
  }
  if (digest != expected_digest.value_or(digest) || overflow_difference != 0 ||
      std::ranges::any_of(shards, &Shard::has_wrong_overflow_flag)) {
    table.slots.restore_ipv6_allocation({});
    return false;
  }

  table.publish_clock(clock);
  table.checksums = std::move(checksums);
  table.has_replicated_entries = true;
  std::vector<bool> is_ipv6_index_used;
  for (Shard& shard : shards) {
    table.digest.merge(shard.digest);
    table.server_counter.merge(shard.server_counter);
    for (const LowPortIndex::Cell cell : shard.low_port_cells) table.low_ports.add_entry(cell);
    for (const uint32_t index : shard.ipv6_indexes) {
      if (index >= is_ipv6_index_used.size()) is_ipv6_index_used.resize(index + 1);
      is_ipv6_index_used[index] = true;
    }
  }
  table.slots.restore_ipv6_allocation(is_ipv6_index_used);
  for (const Shard& shard : shards)
    forget_observations(table, shard.dirty_slots, /*keeps_unconfirmed=*/!expected_digest);
  return true;
}

bool SessionTable::has_local_entries() const {
  return std::ranges::any_of(implementation_->local_counts, [](size_t count) { return count != 0; });
}

}  // namespace seawall
