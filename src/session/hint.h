#pragma once

#include <chrono>
#include <cstdint>

#include "base/time.h"
#include "session/key.h"

namespace seawall {

/// Replies to a server's own flows arrive at ports from here up, in the defaults of Linux and of Windows.
inline constexpr uint16_t kEphemeralPortMin = 32768;

enum class HintKind : uint8_t {
  kExpectedReply = 0,    ///< The server started the flow, so inbound packets of it are replies.
  kActiveFlow = 1,       ///< A tracker confirmed the flow, but it has no session.
  kProvisionalFlow = 2,  ///< Another filter admitted the flow, and routers may move it here.
  kChallengeAnswer = 3,  ///< The flow answered another filter's challenge.
  kFirstFragment = 4,    ///< Only filters of commit 6a3d1eb send it, and it is ignored.
};

/// Tells a filter to forward a flow that has no session, within a budget. Hints are soft state: they are outside the
/// log and the digest, need no quorum, and may be lost, repeated or evicted.
struct Hint {
  SessionKey key;
  HintKind kind = HintKind::kExpectedReply;
  uint8_t rank = 0;  ///< Of a provisional flow: the value of the rank with which it was admitted, below 8.

  bool operator==(const Hint&) const = default;
};

/// A tracker worker's observation that a flow still has no session after its confirmation.
struct ActiveFlowReport {
  SessionKey key;
  uint32_t packets_per_second = 0;  ///< Inbound, since that confirmation.
};

/// Trackers repeat the hint of an active flow at this interval.
inline constexpr Duration kActiveFlowRenewalInterval = std::chrono::seconds(5);

/// Returns how long a filter forwards a flow after a tracker's latest hint. An active flow survives a lost renewal.
constexpr Duration get_hint_lifetime(HintKind kind) {
  return kind == HintKind::kActiveFlow ? 3 * kActiveFlowRenewalInterval : Duration(std::chrono::seconds(5));
}

}  // namespace seawall
