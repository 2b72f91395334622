// A program is a ProgramHeader, the rules, the blocked networks and the names, each ended by a zero byte. A rule is a
// RuleHeader and its conditions, of which each is a ConditionHeader and its values.
#include "rules/lookup/customer_program.h"

#include <bit>
#include <cstring>

namespace seawall::rules {
namespace {

using Words = std::vector<uint32_t>;

/// All sizes and offsets are in words.
struct ProgramHeader {
  uint16_t networks_offset;
  uint16_t names_offset;
  uint32_t size;
};

struct RuleHeader {
  uint16_t size;
  uint8_t selections;  ///< Bit i is set if the rule belongs to the CustomerRuleSelection i.
  uint8_t transport;   ///< 0 for any.
};

enum class Field : uint8_t { kSourcePort, kDestinationPort, kLength, kSource, kExcludedSource, kPayload };

/// A condition on ports or lengths has sorted intervals of Range. One on the source has the number of its IPv4
/// intervals, those intervals, and those of IPv6. One on the payload has the offset, and then a word per MaskedByte.
struct ConditionHeader {
  uint16_t size;
  Field field;
  uint8_t unused = 0;
};

/// Inclusive.
template <typename Value>
struct Interval {
  Value first;
  Value last;

  auto operator<=>(const Interval&) const = default;
};

template <typename Value>
constexpr size_t kWordCount = sizeof(Value) / sizeof(uint32_t);

template <typename Value>
Value load_value(const uint32_t* words) {
  std::array<uint32_t, kWordCount<Value>> copy{};
  std::memcpy(copy.data(), words, sizeof(copy));
  return std::bit_cast<Value>(copy);
}

template <typename Value>
void append_value(const Value& value, Words& words) {
  std::ranges::copy(std::bit_cast<std::array<uint32_t, kWordCount<Value>>>(value), std::back_inserter(words));
}

/// Returns the words of the sorted, disjoint intervals that cover the same values.
template <typename Value>
Words encode_intervals(std::vector<Interval<Value>> intervals) {
  std::ranges::sort(intervals);
  Words words;
  for (auto next = intervals.begin(); next != intervals.end();) {
    Interval<Value> merged = *next;
    for (; next != intervals.end() && next->first <= merged.last; ++next)
      merged.last = std::max(merged.last, next->last);
    append_value(merged, words);
  }
  return words;
}

template <typename Value>
bool contains_value(std::span<const uint32_t> words, const Value& value) {
  constexpr size_t kStride = kWordCount<Interval<Value>>;
  if (words.empty()) return false;
  const uint32_t* position = words.data();
  for (size_t count = words.size() / kStride; count > 1; count -= count / 2) {
    const uint32_t* middle = position + count / 2 * kStride;
    position = load_value<Interval<Value>>(middle).first <= value ? middle : position;
  }
  const auto interval = load_value<Interval<Value>>(position);
  // Without a branch: a random source is below the interval as often as above it.
  return (static_cast<int>(interval.first <= value) & static_cast<int>(value <= interval.last)) != 0;
}

void append_condition(Field field, const Words& values, Words& words) {
  if (values.empty()) return;
  append_value(ConditionHeader{static_cast<uint16_t>(values.size()), field}, words);
  words.insert(words.end(), values.begin(), values.end());
}

Words encode_ranges(const std::vector<Range>& ranges) {
  std::vector<Interval<uint16_t>> intervals;
  intervals.reserve(ranges.size());
  for (const Range& range : ranges) intervals.push_back({range.first, range.last});
  return encode_intervals(std::move(intervals));
}

Words encode_prefixes(const std::vector<Prefix>& prefixes) {
  if (prefixes.empty()) return {};
  std::vector<Interval<uint32_t>> ipv4;
  std::vector<Interval<Address>> ipv6;
  for (const Prefix& prefix : prefixes) {
    if (prefix.address.is_ipv4()) {
      ipv4.push_back({prefix.address.to_ipv4(), prefix.get_last_address().to_ipv4()});
    } else {
      ipv6.push_back({prefix.address, prefix.get_last_address()});
    }
  }
  Words words = encode_intervals(std::move(ipv4));
  words.insert(words.begin(), static_cast<uint32_t>(words.size()));
  std::ranges::copy(encode_intervals(std::move(ipv6)), std::back_inserter(words));
  return words;
}

bool contains_address(std::span<const uint32_t> values, const Address& address) {
  return address.is_ipv4() ? contains_value(values.subspan(1, values[0]), address.to_ipv4())
                           : contains_value(values.subspan(1 + values[0]), address);
}

Words encode_payload(const CustomerRule& rule) {
  if (rule.payload.empty()) return {};
  Words words{rule.payload_offset};
  for (const MaskedByte byte : rule.payload) words.push_back(byte.mask << 8 | byte.value);
  return words;
}

bool has_payload(std::span<const uint32_t> values, ByteView payload) {
  const std::span<const uint32_t> pattern = values.subspan(1);
  return payload.size() >= values[0] + pattern.size() &&
         std::ranges::equal(pattern, payload.subspan(values[0], pattern.size()),
                            [](uint32_t word, uint8_t byte) { return (byte & word >> 8) == (word & 0xff); });
}

uint8_t get_selection_bit(CustomerRuleSelection selection) { return 1U << static_cast<unsigned>(selection); }

void append_rule(const CustomerRule& rule, Words& words) {
  using enum CustomerRuleSelection;
  Words conditions;
  append_condition(Field::kDestinationPort, encode_ranges(rule.destination_ports), conditions);
  append_condition(Field::kSourcePort, encode_ranges(rule.source_ports), conditions);
  append_condition(Field::kLength, encode_ranges(rule.lengths), conditions);
  append_condition(Field::kSource, encode_prefixes(rule.sources), conditions);
  append_condition(Field::kExcludedSource, encode_prefixes(rule.excluded_sources), conditions);
  append_condition(Field::kPayload, encode_payload(rule), conditions);
  uint8_t selections = get_selection_bit(kAll);
  if (rule.sources.empty() && rule.excluded_sources.empty()) selections |= get_selection_bit(kAllButSourceDenials);
  if (rule.action == Action::kBlock) selections = UINT8_MAX;
  append_value(RuleHeader{static_cast<uint16_t>(conditions.size()), selections,
                          rule.transport ? static_cast<uint8_t>(*rule.transport) : uint8_t{0}},
               words);
  words.insert(words.end(), conditions.begin(), conditions.end());
}

bool meets_condition(Field field, std::span<const uint32_t> values, const CustomerPacket& packet) {
  if (field <= Field::kLength) {
    return contains_value(
        values, std::array{packet.source_port, packet.destination_port, packet.ip_length}[static_cast<size_t>(field)]);
  }
  if (field == Field::kPayload) return has_payload(values, packet.payload);
  return contains_address(values, packet.source) == (field == Field::kSource);
}

bool meets_conditions(std::span<const uint32_t> words, const CustomerPacket& packet) {
  while (!words.empty()) {
    const auto header = load_value<ConditionHeader>(words.data());
    if (!meets_condition(header.field, words.subspan(1, header.size), packet)) return false;
    words = words.subspan(1 + header.size);
  }
  return true;
}

Words list_blocked_networks(std::span<const CustomerRule> rules) {
  Words networks;
  for (const CustomerRule& rule : rules) {
    if (rule.action != Action::kBlock) continue;
    if (rule.sources.empty()) networks.push_back(kAnyNetwork);
    for (const auto& [address, length] : rule.sources) {
      const uint32_t network = address.is_ipv4() ? get_ipv4_network(address.to_ipv4()) : get_ipv6_network(address);
      networks.push_back(length >= (address.is_ipv4() ? 24 : 48) ? network : kAnyNetwork);
    }
  }
  sort_unique(networks);
  return networks;
}

}  // namespace

[[gnu::flatten]] std::optional<uint16_t> CustomerProgram::find_rule(const CustomerPacket& packet,
                                                                    CustomerRuleSelection selection) const {
  const uint32_t* const end = words_ + load_value<ProgramHeader>(words_).networks_offset;
  uint16_t rule_index = 0;
  for (const uint32_t* position = words_ + kWordCount<ProgramHeader>; position != end; ++rule_index) {
    const auto header = load_value<RuleHeader>(position);
    const std::span conditions(position + 1, header.size);
    position += 1 + header.size;
    if ((header.selections & get_selection_bit(selection)) != 0 && meets_conditions(conditions, packet) &&
        (header.transport == 0 || header.transport == static_cast<uint8_t>(packet.transport))) {
      return rule_index;
    }
  }
  return std::nullopt;
}

std::string_view CustomerProgram::get_rule_name(uint16_t rule_index) const {
  const char* name = reinterpret_cast<const char*>(words_ + load_value<ProgramHeader>(words_).names_offset);
  for (; rule_index > 0; --rule_index) name += std::strlen(name) + 1;
  return name;
}

std::span<const uint32_t> CustomerProgram::get_blocked_networks() const {
  const auto header = load_value<ProgramHeader>(words_);
  return {words_ + header.networks_offset, words_ + header.names_offset};
}

std::span<const uint32_t> CustomerProgram::get_words() const {
  return {words_, load_value<ProgramHeader>(words_).size};
}

std::vector<uint32_t> compile_customer_rules(std::span<const CustomerRule> rules) {
  Words words(kWordCount<ProgramHeader>);
  std::string names;
  for (size_t index = 0; index < rules.size(); ++index) {
    append_rule(rules[index], words);
    names += get_rule_name(rules[index], index) + '\0';
  }
  ProgramHeader header{.networks_offset = static_cast<uint16_t>(words.size())};
  std::ranges::copy(list_blocked_networks(rules), std::back_inserter(words));
  SEAWALL_ASSERT(words.size() <= UINT16_MAX);  // The limits of valid rules allow about 9,000.
  header.names_offset = static_cast<uint16_t>(words.size());
  words.resize(words.size() + names.size() / sizeof(uint32_t) + 1);
  std::ranges::copy(names, reinterpret_cast<char*>(&words[header.names_offset]));
  header.size = static_cast<uint32_t>(words.size());
  std::memcpy(words.data(), &header, sizeof(header));
  return words;
}

}  // namespace seawall::rules
