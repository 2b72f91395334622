// The part of Filter that passes fragments into and out of the FragmentBuffer.
#include "filter/filter.h"
#include "filter/prefetch_pipeline.h"
#include "packet/fragment.h"
#include "packet/parser.h"

namespace seawall::filter {
namespace {

/// A fragment with a lower TTL might expire behind the filter, and leave its datagram incomplete at the server.
constexpr uint8_t kFragmentTtlMin = 4;

IndexList find_forwarded_fragments(const PacketBatch& batch, auto is_selected) {
  IndexList indexes;
  uint16_t* end = indexes.get_end();
  for (size_t index = 0; index < batch.datagrams.size(); ++index) {
    *end = static_cast<uint16_t>(index);
    end += to_opaque_count(is_selected(batch.headers[index].fragment)) &
           to_opaque_count(batch.verdicts[index].is_forwarded());
  }
  indexes.set_end(end);
  return indexes;
}

}  // namespace

std::span<const Verdict> Filter::hold_fragments(const BatchContext& context) {
  rebuilt_batch_.clear();
  if (context.rules != nullptr && !context.local_bypass) classify_later_fragments(*context.rules);
  const FragmentBuffer& buffer = state_.fragment_buffer;
  const auto summarize_fragment = [&](size_t index) __attribute__((always_inline)) {
    const auto [source, destination] = batch_.get_addresses(index);
    FragmentSummary summary = buffer.hash_fragment(source, destination, batch_.get_destination_port(index));
    summary.is_first = batch_.headers[index].fragment == Fragment::kFirst;
    summary.reason = batch_.verdicts[index].reason;
    summary.has_allowed_source =
        !summary.is_first && context.rules != nullptr && find_source_allow_rule(batch_, index, *context.rules);
    summary.is_overloaded = context.overload_level != OverloadLevel::kNone;
    return summary;
  };
  size_t copied_count = 0;
  const auto hold_fragment = [&](size_t index, const FragmentSummary& summary) {
    fragment_groups_.clear();
    const bool is_held = try_hold_fragment(index, summary, context);
    if (!is_held && fragment_groups_.empty()) return;
    rebuilt_batch_.append_range(batch_, copied_count, index);
    copied_count = index + (is_held ? 1 : 0);
    append_groups(fragment_groups_, context);
  };
  if (context.holds_fragments) {
    visit_with_prefetch(
        find_forwarded_fragments(batch_, [](Fragment fragment) { return fragment != Fragment::kNone; }),
        summarize_fragment, [&](const FragmentSummary& summary) { buffer.prefetch_budgets(summary); }, hold_fragment);
  }
  rebuilt_batch_.append_range(batch_, copied_count, batch_.datagrams.size());
  return finish_rebuilt_batch();
}

void Filter::RebuiltBatch::append_range(const PacketBatch& batch, size_t first_index, size_t end_index) {
  const auto append = [&](auto& target, const auto& source) {
    target.insert(target.end(), source.data() + first_index, source.data() + end_index);
  };
  append(datagrams, batch.datagrams);
  append(verdicts, batch.verdicts);
  append(keys, batch.keys);
  append(headers, batch.headers);
}

std::span<const Verdict> Filter::classify_fragment_groups(std::span<FragmentGroup> groups,
                                                          const BatchContext& context) {
  begin_batch(context);
  rebuilt_batch_.clear();
  append_groups(groups, context);
  return finish_rebuilt_batch();
}

[[gnu::noinline]] void Filter::classify_later_fragments(const rules::RuleSet& rules) {
  const auto is_later = [](Fragment fragment) { return fragment == Fragment::kLater; };
  for (const size_t index : find_forwarded_fragments(batch_, is_later)) {
    const rules::CompiledPrefix* prefix = rules.find_prefix(batch_.get_addresses(index).second);
    Verdict verdict{prefix == nullptr ? Reason::kNotProtected : Reason::kFragment};
    if (rules.has_block_rules() && prefix != nullptr && prefix->mode != rules::Mode::kBypass) {
      Packet packet{};
      parse_datagram(batch_.datagrams[index], packet);
      if (const auto rule_index = rules.find_block_rule(packet)) {
        rule_counters_.count_match(*rule_index);
        verdict = {.reason = Reason::kBlockRule, .rule_index = static_cast<uint16_t>(*rule_index)};
      }
    }
    batch_.verdicts[index] = apply_mode(verdict, prefix);
  }
}

inline bool Filter::try_hold_fragment(size_t index, const FragmentSummary& summary, const BatchContext& context) {
  Verdict& verdict = batch_.verdicts[index];
  // In another mode the fragment passes at once. The buffer still records it, because the mode may change.
  const auto is_enforced_at = [&rules = context.rules](const Address& destination) {
    const rules::CompiledPrefix* prefix = rules->find_prefix(destination);
    return prefix == nullptr || prefix->mode == rules::Mode::kEnforce;
  };
  const bool is_held = !context.local_bypass &&
                       (context.rules->is_enforced_everywhere() || is_enforced_at(batch_.get_addresses(index).second));
  const FragmentBuffer::Charge charge = state_.fragment_buffer.charge_fragment(summary, context.now);
  if (charge.outcome == FragmentBuffer::Charge::Outcome::kRefused) [[likely]] {
    if (is_held) verdict = {Reason::kUnrelatedFragment};
    return false;
  }
  Packet packet{};
  parse_datagram(batch_.datagrams[index], packet);
  if (is_held && packet.ttl < kFragmentTtlMin) {
    if (charge.budget != nullptr) charge.budget->refund_datagram(summary.target);
    verdict = {Reason::kUnrelatedFragment};
    return false;
  }
  std::optional<FirstFragment> first;
  if (packet.fragment == Fragment::kFirst) {
    first = {verdict,
             is_held ? context.rules->get_version() : 0,
             batch_.keys[index].hash,
             batch_.lookup_results[index].proof,
             packet.destination_port,
             packet.protocol};
  }
  const bool is_accepted = state_.fragment_buffer.add_fragment(summary, charge, read_fragment_header(packet),
                                                               is_held ? batch_.datagrams[index] : ByteView(), first,
                                                               context.next_hop, context.now, fragment_groups_);
  if (is_held && !is_accepted) verdict = {Reason::kUnrelatedFragment};
  return is_held && is_accepted;
}

void Filter::append_packet(ByteView datagram, uint64_t flow_hash, const PacketHeader& header, Verdict verdict) {
  rebuilt_batch_.datagrams.push_back(datagram);
  rebuilt_batch_.verdicts.push_back(verdict);
  rebuilt_batch_.keys.push_back({.hash = flow_hash});
  rebuilt_batch_.headers.push_back(header);
}

void Filter::append_groups(std::span<FragmentGroup> groups, const BatchContext& context) {
  for (FragmentGroup& group : groups) {
    if (group.first && (context.rules == nullptr || group.first->rule_version != context.rules->get_version())) {
      group.first->verdict.rule_index = Verdict::kNoRule;
    }
    const Verdict verdict = decide_group(group, context);
    if (verdict.is_forwarded()) {
      state_.fragment_buffer.queue_notices(group.releases);
    } else if (group.first) {
      state_.fragment_buffer.receive_notices(group.releases);
    }
    for (Bytes& frame : group.frames) {
      Packet packet{};
      parse_datagram(frame, packet);
      const bool is_first = packet.fragment == Fragment::kFirst;
      append_packet(frame, is_first ? group.first->flow_hash : 0,
                    {.ip_length = static_cast<uint16_t>(packet.ip_length), .fragment = packet.fragment},
                    is_first && verdict.reason == Reason::kFragment ? group.first->verdict : verdict);
      released_frames_.push_back(std::move(frame));
    }
  }
}

Verdict Filter::decide_group(const FragmentGroup& group, const BatchContext& context) {
  if (context.local_bypass) return {Reason::kLocalBypass};
  if (context.rules == nullptr) return {Reason::kNoRuleSet};
  const rules::CompiledPrefix* prefix = context.rules->find_prefix(group.key.destination);
  if (prefix == nullptr && (!group.first || group.first->proof == ProofLevel::kNone)) return {Reason::kNotProtected};
  if (group.outcome == FragmentGroup::Outcome::kUndecided) return apply_mode(charge_group(group, context), prefix);
  const bool is_released = group.outcome == FragmentGroup::Outcome::kReleased;
  return apply_mode({is_released ? Reason::kFragment : Reason::kUnrelatedFragment}, prefix);
}

Verdict Filter::charge_group(const FragmentGroup& group, const BatchContext& context) {
  const size_t header_size = group.key.destination.is_ipv4() ? kIpv4HeaderSize : kIpv6HeaderSize + 8;
  const FirstFragment first = group.first.value_or(FirstFragment{{Reason::kFragment}});
  // It stands for each of the fragments.
  const Packet packet{.source = group.key.source,
                      .destination = group.key.destination,
                      .ip_length = static_cast<uint32_t>(header_size + group.data_size / group.fragment_count),
                      .protocol = first.protocol,
                      .fragment = Fragment::kLater};
  if (first.proof != ProofLevel::kNone) {
    const SessionPackets packets{first.flow_hash, first.proof, first.server_port, group.fragment_count};
    return {session_cap_.try_charge_packets(packet, packets, cap_countdown_.select_next()) ? Reason::kEstablished
                                                                                           : Reason::kSessionCap};
  }
  if (first.verdict.reason != Reason::kAllowRule) {
    return {
        admission_.admit_later_fragments(packet, group.later_fragment_count, first.verdict.reason, first.server_port)};
  }
  const uint16_t rule_index = first.verdict.rule_index;
  if (rule_index == Verdict::kNoRule) return first.verdict;
  rule_counters_.count_match(rule_index, group.later_fragment_count);
  const auto& limit = context.rules->get_rules()[rule_index].rate_limit;
  if (!limit) return first.verdict;
  // The first fragment may have taken the last token, so the others may incur more debt.
  const uint32_t sharer_count = limit->scope == rules::RateScope::kSite ? context.filters_in_use : 1;
  const BucketTime cost = compute_cost(limit->packets_per_second, sharer_count, group.later_fragment_count);
  const uint32_t index = context.rules->get_budget_index(rule_index);
  const bool is_within_limit =
      limit->scope == rules::RateScope::kSource
          ? state_.source_gate.try_take_tokens(packet.source, index, limit->packets_per_second, context.now,
                                               group.later_fragment_count, std::chrono::milliseconds(750))
          : state_.rule_budgets[index].try_take(to_bucket_time(context.now), cost, kBucketSecond * 3 / 4);
  return is_within_limit ? first.verdict : Verdict{.reason = Reason::kRateLimit, .rule_index = rule_index};
}

std::span<const Verdict> Filter::finish_rebuilt_batch() {
  result_datagrams_ = rebuilt_batch_.datagrams;
  result_keys_ = rebuilt_batch_.keys.data();
  result_headers_ = rebuilt_batch_.headers.data();
  finish_batch(rebuilt_batch_.verdicts);
  return rebuilt_batch_.verdicts;
}

}  // namespace seawall::filter
