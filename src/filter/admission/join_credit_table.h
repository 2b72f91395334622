#pragma once

#include <atomic>
#include <cstdint>

#include "base/huge_array.h"
#include "base/keyed_hash.h"
#include "base/prefetch.h"
#include "filter/admission/load_meter.h"
#include "packet/packet.h"

namespace seawall::filter {

/// Counts the recent joins at busy ports, to tell a popular server from a flooded one: each join explains about 32
/// attempts in a LoadMeter. Accesses are relaxed: a race loses or misplaces one join.
class JoinCreditTable {
 public:
  /// The count halves only every 4 s.
  static uint32_t to_epoch(Instant now) { return LoadMeter::to_epoch(Instant{now.time_since_epoch() / 8}); }

  /// Needs no key: only packets of sessions write to the table.
  static uint64_t hash_port(const Packet& packet) {
    constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
    const uint64_t sum = (packet.destination.high + packet.destination.low) * kGoldenRatio +
                         (packet.protocol << 16 | packet.destination_port);
    return (sum ^ sum >> 32) * kGoldenRatio;
  }

  explicit JoinCreditTable(size_t cell_count) : cells_(cell_count) {}

  /// Of two ports that share a cell, the busier one keeps it.
  void add_join(uint64_t port_hash, uint32_t site_join_count, uint32_t epoch) const {
    const uint32_t increment = 4 * LoadMeter::kUnit * site_join_count;
    Cell& cell = get_cell(port_hash);
    if (cell.tag.load(std::memory_order_relaxed) != static_cast<uint32_t>(port_hash)) {
      if (cell.load.get_count(epoch) > increment) return;
      cell.tag.store(static_cast<uint32_t>(port_hash), std::memory_order_relaxed);
      cell.load.reset();
    }
    cell.load.add_load(increment, epoch);
  }

  void prefetch(uint64_t port_hash) const { prefetch_memory(&get_cell(port_hash)); }
  uint32_t get_count(uint64_t port_hash, uint32_t epoch) const {
    const Cell& cell = get_cell(port_hash);
    return cell.load.get_count(epoch) *
           uint32_t{cell.tag.load(std::memory_order_relaxed) == static_cast<uint32_t>(port_hash)};
  }

  void prefault_memory() const { cells_.prefault(); }

 private:
  struct Cell {
    std::atomic<uint32_t> tag;
    LoadMeter load;
  };

  Cell& get_cell(uint64_t port_hash) const { return cells_[reduce_to_range(port_hash, cells_.size())]; }

  HugeArray<Cell> cells_;
};

}  // namespace seawall::filter
