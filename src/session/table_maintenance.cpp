#include "session/address_index.h"
#include "session/table_implementation.h"

namespace seawall {
namespace {

using Implementation = SessionTable::Implementation;

/// Bounds the search, and the probability that a wrong combination matches a 64-bit checksum.
constexpr size_t kCombinationCountMax = 65536;

/// Returns the digest term of each key that differs from that of `entry` in one bit and could be stored in `slot`.
std::vector<uint64_t> list_original_terms(const Implementation& table, const Slot& slot, PackedEntry entry) {
  std::vector<uint64_t> terms;
  const size_t bucket_index = table.slots.get_bucket_index(slot);
  const auto add_term = [&](const PackedEntry& original) {
    const uint64_t key_hash = original.hash_key(table.hash);
    size_t index = table.slots.get_home_index(key_hash);
    while (index != bucket_index && table.slots.has_overflow(index)) index = table.slots.get_next_index(index);
    if (index == bucket_index) terms.push_back(compute_digest_term(key_hash, original.state));
  };
  const auto add_terms = [&](uint64_t& word, uint64_t mask) {
    for (uint64_t bit = 1; (bit & mask) != 0; bit <<= 1) {
      word ^= bit;
      add_term(entry);
      word ^= bit;
    }
  };
  add_terms(entry.state.bits, SlotState::kKeyMask & ~SlotState::kIpv6);
  for (uint64_t& word : std::span(entry.addresses).first(entry.is_ipv6() ? entry.addresses.size() : 1)) {
    add_terms(word, UINT64_MAX);
  }
  // kIpv6 decides how the slot's address word is read.
  add_term(table.slots.read(Slot{entry.state.bits ^ SlotState::kIpv6, slot.addresses.load()}));
  return terms;
}

/// Returns every sum of one of `sums` and one of `terms`, or none if they exceed kCombinationCountMax.
std::vector<uint64_t> combine_terms(const std::vector<uint64_t>& sums, const std::vector<uint64_t>& terms) {
  std::vector<uint64_t> combined;
  if (sums.size() * terms.size() > kCombinationCountMax) return combined;
  for (const uint64_t sum : sums) {
    for (const uint64_t term : terms) combined.push_back(sum + term);
  }
  return combined;
}

/// Returns true if exactly one bit of the partition's values changes its checksum by `difference`, and inverts it.
bool correct_value_bit(Implementation& table, size_t partition_index, uint64_t difference) {
  std::vector<std::pair<Slot*, uint64_t>> corrections;
  table.visit_entries(partition_index, [&](Slot& slot, const PackedEntry& entry) {
    const uint64_t key_hash = entry.hash_key(table.hash);
    const uint64_t expected_term = compute_digest_term(key_hash, entry.state) + difference;
    for (uint64_t bit = SlotState::kKeyMask + 1; bit != 0; bit <<= 1) {
      if (compute_digest_term(key_hash, {entry.state.bits ^ bit}) == expected_term)
        corrections.emplace_back(&slot, bit);
    }
  });
  if (corrections.size() != 1) return false;
  corrections.front().first->state.fetch_xor(corrections.front().second);
  table.checksums[partition_index] += difference;
  return true;
}

}  // namespace

void SessionTable::clear(const ExpiryClock& clock) {
  Implementation& table = *implementation_;
  if (std::ranges::any_of(table.checksums, [](uint64_t checksum) { return checksum != 0; })) {
    table.slots.clear();
    table.key_filter.clear();
    if (table.options.address_index != nullptr) table.options.address_index->end_sessions(clock);
  }
  table.low_ports.clear();
  std::ranges::fill(table.checksums, 0);
  std::ranges::fill(table.local_counts, 0);
  table.server_counter = {};
  table.digest = {};
  table.has_replicated_entries = false;
  ++table.generation;
  table.publish_clock(clock);
}

/// Drops the entries that a look-up of their own key does not reach, and keeps the rest. Those are suspect unless
/// single-bit errors explain the whole mismatch, in which case the checksum proves them intact.
void SessionTable::Implementation::repair_partition(size_t partition_index) {
  const uint64_t expected_checksum = std::exchange(checksums[partition_index], 0);
  local_counts[partition_index] = 0;
  std::vector<uint64_t> dropped_sums{0};
  visit_entries(partition_index, [&](Slot& slot, const PackedEntry& entry) {
    if (find(entry).slot == &slot) {
      checksums[partition_index] += compute_digest_term(entry.hash_key(hash), entry.state);
      if (entry.state.has(SlotState::kLocalOnly)) ++local_counts[partition_index];
    } else {
      if (!dropped_sums.empty()) dropped_sums = combine_terms(dropped_sums, list_original_terms(*this, slot, entry));
      SlotArray::discard(slot);
    }
  });
  const uint64_t difference = expected_checksum - checksums[partition_index];
  if (std::ranges::count(dropped_sums, difference) != 0 || correct_value_bit(*this, partition_index, difference))
    return;
  suspect_partition_indexes.push_back(partition_index);
}

bool SessionTable::verify_partition(size_t partition_index) {
  Implementation& table = *implementation_;
  uint64_t checksum = 0;
  size_t local_count = 0;
  table.visit_entries(partition_index, [&](Slot& /*slot*/, const PackedEntry& entry) {
    checksum += compute_digest_term(entry.hash_key(table.hash), entry.state);
    local_count += static_cast<size_t>(entry.state.has(SlotState::kLocalOnly));
  });
  return table.compare_checksum(partition_index, checksum, local_count);
}

bool SessionTable::encode_verified_partition(size_t partition_index, Bytes& output) {
  Implementation& table = *implementation_;
  // Copies, which the stores below cannot alias.
  const ExpiryClock clock = table.clock;
  const KeyedHash hash = table.hash;
  uint64_t checksum = 0;
  size_t local_count = 0;
  output.clear();
  EntryAppender appender(output);
  table.visit_entries(partition_index, [&](Slot& /*slot*/, const PackedEntry& entry) __attribute__((always_inline)) {
    checksum += compute_digest_term(entry.hash_key(hash), entry.state);
    local_count += static_cast<size_t>(entry.state.has(SlotState::kLocalOnly));
    if (entry.state.is_live(clock)) appender.append_entry(entry);
  });
  appender.flush_entries();
  return table.compare_checksum(partition_index, checksum, local_count);
}

bool SessionTable::Implementation::compare_checksum(size_t partition_index, uint64_t checksum, size_t local_count) {
  if (checksum == checksums[partition_index] && local_count == local_counts[partition_index]) return true;
  repair_partition(partition_index);
  ++generation;
  return false;
}

void SessionTable::discard_suspect_entries() {
  Implementation& table = *implementation_;
  for (const size_t partition_index : std::exchange(table.suspect_partition_indexes, {})) {
    table.visit_entries(partition_index, [&](Slot& slot, const PackedEntry& entry) {
      if (!entry.state.has(SlotState::kLocalOnly)) return;
      table.checksums[partition_index] -= compute_digest_term(entry.hash_key(table.hash), entry.state);
      --table.local_counts[partition_index];
      SlotArray::discard(slot);
    });
  }
}

bool SessionTable::scan_next_partition() {
  Implementation& table = *implementation_;
  const size_t partition_index = table.scan_partition_index;
  table.scan_partition_index = (partition_index + 1) % get_partition_count();

  uint64_t checksum = 0;
  size_t local_count = 0;
  table.expired_slots.clear();
  table.visit_entries(partition_index, [&](Slot& slot, const PackedEntry& entry) {
    const uint64_t key_hash = entry.hash_key(table.hash);
    checksum += compute_digest_term(key_hash, entry.state);
    local_count += static_cast<size_t>(entry.state.has(SlotState::kLocalOnly));
    if (!entry.state.is_live(table.clock)) table.expired_slots.push_back(&slot);
    // This repairs a corrupted filter.
    table.key_filter.add_key(table.slots.get_home_index(key_hash), key_hash);
  });
  if (!table.compare_checksum(partition_index, checksum, local_count)) return false;
  for (Slot* slot : table.expired_slots) {
    const PackedEntry entry = table.slots.read(*slot);
    table.retire_slot(*slot, entry, entry.hash_key(table.hash));
  }
  table.changes.flush_changes();
  return true;
}

void SessionTable::reclaim_partition(size_t partition_index) {
  Implementation& table = *implementation_;
  const ExpiryClock clock = table.clock;
  const size_t first_index = partition_index * table.buckets_per_partition;
  const size_t bucket_count = std::min(table.buckets_per_partition, table.slots.get_bucket_count() - first_index);
  table.expired_slots.clear();
  for (Slot& slot : std::span(table.slots.get_slots(first_index).data(), bucket_count * SlotArray::kSlotsPerBucket)) {
    const SlotState state = slot.load_state();
    // One branch, because occupancy is unpredictable and expiry is rare.
    const auto is_expired = unsigned{state.get_ticks_after(clock.horizons[state.get_timeout_class()]) <= 0};
    if (is_expired * static_cast<unsigned>(state.get_proof()) == 0) continue;
    table.expired_slots.push_back(&slot);
    if (state.has(SlotState::kIpv6)) table.slots.prefetch_ipv6_addresses(slot);
  }
  for (Slot* slot : table.expired_slots) {
    const PackedEntry entry = table.slots.read(*slot);
    const uint64_t key_hash = entry.hash_key(table.hash);
    // A corrupted key is left to the scan. Reclaiming any other corrupted entry keeps the checksum's mismatch.
    if (table.slots.find(entry, key_hash).slot == slot) table.retire_slot(*slot, entry, key_hash);
  }
  table.changes.flush_changes();
}

void SessionTable::Implementation::retire_slot(Slot& slot, const PackedEntry& entry, uint64_t key_hash) {
  if (entry.state.has(SlotState::kDirty)) {
    set_local_only_bit(slot);  // Its truncated active_until must not come round again.
  } else {
    try_reclaim(slot, entry, key_hash);
  }
}

}  // namespace seawall
