#include "filter/shared_state.h"

#include "session/slot.h"

namespace seawall::filter {
namespace {

/// Covers the parallel connections of one address, and bounds the hints that a replayed answer causes.
constexpr uint32_t kUnusedAnswerCountMax = 32;

FlowCache::Entry make_entry(const Hint& hint, const AddressIndex& address_index) {
  using EntryKind = FlowCache::EntryKind;
  // The load levels order them for eviction: an active flow is a player, and the other filter's flow may be a flood's.
  switch (hint.kind) {
    case HintKind::kActiveFlow: {
      // A weak session is no evidence here, because whoever forges active flows forges those too.
      const bool is_known = address_index.find(address_index.hash_remote(hint.key.remote)) != PairLevel::kNone;
      return {EntryKind::kActiveFlow, is_known ? Rank::kKnownAddress : Rank::kRetry, 0,
              FlowCache::kHandshakePacketCount};
    }
    case HintKind::kExpectedReply:
      return {EntryKind::kExpectedReply, Rank::kKnownAddress, 1};
    default:
      return {EntryKind::kProvisional, std::min(Rank{hint.rank}, Rank::kOverAllowance), 2};
  }
}

}  // namespace

uint64_t SharedState::hash_flow(const SessionKey& key) const {
  return PackedEntry::pack(key).hash_key(table.get_key_hash());
}

bool SharedState::record_challenge_answer(const SessionKey& key, FlowCache::Time now) {
  const uint64_t hash = hash_flow(key);
  flow_cache.locate_flow(hash).record_challenge_answer(now);
  entry_prefilter.insert_flow(hash, now, FlowCache::kRetryAgeMax);
  const uint64_t pair_hash = address_index.hash_pair(key.remote, key.server);
  const uint32_t count = unused_answers.find_value(pair_hash, now).value_or(0);
  if (count >= kUnusedAnswerCountMax) return false;
  unused_answers.insert_pair(pair_hash, now, count + 1);
  return true;
}

void SharedState::add_expected_reply(const Hint& hint, FlowCache::Time now) {
  const uint64_t hash = hash_flow(hint.key);
  if (flow_cache.locate_flow(hash).has_entry(FlowCache::EntryKind::kProvisional, now) ||
      admitted_queries.find_value(hash, now)) {
    return;
  }
  insert_entry(hash, make_entry(hint, address_index), now);
  contacted_pairs.insert_pair(address_index.hash_pair(hint.key.remote, hint.key.server), now, 0);
}

void SharedState::add_hints(std::span<const Hint> hints, Instant now) {
  constexpr size_t kPrefetchCount = 32;
  for (size_t index = 0; index < hints.size(); ++index) {
    if (index % kPrefetchCount == 0) {
      for (const Hint& next : hints.subspan(index, std::min(kPrefetchCount, hints.size() - index))) {
        const uint64_t next_hash = hash_flow(next.key);
        flow_cache.locate_flow(next_hash).prefetch();
        entry_prefilter.prefetch(next_hash);
        if (next.kind == HintKind::kActiveFlow) address_index.prefetch(address_index.hash_remote(next.key.remote));
        if (next.kind != HintKind::kExpectedReply) continue;
        admitted_queries.prefetch(next_hash);
        contacted_pairs.prefetch(address_index.hash_pair(next.key.remote, next.key.server));
      }
    }
    const Hint& hint = hints[index];
    if (hint.kind == HintKind::kChallengeAnswer) {
      record_challenge_answer(hint.key, FlowCache::to_time(now));
    } else if (hint.kind == HintKind::kExpectedReply) {
      add_expected_reply(hint, FlowCache::to_time(now));
    } else if (hint.kind != HintKind::kFirstFragment) {
      insert_entry(hash_flow(hint.key), make_entry(hint, address_index), FlowCache::to_time(now));
    }
  }
}

}  // namespace seawall::filter
