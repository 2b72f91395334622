#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "rules/lookup/rule_set.h"
#include "tracker/flow_cache.h"

namespace seawall::tracker {

/// Finds the flows that a server has started, among those that one worker owns. Only the owner sees both directions.
///
/// A service answers spoofed packets too, and the summary of an answer can overtake that of its cause. So a flow at an
/// open port counts as the server's only if no remote packet precedes it, or follows within kReorderingMax.
class InitiatorDetector {
 public:
  static constexpr std::chrono::milliseconds kReorderingMax{6};

  struct Context {
    const rules::RuleSet& rules;
    Instant now;
    bool is_late;  ///< The summary was delayed, so its order proves nothing.
  };

  /// Updates the initiator in `evidence`. `silence` is the FlowTime since the flow's previous summary.
  void add_summary(const FlowSummary& summary, FlowEvidence& evidence, uint32_t silence, const Context& context) {
    const Initiator initiator = evidence.get_initiator();
    // A SYN has no summary, so its answer stands for it: a SYN-ACK, or a filter's challenge, which is a bare ACK.
    const bool is_answer =
        summary.key.transport == Transport::kTcp && (summary.is_handshake || summary.is_bare_acknowledgement);
    if (!summary.is_outbound || is_answer) {
      if (initiator != Initiator::kServer) evidence.set_initiator(Initiator::kRemote);
    } else if (!summary.is_upgrade && (initiator != Initiator::kRemote || silence >= kClosedPortSilence)) {
      add_server_packet(summary.key, evidence, silence, context);
    }
  }

  /// Returns the flows at open ports in which a server has sent a request since the last call. The worker has read all
  /// summaries that arrived before `read_time`. The result is valid until the next call.
  std::span<const SessionKey> take_requests(FlowCache& flows, Instant read_time);
  /// Returns the `read_time` from which take_requests may have more results.
  std::optional<Instant> find_next_request_time() const {
    return presumed_requests_.empty() ? std::nullopt : std::optional(presumed_requests_.front().due_time);
  }

 private:
  // After these silences, a server's packet starts its flow again. A service may retransmit an answer for longer.
  static constexpr uint32_t kClosedPortSilence = FlowTime::to_units(std::chrono::seconds(1));
  static constexpr uint32_t kOpenPortSilence = FlowTime::to_units(std::chrono::seconds(20));
  static constexpr size_t kRequestCountMax = 65'536;

  struct PresumedRequest {
    SessionKey key;
    Instant due_time;
  };

  void add_server_packet(const SessionKey& key, FlowEvidence& evidence, uint32_t silence, const Context& context);

  std::deque<PresumedRequest> presumed_requests_;
  std::vector<SessionKey> requests_;
  std::vector<SessionKey> taken_requests_;
};

}  // namespace seawall::tracker
