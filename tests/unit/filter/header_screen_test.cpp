#include <fmt/format.h>

#include <random>

#include "packet/parser.h"
#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

constexpr std::array<uint16_t, 5> kPorts{0, 53, 123, kGamePort, UINT16_MAX};
constexpr std::array kSources{"198.51.100.1", "192.0.2.9", "203.0.113.77", "2600::1", "2400::5", "2001:db8::7"};
constexpr std::array kDestinations{"203.0.113.10", "203.0.113.11", "203.0.113.70", "203.0.113.90",
                                   "100.64.0.1",   "2001:db8::1",  "2001:db8::2",  "2001:db9::1"};
constexpr std::array kPayloads{"", "a", "ab", "bb", "abcd", "xbcd", "abxd"};

constexpr std::string_view kPrefixes = R"(
[[protected]]
prefix = "203.0.113.64/28"
mode = "observe"
[[protected]]
prefix = "203.0.113.80/28"
mode = "bypass"
[[protected]]
prefix = "2001:db8::/48"
)";

class RandomCases {
 public:
  explicit RandomCases(uint32_t seed) : random_(seed) {}

  /// Most rules of a large set have many conditions, so that packets reach the later ones.
  std::string make_rules(size_t rule_count, bool has_source_limits) {
    std::string text(kPrefixes);
    for (size_t index = 0; index < rule_count; ++index) {
      const auto add_line = [&](std::string_view line, uint32_t period) {
        const bool is_added = random_() % (rule_count > 10 ? period / 2 + 1 : period) == 0;
        if (is_added) text += fmt::format("{}\n", line);
        return is_added;
      };
      const bool is_source_limit = has_source_limits && random_() % 2 == 0;
      text += fmt::format(
          "[[rule]]\nname = 'rule-{}'\naction = '{}'\n", index,
          is_source_limit ? "rate_limit" : draw(std::array{"deny", "deny", "deny", "allow", "count", "block"}));
      // A rate that refuses every packet, or none.
      if (is_source_limit)
        text += fmt::format("per = 'source'\npackets_per_second = {}\n", draw(std::array{0, 100'000, 100'000}));
      if (add_line("protocol = 'tcp'", 4)) {
        add_line("tcp_flags = 'syn'", 2);
      } else {
        text += draw(std::array{"protocol = 'udp'\n", "protocol = ['tcp', 'udp']\n"});
      }
      if (!add_line(fmt::format("source_port = {}", draw(kPorts)), 2)) {
        text += fmt::format("destination_port = {}\n", draw(kPorts));
      }
      if (!add_line(fmt::format("source = '{}'", draw(kSources)), 4)) {
        add_line(fmt::format("destination = '{}'", draw(std::array{"203.0.113.10", "2001:db8::1"})), 4);
      }
      add_line("length = '30-41'", 10);
      add_line("ttl = '1-10'", 10);
      if (add_line(fmt::format("payload = \"'{}'\"", draw(std::array{"a", "b", "bc"})), 4)) {
        text += fmt::format("payload_offset = {}\n", random_() % 3);
      }
    }
    return text;
  }

  PacketSpec make_packet() {
    PacketSpec spec{parse_address(draw(kSources)),
                    parse_address(draw(kDestinations)),
                    draw(std::array{kProtocolTcp, kProtocolUdp}),
                    draw(kPorts),
                    draw(kPorts),
                    draw(std::array{kTcpSyn, kTcpAck})};
    spec.payload = to_byte_view(draw(kPayloads));
    spec.ttl = draw(std::array<uint8_t, 2>{5, 64});
    return spec.source.is_ipv4() == spec.destination.is_ipv4() ? spec : make_packet();
  }

 private:
  template <typename T, size_t Size>
  T draw(const std::array<T, Size>& values) {
    return values[random_() % Size];
  }

  std::mt19937 random_;
};

/// Returns the verdict by the rule set's matchers alone, or nothing if admission or an exemption decides.
std::optional<Verdict> match_packet(const rules::RuleSet& rules, const Packet& packet, bool has_session,
                                    std::map<std::string, uint64_t>& match_counts) {
  const rules::CompiledPrefix* prefix = rules.find_prefix(packet.destination);
  if (!has_session && prefix == nullptr) return Verdict{Reason::kNotProtected};
  if (!has_session && prefix->mode == rules::Mode::kBypass) return Verdict{Reason::kBypassMode};
  if (const auto index = rules.find_block_rule(packet)) {
    ++match_counts[rules.get_rules()[*index].name];
    return apply_mode({Reason::kBlockRule, false, static_cast<uint16_t>(*index)}, prefix);
  }
  if (has_session) return Verdict{};
  std::optional<Verdict> verdict;
  rules.visit_rules(packet, [&](uint32_t index) {
    const rules::Rule& rule = rules.get_rules()[index];
    ++match_counts[rule.name];
    if (rule.action == rules::Action::kCount) return false;
    if (rule.rate_limit && rule.rate_limit->packets_per_second != 0) return false;
    Reason reason = rule.action == rules::Action::kDeny ? Reason::kDenyRule : Reason::kAllowRule;
    if (rule.rate_limit) reason = Reason::kRateLimit;
    verdict = apply_mode({reason, false, static_cast<uint16_t>(index)}, prefix);
    return true;
  });
  return verdict;
}

TEST(HeaderScreen, ChangesNoVerdictAndNoRuleCount) {
  for (uint32_t seed = 0; seed < 240; ++seed) {
    RandomCases cases(seed);
    TestFilter test(cases.make_rules(std::array{1, 3, 8, 70}[seed % 4], /*has_source_limits=*/seed >= 120), 64);
    const rules::RuleSet& rules = *test.context.rules;
    for (int count = 0; count < 200; ++count) test.add_session(cases.make_packet());
    std::map<std::string, uint64_t> expected_counts;
    for (const rules::Rule& rule : rules.get_rules()) expected_counts[rule.name] = 0;
    for (int round = 0; round < 8; ++round) {
      std::vector<Bytes> datagrams;
      while (datagrams.size() < 200) {
        const PacketSpec spec = cases.make_packet();
        if (rules.is_protected(spec.source)) continue;
        Bytes& datagram = datagrams.emplace_back(build_datagram(spec));
        if (datagrams.size() % 8 == 0) datagram.insert(datagram.begin() + kDatagramIpOffset - 2, {0x81, 0, 0, 1});
      }
      const std::vector<ByteView> views(datagrams.begin(), datagrams.end());
      const auto verdicts = test.filter.classify_batch(views, test.context);
      for (size_t index = 0; index < datagrams.size(); ++index) {
        const Packet packet = test.filter.get_packet(index);
        const auto expected =
            match_packet(rules, packet, test.table.find(make_inbound_key(packet)).has_value(), expected_counts);
        ASSERT_EQ(verdicts[index].rule_index, expected.value_or(Verdict{}).rule_index) << "seed " << seed;
        ASSERT_TRUE(expected ? verdicts[index] == *expected : verdicts[index].reason != Reason::kEstablished)
            << "seed " << seed << ": " << get_text(verdicts[index].reason).name;
      }
    }
    std::map<std::string, uint64_t> counts;
    test.filter.get_rule_counters().add_to(counts);
    ASSERT_EQ(counts, expected_counts) << "seed " << seed;
  }
}

constexpr std::string_view kReflectionRule = "[[rule]]\naction = 'deny'\nprotocol = 'udp'\nsource_port = 123\n";

TEST(HeaderScreen, LeavesAForgedSourceItsReasonAndASessionItsPackets) {
  TestFilter test(fmt::format("{}{}", kPrefixes, kReflectionRule));
  for (const auto& [player, forged, server] : {std::tuple{kSources[0], kSources[2], kDestinations[0]},
                                               std::tuple{kSources[3], kSources[5], kDestinations[5]}}) {
    const PacketSpec packet = make_udp(parse_address(player), 123, parse_address(server));
    EXPECT_EQ(test.get_reason(packet), Reason::kDenyRule);
    EXPECT_EQ(test.get_reason(make_udp(parse_address(forged), 123, parse_address(server))), Reason::kForgedSource);
    test.add_session(packet);
    EXPECT_EQ(test.get_reason(packet), Reason::kEstablished);
  }
}

}  // namespace
}  // namespace seawall::filter
