#include "session/address_index.h"
#include "session/table_implementation.h"

namespace seawall {
namespace {

using Implementation = SessionTable::Implementation;

/// Returns `state` with an active_until whose truncated form is unambiguous under `new_clock`.
SlotState convert_tick(SlotState state, const ExpiryClock& old_clock, const ExpiryClock& new_clock,
                       bool restarts_timeouts) {
  if (restarts_timeouts) return state.replace_tick(new_clock.tick + Implementation::kCoverageTicks);
  const Tick active_until = state.get_value(old_clock.horizons[state.get_timeout_class()]).active_until;
  const Tick horizon = new_clock.horizons[state.get_timeout_class()];
  return state.replace_tick(horizon + std::clamp(active_until - horizon, -kTickSpanMax, kTickSpanMax));
}

/// Makes the visible entries local, and reclaims the others. The same pass checks the checksum.
void reset_partition(Implementation& table, size_t partition_index, const ExpiryClock& clock, bool restarts_timeouts) {
  uint64_t checksum = 0;
  uint64_t checksum_change = 0;
  size_t local_count = 0;
  table.expired_slots.clear();
  table.visit_entries(partition_index, [&](Slot& slot, const PackedEntry& entry) {
    const uint64_t key_hash = entry.hash_key(table.hash);
    const uint64_t term = compute_digest_term(key_hash, entry.state);
    checksum += term;
    if (!Implementation::is_visible(entry.state, table.clock)) return table.expired_slots.push_back(&slot);
    ++local_count;
    const SlotState local{convert_tick(entry.state, table.clock, clock, restarts_timeouts).bits |
                          SlotState::kLocalOnly};
    if (local.bits == entry.state.bits) return;
    slot.state.fetch_xor(local.bits ^ entry.state.bits);  // Keeps a dirty bit that a reader sets meanwhile.
    checksum_change += compute_digest_term(key_hash, local) - term;
  });
  table.local_counts[partition_index] = local_count;
  if (table.compare_checksum(partition_index, checksum, local_count))
    table.checksums[partition_index] += checksum_change;
  for (Slot* slot : table.expired_slots) {
    const PackedEntry entry = table.slots.read(*slot);
    if (entry.state.is_empty() || table.try_reclaim(*slot, entry, entry.hash_key(table.hash))) continue;
    table.set_local_only_bit(*slot);
  }
}

}  // namespace

void SessionTable::reset_for_reload(const ExpiryClock& clock, bool restarts_timeouts) {
  Implementation& table = *implementation_;
  for (size_t index = 0; index < get_partition_count(); ++index)
    reset_partition(table, index, clock, restarts_timeouts);
  table.changes.flush_changes();
  if (table.options.address_index != nullptr) table.options.address_index->end_sessions(clock);
  table.digest = {};
  table.has_replicated_entries = false;
  ++table.generation;
  table.publish_clock(clock);
}

void SessionTable::add_unconfirmed(const SessionEntry& entry) {
  Implementation& table = *implementation_;
  PackedEntry packed = PackedEntry::pack(entry);
  packed.state.bits |= SlotState::kLocalOnly;
  const uint64_t key_hash = packed.hash_key(table.hash);
  if (Slot* slot = table.slots.find(packed, key_hash).slot) {
    const SlotState stored = slot->load_state();
    if (stored.get_ticks_after(entry.value.active_until) >= 0) return;
    const SlotState raised = stored.replace_tick(entry.value.active_until);
    slot->state.fetch_xor(raised.bits ^ stored.bits);  // Keeps a dirty bit that a reader sets meanwhile.
    table.get_checksum(*slot) += compute_digest_term(key_hash, raised) - compute_digest_term(key_hash, stored);
    return;
  }
  try {
    table.insert(packed, key_hash);
  } catch (const TableFullError&) {
    ++table.dropped_count;
  }
}

size_t SessionTable::count_partitions_below(double hash_fraction) const {
  const Implementation& table = *implementation_;
  const auto bucket_count = static_cast<double>(table.slots.get_bucket_count());
  return static_cast<size_t>(hash_fraction * bucket_count) >> table.partition_shift;
}

size_t SessionTable::resolve_unconfirmed(size_t partition_index, UnexpiredAction action, bool includes_wrapped) {
  Implementation& table = *implementation_;
  size_t kept_count = 0;
  table.visit_entries(partition_index, [&](Slot& slot, const PackedEntry& entry) {
    if (!entry.state.has(SlotState::kLocalOnly)) return;
    const bool is_dirty = entry.state.has(SlotState::kDirty);
    if ((is_dirty || action != UnexpiredAction::kRemove) && !entry.state.is_expired(table.clock)) {
      if (!is_dirty && action == UnexpiredAction::kMarkDirty) table.set_dirty_bit(slot);
      ++kept_count;
      return;
    }
    if (is_dirty) return;
    const uint64_t key_hash = entry.hash_key(table.hash);
    if (!includes_wrapped && table.slots.get_home_index(key_hash) > table.slots.get_bucket_index(slot)) return;
    // A corrupted key is left to the scan.
    if (table.slots.find(entry, key_hash).slot == &slot) table.try_reclaim(slot, entry, key_hash);
  });
  table.changes.flush_changes();
  return kept_count;
}

}  // namespace seawall
