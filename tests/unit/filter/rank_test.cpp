#include "bench/join_simulation.h"
#include "rules/formats/formatter.h"
#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

constexpr const char* kSmallBudget = "[limits.default]\nflows_per_second = 37";
constexpr const char* kFirstPackets = "first_packets = [{prefix = \"'game'\"}]";
const Address kOtherServer = parse_address("203.0.113.11");

/// Returns rules in which kServer has a profile with `profile_keys`.
std::string make_profile_rules(const std::string& profile_keys) {
  return "[[server]]\naddress = '203.0.113.10'\nservices = ['udp/27015:game', 'tcp/27015']\n"
         "[profiles.game]\nexchange = true\n" +
         profile_keys;
}

/// Returns a packet that does not match kFirstPackets.
PacketSpec make_data_packet(const Address& source) {
  PacketSpec packet = make_udp(source, 1024);
  packet.payload = to_byte_view("data");
  return packet;
}

TEST(Rank, GoesToATimelyRetryOnly) {
  for (const auto& [delay, expected] :
       {std::pair{100ms, Reason::kFlowBudget}, std::pair{250ms, Reason::kAdmittedRetry},
        std::pair{10'000ms, Reason::kAdmittedRetry}, std::pair{10'500ms, Reason::kFlowBudget}}) {
    TestFilter test(kSmallBudget, 1 << 18);
    test.flood_udp(1s);
    EXPECT_EQ(test.get_reason(make_udp(kPlayer, 1)), Reason::kFlowBudget);
    test.flood_udp(delay);
    EXPECT_EQ(test.get_reason(make_udp(kPlayer, 1)), expected) << delay.count();
  }
}

TEST(Rank, GoesToARebindingPlayerAtOnceEvenIfTheFloodRetries) {
  for (const auto& [proof, expected] : {std::pair{ProofLevel::kWeak, Reason::kAdmittedKnownAddress},
                                        std::pair{ProofLevel::kStrong, Reason::kAdmittedVerified}}) {
    TestFilter test;
    test.add_session(make_udp(kPlayer, 5000), proof);
    test.flood_with_retries(2s);
    EXPECT_EQ(test.get_reason(make_udp(kPlayer, 5001)), expected);
    EXPECT_EQ(test.get_reason(make_udp(kPlayer, 5001)), Reason::kProvisional);
  }
}

TEST(Rank, GoesToARebindingPlayersSecondPacketUnderExtremeLoad) {
  TestFilter test(kSmallBudget);
  test.add_session(make_udp(kPlayer, 5000), ProofLevel::kWeak);
  test.send_traffic(10'000'000, 500us, [](uint32_t number) { return make_udp(make_spoofed_address(number), 1024); });
  EXPECT_EQ(test.get_reason(make_udp(kPlayer, 5001)), Reason::kFlowBudget);
  EXPECT_EQ(test.get_reason(make_udp(kPlayer, 5001)), Reason::kAdmittedKnownAddress);
}

TEST(Rank, GoesToARetryFromAnAddressWithAStrongSessionAtAnyServer) {
  for (const ProofLevel proof : {ProofLevel::kWeak, ProofLevel::kStrong}) {
    TestFilter test(kSmallBudget);
    test.add_session(make_udp(kPlayer, 5000, kOtherServer), proof);
    test.flood_with_retries(2s);
    EXPECT_EQ(test.get_reason(make_udp(kPlayer, 5001)), Reason::kFlowBudget);
    test.flood_with_retries(500ms);
    EXPECT_EQ(test.get_reason(make_udp(kPlayer, 5001)),
              proof == ProofLevel::kStrong ? Reason::kAdmittedKnownAddress : Reason::kFlowBudget);
  }
}

TEST(RefusalCache, ChangesNeitherTheBudgetNorTheVerdictsOfOtherPackets) {
  TestFilter test(make_profile_rules("first_packets = [{prefix = \"'game'\"}]"), 1 << 20);
  const auto flood = [&](Duration duration, uint16_t source_port) {
    return test.send_traffic(1'000'000, duration,
                             [&](uint32_t number) { return make_udp(make_spoofed_address(number), source_port); });
  };
  EXPECT_GT(flood(200ms, 123)[Reason::kInvalidFirstPacket], 199'000);
  EXPECT_EQ(test.get_reason(make_udp(kPlayer, 1)), Reason::kAdmitted);
  flood(200ms, 1024);
  EXPECT_EQ(test.get_reason(make_udp(kPlayer, 2)), Reason::kFlowBudget);
  EXPECT_NEAR(flood(500ms, 1024)[Reason::kAdmitted], 500, 5);
  EXPECT_EQ(test.get_reason(make_udp(kPlayer, 1)), Reason::kProvisional);
  EXPECT_EQ(test.get_reason(make_udp(kPlayer, 2)), Reason::kAdmittedRetry);
  test.push_rules("[[server]]\naddress = '203.0.113.10'\nservices = []");
  EXPECT_EQ(test.get_reason(make_udp(kPlayer, 3)), Reason::kClosedPort);
}

TEST(Rank, KeepsASixteenthOfTheBudgetBelowABetterOne) {
  TestFilter test;
  test.flood_with_retries(2s);
  auto counts = test.flood_with_retries(4s);
  EXPECT_NEAR(counts[Reason::kAdmitted], 250, 3);
  EXPECT_NEAR(counts[Reason::kAdmittedRetry], 3750, 5);
}

TEST(Allowance, IsFourAttemptsAndOnePerMinuteAndIsChargedOnlyUnderContention) {
  TestFilter test(kSmallBudget);
  test.add_session(make_udp(kPlayer, 1));
  uint16_t port = 30'000;
  const auto count_verified = [&] {
    int count = 0;
    for (int attempt = 0; attempt < 8; ++attempt) {
      test.flood_udp(100ms);
      count += test.get_reason(make_udp(kPlayer, ++port)) == Reason::kAdmittedVerified ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(test.send_traffic(20, 1s, [&](uint32_t) { return make_udp(kPlayer, ++port); })[Reason::kAdmitted], 20);
  EXPECT_EQ(count_verified(), 4);
  test.context.now += 61s;
  EXPECT_EQ(count_verified(), 1);
}

TEST(Allowance, IsOneForAnIpv6Site) {
  TestFilter test("[[protected]]\nprefix = '2001:db8:2::/48'\nservices = 'udp/27015'");
  const auto make_packet = [](uint32_t number) {
    const uint64_t subnet = (number / 2 + number % 2 * 5000) % 65536;
    return make_udp({0x2001'0db8'0001'0000 + subnet, 1}, 1024, parse_address("2001:db8:2::1"));
  };
  auto counts = test.send_traffic(20'000, 3s, make_packet);
  EXPECT_EQ(counts[Reason::kAdmittedRetry], 4);
  EXPECT_GT(counts[Reason::kSourceAllowance], 40'000);
}

TEST(Allowance, ExcessAtAQuietPortGoesBeforeAReflectionFlood) {
  for (const uint32_t filter_count : {1, 3, 16}) {
    TestFilter test("[[server]]\naddress = '203.0.113.10'\nservices = ['udp/*']");
    test.context.filters_in_use = filter_count;
    test.add_session(make_udp(kPlayer, 7002), ProofLevel::kWeak);
    const auto make_flood_packet = [](uint32_t number) {
      return number % 2 == 0 ? make_udp(make_spoofed_address(number), 1024)
                             : make_udp(make_spoofed_address(number), 53, kServer, 32768 + number % 20'000);
    };
    test.send_traffic(6000, 2s, make_flood_packet);
    int refused_count = 0;
    for (uint16_t port = 40'000; port < 40'040; ++port) {
      test.send_traffic(6000, 530ms, make_flood_packet);
      refused_count += test.is_forwarded(make_udp(kPlayer, 7002, kServer, port)) ? 0 : 1;
    }
    EXPECT_EQ(refused_count, 0) << filter_count;
  }
}

TEST(Allowance, ExcessAtAFloodedPortGoesBeforeAReflectionFlood) {
  for (const std::string service : {"udp/*", "udp/27015"}) {
    for (const uint32_t filter_count : {1, 3, 16}) {
      TestFilter test("[[server]]\naddress = '203.0.113.10'\nservices = '" + service + "'");
      test.context.filters_in_use = filter_count;
      test.add_session(make_udp(kPlayer, 7002), ProofLevel::kWeak);
      const auto make_flood_packet = [](uint32_t number) {
        return make_udp(make_spoofed_address(number), number % 2 == 0 ? 1024 : 53);
      };
      test.send_traffic(6000, 2s, make_flood_packet);
      int refused_count = 0;
      for (uint16_t port = 40'000; port < 40'040; ++port) {
        test.send_traffic(6000, 530ms, make_flood_packet);
        refused_count += test.is_forwarded(make_udp(kPlayer, port)) ? 0 : 1;
      }
      EXPECT_EQ(refused_count, 0) << service << " " << filter_count;
    }
  }
}

TEST(FirstPackets, FromAReflectorGetASixteenthWithoutContention) {
  TestFilter test(make_profile_rules(kFirstPackets));
  auto counts =
      test.send_traffic(800, 20s, [](uint32_t number) { return make_udp(make_spoofed_address(number), 123); });
  EXPECT_NEAR(counts[Reason::kAdmitted], 1270, 10);
  EXPECT_EQ(counts[Reason::kProvisional], 0);
  EXPECT_GT(counts[Reason::kInvalidFirstPacket], 9000);
  EXPECT_EQ(test.get_reason(make_udp(kPlayer, 2000)), Reason::kAdmitted);
  test.add_session(make_udp(kPlayer, 2000), ProofLevel::kWeak);
  EXPECT_EQ(test.send_traffic(1000, 30ms, [](uint32_t) { return make_udp(kPlayer, 123); })[Reason::kProvisional], 29);
}

TEST(FirstPackets, ThatAreInvalidGetASixteenthInAFlood) {
  TestFilter test(make_profile_rules(kFirstPackets));
  const auto make_packet = [](uint32_t number) { return make_data_packet(make_spoofed_address(number)); };
  test.send_traffic(2000, 1s, make_packet);
  auto counts = test.send_traffic(2000, 20s, make_packet);
  EXPECT_NEAR(counts[Reason::kAdmitted], 1250, 10);
  EXPECT_EQ(counts[Reason::kAdmitted] + counts[Reason::kInvalidFirstPacket], 40'000);
  EXPECT_EQ(test.get_reason(make_udp(kPlayer, 2000)), Reason::kAdmitted);
  test.add_session(make_udp(kPlayer, 2000), ProofLevel::kWeak);
  EXPECT_EQ(test.send_traffic(1000, 30ms, [](uint32_t) { return make_data_packet(kPlayer); })[Reason::kProvisional],
            29);
}

TEST(FirstPackets, GetASixteenthJustAboveTheThresholdAndRecoverBelowIt) {
  for (const auto& [rules, source_port, rate] :
       {std::tuple{make_profile_rules(kFirstPackets), uint16_t{1024}, 800},
        std::tuple{std::string("[[server]]\naddress = '203.0.113.10'\nservices = ['udp/*']"), uint16_t{123}, 1250}}) {
    TestFilter test(rules);
    uint32_t source_count = 0;
    const auto make_packet = [&](uint32_t) {
      PacketSpec packet = make_data_packet(make_spoofed_address(source_count++));
      packet.source_port = source_port;
      return packet;
    };
    test.send_traffic(rate, 2s, make_packet);
    auto counts = test.send_traffic(rate, 20s, make_packet);
    EXPECT_NEAR(counts[Reason::kAdmitted], 1250, 10);
    EXPECT_EQ(counts[Reason::kAdmitted] + counts[Reason::kInvalidFirstPacket], 20 * rate);
    test.send_traffic(rate / 2, 2s, make_packet);
    EXPECT_EQ(test.send_traffic(rate / 2, 2s, make_packet)[Reason::kAdmitted], rate);
  }
}

TEST(RunningFlows, WithoutASessionOrAHintLoseNoPacket) {
  for (const uint32_t filter_count : {1, 16}) {
    TestFilter test(make_profile_rules(kFirstPackets));
    test.context.filters_in_use = filter_count;
    const uint32_t flow_count = 400 / filter_count;
    auto counts = test.send_traffic(static_cast<int>(20 * flow_count), 40s, [flow_count](uint32_t number) {
      return make_data_packet(make_spoofed_address(number % flow_count));
    });
    EXPECT_EQ(counts[Reason::kAdmitted] + counts[Reason::kProvisional], 800 * flow_count);
  }
}

TEST(RunningFlows, LoseOnePacketEachBesideAFloodOfInvalidPackets) {
  TestFilter test(make_profile_rules(kFirstPackets));
  test.send_traffic(50'000, 2s, [](uint32_t number) { return make_data_packet(make_spoofed_address(1000 + number)); });
  auto counts = test.send_traffic(10'000, 200ms,
                                  [](uint32_t number) { return make_data_packet(make_spoofed_address(number % 200)); });
  EXPECT_EQ(counts[Reason::kAdmitted], 200);
  EXPECT_GE(counts[Reason::kProvisional], 1600);
}

TEST(Profile, GivesTheBudgetOfNewFlowsUnlessTheLimitsStateOne) {
  for (const auto& [limits, expected] :
       {std::pair{"", 10'000}, {"flows_per_second = 1000", 1000}, {"flows_per_second = 1001", 1000}}) {
    TestFilter test(make_profile_rules("flows_per_second = 10000\n[limits.default]\n") + limits);
    test.flood_udp(1s);
    EXPECT_NEAR(test.flood_udp(1s)[Reason::kAdmitted], expected, expected / 50.0) << limits;
    const rules::Spec& spec = test.context.rules->get_spec();
    EXPECT_TRUE(rules::parse_rules(rules::format_rules(spec), "shown.toml") == spec) << limits;
  }
}

TEST(Prerequisite, OfARetryAppliesWithoutContention) {
  TestFilter test(make_profile_rules("requires = 'retry'"));
  for (uint16_t port = 30'000; port < 30'010; ++port) {
    EXPECT_EQ(test.get_reason(make_udp(kPlayer, port)), Reason::kPrerequisite);
    test.context.now += 500ms;
    EXPECT_EQ(test.get_reason(make_udp(kPlayer, port)), Reason::kAdmitted);
  }
}

TEST(Prerequisite, OfATcpSessionIsNotMetByARetryOrAnotherSession) {
  TestFilter test(make_profile_rules("requires = 'tcp_session'"));
  test.add_session(make_udp(kPlayer, 2));
  test.add_session(make_tcp(kPlayer, 2, kTcpAck, kOtherServer));
  EXPECT_EQ(test.send_traffic(2, 2s, [](uint32_t) { return make_udp(kPlayer, 1); })[Reason::kPrerequisite], 4);
  EXPECT_EQ(test.get_reason(make_tcp(kPlayer, 2, kTcpSyn)), Reason::kAdmitted);
  test.add_session(make_tcp(kPlayer, 2, kTcpAck));
  EXPECT_EQ(test.get_reason(make_udp(kPlayer, 1)), Reason::kAdmitted);
}

TEST(Queries, OfABrowserThatRetriesPassWithTheirAnswerToTheServersChallenge) {
  TestFilter test("[limits.default]\nquery_packets_per_second = 370");
  const auto make_query = [](uint32_t number) {
    PacketSpec query = make_udp(make_spoofed_address(number), 1024);
    query.payload = to_byte_view("\xff\xff\xff\xffTSource Engine Query");
    return query;
  };
  const PacketSpec query = make_query(1'000'000);
  EXPECT_EQ(test.get_reason(make_query(2'000'000)), Reason::kQuery);
  test.send_traffic(50'000, 1s, make_query);
  EXPECT_EQ(test.get_reason(make_query(2'000'000)), Reason::kQuery);
  EXPECT_EQ(test.get_reason(query), Reason::kQueryBudget);
  for (const Duration delay : {1000ms, 30ms}) {
    test.send_traffic(50'000, delay, make_query);
    EXPECT_EQ(test.get_reason(query), Reason::kQuery);
  }
}

// The same code as build/admission_benchmark, with fewer clients and lower rates.
TEST(Joins, MeetTheirTargetsUnderEachKindOfFlood) {
  using bench::History;
  using bench::Request;
  const std::vector<std::tuple<const char*, double, bench::JoinConditions>> cases = {
      {"one source", 99, {.flood_rate = 3e3, .imitates_retries = true, .source_count = 1}},
      {"1,000 sources", 99, {.flood_rate = 3e4, .imitates_retries = true, .source_count = 1000}},
      {"pulses", 98, {.flood_rate = 1e4, .imitates_retries = true, .source_count = 1000, .pulse_share = 0.15}},
      {"100,000 sources", 95, {.imitates_retries = true, .source_count = 100'000}},
      {"another port", 99.9, {.flood_rate = 2e4, .source_count = 100'000, .flood_port = 7777}},
      {"random sources", 99, {.flood_rate = 5e4}},
      {"retrying SYNs", 99, {.flood_rate = 3e4, .request = Request::kSyn, .imitates_retries = true}},
      {"1,000,000 retrying SYNs", 99, {.request = Request::kSyn, .imitates_retries = true, .join_duration = 30}},
      {"known to the server",
       99,
       {.imitates_retries = true, .client_history = History::kWithServer, .join_duration = 30}},
      {"known to the site",
       99,
       {.flood_rate = 5e4, .imitates_retries = true, .client_history = History::kWithOtherServer}},
      {"unknown", 70, {.flood_rate = 5e3, .imitates_retries = true, .join_count = 4000, .join_duration = 2000}},
      {"unknown at 20 times the budget",
       20,
       {.flood_rate = 2e4, .imitates_retries = true, .join_count = 4000, .join_duration = 500}},
      {"queries", 95, {.flood_rate = 5e4, .request = Request::kQuery}},
  };
  for (const auto& [name, percent_min, conditions] : cases) {
    EXPECT_GE(bench::JoinSimulation(conditions, 1).run_joins().joined_percent, percent_min) << name;
  }
}

}  // namespace
}  // namespace seawall::filter
