#pragma once

#include <array>
#include <cstdint>

namespace seawall::tracker {

enum class Counter : uint8_t {
  kInboundPackets,
  kOutboundPackets,
  kSessionPackets,
  kMalformedPackets,
  kUnprotectedPackets,
  kUnlistedSourcePackets,
  kQueryPackets,
  kSummariesCreated,
  kSummariesReceived,
  kSummariesShed,
  kSummariesResent,
  kSummaryDatagramsRetransmitted,
  kSummaryDatagramsUnacknowledged,
  kSummaryDatagramsRejected,
  kSummaryDatagramsReplayed,
  kSummaryDatagramsUnsent,
  kSummaryDatagramsWithoutRules,
  kAnsweredFlows,
  kUnansweredFlows,
  kAnsweredFlowsEvicted,
  kExchangeProofs,
  kCompanionProofs,
  kTcpProofs,
  kEchoProofs,
  kVerdictProofs,
  kAdoptedSessions,
  kAdoptionsDeferred,
  kUnprovenExchanges,
  kRepairedJoins,
  kExpectedRepliesRefused,
  kHintsDropped,
  kConfirmationsDropped,
};

inline constexpr size_t kCounterCount = static_cast<size_t>(Counter::kConfirmationsDropped) + 1;

/// The totals of one worker.
struct Counters {
  std::array<uint64_t, kCounterCount> values{};

  uint64_t& operator[](Counter counter) { return values[static_cast<size_t>(counter)]; }
  uint64_t operator[](Counter counter) const { return values[static_cast<size_t>(counter)]; }
};

}  // namespace seawall::tracker
