#pragma once

#include <cstdint>
#include <vector>

#include "tracker/flow_evidence.h"

namespace seawall::tracker {

/// Records which side sent the first packet that one worker received of each UDP flow at a closed port.
///
/// Only one worker's input has an order. If the two directions reach different workers, each worker sees its own side
/// first, and the flow counts as the server's, as it does after an eviction. See journal/own-flows.md.
class ClosedPortFlowTable {
 public:
  /// After this silence, a server's packet starts its flow again.
  static constexpr uint32_t kRestartSilence = FlowTime::to_units(std::chrono::seconds(1));

  /// Records a packet, and returns whether it is the server's answer in a flow that the remote started.
  bool record_packet(uint64_t flow_hash, bool is_outbound, FlowTime now) {
    Entry& entry = entries_[flow_hash % kEntryCount];
    const auto flow_tag = static_cast<uint32_t>(flow_hash >> 32U);
    if (entry.flow_tag != flow_tag || (is_outbound && now - FlowTime{entry.time} >= kRestartSilence)) {
      entry.flow_tag = flow_tag;
      entry.is_remote_first = !is_outbound;
    }
    entry.time = now.value;
    return is_outbound && entry.is_remote_first;
  }

 private:
  static constexpr size_t kEntryCount = size_t{1} << 16U;

  struct Entry {
    uint32_t flow_tag;
    uint32_t time : 24;  ///< The FlowTime of the flow's last packet.
    bool is_remote_first : 1;
  };

  std::vector<Entry> entries_ = std::vector<Entry>(kEntryCount);
};

}  // namespace seawall::tracker
