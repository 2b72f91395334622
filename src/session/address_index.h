#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <span>

#include "base/address.h"
#include "base/huge_array.h"
#include "base/keyed_hash.h"
#include "base/prefetch.h"
#include "session/entry.h"

namespace seawall {

/// The best session that a remote address has, or recently had, with a server. Later values imply the earlier ones.
enum class PairLevel : uint8_t { kNone, kWeak, kStrong, kStrongTcp };

/// A fixed-size index of the (remote address, server) pairs that have a session. IPv6 remotes count by /64. One thread
/// writes; any thread reads. An unknown pair matches with probability about 1e-10.
///
/// A cell expires by the same horizons as its sessions and is never evicted before, so up to max_sessions no such pair
/// is missing. The remaining cells are a cache: of the pairs whose session ended in the last 17 minutes, and unless
/// `has_pairs_only`, of each remote that has or had a strong session with any server.
class AddressIndex {
 public:
  /// The cell of a remote alone is updated once in this many ticks: about 8.5 minutes.
  static constexpr uint32_t kTicksPerEpoch = 2048;

  struct Update {
    uint64_t pair_hash;
    uint64_t remote_hash;  ///< 0 if the remote alone is not to be recorded.
    uint32_t active_until;
    uint8_t timeout_class;
    PairLevel level;
  };
  /// Takes updates to apply on another thread, and returns how many, from the front.
  using Offload = std::function<size_t(std::span<const Update>)>;

  AddressIndex(size_t max_sessions, const HashKey& hash_key, bool has_pairs_only,
               const HugeAllocator& allocator = nullptr);

  /// Call it before the first update.
  void set_offload(Offload offload) { offload_ = std::move(offload); }
  /// A second thread may call this beside the writer.
  void apply_updates(std::span<const Update> updates);

  [[gnu::always_inline]] uint64_t hash_pair(const Address& remote, const Address& server) const {
    if (server.is_ipv4()) return hash_(remote.low, server.low);
    return hash_(std::array{remote.high, server.high, server.low});
  }
  /// Returns the hash under which find tells whether `remote` has or had a strong session with any server.
  uint64_t hash_remote(const Address& remote) const { return hash_(remote.is_ipv4() ? remote.low : remote.high, 0); }
  [[gnu::always_inline]] Update make_update(const Address& remote, const Address& server, const SessionValue& value,
                                            PairLevel level, bool includes_remote) const {
    const bool records_remote = includes_remote && level >= PairLevel::kStrong && !has_pairs_only_;
    return {hash_pair(remote, server), records_remote ? hash_remote(remote) : 0, value.active_until.value,
            value.timeout_class, level};
  }
  void prefetch(uint64_t pair_hash) const;
  PairLevel find(uint64_t pair_hash) const;
  PairLevel find(const Address& remote, const Address& server) const { return find(hash_pair(remote, server)); }
  /// Returns whether the pair had a strong TCP session in the last 4.5 hours. That covers the 2 hours after which an
  /// idle connection sends its first keepalive (RFC 9293, section 3.8.4).
  bool had_tcp_session(uint64_t pair_hash) const;

  // ---- Called by SessionTable on the writer's thread ----

  void record_updates(std::span<const Update> updates) {
    const size_t offloaded_count = offload_ ? offload_(updates) : 0;
    if (offloaded_count < updates.size()) apply_updates(updates.subspan(offloaded_count));
  }
  /// Records a session of timeout class 0.
  void insert(uint64_t pair_hash, PairLevel level, Tick active_until);
  /// Advances time and erases a share of the outdated cells.
  void set_clock(const ExpiryClock& clock);
  /// Adopts any `clock`, under which every session counts as ended until it is recorded again. Until a horizon moves,
  /// their pairs are the last to be evicted. One full pass.
  void end_sessions(const ExpiryClock& clock);
  void prefault_memory(const HugeCommitter& commit = prefault_huge_memory) const { buckets_.prefault(commit); }

 private:
  static constexpr size_t kCellsPerBucket = 8;
  struct alignas(64) Bucket {
    std::array<std::atomic<uint64_t>, kCellsPerBucket> cells;
  };

  size_t get_home_index(uint64_t hash) const { return reduce_to_range(hash, buckets_.size()); }
  /// Returns one of a cell's two buckets from the other.
  size_t get_other_index(size_t bucket_index, uint64_t hash_or_cell) const;
  int32_t get_ticks_to_expiry(uint64_t cell) const;
  /// Each ignores the cells that expired at least `age_limit` ticks ago.
  PairLevel find_level(uint64_t pair_hash, int32_t age_limit) const;
  PairLevel find_in_bucket(size_t bucket_index, uint64_t pair_hash, int32_t age_limit) const;
  /// Returns true if a cell of the same pair implies `cell`, or was implied by it and has been replaced.
  bool try_update_cell(size_t bucket_index, uint64_t cell);
  /// Replaces the bucket's oldest cell but no pair with `kept_ticks_min` or more to its expiry. Returns false if there
  /// is none.
  bool try_store_cell(size_t bucket_index, uint64_t cell, int32_t kept_ticks_min = 0);
  void insert_cell(size_t home_index, uint64_t cell);

  KeyedHash hash_;
  bool has_pairs_only_;
  HugeArray<Bucket> buckets_;
  std::array<std::atomic<uint32_t>, kTimeoutClassCount> horizons_{};
  /// Rises between the copy of a cell to its other bucket and its removal, so that a reader can repeat its look-up.
  std::atomic<uint64_t> move_count_ = 0;
  std::mutex update_mutex_;  ///< Serializes apply_updates. A sweep may run beside it, by compare-and-swap.
  size_t sweep_index_ = 0;
  Offload offload_;
};

}  // namespace seawall
