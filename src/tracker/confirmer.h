#pragma once

#include <span>
#include <vector>

#include "rules/lookup/rule_set.h"
#include "session/address_index.h"
#include "session/hint.h"
#include "tracker/companion_table.h"
#include "tracker/counters.h"
#include "tracker/flow_cache.h"
#include "tracker/initiator_detector.h"
#include "tracker/source_notice_collector.h"

namespace seawall::tracker {

/// A flow that has proved itself and should become a session.
struct Confirmation {
  SessionKey key;
  ProofLevel level = ProofLevel::kWeak;
  uint8_t timeout_class = 0;
  bool is_adopted = false;  ///< An exchange in observe mode, which is outside the quotas.
  Proof proof = Proof::kNone;
  bool is_late = false;  ///< A late summary completed the proof.
};

struct ConfirmerOptions {
  size_t answered_capacity = 0;  ///< The cache of unanswered flows holds half as many.
  uint32_t adoptions_per_second = 0;
  HashKey hash_key{};
  size_t worker_count = 1;

  /// Returns the options for one of a tracker's workers. At 25 million sessions the caches of all workers take 180 MiB,
  /// and three trackers together keep 99% of 2 million answered flows per second for 3 s.
  static ConfirmerOptions for_worker(size_t max_sessions, size_t worker_count, const HashKey& hash_key);
};

/// Decides which of the flows that one worker owns become sessions.
class Confirmer {
 public:
  Confirmer(const ConfirmerOptions& options, const SessionTable& table, const AddressIndex& address_index,
            Counters& counters);

  /// Commits the caches, so that a flood causes no page faults and no growth.
  void prefault_memory() const { flows_.prefault_memory(); }

  /// Appends to `confirmations` the flows that `summaries` complete. See FlowEvidence::add_summary for `is_late`.
  void add_summaries(std::span<const FlowSummary> summaries, const rules::RuleSet& rules, Instant now, bool is_late,
                     std::vector<Confirmation>& confirmations);
  /// Returns the flows of the last add_summaries that were confirmed earlier and still have no session.
  std::span<const ActiveFlowReport> get_active_flows() const { return active_flows_; }
  /// Holds the flows of the last add_summaries that have just proved their address.
  const SourceNoticeCollector& get_source_notices() const { return source_notices_; }
  void set_backlog(bool has_backlog) { source_notices_.set_backlog(has_backlog); }
  /// See InitiatorDetector.
  std::span<const SessionKey> take_requests(Instant read_time, SummaryBarrier* barrier = nullptr) {
    return initiators_.take_requests(flows_, read_time, barrier);
  }
  std::optional<Instant> find_next_request_time() const { return initiators_.find_next_request_time(); }
  /// While `are_pending`, a flow gets no companion proof, because its address's count may be too low.
  void set_companions_pending(bool are_pending) { are_companions_pending_ = are_pending; }
  /// Counts an established companion session towards its address's limit, whichever worker confirmed it.
  void record_companion(const SessionKey& key, Instant now) {
    companions_.record_session(address_index_.hash_pair(key.remote, key.server), key, now);
  }

 private:
  Proof find_proof(const FlowSummary& summary, const FlowEvidence& evidence, Instant now);
  /// Applies the rule set to a complete proof.
  std::optional<Confirmation> confirm_flow(const FlowSummary& summary, Proof proof, FlowEvidence& evidence,
                                           const rules::RuleSet& rules, Instant now);
  bool try_pace_adoption(Instant now);

  const AddressIndex& address_index_;
  Counters& counters_;
  FlowCache flows_;
  InitiatorDetector initiators_;
  CompanionTable companions_;
  bool are_companions_pending_ = false;
  std::vector<ActiveFlowReport> active_flows_;
  SourceNoticeCollector source_notices_;
  Duration adoption_interval_;
  Instant next_adoption_ = Instant::min();
};

}  // namespace seawall::tracker
