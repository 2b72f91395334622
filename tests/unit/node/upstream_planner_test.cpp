#include <gmock/gmock.h>

#include <random>

#include "node/upstream/planner.h"
#include "rules/changes/overrides.h"
#include "rules/formats/parser.h"

namespace seawall::upstream {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr const char* kRules = R"(version = 1
[[protected]]
prefix = "198.51.100.0/24"
services = ["udp/27015", "tcp/25565"]
diversion = "on_demand"
[[protected]]
prefix = "198.51.100.128/25"
services = ["udp/27015"]
blackhole = true
[[protected]]
prefix = "2001:db8::/48"
services = ["udp/27015"]
[[protected]]
prefix = "192.0.2.0/24"
mode = "observe"
)";
constexpr const char* kServer = "198.51.100.10";
constexpr WallTime kMinute = 60'000;

class PlannerTest : public testing::Test {
 protected:
  /// Runs `step` on a planner, and keeps its set.
  void run_step(const std::function<void(Planner&)>& step) {
    const rules::RuleSet rules(rules::parse_rules(rule_text, "rules"));
    const SessionSources sources{[&](auto /*prefixes*/, const auto& visit) { std::ranges::for_each(sessions, visit); },
                                 [&](auto /*matches*/) { return fragment_senders; }};
    Planner planner(config, rules, set, sources, now);
    step(planner);
    set = planner.get_set();
    obstacles = planner.get_obstacles();
  }

  /// Adds 500 samples from random sources. A port of 0 is random too.
  void add_flood(const char* destination, uint16_t source_port, uint16_t port, uint16_t length,
                 uint8_t protocol = kProtocolUdp) {
    const Prefix target = parse_prefix(destination);
    const auto draw_port = [&](uint16_t fixed) { return fixed != 0 ? fixed : static_cast<uint16_t>(random()); };
    for (size_t index = 0; index < 500; ++index) {
      const Address source = target.address.is_ipv4() ? Address::from_ipv4(random()) : Address{random(), random()};
      const Address address{target.address.high, target.address.low | (random() & target.get_last_address().low)};
      traffic.samples.push_back(
          {source, address, draw_port(source_port), draw_port(port), length, protocol, false, 2e6});
    }
    traffic.bits_per_second += 1e9;
    targets.push_back({target, "attack"});
  }

  /// Adds a flood, and returns its samples.
  std::span<FloodSample> add_portless_flood(const char* destination, uint8_t protocol, uint16_t length,
                                            bool is_later_fragment = false) {
    add_flood(destination, 0, 0, length, protocol);
    const auto samples = std::span(traffic.samples).last(500);
    for (FloodSample& sample : samples) {
      sample.source_port = sample.destination_port = 0;
      sample.is_later_fragment = is_later_fragment;
    }
    return samples;
  }

  /// Removes the traffic that the rules match, as a provider does.
  void apply_rules() {
    for (const Announcement& rule : set.list_active(Kind::kFlowSpec, now)) {
      traffic.bits_per_second -=
          2e6 * std::erase_if(traffic.samples, std::bind_front(&FlowMatch::matches_sample, rule.match));
    }
  }

  void add_session(const char* remote, uint16_t remote_port, const char* server, uint16_t port) {
    sessions.push_back({parse_address(remote), parse_address(server), remote_port, port});
  }

  void escalate() {
    run_step([&](Planner& planner) {
      for (const Announcement& rule : planner.propose_flow_rules(traffic, targets)) planner.start_automatically(rule);
    });
  }

  void announce(Kind kind, const json& match, WallTime duration = kMinute) {
    run_step([&](Planner& planner) { planner.start_manually({.kind = kind, .match = match}, duration); });
  }

  void expect_refusal(Kind kind, const json& match, const std::string& reason) {
    EXPECT_THAT([&] { announce(kind, match); }, ThrowsMessage<Error>(HasSubstr(reason)));
  }

  void divert_targets() {
    run_step([&](Planner& planner) { undiverted_count = planner.update_diversions(targets); });
  }

  std::vector<std::string> list_texts(Kind kind = Kind::kFlowSpec) const {
    std::vector<std::string> texts;
    for (const Announcement& entry : set.list_active(kind, now)) texts.push_back(to_string(entry.match));
    std::ranges::sort(texts);
    return texts;
  }

  double compute_limited_share() const {
    const auto rules = set.list_active(Kind::kFlowSpec, now);
    const auto is_limited = [&](const FloodSample& sample) {
      return std::ranges::any_of(rules, [&](const Announcement& rule) { return rule.match.matches_sample(sample); });
    };
    return static_cast<double>(std::ranges::count_if(traffic.samples, is_limited)) / traffic.samples.size();
  }

  void expect_no_session_limited() const {
    for (const Announcement& rule : set.list_active(Kind::kFlowSpec, now)) {
      for (const SessionKey& key : sessions) {
        const FloodSample packet{key.remote, key.server, key.remote_port, key.server_port, 1500, kProtocolUdp};
        EXPECT_FALSE(rule.match.matches_sample(packet)) << to_string(rule) << " and " << to_string(key);
      }
    }
  }

  UpstreamConfig config{.uplinks = {{"transit", 1e9}}};
  std::string rule_text = kRules;
  std::vector<SessionKey> sessions;
  std::vector<SessionKey> fragment_senders;
  SiteTraffic traffic;
  std::vector<attacks::AttackedTarget> targets;
  AnnouncementSet set;
  std::vector<std::string> obstacles;
  size_t undiverted_count = 0;
  WallTime now = 1'800'000'000'000;
  std::mt19937_64 random{1};
};

TEST_F(PlannerTest, ReflectionRulesSpareOrdinaryRepliesByTheirLength) {
  add_flood(kServer, 123, 0, 468);
  add_flood(kServer, 53, 0, 1500);
  add_flood("2001:db8::7", 11211, 27015, 1400);
  escalate();
  apply_rules();
  escalate();
  EXPECT_THAT(list_texts(), ElementsAre("udp to 198.51.100.10/32 source-port 123 port 0-27014,27016-65535 length 200+",
                                        "udp to 198.51.100.10/32 source-port 53 port 0-27014,27016-65535 length 1281+",
                                        "udp to 2001:db8::7/128 source-port 11211"));
}

TEST_F(PlannerTest, RuleMatchesNoFuturePlayerUnlessTheUplinkStaysSaturatedWithoutIt) {
  add_flood(kServer, 1900, 0, 400);
  add_flood(kServer, 1900, 27015, 400);
  add_session("203.0.113.7", 1900, kServer, 27015);
  const std::vector<SessionKey> future_sessions = std::exchange(sessions, {});
  escalate();
  escalate();  // The provider has not yet applied the rule.
  sessions = future_sessions;
  expect_no_session_limited();
  EXPECT_NEAR(compute_limited_share(), 0.5, 0.01);
  apply_rules();
  escalate();
  expect_no_session_limited();
  EXPECT_GT(compute_limited_share(), 0.9);
}

TEST_F(PlannerTest, ManyPlayersAtASparedServicePreventNoRule) {
  add_flood(kServer, 0, 9000, 1400);
  for (uint16_t port = 10'000; port < 20'000; ++port) add_session("203.0.113.7", port, kServer, 27015);
  escalate();
  EXPECT_GT(compute_limited_share(), 0.99);
  expect_no_session_limited();
}

TEST_F(PlannerTest, IcmpRulesSpareErrorsOfAPossibleLength) {
  add_portless_flood(kServer, kProtocolIcmp, 1500);
  add_portless_flood(kServer, kProtocolIcmp, 1500, true);
  add_portless_flood("2001:db8::7", kProtocolIcmpv6, 1000);
  for (const auto& [server, length] : {std::pair{kServer, 576}, {"198.51.100.11", 1400}}) {
    for (FloodSample& sample : add_portless_flood(server, kProtocolIcmp, length)) sample.is_icmp_error = true;
  }
  escalate();
  EXPECT_THAT(list_texts(),
              ElementsAre("icmp fragments to 198.51.100.10/32", "icmp to 198.51.100.10/32 except errors",
                          "icmp to 198.51.100.11/32 length 1281+", "icmpv6 to 2001:db8::7/128 except errors"));
  EXPECT_DOUBLE_EQ(compute_limited_share(), 0.8);
}

TEST_F(PlannerTest, FragmentRuleIsALastResortAndSparesTheSessionsThatSendFragments) {
  add_flood(kServer, 53, 0, 1500);
  add_portless_flood(kServer, kProtocolUdp, 1500, true);
  add_session("203.0.113.7", 40000, kServer, 27015);
  add_session("100.64.0.1", 40000, kServer, 27015);
  const auto is_fragment_limited = [&](const SessionKey& key) {
    return std::ranges::any_of(set.list_active(Kind::kFlowSpec, now), [&](const Announcement& rule) {
      return rule.match.matches_sample({key.remote, key.server, 0, 0, 1500, kProtocolUdp, true});
    });
  };
  escalate();
  EXPECT_THAT(list_texts(), ElementsAre(HasSubstr("source-port 53")));
  apply_rules();
  fragment_senders = {sessions[0]};
  escalate();
  EXPECT_GT(compute_limited_share(), 0.9);
  EXPECT_FALSE(is_fragment_limited(sessions[0]));
  EXPECT_TRUE(is_fragment_limited(sessions[1]));
  fragment_senders = sessions;
  run_step([&](Planner& planner) { planner.narrow_flow_rules(traffic.samples); });
  EXPECT_GT(compute_limited_share(), 0.9);
  EXPECT_FALSE(is_fragment_limited(sessions[1]));
}

TEST_F(PlannerTest, BlackholeWithFlowSpecLastsWithoutALapseWhileItsProbeSeesTheFlood) {
  config.uses_flowspec = true;
  add_flood("198.51.100.200", 0, 27015, 1400);
  run_step([&](Planner& planner) { planner.start_blackholes(traffic, targets, 10'000); });
  size_t probe_count = 0;
  for (const WallTime end = now + 20 * kMinute; now < end; now += 1000) {
    ASSERT_TRUE(set.list_all().at(0).is_active(now));
    if (!set.list_all().at(0).is_probing(now)) continue;
    ++probe_count;
    run_step([&](Planner& planner) { planner.renew_flow_rules(std::span(traffic.samples).first(1)); });
  }
  EXPECT_EQ(probe_count, 4);
  now += 5 * kMinute;
  EXPECT_THAT(list_texts(Kind::kBlackhole), IsEmpty());
}

TEST_F(PlannerTest, AddressWithAFifthOfTheLoadIsATargetIfItIsUndivertedOrHasARule) {
  for (const char* destination : {kServer, "198.51.100.11", "198.51.100.200", "198.51.100.64/26"})
    add_portless_flood(destination, kProtocolUdp, 1500, true);
  announce(Kind::kDiversion, {{"destination", "198.51.100.11"}});
  run_step([&](Planner& planner) { targets = planner.find_heavy_targets(traffic, {set, now, 0}); });
  EXPECT_THAT(targets, ElementsAre(testing::Field(&attacks::AttackedTarget::prefix, parse_prefix(kServer))));
  announce(Kind::kFlowSpec, {{"destination", "198.51.100.200"}, {"protocol", "udp"}, {"source_ports", {53}}});
  run_step([&](Planner& planner) { EXPECT_EQ(planner.find_heavy_targets(traffic, {set, now, 0}).size(), 2); });
}

TEST_F(PlannerTest, BlockForEveryServerDivertsWhereItMatchesASession) {
  rule_text += "[[rule]]\nname = 'cheater'\naction = 'block'\nsource = '203.0.113.7'\n";
  config.diversion_count_max = 4;
  add_session("203.0.113.8", 40000, "198.51.100.9", 27015);
  for (const char* server : {kServer, "198.51.100.11", "198.51.100.12", "198.51.100.200"})
    add_session("203.0.113.7", 40000, server, 27015);
  for (const WallTime end = now + 10 * kMinute; now < end; now += 10'000) run_step(&Planner::divert_blocked_sessions);
  EXPECT_THAT(list_texts(Kind::kDiversion), ElementsAre("to 198.51.100.10/32", "to 198.51.100.11/32"));
  EXPECT_EQ(set.list_all().at(0).start_time, now - 10 * kMinute);
  EXPECT_THAT(obstacles, ElementsAre(HasSubstr("198.51.100.12/32 for the block cheater would exceed half")));
}

TEST_F(PlannerTest, BlockForEveryServerDivertsWhateverItsConditionsOnPackets) {
  rule_text += "[[rule]]\naction = 'block'\nsource = '203.0.113.7'\nprotocol = 'udp'\nlength = '500-1500'\n";
  rule_text += "[[rule]]\naction = 'block'\nsource = '203.0.113.8'\nprotocol = 'tcp'\n";
  add_session("203.0.113.7", 40000, kServer, 27015);
  add_session("203.0.113.8", 40000, "198.51.100.11", 27015);
  run_step(&Planner::divert_blocked_sessions);
  EXPECT_THAT(list_texts(Kind::kDiversion), ElementsAre("to 198.51.100.10/32"));
}

TEST_F(PlannerTest, BlockTakesOverAManualDiversionAtItsEnd) {
  rule_text += "[[rule]]\nname = 'cheater'\naction = 'block'\nsource = '203.0.113.7'\n";
  add_session("203.0.113.7", 40000, kServer, 27015);
  announce(Kind::kDiversion, {{"destination", kServer}});
  now += kMinute - kHandoverTime + 1;
  run_step(&Planner::divert_blocked_sessions);
  now += kMinute;
  EXPECT_THAT(set.list_active(Kind::kDiversion, now),
              ElementsAre(testing::Field(&Announcement::block_name, "cheater")));
}

TEST_F(PlannerTest, WithdrawalEndsThePartsOfANarrowedRuleAndNoOtherRule) {
  announce(Kind::kFlowSpec, {{"destination", kServer}, {"protocol", "udp"}, {"source_ports", {123}}});
  const std::string id = set.list_all().at(0).get_id();
  for (const uint16_t port : {20'000, 30'000}) {
    add_session("203.0.113.7", 123, kServer, port);
    run_step([](Planner& planner) { planner.narrow_flow_rules({}); });
  }
  ASSERT_FALSE(list_texts().empty());
  announce(Kind::kFlowSpec, {{"destination", "198.51.100.11"}, {"protocol", "udp"}, {"source_ports", {123}}});
  for (const Announcement& entry : std::exchange(set, {}).list_all()) set.merge_announcement(json(entry));
  run_step([&](Planner& planner) { planner.withdraw_manually(id, kMinute); });
  EXPECT_THAT(list_texts(), ElementsAre(HasSubstr("198.51.100.11")));
}

TEST(DiversionRoutes, ContainNoLongerProtectedPrefixAndEqualNoRouteOfTheInternet) {
  const rules::Spec spec =
      rules::parse_rules(std::string(kRules) + "[[protected]]\nprefix = '198.51.100.32/27'\n", "rules");
  const auto list_routes = [&](const char* destination) {
    std::vector<std::string> texts;
    for (const Prefix& prefix : list_diversion_routes(parse_prefix(destination), spec))
      texts.push_back(to_string(prefix));
    return texts;
  };
  EXPECT_THAT(list_routes("198.51.100.0/24"),
              ElementsAre("198.51.100.0/27", "198.51.100.32/27", "198.51.100.64/26", "198.51.100.128/25"));
  EXPECT_THAT(list_routes(kServer), ElementsAre("198.51.100.10/32"));
  EXPECT_THAT(list_routes("2001:db8::/48"), ElementsAre("2001:db8::/49", "2001:db8:0:8000::/49"));
  EXPECT_EQ(list_routes("10.0.0.0/17").size(), 256);
  EXPECT_EQ(list_routes("10.0.0.0/16").size(), 2);
}

TEST(RuleDiversions, CoverTheOnDemandDestinationsOfRulesThatDropAndNotesNameTheOtherRules) {
  const auto parse_spec = [](const std::string& rule_list) {
    return rules::parse_rules("rule = [" + rule_list + "]\n" + kRules, "rules");
  };
  const auto list_prefixes = [](const rules::Spec& spec) {
    std::vector<std::string> texts;
    const RuleDiversions diversions(spec);
    for (const RuleDiversions::Entry& entry : diversions.get_entries()) texts.push_back(to_string(entry.prefix));
    return texts;
  };
  const rules::Spec spec = parse_spec(R"(
      {action = 'block', source = '203.0.113.7', destination = ['198.51.100.10', '198.51.100.200', '198.51.100.17']},
      {action = 'deny', destination = '198.51.100.16/28'}, {action = 'allow', destination = '198.51.100.40'},
      {name = 'everywhere', action = 'deny', source_port = 19})");
  EXPECT_THAT(list_prefixes(spec), ElementsAre("198.51.100.10/32", "198.51.100.16/28"));
  const RuleDiversions diversions(spec);
  EXPECT_TRUE(diversions.contains(parse_address("198.51.100.31")));
  EXPECT_FALSE(diversions.contains(parse_address("198.51.100.11")));
  EXPECT_THAT(list_prefixes(parse_spec("{action = 'deny', destination = '198.51.0.0/16'}")),
              ElementsAre("198.51.100.0/24"));
  std::vector<std::string> notes;
  rules::append_undiverted_notes(spec, spec.rules, notes);
  EXPECT_THAT(notes, ElementsAre(testing::EndsWith("while it is undiverted: everywhere")));
}

TEST_F(PlannerTest, CarpetFloodGetsOneRuleForItsPrefix) {
  add_flood("198.51.100.0/25", 1900, 0, 400);
  escalate();
  EXPECT_THAT(list_texts(), ElementsAre("udp to 198.51.100.0/24 source-port 1900 port 0-27014,27016-65535"));
}

TEST_F(PlannerTest, RandomPortFloodSparesServicesSessionsAndLookUps) {
  add_flood(kServer, 0, 0, 1400);
  add_session("203.0.113.7", 443, kServer, 50000);
  escalate();
  EXPECT_THAT(list_texts(),
              ElementsAre("udp to 198.51.100.10/32 source-port 0-52,54-122,124-65535 port 0-27014,27016-32767",
                          "udp to 198.51.100.10/32 source-port 0-52,54-122,124-65535 port 32768-49999,50001-65535"));
}

TEST_F(PlannerTest, FloodThatLooksLikePlayersOrIsNoAttackGetsNoRule) {
  add_flood(kServer, 0, 27015, 1400);
  add_flood(kServer, 0, 25565, 60, kProtocolTcp);
  add_flood(kServer, 123, 40000, 76);
  add_flood("192.0.2.1", 19, 0, 1400);
  add_flood("198.51.100.11", 19, 0, 1400);
  targets.pop_back();
  escalate();
  EXPECT_THAT(list_texts(), IsEmpty());
  EXPECT_THAT(obstacles, ElementsAre(HasSubstr("192.0.2.1/32 is not wholly in enforce mode")));
}

TEST_F(PlannerTest, SessionAtTheFloodedPortIsSparedByItsSource) {
  for (const auto& [remote, server] : {std::pair{"203.0.113.7", kServer}, {"2001:db8:c::7", "2001:db8::7"}}) {
    add_flood(server, 123, 27015, 468);
    add_session(remote, 123, server, 27015);
  }
  escalate();
  EXPECT_GT(compute_limited_share(), 0.9);
  expect_no_session_limited();
}

TEST_F(PlannerTest, AllowRulesAreSpared) {
  rule_text += "[[rule]]\nname = 'tunnel'\naction = 'allow'\nprotocol = 'gre'\n";
  add_flood(kServer, 0, 0, 1400, kProtocolGre);
  escalate();
  EXPECT_THAT(list_texts(), IsEmpty());
  EXPECT_THAT(obstacles, ElementsAre(HasSubstr("would limit the traffic of the allow rule tunnel")));
}

TEST_F(PlannerTest, LaterSessionOrServiceNarrowsARule) {
  add_flood(kServer, 123, 0, 468);
  add_flood("198.51.100.11", 0, 9000, 1400);
  escalate();
  add_session("203.0.113.7", 123, kServer, 40000);
  rule_text += "[[server]]\naddress = '198.51.100.11'\nservices = ['udp/27015', 'udp/100']\n";
  EXPECT_THAT(list_texts(), testing::Contains(HasSubstr("source-port 123 port 0-27014,27016-65535")));
  run_step([&](Planner& planner) { planner.narrow_flow_rules(traffic.samples); });
  expect_no_session_limited();
  EXPECT_GT(compute_limited_share(), 0.98);
  EXPECT_THAT(list_texts(), testing::Contains(HasSubstr("port 0-99,101-27014,27016-32767")));
}

TEST_F(PlannerTest, DiscardingRuleIsNarrowedWithoutSamples) {
  add_flood(kServer, 123, 0, 468);
  add_flood(kServer, 123, 27015, 468);
  add_portless_flood("198.51.100.11", kProtocolUdp, 1500, true);
  announce(Kind::kFlowSpec, {{"destination", kServer}, {"protocol", "udp"}, {"source_ports", {123}}});
  add_session("203.0.113.7", 123, kServer, 27015);
  run_step([](Planner& planner) { planner.narrow_flow_rules({}); });
  expect_no_session_limited();
  EXPECT_NEAR(compute_limited_share(), 2.0 / 3, 0.01);
  EXPECT_EQ(list_texts().size(), config.flowspec_count_max / 2);

  set = {};
  announce(Kind::kFlowSpec, {{"destination", "198.51.100.11"}, {"protocol", "udp"}, {"fragment", true}});
  fragment_senders = {{parse_address("203.0.113.7"), parse_address("198.51.100.11"), 40000, 27015}};
  run_step([](Planner& planner) { planner.narrow_flow_rules({}); });
  EXPECT_NEAR(compute_limited_share(), 1.0 / 3, 0.01);
  for (const Announcement& rule : set.list_active(Kind::kFlowSpec, now))
    EXPECT_FALSE(rule.match.matches_session(fragment_senders[0]));
}

TEST_F(PlannerTest, OlderRulesEndNoAnnouncementButSessionsStillDo) {
  const std::string older_rules = rule_text;
  rule_text.replace(0, rule_text.find('\n'), "version = 2");
  rule_text += "[[protected]]\nprefix = '198.51.100.8/29'\nservices = ['tcp/1']\nblackhole = true\n";
  announce(Kind::kBlackhole, {{"destination", kServer}});
  announce(Kind::kFlowSpec, {{"destination", kServer}, {"protocol", "udp"}});
  for (const Announcement& entry : std::exchange(set, {}).list_all()) set.merge_announcement(json(entry));
  rule_text = older_rules;
  const auto check_announcements = [](Planner& planner) {
    planner.end_prohibited();
    planner.narrow_flow_rules({});
  };
  run_step(check_announcements);
  EXPECT_EQ(list_texts(Kind::kBlackhole).size(), 1);
  EXPECT_THAT(list_texts(), ElementsAre("udp to 198.51.100.10/32"));
  add_session("203.0.113.7", 123, kServer, 40000);
  run_step(check_announcements);
  expect_no_session_limited();
}

TEST_F(PlannerTest, NoRuleHasMoreOperatorsThanRoutersAccept) {
  rule_text += "[[server]]\naddress = '198.51.100.10'\nservices = ['udp/100', 'udp/9000', 'udp/20000', 'udp/40000']\n";
  add_flood(kServer, 123, 0, 468);
  escalate();
  EXPECT_THAT(list_texts(),
              ElementsAre(HasSubstr("port 0-99,101-8999 "), HasSubstr("port 9001-19999,20001-39999,40001-65535 ")));
  expect_refusal(Kind::kFlowSpec,
                 {{"destination", kServer}, {"protocol", "udp"}, {"destination_ports", {"1-2", "4-5", "7-8"}}},
                 "announce several rules");
}

TEST_F(PlannerTest, NoRuleMatchesAnyOfManyRandomSessions) {
  for (size_t round = 0; round < 20; ++round) {
    add_flood(round % 2 == 0 ? kServer : "198.51.100.0/25", round % 3 == 0 ? 0 : 389, round % 5 == 0 ? 27015 : 0, 1400);
    for (size_t index = 0; index < 5; ++index) {
      const FloodSample& sample = traffic.samples[random() % traffic.samples.size()];
      sessions.push_back({sample.source, sample.destination, sample.source_port, sample.destination_port});
    }
    run_step([&](Planner& planner) { planner.narrow_flow_rules(traffic.samples); });
    escalate();
    expect_no_session_limited();
    EXPECT_LE(list_texts().size(), config.flowspec_count_max);
  }
  EXPECT_THAT(list_texts(), testing::Not(IsEmpty()));
}

TEST_F(PlannerTest, RuleLastsWhileItsRateArrivesAndForOneHoldMore) {
  add_flood(kServer, 123, 0, 468);
  escalate();
  const Announcement rule = set.list_all().at(0);
  divert_targets();
  traffic.samples.resize(1);
  traffic.samples[0].bits_per_second = rule.bits_per_second;
  const auto run_for = [&](WallTime duration, std::span<const FloodSample> samples) {
    for (const WallTime end = now + duration; now < end; now += 1000)
      run_step([&](Planner& planner) { planner.renew_flow_rules(samples); });
  };
  run_for(10 * kMinute, traffic.samples);
  run_for(kMinute * 8 / 10, {});
  ASSERT_EQ(list_texts().size(), 1);
  EXPECT_EQ(set.find_announcement(rule.get_id())->start_time, rule.start_time);
  EXPECT_EQ(list_texts(Kind::kDiversion).size(), 1);
  run_for(kMinute * 2 / 10, {});
  EXPECT_THAT(list_texts(), IsEmpty());
}

TEST_F(PlannerTest, HoldDoublesIfTheFloodReturnsAtOnce) {
  add_flood(kServer, 123, 0, 468);
  for (const WallTime expected_minutes : {1, 2, 4, 8, 16, 32, 60, 60}) {
    escalate();
    EXPECT_EQ(set.list_all().at(0).end_time - now, expected_minutes * kMinute);
    now = set.list_all().at(0).end_time + 2000;
  }
}

TEST_F(PlannerTest, BlackholeNeedsLastingSaturationAndTheOptInOfItsPrefix) {
  add_flood(kServer, 0, 27015, 1400);
  add_flood("198.51.100.200", 0, 27015, 1400);
  const auto saturate_for = [&](WallTime duration) {
    run_step([&](Planner& planner) { planner.start_blackholes(traffic, targets, duration); });
    return list_texts(Kind::kBlackhole);
  };
  EXPECT_THAT(saturate_for(9000), IsEmpty());
  EXPECT_THAT(saturate_for(10'000), ElementsAre("to 198.51.100.200/32"));
  now = set.list_all().at(0).end_time + 1000;
  EXPECT_THAT(saturate_for(1000), ElementsAre("to 198.51.100.200/32"));
  rule_text.erase(rule_text.find("blackhole = true"), 16);
  run_step(&Planner::end_prohibited);
  EXPECT_THAT(list_texts(Kind::kBlackhole), IsEmpty());
}

TEST_F(PlannerTest, CommandsAreChecked) {
  add_session("203.0.113.7", 123, kServer, 27015);
  fragment_senders = sessions;
  expect_refusal(Kind::kBlackhole, {{"destination", kServer}}, "lacks `blackhole = true`");
  expect_refusal(Kind::kBlackhole, {{"destination", "198.51.100.128/26"}}, "for one address");
  expect_refusal(Kind::kDiversion, {{"destination", "198.51.100.0/23"}}, "not within a protected prefix");
  expect_refusal(Kind::kFlowSpec, {{"destination", "198.51.100.11"}}, "would limit the service");
  expect_refusal(Kind::kFlowSpec, {{"destination", "198.51.100.11"}, {"source", "0.0.0.0/1"}},
                 "would limit the service");
  expect_refusal(Kind::kFlowSpec, {{"destination", kServer}, {"protocol", "udp"}, {"source_ports", {123}}},
                 "would limit the session udp 203.0.113.7:123");
  expect_refusal(Kind::kFlowSpec, {{"destination", kServer}, {"protocol", "udp"}, {"fragment", true}}, "the session");
  expect_refusal(Kind::kFlowSpec, {{"destination", kServer}, {"source_ports", {123}}}, "needs the protocol");
  expect_refusal(Kind::kFlowSpec, {{"destination", kServer}, {"sorce", "10.0.0.0/8"}}, "no key \"sorce\"");
  config.flowspec_count_max = 1;
  for (int repeat = 0; repeat < 2; ++repeat)
    announce(Kind::kFlowSpec, {{"destination", kServer}, {"source", "198.18.0.0/15"}});
  expect_refusal(Kind::kFlowSpec, {{"destination", kServer}, {"protocol", "gre"}}, "max_flowspec_rules");
}

TEST_F(PlannerTest, OnlyAttackedAddressesOfOnDemandPrefixesAreDivertedUpToTheLimit) {
  config.diversion_count_max = 2;
  for (const char* address : {kServer, kServer, "198.51.100.200", "198.51.100.11", "198.51.100.12"})
    targets.push_back({parse_prefix(address), "attack"});
  divert_targets();
  EXPECT_THAT(list_texts(Kind::kDiversion), ElementsAre("to 198.51.100.10/32", "to 198.51.100.11/32"));
  EXPECT_EQ(undiverted_count, 1);
}

TEST_F(PlannerTest, AttackedAddressStaysDivertedWhenAManualOrWiderDiversionEnds) {
  announce(Kind::kDiversion, {{"destination", "198.51.100.0/28"}});
  announce(Kind::kDiversion, {{"destination", "198.51.100.20"}});
  targets = {{parse_prefix(kServer), "first"}, {parse_prefix("198.51.100.20"), "second"}};
  for (const WallTime end = now + 10 * kMinute; now < end; now += 1000) {
    const DivertedAddresses diverted(set, now, 0);
    for (const attacks::AttackedTarget& target : targets) ASSERT_TRUE(diverted.contains(target.prefix.address));
    divert_targets();
  }
  EXPECT_THAT(list_texts(Kind::kDiversion), ElementsAre("to 198.51.100.10/32", "to 198.51.100.20/32"));
}

TEST_F(PlannerTest, WithdrawalOutranksALaterRenewalAndSuspendsThePolicy) {
  targets = {{parse_prefix(kServer), "attack"}};
  divert_targets();
  const AnnouncementSet original = set;
  run_step([&](Planner& planner) { planner.withdraw_manually(set.list_all().at(0).get_id(), 10 * kMinute); });
  const Announcement withdrawn = json(std::exchange(set, original).list_all().at(0));
  now += kMinute;
  divert_targets();
  const Announcement renewed = set.list_all().at(0);
  for (const Announcement& copy : {withdrawn, renewed}) set.merge_announcement(copy);
  divert_targets();
  EXPECT_THAT(list_texts(Kind::kDiversion), IsEmpty());
  EXPECT_EQ(undiverted_count, 1);
  now += 10 * kMinute;
  divert_targets();
  EXPECT_EQ(list_texts(Kind::kDiversion).size(), 1);
}

TEST(UplinkLoad, FloodMayTakeTheSmallestUplinkOfItsSite) {
  const TrafficBySite traffic{{"east", {5e9, {{.bits_per_second = 1e9}}}}, {"west", {5e9, {{.bits_per_second = 1e9}}}}};
  const auto loads = compute_uplink_loads({{"a", 9e9, "east"}, {"b", 1e9, "east"}, {"c", 1e10, "west"}}, traffic);
  ASSERT_EQ(loads.size(), 2);
  EXPECT_EQ(loads[0].names, "a+b");
  EXPECT_DOUBLE_EQ(loads[0].percent_min, 50);
  EXPECT_DOUBLE_EQ(loads[0].percent_max, 140);
  EXPECT_DOUBLE_EQ(loads[1].percent_max, 50);
}

TEST(BitRate, AcceptsCommonSpellingsAndRefusesAmbiguousOnes) {
  for (const char* text : {"2.5 Gbit/s", " 2500Mbps ", "2.5G", "2500000 KBIT"}) EXPECT_EQ(parse_bit_rate(text), 2.5e9);
  for (const char* text : {"", "10", "10 GB/s", "10 GBps", "-1G", "nan G", "infG", "1,5G", "G"})
    EXPECT_THROW(parse_bit_rate(text), Error) << text;
}

}  // namespace
}  // namespace seawall::upstream
