#pragma once

#include <algorithm>
#include <array>
#include <random>

#include "rules/model/spec.h"

namespace seawall::rules {

/// Draws valid specs and packets from small, shared pools of values, so that matches, nesting and boundaries are
/// common.
class SpecGenerator {
 public:
  explicit SpecGenerator(uint64_t seed) : random_(seed) {
    anchors_ = {Address::from_ipv4(0), Address::from_ipv4(UINT32_MAX), {0, 0}, {UINT64_MAX, UINT64_MAX}};
    while (anchors_.size() < 10) {
      anchors_.push_back(Address::from_ipv4(random_()));
      anchors_.push_back({0x2001'0db8'0000'0000 | draw_below(1 << 20), random_()});
    }
  }

  size_t draw_below(size_t limit) { return random_() % limit; }

  Address draw_address() {
    Address address = anchors_[draw_below(anchors_.size())];
    const bool is_ipv4 = address.is_ipv4();
    const size_t changed_bit_count = draw_below(is_ipv4 ? 32 : 128);
    address.low ^= keep_low_bits(random_(), changed_bit_count);
    if (changed_bit_count > 64) address.high ^= keep_low_bits(random_(), changed_bit_count - 64);
    return address.is_ipv4() == is_ipv4 ? address : draw_address();
  }

  Prefix draw_prefix() {
    const Address address = draw_address();
    const size_t bit_count = address.is_ipv4() ? 32 : 128;
    const size_t host_bit_count = draw_below(draw_below(bit_count + 1) + 1);
    return {{address.high ^ keep_low_bits(address.high, host_bit_count > 64 ? host_bit_count - 64 : 0),
             address.low ^ keep_low_bits(address.low, host_bit_count)},
            static_cast<uint8_t>(bit_count - host_bit_count)};
  }

  /// Returns the first or the last address of `prefix`, or a neighbour of one.
  Address draw_boundary(const Prefix& prefix) {
    Address address = draw_below(2) == 0 ? prefix.address : prefix.get_last_address();
    address.low += draw_below(3) - 1;
    return address;
  }

  uint16_t draw_value(uint16_t maximum) { return draw_below(2) == 0 ? draw_below(6) : maximum - draw_below(6); }

  Spec draw_spec(size_t rule_count) {
    Spec spec{.version = 1 + draw_below(kFormat1VersionMax)};
    spec.timeouts[draw_below(kTimeoutClassCount)] = std::chrono::milliseconds(1000 + draw_below(100'000));
    spec.site.weak_reserved_percent = draw_below(101);
    spec.limits[kDefaultLimitsName].flows_per_second = random_();
    spec.limits["large.eu"] = {.flows_per_second = kDefaultFlowRate,
                               .max_sessions = static_cast<uint32_t>(random_()),
                               .session_cap = SessionCap::kAll,
                               .tcp_challenge = false};
    for (const char* name : kListNames) spec.lists[name] = draw_prefixes(draw_below(200));
    for (const Prefix& prefix : draw_prefixes(1 + draw_below(12))) {
      spec.protected_prefixes.push_back({prefix, static_cast<Mode>(draw_below(3)), draw_policy()});
      const Address address = draw_below(2) == 0 ? prefix.address : prefix.get_last_address();
      if (prefix.contains(address) && std::ranges::count(spec.servers, address, &Server::address) == 0) {
        spec.servers.push_back({address, draw_below(2) == 0 ? "" : "a \"n\u00e4me\" \\", draw_policy()});
      }
    }
    while (spec.rules.size() < rule_count) spec.rules.push_back(draw_rule(spec.rules.size()));
    normalize_spec(spec);
    return spec;
  }

  /// The packet's payload is valid until the next call.
  Packet draw_packet() {
    for (uint8_t& byte : payload_) byte = draw_below(3);
    Packet packet{.source = draw_address(), .destination = draw_address(), .payload = payload_.data()};
    packet.ip_length = draw_value(UINT16_MAX);
    packet.captured_payload_length = packet.payload_length = draw_below(payload_.size() + 1);
    packet.protocol = kProtocols[draw_below(kProtocols.size())];
    packet.ttl = draw_value(UINT8_MAX);
    packet.fragment = draw_below(2) == 0 ? Fragment::kNone : static_cast<Fragment>(draw_below(3));
    if (packet.has_ports()) {
      packet.source_port = draw_value(UINT16_MAX);
      packet.destination_port = draw_value(UINT16_MAX);
      packet.tcp_flags = packet.protocol == kProtocolTcp ? random_() : 0;
    }
    return packet;
  }

 private:
  static constexpr std::array<const char*, 3> kListNames{"a", "b", "c"};
  static constexpr std::array<uint8_t, 6> kProtocols{kProtocolTcp, kProtocolUdp, kProtocolTcp, kProtocolIcmp, 0, 255};

  static uint64_t keep_low_bits(uint64_t value, size_t count) {
    return count >= 64 ? value : value % (uint64_t{1} << count);
  }

  std::vector<Prefix> draw_prefixes(size_t count) {
    std::vector<Prefix> prefixes(count);
    for (Prefix& prefix : prefixes) prefix = draw_prefix();
    sort_unique(prefixes);
    return prefixes;
  }

  Range draw_range(uint16_t maximum) {
    const uint16_t first = draw_value(maximum);
    const uint16_t second = draw_value(maximum);
    return {std::min(first, second), std::max(first, second)};
  }

  std::vector<Range> draw_ranges(uint16_t maximum) {
    std::vector<Range> ranges(draw_below(3) == 0 ? 1 + draw_below(3) : 0);
    for (Range& range : ranges) range = draw_range(maximum);
    return ranges;
  }

  Policy draw_policy() {
    Policy policy{draw_below(2) == 0 ? kDefaultLimitsName : "large.eu"};
    for (size_t count = draw_below(12); count > 0; --count) {
      Service service{draw_below(2) == 0 ? Transport::kTcp : Transport::kUdp, draw_range(UINT16_MAX),
                      get_shipped_profiles()[draw_below(get_shipped_profiles().size())].name};
      if (draw_below(2) == 0) service.timeout_class = static_cast<TimeoutClass>(draw_below(kTimeoutClassCount));
      if (std::ranges::count(policy.services, service.ports, &Service::ports) == 0) policy.services.push_back(service);
    }
    return policy;
  }

  AddressMatch draw_addresses() {
    AddressMatch addresses{draw_prefixes(draw_below(4) == 0 ? 3 : 0)};
    while (draw_below(4) == 0) addresses.list_names.emplace_back(kListNames[draw_below(kListNames.size())]);
    return addresses;
  }

  MaskedByte draw_byte(uint8_t value) {
    const uint8_t mask = draw_below(2) == 0 ? 0xff : random_();
    return {static_cast<uint8_t>(value & mask), mask};
  }

  Rule draw_rule(size_t index) {
    Rule rule{"rule." + std::to_string(index), static_cast<Action>(draw_below(5))};
    if (rule.action == Action::kRateLimit)
      rule.rate_limit = {static_cast<uint32_t>(random_()), static_cast<RateScope>(draw_below(2))};
    Match& match = rule.match;
    match = {.source = draw_addresses(),
             .destination = draw_addresses(),
             .lengths = draw_ranges(UINT16_MAX),
             .ttls = draw_ranges(UINT8_MAX)};
    if (draw_below(3) == 0) match.fragment = kFragmentMatchNames[draw_below(kFragmentMatchNames.size())].value;
    const uint8_t protocol = kProtocols[draw_below(kProtocols.size())];
    if (draw_below(2) == 0) match.protocols = {{protocol, protocol}};
    if (match.fragment != FragmentMatch::kLater && (protocol == kProtocolTcp || protocol == kProtocolUdp)) {
      match.source_ports = draw_ranges(UINT16_MAX);
      match.destination_ports = draw_ranges(UINT16_MAX);
      if (protocol == kProtocolTcp && draw_below(2) == 0) match.tcp_flags = draw_byte(random_());
    }
    if (draw_below(3) == 0 || match == Match{}) {
      match.payload_offset = draw_below(4);
      for (size_t count = 1 + draw_below(3); count > 0; --count) match.payload.push_back(draw_byte(draw_below(3)));
    }
    return rule;
  }

  std::mt19937_64 random_;
  std::vector<Address> anchors_;
  std::array<uint8_t, 7> payload_{};
};

}  // namespace seawall::rules
