#include "filter/customer_screen.h"

#include "rules/lookup/customer_matcher.h"

namespace seawall::filter {

namespace {

using rules::CustomerMatcher;
using rules::CustomerRuleSelection;

Transport get_transport(const PacketHeader& header) {
  return (header.kind & rules::HeaderScreen::kUdpKind) != 0 ? Transport::kUdp : Transport::kTcp;
}

/// Appends those of `indexes` to `suspects` that a block rule may match, without a branch.
template <bool IsIpv6>
void select_suspects(const PacketBatch& batch, const IndexList& indexes, const CustomerMatcher& matcher,
                     IndexList& suspects) {
  uint16_t* end = suspects.get_end();
  for (const uint16_t index : indexes) {
    const auto [source, destination] = batch.get_addresses<IsIpv6>(index);
    *end = index;
    end += to_opaque_count(matcher.may_block(
        IsIpv6 ? rules::get_ipv6_network(source) : rules::get_ipv4_network(source.to_ipv4()), destination));
  }
  suspects.set_end(end);
}

}  // namespace

void CustomerScreen::screen_hits(const BatchContext& context) {
  rules_ = context.rules;
  now_ = FlowCache::to_time(context.now);
  const CustomerMatcher& matcher = *rules_->get_customer_rules();
  if (!matcher.has_block_rules()) return;
  IndexList ipv4;
  IndexList ipv6;
  ipv4.append(batch_.hits);
  ipv4.move_if(ipv6, [this](size_t index) { return batch_.keys[index].is_ipv6(); });
  IndexList suspects;
  select_suspects<false>(batch_, ipv4, matcher, suspects);
  select_suspects<true>(batch_, ipv6, matcher, suspects);
  const size_t suspect_count = suspects.size();
  apply_rules(suspects, /*are_sessions=*/true);
  if (suspects.size() == suspect_count) return;
  batch_.hits.remove_if([this](size_t index) { return batch_.verdicts[index].reason != Reason::kEstablished; });
}

void CustomerScreen::screen_allowed_packets(const IndexList& indexes) {
  IndexList allowed;
  for (const size_t index : indexes) {
    if (batch_.verdicts[index].reason == Reason::kAllowRule) allowed.append(index);
  }
  apply_rules(allowed, /*are_sessions=*/false);
}

void CustomerScreen::screen_misses() { apply_rules(batch_.misses, /*are_sessions=*/false); }

void CustomerScreen::apply_rules(IndexList& indexes, bool are_sessions) {
  constexpr size_t kPartSize = CustomerMatcher::kTargetCountMax;
  if (indexes.empty()) return;
  std::array<rules::CustomerTarget, kPartSize> targets{};
  std::array<rules::CustomerProgram, kPartSize> programs;
  size_t position = 0;
  // The removal writes only below `position`, so the part from there on is intact.
  indexes.remove_if([&](size_t index) {
    const size_t offset = position++ % kPartSize;
    if (offset == 0) {
      const size_t count = std::min(kPartSize, indexes.size() - (position - 1));
      std::ranges::transform(std::span(indexes.begin() + position - 1, count), targets.begin(), [this](size_t next) {
        return rules::CustomerTarget{batch_.get_addresses(next).second, get_transport(batch_.headers[next]),
                                     batch_.get_destination_port(next)};
      });
      rules_->get_customer_rules()->find_programs({targets.data(), count}, programs.data());
    }
    return !programs[offset].is_null() && batch_.has_ports(index) &&
           apply_program(programs[offset], index, are_sessions);
  });
}

bool CustomerScreen::apply_program(const rules::CustomerProgram& program, size_t index, bool is_session) {
  const auto [source, destination] = batch_.get_addresses(index);
  const PacketHeader& header = batch_.headers[index];
  const rules::CustomerPacket packet{source,
                                     destination,
                                     get_transport(header),
                                     batch_.get_source_port(index),
                                     batch_.get_destination_port(index),
                                     header.ip_length,
                                     batch_.get_payload(index)};
  std::optional<uint16_t> rule_index =
      program.find_rule(packet, is_session ? CustomerRuleSelection::kBlocks : CustomerRuleSelection::kAll);
  if (!rule_index) return false;
  const uint64_t flow_hash = batch_.keys[index].hash;
  if (!is_session && state_.hint_prefilter.may_contain(flow_hash, now_) &&
      state_.flow_cache.locate_flow(flow_hash).has_entry(FlowCache::EntryKind::kExpectedReply, now_)) {
    rule_index = program.find_rule(packet, CustomerRuleSelection::kAllButSourceDenials);
    if (!rule_index) return false;
  }
  batch_.verdicts[index] = apply_mode({.reason = Reason::kCustomerRule, .rule_index = *rule_index},
                                      rules_->is_enforced_everywhere() ? nullptr : rules_->find_prefix(destination));
  return true;
}

}  // namespace seawall::filter
