#include "rules/lookup/header_screen.h"

#include <map>
#include <numeric>

#include "rules/lookup/matcher.h"

namespace seawall::rules {
namespace {

/// Returns whether a HeaderScreen checks every condition of `match`.
bool is_certain_match(const Match& match) {
  return match == Match{.protocols = match.protocols,
                        .source_ports = match.source_ports,
                        .destination_ports = match.destination_ports,
                        .tcp_flags = match.tcp_flags,
                        .lengths = match.lengths,
                        .ttls = match.ttls,
                        .fragment = match.fragment};
}

/// Returns the payload offset at which the most of `rules` expect a byte, and removes those from `rules`.
std::optional<size_t> take_payload_offset(std::vector<const Rule*>& rules) {
  const auto has_condition = [](const Rule* rule, size_t offset) {
    return find_expected_byte(rule->match, offset).value_or(MaskedByte{}).mask != 0;
  };
  std::map<size_t, size_t> rule_counts;
  for (const Rule* rule : rules) {
    for (size_t index = 0; index < rule->match.payload.size(); ++index) {
      if (const size_t offset = rule->match.payload_offset + index; has_condition(rule, offset)) ++rule_counts[offset];
    }
  }
  if (rule_counts.empty()) return std::nullopt;
  const size_t offset = std::ranges::max_element(rule_counts, {}, [](const auto& item) { return item.second; })->first;
  std::erase_if(rules, [&](const Rule* rule) { return has_condition(rule, offset); });
  return offset;
}

/// Returns the bits that some element of `table` lacks. Those of no rule are among them.
RuleBits find_conditional_bits(std::span<const RuleBits> table) {
  return ~std::reduce(table.begin(), table.end(), ~RuleBits{0}, std::bit_and());
}

}  // namespace

HeaderScreen::HeaderScreen(const Spec& spec) {
  const RulesByBit rules = assign_bits(spec);
  std::vector<const Rule*> uncovered_rules;
  for (size_t position = 0; position < kBitCount; ++position) {
    add_bit(position, rules[position]);
    uncovered_rules.insert(uncovered_rules.end(), rules[position].begin(), rules[position].end());
  }
  source_ports_ = {rules, &Match::source_ports};
  destination_ports_ = {rules, &Match::destination_ports};
  lengths_ = {rules, &Match::lengths};
  ttls_ = {rules, &Match::ttls};
  payload_ = {rules, take_payload_offset(uncovered_rules)};
  second_payload_ = {rules, take_payload_offset(uncovered_rules)};
  rare_bits_ =
      lengths_.get_conditional_bits() | ttls_.get_conditional_bits() | find_conditional_bits(second_payload_.bits);
  std::fill(kinds_.begin() + kPortlessKind, kinds_.end(), kUnscreened);
}

HeaderScreen::RulesByBit HeaderScreen::assign_bits(const Spec& spec) {
  RulesByBit rules;
  size_t single_count = 0;
  for (size_t index = 0; index < spec.rules.size(); ++index) {
    const Rule& rule = spec.rules[index];
    // The rules of a group have a condition on the same address, so that an unlisted one excludes them all.
    constexpr size_t kGroupsPerKind = kGroupCount / 3;
    const size_t kind = !rule.match.source.matches_all() ? 0 : !rule.match.destination.matches_all() ? 1 : 2;
    const size_t group = kind * kGroupsPerKind + index % kGroupsPerKind;
    if (rule.action == Action::kBlock) {
      rules[1 + group].push_back(&rule);
    } else if (single_count == kSingleBitCount) {
      rules[kFirstSingleBit + kSingleBitCount + group].push_back(&rule);
    } else {
      const size_t position = kFirstSingleBit + single_count++;
      rules[position].push_back(&rule);
      rule_indexes_[position] = static_cast<uint16_t>(index);
      if (!is_certain_match(rule.match)) continue;
      if (rule.action == Action::kAllow) certain_allow_bits_ |= RuleBits{1} << position;
      if (rule.action == Action::kDeny) certain_denials_ |= RuleBits{1} << position;
      if (rule.action == Action::kRateLimit && rule.rate_limit && rule.rate_limit->scope == RateScope::kSource) {
        certain_source_limits_ |= RuleBits{1} << position;
      }
    }
  }
  return rules;
}

void HeaderScreen::add_bit(size_t position, const std::vector<const Rule*>& rules) {
  if (rules.empty()) return;
  const RuleBits bit = RuleBits{1} << position;
  const auto select_bit = [&](uint32_t kind) {
    return std::ranges::any_of(rules, [kind](const Rule* rule) { return matches_kind(*rule, kind); }) ? bit : 0;
  };
  kinds_[kUdpKind] |= select_bit(kProtocolUdp);
  for (uint32_t flags = 0; flags < kUdpKind; ++flags) kinds_[flags] |= select_bit(Matcher::kTcpKindBase + flags);
  if (std::ranges::any_of(rules, [](const Rule* rule) { return rule->action == Action::kAllow; })) allow_bits_ |= bit;
  AddressBits& address_bits = select_block_rules(bit) != 0 ? block_address_bits_ : other_address_bits_;
  if (std::ranges::none_of(rules, [](const Rule* rule) { return rule->match.source.matches_all(); })) {
    address_bits.source |= bit;
  }
  if (std::ranges::none_of(rules, [](const Rule* rule) { return rule->match.destination.matches_all(); })) {
    address_bits.destination |= bit;
  }
}

HeaderScreen::RangeTable::RangeTable(const RulesByBit& rules, std::vector<Range> Match::* field) {
  RuleBits unconditional_bits = kUnscreened;
  for (size_t position = 0; position < kBitCount; ++position) {
    const RuleBits bit = RuleBits{1} << position;
    std::vector<Range> ranges;
    for (const Rule* rule : rules[position]) {
      const std::vector<Range>& condition = rule->match.*field;
      if (condition.empty()) unconditional_bits |= bit;
      ranges.insert(ranges.end(), condition.begin(), condition.end());
    }
    std::ranges::sort(ranges);
    uint32_t value = 0;  // It only rises, so overlapping ranges cost nothing.
    for (const Range& range : ranges) {
      bits_.resize(std::max<size_t>(bits_.size(), range.last + 2));
      for (value = std::max<uint32_t>(value, range.first); value <= range.last; ++value) bits_[value] |= bit;
    }
  }
  for (RuleBits& bits : bits_) bits |= unconditional_bits;
  last_index_ = bits_.size() - 1;
}

RuleBits HeaderScreen::RangeTable::get_conditional_bits() const { return find_conditional_bits(bits_); }

HeaderScreen::PayloadTable::PayloadTable(const RulesByBit& rules, std::optional<size_t> byte_offset)
    : offset(byte_offset.value_or(SIZE_MAX)) {
  RuleBits unconditional_bits = kUnscreened;
  for (size_t position = 0; position < kBitCount; ++position) {
    const RuleBits bit = RuleBits{1} << position;
    for (const Rule* rule : rules[position]) {
      const std::optional<MaskedByte> expected = find_expected_byte(rule->match, offset);
      if (!expected) unconditional_bits |= bit;
      for (size_t value = 0; expected && value < kNoByte; ++value) {
        if ((value & expected->mask) == expected->value) bits[value] |= bit;
      }
    }
  }
  for (RuleBits& value_bits : bits) value_bits |= unconditional_bits;
}

}  // namespace seawall::rules
