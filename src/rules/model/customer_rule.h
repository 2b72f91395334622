#pragma once

#include <span>

#include "rules/model/spec.h"

namespace seawall::rules {

inline constexpr size_t kCustomerRuleCountMax = 32;            ///< Per server.
inline constexpr size_t kCustomerPrefixCountMax = 512;         ///< In all rules of a server.
inline constexpr size_t kCustomerRangeCountMax = 16;           ///< Per condition.
inline constexpr size_t kCustomerBytesMax = size_t{64} << 20;  ///< The encoded rules of all servers.
inline constexpr size_t kTokenCountMax = 100'000;
inline constexpr size_t kTokenHashSize = 32;

inline constexpr std::array<EnumName<Action>, 2> kCustomerActionNames{
    {{"deny", Action::kDeny}, {"block", Action::kBlock}}};

/// Drops the packets to the services of its server that meet all conditions. An empty condition is always met.
struct CustomerRule {
  std::string name;  ///< Optional.
  Action action = Action::kDeny;
  std::vector<Prefix> sources;
  std::vector<Prefix> excluded_sources;
  std::optional<Transport> transport;
  std::vector<Range> source_ports;
  std::vector<Range> destination_ports;
  std::vector<Range> lengths;
  uint16_t payload_offset = 0;
  std::vector<MaskedByte> payload;
  std::optional<int64_t> expiry_time;

  bool operator==(const CustomerRule&) const = default;
};

/// Returns the name of `rule`, which has `index` among the rules of its server, or "rule-N" if it has none.
std::string get_rule_name(const CustomerRule& rule, size_t index);
void validate_customer_rules(std::span<const CustomerRule> rules);

}  // namespace seawall::rules
