#pragma once

#include "filter/admission/traffic_class.h"
#include "filter/shared_state.h"

namespace seawall::filter {

/// How a packet compares with the first packet of a real client.
enum class Validity : uint8_t {
  kValid,
  kTolerated,   ///< It is invalid, but counts as valid at its service's current load.
  kRestricted,  ///< It is invalid, and gets only a sixteenth of the budget unless its address is known.
};

/// What the query cache means for a packet that it has not answered.
enum class QueryState : uint8_t {
  kOrdinary,
  kBesideAnswers,  ///< The cache answers other queries at its port, so its refusal does not apply to them.
  kPaused,         ///< It passes only with Rank::kKnownAddress or better, so that the server can answer a probe.
};

/// A packet that no session and no rule decides.
struct Candidate {
  const Packet* packet;
  rules::ServerRef server;
  uint64_t flow_hash;
  // Admission sets the rest.
  const rules::CompiledService* service;  ///< Only if the packet has ports.
  FlowCache::Flow flow;
  Budget* budget;  ///< Until add_load, only the slot at which the search for it starts.
  uint64_t budget_key;
  uint64_t port_hash;    ///< For the JoinCreditTable.
  uint32_t load_credit;  ///< The load that the joins at the port explain.
  uint32_t rate;
  TrafficClass traffic_class;
  Validity validity;
  QueryState query_state;
  LoadLevel load_level;  ///< Of `budget`.
  bool is_load_level_lowered;
  Reason reason;
  Reason refusal;  ///< Why the attempt was not admitted, if `reason` is Reason::kChallenged.
};

/// One worker's charging of packets to the budgets of their service and of the site.
class BudgetCharger {
 public:
  BudgetCharger(SharedState& state, Limiter& limiter) : state_(state), limiter_(limiter) {}

  /// `context.rules` must not be null.
  void begin_batch(const BatchContext& context);

  /// Sets the class of `candidate` and selects its budget, without reading that.
  void select_budget(Candidate& candidate, TrafficClass traffic_class) const {
    candidate.traffic_class = traffic_class;
    candidate.query_state = QueryState::kOrdinary;
    candidate.port_hash = JoinCreditTable::hash_port(*candidate.packet);
    candidate.rate = get_rate(candidate, traffic_class);
    candidate.budget_key = make_budget_key(candidate, traffic_class);
    candidate.budget = locate_budget(candidate, traffic_class);
  }

  /// Counts the packet as offered to the selected budget. It must precede the calls below. Routers spread flows, so the
  /// packet stands for one at each filter, unless `is_repetition` says that it only continues a flow.
  void add_load(Candidate& candidate, bool is_repetition = false) const {
    candidate.budget =
        &BudgetTable::find_or_insert(candidate.budget, candidate.budget_key, limiter_.get_time(), load_epoch_);
    if (starts_flow(candidate.traffic_class)) limiter_.withhold_initial_burst(candidate.budget->bucket);
    candidate.load_credit = state_.join_credits.get_count(candidate.port_hash, credit_epoch_);
    const LoadLevel level = candidate.budget->load.add_load(is_repetition ? LoadMeter::kUnit : load_increment_,
                                                            load_epoch_, candidate.load_credit);
    candidate.load_level = lower_sampled_load_level(candidate, level);
    candidate.is_load_level_lowered = candidate.load_level != level;
  }

  /// A quick test: if it is true, charge_attempt refuses Rank::kUnranked.
  bool is_contended(const Candidate& candidate) const {
    return limiter_.is_contended(candidate.budget->bucket) ||
           (starts_flow(candidate.traffic_class) && limiter_.is_contended(state_.site_budgets.flows));
  }

  /// Returns whether the selected budget was offered its rate, or 2,048 packets per second, in this or the previous
  /// epoch. Epochs wrap and slots are reused, so a latch counts only while the load confirms it.
  bool update_rate_latch(const Candidate& candidate) {
    const uint32_t count = candidate.budget->load.get_count(load_epoch_);
    const uint32_t threshold = LoadMeter::to_peak_count(candidate.rate);
    return count >= threshold / 2 && candidate.budget->rate_latch.update_state(count >= threshold, load_epoch_);
  }

  /// The same for the load that gives kLoadLevelMax.
  bool update_load_level_latch(const Candidate& candidate) {
    return candidate.load_level + int{candidate.is_load_level_lowered} >= kLoadLevelMax - 1 &&
           candidate.budget->load_level_latch.update_state(candidate.load_level == kLoadLevelMax, load_epoch_);
  }

  /// Returns whether a budget of the site that new flows need was contended at the start of the batch.
  bool is_site_contended() const { return is_site_contended_; }

  /// Charges a packet whose flow has no entry. Returns its class's reason for admission, or why it is refused.
  /// `is_promoted` applies only to the service's own budget; see Priority.
  Reason charge_attempt(const Candidate& candidate, Rank rank, bool is_promoted = false) {
    const bool is_refused =
        starts_flow(candidate.traffic_class) && (site_refusals_ & to_bit({rank, candidate.load_level})) != 0;
    return is_refused ? Reason::kSiteBudget : charge_budgets(candidate, rank, is_promoted);
  }
  /// Charges a packet of a provisional flow or an expected reply. `is_heavy` says that it exceeds a player's rate.
  Reason charge_admitted_flow(const Candidate& candidate, FlowCache::Entry entry, bool is_heavy);
  /// Beyond the limit on weak traffic, an active flow needs a token of the budget of provisional flows too.
  Reason charge_active_flow(const Candidate& candidate, Rank rank, bool exceeds_weak_limit);
  bool try_charge_challenge(const Candidate& candidate, Rank rank, uint32_t count = 1);
  /// Charges several challenges of first attempts like `candidate`, and returns how many. They are so few that the
  /// leases of all targets together are a small part of a burst.
  uint32_t lease_challenges(const Candidate& candidate);
  /// Charges packets to the site's budgets only.
  bool try_charge_site(Rank rank, uint32_t packet_count, uint32_t byte_count);

 private:
  /// One flow in 16 of level 2 competes as level 1, so that a popular server gets the joins that earn its credit.
  static LoadLevel lower_sampled_load_level(const Candidate& candidate, LoadLevel level) {
    return level - (int{level == 2} & int{candidate.flow_hash / 2 % 16 == 0});
  }
  static uint32_t to_bit(Priority priority) {
    return 1U << (static_cast<int>(priority.rank) * (Priority::kSublevelMax + 1) + priority.sublevel);
  }
  Reason charge_budgets(const Candidate& candidate, Rank rank, bool is_promoted);
  /// Returns whether no_quorum_packets_per_second replaces the lower packets_per_second.
  bool is_raised(const Candidate& candidate, TrafficClass traffic_class) const {
    return traffic_class == TrafficClass::kProvisional && !has_quorum_ &&
           candidate.service->limits->no_quorum_packets_per_second > candidate.service->limits->packets_per_second;
  }
  uint32_t get_rate(const Candidate& candidate, TrafficClass traffic_class) const {
    if (traffic_class == TrafficClass::kNewFlow) return candidate.service->flow_rate;
    const TrafficClassTraits& traits = get_traits(traffic_class);
    const rules::ServerLimits& limits =
        *(traits.is_per_service ? candidate.service->limits : candidate.server.policy->limits);
    return is_raised(candidate, traffic_class) ? limits.no_quorum_packets_per_second : limits.*traits.rate;
  }
  uint64_t make_budget_key(const Candidate& candidate, TrafficClass traffic_class) const {
    return BudgetTable::make_key(candidate.server.index, candidate.service, traffic_class,
                                 is_raised(candidate, traffic_class));
  }
  Budget* locate_budget(const Candidate& candidate, TrafficClass traffic_class) const {
    return state_.budgets.locate_budget(candidate.server.index, candidate.service, traffic_class);
  }
  /// Takes the pending tokens. If that leaves the selected budget in debt, other sites may lend tokens to its service.
  void commit_charges(const Candidate& candidate) {
    limiter_.commit_charges();
    if (may_borrow_ && candidate.budget->bucket.get_debt(limiter_.get_time()) > BudgetDemand::kDebtMin) {
      state_.budget_demand.add_service(*candidate.packet, candidate.budget_key, load_epoch_);
    }
  }
  RankedBucket& find_bucket(Budget* first_slot, uint64_t key) const {
    return BudgetTable::find_or_insert(first_slot, key, limiter_.get_time(), load_epoch_).bucket;
  }
  TokenBucket& find_meter(uint64_t key) const { return find_bucket(state_.budgets.locate_budget(key), key).total; }
  RankedBucket& find_bucket(const Candidate& candidate, TrafficClass traffic_class) const {
    return find_bucket(locate_budget(candidate, traffic_class), make_budget_key(candidate, traffic_class));
  }
  /// Extends the last pending charge, which is for the service's `bucket` of `traffic_class`, to its server's total.
  /// `priority` is that of an attempt. A verified one is not held to its service's share, so that it goes before the
  /// floods at other services too, unless the server has a flood of verified attempts.
  bool add_server_charge(const Candidate& candidate, TrafficClass traffic_class, RankedBucket& bucket,
                         Priority priority = {});
  /// Adds a token of packets_per_second for a packet whose selected budget is another one.
  bool add_provisional_charge(const Candidate& candidate, Priority priority);
  /// Returns the load level of the packet's port within its service, which is 0 unless that has several and is
  /// contended.
  LoadLevel add_port_load(const Candidate& candidate, bool exceeds_weak_limit = false) const;
  /// Counts the packet towards the load of its port, and returns its priority at its service's budget.
  Priority make_attempt_priority(const Candidate& candidate, Rank rank, bool is_promoted) const;
  Budget& find_quiet_port_budget(const Candidate& candidate) const;
  /// The quiet ports of a service keep a quarter of its budget, whatever the rank of a flood at its other ports.
  /// Promoted attempts use it too, because there they lead first attempts by a whole token.
  bool add_quiet_port_charge(const Candidate& candidate, Priority priority);
  /// Charges the packet to `budgets`, which have the site's rates of packets and bytes divided by `rate_divisor`.
  bool add_site_packet(const Candidate& candidate, Rank rank, SiteBudgets::Traffic& budgets, uint32_t rate_divisor = 1);

  SharedState& state_;
  Limiter& limiter_;
  rules::SiteLimits site_limits_;
  uint32_t load_epoch_ = 0;
  uint32_t credit_epoch_ = 0;
  uint32_t load_increment_ = 0;
  uint32_t filters_in_use_ = 1;
  uint32_t site_refusals_ = 0;  ///< The priorities of the new flows that the site's budgets refused in this batch.
  bool is_site_contended_ = false;
  bool has_quorum_ = true;
  bool may_borrow_ = false;
};

}  // namespace seawall::filter
