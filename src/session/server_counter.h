#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/hash/hash.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/huge_array.h"
#include "session/slot.h"
#include "session/table.h"

namespace seawall {

/// Counts entries by server and port, so that the counts hold under any rule set's division into services. Changes are
/// queued and applied in batches, so that their cache misses overlap. That needs the address of a server's cell
/// before any access, which absl::flat_hash_map does not give; see journal/primary-cost.md.
///
/// While nothing reads the counts, as during a snapshot, a cache adds up the changes of each server and port first.
class ServerCounter {
 public:
  /// `count` is 1 or -1.
  [[gnu::always_inline]] void add(const PackedEntry& entry, int32_t count) {
    const ProofLevel proof = entry.state.get_proof();
    const auto amount = static_cast<uint32_t>(count);
    const Transport transport = entry.state.has(SlotState::kTcp) ? Transport::kTcp : Transport::kUdp;
    const uint32_t port_key = PortCounts::make_port_key(transport, static_cast<uint16_t>(entry.state.bits));
    changes_[change_count_] = {
        entry.get_server(),
        {port_key, amount, proof == ProofLevel::kWeak ? amount : 0, proof == ProofLevel::kMature ? amount : 0}};
    if (++change_count_ == kBatchSize) process_batch();
  }
  void merge(ServerCounter& other);
  void encode(ByteWriter& writer);
  static ServerCounter decode(ByteReader& reader);
  std::span<const PortCounts> get_counts(const Address& server);

 private:
  static constexpr size_t kBatchSize = 64;
  static constexpr unsigned kShardBitCount = 6;
  static constexpr size_t kCacheLineCount = 65536;
  /// The cache starts after this many changes without a read. Emptying it costs less than applying those did.
  static constexpr size_t kUnreadCountMin = 8 * kCacheLineCount;
  struct Change {
    Address server;
    PortCounts difference;  ///< Modulo 2^32.
  };
  /// The sums of the changes that the shards lack, of two ports.
  struct alignas(64) CacheLine {
    std::array<Change, 2> sums;
  };
  struct Cell {
    Address server;
    bool is_used = false;  ///< Stays set after the server's last entry, until reserve_cells rehashes.
    absl::InlinedVector<PortCounts, 3> ports;
  };

  /// The servers whose hashes have the same top bits. Each shard grows on its own, because rehashing all servers at
  /// once would stall the table's writer for tens of milliseconds.
  struct Shard {
    Cell& get_cell(size_t index) { return cells[index & (cells.size() - 1)]; }
    /// Returns the cell of `server`, or else the unused one that it would get.
    Cell& find_cell(const Address& server, size_t server_hash);
    /// Keeps over half of the cells unused after `added_count` more servers.
    void reserve_cells(size_t added_count);

    std::vector<Cell> cells = std::vector<Cell>(1);  ///< Linear probing; the size is a power of two.
    size_t used_count = 0;
  };

  static size_t hash_server(const Address& server) { return absl::Hash<Address>{}(server); }
  Shard& get_shard(size_t server_hash) { return shards_[server_hash >> (64 - kShardBitCount)]; }
  void process_batch();
  /// Adds the queued changes to the cache, and applies those that it lacks and the sums that they replace.
  void cache_changes();
  /// Applies the queue and the cache, so that the shards have every change.
  void flush_changes();
  /// `changes` has at most 2 * kBatchSize elements.
  void apply_changes(std::span<const Change> changes);
  void apply_change(const Change& change, size_t server_hash);

  std::array<Shard, size_t{1} << kShardBitCount> shards_;
  std::array<Change, kBatchSize> changes_;
  size_t change_count_ = 0;
  size_t unread_count_ = 0;
  std::optional<HugeArray<CacheLine>> cache_;
};

}  // namespace seawall
