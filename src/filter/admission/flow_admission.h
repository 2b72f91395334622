#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <optional>
#include <span>

#include "filter/admission/budget_charger.h"
#include "filter/admission/join_sampler.h"
#include "filter/overload/refusal_cache.h"
#include "filter/queries/query_responder.h"
#include "session/hint.h"

namespace seawall::filter {

/// One worker's admission of packets without a session: it ranks each by its evidence, and charges it to its budgets.
class FlowAdmission {
 public:
  static constexpr size_t kCandidateCountMax = kBatchSizeMax;

  FlowAdmission(SharedState& state, Limiter& limiter)
      : state_(state), charger_(state, limiter), countdown_(state.flow_hash(0)) {}

  /// `context.rules` must not be null.
  void begin_batch(const BatchContext& context);

  /// Decides those of `indexes` that are first attempts at a target of the RefusalCache, and appends the others to the
  /// batch's misses. The packets are of one family, and no rule has decided them. Their verdicts lack their mode.
  template <bool IsIpv6>
  void refuse_first_attempts(PacketBatch& batch, std::span<const uint16_t> indexes);

  /// Sets the reason of each candidate.
  void classify_candidates(std::span<Candidate> candidates);

  /// Charges `count` later fragments like `packet` to the fragment limit, all or none. `first_reason` and
  /// `server_port` are those of their first fragment, or kFragment and 0 if this filter lacks it.
  Reason admit_later_fragments(const Packet& packet, uint32_t count, Reason first_reason, uint16_t server_port);

  /// Returns the admissions and challenge answers since the last call of clear_new_flows, which each
  /// batch needs.
  std::span<const Hint> get_new_flows() const { return {new_flows_.data(), new_flow_count_}; }
  void clear_new_flows() { new_flow_count_ = 0; }

  QueryResponder& get_query_responder() { return query_responder_; }
  const QueryResponder& get_query_responder() const { return query_responder_; }

  /// Returns the cluster's tick, which is read at most once per batch.
  Tick get_tick();

 private:
  /// Looking up an address takes two cache misses. Beyond this rate, only flows that send a second packet are looked
  /// up.
  static constexpr uint32_t kFirstSightLookUpsPerMillisecond = 250;
  /// During and after such an interval above that rate, the look-ups go to replies, which send no second packet.
  static constexpr std::chrono::milliseconds kDemandInterval{32};

  /// An attempt whose source is looked up after the others of its batch, so that the cache misses overlap.
  struct SourceLookUp {
    Candidate* candidate;
    FlowCache::Evidence evidence;
    uint64_t pair_hash;
    uint64_t remote_hash;  ///< Only for a timely retry.
    uint64_t allowance_hash;
  };

  struct PrefilterInsert {
    uint64_t flow_hash;
    FlowCache::Time lifetime;
  };

  uint64_t hash_pair(const Packet& packet) const {
    return state_.address_index.hash_pair(packet.source, packet.destination);
  }
  uint64_t hash_allowance(const Candidate& candidate, FlowCache::Evidence evidence) const;
  /// Returns whether `source` may keep Rank::kVerified for a provisional flow whose entry is being renewed.
  bool try_charge_renewal(const Address& source);

  /// Returns whether the candidate is a TCP or UDP packet that admit_packet must decide. Otherwise it has its reason.
  bool classify_candidate(Candidate& candidate);
  void admit_packet(Candidate& candidate);
  bool try_refuse_source(Candidate& candidate);
  bool try_accept_challenge_answer(Candidate& candidate);
  /// Returns false if the flow has no entry that applies.
  bool try_admit_by_entry(Candidate& candidate);
  /// Counts a packet of a provisional flow from a reflector port as load. Returns false if its entry applies, which it
  /// does unless the service is flooded and the address is unknown.
  bool try_restrict_reflector_flow(Candidate& candidate);
  /// Returns whether the provisional `entry` admits the candidate under the current rules.
  bool is_entry_applicable(const Candidate& candidate, const FlowCache::Entry& entry) const;
  Reason admit_active_flow(const Candidate& candidate, Rank rank);
  /// Sets `candidate.validity`, by the load that add_load has counted.
  void set_validity(Candidate& candidate);
  /// Records an attempt that needs evidence, and returns that of the flow's earlier attempts.
  FlowCache::Evidence record_attempt(Candidate& candidate);
  /// Decides an attempt whose address is not looked up.
  void admit_without_evidence(Candidate& candidate);
  void cache_refusal(const Candidate& candidate);
  bool try_take_look_up(const Candidate& candidate);
  void look_up_sources();
  Reason admit_by_evidence(const SourceLookUp& look_up);
  /// Charges the attempt, and then starts its provisional flow or challenges it.
  Reason admit_with_rank(Candidate& candidate, Rank rank, bool has_answered_challenge = false);
  /// Charges the packet to a sixteenth of its budget. A running flow also gets the tokens that every rank leaves,
  /// unless it comes from a reflector port.
  Reason admit_restricted_packet(Candidate& candidate, FlowCache::Evidence evidence);
  /// Returns whether the attempt passed without contention. Its provisional flow then has `flow_rank`.
  bool try_admit_unranked(Candidate& candidate, Rank flow_rank = Rank::kFirstAttempt);
  void record_admission(const Candidate& candidate, Rank rank);
  void insert_provisional_entry(uint64_t flow_hash, FlowCache::Entry entry);
  void flush_prefilter_inserts();
  /// Meters `count` packets like `packet` under `hash`. Returns whether that flow or address exceeds the guaranteed
  /// rate of `limits`.
  bool meter_packets(const Packet& packet, const rules::ServerLimits& limits, uint64_t hash, uint32_t count = 1);
  /// Counts a datagram with `count` later fragments. Returns whether this worker gets under 10 such datagrams and 40
  /// later fragments per second for its service.
  bool add_fragment_demand(const Packet& packet, const rules::ServerRef& server, uint16_t server_port, uint32_t count);
  Reason admit_icmp(Candidate& candidate);

  RefusalCache refusal_cache_;
  SharedState& state_;
  BudgetCharger charger_;
  QueryResponder query_responder_{state_, charger_};
  JoinSampler join_sampler_;
  std::vector<TokenBucket> fragment_demands_ = std::vector<TokenBucket>(16384);  ///< By a hash of the service.
  SampleCountdown countdown_;
  const rules::RuleSet* rules_ = nullptr;
  SourceGate::Batch source_batch_;
  BucketTime now_ = 0;
  uint32_t filters_in_use_ = 1;
  FlowCache::Time cache_time_ = 0;
  uint32_t second_ = 0;
  bool has_quorum_ = true;
  Instant look_up_interval_end_;
  uint32_t remaining_look_up_count_ = 0;
  Instant demand_interval_start_;
  int64_t candidate_count_ = 0;  ///< Since demand_interval_start_.
  bool has_look_up_shortage_ = false;
  std::optional<Tick> tick_;
  size_t look_up_count_ = 0;
  size_t new_flow_count_ = 0;
  std::array<SourceLookUp, kCandidateCountMax> look_ups_{};
  std::array<Hint, kCandidateCountMax> new_flows_{};
  /// For SharedState::entry_prefilter. Most of a flood needs none, so their lines are prefetched after the decisions.
  /// A candidate adds one for each of its two try_admit_by_entry, and one for its admission.
  boost::container::static_vector<PrefilterInsert, 3 * kCandidateCountMax> prefilter_inserts_;
};

}  // namespace seawall::filter
