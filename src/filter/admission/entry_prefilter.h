#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "filter/admission/flow_cache.h"
#include "filter/admission/sketch_lines.h"

namespace seawall::filter {

/// Says that a flow has no entry in the FlowCache, and has answered no TCP challenge. It serves the packets that need
/// nothing else of the FlowCache: those to closed ports, and those that an overload sheds.
///
/// A cell holds the second in which the last flow with its hash expires. Accesses are relaxed.
class EntryPrefilter {
 public:
  /// For a provisional flow until its second packet. It covers a round trip; with the whole lifetime, the spoofed flows
  /// that the budgets admit would fill every cell.
  static constexpr FlowCache::Time kNewFlowLifetime = FlowCache::to_time(std::chrono::seconds(1));

  explicit EntryPrefilter(std::span<SketchLine> lines) : lines_(lines) {}

  /// may_contain is then true for at least `lifetime`.
  void insert_flow(uint64_t flow_hash, FlowCache::Time now,
                   FlowCache::Time lifetime = FlowCache::kProvisionalLifetime) const {
    std::atomic<uint8_t>& cell = get_cell(flow_hash);
    const uint8_t expiry = std::max<uint8_t>(to_second(now + lifetime), 1);  // 0 marks an unused cell.
    // A shorter lifetime must not replace a longer one, also if another thread has just stored that.
    uint8_t stored = cell.load(std::memory_order_relaxed);
    while ((!is_live(stored, now) || count_remaining_seconds(stored, now) < count_remaining_seconds(expiry, now)) &&
           !cell.compare_exchange_weak(stored, expiry, std::memory_order_relaxed)) {
    }
  }

  void prefetch(uint64_t flow_hash) const { prefetch_memory(&locate_line(lines_, flow_hash)); }
  bool may_contain(uint64_t flow_hash, FlowCache::Time now) const {
    return is_live(get_cell(flow_hash).load(std::memory_order_relaxed), now);
  }

 private:
  static constexpr FlowCache::Time kSecond = FlowCache::to_time(std::chrono::seconds(1));

  static uint8_t to_second(FlowCache::Time time) { return static_cast<uint8_t>(time / kSecond); }
  static uint8_t count_remaining_seconds(uint8_t expiry, FlowCache::Time now) { return expiry - to_second(now); }
  static bool is_live(uint8_t expiry, FlowCache::Time now) {
    // An expiry of 0 is rounded up, and another thread may have read the clock in the next second.
    constexpr uint8_t kRemainingSecondsMax = FlowCache::kProvisionalLifetime / kSecond + 2;
    return (int{expiry != 0} & int{count_remaining_seconds(expiry, now) <= kRemainingSecondsMax}) != 0;
  }
  std::atomic<uint8_t>& get_cell(uint64_t flow_hash) const {
    auto& cells = locate_line(lines_, flow_hash).entry_cells;
    return cells[flow_hash / 2 % cells.size()];
  }

  std::span<SketchLine> lines_;
};

}  // namespace seawall::filter
