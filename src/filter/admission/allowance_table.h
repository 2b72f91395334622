#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/huge_array.h"
#include "base/keyed_hash.h"
#include "base/prefetch.h"
#include "base/time.h"
#include "filter/admission/rank.h"

namespace seawall::filter {

/// Counts the attempts that each source makes under contention, in fixed memory that all workers share.
///
/// Every attempt is charged, so a source that keeps exceeding its allowance regains none. Each entry is one
/// self-contained word, so accesses are relaxed: a race loses one charge.
class AllowanceTable {
 public:
  static constexpr uint32_t kAttemptCountMax = 4;
  static constexpr uint32_t kSecondsPerAttempt = 60;

  static uint32_t to_second(Instant now) { return now.time_since_epoch() / std::chrono::seconds(1); }

  explicit AllowanceTable(size_t line_count) : lines_(line_count) {}

  void prefetch(uint64_t source_hash) const { prefetch_memory(&get_line(source_hash)); }
  bool has_allowance(uint64_t source_hash, uint32_t second) const;
  /// Returns whether the attempt is within the allowance. A new source replaces the lightest entry of the worst rank,
  /// so a blind flood erases neither a known address nor a source that repeats its attempts.
  /// The source regains one attempt in `seconds_per_attempt`.
  bool charge_attempt(uint64_t source_hash, Rank rank, uint32_t second,
                      uint32_t seconds_per_attempt = kSecondsPerAttempt);

  void prefault_memory() const { lines_.prefault(); }

 private:
  struct alignas(64) Line {
    /// From the high bits: fingerprint (30), rank (2), the second until which the allowance is spent (32).
    std::array<std::atomic<uint64_t>, 8> entries;
  };

  Line& get_line(uint64_t source_hash) const { return lines_[reduce_to_range(source_hash, lines_.size())]; }

  HugeArray<Line> lines_;
};

}  // namespace seawall::filter
