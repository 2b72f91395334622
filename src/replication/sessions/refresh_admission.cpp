#include "replication/sessions/refresh_admission.h"

#include "base/prefetch.h"
#include "replication/sessions/session_stamp.h"
#include "session/digest.h"
#include "session/packed_codec.h"

namespace seawall::replication {

ByteView RefreshAdmission::remove_excess_sessions(ByteView submitted, size_t accepted_bytes) {
  const ReplicatedState& state = store_.get_state();
  const uint64_t count_max = compute_resubmission_limit(state) + state.max_sessions / 20 + 64;
  // Any uncommitted entry may add a session.
  uint64_t count = table_.get_counts().total + (store_.get_log().get_tail_bytes() + accepted_bytes) / kIpv4EntrySize;
  if (count + submitted.size() / kIpv4EntrySize <= count_max) return submitted;
  std::vector<SessionEntry> entries;
  decode_entries(submitted, state.clock.tick, entries);
  std::erase_if(entries, [&](const SessionEntry& entry) {
    const std::optional<StoredSession> stored = table_.find(entry.key);
    return !(stored && stored->is_live) && ++count > count_max;
  });
  fitting_entries_.clear();
  encode_entries(entries, fitting_entries_);
  return fitting_entries_;
}

size_t RefreshAdmission::admit_refreshes(ByteView submitted, ReporterState reporter, const SessionLimits* limits,
                                         Bytes& accepted) {
  const bool may_have_stale_classes = reporter != ReporterState::kContinuous;
  submitted = remove_excess_sessions(submitted, accepted.size());
  size_t accepted_count = 0;
  weak_entries_.clear();
  while (!submitted.empty()) accepted_count += admit_strong_refreshes(submitted, may_have_stale_classes, accepted);
  accepted_count += admit_weak_refreshes(reporter, limits, accepted);
  counters_.refreshes_sequenced += accepted_count;
  return accepted_count;
}

size_t RefreshAdmission::admit_strong_refreshes(ByteView& submitted, bool may_have_stale_classes, Bytes& accepted) {
  constexpr size_t kGroupSize = 256;
  struct Refresh {
    const uint8_t* encoded;
    uint64_t state_bits;
    uint64_t term;
  };
  std::array<Refresh, kGroupSize> refreshes;  // NOLINT(*-member-init): written before it is read
  const ReplicatedState& state = store_.get_state();
  const KeyedHash hash = table_.get_key_hash();
  const uint8_t* position = submitted.data();
  const uint8_t* const end = position + submitted.size();
  size_t group_size = 0;
  while (group_size < kGroupSize && position != end) {
    const uint8_t* const encoded = position;
    const PackedEntry entry = read_packed_entry(position);
    const uint64_t key_hash = entry.hash_key(hash);
    const SlotState stamped =
        entry.state.replace_tick(compute_active_until(state, key_hash, entry.state.get_timeout_class()));
    // After a change of the timeouts, a later tick can give the stamp of a weak refresh that was never appended.
    const uint64_t term = compute_digest_term(key_hash, stamped) + state.clock.tick.value;
    prefetch_memory(&recent_terms_[reduce_to_range(term, recent_terms_.size())]);
    refreshes[group_size++] = {encoded, stamped.bits, term};
  }

  const size_t previous_size = accepted.size();
  accepted.resize(previous_size + (position - submitted.data()));
  submitted = {position, end};
  uint8_t* output = accepted.data() + previous_size;
  size_t accepted_count = 0;
  for (Refresh& refresh : std::span(refreshes).first(group_size)) {
    PackedEntry entry = read_packed_entry(refresh.encoded);
    entry.state.bits = refresh.state_bits;
    auto& [latest, previous] = recent_terms_[reduce_to_range(refresh.term, recent_terms_.size())];
    const auto is_new = static_cast<size_t>(latest != refresh.term) & static_cast<size_t>(previous != refresh.term);
    previous = latest != refresh.term ? latest : previous;
    latest = refresh.term;
    if (may_have_stale_classes || entry.state.get_proof() != ProofLevel::kStrong) {
      if (is_new != 0) weak_entries_.push_back(entry.unpack(state.clock.tick));
      continue;
    }
    // Duplicates are unpredictable, so each entry is written, and kept without a branch.
    write_packed_entry(entry, output);
    output += is_new * get_encoded_size(entry.state);
    accepted_count += is_new;
  }
  accepted.resize(output - accepted.data());
  return accepted_count;
}

size_t RefreshAdmission::admit_weak_refreshes(ReporterState reporter, const SessionLimits* limits, Bytes& accepted) {
  const ReplicatedState& state = store_.get_state();
  keys_.resize(weak_entries_.size());
  stored_.resize(weak_entries_.size());
  std::ranges::transform(weak_entries_, keys_.begin(), &SessionEntry::key);
  table_.find_batch(keys_, stored_);
  stamped_entries_.clear();
  for (size_t index = 0; index < weak_entries_.size(); ++index) {
    SessionEntry& entry = weak_entries_[index];
    const SessionValue& stored = stored_[index].entry.value;
    if (!stored_[index].is_live) {
      if (limits != nullptr) entry = limits->apply_timeout_class(entry);
      entry.value.active_until = compute_active_until(state, entry.key, entry.value.timeout_class);
      stamped_entries_.push_back(entry);
    } else if (reporter == ReporterState::kRejoined && entry.value.proof <= stored.proof) {
      cover_without_extension(state, entry.key, stored, stamped_entries_);
    } else {
      update_existing(state, entry, stored, stamped_entries_);
    }
  }
  encode_entries(stamped_entries_, accepted);
  return stamped_entries_.size();
}

}  // namespace seawall::replication
