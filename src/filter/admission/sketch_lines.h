#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>

#include "base/keyed_hash.h"

namespace seawall::filter {

/// A flow has its cells of the AttemptSketch and of the EntryPrefilter in one cache line, so a shed packet, which needs
/// both, costs one cache miss.
struct alignas(64) SketchLine {
  std::array<std::atomic<uint8_t>, 56> attempt_cells;
  std::array<std::atomic<uint8_t>, 8> entry_cells;
};

inline SketchLine& locate_line(std::span<SketchLine> lines, uint64_t flow_hash) {
  return lines[reduce_to_range(flow_hash, lines.size())];
}

}  // namespace seawall::filter
