#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <optional>

#include "filter/admission/flow_cache.h"

namespace seawall::filter {

/// Keeps a small value for a fixed time under an AddressIndex::hash_pair, in fixed memory that all threads share.
///
/// A new pair replaces the oldest of its line. Each slot is one self-contained word, so accesses are relaxed.
class PairCache {
 public:
  static constexpr uint32_t kValueLimit = 4096;

  PairCache(size_t line_count, FlowCache::Time lifetime) : lines_(line_count), lifetime_(lifetime) {}

  void insert_pair(uint64_t pair_hash, FlowCache::Time now, uint32_t value) {
    const uint64_t word = uint64_t{now + lifetime_} << 32 | get_fingerprint(pair_hash) * kValueLimit | value;
    Line& line = lines_[reduce_to_range(pair_hash, lines_.size())];
    auto& slot = *std::ranges::min_element(line, {}, [pair_hash](const std::atomic<uint64_t>& candidate) {
      const uint64_t stored = candidate.load(std::memory_order_relaxed);
      return std::pair(get_fingerprint(stored) != get_fingerprint(pair_hash), stored);
    });
    if (slot.load(std::memory_order_relaxed) == word) return;
    summary_[get_summary_index(pair_hash)].store(to_period(now + lifetime_), std::memory_order_relaxed);
    slot.store(word, std::memory_order_relaxed);
    if (last_expiry_.load(std::memory_order_relaxed) != now + lifetime_) {
      last_expiry_.store(now + lifetime_, std::memory_order_relaxed);
    }
  }

  /// A quick test: if it is true, find_value finds nothing.
  bool is_empty(FlowCache::Time now) const { return last_expiry_.load(std::memory_order_relaxed) <= now; }

  /// If it is false, find_value finds nothing. It reads a summary that stays in the processor's cache, and excludes
  /// most pairs while there are under 5,000.
  bool may_contain(uint64_t pair_hash, FlowCache::Time now) const {
    const uint8_t expiry = summary_[get_summary_index(pair_hash)].load(std::memory_order_relaxed);
    // Another thread's clock may be in the next period, or have been in the previous one.
    return (int{expiry != 0} & int{static_cast<uint8_t>(expiry - to_period(now) + 2) <= 8}) != 0;
  }

  std::optional<uint32_t> find_value(uint64_t pair_hash, FlowCache::Time now) const {
    for (const auto& slot : lines_[reduce_to_range(pair_hash, lines_.size())]) {
      const uint64_t word = slot.load(std::memory_order_relaxed);
      if (get_fingerprint(word) == get_fingerprint(pair_hash) && word >> 32 > now) return word % kValueLimit;
    }
    return std::nullopt;
  }

  void prefetch(uint64_t pair_hash) const { prefetch_memory(&lines_[reduce_to_range(pair_hash, lines_.size())]); }
  void prefault_memory() const { lines_.prefault(); }

 private:
  static constexpr size_t kSummarySize = 8192;

  /// From the high bits of a slot: expiry (32), fingerprint (20), value (12).
  using Line = std::array<std::atomic<uint64_t>, 4>;

  static uint64_t get_fingerprint(uint64_t word) { return static_cast<uint32_t>(word) / kValueLimit; }

  static size_t get_summary_index(uint64_t pair_hash) { return pair_hash % kSummarySize; }
  /// Odd, because 0 marks an unused cell. A period is at least the lifetime, and counts 2.
  uint8_t to_period(FlowCache::Time time) const { return static_cast<uint8_t>((time >> period_shift_) * 2 + 1); }

  HugeArray<Line> lines_;
  FlowCache::Time lifetime_;
  int period_shift_ = std::bit_width(lifetime_);
  std::array<std::atomic<uint8_t>, kSummarySize> summary_{};  ///< The period in which a cell's last pair expires.
  std::atomic<FlowCache::Time> last_expiry_ = 0;
};

}  // namespace seawall::filter
