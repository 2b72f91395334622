#pragma once

#include <atomic>
#include <cstdint>

#include "base/prefetch.h"
#include "filter/admission/sketch_lines.h"

namespace seawall::filter {

/// Recognizes repeated attempts at one byte per flow, for carpet bombing that exceeds the records of the FlowCache.
///
/// A cell holds the fingerprint of the last flow that hashed to it. After n other attempts, a flow is still recognized
/// with probability exp(-n / cell_count). One new flow in 256 matches falsely, which the site's budget can absorb but a
/// service's cannot, so a match earns no rank. Accesses are relaxed: a race loses one record.
class AttemptSketch {
 public:
  explicit AttemptSketch(std::span<SketchLine> lines) : lines_(lines) {}

  void prefetch(uint64_t flow_hash) const { prefetch_memory(&locate_line(lines_, flow_hash)); }

  /// Returns whether the flow has probably made an earlier attempt.
  bool record_attempt(uint64_t flow_hash) const {
    // The cell depends on the high bits of the hash, and the FlowCache's fingerprint on the lowest 20.
    const auto fingerprint = static_cast<uint8_t>(flow_hash >> 20);
    std::atomic<uint8_t>& cell = get_cell(flow_hash);
    const bool is_match = cell.load(std::memory_order_relaxed) == fingerprint;
    cell.store(fingerprint, std::memory_order_relaxed);
    return is_match;
  }

 private:
  std::atomic<uint8_t>& get_cell(uint64_t flow_hash) const {
    auto& cells = locate_line(lines_, flow_hash).attempt_cells;
    return cells[(flow_hash >> 28 & 0xfff) * cells.size() >> 12];
  }

  std::span<SketchLine> lines_;
};

}  // namespace seawall::filter
