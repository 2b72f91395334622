#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "rules/lookup/rule_set.h"
#include "tracker/counters.h"
#include "tracker/fair_limiter.h"
#include "tracker/flow_cache.h"
#include "tracker/summary_barrier.h"

namespace seawall::tracker {

/// Finds the flows that a server has started, among those that one worker owns. Only the owner sees both directions.
///
/// A service answers spoofed packets too, and the summary of an answer can overtake that of its cause. So a flow at an
/// open port counts as the server's only if no remote packet precedes it, or follows within kReorderingMax and a
/// round of the SummaryBarrier, which waits for the workers that lag.
///
/// When the causes are lost or shed, a flood's answers look like requests. Each costs every filter a hint, and each
/// batch of them a round and a message, so both are limited. See journal/false-hints.md.
class InitiatorDetector {
 public:
  static constexpr std::chrono::milliseconds kReorderingMax{6};
  /// New flows at open ports, for all workers of a tracker together. One server gets about a thirtieth of it.
  static constexpr double kFlowsPerSecond = 10'000;
  /// After a batch of new flows, the next waits kPausePerFlow for each flow but the first, up to kPauseMax.
  static constexpr Duration kPausePerFlow = std::chrono::milliseconds(2);
  static constexpr Duration kPauseMax = std::chrono::milliseconds(24);

  InitiatorDetector(size_t worker_count, Counters& counters);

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
    } else if (!summary.is_upgrade && (initiator != Initiator::kRemote || silence >= kRestartSilence)) {
      add_server_packet(summary.key, evidence, silence, context);
    }
  }

  /// Returns the flows at open ports in which a server has sent a request since the last call. The worker has read all
  /// input that arrived before `read_time`. `barrier` is null if no other worker exists. The result is valid until the
  /// next call.
  std::span<const SessionKey> take_requests(FlowCache& flows, Instant read_time, SummaryBarrier* barrier);
  /// Returns the `read_time` from which take_requests may have more results, unless that depends on the barrier.
  std::optional<Instant> find_next_request_time() const {
    if (presumed_requests_.empty() || !batch_.empty()) return std::nullopt;
    return std::max(presumed_requests_.front().due_time, pause_end_);
  }

 private:
  /// After this silence, a server's packet starts its flow again. A service may retransmit an answer after less.
  static constexpr uint32_t kRestartSilence = FlowTime::to_units(std::chrono::seconds(20));
  static constexpr size_t kRequestCountMax = 65'536;

  struct PresumedRequest {
    SessionKey key;
    Instant due_time;
  };

  void add_server_packet(const SessionKey& key, FlowEvidence& evidence, uint32_t silence, const Context& context);
  void refuse_request(FlowEvidence& evidence);
  /// Moves the presumed requests that are due to batch_.
  void select_batch(FlowCache& flows, Instant read_time);
  void accept_batch(FlowCache& flows);
  /// Gives up batch_ and presumed_requests_, whose causes a failed worker may have received.
  void discard_presumed_requests(FlowCache& flows);

  Counters& counters_;
  FairLimiter limiter_;
  Instant pause_end_;
  std::deque<PresumedRequest> presumed_requests_;
  std::vector<SessionKey> due_keys_;
  std::vector<SessionKey> batch_;  ///< Waits for the barrier.
  std::vector<SessionKey> requests_;
  std::vector<SessionKey> taken_requests_;
};

}  // namespace seawall::tracker
