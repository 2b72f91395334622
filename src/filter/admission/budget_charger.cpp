#include "filter/admission/budget_charger.h"

namespace seawall::filter {
namespace {

/// A service's packet budget serves the stages of a flow in this order. So a flow is admitted only if its handshake can
/// finish, and an admitted attacker starves neither handshakes nor players.
enum class FlowStage : uint8_t { kHandshake, kFirstPacket, kRunning };

/// Real flows are confirmed within their handshake, so those that are not get only a fifth of the site's budgets. Flows
/// that repeat for ever then cannot make new ones contend at other servers.
constexpr uint32_t kRunningRateDivisor = 5;

/// A service with less load is held to its share only after the others, because it could burden no server.
constexpr uint32_t kQuietServiceRateMax = 128;
constexpr BucketTime kQuietServiceDebtMax = kBucketSecond / 6;

/// Attempts that answered a challenge go first in a server's total only while they need less than this part of it.
constexpr double kAnsweredFractionMax = 0.75;
/// A service that is held to its equal share is above this part of it, so that it does not count as within its share.
constexpr double kShareFractionMax = 0.875;

constexpr uint64_t kQuietPortKeyBit = uint64_t{1} << 63;
constexpr uint64_t kShareMeterKeyBit = uint64_t{1} << 62;
constexpr uint64_t kAnswerMeterKeyBit = uint64_t{1} << 61;

/// Returns the key of the meter of the verified and promoted attempts at one total of a server.
uint64_t make_answer_meter_key(const Candidate& candidate, uint8_t total_index) {
  const uint64_t total_code = uint64_t{candidate.service->entry_index} << 8 | total_index;
  return kAnswerMeterKeyBit | (total_code * rules::kServerIndexLimit + candidate.server.index);
}

/// Orders packets by stage and then by `flow_rank`, except that all stages of flows above their allowance go last.
constexpr Priority make_stage_priority(FlowStage stage, Rank flow_rank) {
  constexpr std::array kRanksByStage{Rank::kVerified, Rank::kKnownAddress, Rank::kRetry};
  const auto stage_index = static_cast<uint8_t>(stage);
  if (flow_rank == Rank::kUnranked) return {kRanksByStage[stage_index], Priority::kSublevelMax};
  if (flow_rank >= Rank::kOverAllowance) return {Rank::kFirstAttempt, stage_index};
  return {kRanksByStage[stage_index], static_cast<uint8_t>(flow_rank)};
}

bool has_several_ports(const Candidate& candidate) {
  return get_traits(candidate.traffic_class).is_per_service &&
         candidate.service->ports.first != candidate.service->ports.last;
}

}  // namespace

void BudgetCharger::begin_batch(const BatchContext& context) {
  site_limits_ = context.rules->get_spec().site;
  load_epoch_ = LoadMeter::to_epoch(context.now);
  credit_epoch_ = JoinCreditTable::to_epoch(context.now);
  load_increment_ = LoadMeter::kUnit * context.filters_in_use;
  filters_in_use_ = context.filters_in_use;
  site_refusals_ = 0;
  const SiteBudgets& site = state_.site_budgets;
  is_site_contended_ = limiter_.is_contended(site.flows) || limiter_.is_contended(site.unconfirmed.packets) ||
                       limiter_.is_contended(site.unconfirmed.bytes);
  has_quorum_ = context.has_quorum;
  may_borrow_ = state_.budget_demand.is_enabled();
}

LoadLevel BudgetCharger::add_port_load(const Candidate& candidate, bool exceeds_weak_limit) const {
  if (!has_several_ports(candidate) || candidate.rate == 0) return 0;
  if (!exceeds_weak_limit && !limiter_.is_contended(candidate.budget->bucket)) return 0;
  // In proportion to the budget: the highest level is for a port that gets two thirds of it.
  const uint32_t increment = load_increment_ * rules::kDefaultFlowRate / candidate.rate + 1;
  const LoadLevel level = state_.budgets.find_port_load(candidate.budget_key, candidate.packet->destination_port)
                              .add_load(increment, load_epoch_, candidate.load_credit);
  // A flood at all ports loads every meter alike, so a finer step would only single out the players' port.
  return level == kLoadLevelMax ? level : std::min<LoadLevel>(level, 1);
}

Budget& BudgetCharger::find_quiet_port_budget(const Candidate& candidate) const {
  const uint64_t key = candidate.budget_key | kQuietPortKeyBit;
  return BudgetTable::find_or_insert(state_.budgets.locate_budget(key), key, limiter_.get_time(), load_epoch_);
}

Priority BudgetCharger::make_attempt_priority(const Candidate& candidate, Rank rank, bool is_promoted) const {
  const LoadLevel level = add_port_load(candidate);
  // The quiet ports' budget has no load of its own, so its meter records the retries at flooded ports, for 2 to 9 s.
  if (rank == Rank::kRetry && level == kLoadLevelMax && candidate.traffic_class == TrafficClass::kNewFlow) {
    find_quiet_port_budget(candidate).load.add_load(LoadMeter::kUnit, load_epoch_);
  }
  const bool has_loaded_retries =
      is_promoted && has_several_ports(candidate) && find_quiet_port_budget(candidate).load.get_count(load_epoch_) != 0;
  // At several ports, retries can hold the debt just below the tolerance of promoted packets.
  const bool yields_to_promoted = rank == Rank::kFirstAttempt && !has_several_ports(candidate);
  return {rank, level, is_promoted, has_loaded_retries, yields_to_promoted};
}

bool BudgetCharger::add_quiet_port_charge(const Candidate& candidate, Priority priority) {
  if (!priority.is_promoted && (priority.sublevel == kLoadLevelMax || priority.rank >= Rank::kOverAllowance))
    return false;
  priority.has_loaded_competitors = false;
  return limiter_.add_charge(find_quiet_port_budget(candidate).bucket, candidate.rate / 4, priority) &&
         limiter_.add_charge(candidate.budget->bucket, candidate.rate, {Rank::kVerified, 0});
}

bool BudgetCharger::add_server_charge(const Candidate& candidate, TrafficClass traffic_class, RankedBucket& bucket,
                                      Priority priority) {
  const std::optional<uint8_t> index =
      is_raised(candidate, traffic_class) ? ServerTotals::kRaisedIndex : get_traits(traffic_class).server_total_index;
  if (!index || candidate.service->entry_service_count <= 1) return true;
  // A profile's budget is what its own service bears. A total would only let floods at other services lower it.
  if (traffic_class == TrafficClass::kNewFlow &&
      candidate.service->limits->flows_per_second == rules::kUnstatedFlowRate) {
    return true;
  }
  // Each service keeps an equal share, and a sixteenth however many services its server has.
  const uint32_t divisor = std::min<uint32_t>(candidate.service->entry_service_count, DebtDiscount::kFactorMax);
  const LoadMeter& load = candidate.budget->load;
  const bool may_exceed_share = load.may_exceed(candidate.rate / divisor, load_epoch_);
  const bool has_low_load = !load.may_exceed(kQuietServiceRateMax, load_epoch_);
  const bool is_quiet = has_low_load && bucket.total.get_debt(limiter_.get_time()) <= kQuietServiceDebtMax;
  const bool is_verified = priority.rank == Rank::kVerified;
  TokenBucket& total =
      state_.budgets.find_server_totals(candidate.server.index, candidate.service->entry_index).buckets[*index];
  // The three highest precedences need a demand below the total's rate, so no flood holds the total at their ceilings.
  TotalPrecedence precedence = TotalPrecedence::kByPriority;
  const bool is_exceeded = limiter_.is_total_exceeded(bucket, total);
  if ((is_verified || priority.is_promoted) &&
      (!is_exceeded || limiter_.measure_demand(find_meter(make_answer_meter_key(candidate, *index)),
                                               kAnsweredFractionMax, is_verified))) {
    precedence = is_verified ? TotalPrecedence::kVerified : TotalPrecedence::kPromoted;
  } else if (has_low_load || !may_exceed_share) {
    const bool is_within_share =
        is_exceeded &&
        limiter_.measure_demand(find_meter(make_budget_key(candidate, traffic_class) | kShareMeterKeyBit),
                                kShareFractionMax / candidate.service->entry_service_count);
    precedence = is_within_share ? TotalPrecedence::kWithinShare : TotalPrecedence::kLowLoad;
  }
  const uint32_t cost_factor = may_exceed_share && precedence != TotalPrecedence::kVerified ? divisor : 1;
  return limiter_.share_last_charge(bucket, total, cost_factor, is_quiet, precedence);
}

bool BudgetCharger::add_provisional_charge(const Candidate& candidate, Priority priority) {
  constexpr TrafficClass kClass = TrafficClass::kProvisional;
  RankedBucket& bucket = find_bucket(candidate, kClass);
  return limiter_.add_charge(bucket, get_rate(candidate, kClass), priority) &&
         add_server_charge(candidate, kClass, bucket);
}

bool BudgetCharger::add_site_packet(const Candidate& candidate, Rank rank, SiteBudgets::Traffic& budgets,
                                    uint32_t rate_divisor) {
  const Priority priority{rank, candidate.load_level};
  return limiter_.add_charge(budgets.packets, site_limits_.packets_per_second, priority, rate_divisor) &&
         limiter_.add_charge(budgets.bytes, site_limits_.bytes_per_second, priority,
                             rate_divisor * candidate.packet->ip_length);
}

Reason BudgetCharger::charge_budgets(const Candidate& candidate, Rank rank, bool is_promoted) {
  const TrafficClassTraits& traits = get_traits(candidate.traffic_class);
  if (candidate.query_state == QueryState::kPaused && rank > Rank::kKnownAddress) return traits.refusal;
  const Priority priority = make_attempt_priority(candidate, rank, is_promoted);
  if (!limiter_.add_charge(candidate.budget->bucket, candidate.rate, priority) &&
      !(has_several_ports(candidate) && add_quiet_port_charge(candidate, priority))) {
    return traits.refusal;
  }
  if (!add_server_charge(candidate, candidate.traffic_class, candidate.budget->bucket, priority)) {
    return traits.refusal;
  }
  const uint32_t priority_bit = to_bit({rank, candidate.load_level});
  if (rank == Rank::kInvalid) rank = Rank::kOverAllowance;
  const bool is_flow = starts_flow(candidate.traffic_class);
  if ((is_flow &&
       !limiter_.add_charge(state_.site_budgets.flows, site_limits_.flows_per_second, {rank, candidate.load_level})) ||
      !add_site_packet(candidate, rank, state_.site_budgets.unconfirmed)) {
    if (is_flow) site_refusals_ |= priority_bit;
    return Reason::kSiteBudget;
  }
  if (is_flow && !add_provisional_charge(candidate, make_stage_priority(FlowStage::kFirstPacket, rank))) {
    return Reason::kPacketBudget;
  }
  commit_charges(candidate);
  return traits.admission;
}

Reason BudgetCharger::charge_admitted_flow(const Candidate& candidate, FlowCache::Entry entry, bool is_heavy) {
  const TrafficClassTraits& traits = get_traits(candidate.traffic_class);
  const Rank flow_rank = entry.rank;
  Priority priority =
      make_stage_priority(entry.is_in_handshake() ? FlowStage::kHandshake : FlowStage::kRunning, flow_rank);
  if (!entry.is_in_handshake()) {
    // Running flows of a quiet port go before those of a flooded one, whatever their rank.
    priority.sublevel = std::max<LoadLevel>(flow_rank == Rank::kVerified ? 0 : 1, add_port_load(candidate));
  }
  if (is_heavy) priority.rank = Rank::kOverAllowance;
  if (!limiter_.add_charge(candidate.budget->bucket, candidate.rate, priority) ||
      !add_server_charge(candidate, candidate.traffic_class, candidate.budget->bucket)) {
    return traits.refusal;
  }

  // The site charges an admitted flow at Rank::kRetry or better, unless it is heavy or above its allowance.
  const Rank site_rank =
      is_heavy || flow_rank >= Rank::kOverAllowance ? Rank::kOverAllowance : std::min(flow_rank, Rank::kRetry);
  const bool is_running = entry.kind == FlowCache::EntryKind::kProvisional && !entry.is_in_handshake();
  // Without a quorum no player gets a session, so the site's budgets would fill up with players.
  if (has_quorum_ || !is_running) {
    SiteBudgets& site = state_.site_budgets;
    if ((is_running && !add_site_packet(candidate, site_rank, site.running, kRunningRateDivisor)) ||
        !add_site_packet(candidate, site_rank, site.unconfirmed)) {
      return Reason::kSiteBudget;
    }
  }
  commit_charges(candidate);
  return traits.admission;
}

Reason BudgetCharger::charge_active_flow(const Candidate& candidate, Rank rank, bool exceeds_weak_limit) {
  // Flows of known addresses go before all running flows, but not before the first packets of retries.
  static_assert(make_stage_priority(FlowStage::kFirstPacket, Rank::kRetry).rank == Rank::kKnownAddress);
  const Priority priority{
      rank, rank == Rank::kKnownAddress ? Priority::kSublevelMax : add_port_load(candidate, exceeds_weak_limit)};
  if (!limiter_.add_charge(candidate.budget->bucket, candidate.rate, priority) ||
      (exceeds_weak_limit && !add_provisional_charge(candidate, priority))) {
    return Reason::kActiveFlowBudget;
  }
  if (has_quorum_ && !limiter_.add_charge(state_.site_budgets.active_packets, site_limits_.active_packets_per_second,
                                          {rank, candidate.load_level})) {
    return Reason::kSiteBudget;
  }
  commit_charges(candidate);
  return Reason::kActiveFlow;
}

bool BudgetCharger::try_charge_challenge(const Candidate& candidate, Rank rank, uint32_t count) {
  // The site's bucket comes first, because the service's is a cache miss in a flood at all servers.
  if (!limiter_.add_charge(state_.site_budgets.challenges, site_limits_.challenges_per_second,
                           {rank, candidate.load_level}, count) ||
      !limiter_.add_charge(find_bucket(candidate, TrafficClass::kChallenge),
                           get_rate(candidate, TrafficClass::kChallenge), {rank, add_port_load(candidate)}, count)) {
    return false;
  }
  limiter_.commit_charges();
  return true;
}

uint32_t BudgetCharger::lease_challenges(const Candidate& candidate) {
  constexpr uint32_t kCountMax = 32;
  // A millisecond of the service's budget, and a sixteenth of that of the site's.
  const uint32_t site_count =
      std::min(get_rate(candidate, TrafficClass::kChallenge) / 1000, site_limits_.challenges_per_second / 16'000);
  const uint32_t count = std::clamp(site_count / filters_in_use_, 1U, kCountMax);
  return try_charge_challenge(candidate, Rank::kFirstAttempt, count) ? count : 0;
}

bool BudgetCharger::try_charge_site(Rank rank, uint32_t packet_count, uint32_t byte_count) {
  SiteBudgets::Traffic& budgets = state_.site_budgets.unconfirmed;
  if (!limiter_.add_charge(budgets.packets, site_limits_.packets_per_second, {rank}, packet_count) ||
      !limiter_.add_charge(budgets.bytes, site_limits_.bytes_per_second, {rank}, byte_count)) {
    return false;
  }
  limiter_.commit_charges();
  return true;
}

}  // namespace seawall::filter
