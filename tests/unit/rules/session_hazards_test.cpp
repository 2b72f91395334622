#include <gmock/gmock.h>

#include "rules/changes/hazards.h"
#include "rules/formats/parser.h"

namespace seawall::rules {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// Returns the hazards of a change for 100 sessions with each of 192.0.2.1 and 192.0.2.2.
std::vector<std::string> check_change(const std::string& old_text, const std::string& new_text) {
  const std::string header = "version = 1\nprotected = [{prefix = '192.0.2.0/24', services = 'udp/*'}]\n";
  const RuleSet old_rules(parse_rules(header + old_text, "old"));
  const RuleSet new_rules(parse_rules(header + new_text, "new"));
  if (!can_have_session_hazards(old_rules.get_spec(), new_rules.get_spec())) return {};
  std::vector<StoredSession> sessions;
  for (const char* server : {"192.0.2.1", "192.0.2.2"}) {
    for (uint16_t port = 5000; port < 5100; ++port) {
      sessions.push_back({{{parse_address("198.51.100.7"), parse_address(server), port, 27015, Transport::kUdp},
                           {.proof = ProofLevel::kStrong}}});
    }
  }
  Impact impact;
  ImpactAnalyzer(old_rules, new_rules).add_sessions(sessions, impact);
  return find_session_hazards(old_rules.get_spec(), new_rules.get_spec(), impact);
}

TEST(SessionHazardsTest, ReorderedRulesCanClosePorts) {
  const std::string allow = "{action = 'allow', destination_port = 27015}";
  const std::string deny = "{action = 'deny', destination_port = '27000-27999'}";
  const std::string allow_first = "rule = [" + allow + ", " + deny + "]";
  const std::string deny_first = "rule = [" + deny + ", " + allow + "]";
  EXPECT_THAT(check_change(allow_first, deny_first), ElementsAre(HasSubstr("200 of the 200")));
  EXPECT_THAT(check_change(deny_first, allow_first), IsEmpty());
}

TEST(SessionHazardsTest, ReservingEveryPacketForAdmittedFlowsClosesThePorts) {
  EXPECT_THAT(check_change("", "limits.default.admitted_percent = 100"), ElementsAre(HasSubstr("200 of the 200")));
}

TEST(HazardsTest, IncludeTheRatesOfOneSource) {
  const auto make_spec = [](const std::string& text) {
    return parse_rules("version = 1\nprotected = [{prefix = '192.0.2.0/24'}]\n" + text, "test");
  };
  const Spec spec = make_spec("limits.default.source_flows_per_minute = 15000");
  EXPECT_THAT(find_hazards(spec, make_spec("limits.default.source_flows_per_minute = 1")),
              ElementsAre(HasSubstr("from 15000 to 1")));
  EXPECT_THAT(find_hazards(spec, make_spec("")), IsEmpty());
  EXPECT_THAT(find_hazards(spec, make_spec("rule = [{action = 'rate_limit', packets_per_second = 1, per = 'source'}]")),
              ElementsAre(HasSubstr("nearly all TCP and UDP")));
}

TEST(HazardsTest, CompareANewSourceRateWithThatOfTheProfiles) {
  const auto find_rate_hazards = [](const std::string& service, int rate) {
    const std::string text = "version = 1\nprotected = [{prefix = '192.0.2.0/24', services = '" + service +
                             "'}]\nprofiles.own = {exchange = true, source_flows_per_minute = 70}\n";
    return find_hazards(parse_rules(text, "old"),
                        parse_rules(text + "limits.default.source_flows_per_minute = " + std::to_string(rate), "new"));
  };
  EXPECT_THAT(find_rate_hazards("udp/1", 1), ElementsAre(HasSubstr("from 15000 to 1")));
  EXPECT_THAT(find_rate_hazards("udp/1:own", 1), ElementsAre(HasSubstr("from 70 to 1")));
  EXPECT_THAT(find_rate_hazards("udp/1:own", 60), IsEmpty());
}

TEST(SessionHazardsTest, EnforcingOneServerExemptsOnlyItsOwnClosedPorts) {
  const std::string observed = "modes = {'192.0.2.1' = 'observe'}\n";
  const std::string first_closed = "server = [{address = '192.0.2.1', services = []}]";
  const std::string both_closed =
      "server = [{address = '192.0.2.1', services = []}, {address = '192.0.2.2', services = []}]";
  EXPECT_THAT(check_change(observed + first_closed, first_closed), IsEmpty());
  EXPECT_THAT(check_change(observed + first_closed, both_closed),
              ElementsAre(testing::AllOf(HasSubstr("100 of the 200"), HasSubstr("192.0.2.2:27015"))));
}

}  // namespace
}  // namespace seawall::rules
