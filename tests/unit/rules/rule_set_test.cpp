// Compares the compiled structures with direct readings of the spec.
#include "rules/lookup/rule_set.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include <set>

#include "rules/formats/parser.h"
#include "rules/model/validation.h"
#include "tests/unit/rules/random_spec.h"

namespace seawall::rules {
namespace {

bool contains_address(const std::vector<Prefix>& prefixes, const Address& address) {
  return std::ranges::any_of(prefixes, [&](const Prefix& prefix) { return prefix.contains(address); });
}

bool meets_addresses(const Spec& spec, const AddressMatch& condition, const Address& address) {
  return condition.matches_all() || contains_address(condition.prefixes, address) ||
         std::ranges::any_of(condition.list_names,
                             [&](const auto& name) { return contains_address(spec.lists.at(name), address); });
}

bool meets_ranges(const std::vector<Range>& ranges, uint32_t value, bool is_present = true) {
  return ranges.empty() ||
         (is_present && std::ranges::any_of(ranges, [&](Range range) { return range.contains(value); }));
}

bool meets_payload(const Match& match, ByteView payload) {
  for (size_t index = 0; index < match.payload.size(); ++index) {
    const size_t offset = match.payload_offset + index;
    if (offset >= payload.size() || (payload[offset] & match.payload[index].mask) != match.payload[index].value)
      return false;
  }
  return true;
}

bool meets_fragment(FragmentMatch condition, Fragment fragment) {
  switch (condition) {
    case FragmentMatch::kNone:
      return fragment == Fragment::kNone;
    case FragmentMatch::kFirst:
      return fragment == Fragment::kFirst;
    case FragmentMatch::kLater:
      return fragment == Fragment::kLater;
    case FragmentMatch::kAnyFragment:
      return fragment != Fragment::kNone;
    default:
      return true;
  }
}

bool meets_match(const Spec& spec, const Match& match, const Packet& packet) {
  const bool has_flags = packet.protocol == kProtocolTcp && packet.has_ports();
  return meets_ranges(match.protocols, packet.protocol) && meets_ranges(match.lengths, packet.ip_length) &&
         meets_ranges(match.source_ports, packet.source_port, packet.has_ports()) &&
         meets_ranges(match.destination_ports, packet.destination_port, packet.has_ports()) &&
         meets_ranges(match.ttls, packet.ttl) && meets_fragment(match.fragment, packet.fragment) &&
         (match.tcp_flags.mask == 0 ||
          (has_flags && (packet.tcp_flags & match.tcp_flags.mask) == match.tcp_flags.value)) &&
         meets_payload(match, packet.get_payload()) && meets_addresses(spec, match.source, packet.source) &&
         meets_addresses(spec, match.destination, packet.destination);
}

std::vector<uint32_t> find_matches_naively(const Spec& spec, const Packet& packet, bool is_block) {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < spec.rules.size(); ++index) {
    const Rule& rule = spec.rules[index];
    Match match = rule.match;
    if (match.fragment == FragmentMatch::kLater && !is_block && rule.action != Action::kAllow) {
      match.fragment = FragmentMatch::kAnyFragment;
    }
    if ((rule.action == Action::kBlock) == is_block && meets_match(spec, match, packet)) indexes.push_back(index);
  }
  return indexes;
}

/// Returns the number of matches, so that the caller can tell that the comparison was not vacuous.
size_t compare_matchers(uint64_t seed, size_t rule_count) {
  SpecGenerator generator(seed);
  Spec spec = generator.draw_spec(rule_count);
  // The previous set is equal, or differs in a list or in a rule, and is destroyed before the queries.
  Spec previous = spec;
  if (seed % 3 == 1) previous.lists["a"].clear();
  if (seed % 3 == 2) std::ranges::reverse(previous.rules);
  const RuleSet rules(std::move(spec), std::make_unique<RuleSet>(std::move(previous)).get());
  validate_spec(rules.get_spec());
  size_t match_count = 0;
  for (int packet_index = 0; packet_index < 200; ++packet_index) {
    const Packet packet = generator.draw_packet();
    std::vector<uint32_t> actual;
    rules.visit_rules(packet, [&](uint32_t index) {
      actual.push_back(index);
      return false;
    });
    RC_ASSERT(actual == find_matches_naively(rules.get_spec(), packet, false));
    const std::vector<uint32_t> blocks = find_matches_naively(rules.get_spec(), packet, true);
    RC_ASSERT(rules.find_block_rule(packet).value_or(UINT32_MAX) == (blocks.empty() ? UINT32_MAX : blocks.front()));
    match_count += actual.size();
  }
  return match_count;
}

TEST(RuleSet, MatchesLikeALinearScan) {
  size_t match_count = 0;
  EXPECT_TRUE(rc::check([&](uint64_t seed) { match_count += compare_matchers(seed, *rc::gen::inRange(0, 300)); }));
  EXPECT_TRUE(rc::check([&](uint64_t seed) { match_count += compare_matchers(seed, *rc::gen::inRange(0, 4)); }));
  EXPECT_GT(match_count, 10'000);
}

TEST(RuleSet, MatchesWithTheLargestRuleCount) { EXPECT_GT(compare_matchers(1, kRuleCountMax), 1000); }

TEST(RuleSet, ScreensABatchLikeSinglePackets) {
  EXPECT_TRUE(rc::check([](uint64_t seed) {
    SpecGenerator generator(seed);
    const RuleSet rules(generator.draw_spec(*rc::gen::inRange(0, 600)));
    std::array<Packet, PrefixMap::kBatchSizeMax + 16> packets{};
    std::array<const Packet*, packets.size()> pointers{};
    for (size_t index = 0; index < packets.size(); ++index)
      pointers[index] = &(packets[index] = generator.draw_packet());
    std::array<Screening, packets.size()> screenings{};
    rules.screen_for_block_rules(pointers, screenings.data());
    for (size_t index = 0; index < packets.size(); ++index) {
      RC_ASSERT(rules.find_block_rule(packets[index], screenings[index]) == rules.find_block_rule(packets[index]));
    }
  }));
}

TEST(RuleSet, StopsAtTheRuleThatTheVisitorAccepts) {
  const RuleSet rules(parse_rules(R"(version = 1
    protected = [{prefix = "10.0.0.0/24"}]
    rule = [{action = "count"}, {action = "deny"}, {action = "allow"}])",
                                  "test"));
  std::vector<uint32_t> visited;
  EXPECT_TRUE(rules.visit_rules(Packet{}, [&](uint32_t index) { return visited.emplace_back(index) == 1; }));
  EXPECT_THAT(visited, testing::ElementsAre(0, 1));
  EXPECT_FALSE(rules.has_block_rules());
}

TEST(PrefixMap, FindsTheLongestPrefix) {
  EXPECT_TRUE(rc::check([](uint64_t seed) {
    SpecGenerator generator(seed);
    std::vector<Prefix> prefixes(*rc::gen::inRange(1, 1000));
    for (Prefix& prefix : prefixes) prefix = generator.draw_prefix();
    sort_unique(prefixes);
    std::vector<PrefixMap::Item> items;
    items.reserve(prefixes.size());
    for (const Prefix& prefix : prefixes) items.push_back({prefix, prefix.length + 1U});
    const PrefixMap map(items, [](uint32_t /*outer_value*/, uint32_t label) { return label; });
    for (const Prefix& near : prefixes) {
      const Address address = generator.draw_boundary(near);
      uint32_t expected = 0;
      for (const auto& [prefix, label] : items) expected = std::max(expected, prefix.contains(address) ? label : 0);
      RC_ASSERT(map.find(address) == expected);
      const Ipv4Range range = map.find_ipv4_range(address);
      RC_ASSERT(range.contains(address) == address.is_ipv4());
      for (const Prefix& other : prefixes) {
        const Address neighbour = generator.draw_boundary(other);
        if (range.contains(neighbour)) RC_ASSERT(map.find(neighbour) == expected);
      }
      RC_ASSERT(map.contains(address) == (expected != 0));
    }
  }));
}

void compare_policies(const Spec& spec, const Policy& expected, const CompiledPolicy& actual, Transport transport,
                      uint16_t port) {
  RC_ASSERT(actual.limits == &spec.limits.at(expected.limits_name));
  std::vector<Service> covering;
  std::ranges::copy_if(expected.services, std::back_inserter(covering), [&](const Service& service) {
    return service.transport == transport && service.ports.contains(port);
  });
  std::ranges::stable_sort(covering, {},
                           [](const Service& service) { return service.ports.last - service.ports.first; });
  const Service service = covering.empty() ? Service{} : covering.front();
  const CompiledService& compiled = actual.find_service(transport, port);
  RC_ASSERT(compiled.is_open == !covering.empty());
  RC_ASSERT(compiled.profile->name == service.profile_name);
  const TimeoutClass default_class =
      transport == Transport::kTcp ? TimeoutClass::kTcp : compiled.profile->timeout_class;
  RC_ASSERT(compiled.timeout_class == service.timeout_class.value_or(default_class));
}

TEST(ServerMap, GivesEachServiceOfASharedAddressItsLimitsAndAStableId) {
  const Address address = parse_address("10.0.0.7");
  const auto make_key = [&](Transport transport, uint16_t port) { return SessionKey{{}, address, 1, port, transport}; };
  Spec spec{.protected_prefixes = {{parse_prefix("10.0.0.0/24")}},
            .servers = {{address, "first", Policy{.services = {{Transport::kUdp, {2000, 2009}}}}}}};
  spec.limits["large"].flows_per_second = 5000;
  normalize_spec(spec);
  const RuleSet before(spec);
  spec.servers.insert(
      spec.servers.begin(),
      {address, "second", Policy{"large", {{Transport::kTcp, {2000, 2009}}, {Transport::kUdp, {1000, 1000}}}}});
  const RuleSet after(spec, &before);

  const ServiceRef first = after.find_service(make_key(Transport::kUdp, 2009));
  EXPECT_EQ(first.id, before.find_service(make_key(Transport::kUdp, 2000)).id);
  EXPECT_EQ(first.service->flow_rate, 1000);
  const ServiceRef second = after.find_service(make_key(Transport::kUdp, 1000));
  EXPECT_EQ(second.service->flow_rate, 5000);
  const ServiceRef closed = after.find_service(make_key(Transport::kUdp, 1001));
  EXPECT_FALSE(closed.service->is_open);
  EXPECT_EQ((std::set{first.id, second.id, closed.id, after.find_service(make_key(Transport::kTcp, 2000)).id}).size(),
            4);
}

TEST(ServerMap, FindsModePolicyAndService) {
  EXPECT_TRUE(rc::check([](uint64_t seed) {
    SpecGenerator generator(seed);
    const RuleSet rules(generator.draw_spec(0));
    const Spec& spec = rules.get_spec();
    for (int attempt = 0; attempt < 200; ++attempt) {
      const Address address =
          generator.draw_boundary(spec.protected_prefixes[attempt % spec.protected_prefixes.size()].prefix);
      const ProtectedPrefix* longest = nullptr;
      for (const ProtectedPrefix& entry : spec.protected_prefixes)
        longest = entry.prefix.contains(address) ? &entry : longest;
      RC_ASSERT(rules.is_protected(address) == (longest != nullptr));
      if (longest == nullptr) continue;
      RC_ASSERT(rules.find_prefix(address)->mode == longest->mode);
      const auto listed = std::ranges::find(spec.servers, address, &Server::address);
      const ServerRef server = rules.find_server(address);
      RC_ASSERT(server.index < kServerIndexLimit);
      compare_policies(spec, listed == spec.servers.end() ? longest->policy : Policy(listed->policy), *server.policy,
                       generator.draw_below(2) == 0 ? Transport::kTcp : Transport::kUdp,
                       generator.draw_value(UINT16_MAX));
    }
  }));
}

TEST(ServerMap, GivesEachAddressItsOwnStableIndex) {
  const std::string prefixes = R"(version = 1
    protected = [{prefix = "10.0.0.0/8"}, {prefix = "192.0.2.0/24"}, {prefix = "192.0.2.128/25"}, {prefix = "2001:db8::/32"}]
  )";
  const RuleSet before(parse_rules(prefixes, "test"));
  const RuleSet after(parse_rules(prefixes + R"(server = [{address = "192.0.2.7", services = []},
    {address = "10.1.1.1", services = []}, {address = "2001:db8::1", services = []}])",
                                  "test"));
  std::set<uint32_t> indexes{after.find_server(parse_address("10.1.1.1")).index,
                             after.find_server(parse_address("2001:db8::1")).index};
  for (uint32_t host = 0; host < 256; ++host) {
    const Address address = Address::from_ipv4(0xc000'0200 + host);
    EXPECT_EQ(after.find_server(address).index, before.find_server(address).index);
    indexes.insert(after.find_server(address).index);
    indexes.insert(after.find_server(Address::from_ipv4(0x0a00'0000 + host)).index);
  }
  EXPECT_EQ(indexes.size(), 2 + 2 * 256);
}

TEST(ServerMap, KeepsIndexesWhenOtherServersAndPrefixesComeAndGo) {
  const RuleSet before(parse_rules(R"(version = 1
    protected = [{prefix = "198.51.100.0/25"}, {prefix = "192.0.2.0/24"}, {prefix = "2001:db8::/32"}]
    server = [{address = "2001:db8::1", services = []}, {address = "2001:db8::2", services = []},
              {address = "2001:db8::3", services = []}])",
                                   "test"));
  const RuleSet after(parse_rules(R"(version = 2
    protected = [{prefix = "203.0.113.0/26"}, {prefix = "192.0.2.0/24"}, {prefix = "2001:db8::/32"}]
    server = [{address = "2001:db8::2", services = []}, {address = "2001:db8::3", services = []},
              {address = "2001:db8::4", services = []}, {address = "2001:db8::5", services = []}])",
                                  "test"),
                      &before);
  std::set<uint32_t> indexes;
  for (const char* text : {"192.0.2.0", "192.0.2.255", "2001:db8::2", "2001:db8::3", "2001:db8::99"}) {
    const uint32_t index = after.find_server(parse_address(text)).index;
    EXPECT_EQ(index, before.find_server(parse_address(text)).index) << text;
    indexes.insert(index);
  }
  for (const char* text : {"203.0.113.0", "203.0.113.63", "2001:db8::4", "2001:db8::5"}) {
    EXPECT_TRUE(indexes.insert(after.find_server(parse_address(text)).index).second) << text;
  }
}

TEST(ServerMap, RenumbersPrefixesWhenGapsLeaveNoRoom) {
  const RuleSet before(parse_rules("version = 1\nprotected = [{prefix = '10.0.0.0/13'}]", "test"));
  const RuleSet after(parse_rules("version = 2\nprotected = [{prefix = '10.8.0.0/13'}]", "test"), &before);
  EXPECT_EQ(after.find_server(parse_address("10.15.255.255")).index, ServerMap::kDirectIndexCountMax - 1);
}

TEST(ServerMap, ReusesGapsAndMovesOnlyThePrefixesThatLeaveALargerOneNoRoom) {
  const auto compile_prefixes = [](const std::vector<std::string>& prefixes, const RuleSet* previous) {
    std::string text = "version = 1\n";
    for (const std::string& prefix : prefixes) text += "[[protected]]\nprefix = '" + prefix + "'\n";
    return RuleSet(parse_rules(text, "test"), previous);
  };
  const auto get_index = [](const RuleSet& rules, const char* address) {
    return rules.find_server(parse_address(address)).index;
  };
  const RuleSet first = compile_prefixes({"192.0.2.0/24", "10.0.0.0/14"}, nullptr);
  const RuleSet swapped = compile_prefixes({"192.0.2.0/24", "10.4.0.0/14", "203.0.113.1/32"}, &first);
  EXPECT_EQ(get_index(swapped, "192.0.2.0"), get_index(first, "192.0.2.0"));

  // Each half of the indexes has a small prefix, so a /14 finds no gap.
  const RuleSet fragmented = compile_prefixes({"192.0.2.0/24", "203.0.113.1/32"}, &first);
  const RuleSet last = compile_prefixes({"192.0.2.0/24", "10.4.0.0/14", "203.0.113.1/32"}, &fragmented);
  EXPECT_EQ(get_index(last, "192.0.2.0"), get_index(first, "192.0.2.0"));
  EXPECT_LT(get_index(last, "10.7.255.255"), get_index(last, "192.0.2.0"));
  EXPECT_GT(get_index(last, "203.0.113.1"), get_index(last, "192.0.2.255"));
}

}  // namespace
}  // namespace seawall::rules
