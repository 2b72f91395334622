#include <cstring>

#include "base/error.h"
#include "session/batch_lookup.h"
#include "session/packed_codec.h"
#include "session/table_implementation.h"

namespace seawall {
namespace {

/// Calls `visit(offset, hashed_keys)` for each part of `keys` that one BatchLookup takes.
template <typename Visit>
void visit_hashed_keys(const KeyedHash& table_hash, std::span<const SessionKey> keys, Visit visit) {
  const KeyedHash hash = table_hash;  // A copy, which the stores below cannot alias.
  std::array<HashedKey, SessionTable::kHashedKeyCountMax>
      hashed_keys;  // NOLINT(*-member-init): written before it is read
  for (size_t offset = 0; offset < keys.size(); offset += hashed_keys.size()) {
    HashedKey* hashed_end = hashed_keys.data();
    for (const SessionKey& key : keys.subspan(offset, std::min(hashed_keys.size(), keys.size() - offset))) {
      hashed_end++->assign_key(hash, key, key.remote, key.server);
    }
    visit(offset, std::span<const HashedKey>(hashed_keys.data(), hashed_end));
  }
}

/// Sets the dirty bit, unless the writer has meanwhile emptied the slot or given it to another key.
[[gnu::noinline]] void set_dirty_bit(const SlotArray& slots, DirtyBitmap& dirty_buckets, SlotArray::Match match) {
  SlotState state = match.state;
  while (!match.slot->state.compare_exchange_weak(state.bits, state.bits | SlotState::kDirty)) {
    if (state.is_empty() || ((state.bits ^ match.state.bits) & SlotState::kKeyMask) != 0) return;
  }
  dirty_buckets.mark(slots.get_bucket_index(*match.slot));
}

[[gnu::noinline]] void record_marked_hit(SessionTable::Implementation& table, SlotArray::Match match,
                                         const ObserverMode& mode) {
  if ((mode.outdated_classes & (1U << match.state.get_timeout_class())) != 0)
    return table.hit_dates.record_undated_hit(mode.second);
  table.hit_dates.record_hit(table.slots.get_slot_index(*match.slot), mode.second);
}

/// Sets every field of `session` except its key, one by one, because a temporary would stall on store forwarding.
[[gnu::always_inline]] inline void assign_state(StoredSession& session, SlotState state, const ExpiryClock& clock) {
  const Tick horizon = clock.horizons[state.get_timeout_class()];
  session.is_dirty = state.has(SlotState::kDirty);
  session.is_live = state.is_live(clock);
  SessionValue& value = session.entry.value;
  value.active_until = horizon + (session.is_live ? state.get_ticks_after(horizon) : 0);
  value.proof = state.get_proof();
  value.timeout_class = state.get_timeout_class();
}

}  // namespace

StoredSession SessionTable::Implementation::to_stored_session(const PackedEntry& entry, const ExpiryClock& clock) {
  StoredSession session{entry.unpack(clock.tick)};
  assign_state(session, entry.state, clock);
  return session;
}

const KeyedHash& SessionTable::get_key_hash() const { return implementation_->hash; }

void SessionTable::observe(std::span<const SessionKey> keys, ObserverMode mode, std::span<SessionHit> hits) {
  visit_hashed_keys(implementation_->hash, keys, [&](size_t offset, std::span<const HashedKey> hashed_keys) {
    observe_hashed(hashed_keys, mode, hits.subspan(offset));
  });
}

void SessionTable::observe_hashed(std::span<const HashedKey> keys, ObserverMode mode, std::span<SessionHit> hits) {
  SEAWALL_ASSERT(keys.size() <= (mode.expects_misses ? kFilteredKeyCountMax : kHashedKeyCountMax));
  Implementation& table = *implementation_;
  const ExpiryClock clock = table.load_clock();
  const int32_t margin_ticks = mode.mark_all ? INT32_MAX : mode.margin_ticks;
  if (keys.empty()) return;
  std::memset(static_cast<void*>(hits.data()), 0, keys.size() * sizeof(SessionHit));
  // An atomic write waits for every earlier cache miss, so the dirty bits are set after the look-ups.
  struct DirtyMatch {
    Slot* slot;
    uint64_t state_bits;
  };
  std::array<DirtyMatch, kFilteredKeyCountMax> dirty_matches;  // NOLINT(*-member-init): written before it is read
  size_t dirty_count = 0;
  BatchLookup(table.slots, table.low_ports, keys,
              mode.expects_misses && table.key_filter.is_enabled() ? &table.key_filter : nullptr)
      .find_keys([&](size_t index, SlotArray::Match match) __attribute__((always_inline)) {
        const SlotState state = match.state;
        if (!Implementation::is_covered(state, clock, margin_ticks)) [[unlikely]] {
          if (!Implementation::is_visible(state, clock)) return;
          if (mode.mark_all) record_marked_hit(table, match, mode);
          if (!state.has(SlotState::kDirty)) {
            table.dirty_buckets.prefetch_bucket(table.slots.get_bucket_index(*match.slot));
            dirty_matches[dirty_count++] = {match.slot, state.bits};
          }
        }
        hits[index] = {state.get_proof(), state.get_timeout_class()};
      });
  for (const DirtyMatch& match : std::span(dirty_matches).first(dirty_count)) {
    set_dirty_bit(table.slots, table.dirty_buckets, {match.slot, {match.state_bits}});
  }
}

void SessionTable::find_batch(std::span<const SessionKey> keys, std::span<StoredSession> output) const {
  const Implementation& table = *implementation_;
  const ExpiryClock clock = table.load_clock();
  // A temporary for each key would stall on store forwarding.
  std::ranges::fill(output.first(keys.size()), StoredSession{});
  for (size_t index = 0; index < keys.size(); ++index) output[index].entry.key = keys[index];
  visit_hashed_keys(table.hash, keys, [&](size_t offset, std::span<const HashedKey> hashed_keys) {
    BatchLookup(table.slots, table.low_ports, hashed_keys).find_keys([&](size_t index, SlotArray::Match match) {
      if (Implementation::is_visible(match.state, clock)) assign_state(output[offset + index], match.state, clock);
    });
  });
}

std::optional<StoredSession> SessionTable::find(const SessionKey& key) const {
  const SlotState state = implementation_->find(PackedEntry::pack(key)).state;
  const ExpiryClock clock = implementation_->load_clock();
  if (!Implementation::is_visible(state, clock)) return std::nullopt;
  return Implementation::to_stored_session(PackedEntry::pack(key, state), clock);
}

uint64_t SessionTable::find_state_bits(const HashedKey& key) const {
  return implementation_->slots.find(key.to_packed_entry(), key.hash).state.bits;
}

void SessionTable::read_partition(size_t partition_index, std::vector<StoredSession>& output) const {
  const ExpiryClock clock = implementation_->load_clock();
  implementation_->visit_entries(partition_index, [&](const Slot&, const PackedEntry& entry) {
    if (Implementation::is_visible(entry.state, clock))
      output.push_back(Implementation::to_stored_session(entry, clock));
  });
}

void SessionTable::encode_partition(size_t partition_index, Bytes& output, bool include_dirty) const {
  const ExpiryClock clock = implementation_->load_clock();
  EntryAppender appender(output);
  implementation_->visit_entries(
      partition_index, [&](const Slot&, const PackedEntry& entry) __attribute__((always_inline)) {
        if (entry.state.is_empty()) return;
        if (entry.state.is_live(clock)) [[likely]] {
          appender.append_entry(entry);
        } else if (include_dirty && Implementation::is_visible(entry.state, clock)) {
          appender.append_entry(PackedEntry::pack(Implementation::to_stored_session(PackedEntry(entry), clock).entry));
        }
      });
  appender.flush_entries();
}

}  // namespace seawall
