#include "filter/overload/allowed_packet_selector.h"

#include <algorithm>

namespace seawall::filter {

using rules::HeaderScreen;
using rules::RuleBits;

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
  }
  candidates.remove_if([&](size_t index) {
    // The screen knows nothing about the content of fragments and of packets without ports.
    const PacketHeader& header = batch_.headers[index];
    const RuleBits content_bits = screen.screen_content(header.kind, header.payload_byte) |
                                  -to_opaque_count(header.kind > HeaderScreen::kUdpKind);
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

uint64_t AllowedPacketSelector::find_rule_key(size_t index, const rules::RuleSet& rules) {
  const PacketHeader& header = batch_.headers[index];
  if (!header.is_valid()) return 0;
  const auto [source, destination] = batch_.get_addresses(index);
  const uint64_t pair_hash =
      header.fragment == Fragment::kNone ? 0 : state_.address_index.hash_pair(source, destination);
  FragmentPair& pair = fragment_pairs_[pair_hash % fragment_pairs_.size()];
  if (header.fragment == Fragment::kLater) return pair.pair_hash == pair_hash ? pair.rule_key : 0;

  const HeaderScreen::AddressBits address_bits = rules.get_header_screen().get_other_address_bits();
  const rules::Matcher& matcher = rules.get_other_rules();
  RuleBits bits = rule_bits_[index];
  // The rows tell the addresses of an allow rule from those that only other rules list.
  const uint64_t destination_row =
      (bits & address_bits.destination) != 0 ? matcher.get_destinations().find(destination) : 0;
  if (destination_row == 0) bits &= ~address_bits.destination;
  const uint32_t source_row = (bits & address_bits.source) != 0 ? matcher.get_sources().find(source) : 0;
  if (source_row == 0) bits &= ~address_bits.source;
  if (bits == 0) return 0;
  const uint64_t rule_key = state_.flow_hash(bits, destination_row << 32 | source_row) | 1;
  if (header.fragment == Fragment::kFirst) pair = {pair_hash, rule_key};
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
  IndexList selected = has_allow_rules ? find_candidates(*context.rules) : IndexList();
  if (selected.empty()) return selected;
  const bool is_limited = context.overload_level >= OverloadLevel::kCritical;
  if (is_limited) {
    halve_counts(context.now);
    selector_.adapt_to_rate(kRate, context.now);
  }
  PerPacket<bool> is_selected{};
  selected.remove_if([&](size_t index) {
    const uint64_t rule_key = find_rule_key(index, *context.rules);
    is_selected[index] = rule_key != 0 && (!is_limited || select_fairly(index, rule_key));
    return !is_selected[index];
  });
  if (!selected.empty()) batch_.misses.remove_if([&](size_t index) { return is_selected[index]; });
  return selected;
}

}  // namespace seawall::filter
