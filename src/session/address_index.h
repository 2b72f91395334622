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
#include "session/slot.h"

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

  /// A cell to store. It is packed because a snapshot passes two per session to another thread.
  struct [[gnu::packed]] Update {
    uint64_t cell;
    uint32_t home_index;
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
  /// Writes the update of the pair of `entry` to `output`, and that of its remote alone if it is strong and
  /// `includes_remote`. Returns their end.
  [[gnu::always_inline]] Update* write_updates(const PackedEntry& entry, bool includes_remote, Update* output) const {
    const PairLevel level = get_pair_level(entry.state);
    // A cell truncates active_until as a slot does, so any reference tick gives the same bits.
    const SessionValue value = entry.state.get_value({});
    *output++ =
        make_update(hash_pair(entry.get_remote(), entry.get_server()), level, value.timeout_class, value.active_until);
    if (has_pairs_only_ || !includes_remote) return output;
    *output = make_update(hash_remote(entry.get_remote()), PairLevel::kNone, value.timeout_class, value.active_until);
    return output + static_cast<size_t>(level >= PairLevel::kStrong);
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
  // From its lowest bit, a cell has a 37-bit fingerprint, the PairLevel, the timeout class and 22 bits of active_until.
  // The cell of a remote address alone has PairLevel::kNone. An empty cell is 0.
  static constexpr unsigned kLevelShift = 37;
  static constexpr unsigned kClassShift = 39;
  static constexpr unsigned kTickShift = 42;
  static constexpr size_t kCellsPerBucket = 8;
  struct alignas(64) Bucket {
    std::array<std::atomic<uint64_t>, kCellsPerBucket> cells;
  };

  static uint64_t get_fingerprint(uint64_t hash_or_cell) { return hash_or_cell & ((uint64_t{1} << kLevelShift) - 1); }
  static PairLevel get_level(uint64_t cell) { return static_cast<PairLevel>(cell >> kLevelShift & 3); }
  static uint8_t get_timeout_class(uint64_t cell) { return cell >> kClassShift & 7; }
  static int32_t get_age_limit(uint64_t cell);
  static uint64_t make_cell(uint64_t hash, PairLevel level, uint8_t timeout_class, Tick active_until) {
    return get_fingerprint(hash) | uint64_t{static_cast<uint8_t>(level)} << kLevelShift |
           uint64_t{timeout_class} << kClassShift | uint64_t{active_until.value} << kTickShift;
  }

  Update make_update(uint64_t hash, PairLevel level, uint8_t timeout_class, Tick active_until) const {
    return {make_cell(hash, level, timeout_class, active_until), static_cast<uint32_t>(get_home_index(hash))};
  }
  /// A table, because both the proof and the transport are unpredictable.
  static PairLevel get_pair_level(SlotState state) {
    static constexpr auto kLevels = [] {
      std::array<PairLevel, 16> levels{};
      for (uint64_t index = 0; index < levels.size(); ++index) {
        const SlotState indexed{index * SlotState::kTcp};
        const PairLevel strong_level = indexed.has(SlotState::kTcp) ? PairLevel::kStrongTcp : PairLevel::kStrong;
        levels[index] = indexed.get_proof() == ProofLevel::kStrong ? strong_level : PairLevel::kWeak;
      }
      return levels;
    }();
    return kLevels[state.bits / SlotState::kTcp % kLevels.size()];
  }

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
  /// Stores each cell whose home bucket has an empty one and no similar fingerprint. Copies the other updates to
  /// `remaining`, and returns their count.
  size_t fill_empty_cells(std::span<const Update> updates, Update* remaining);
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
