#pragma once

// The layout of the maps that thinner.bpf.cpp shares with its loader.
#include "packet/mirror_thinning.h"

namespace seawall::thinning {

/// A set of the flow cache. A flow is known by a keyed hash of its 5-tuple.
struct FlowSet {
  static constexpr unsigned kWayCount = 4;

  uint64_t tags[kWayCount];
  FlowState flows[kWayCount];
};
static_assert(sizeof(FlowSet) == 128);

struct Settings {
  /// One factor for each 32-bit word of an IPv6 address, and one for the port.
  uint64_t endpoint_factors[5];
  uint64_t tag_key;
  uint64_t set_count;
};

/// Of one CPU.
struct Counters {
  uint64_t packet_count;
  uint64_t copy_count;
  /// Copies of flows whose set had only running flows.
  uint64_t uncached_count;
};

}  // namespace seawall::thinning
