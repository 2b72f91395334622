#include "session/packed_codec.h"
#include "session/table_implementation.h"

namespace seawall {
namespace {

/// Each step is a loop over a group, so that its cache misses overlap.
constexpr size_t kGroupSize = 128;

template <typename Index>
std::span<const Index> get_group(const std::vector<Index>& indexes, size_t offset) {
  return std::span(indexes).subspan(offset, std::min(kGroupSize, indexes.size() - offset));
}

}  // namespace

bool SessionTable::take_dirty(size_t count_max, std::vector<SlotIndex>& slot_indexes) {
  Implementation& table = *implementation_;
  std::vector<size_t>& bucket_indexes = table.dirty_bucket_indexes;
  bucket_indexes.clear();
  const bool is_complete = table.dirty_buckets.take(count_max, bucket_indexes);
  size_t dirty_count = slot_indexes.size();
  slot_indexes.resize(dirty_count + bucket_indexes.size() * SlotArray::kSlotsPerBucket);
  for (size_t offset = 0; offset < bucket_indexes.size(); offset += kGroupSize) {
    const auto group = get_group(bucket_indexes, offset);
    for (const size_t bucket_index : group) table.slots.prefetch_bucket(bucket_index);
    for (const size_t bucket_index : group) {
      auto slot_index = static_cast<SlotIndex>(bucket_index * SlotArray::kSlotsPerBucket);
      for (const Slot& slot : table.slots.get_slots(bucket_index)) {
        slot_indexes[dirty_count] = slot_index++;
        dirty_count += static_cast<size_t>(slot.load_state().has(SlotState::kDirty));
      }
    }
  }
  slot_indexes.resize(dirty_count);
  return is_complete;
}

void SessionTable::encode_uncovered(std::vector<SlotIndex>& slot_indexes, int32_t margin_ticks, Bytes& entries) {
  const Implementation& table = *implementation_;
  SEAWALL_ASSERT(margin_ticks >= Implementation::kCoverageTicks);
  std::vector<SlotIndex> ipv6_indexes(slot_indexes.size());
  size_t ipv4_count = 0;
  size_t ipv6_count = 0;
  for (size_t offset = 0; offset < slot_indexes.size(); offset += kGroupSize) {
    const auto group = get_group(slot_indexes, offset);
    for (const SlotIndex index : group) prefetch_memory(&table.slots.get_slot(index));
    for (const SlotIndex index : group) {
      Slot& slot = table.slots.get_slot(index);
      const SlotState state = slot.load_state();
      if (!state.has(SlotState::kDirty)) continue;
      if (state.is_live(table.clock) && Implementation::is_covered(state, table.clock, margin_ticks)) {
        slot.state.store(state.bits & ~SlotState::kDirty, std::memory_order_release);
        continue;
      }
      slot_indexes[ipv4_count] = ipv6_indexes[ipv6_count] = index;
      ipv4_count += static_cast<size_t>(!state.has(SlotState::kIpv6));
      ipv6_count += static_cast<size_t>(state.has(SlotState::kIpv6));
    }
  }
  slot_indexes.resize(ipv4_count);
  for (const SlotIndex index : std::span(ipv6_indexes).first(ipv6_count)) {
    table.slots.prefetch_ipv6_addresses(table.slots.get_slot(slot_indexes.emplace_back(index)));
  }
  const size_t previous_size = entries.size();
  entries.resize(previous_size + ipv4_count * kIpv4EntrySize + ipv6_count * kIpv6EntrySize);
  uint8_t* position = entries.data() + previous_size;
  std::erase_if(slot_indexes, [&](SlotIndex index) {
    const Slot& slot = table.slots.get_slot(index);
    const PackedEntry entry = table.slots.read(slot);
    // A refresh would make a corrupted key a session everywhere. The scan will find and repair it.
    const bool is_corrupted = table.find(entry).slot != &slot;
    if (!is_corrupted) position = write_packed_entry(entry, position);
    return is_corrupted;
  });
  entries.resize(position - entries.data());
}

bool SessionTable::has_marked_hit() const { return implementation_->hit_dates.has_any_hit(); }

void SessionTable::remove_expired_dirty(std::span<const SlotIndex> slot_indexes,
                                        std::bitset<kTimeoutClassCount> timeout_classes,
                                        const std::array<HitSecond, kTimeoutClassCount>& recent_seconds) {
  Implementation& table = *implementation_;
  for (const SlotIndex index : slot_indexes) {
    Slot& slot = table.slots.get_slot(index);
    PackedEntry entry = table.slots.read(slot);
    if (!entry.state.has(SlotState::kDirty)) continue;
    const uint8_t timeout_class = entry.state.get_timeout_class();
    if (timeout_classes[timeout_class] && table.hit_dates.get_second(index) < recent_seconds[timeout_class] &&
        entry.state.is_expired(table.clock) && table.find(entry).slot == &slot) {
      entry.state.bits = slot.state &= ~SlotState::kDirty;
      table.try_reclaim(slot, entry, entry.hash_key(table.hash));
    } else {
      table.set_dirty_bit(slot);
    }
  }
}

size_t SessionTable::encode_extra_entries(size_t partition_index, Bytes& output) {
  Implementation& table = *implementation_;
  const auto is_local = [](const Slot* slot) { return slot->load_state().has(SlotState::kLocalOnly); };
  std::vector<Slot*>& local_slots = table.local_slots[partition_index];
  const size_t local_count = table.local_counts[partition_index];
  size_t slot_count = local_slots.size();
  if (local_slots.size() != local_count || !std::ranges::all_of(local_slots, is_local)) {
    local_slots = std::vector<Slot*>();
    table.visit_entries(partition_index, [&](Slot& slot, const PackedEntry& entry) {
      if (entry.state.has(SlotState::kLocalOnly)) local_slots.push_back(&slot);
    });
    slot_count += table.buckets_per_partition * SlotArray::kSlotsPerBucket;
  }
  EntryAppender appender(output);
  for (const Slot* slot : local_slots) {
    const PackedEntry entry = table.slots.read(*slot);
    if (entry.state.has(SlotState::kDirty) && !entry.state.is_expired(table.clock) && table.find(entry).slot == slot)
      appender.append_entry(entry);
  }
  appender.flush_entries();
  return slot_count;
}

void SessionTable::mark_dirty(const SessionEntry& entry) {
  SEAWALL_ASSERT(entry.value.proof != ProofLevel::kNone);
  Implementation& table = *implementation_;
  PackedEntry packed = PackedEntry::pack(entry);
  packed.state.bits |= SlotState::kDirty | SlotState::kLocalOnly;
  Slot* slot = table.find(packed).slot;
  try {
    table.set_dirty_bit(slot != nullptr ? *slot : table.insert(packed, packed.hash_key(table.hash)));
  } catch (const TableFullError&) {
    ++table.dropped_count;
  }
}

}  // namespace seawall
