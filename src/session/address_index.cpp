#include "session/address_index.h"

#include <emmintrin.h>

#include <algorithm>
#include <bit>
#include <optional>

#include "base/error.h"

namespace seawall {
namespace {

constexpr int32_t kRecentTickCount = 4096;
constexpr int32_t kTcpTickCount = 65536;
constexpr size_t kTicksPerSweep = 4096;
/// Makes every difference of 22-bit ticks positive.
constexpr int32_t kTickOffset = 1 << 22;

/// Returns a bit for each of 8 cells whose low 32 bits equal those of `expected`, and above them the same for
/// `second_expected`. The vector loads race with the writer, but each aligned cell is read whole, and callers load a
/// candidate again atomically.
__attribute__((no_sanitize("thread"))) unsigned match_cells(const void* cells, uint64_t expected,
                                                            std::optional<uint64_t> second_expected = {}) {
  const auto* vectors = static_cast<const __m128*>(cells);
  const __m128i low = _mm_castps_si128(_mm_shuffle_ps(vectors[0], vectors[1], _MM_SHUFFLE(2, 0, 2, 0)));
  const __m128i high = _mm_castps_si128(_mm_shuffle_ps(vectors[2], vectors[3], _MM_SHUFFLE(2, 0, 2, 0)));
  const auto compare = [&](uint64_t value) {
    const __m128i values = _mm_set1_epi32(static_cast<int>(value));
    return _mm_packs_epi32(_mm_cmpeq_epi32(low, values), _mm_cmpeq_epi32(high, values));
  };
  return _mm_movemask_epi8(
      _mm_packs_epi16(compare(expected), second_expected ? compare(*second_expected) : _mm_setzero_si128()));
}

}  // namespace

AddressIndex::AddressIndex(size_t max_sessions, const HashKey& hash_key, bool has_pairs_only,
                           const HugeAllocator& allocator)
    : hash_(hash_key),
      has_pairs_only_(has_pairs_only),
      buckets_(max_sessions * (has_pairs_only ? 3 : 4) / 2 / kCellsPerBucket + 32, allocator) {
  SEAWALL_ASSERT(buckets_.size() <= UINT32_MAX);
}

int32_t AddressIndex::get_age_limit(uint64_t cell) {
  return get_level(cell) == PairLevel::kStrongTcp ? kTcpTickCount : kRecentTickCount;
}

size_t AddressIndex::get_other_index(size_t bucket_index, uint64_t hash_or_cell) const {
  const size_t sum = reduce_to_range(hash_or_cell << (64 - kLevelShift), buckets_.size());
  return sum - bucket_index + (sum < bucket_index ? buckets_.size() : 0);
}

void AddressIndex::prefetch(uint64_t pair_hash) const {
  const size_t home_index = get_home_index(pair_hash);
  prefetch_memory(&buckets_[home_index]);
  prefetch_memory(&buckets_[get_other_index(home_index, pair_hash)]);
}

int32_t AddressIndex::get_ticks_to_expiry(uint64_t cell) const {
  const uint64_t horizon = horizons_[get_timeout_class(cell)].load(std::memory_order_relaxed);
  return static_cast<int32_t>(static_cast<int64_t>(cell - (horizon << kTickShift)) >> kTickShift);
}

PairLevel AddressIndex::find_in_bucket(size_t bucket_index, uint64_t pair_hash, int32_t age_limit) const {
  const Bucket& bucket = buckets_[bucket_index];
  PairLevel level = PairLevel::kNone;
  for (unsigned matches = match_cells(&bucket, pair_hash); matches != 0; matches &= matches - 1) {
    const uint64_t cell = bucket.cells[std::countr_zero(matches)].load();
    if (cell != 0 && get_fingerprint(cell ^ pair_hash) == 0 && get_ticks_to_expiry(cell) > -age_limit) {
      level = std::max(level, get_level(cell) == PairLevel::kNone ? PairLevel::kStrong : get_level(cell));
    }
  }
  return level;
}

PairLevel AddressIndex::find(uint64_t pair_hash) const { return find_level(pair_hash, kRecentTickCount); }

bool AddressIndex::had_tcp_session(uint64_t pair_hash) const {
  return find_level(pair_hash, kTcpTickCount) == PairLevel::kStrongTcp;
}

PairLevel AddressIndex::find_level(uint64_t pair_hash, int32_t age_limit) const {
  const size_t home_index = get_home_index(pair_hash);
  const size_t other_index = get_other_index(home_index, pair_hash);
  while (true) {
    const uint64_t move_count = move_count_.load();
    const PairLevel level =
        std::max(find_in_bucket(home_index, pair_hash, age_limit), find_in_bucket(other_index, pair_hash, age_limit));
    std::atomic_signal_fence(std::memory_order_seq_cst);  // x86 keeps loads in order, but the compiler might not.
    if (move_count_.load() == move_count) return level;
  }
}

bool AddressIndex::try_store_cell(size_t bucket_index, uint64_t cell, int32_t kept_ticks_min) {
  // The minimum of each cell's ticks above its index. No branch, because the ages are unpredictable.
  auto& cells = buckets_[bucket_index].cells;
  constexpr int32_t kKeptRank = INT32_MAX;
  int32_t rank_min = kKeptRank;
#pragma GCC unroll 8
  for (int32_t index = 0; index < int32_t{kCellsPerBucket}; ++index) {
    const uint64_t stored = cells[index].load(std::memory_order_relaxed);
    const int32_t ticks = get_ticks_to_expiry(stored);
    const int32_t kept_mask = -(int32_t{ticks >= kept_ticks_min} & int32_t{get_level(stored) != PairLevel::kNone});
    const int32_t rank = stored == 0 ? 0 : (ticks + kTickOffset) * int32_t{kCellsPerBucket};
    rank_min = std::min(rank_min, (rank + index) | (kept_mask & kKeptRank));
  }
  if (rank_min == kKeptRank) return false;
  cells[rank_min % kCellsPerBucket].store(cell, std::memory_order_release);
  return true;
}

bool AddressIndex::try_update_cell(size_t bucket_index, uint64_t cell) {
  auto& cells = buckets_[bucket_index].cells;
  for (unsigned matches = match_cells(cells.data(), cell); matches != 0; matches &= matches - 1) {
    std::atomic<uint64_t>& candidate = cells[std::countr_zero(matches)];
    const uint64_t stored = candidate.load(std::memory_order_relaxed);
    if (get_fingerprint(stored ^ cell) != 0) continue;
    const int32_t added_ticks = get_ticks_to_expiry(cell) - get_ticks_to_expiry(stored);
    if (added_ticks <= 0 && get_level(cell) <= get_level(stored) && get_timeout_class(cell ^ stored) == 0) return true;
    if (added_ticks >= 0 && get_level(cell) >= get_level(stored)) {
      candidate.store(cell, std::memory_order_release);
      return true;
    }
  }
  return false;
}

[[gnu::noinline]] void AddressIndex::insert_cell(size_t home_index, uint64_t cell) {
  if (try_update_cell(home_index, cell) || try_store_cell(home_index, cell)) return;
  const size_t other_index = get_other_index(home_index, cell);
  if (try_update_cell(other_index, cell) || try_store_cell(other_index, cell)) return;
  if (get_level(cell) == PairLevel::kNone) return;
  // Both buckets hold only pairs. One moves to its own other bucket, as in a cuckoo filter. Only if none can, a pair
  // from end_sessions is evicted.
  for (const int32_t kept_ticks_min : {0, 1}) {
    for (const size_t bucket_index : {home_index, other_index}) {
      if (try_store_cell(bucket_index, cell, kept_ticks_min)) return;
      for (std::atomic<uint64_t>& candidate : buckets_[bucket_index].cells) {
        const uint64_t moved = candidate.load(std::memory_order_relaxed);
        if (!try_store_cell(get_other_index(bucket_index, moved), moved, kept_ticks_min)) continue;
        ++move_count_;
        candidate.store(cell, std::memory_order_release);
        return;
      }
    }
  }
}

void AddressIndex::insert(uint64_t pair_hash, PairLevel level, Tick active_until) {
  apply_updates(std::array{make_update(pair_hash, level, 0, active_until)});
}

[[gnu::noinline, gnu::flatten]] size_t AddressIndex::fill_empty_cells(std::span<const Update> updates,
                                                                      Update* remaining) {
  Bucket* const buckets = buckets_.data();  // A copy, which the stores below cannot alias.
  // A prefetch waits for its page walk, and only those of a loop that does nothing else are close enough to overlap.
  for (const Update& update : updates) prefetch_memory(&buckets[update.home_index]);
  Update* remaining_end = remaining;
  for (const Update& update : updates) {
    const uint64_t cell = update.cell;
    auto& cells = buckets[update.home_index].cells;
    // The first bit is that of a similar cell, else of one that may be empty, else of no cell.
    const unsigned bits = match_cells(cells.data(), cell, 0);
    const size_t empty_index = std::countr_zero(bits | 1U << 2 * kCellsPerBucket) - kCellsPerBucket;
    if (empty_index < kCellsPerBucket && cells[empty_index].load(std::memory_order_relaxed) == 0) [[likely]] {
      cells[empty_index].store(cell, std::memory_order_release);
    } else {
      *remaining_end++ = update;
    }
  }
  return remaining_end - remaining;
}

[[gnu::flatten]] void AddressIndex::apply_updates(std::span<const Update> updates) {
  constexpr size_t kGroupSize = 256;
  const std::scoped_lock lock(update_mutex_);
  std::array<Update, kGroupSize> remaining;  // NOLINT(*-member-init): written before it is read
  for (size_t first = 0; first < updates.size(); first += kGroupSize) {
    const std::span group = updates.subspan(first, std::min(kGroupSize, updates.size() - first));
    size_t displaced_count = 0;
    for (const Update update : std::span(remaining).first(fill_empty_cells(group, remaining.data()))) {
      if (try_update_cell(update.home_index, update.cell) || try_store_cell(update.home_index, update.cell)) continue;
      prefetch_memory(&buckets_[get_other_index(update.home_index, update.cell)]);
      remaining[displaced_count++] = update;
    }
    for (const Update update : std::span(remaining).first(displaced_count)) insert_cell(update.home_index, update.cell);
  }
}

void AddressIndex::set_clock(const ExpiryClock& clock) {
  for (size_t index = 0; index < kTimeoutClassCount; ++index) {
    horizons_[index].store(clock.horizons[index].value, std::memory_order_relaxed);
  }
  for (size_t count = buckets_.size() / kTicksPerSweep + 1; count > 0; --count) {
    for (std::atomic<uint64_t>& cell : buckets_[sweep_index_].cells) {
      uint64_t stored = cell.load(std::memory_order_relaxed);
      if (stored != 0 && get_ticks_to_expiry(stored) <= -get_age_limit(stored)) cell.compare_exchange_strong(stored, 0);
    }
    sweep_index_ = (sweep_index_ + 1) % buckets_.size();
  }
}

void AddressIndex::end_sessions(const ExpiryClock& clock) {
  const std::scoped_lock lock(update_mutex_);  // The pass would overwrite a cell that apply_updates stores beside it.
  for (Bucket& bucket : buckets_) {
    for (std::atomic<uint64_t>& cell : bucket.cells) {
      const uint64_t stored = cell.load(std::memory_order_relaxed);
      const uint8_t timeout_class = get_timeout_class(stored);
      const Tick tick =
          clock.horizons[timeout_class] + std::clamp(get_ticks_to_expiry(stored), -get_age_limit(stored), 0);
      const uint64_t mask = -static_cast<uint64_t>(stored != 0);  // No branch, because occupancy is unpredictable.
      cell.store(make_cell(stored, get_level(stored), timeout_class, tick) & mask, std::memory_order_relaxed);
    }
  }
  set_clock(clock);
}

}  // namespace seawall
