#pragma once

#include <vector>

#include "packet/wire.h"
#include "rules/lookup/server_map.h"
#include "session/query_probe.h"
#include "tracker/fair_limiter.h"

namespace seawall::tracker {

/// Selects the mirrored replies to probes that one worker reports to the filters, which verify them.
class ProbeReplyCollector {
 public:
  /// A truncated copy, a fragment and a reply above kProbeReplySizeMax are reported with an empty payload. The packet
  /// must stay valid until take_replies.
  void add_reply(const SessionKey& key, const rules::CompiledService& service, const uint8_t* udp_header,
                 size_t captured_payload_size) {
    if (!service.is_open) return;
    const bool is_cacheable = captured_payload_size <= kProbeReplySizeMax &&
                              load_big_endian_16(udp_header + 4) == kUdpHeaderSize + captured_payload_size;
    replies_.push_back(
        {key, {udp_header + kUdpHeaderSize, is_cacheable ? captured_payload_size : 0}, service.entry_index});
  }

  void clear() { replies_.clear(); }

  /// Calls `report` with each added reply that is within its server's share of the rate.
  template <typename Report>
  void take_replies(Instant now, Report report) {
    if (replies_.empty()) return;
    limiter_.refill_tokens(now);
    for (const auto& [key, payload, entry_index] : replies_) {
      if (limiter_.try_take(DecayingCounters::get_index(key.server, entry_index))) {
        report(ProbeReply{key, {payload.begin(), payload.end()}});
      }
    }
    clear();
  }

 private:
  struct MirroredReply {
    SessionKey key;
    ByteView payload;
    uint16_t entry_index;
  };

  std::vector<MirroredReply> replies_;
  /// One server gets about 150 per second.
  FairLimiter limiter_{/*tokens_per_second=*/5000, /*capacity=*/2500, /*reserve_factor=*/8};
};

}  // namespace seawall::tracker
