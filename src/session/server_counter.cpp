#include "session/server_counter.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/prefetch.h"
#include "session/value_codec.h"

namespace seawall {

inline ServerCounter::Cell& ServerCounter::Shard::find_cell(const Address& server, size_t server_hash) {
  for (size_t index = server_hash;; ++index) {
    Cell& cell = get_cell(index);
    if (cell.server == server || !cell.is_used) return cell;
  }
}

inline void ServerCounter::apply_change(const Change& change) {
  const auto& [server, difference, server_hash] = change;
  Shard& shard = get_shard(server_hash);
  shard.reserve_cells(1);
  Cell& cell = shard.find_cell(server, server_hash);
  if (!cell.is_used) {
    cell.server = server;
    cell.is_used = true;
    ++shard.used_count;
  }
  auto* counts = std::ranges::lower_bound(cell.ports, difference.port_key, {}, &PortCounts::port_key);
  if (counts == cell.ports.end() || counts->port_key != difference.port_key) {
    counts = cell.ports.insert(counts, PortCounts{difference.port_key});
  }
  counts->total += difference.total;
  counts->weak += difference.weak;
  counts->mature += difference.mature;
  if (counts->total == 0) cell.ports.erase(counts);
}

std::span<const PortCounts> ServerCounter::get_counts(const Address& server) {
  apply_changes();
  const size_t server_hash = hash_server(server);
  return get_shard(server_hash).find_cell(server, server_hash).ports;
}

void ServerCounter::merge(ServerCounter& other) {
  other.apply_changes();
  for (size_t index = 0; index < shards_.size(); ++index) {
    const Shard& other_shard = other.shards_[index];
    // Growing while cells arrive in the order of their hashes would make long runs of used cells.
    shards_[index].reserve_cells(other_shard.used_count - std::min(other_shard.used_count, shards_[index].used_count));
    for (const Cell& cell : other_shard.cells) {
      for (const PortCounts& added : cell.ports) apply_change({cell.server, added, hash_server(cell.server)});
    }
  }
}

void ServerCounter::encode(ByteWriter& writer) {
  apply_changes();
  for (const Shard& shard : shards_) {
    writer.write_count(std::ranges::count(shard.cells, true, &Cell::is_used));
    for (const Cell& cell : shard.cells) {
      if (!cell.is_used) continue;
      writer.write(cell.server);
      write_values(writer, cell.ports);
    }
  }
}

ServerCounter ServerCounter::decode(ByteReader& reader) {
  ServerCounter counter;
  for (Shard& shard : counter.shards_) {
    const size_t server_count = reader.read_count();
    shard.reserve_cells(server_count);
    for (size_t index = 0; index < server_count; ++index) {
      const auto server = reader.read<Address>();
      for (const PortCounts& counts : read_values<PortCounts>(reader)) {
        counter.apply_change({server, counts, hash_server(server)});
      }
    }
  }
  return counter;
}

void ServerCounter::apply_changes() {
  // A loop of its own, because other instructions between prefetches keep their page walks from overlapping.
  for (const Change& change : changes_) {
    const Cell* cell = &get_shard(change.server_hash).get_cell(change.server_hash);
    prefetch_memory(cell);
    prefetch_memory(reinterpret_cast<const char*>(cell) + 64);
  }
  for (const Change& change : changes_) apply_change(change);
  changes_.clear();
}

void ServerCounter::Shard::reserve_cells(size_t added_count) {
  if (2 * (used_count + added_count) < cells.size()) return;
  std::erase_if(cells, [](const Cell& cell) { return cell.ports.empty(); });
  used_count = cells.size();
  for (Cell& cell : std::exchange(cells, std::vector<Cell>(std::bit_ceil(3 * (used_count + added_count))))) {
    Cell& target = find_cell(cell.server, hash_server(cell.server));
    target = std::move(cell);
  }
}

}  // namespace seawall
