#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/huge_array.h"
#include "session/hashed_key.h"
#include "session/table.h"

namespace seawall {

/// One worker's copies of the sessions that it has recently seen. The active players of a worker fit into 2 MiB,
/// whereas in the table each of their packets costs a page walk.
///
/// It holds only strong sessions, and uses a copy only while that is covered. Such a session cannot expire, a hit on it
/// sets no dirty bit, and any other change raises the table's generation, so the result is that of the table. An IPv6
/// session is identified by its ports and the 64 bits of its keyed hash. See journal/look-up-caches.md.
class SessionCache {
 public:
  /// The number of keys after which it decides again whether the cache saves time.
  static constexpr size_t kWindowKeyCount = size_t{1} << 16;
  static constexpr size_t kKeyCountMax = 1024;

  explicit SessionCache(SessionTable& table) : table_(table) { lines_.prefault(); }

  /// As SessionTable::observe_hashed, for up to kKeyCountMax keys. SessionHit::timeout_class has no meaning.
  void observe_hashed(std::span<const HashedKey> keys, ObserverMode mode, std::span<SessionHit> hits);

  const SessionTable& get_table() const { return table_; }
  /// Returns the number of keys that needed no look-up in the table.
  uint64_t get_cached_count() const { return cached_count_; }

 private:
  static constexpr size_t kWayCount = 4;
  static constexpr size_t kLineCount = size_t{1} << 15;

  struct alignas(64) Line {
    std::array<uint64_t, kWayCount> words;   ///< The addresses of an IPv4 key, or the hash of an IPv6 key.
    std::array<uint64_t, kWayCount> states;  ///< Bits of SlotState, without the timeout class.
  };

  static size_t get_line_index(const HashedKey& key) { return key.hash / (UINT64_MAX / kLineCount + 1); }
  /// Returns the current tick, after it has discarded the copies that may differ from the table.
  Tick discard_outdated_copies();
  /// Fills `hits` for the keys whose copy has at least `active_until_min`. Appends the others to uncached_keys_ and
  /// returns their count.
  size_t find_copies(std::span<const HashedKey> keys, Tick active_until_min, std::span<SessionHit> hits);
  void observe_in_table(std::span<const HashedKey> keys, ObserverMode mode, std::span<SessionHit> hits);
  void observe_through_cache(std::span<const HashedKey> keys, ObserverMode mode, std::span<SessionHit> hits);
  void insert_copy(const HashedKey& key, Tick active_until_min);
  void finish_window();

  SessionTable& table_;
  HugeArray<Line> lines_{kLineCount};
  /// For each line, a fingerprint of its last sampled uncached session. Only a session that is sampled twice in a row
  /// is inserted, so the keepalives of idle sessions displace no active player.
  std::array<uint8_t, kLineCount> candidates_{};
  uint64_t generation_ = 0;
  uint32_t tick_epoch_ = 0;
  size_t insertion_offset_ = 0;  ///< Of the next uncached key to insert.
  size_t eviction_count_ = 0;
  uint64_t cached_count_ = 0;

  bool is_enabled_ = false;
  bool expects_misses_ = false;
  size_t window_key_count_ = 0;
  size_t window_hit_count_ = 0;
  size_t window_strong_count_ = 0;
  uint64_t window_start_cached_count_ = 0;
  /// Counts the successive windows with many sessions and few cached ones.
  uint32_t ineffective_window_count_ = 0;

  std::array<HashedKey, kKeyCountMax> uncached_keys_{};
  std::array<uint16_t, kKeyCountMax> uncached_indexes_{};
  std::array<SessionHit, kKeyCountMax> uncached_hits_{};
};

}  // namespace seawall
