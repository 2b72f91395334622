#include "session/server_counter.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/branchless.h"
#include "base/prefetch.h"
#include "session/value_codec.h"

namespace seawall {
namespace {

bool has_counts(const PortCounts& counts) { return (counts.total | counts.weak | counts.mature) != 0; }

void add_counts(PortCounts& counts, const PortCounts& difference) {
  counts.total += difference.total;
  counts.weak += difference.weak;
  counts.mature += difference.mature;
}

}  // namespace

inline ServerCounter::Cell& ServerCounter::Shard::find_cell(const Address& server, size_t server_hash) {
  for (size_t index = server_hash;; ++index) {
    Cell& cell = get_cell(index);
    if (cell.server == server || !cell.is_used) return cell;
  }
}

inline void ServerCounter::apply_change(const Change& change, size_t server_hash) {
  const auto& [server, difference] = change;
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
  add_counts(*counts, difference);
  if (counts->total == 0) cell.ports.erase(counts);
}

std::span<const PortCounts> ServerCounter::get_counts(const Address& server) {
  flush_changes();
  const size_t server_hash = hash_server(server);
  return get_shard(server_hash).find_cell(server, server_hash).ports;
}

void ServerCounter::merge(ServerCounter& other) {
  other.flush_changes();
  for (size_t index = 0; index < shards_.size(); ++index) {
    const Shard& other_shard = other.shards_[index];
    // Growing while cells arrive in the order of their hashes would make long runs of used cells.
    shards_[index].reserve_cells(other_shard.used_count - std::min(other_shard.used_count, shards_[index].used_count));
    for (const Cell& cell : other_shard.cells) {
      for (const PortCounts& added : cell.ports) apply_change({cell.server, added}, hash_server(cell.server));
    }
  }
}

void ServerCounter::encode(ByteWriter& writer) {
  flush_changes();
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
        counter.apply_change({server, counts}, hash_server(server));
      }
    }
  }
  return counter;
}

void ServerCounter::process_batch() {
  change_count_ = 0;
  if (cache_) return cache_changes();
  apply_changes(changes_);
  unread_count_ += kBatchSize;
  if (unread_count_ >= kUnreadCountMin) cache_.emplace(kCacheLineCount);
}

void ServerCounter::cache_changes() {
  std::array<CacheLine*, kBatchSize> lines;  // NOLINT(*-member-init): written before it is read
  for (size_t index = 0; index < kBatchSize; ++index) {
    const auto& [server, difference] = changes_[index];
    // A collision costs only time, so the hash needs no key.
    const uint64_t hash = (server.low + (server.high ^ uint64_t{difference.port_key} << 40)) * 0x9e37'79b9'7f4a'7c15;
    lines[index] = &(*cache_)[reduce_to_range(hash, kCacheLineCount)];
    prefetch_memory(lines[index]);
  }
  std::array<Change, 2 * kBatchSize> uncached;
  size_t uncached_count = 0;
  for (size_t index = 0; index < kBatchSize; ++index) {
    const Change& change = changes_[index];
    const auto has_same_port = [&](const Change& sum) {
      return ((sum.server.high ^ change.server.high) | (sum.server.low ^ change.server.low) |
              (sum.difference.port_key ^ change.difference.port_key)) == 0;
    };
    auto& sums = lines[index]->sums;
    if (Change& sum = sums[to_opaque_count(has_same_port(sums[1]))]; has_same_port(sum)) [[likely]] {
      add_counts(sum.difference, change.difference);
      continue;
    }
    // A port's first change goes to the shards, so that they grow now and not all at once in flush_changes.
    if (has_counts(sums[1].difference)) uncached[uncached_count++] = sums[1];
    uncached[uncached_count++] = change;
    sums = {Change{change.server, {change.difference.port_key}}, sums[0]};
  }
  apply_changes(std::span(uncached).first(uncached_count));
}

void ServerCounter::flush_changes() {
  unread_count_ = 0;
  if (cache_) [[unlikely]] {
    std::vector<Change> sums;
    for (const CacheLine& line : *cache_) {
      std::ranges::copy_if(line.sums, std::back_inserter(sums), has_counts, &Change::difference);
      if (sums.size() < kBatchSize) continue;
      apply_changes(sums);
      sums.clear();
    }
    apply_changes(sums);
    cache_.reset();
  }
  if (change_count_ != 0) apply_changes(std::span(changes_).first(std::exchange(change_count_, 0)));
}

void ServerCounter::apply_changes(std::span<const Change> changes) {
  std::array<size_t, 2 * kBatchSize> hashes;  // NOLINT(*-member-init): written before it is read
  std::ranges::transform(changes, hashes.begin(), hash_server, &Change::server);
  // A loop of its own, because other instructions between prefetches keep their page walks from overlapping.
  for (const size_t server_hash : std::span(hashes).first(changes.size())) {
    const Cell* cell = &get_shard(server_hash).get_cell(server_hash);
    prefetch_memory(cell);
    prefetch_memory(reinterpret_cast<const char*>(cell) + 64);
  }
  for (size_t index = 0; index < changes.size(); ++index) apply_change(changes[index], hashes[index]);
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
