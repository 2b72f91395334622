#include "session/session_cache.h"

#include <smmintrin.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/branchless.h"
#include "base/prefetch.h"

namespace seawall {
namespace {

constexpr uint64_t kStrongBits = SlotState::pack_proof(ProofLevel::kStrong);
/// Looking up this many keys takes as long as a cache miss with its page walk.
constexpr size_t kPrefetchDistance = 128;
/// One in this many look-ups of an uncached session makes it the candidate of its line, or inserts it if it is that.
constexpr uint32_t kInsertionPeriod = 4;
/// The cache is emptied once in this many ticks, long before a truncated active_until comes round again.
constexpr uint32_t kTicksPerEpoch = 1 << 16;
/// Enough windows to fill the cache three times. If it stays ineffective, it is tried again in every kRetryPeriod.
constexpr uint32_t kTrialWindowCount = 48;
constexpr uint32_t kRetryPeriod = 16 * kTrialWindowCount;

[[gnu::always_inline]] inline uint64_t get_word(const HashedKey& key) {
  const uint64_t ipv6_mask = -to_opaque_count(key.is_ipv6());
  return key.address_word ^ ((key.address_word ^ key.hash) & ipv6_mask);
}

/// Returns the index of `word` in `words`, or else the last index.
[[gnu::always_inline]] inline size_t find_way(const std::array<uint64_t, 4>& words, uint64_t word) {
  const auto* vectors = reinterpret_cast<const __m128i*>(words.data());
  const __m128i expected = _mm_set1_epi64x(static_cast<int64_t>(word));
  const __m128i matches = _mm_packs_epi32(_mm_cmpeq_epi64(vectors[0], expected), _mm_cmpeq_epi64(vectors[1], expected));
  return std::countr_zero(static_cast<unsigned>(_mm_movemask_ps(_mm_castsi128_ps(matches))) | 8U);
}

}  // namespace

void SessionCache::observe_hashed(std::span<const HashedKey> keys, ObserverMode mode, std::span<SessionHit> hits) {
  SEAWALL_ASSERT(keys.size() <= kKeyCountMax);
  mode.expects_misses = expects_misses_;
  is_enabled_ && !mode.mark_all ? observe_through_cache(keys, mode, hits) : observe_in_table(keys, mode, hits);
  // A sample is exact enough.
  constexpr size_t kSamplePeriod = 16;
  for (size_t index = -window_key_count_ % kSamplePeriod; index < keys.size(); index += kSamplePeriod) {
    window_hit_count_ += kSamplePeriod * to_opaque_count(static_cast<bool>(hits[index]));
    window_strong_count_ += kSamplePeriod * to_opaque_count(hits[index].proof == ProofLevel::kStrong);
  }
  window_key_count_ += keys.size();
  if (window_key_count_ >= kWindowKeyCount) finish_window();
}

void SessionCache::observe_in_table(std::span<const HashedKey> keys, ObserverMode mode, std::span<SessionHit> hits) {
  const size_t part_size = mode.expects_misses ? kFilteredKeyCountMax : SessionTable::kHashedKeyCountMax;
  for (size_t first = 0; first < keys.size(); first += part_size) {
    const size_t count = std::min(keys.size() - first, part_size);
    table_.observe_hashed(keys.subspan(first, count), mode, hits.subspan(first));
  }
}

/// A look-up in the cache costs a fifth of one in the table, so it pays only if more than a fifth of them hit.
void SessionCache::finish_window() {
  const size_t key_count = std::exchange(window_key_count_, 0);
  expects_misses_ = 3 * std::exchange(window_hit_count_, 0) <= key_count;
  const bool has_many_sessions = 3 * std::exchange(window_strong_count_, 0) > key_count;
  const bool is_effective = 5 * (cached_count_ - std::exchange(window_start_cached_count_, cached_count_)) > key_count;
  ineffective_window_count_ = has_many_sessions && !is_effective ? ineffective_window_count_ + 1 : 0;
  is_enabled_ = has_many_sessions && ineffective_window_count_ % kRetryPeriod < kTrialWindowCount;
}

Tick SessionCache::discard_outdated_copies() {
  // In this order, so that the clock of a reload comes with its generation.
  const Tick tick = table_.get_clock().tick;
  const uint64_t generation = table_.get_generation();
  if (generation != generation_ || tick.value / kTicksPerEpoch != tick_epoch_) std::ranges::fill(lines_, Line{});
  generation_ = generation;
  tick_epoch_ = tick.value / kTicksPerEpoch;
  return tick;
}

[[gnu::noinline]] size_t SessionCache::find_copies(std::span<const HashedKey> keys, Tick active_until_min,
                                                   std::span<SessionHit> hits) {
  const Line* const lines = lines_.data();
  const auto prefetch_line = [&](size_t index) { prefetch_memory(&lines[get_line_index(keys[index])]); };
  for (size_t index = 0; index < std::min(kPrefetchDistance, keys.size()); ++index) prefetch_line(index);
  uint16_t* uncached_end = uncached_indexes_.data();
  for (size_t index = 0; index < keys.size(); ++index) {
    const HashedKey& key = keys[index];
    if (index + kPrefetchDistance < keys.size()) prefetch_line(index + kPrefetchDistance);
    hits[index] = {ProofLevel::kStrong};
    const Line& line = lines[get_line_index(key)];
    const uint64_t word = get_word(key);
    const size_t way = find_way(line.words, word);
    // Only a covered copy of this key leaves no bit outside the tick, and no sign.
    const uint64_t state_difference =
        line.states[way] - (key.key_bits + kStrongBits) - SlotState::pack_tick(active_until_min);
    constexpr uint64_t kMismatchMask = ~SlotState::pack_tick({UINT32_MAX}) | uint64_t{1} << 63;
    *uncached_end = static_cast<uint16_t>(index);
    uncached_end += to_opaque_count(((line.words[way] ^ word) | (state_difference & kMismatchMask)) != 0);
  }
  const auto uncached_count = static_cast<size_t>(uncached_end - uncached_indexes_.data());
  for (size_t position = 0; position < uncached_count; ++position) {
    uncached_keys_[position] = keys[uncached_indexes_[position]];
  }
  return uncached_count;
}

void SessionCache::observe_through_cache(std::span<const HashedKey> keys, ObserverMode mode,
                                         std::span<SessionHit> hits) {
  const Tick active_until_min = discard_outdated_copies() + mode.margin_ticks;
  const size_t uncached_count = find_copies(keys, active_until_min, hits);
  cached_count_ += keys.size() - uncached_count;
  observe_in_table({uncached_keys_.data(), uncached_count}, mode, uncached_hits_);
  for (size_t position = 0; position < uncached_count; ++position) {
    hits[uncached_indexes_[position]] = uncached_hits_[position];
  }
  size_t position = insertion_offset_;
  for (; position < uncached_count; position += kInsertionPeriod) {
    if (uncached_hits_[position].proof != ProofLevel::kStrong) continue;
    const HashedKey& key = uncached_keys_[position];
    const auto fingerprint = static_cast<uint8_t>(key.hash);
    if (std::exchange(candidates_[get_line_index(key)], fingerprint) == fingerprint) insert_copy(key, active_until_min);
  }
  insertion_offset_ = position - uncached_count;
}

void SessionCache::insert_copy(const HashedKey& key, Tick active_until_min) {
  const SlotState stored{table_.find_state_bits(key)};
  if (stored.get_proof() != ProofLevel::kStrong || stored.has(SlotState::kLocalOnly) ||
      stored.get_ticks_after(active_until_min) < 0) {
    return;
  }
  Line& line = lines_[get_line_index(key)];
  const uint64_t word = get_word(key);
  size_t way = find_way(line.words, word);
  if (line.words[way] != word) way = find_way(line.words, 0);
  if (line.words[way] != word && line.words[way] != 0) way = ++eviction_count_ % kWayCount;
  line.words[way] = word;
  line.states[way] = key.key_bits | kStrongBits | (stored.bits & SlotState::pack_tick({UINT32_MAX}));
}

}  // namespace seawall
