#include "rules/formats/parser.h"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include "base/file.h"
#include "rules/formats/formatter.h"
#include "rules/formats/prefix_list.h"
#include "rules/lookup/rule_set.h"

namespace seawall::rules {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// `text` starts on line 4.
Spec parse_after_header(const std::string& text) {
  return parse_rules("version = 3\n[[protected]]\nprefix = '192.0.2.0/24'\n" + text, "rules.toml");
}

TEST(LoadRules, ReadsAFileAsLargeAsTheBackupOfTheMostServers) {
  const FileDescriptor file(memfd_create("rules", MFD_CLOEXEC));
  const std::string comment = std::string(size_t{1} << 20, '#') + '\n';
  for (int count = 0; count < 135; ++count) write_all(file, comment, "rules");
  write_all(file, std::string("version = 3\n[[protected]]\nprefix = '192.0.2.0/24'\n"), "rules");
  EXPECT_EQ(load_rules(fmt::format("/proc/self/fd/{}", file.get())).version, 3);
}

TEST(Parser, KeepsTheWeakQuotaWithinTheLimitOnWeakTraffic) {
  struct Case {
    const char* limits;
    uint32_t expected_quota;
    uint32_t expected_packet_limit;
    uint32_t expected_guaranteed_packet_rate;
  };
  for (const Case& test_case : {
           Case{"[limits.a]", 1000, 200'000, 200},
           Case{"limits.a.max_weak_sessions = 10", 10, 200'000, 1000},
           Case{"limits.a.max_weak_sessions = 500", 500, 200'000, 400},
           Case{"limits.a.max_weak_sessions = 1_000_000", 1'000'000, 200'000'000, 200},
           Case{"limits.default.max_weak_sessions = 5000\n[limits.a]", 5000, 1'000'000, 200},
           Case{"limits.default.weak_packets_per_second = 4000\nlimits.a.max_weak_sessions = 100", 20, 4000, 200},
           Case{"limits.a.weak_bytes_per_second = 1_250_000", 10, 200'000, 1000},
           Case{"limits.a = { weak_packets_per_second = 4000, session_packets_per_second = 50 }", 80, 4000, 50},
           Case{"limits.a = { weak_packets_per_second = 4000, session_cap = 'off' }", 1000, 4000, 200},
       }) {
    SCOPED_TRACE(test_case.limits);
    const Spec spec = parse_rules(
        std::string("version = 1\nprotected = [{ prefix = '192.0.2.0/24' }]\n") + test_case.limits, "rules.toml");
    const ServerLimits& limits = spec.limits.at("a");
    EXPECT_EQ(limits.max_weak_sessions, test_case.expected_quota);
    EXPECT_EQ(limits.weak_packets_per_second, test_case.expected_packet_limit);
    EXPECT_EQ(limits.get_guaranteed_rate().packets_per_second, test_case.expected_guaranteed_packet_rate);
  }
}

TEST(Parser, ReadsEveryCondition) {
  const Spec spec = parse_after_header(R"(
    [lists.peers]
    prefixes = "2001:DB8::/32"
    [[rule]]
    action = "Rate-Limit"
    packets_per_second = 1_000
    per = "filter"
    source = ["@peers", "198.51.100.7"]
    destination = "192.0.2.0/25"
    protocol = ["TCP", 47]
    source_port = [53, "10 - 20", "15-30"]
    destination_port = "*"
    tcp_flags = "SYN, !ack"
    length = "40-60"
    ttl = 1
    fragment = "first"
    payload = "ff 'A' ?? 80/c0"
    payload_offset = 2)");
  const Match expected{{{parse_prefix("198.51.100.7/32")}, {"peers"}},
                       {{parse_prefix("192.0.2.0/25")}},
                       {{6, 6}, {47, 47}},
                       {{10, 30}, {53, 53}},
                       {{0, 65535}},
                       {0x02, 0x12},
                       {{40, 60}},
                       {{1, 1}},
                       FragmentMatch::kFirst,
                       2,
                       {{0xff, 0xff}, {'A', 0xff}, {0, 0}, {0x80, 0xc0}}};
  EXPECT_THAT(spec.rules,
              ElementsAre(Rule{"rule-1", Action::kRateLimit, RateLimit{1000, RateScope::kFilter}, expected}));
}

TEST(Parser, NamedLimitsInheritFromTheDefault) {
  const Spec spec = parse_after_header(
      "[limits.a]\nmax_sessions = 5\n[limits.default]\nflows_per_second = 7\n[timeouts]\nlong = '1h'");
  EXPECT_EQ(spec.limits.at("a"), (ServerLimits{.flows_per_second = 7, .max_sessions = 5}));
  EXPECT_EQ(spec.limits.at("default"), (ServerLimits{.flows_per_second = 7}));
  EXPECT_EQ(spec.timeouts[static_cast<size_t>(TimeoutClass::kLong)], 1h);
}

TEST(Parser, CopiesOnlyTheShippedProfilesInUse) {
  const Spec spec = parse_after_header("services = 'udp/27015:source'");
  EXPECT_THAT(spec.profiles, ElementsAre(testing::Key("generic"), testing::Key("source")));
}

TEST(Parser, DeniesByDefault) {
  const RuleSet rules(parse_after_header(""));
  const Address server = parse_address("192.0.2.1");
  EXPECT_EQ(rules.find_prefix(server)->mode, Mode::kEnforce);
  EXPECT_FALSE(rules.find_server(server).policy->find_service(Transport::kUdp, 27015).is_open);
}

TEST(Parser, InitialRulesAdmitTcpAndUdpWithinABudget) {
  const std::array prefixes{parse_prefix("192.0.2.0/24"), parse_prefix("2001:db8::/48"), parse_prefix("192.0.2.0/24")};
  const RuleSet rules(parse_rules(format_initial_rules(prefixes, Mode::kObserve), "rules.toml"));
  for (const Prefix& prefix : prefixes) {
    EXPECT_EQ(rules.find_prefix(prefix.address)->mode, Mode::kObserve);
    const CompiledPolicy& policy = *rules.find_server(prefix.address).policy;
    EXPECT_TRUE(policy.find_service(Transport::kTcp, 1).is_open);
    EXPECT_TRUE(policy.find_service(Transport::kUdp, 65535).is_open);
    EXPECT_EQ(*policy.limits, ServerLimits{});
  }
}

TEST(Parser, RefusesMistakesWithTheirLine) {
  const std::string server = "[[server]]\naddress = '192.0.2.1'\n";
  const std::string rule = "[[rule]]\naction = 'deny'\n";
  const std::vector<std::tuple<std::string, int, std::string>> cases{
      {"mode = 'enforced'", 4, R"(did you mean "enforce")"},
      {"[[protected]]\nprefix = '192.0.2.1/24'", 5, "host bits"},
      {"[[protected]]\nprefix = '192.0.2.0/24'", 5, "line 3 already"},
      {"[timeouts]\nupd = '1s'", 5, R"(did you mean "udp")"},
      {"[timeouts]\nudp = '25h'", 5, "from 1s to 24h"},
      {"[limits]\nflows_per_second = 5", 5, "[limits.default]"},
      {"[limits.default]\nadmitted_percent = 101", 5, "from 0 to 100"},
      {"[limits.'a b']", 4, "not a valid name"},
      {"[lists.a]\nfiles = 'a.txt'", 5, "reads no list files"},
      {"[[servers]]\naddress = '192.0.2.1'", 4, R"(did you mean "server")"},
      {"[[server]]\naddress = '192.0.3.1'\nservices = []", 5, "outside every protected prefix"},
      {server, 4, R"("services" is missing)"},
      {server + "services = []\n" + server + "services = []", 8, "line 5 already"},
      {server + "services = [\n'udp/1',\n'udp/70000']", 8, "from 0 to 65535"},
      {server + "services = 27015", 6, "not a service"},
      {server + "services = 'udp/2-1'", 6, "descending"},
      {server + "services = 'udp/1:sorce'", 6, R"(did you mean "source")"},
      {server + "services = 'udp/1@lng'", 6, R"(did you mean "long")"},
      {server + "services = ['udp/1', 'udp/1:source']", 4, "same ports"},
      {server + "services = []\nlimits = 'big'", 7, "expected one of: default"},
      {server + "name = \"a\\nb\"", 6, "control character"},
      {rule + "source_ports = 53", 6, R"(did you mean "source_port")"},
      {rule + "source = []", 6, "the list is empty"},
      {rule + "source = '@peers'", 6, "no [lists.NAME] table"},
      {rule + "protocol = 'icmp'\nsource_port = 1", 4, "only TCP and UDP have ports"},
      {rule + "protocol = 'udp'\ntcp_flags = 'syn'", 4, "only TCP has flags"},
      {rule + "fragment = 'later'\nsource_port = 1", 4, "later fragment"},
      {rule + "tcp_flags = 'syn !syn'", 6, "named twice"},
      {rule + "payload = 10", 6, "expected a string"},
      {rule + "payload = ''", 6, "0 bytes"},
      {rule + "payload_offset = 1", 4, "needs a payload"},
      {rule + "packets_per_second = 1\nper = 'site'", 4, "only the actions"},
      {rule + "name = 'a'\n" + rule + "name = 'a'", 9, "line 6 already"},
      {"[[rule]]\naction = 'rate_limit'", 4, "needs packets_per_second"},
      {"[[rule]]\naction = 'rate_limit'\npackets_per_second = 1", 4, R"(per = "site")"},
      {"[[rule]]\naction = 'block'", 4, "drops every session"},
  };
  for (const auto& entry : cases) {
    const auto location = HasSubstr(fmt::format("rules.toml:{}: ", std::get<1>(entry)));
    EXPECT_THAT([&] { parse_after_header(std::get<0>(entry)); },
                ThrowsMessage<Error>(AllOf(location, HasSubstr(std::get<2>(entry)))))
        << std::get<0>(entry);
  }
}

TEST(PrefixList, ReadsPublishedLists) {
  EXPECT_THAT(
      parse_prefix_list("; title\n192.0.2.0/24 ; SBL1\n\n\t198.51.100.1  # host\n::FFFF:0:0/96\n2001:db8::/32",
                        "a.txt"),
      ElementsAre(parse_prefix("192.0.2.0/24"), parse_prefix("198.51.100.1/32"), parse_prefix("2001:db8::/32")));
}

TEST(PrefixList, RefusesAnEmptyFileUnlessItHasAComment) {
  EXPECT_THROW(parse_prefix_list("\n", "a.txt"), Error);
  EXPECT_THAT(parse_prefix_list("# None today.\n", "a.txt"), testing::IsEmpty());
}

TEST(PrefixList, NamesTheBadLine) {
  EXPECT_THAT([] { parse_prefix_list("192.0.2.0/24\n\n192.0.2.300\n", "a.txt"); },
              ThrowsMessage<Error>(HasSubstr(R"(a.txt:3: "192.0.2.300")")));
}

constexpr const char* kMinimalRules = "version = 1\nprotected = [{prefix = '192.0.2.0/24'}]\n";

TEST(Parser, RefusesAnIntegerAsBytes) {
  for (const char* text :
       {"profiles.game.verdicts = [{prefix = 0x21}]", "rule = [{action = 'deny', payload = 0x21}]"}) {
    EXPECT_THAT([&] { parse_rules(kMinimalRules + std::string(text), "a.toml"); },
                ThrowsMessage<Error>(AllOf(HasSubstr("a.toml:3:"), HasSubstr("expected a string"))));
  }
}

TEST(Formatter, KeepsTheWeakQuotaAdjustable) {
  Spec spec = parse_rules(kMinimalRules, "a.toml");
  const Spec extended = parse_rules(format_rules(spec) + "[limits.large]\nmax_weak_sessions = 5000", "a.toml");
  EXPECT_EQ(extended.limits.at("large").max_weak_sessions, 5000);
  EXPECT_EQ(parse_rules(format_rules(extended), "a.toml"), extended);

  spec.limits.at(kDefaultLimitsName).max_weak_sessions = 5000;  // As an earlier release stored it.
  EXPECT_EQ(parse_rules(format_rules(spec), "a.toml").limits.at(kDefaultLimitsName).max_weak_sessions, 5000);
}

TEST(Formatter, NamesALineThatIsACommentOfAnotherSyntax) {
  EXPECT_THAT([] { parse_prefix_list("// exported today\n192.0.2.1\n", "list"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("// exported today")));
}

}  // namespace
}  // namespace seawall::rules
