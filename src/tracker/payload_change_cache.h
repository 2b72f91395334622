#pragma once

#include <cstdint>
#include <vector>

#include "base/prefetch.h"

namespace seawall::tracker {

/// Computes the one bit by which a summary describes a server's payload. It flips whenever the flow's payload changes,
/// whereas a bit of the payload's hash would miss half of the changes.
///
/// A flow that is new to the cache starts from its hash, so a constant reply has the same bit on every worker.
class PayloadChangeCache {
 public:
  void prefetch_flow(uint64_t flow_hash) const { prefetch_memory(&entries_[flow_hash % kEntryCount]); }

  uint32_t compute_change_bit(uint64_t flow_hash, uint32_t payload_hash) {
    Entry& entry = entries_[flow_hash % kEntryCount];
    const auto flow_tag = static_cast<uint32_t>(flow_hash >> 33U);
    const uint32_t bit =
        entry.flow_tag == flow_tag ? entry.bit ^ uint32_t { entry.payload_hash != payload_hash } : payload_hash & 1U;
    entry = {flow_tag, bit, payload_hash};
    return bit;
  }

 private:
  static constexpr size_t kEntryCount = size_t{1} << 16U;

  struct Entry {
    uint32_t flow_tag : 31;
    uint32_t bit : 1;
    uint32_t payload_hash;
  };

  std::vector<Entry> entries_ = std::vector<Entry>(kEntryCount);
};

}  // namespace seawall::tracker
