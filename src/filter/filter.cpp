#include "filter/filter.h"

#include <algorithm>
#include <cstring>

#include "base/branchless.h"
#include "packet/datagram_groups.h"
#include "packet/parser.h"

namespace seawall::filter {
namespace {

constexpr std::array<Verdict, Filter::kBatchSizeMax> kEstablishedVerdicts{};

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

std::span<const Verdict> Filter::classify_batch(std::span<const ByteView> datagrams, const BatchContext& context) {
  SEAWALL_ASSERT(datagrams.size() <= kBatchSizeMax);
  const std::span<Verdict> verdicts(verdicts_.data(), datagrams.size());
  std::memcpy(verdicts.data(), kEstablishedVerdicts.data(), verdicts.size_bytes());
  begin_batch(context);
  parse_datagrams(datagrams, context);
  look_up_sessions(context);  // In bypass too: the packets keep their sessions alive.
  if (context.local_bypass) {
    std::ranges::fill(verdicts, Verdict{Reason::kLocalBypass});
  } else if (context.rules == nullptr) {
    std::ranges::fill(verdicts, Verdict{Reason::kNoRuleSet});  // A block rule may override any session.
  } else {
    const rules::RuleSet& rules = *context.rules;
    apply_block_rules(rules, hits_, hit_count_);
    cap_sessions(rules);
    check_addresses(rules);
    apply_block_rules(rules, misses_, miss_count_);
    apply_rules(rules, context.filters_in_use, FlowCache::to_time(context.now));
    if (const RefusalCache* cache = admission_.find_refusal_cache()) refuse_first_attempts(*cache, context.now);
    admit_packets(rules);
  }
  if (are_fragments_.any()) return hold_fragments(datagrams, context);
  result_datagrams_ = datagrams;
  result_packets_ = packets_by_index_.data();
  count_verdicts(verdicts);
  return verdicts;
}

void Filter::begin_batch(const BatchContext& context) {
  challenged_count_ = 0;
  admission_.clear_new_flows();
  if (context.local_bypass || context.rules == nullptr) return;
  limiter_.begin_batch(context.now, context.filters_in_use, context.share_start);
  admission_.begin_batch(context);
  session_cap_.begin_batch(context);
  rule_counters_.select_rules(*context.rules);
}

// Equal verdicts follow each other, so their sums in memory would wait for each other. One word halves that chain.
void Filter::count_verdicts(std::span<const Verdict> verdicts) {
  constexpr uint64_t kOnePacket = uint64_t{1} << 32;  // Above the bytes of a batch.
  std::array<uint64_t, 2 * kReasons.size()> sums{};
#pragma GCC unroll 4
  for (size_t index = 0, count = verdicts.size(); index < count; ++index) {
    sums[2 * static_cast<size_t>(verdicts[index].reason) + static_cast<size_t>(verdicts[index].is_observed)] +=
        kOnePacket + result_packets_[index]->ip_length;
  }
  for (size_t index = 0; index < sums.size(); ++index) {
    if (sums[index] == 0) continue;
    verdict_counters_.add({static_cast<Reason>(index / 2), index % 2 == 1}, sums[index] / kOnePacket,
                          sums[index] % kOnePacket);
  }
}

void Filter::parse_datagrams(std::span<const ByteView> datagrams, const BatchContext& context) {
  keyed_count_ = unkeyed_count_ = miss_count_ = 0;
  are_fragments_.reset();
  const DatagramGroups<kBatchSizeMax> groups(datagrams);
  parse_group<true, kProtocolTcp>(groups.get_indexes(true, true), datagrams.data(), context);
  parse_group<true, kProtocolUdp>(groups.get_indexes(true, false), datagrams.data(), context);
  parse_group<false, kProtocolTcp>(groups.get_indexes(false, true), datagrams.data(), context);
  parse_group<false, kProtocolUdp>(groups.get_indexes(false, false), datagrams.data(), context);
}

template <bool IsIpv4, uint8_t Protocol>
[[gnu::noinline]] void Filter::parse_group(std::span<const uint16_t> indexes, const ByteView* datagrams,
                                           const BatchContext& context) {
  constexpr size_t kSizeMin = kPlainIpOffset + (IsIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize) + kUdpHeaderSize;
  constexpr size_t kProtocolOffset = kPlainIpOffset + (IsIpv4 ? 9 : 6);
  const KeyedHash hash = state_.table.get_key_hash();  // A copy, which the stores below cannot alias.
  PacketState* packet = packets_.data() + keyed_count_;
  HashedKey* key = keys_.data() + keyed_count_;
  const auto add_key = [&](const Packet& parsed) __attribute__((always_inline)) {
    key->assign_key(hash, make_inbound_key(parsed), packet->source, packet->destination);
    packet++->flow_hash = key++->hash;
  };
  for (const uint16_t index : indexes) {
    const ByteView datagram = datagrams[index];
    packet->index = index;
    packets_by_index_[index] = packet;
    // A local packet stays in registers, and the compiler folds its family and protocol into the key.
    Packet parsed;  // NOLINT(*-member-init): the parser sets every member
    if (datagram.size() >= kSizeMin && datagram[kProtocolOffset] == Protocol &&
        parse_plain_datagram<IsIpv4>(datagram, parsed, Truncation::kRefuse)) [[likely]] {
      static_cast<Packet&>(*packet) = parsed;
      add_key(parsed);
    } else if (parse_unusual_datagram(datagram, *packet, context)) {
      add_key(*packet);
    }
  }
  keyed_count_ = packet - packets_.data();
}

[[gnu::noinline]] bool Filter::parse_unusual_datagram(ByteView datagram, PacketState& packet,
                                                      const BatchContext& context) {
  const ParseResult result = parse_datagram(datagram, packet);
  are_fragments_[packet.index] = result == ParseResult::kOk && packet.fragment != Fragment::kNone;
  if (result == ParseResult::kOk && packet.has_ports()) return true;
  PacketState& moved = packets_[kBatchSizeMax - ++unkeyed_count_];
  moved = packet;
  moved.flow_hash = 0;
  packets_by_index_[moved.index] = &moved;
  if (result == ParseResult::kOk) {
    if (moved.fragment != Fragment::kLater) misses_[miss_count_++] = &moved;
    return false;
  }
  const bool has_mode = result == ParseResult::kMalformedTransport && context.rules != nullptr;
  set_verdict(moved, apply_mode({result == ParseResult::kNotIp ? Reason::kNotIp : Reason::kMalformed},
                                has_mode ? context.rules->find_prefix(moved.destination) : nullptr));
  moved.ip_length = datagram.size();
  return false;
}

void Filter::look_up_sessions(const BatchContext& context) {
  const size_t count = keyed_count_;
  if (context.observer_mode) {
    state_.table.observe_hashed({keys_.data(), count}, *context.observer_mode, {lookup_results_.data(), count});
  } else {
    for (size_t position = 0; position < count; ++position) {
      const std::optional<StoredSession> session = state_.table.find(make_inbound_key(packets_[position]));
      lookup_results_[position].proof = session ? session->entry.value.proof : ProofLevel::kNone;
    }
  }
  // Hits and misses alternate unpredictably, so they are separated without a branch.
  const Packet** hit_end = hits_.data();
  const Packet** miss_end = misses_.data() + miss_count_;
  for (size_t position = 0; position < count; ++position) {
    const size_t is_hit = to_opaque_count(static_cast<bool>(lookup_results_[position]));
    *hit_end = *miss_end = &packets_[position];
    hit_end += is_hit;
    miss_end += 1 - is_hit;
  }
  hit_count_ = hit_end - hits_.data();
  miss_count_ = miss_end - misses_.data();
}

void Filter::apply_block_rules(const rules::RuleSet& rules, PerPacket<const Packet*>& packets, size_t& count) {
  if (!rules.has_block_rules()) return;
  PerPacket<rules::Screening> screenings;
  rules.screen_for_block_rules({packets.data(), count}, screenings.data());
  remove_decided(packets, count, [&](size_t position, const Packet& packet) {
    if (screenings[position].bits == 0) return false;
    const std::optional<uint32_t> rule_index = rules.find_block_rule(packet, screenings[position]);
    if (!rule_index) return false;
    rule_counters_.count_match(*rule_index);
    set_verdict(packet,
                apply_mode(make_rule_verdict(Reason::kBlockRule, *rule_index), rules.find_prefix(packet.destination)));
    return true;
  });
}

void Filter::cap_sessions(const rules::RuleSet& rules) {
  const auto cap_session = [&](size_t position, bool is_sampled) {
    const PacketState& packet = get_state(*hits_[position]);
    if (packet.fragment != Fragment::kNone) return;  // charge_group charges its whole datagram.
    if (session_cap_.try_charge_packets(packet, {packet.flow_hash, get_proof(packet), packet.destination_port},
                                        is_sampled))
      return;
    verdicts_[packet.index] = apply_mode({Reason::kSessionCap}, rules.find_prefix(packet.destination));
  };
  if (!session_cap_.has_suspects()) {
    cap_countdown_.visit_selected(hit_count_, [&](size_t position) { cap_session(position, true); });
    return;
  }
  const RateMeter& meter = state_.rate_meter;
  for (const Packet* packet : std::span(hits_.data(), hit_count_)) meter.prefetch_tags(get_state(*packet).flow_hash);
  for (size_t position = 0; position < hit_count_; ++position) {
    const bool is_sampled = cap_countdown_.select_next();
    if (is_sampled || meter.is_metered(get_state(*hits_[position]).flow_hash)) {
      cap_session(position, is_sampled);
    }
  }
}

[[gnu::flatten]] void Filter::check_addresses(const rules::RuleSet& rules) {
  const Packet** position = misses_.data();
  const Packet** const end = position + miss_count_;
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
  miss_count_ = kept_end - misses_.data();
}

[[gnu::flatten]] void Filter::apply_rules(const rules::RuleSet& rules, uint32_t filters_in_use, FlowCache::Time now) {
  PerPacket<rules::Screening> screenings;
  rules.screen_for_rules({misses_.data(), miss_count_}, screenings.data());
  // Packets that match a rule and packets that match none alternate unpredictably too.
  PerPacket<const Packet*> matched;
  size_t matched_count = 0;
  const size_t count = miss_count_;
  for (size_t position = 0; position < count; ++position) {
    const rules::Screening screening = screenings[position];
    screenings[matched_count] = screening;
    matched[matched_count] = misses_[position - matched_count] = misses_[position];
    matched_count += to_opaque_count(screening.bits != 0);
  }
  miss_count_ = count - matched_count;
  for (size_t position = 0; position < matched_count;) {
    const Packet& packet = *matched[position];
    const rules::Screening screening = screenings[position++];
    Verdict verdict;
    const bool is_decided = rules.visit_rules(
        packet, screening, [&](uint32_t rule_index) { return apply_rule(rules, rule_index, filters_in_use, verdict); });
    if (!is_decided) {
      misses_[miss_count_++] = &packet;
      continue;
    }
    set_verdict(packet, apply_mode(verdict, get_state(packet).prefix));
    if (rules.get_rules()[verdict.rule_index].rate_limit ||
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
  if (!state_.contacted_pairs.is_empty(now))
    exempt_expected_replies({matched.data(), matched_count}, rules, filters_in_use, now);
}

[[gnu::noinline]] void Filter::exempt_expected_replies(std::span<const Packet* const> packets,
                                                       const rules::RuleSet& rules, uint32_t filters_in_use,
                                                       FlowCache::Time now) {
  const auto denies_sources = [&rules](uint32_t rule_index) {
    const rules::Rule& rule = rules.get_rules()[rule_index];
    return rule.action == rules::Action::kDeny && !rule.match.source.matches_all();
  };
  const EntryPrefilter prefilter = state_.hint_prefilter;  // A copy, which the stores below cannot alias.
  for (const Packet* packet : packets) {
    const PacketState& state = get_state(*packet);
    if (!prefilter.may_contain(state.flow_hash, now)) [[likely]] {
      continue;
    }
    const Verdict denial = verdicts_[state.index];
    if (denial.reason != Reason::kDenyRule || !denies_sources(denial.rule_index) || !packet->has_ports() ||
        !state_.flow_cache.locate_flow(state.flow_hash).has_entry(FlowCache::EntryKind::kExpectedReply, now)) {
      continue;
    }
    Verdict verdict;
    if (rules.visit_rules(*packet, [&](uint32_t index) {
          return index > denial.rule_index && !denies_sources(index) &&
                 apply_rule(rules, index, filters_in_use, verdict);
        })) {
      set_verdict(*packet, apply_mode(verdict, state.prefix));
    } else {
      misses_[miss_count_++] = packet;
    }
  }
}

inline bool Filter::apply_rule(const rules::RuleSet& rules, uint32_t rule_index, uint32_t filters_in_use,
                               Verdict& verdict) {
  const rules::Rule& rule = rules.get_rules()[rule_index];
  rule_counters_.count_match(rule_index);
  if (rule.rate_limit &&
      !limiter_.try_take(state_.rule_budgets[rules.get_budget_index(rule_index)], rule.rate_limit->packets_per_second,
                         rule.rate_limit->scope == rules::RateScope::kSite ? filters_in_use : 1)) {
    verdict = make_rule_verdict(Reason::kRateLimit, rule_index);
    return true;
  }
  const bool is_denied = rule.action == rules::Action::kDeny;
  verdict = make_rule_verdict(is_denied ? Reason::kDenyRule : Reason::kAllowRule, rule_index);
  return is_denied || rule.action == rules::Action::kAllow;
}

[[gnu::flatten, gnu::noinline]] void Filter::refuse_first_attempts(const RefusalCache& cache, Instant now) {
  PerPacket<const Packet*> storage;
  size_t attempt_count = 0;
  const size_t initial_count = miss_count_;
  remove_decided(misses_, miss_count_, [&](size_t /*position*/, const Packet& packet) {
    const size_t match_count = to_opaque_count(cache.may_contain(packet));
    storage[attempt_count] = &packet;
    attempt_count += match_count;
    return match_count != 0;
  });
  const std::span attempts(storage.data(), attempt_count);
  const auto locate_flow = [this](const Packet* packet) {
    return state_.flow_cache.locate_flow(get_state(*packet).flow_hash);
  };
  for (const Packet* packet : attempts) locate_flow(packet).prefetch();
  const FlowCache::Time time = FlowCache::to_time(now);
  for (const Packet* packet : attempts) {
    const std::optional<Reason> reason = cache.find_reason(*packet);
    if (reason && state_.count_unused_answers(*packet, time) == 0 &&
        locate_flow(packet).try_record_first_attempt(time)) {
      set_verdict(*packet, apply_mode({*reason}, get_state(*packet).prefix));
    } else {
      misses_[miss_count_++] = packet;
    }
  }
  admission_.count_skipped_candidates(initial_count - miss_count_);
}

[[gnu::flatten]] void Filter::admit_packets(const rules::RuleSet& rules) {
  const std::span<Candidate> candidates(candidates_.data(), miss_count_);
  for (const Packet* packet : std::span(misses_.data(), miss_count_)) {
    rules.prefetch_server(*get_state(*packet).prefix, packet->destination);
  }
  for (size_t position = 0; position < candidates.size(); ++position) {
    const Packet* packet = misses_[position];
    candidates[position].packet = packet;
    candidates[position].server = rules.find_server(*get_state(*packet).prefix, packet->destination);
    candidates[position].flow_hash = get_state(*packet).flow_hash;
  }
  admission_.classify_candidates(candidates);
  size_t challenged_count = 0;
  for (const Candidate& candidate : candidates) {
    const PacketState& packet = get_state(*candidate.packet);
    if (packet.prefix->mode != rules::Mode::kEnforce) [[unlikely]] {
      set_verdict(packet, apply_mode({candidate.reason}, packet.prefix));
      continue;
    }
    const Reason reason = candidate.reason;
    challenged_indexes_[challenged_count] = packet.index;
    challenged_count += to_opaque_count(reason == Reason::kChallenged);
    set_verdict(packet, {reason});
  }
  challenged_count_ = challenged_count;
}

std::span<uint8_t> Filter::rewrite_as_challenge(size_t index, std::span<uint8_t> datagram) {
  const Packet& syn = get_packet(index);
  const auto ip_offset = static_cast<size_t>(syn.ip_header - datagram.data());
  const size_t size = state_.challenge.write_challenge(syn, admission_.get_tick(), datagram.subspan(ip_offset));
  return datagram.first(ip_offset + size);
}

}  // namespace seawall::filter
