#include "rules/changes/impact.h"

#include <bit>
#include <cmath>

#include "rules/changes/class_change.h"

namespace seawall::rules {
namespace {

Packet make_inbound_tuple(const SessionKey& key) {
  Packet tuple{};
  tuple.source = key.remote;
  tuple.destination = key.server;
  tuple.source_port = key.remote_port;
  tuple.destination_port = key.server_port;
  tuple.protocol = static_cast<uint8_t>(key.transport);
  return tuple;
}

/// Orders how often the cap applies to a session.
int get_cap_rank(SessionCap cap, ProofLevel proof) {
  if (cap == SessionCap::kAll) return 2;
  return cap == SessionCap::kWeak && proof != ProofLevel::kStrong ? 1 : 0;
}

bool is_cap_tightened(const ServerLimits& old_limits, const ServerLimits& new_limits, ProofLevel proof) {
  const int old_rank = get_cap_rank(old_limits.session_cap, proof);
  const int new_rank = get_cap_rank(new_limits.session_cap, proof);
  if (new_rank == 0 || new_rank > old_rank) return new_rank != 0;
  const auto is_lower = [&](uint32_t ServerLimits::* member) { return new_limits.*member < old_limits.*member; };
  if (is_lower(&ServerLimits::session_packets_per_second) || is_lower(&ServerLimits::session_bytes_per_second))
    return true;
  const TrafficRate old_rate = old_limits.get_guaranteed_rate();
  const TrafficRate new_rate = new_limits.get_guaranteed_rate();
  if (proof != ProofLevel::kStrong && (new_rate.packets_per_second < old_rate.packets_per_second ||
                                       new_rate.bytes_per_second < old_rate.bytes_per_second)) {
    return true;
  }
  return old_rank == 1 &&
         (is_lower(&ServerLimits::weak_packets_per_second) || is_lower(&ServerLimits::weak_bytes_per_second));
}

bool is_profile_cap_tightened(const Profile* old_profile, const Profile& new_profile) {
  const auto is_lower = [&](uint32_t Profile::* member) {
    const uint32_t old_cap = old_profile == nullptr || old_profile->*member == 0 ? UINT32_MAX : old_profile->*member;
    return new_profile.*member != 0 && new_profile.*member < old_cap;
  };
  return is_lower(&Profile::session_packets_per_second) || is_lower(&Profile::session_bytes_per_second);
}

/// Returns the profile whose caps apply to the sessions of `service`, or null.
const Profile* find_capping_profile(const CompiledService* service, Transport transport) {
  const bool is_capped =
      service != nullptr && transport == Transport::kUdp && service->limits->session_cap == SessionCap::kWeak;
  return is_capped ? service->profile : nullptr;
}

bool admits_flow(const TupleEvaluator::Outcome& outcome, const CompiledService& service) {
  return outcome.is_allowed.value_or(service.is_open && service.limits->get_flow_rate() > 0);
}

/// The ranges are merged, and none stands for every value.
bool contains_ranges(const std::vector<Range>& outer, const std::vector<Range>& inner) {
  const auto is_contained = [&](const Range& range) {
    return std::ranges::any_of(
        outer, [&](const Range& other) { return other.contains(range.first) && other.contains(range.last); });
  };
  return outer.empty() || (!inner.empty() && std::ranges::all_of(inner, is_contained));
}

/// Returns true only if every packet that meets the conditions of `inner` beyond the 5-tuple meets those of `outer`.
bool contains_conditions(const Match& outer, const Match& inner) {
  return contains_ranges(outer.lengths, inner.lengths) && contains_ranges(outer.ttls, inner.ttls) &&
         (outer.tcp_flags.mask == 0 || outer.tcp_flags == inner.tcp_flags) &&
         (outer.fragment == FragmentMatch::kAll || outer.fragment == inner.fragment) &&
         (outer.payload.empty() || (outer.payload == inner.payload && outer.payload_offset == inner.payload_offset));
}

unsigned to_bit(Effect effect, bool applies = true) {
  return static_cast<unsigned>(applies) << static_cast<unsigned>(effect);
}

void count_effects(unsigned effects, const SessionKey& key, Impact& impact) {
  if (effects == 0) return;
  ++impact.affected_count;
  impact.effects.add_session(effects, key);
  if ((effects & to_bit(Effect::kModeChanged)) == 0) impact.same_mode_effects.add_session(effects, key);
}

}  // namespace

bool may_restrict_sessions(const ServerLimits& old_limits, const ServerLimits& new_limits) {
  // `session_cap` also selects whether the caps of a profile apply.
  return old_limits.session_cap != new_limits.session_cap ||
         (old_limits.get_flow_rate() > 0 && new_limits.get_flow_rate() == 0) ||
         is_cap_tightened(old_limits, new_limits, ProofLevel::kWeak) ||
         is_cap_tightened(old_limits, new_limits, ProofLevel::kStrong);
}

bool may_restrict_sessions(const Profile& old_profile, const Profile& new_profile) {
  return is_profile_cap_tightened(&old_profile, new_profile);
}

Match keep_tuple_conditions(const Match& match) {
  return {match.source, match.destination, match.protocols, match.source_ports, match.destination_ports};
}

void EffectCounts::add_session(unsigned effects, const SessionKey& key) {
  for (; effects != 0; effects &= effects - 1) {
    const int index = std::countr_zero(effects);
    if (counts[index]++ == 0) examples[index] = key;
  }
}

void EffectCounts::merge(const EffectCounts& other) {
  for (size_t index = 0; index < counts.size(); ++index) {
    counts[index] += other.counts[index];
    if (!examples[index]) examples[index] = other.examples[index];
  }
}

void Impact::merge(const Impact& other) {
  session_count += other.session_count;
  affected_count += other.affected_count;
  effects.merge(other.effects);
  same_mode_effects.merge(other.same_mode_effects);
}

void Impact::extrapolate_counts(double factor) {
  const auto scale_count = [factor](uint64_t& count) { count = std::llround(static_cast<double>(count) * factor); };
  scale_count(session_count);
  scale_count(affected_count);
  std::ranges::for_each(effects.counts, scale_count);
  std::ranges::for_each(same_mode_effects.counts, scale_count);
  is_estimate = true;
}

TupleEvaluator::TupleEvaluator(const Spec& spec) : tuple_spec_{.lists = spec.lists} {
  std::vector<uint32_t> deciding_indexes;
  for (uint32_t index = 0; index < spec.rules.size(); ++index) {
    const Rule& rule = spec.rules[index];
    Match match = keep_tuple_conditions(rule.match);
    has_other_conditions_.push_back(match != rule.match);
    Match& other_conditions = other_conditions_.emplace_back(rule.match);
    other_conditions.source = {};
    other_conditions.destination = {};
    if (rule.match.tcp_flags.mask != 0) match.protocols = {{kProtocolTcp, kProtocolTcp}};
    tuple_spec_.rules.push_back({.action = rule.action, .match = std::move(match)});
    const bool is_terminal = rule.action == Action::kAllow || rule.action == Action::kDeny;
    if (is_terminal && !has_other_conditions_.back()) deciding_indexes.push_back(index);
  }
  block_rules_ = BlockMatcher(tuple_spec_);
  deciding_rules_ = Matcher(tuple_spec_, deciding_indexes);
}

void TupleEvaluator::evaluate_tuples(std::span<const Packet> tuples, std::span<Outcome> outcomes) const {
  std::array<const Packet*, kBatchSizeMax> pointers;
  std::array<Screening, kBatchSizeMax> block_screenings;
  std::array<Screening, kBatchSizeMax> deciding_screenings;
  for (size_t index = 0; index < tuples.size(); ++index) pointers[index] = &tuples[index];
  block_rules_.screen_packets({pointers.data(), tuples.size()}, block_screenings.data());
  deciding_rules_.screen_packets({pointers.data(), tuples.size()}, deciding_screenings.data());
  for (size_t index = 0; index < tuples.size(); ++index) {
    Outcome& outcome = outcomes[index] = {};
    block_rules_.visit_matches(tuples[index], block_screenings[index], [&](uint32_t rule_index) {
      outcome.blocking = has_other_conditions_[rule_index] ? Blocking::kSomePackets : Blocking::kAllPackets;
      return outcome.blocking == Blocking::kAllPackets;
    });
    deciding_rules_.visit_matches(tuples[index], deciding_screenings[index], [&](uint32_t rule_index) {
      outcome.is_allowed = tuple_spec_.rules[rule_index].action == Action::kAllow;
      return true;
    });
  }
}

TupleEvaluator::Outcome TupleEvaluator::evaluate_tuple(const Packet& tuple) const {
  Outcome outcome;
  evaluate_tuples({&tuple, 1}, {&outcome, 1});
  return outcome;
}

absl::InlinedVector<const Match*, 8> TupleEvaluator::list_block_conditions(const Packet& tuple) const {
  std::array pointers{&tuple};
  Screening screening;
  block_rules_.screen_packets(pointers, &screening);
  absl::InlinedVector<const Match*, 8> conditions;
  block_rules_.visit_matches(tuple, screening, [&](uint32_t rule_index) {
    conditions.push_back(&other_conditions_[rule_index]);
    return false;
  });
  return conditions;
}

ImpactAnalyzer::ImpactAnalyzer(const RuleSet& old_rules, const RuleSet& new_rules)
    : old_{old_rules, TupleEvaluator(old_rules.get_spec())}, new_{new_rules, TupleEvaluator(new_rules.get_spec())} {}

void ImpactAnalyzer::add_sessions(std::span<const StoredSession> sessions, Impact& impact) const {
  std::array<Packet, TupleEvaluator::kBatchSizeMax> tuples;
  std::array<TupleEvaluator::Outcome, TupleEvaluator::kBatchSizeMax> outcomes;
  impact.session_count += sessions.size();
  for (size_t start = 0; start < sessions.size(); start += tuples.size()) {
    const auto batch = sessions.subspan(start, std::min(tuples.size(), sessions.size() - start));
    for (size_t index = 0; index < batch.size(); ++index) tuples[index] = make_inbound_tuple(batch[index].entry.key);
    new_.evaluator.evaluate_tuples({tuples.data(), batch.size()}, outcomes);
    for (size_t index = 0; index < batch.size(); ++index) {
      count_effects(find_effects(batch[index].entry, outcomes[index]), batch[index].entry.key, impact);
    }
  }
}

bool ImpactAnalyzer::has_wider_block(const Packet& tuple) const {
  const auto old_conditions = old_.evaluator.list_block_conditions(tuple);
  return std::ranges::any_of(new_.evaluator.list_block_conditions(tuple), [&](const Match* added) {
    return std::ranges::none_of(old_conditions, [&](const Match* old) { return contains_conditions(*old, *added); });
  });
}

unsigned ImpactAnalyzer::find_effects(const SessionEntry& session, const TupleEvaluator::Outcome& new_outcome) const {
  using Blocking = TupleEvaluator::Blocking;
  const Address& server = session.key.server;
  const CompiledPrefix* old_prefix = old_.rules.find_prefix(server);
  const CompiledPrefix* new_prefix = new_.rules.find_prefix(server);
  if (new_prefix == nullptr) return to_bit(Effect::kUnprotected, old_prefix != nullptr);

  SessionEntry moved = session;
  raise_timeout_class(new_.rules, moved);
  const bool is_shortened = new_.rules.get_spec().timeouts[moved.value.timeout_class] <
                            old_.rules.get_spec().timeouts[session.value.timeout_class];
  unsigned effects = to_bit(Effect::kTimeoutShortened, is_shortened) |
                     to_bit(Effect::kModeChanged, old_prefix == nullptr || old_prefix->mode != new_prefix->mode);
  if (new_prefix->mode != Mode::kEnforce) return effects;

  // The old rules matter only for the few sessions that the new ones treat adversely.
  const auto evaluate_old = [&] { return old_.evaluator.evaluate_tuple(make_inbound_tuple(session.key)); };
  const bool was_enforced = old_prefix != nullptr && old_prefix->mode == Mode::kEnforce;
  const Blocking blocking = new_outcome.blocking;
  if (blocking != Blocking::kNone && (!was_enforced || has_wider_block(make_inbound_tuple(session.key)))) {
    effects |= to_bit(blocking == Blocking::kAllPackets ? Effect::kBlocked : Effect::kPartlyBlocked);
  }
  if (blocking == Blocking::kAllPackets) return effects;

  static constexpr ServerLimits kUncapped{.session_cap = SessionCap::kOff};
  const CompiledService& service = *new_.rules.find_service(session.key).service;
  const CompiledService* old_service = was_enforced ? old_.rules.find_service(session.key).service : nullptr;
  const bool is_newly_refused =
      !admits_flow(new_outcome, service) && (!was_enforced || admits_flow(evaluate_old(), *old_service));
  const Profile* profile = find_capping_profile(&service, session.key.transport);
  const bool is_tightened =
      is_cap_tightened(was_enforced ? *old_service->limits : kUncapped, *service.limits, session.value.proof) ||
      (profile != nullptr &&
       is_profile_cap_tightened(find_capping_profile(old_service, session.key.transport), *profile));
  return effects | to_bit(Effect::kRateCapTightened, is_tightened) | to_bit(Effect::kCannotReconnect, is_newly_refused);
}

}  // namespace seawall::rules
