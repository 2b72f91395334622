// The part of Filter that applies the rules to the packets which the HeaderScreen cannot decide.
#include "base/branchless.h"
#include "filter/filter.h"
#include "packet/parser.h"

namespace seawall::filter {
namespace {

Verdict make_rule_verdict(Reason reason, uint32_t rule_index) {
  return {.reason = reason, .rule_index = static_cast<uint16_t>(rule_index)};
}

/// Removes the packets for which `is_decided(position, packet)` is true from the first `count`, keeping their order.
template <typename Predicate>
[[gnu::always_inline]] inline void remove_decided(std::span<const Packet*> packets, size_t& count,
                                                  Predicate is_decided) {
  size_t kept_count = 0;
  for (size_t position = 0, end = count; position < end; ++position) {
    const Packet* packet = packets[position];
    packets[kept_count] = packet;
    kept_count += is_decided(position, *packet) ? 0 : 1;
  }
  count = kept_count;
}

/// Returns whether an allow rule names the source of `packet`, which is then not forged although it is protected.
[[gnu::noinline]] bool is_source_allowed(const rules::RuleSet& rules, const Packet& packet) {
  return packet.source != packet.destination && rules.visit_rules(packet, [&](uint32_t index) {
    const rules::Rule& rule = rules.get_rules()[index];
    return rule.action == rules::Action::kAllow && !rule.match.source.matches_all();
  });
}

}  // namespace

void Filter::block_sessions(const rules::RuleSet& rules) {
  if (!rules.has_block_rules()) return;
  IndexList suspects;
  screen_hits(batch_, rules, suspects);
  if (suspects.empty()) return;
  parse_datagrams(suspects);
  apply_block_rules(rules);
  if (undecided_count_ == suspects.size()) return;
  batch_.hits.remove_if([this](size_t index) { return batch_.verdicts[index].reason != Reason::kEstablished; });
}

void Filter::match_rules(const IndexList& indexes, const BatchContext& context, AdmissibleMisses& admissible) {
  const rules::RuleSet& rules = *context.rules;
  parse_datagrams(indexes);
  check_addresses(rules);
  apply_block_rules(rules);
  apply_rules(context);
  for (const Packet* packet : std::span(undecided_.data(), undecided_count_))
    admissible.append(batch_, get_state(*packet).index);
}

[[gnu::noinline]] void Filter::remove_unmatchable_misses(const rules::RuleSet& rules) {
  IndexList invalid;
  batch_.misses.move_if(invalid, [this](size_t index) { return !batch_.headers[index].is_valid(); });
  if (batch_.has_fragments) {
    batch_.misses.remove_if([this](size_t index) { return batch_.headers[index].fragment == Fragment::kLater; });
  }
  for (const size_t index : invalid) {
    const ParseResult result = batch_.headers[index].parse_result;
    const bool has_mode = !rules.is_enforced_everywhere() && result == ParseResult::kMalformedTransport;
    batch_.verdicts[index] = apply_mode({result == ParseResult::kNotIp ? Reason::kNotIp : Reason::kMalformed},
                                        has_mode ? rules.find_prefix(batch_.get_addresses(index).second) : nullptr);
  }
}

void Filter::parse_datagrams(const IndexList& indexes) {
  for (size_t position = 0; position < indexes.size(); ++position) {
    PacketState& packet = packets_[position];
    packet.index = indexes[position];
    parse_datagram(batch_.datagrams[packet.index], packet);
    undecided_[position] = &packet;
  }
  undecided_count_ = indexes.size();
}

[[gnu::flatten]] void Filter::check_addresses(const rules::RuleSet& rules) {
  const Packet** position = undecided_.data();
  const Packet** const end = position + undecided_count_;
  const Packet** kept_end = position;
  while (position != end) {
    const Packet& first = **position++;
    const rules::CompiledPrefix* prefix = rules.find_prefix(first.destination);
    if (prefix == nullptr || prefix->mode == rules::Mode::kBypass ||
        (rules.is_protected(first.source) && !is_source_allowed(rules, first))) [[unlikely]] {
      set_verdict(first, apply_mode({prefix == nullptr ? Reason::kNotProtected : Reason::kForgedSource}, prefix));
      continue;
    }
    get_state(first).prefix = prefix;
    *kept_end++ = &first;
    // A flood usually aims at one prefix, so the following packets need no look-up of their own.
    const rules::Ipv4Range range = rules.find_ipv4_range(first.destination);
    for (; position != end; ++position) {
      const Packet& packet = **position;
      if (!range.contains(packet.destination) || rules.is_protected(packet.source)) break;
      get_state(packet).prefix = prefix;
      *kept_end++ = &packet;
    }
  }
  undecided_count_ = kept_end - undecided_.data();
}

void Filter::apply_block_rules(const rules::RuleSet& rules) {
  if (!rules.has_block_rules()) return;
  PerPacket<rules::Screening> screenings;
  rules.screen_for_block_rules({undecided_.data(), undecided_count_}, screenings.data());
  remove_decided(undecided_, undecided_count_, [&](size_t position, const Packet& packet) {
    if (screenings[position].bits == 0) return false;
    const std::optional<uint32_t> rule_index = rules.find_block_rule(packet, screenings[position]);
    if (!rule_index) return false;
    rule_counters_.count_match(*rule_index);
    set_verdict(packet,
                apply_mode(make_rule_verdict(Reason::kBlockRule, *rule_index), rules.find_prefix(packet.destination)));
    return true;
  });
}

[[gnu::flatten]] void Filter::apply_rules(const BatchContext& context) {
  const rules::RuleSet& rules = *context.rules;
  PerPacket<rules::Screening> screenings;
  rules.screen_for_rules({undecided_.data(), undecided_count_}, screenings.data());
  // Packets that match a rule and packets that match none alternate unpredictably too.
  PerPacket<const Packet*> matched;
  size_t matched_count = 0;
  const size_t count = undecided_count_;
  for (size_t position = 0; position < count; ++position) {
    const rules::Screening screening = screenings[position];
    screenings[matched_count] = screening;
    matched[matched_count] = undecided_[position - matched_count] = undecided_[position];
    matched_count += to_opaque_count(screening.bits != 0);
  }
  undecided_count_ = count - matched_count;
  for (size_t position = 0; position < matched_count;) {
    const Packet& packet = *matched[position];
    const rules::Screening screening = screenings[position++];
    Verdict verdict;
    const bool is_decided = rules.visit_rules(
        packet, screening, [&](uint32_t rule_index) { return apply_rule(packet, rule_index, context, verdict); });
    if (!is_decided) {
      undecided_[undecided_count_++] = &packet;
      continue;
    }
    set_verdict(packet, apply_mode(verdict, get_state(packet).prefix));
    if (verdict.reason != Reason::kDenyRule || rules.get_rules()[verdict.rule_index].rate_limit ||
        !rules.is_certain_first_match(screening, verdict.rule_index)) {
      continue;
    }
    // The next packets of a flood usually have the same screening, and then the same verdict.
    const size_t first_position = position;
    for (; position < matched_count && screenings[position].bits == screening.bits; ++position) {
      set_verdict(*matched[position], apply_mode(verdict, get_state(*matched[position]).prefix));
    }
    rule_counters_.count_match(verdict.rule_index, position - first_position);
  }
  if (!state_.contacted_pairs.is_empty(FlowCache::to_time(context.now)))
    exempt_expected_replies({matched.data(), matched_count}, context);
}

[[gnu::noinline]] void Filter::exempt_expected_replies(std::span<const Packet* const> packets,
                                                       const BatchContext& context) {
  const rules::RuleSet& rules = *context.rules;
  const FlowCache::Time now = FlowCache::to_time(context.now);
  const auto denies_sources = [&rules](uint32_t rule_index) {
    const rules::Rule& rule = rules.get_rules()[rule_index];
    return rule.action == rules::Action::kDeny && !rule.match.source.matches_all();
  };
  const EntryPrefilter prefilter = state_.hint_prefilter;  // A copy, which the stores below cannot alias.
  for (const Packet* packet : packets) {
    const PacketState& state = get_state(*packet);
    const uint64_t flow_hash = batch_.keys[state.index].hash;
    if (!prefilter.may_contain(flow_hash, now)) [[likely]] {
      continue;
    }
    const Verdict denial = batch_.verdicts[state.index];
    if (denial.reason != Reason::kDenyRule || !denies_sources(denial.rule_index) || !packet->has_ports() ||
        !state_.flow_cache.locate_flow(flow_hash).has_entry(FlowCache::EntryKind::kExpectedReply, now)) {
      continue;
    }
    Verdict verdict;
    if (rules.visit_rules(*packet, [&](uint32_t index) {
          return index > denial.rule_index && !denies_sources(index) && apply_rule(*packet, index, context, verdict);
        })) {
      set_verdict(*packet, apply_mode(verdict, state.prefix));
    } else {
      undecided_[undecided_count_++] = packet;
    }
  }
}

inline bool Filter::apply_rule(const Packet& packet, uint32_t rule_index, const BatchContext& context,
                               Verdict& verdict) {
  const rules::RuleSet& rules = *context.rules;
  const rules::Rule& rule = rules.get_rules()[rule_index];
  rule_counters_.count_match(rule_index);
  const auto try_take_token = [&](const rules::RateLimit& limit) {
    const uint32_t index = rules.get_budget_index(rule_index);
    if (limit.scope == rules::RateScope::kSource) {
      return state_.source_gate.try_take_tokens(packet.source, index, limit.packets_per_second, context.now);
    }
    return limiter_.try_take(state_.rule_budgets[index], limit.packets_per_second,
                             limit.scope == rules::RateScope::kSite ? context.filters_in_use : 1);
  };
  if (rule.rate_limit && !try_take_token(*rule.rate_limit)) {
    verdict = make_rule_verdict(Reason::kRateLimit, rule_index);
    return true;
  }
  const bool is_denied = rule.action == rules::Action::kDeny;
  verdict = make_rule_verdict(is_denied ? Reason::kDenyRule : Reason::kAllowRule, rule_index);
  return is_denied || rule.action == rules::Action::kAllow;
}

}  // namespace seawall::filter
