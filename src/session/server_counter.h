#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/hash/hash.h>

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "session/slot.h"
#include "session/table.h"

namespace seawall {

/// Counts entries by server and port, so that the counts hold under any rule set's division into services. Changes are
/// queued and applied in batches, so that their cache misses overlap. That needs the address of a server's cell
/// before any access, which absl::flat_hash_map does not give; see journal/primary-cost.md.
class ServerCounter {
 public:
  /// `count` is 1 or -1.
  void add(const PackedEntry& entry, int32_t count) {
    const auto [key, value] = entry.unpack({});
    const Address& server = key.server;
    const uint32_t port_key = PortCounts::make_port_key(key.transport, key.server_port);
    const ProofLevel proof = value.proof;
    const auto amount = static_cast<uint32_t>(count);
    changes_.push_back(
        {server,
         {port_key, amount, proof == ProofLevel::kWeak ? amount : 0, proof == ProofLevel::kMature ? amount : 0},
         hash_server(server)});
    if (changes_.size() == kBatchSize) apply_changes();
  }
  void merge(ServerCounter& other);
  void encode(ByteWriter& writer);
  static ServerCounter decode(ByteReader& reader);
  std::span<const PortCounts> get_counts(const Address& server);

 private:
  static constexpr size_t kBatchSize = 64;
  static constexpr unsigned kShardBitCount = 6;
  struct Change {
    Address server;
    PortCounts difference;  ///< Modulo 2^32.
    size_t server_hash = 0;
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
  void apply_changes();
  void apply_change(const Change& change);

  std::array<Shard, size_t{1} << kShardBitCount> shards_;
  std::vector<Change> changes_;
};

}  // namespace seawall
