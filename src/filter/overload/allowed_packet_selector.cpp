#include "filter/overload/allowed_packet_selector.h"

#include <algorithm>
#include <bit>

#include "packet/parser.h"

namespace seawall::filter {

using rules::HeaderScreen;
using rules::RuleBits;

std::optional<uint32_t> find_source_allow_rule(const PacketBatch& batch, size_t index, const rules::RuleSet& rules) {
  const HeaderScreen& screen = rules.get_header_screen();
  if ((screen.get_allow_bits() & screen.get_other_address_bits().source) == 0 ||
      !rules.get_other_rules().get_sources().may_contain(batch.get_addresses(index).first)) {
    return std::nullopt;
  }
  Packet packet{};
  parse_datagram(batch.datagrams[index], packet);
  return rules.find_source_allow_rule(packet);
}

void AllowedPacketSelector::update_protocol_masks(const rules::RuleSet& rules) {
  if (std::exchange(rule_version_, rules.get_version()) == rules.get_version()) return;
  // The rules with a condition on the source are excluded by that address.
  protocol_masks_.fill(rules.get_header_screen().get_other_address_bits().source);
  for (const rules::Rule& rule : rules.get_rules()) {
    const rules::Match& match = rule.match;
    if (rule.action != rules::Action::kAllow || !match.source.matches_all()) continue;
    if (match.protocols.empty()) protocol_masks_.fill(~RuleBits{0});
    for (const auto& range : match.protocols) {
      std::fill(protocol_masks_.begin() + range.first, protocol_masks_.begin() + range.last + 1, ~RuleBits{0});
    }
  }
}

[[gnu::flatten, gnu::noinline]] IndexList AllowedPacketSelector::find_candidates(const rules::RuleSet& rules) {
  const HeaderScreen& screen = rules.get_header_screen();
  const RuleBits allow_bits = screen.get_allow_bits();
  const HeaderScreen::AddressBits address_bits = screen.get_other_address_bits();
  const rules::PrefixMap& destinations = rules.get_other_rules().get_destinations();
  IndexList candidates = batch_.misses;
  if ((allow_bits & ~address_bits.destination) == 0) {
    // It has no branch, because the families alternate unpredictably. Packets without ports look like IPv6.
    candidates.remove_if([this, &blocks = destinations.get_ipv4_blocks()](size_t index) {
      return (to_opaque_count(batch_.keys[index].is_ipv6()) |
              to_opaque_count(blocks.may_have_value(batch_.get_destination_digest(index)))) == 0;
    });
    if (batch_.has_portless_packets) {
      candidates.remove_if([&](size_t index) {
        return !batch_.headers[index].is_valid() || !destinations.may_contain(batch_.get_addresses(index).second);
      });
    }
  }
  candidates.remove_if([&](size_t index) {
    // The screen knows nothing about the content of fragments and of packets without ports.
    const PacketHeader& header = batch_.headers[index];
    const RuleBits content_bits =
        screen.screen_content(header.kind, header.payload_byte) |
        (-to_opaque_count(header.kind > HeaderScreen::kUdpKind) & protocol_masks_[header.protocol]) |
        -to_opaque_count(header.fragment == Fragment::kLater);
    const RuleBits port_bits = screen.screen_ports(batch_.get_source_port(index), batch_.get_destination_port(index)) |
                               -to_opaque_count(header.fragment == Fragment::kLater);
    return (rule_bits_[index] = allow_bits & content_bits & port_bits) == 0;
  });
  if ((allow_bits & address_bits.destination) != 0) {
    candidates.remove_if([&](size_t index) {
      rule_bits_[index] &=
          ~address_bits.destination | -to_opaque_count(destinations.may_contain(batch_.get_addresses(index).second));
      return rule_bits_[index] == 0;
    });
  }
  if ((allow_bits & address_bits.source) == 0) return candidates;
  const rules::PrefixMap& sources = rules.get_other_rules().get_sources();
  candidates.remove_if([&](size_t index) {
    rule_bits_[index] &=
        ~address_bits.source | -to_opaque_count(sources.may_contain(batch_.get_addresses(index).first));
    return rule_bits_[index] == 0;
  });
  return candidates;
}

[[gnu::flatten, gnu::noinline]] void AllowedPacketSelector::match_candidates(const IndexList& candidates,
                                                                             const rules::RuleSet& rules) {
  const HeaderScreen& screen = rules.get_header_screen();
  const RuleBits certain_bits = screen.get_certain_allow_bits() & ~screen.get_rare_bits();
  const auto hash_rule = [this](uint64_t rule_index) { return state_.flow_hash(rule_index) | 1; };
  IndexList parsed_indexes;
  PerPacket<const Packet*> packets;
  for (const size_t index : candidates) {
    const PacketHeader& header = batch_.headers[index];
    rule_keys_[index] = 0;
    if (!header.is_valid()) continue;
    if (header.fragment == Fragment::kLater) {
      if (const auto rule_index = find_source_allow_rule(batch_, index, rules))
        rule_keys_[index] = hash_rule(*rule_index);
      continue;
    }
    if (const RuleBits bits = rule_bits_[index] & certain_bits; bits != 0 && header.kind <= HeaderScreen::kUdpKind) {
      rule_keys_[index] = hash_rule(screen.get_rule_index(std::countr_zero(bits)));
    } else if (Packet& packet = packets_[parsed_indexes.size()];
               parse_datagram(batch_.datagrams[index], packet) == ParseResult::kOk) {
      packets[parsed_indexes.size()] = &packet;
      parsed_indexes.append(index);
    }
  }
  PerPacket<rules::Screening> screenings;
  rules.screen_for_rules({packets.data(), parsed_indexes.size()}, screenings.data());
  for (size_t position = 0; position < parsed_indexes.size(); ++position) {
    rules.visit_rules(packets_[position], screenings[position], [&](uint32_t rule_index) {
      const rules::Action action = rules.get_rules()[rule_index].action;
      if (action == rules::Action::kAllow) rule_keys_[parsed_indexes[position]] = hash_rule(rule_index);
      return action == rules::Action::kAllow || action == rules::Action::kDeny;
    });
  }
}

uint64_t AllowedPacketSelector::find_rule_key(size_t index) {
  const PacketHeader& header = batch_.headers[index];
  const uint64_t rule_key = rule_keys_[index];
  if (!header.is_valid() || header.fragment == Fragment::kNone) return rule_key;
  const auto [source, destination] = batch_.get_addresses(index);
  const uint64_t pair_hash = state_.address_index.hash_pair(source, destination);
  FragmentPair& pair = fragment_pairs_[pair_hash % fragment_pairs_.size()];
  if (header.fragment == Fragment::kLater) return pair.pair_hash == pair_hash ? pair.rule_key : rule_key;
  if (rule_key != 0) pair = {pair_hash, rule_key};
  return rule_key;
}

bool AllowedPacketSelector::select_fairly(size_t index, uint64_t rule_key) {
  const auto add_packet = [](Counts& counts, uint64_t hash) {
    uint16_t& count = counts[reduce_to_range(hash, counts.size())];
    return count = std::min<uint32_t>(count + 1, kCountMax);
  };
  // A flood at many destinations raises all of their counts, but not those of the other rules.
  const uint64_t destination_key = state_.flow_hash(rule_key, digest_address(batch_.get_addresses(index).second));
  return selector_.select_packet(
      std::min(add_packet(rule_counts_, rule_key), add_packet(destination_counts_, destination_key)));
}

void AllowedPacketSelector::halve_counts(Instant now) {
  const int64_t epoch = now.time_since_epoch() / std::chrono::milliseconds(500);
  const int64_t shift = std::min<int64_t>(epoch - std::exchange(epoch_, epoch), 16);
  if (shift <= 0) return;
  for (Counts* counts : {&rule_counts_, &destination_counts_}) {
    for (uint16_t& count : *counts) count >>= shift;
  }
}

[[gnu::flatten]] IndexList AllowedPacketSelector::select_packets(const BatchContext& context) {
  const bool has_allow_rules = context.rules->get_header_screen().get_allow_bits() != 0;
  update_protocol_masks(*context.rules);
  IndexList selected = has_allow_rules ? find_candidates(*context.rules) : IndexList();
  if (selected.empty()) return selected;
  match_candidates(selected, *context.rules);
  const bool is_limited = context.overload_level >= OverloadLevel::kCritical;
  if (is_limited) {
    halve_counts(context.now);
    selector_.adapt_to_rate(kRate, context.now);
  }
  PerPacket<bool> is_selected{};
  selected.remove_if([&](size_t index) {
    const uint64_t rule_key = find_rule_key(index);
    is_selected[index] = rule_key != 0 && (!is_limited || select_fairly(index, rule_key));
    return !is_selected[index];
  });
  if (!selected.empty()) batch_.misses.remove_if([&](size_t index) { return is_selected[index]; });
  return selected;
}

}  // namespace seawall::filter
