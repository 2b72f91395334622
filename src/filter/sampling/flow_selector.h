#pragma once

#include <xxhash.h>

#include <atomic>
#include <vector>

#include "base/time.h"
#include "filter/verdict.h"

namespace seawall::filter {

/// Reduces a flow to the few packets that show how long it runs, so that a sample holds many flows. Workers share it
/// without a lock; a race or a collision only passes another packet.
class FlowSelector {
 public:
  static constexpr Duration kSlotDuration = std::chrono::milliseconds{500};

  /// Returns the number of the flow's time slot. Slot 0 is cut short, so that the others begin evenly spread.
  static uint64_t get_slot(uint64_t flow_hash, Duration time) {
    return (time + Duration((flow_hash >> 34) % kSlotDuration.count())) / kSlotDuration;
  }

  /// Returns true if no packet of the flow was recorded before. It is a Bloom filter, so it never forgets a flow.
  bool record_flow(uint64_t flow_hash) {
    const uint64_t bits = mix_bits(flow_hash);
    uint64_t mask = 0;
    for (const unsigned shift : {0, 6, 12, 18}) mask |= uint64_t{1} << ((bits >> shift) & 63);
    std::atomic<uint64_t>& word = known_flows_[(bits >> 32) % kWordCount];
    return (word.load(std::memory_order_relaxed) & mask) != mask &&
           (word.fetch_or(mask, std::memory_order_relaxed) & mask) != mask;
  }

  /// Returns true for the flow's first packet in `slot`, and for the first there that has a session.
  bool record_slot(uint64_t flow_hash, uint64_t slot, Reason reason) {
    const uint64_t bits = mix_bits(flow_hash + (reason == Reason::kEstablished ? 1 : 0));
    const auto tag = static_cast<uint32_t>(bits + slot);
    // Two flows that share one entry would displace each other with every packet.
    std::atomic<uint32_t>& first = slot_tags_[(bits >> 24) % kTagCount];
    std::atomic<uint32_t>& second = slot_tags_[(bits >> 44) % kTagCount];
    if (first.load(std::memory_order_relaxed) == tag || second.load(std::memory_order_relaxed) == tag) return false;
    first.store(tag, std::memory_order_relaxed);
    second.store(tag, std::memory_order_relaxed);
    return true;
  }

 private:
  /// The sampled flows agree in some bits of their hash, so those cannot serve as an index.
  static uint64_t mix_bits(uint64_t value) { return XXH3_64bits(&value, sizeof(value)); }

  static constexpr size_t kWordCount = size_t{1} << 21;
  static constexpr size_t kTagCount = size_t{1} << 19;

  std::vector<std::atomic<uint64_t>> known_flows_ = std::vector<std::atomic<uint64_t>>(kWordCount);
  std::vector<std::atomic<uint32_t>> slot_tags_ = std::vector<std::atomic<uint32_t>>(kTagCount);
};

}  // namespace seawall::filter
