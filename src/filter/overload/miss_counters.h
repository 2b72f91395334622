#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

#include "base/huge_array.h"
#include "base/time.h"
#include "rules/lookup/server_map.h"

namespace seawall::filter {

/// One worker's counts of the recent packets without a session. Every count halves twice per second, and saturates.
///
/// Each protected address has a record of its own, so no flood, however wide, raises the counts of another address.
class MissCounters {
 public:
  static constexpr uint32_t kCountMax = INT16_MAX;

  // The indexes in a record after those of rules::CompiledService::counter_index.
  static constexpr uint8_t kReflectionIndex = rules::CompiledService::kCounterIndexLimit;
  static constexpr uint8_t kPortlessIndex = kReflectionIndex + 1;

  struct alignas(32) Record {
    std::array<uint16_t, kPortlessIndex + 1> counts;
    uint16_t epoch;
  };
  static_assert(sizeof(Record) == 32);

  MissCounters() { records_.prefault(); }

  void begin_batch(Instant now) {
    const auto epoch = static_cast<uint16_t>(now.time_since_epoch() / std::chrono::milliseconds(500));
    if (epoch != epoch_) halve_counts(hashed_counts_, epoch - std::exchange(epoch_, epoch));
  }

  /// Reads no memory of the table. Direct indexes fill it from the front and the others from the back, so addresses
  /// share records only in a site with over 258,000 of them, or if they are unlisted in a prefix that is not direct.
  Record& locate_record(uint32_t server_index) const {
    using rules::ServerMap;
    if (server_index < ServerMap::kDirectIndexCountMax) return records_[server_index % kRecordCount];
    constexpr uint32_t kUnlistedRecordCount = 4096;
    const uint32_t offset = server_index - ServerMap::kDirectIndexCountMax;
    const uint32_t index = offset < ServerMap::kSharedIndexCount
                               ? offset % kUnlistedRecordCount
                               : offset - ServerMap::kSharedIndexCount + kUnlistedRecordCount;
    return records_[~index % kRecordCount];
  }

  /// Both return the new count.
  uint32_t add_misses(Record& record, size_t index, uint32_t miss_count) const {
    return add_to_count(get_count(record, index), miss_count);
  }
  /// For a port or a flow. Keys with the same high bits of `hash` share a count.
  uint32_t add_misses(uint64_t hash, uint32_t miss_count = 1) {
    return add_to_count(hashed_counts_[hash >> (64 - kHashBitCount)], miss_count);
  }

  void cancel_misses(Record& record, size_t index, uint16_t miss_count) const {
    uint16_t& count = get_count(record, index);
    count -= std::min(count, miss_count);
  }

 private:
  static constexpr uint32_t kRecordCount = 1 << 18;
  static constexpr int kHashBitCount = 15;

  template <size_t Size>
  static void halve_counts(std::array<uint16_t, Size>& counts, uint16_t epoch_count) {
    const int shift = std::min<int>(epoch_count, 15);
    for (uint16_t& count : counts) count >>= shift;
  }

  static uint32_t add_to_count(uint16_t& count, uint32_t amount) { return count = std::min(count + amount, kCountMax); }

  uint16_t& get_count(Record& record, size_t index) const {
    if (record.epoch != epoch_) [[unlikely]] {
      halve_counts(record.counts, epoch_ - std::exchange(record.epoch, epoch_));
    }
    return record.counts[index];
  }

  HugeArray<Record> records_{kRecordCount};
  std::array<uint16_t, size_t{1} << kHashBitCount> hashed_counts_{};
  uint32_t epoch_ = 0;  ///< Wider than a count, so that the compiler knows that no store to one changes it.
};

}  // namespace seawall::filter
