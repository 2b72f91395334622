#include <gtest/gtest-spi.h>

#include <deque>
#include <random>

#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

/// Returns the rules of a server whose UDP services begin at port 2000.
std::string make_server_rules(uint32_t service_count, int flow_rate) {
  std::string services;
  for (uint32_t index = 0; index < service_count; ++index) services += fmt::format("'udp/{}',", 2000 + index);
  return fmt::format("[[server]]\naddress = '203.0.113.10'\nservices = [{}]\n[limits.default]\nflows_per_second = {}",
                     services, flow_rate);
}

TEST(BudgetBursts, RestartsOfAFilterAddNoBurst) {
  constexpr int kFlowRate = 1000;
  constexpr int kDurationSeconds = 4;
  int admitted_count = 0;
  for (int second = 0; second < kDurationSeconds; ++second) {
    TestFilter restarted("[limits.default]\nflows_per_second = " + std::to_string(kFlowRate));
    restarted.context.share_start = restarted.context.now;
    admitted_count += restarted.flood_udp(1s)[Reason::kAdmitted];
  }
  EXPECT_LE(admitted_count, kFlowRate * (kDurationSeconds + 1) + 4 * kDurationSeconds);
}

TEST(BudgetBursts, ServerTotalHoldsWhenAFloodResumes) {
  constexpr int kFlowRate = 200;
  constexpr int kFloodRate = 900;
  TestFilter test(
      "[[server]]\naddress = '203.0.113.10'\nservices = ['udp/2000', 'udp/2002', 'udp/2004']\n"
      "[limits.default]\nflows_per_second = " +
      std::to_string(kFlowRate));
  const auto count_admitted_flows = [&](int packet_rate, Duration duration) {
    return test.send_traffic(packet_rate, duration, [](uint32_t number) {
      return make_udp(make_spoofed_address(number), 1024, kServer, 2000 + number % 3 * 2);
    })[Reason::kAdmitted];
  };
  count_admitted_flows(kFloodRate, 10s);
  EXPECT_LE(count_admitted_flows(kFloodRate, 1s), kFlowRate * (1 + 1) + 4);
  count_admitted_flows(kFloodRate / 10, 3s);
  const int admitted_count = count_admitted_flows(kFloodRate, 500ms);
  constexpr double kBound = kFlowRate * (0.5 + 1) + 4;
  EXPECT_LE(admitted_count, kBound);
}

TEST(BudgetBursts, ServerTotalHoldsWhenAFloodBeginsAtThreeOfSixServices) {
  TestFilter test(
      "[[server]]\naddress = '203.0.113.10'\n"
      "services = ['udp/2000', 'udp/2001', 'udp/2002', 'udp/2003', 'udp/2004', 'udp/2005']\n"
      "[limits.default]\nflows_per_second = 200");
  test.context.filters_in_use = 4;
  for (const int packet_rate : {100, 200, 250, 400, 1000}) {
    int excess_max = 0;
    for (int phase = 0; phase < 10; ++phase) {
      test.context.now += 100'050ms;
      int excess = 0;
      for (int step = 0; step < 150; ++step) {
        excess +=
            test.send_traffic(packet_rate, 20ms,
                              [](uint32_t number) {
                                return make_udp(make_spoofed_address(number), 1024, kServer, 2000 + number % 4 % 3);
                              })[Reason::kAdmitted] -
            1;
        excess_max = std::max(excess_max, excess);
      }
    }
    EXPECT_LE(excess_max, 50 + 4) << packet_rate;
  }
}

TEST(BudgetBursts, EachFloodedServiceAddsOnlyItsFirstAttemptsToTheServersTotal) {
  for (const int flow_rate : {200, 1000, 10'000}) {
    for (const uint32_t service_count : {2, 3, 16, 40}) {
      TestFilter test(make_server_rules(service_count, flow_rate));
      const int admitted_count = test.send_traffic(200'000, 200ms, [=](uint32_t number) {
        return make_udp(make_spoofed_address(number), 1024, kServer, 2000 + number % service_count);
      })[Reason::kAdmitted];
      const double share_sum = std::max(1.0, service_count / 16.0);
      EXPECT_LE(admitted_count, share_sum * flow_rate * (0.2 + 1) + 8) << flow_rate << " " << service_count;
    }
  }
}

/// Returns the most that a server admits in any period beyond `flow_rate` times its length. Each of 4 filters has
/// `flow_rate`, and a flood at all services changes its rate at random.
double measure_total_burst(int flow_rate, uint32_t service_count, bool has_retries) {
  TestFilter test(make_server_rules(service_count, 4 * flow_rate));
  test.context.filters_in_use = 4;
  std::mt19937 random(flow_rate + service_count);
  double burst = 0;
  double burst_max = 0;
  for (uint32_t phase = 0, number = 0; phase < 40; ++phase) {
    const int packet_rate =
        std::array{flow_rate / 8, flow_rate / 2, 2 * flow_rate, 5 * flow_rate, 30 * flow_rate}[random() % 5];
    for (const uint32_t end = number + packet_rate * (1 + random() % 30) / 10; number < end; ++number) {
      test.context.now += Duration(1s) / packet_rate;
      const uint32_t flow = has_retries ? number / 2 + number % 2 * (packet_rate * 3 / 20) : number;
      test.classify_packet(make_udp(make_spoofed_address(flow), 1024, kServer, 2000 + flow % service_count));
      burst = std::max(burst - 1.0 * flow_rate / packet_rate, 0.0) + std::ssize(test.filter.get_new_flows());
      burst_max = std::max(burst_max, burst);
    }
  }
  return burst_max;
}

TEST(BudgetBursts, ServerTotalHoldsInAnyPeriodOfAChangingFlood) {
  for (const bool has_retries : {false, true}) {
    for (const uint32_t service_count : {2, 6, 16}) {
      EXPECT_LE(measure_total_burst(200, service_count, has_retries), 200 + 8) << service_count;
    }
  }
}

TEST(BudgetBursts, ServerTotalHoldsAtALowShare) {
  for (const int flow_rate : {8, 16, 50, 100}) {
    for (const bool has_retries : {false, true}) {
      for (const uint32_t service_count : {2, 6, 16, 40}) {
        EXPECT_LE(measure_total_burst(flow_rate, service_count, has_retries), flow_rate + 8) << service_count;
      }
    }
  }
}

/// A flood begins at all services of a server, at `initial_count` of 4 filters. The others come into use 0.3 s later,
/// which those learn after 120 ms. Returns the most that the site admits in any period beyond `flow_rate` times its
/// length.
double measure_site_burst(int flow_rate, uint32_t service_count, uint32_t initial_count) {
  constexpr uint32_t kFilterCount = 4;
  std::deque<TestFilter> filters;
  while (filters.size() < kFilterCount) filters.emplace_back(make_server_rules(service_count, flow_rate));
  const int packet_rate = 10 * flow_rate;
  Instant now = filters[0].context.now;
  const Instant return_time = now + 300ms;
  double burst = 0;
  double burst_max = 0;
  for (uint32_t number = 0; now < return_time + 1s; ++number, now += Duration(1s) / packet_rate) {
    const uint32_t index = number / service_count % (now < return_time ? initial_count : kFilterCount);
    TestFilter& test = filters[index];
    test.context.now = now;
    test.context.filters_in_use = index < initial_count && now < return_time + 120ms ? initial_count : kFilterCount;
    if (index >= initial_count) test.context.share_start = return_time;
    test.classify_packet(make_udp(make_spoofed_address(number), 1024, kServer, 2000 + number % service_count));
    burst = std::max(burst - 1.0 * flow_rate / packet_rate, 0.0) + std::ssize(test.filter.get_new_flows());
    burst_max = std::max(burst_max, burst);
  }
  return burst_max;
}

TEST(BudgetBursts, ServerTotalHoldsWhileFiltersComeIntoUse) {
  for (const uint32_t service_count : {16, 40}) {
    for (const uint32_t initial_count : {1, 3}) {
      SCOPED_TRACE(fmt::format("service_count {}, initial_count {}", service_count, initial_count));
      EXPECT_LE(measure_site_burst(1000, service_count, initial_count), 1000 + 4 * 8);
      // A share of under 100 per second may add 25 at each return.
      EXPECT_LE(measure_site_burst(200, service_count, initial_count), 200 + 4 * 8 + (4 - initial_count) * 25);
    }
  }
}

TEST(BudgetBursts, FloodOfRetriesLeavesAnotherServiceItsShareOfTheTotal) {
  constexpr uint32_t kServiceCount = 3;
  constexpr int kDurationSeconds = 10;
  for (const int flow_rate : {50, 250, 1000}) {
    TestFilter test(make_server_rules(kServiceCount, flow_rate));
    int admitted_count = 0;
    for (int number = 0; number < kDurationSeconds * 10 * flow_rate; ++number) {
      test.context.now += Duration(100ms) / flow_rate;
      const uint32_t retrying_flow = number / 2 + number % 2 * 2 * flow_rate;
      test.classify_packet(make_udp(make_spoofed_address(retrying_flow), 1024, kServer, 2000));
      admitted_count += test.is_forwarded(make_udp(make_spoofed_address(0x80'0000 + number), 1024, kServer, 2001));
    }
    EXPECT_GE(admitted_count, 0.95 * kDurationSeconds * flow_rate / kServiceCount) << flow_rate;
  }
}

struct NeighborFlood {
  uint32_t service_count;
  int flow_rate;
  uint32_t filter_count;
  int packet_rate;  ///< At one filter, as is `join_rate`.
  bool is_verified;
  double join_rate;
};

/// Floods all services of a server but one, at which players join at random. Returns the fraction of them that pass.
double measure_admitted_fraction(const NeighborFlood& flood) {
  std::string services = "'udp/2000'";
  for (uint32_t index = 0; index < flood.service_count; ++index) services += fmt::format(",'tcp/{}'", 2001 + index);
  TestFilter test(
      fmt::format("[[server]]\naddress = '203.0.113.10'\nservices = [{}]\n[limits.default]\nflows_per_second = {}",
                  services, flood.flow_rate));
  test.context.filters_in_use = flood.filter_count;
  std::mt19937 random(1);
  int join_count = 0;
  int admitted_count = 0;
  const Instant start_time = test.context.now;
  for (uint32_t number = 0; join_count < 200; ++number) {
    test.context.now += Duration(1s) / flood.packet_rate;
    const PacketSpec syn =
        make_tcp(make_spoofed_address(number), 1024, kTcpSyn, kServer, 2001 + random() % flood.service_count);
    if (flood.is_verified)
      test.state.record_challenge_answer(TestFilter::make_key(syn), FlowCache::to_time(test.context.now));
    test.classify_packet(syn);
    if (test.context.now < start_time + 3s) continue;
    if (!std::bernoulli_distribution(flood.join_rate / flood.packet_rate)(random)) continue;
    admitted_count += test.is_forwarded(make_udp(Address::from_ipv4(0x0b00'0000 + ++join_count), 1024, kServer, 2000));
  }
  return 1.0 * admitted_count / join_count;
}

TEST(BudgetBursts, FloodsOfAnyRankLeaveAQuietServiceItsJoins) {
  for (const NeighborFlood& flood : {NeighborFlood{20, 1000, 2, 1500, true, 5},
                                     {1, 200, 2, 500, true, 5},
                                     {7, 40, 2, 200, false, 1},
                                     {12, 200, 10, 70, false, 0.5},
                                     {60, 1000, 2, 1650, false, 2.5}}) {
    EXPECT_GE(measure_admitted_fraction(flood), 0.97) << "service_count " << flood.service_count;
  }
}

TEST(BudgetBursts, VerifiedFloodLeavesAnOverloadedServiceItsShare) {
  EXPECT_GE(measure_admitted_fraction({3, 200, 1, 1000, true, 100}), 0.9 * 50 / 100);
}

TEST(BudgetBursts, AnsweredSynsPassRightAfterFiltersHaveLeft) {
  constexpr int kPacketRate = 2000;
  const auto make_retrying_syn = [](uint32_t number) {
    return make_tcp(make_spoofed_address(number / 2 + number % 2 * kPacketRate / 4), 1024, kTcpSyn);
  };
  for (const auto& [former_count, count] : {std::pair{4, 3}, {4, 2}, {4, 1}, {16, 1}}) {
    TestFilter test("[limits.default]\nflows_per_second = " + std::to_string(50 * former_count));
    test.context.filters_in_use = former_count;
    test.send_traffic(kPacketRate, 2s, make_retrying_syn);
    test.context.filters_in_use = count;
    for (uint32_t number = 0; number < 100; ++number) {
      const PacketSpec syn = make_tcp(Address::from_ipv4(0x0b00'0000 + number), 2000, kTcpSyn);
      test.state.record_challenge_answer(TestFilter::make_key(syn), FlowCache::to_time(test.context.now));
      ASSERT_EQ(test.get_reason(syn), Reason::kAdmittedVerified) << former_count << " to " << count << ": " << number;
      test.send_traffic(kPacketRate, 100ms, make_retrying_syn);
    }
  }
}

TEST(BudgetBursts, ProxyThatAnswersChallengesJoinsWhileFloodAndFiltersChange) {
  TestFilter test(
      "[[server]]\naddress = '203.0.113.10'\nservices = ['tcp/2000', 'udp/2001', 'udp/2002']\n"
      "[limits.default]\nflows_per_second = 200");
  std::mt19937 random(1);
  const auto make_flood_packet = [&](uint32_t number) {
    const uint32_t kind = random() % 4;
    const Address source = make_spoofed_address(number);
    return kind < 2 ? make_tcp(source, 1024, kTcpSyn, kServer, 2000) : make_udp(source, 1024, kServer, 1999 + kind);
  };
  int refused_count = 0;
  uint32_t attempt_count = 0;
  for (int phase = 0; phase < 6000; ++phase) {
    const int packet_rate = std::array{10, 100, 150, 150, 150, 400}[random() % 6];
    test.context.filters_in_use = 3 + random() % 2;
    for (uint32_t step_count = 1 + random() % 30; step_count != 0; --step_count) {
      test.send_traffic(packet_rate, 100ms, make_flood_packet);
      ++attempt_count;
      if (random() % 4 != 0) continue;
      // Every other attempt is from an address that connects once.
      const Address client = Address::from_ipv4(0x0b00'0000 + (attempt_count % 2 == 0 ? 0 : attempt_count));
      const PacketSpec syn = make_tcp(client, 2000 + attempt_count % 60'000, kTcpSyn, kServer, 2000);
      if (test.is_forwarded(syn)) continue;
      test.state.record_challenge_answer(TestFilter::make_key(syn), FlowCache::to_time(test.context.now));
      refused_count += test.is_forwarded(syn) ? 0 : 1;
    }
  }
  EXPECT_EQ(refused_count, 0);
}

/// One filter of tests/independent: a random flood at three of six services, which pauses and changes its rate, and
/// clients that answer their challenges. Returns the number of answered SYNs that were refused.
int count_refused_answers(uint32_t seed, bool changes_filter_count = false, uint32_t filter_count_min = 2) {
  TestFilter test(
      "[[server]]\naddress = '203.0.113.10'\n"
      "services = ['tcp/2000', 'udp/2001', 'udp/2002', 'tcp/2003', 'udp/2004', 'udp/2005']\n"
      "[limits.default]\nflows_per_second = 200");
  test.context.filters_in_use = filter_count_min + seed % 3;
  std::mt19937 random(seed);
  uint32_t number = 0;
  const auto send_flood = [&](uint32_t millisecond_count, uint32_t packet_rate) {
    for (; millisecond_count != 0; --millisecond_count, test.context.now += 1ms) {
      if (random() % 1000 >= packet_rate) continue;
      const uint32_t kind = random() % 4;
      const Address source = make_spoofed_address(++number);
      test.get_reason(kind < 2 ? make_tcp(source, 1024, kTcpSyn, kServer, 2000)
                               : make_udp(source, 1024, kServer, 1999 + kind));
    }
  };
  int refused_count = 0;
  for (uint32_t phase = 0, attempt_count = 0; phase < 100; ++phase) {
    if (changes_filter_count) {
      test.context.filters_in_use = filter_count_min + random() % 3;
    } else {
      test.context.now += 1ms * (random() % 4000);
    }
    const uint32_t packet_rate = 50 + random() % 250;
    for (uint32_t step_count = 1 + random() % 20; step_count != 0; --step_count) {
      send_flood(100, packet_rate);
      ++attempt_count;
      if (random() % test.context.filters_in_use != 0) continue;
      // Every other attempt is from an address that connects once.
      const Address client = Address::from_ipv4(0x0b00'0000 + (attempt_count % 2 == 0 ? 0 : attempt_count));
      const PacketSpec syn = make_tcp(client, 2000 + attempt_count, kTcpSyn, kServer, 2000);
      if (test.get_reason(syn) != Reason::kChallenged) continue;
      test.state.record_challenge_answer(TestFilter::make_key(syn), FlowCache::to_time(test.context.now));
      send_flood(10 + random() % 40, packet_rate);
      refused_count += test.is_forwarded(syn) ? 0 : 1;
    }
  }
  return refused_count;
}

// The first three seeds fail if a slow token takes the rest of its rank's burst at these shares. The others fail if
// first attempts use their reserve while the debt is below the tolerance of answered SYNs.
TEST(BudgetBursts, ProxyThatAnswersChallengesJoinsWhenAFloodResumesAtThreeOfSixServices) {
  for (const uint32_t seed : {197, 662, 746, 649, 728, 740})
    EXPECT_EQ(count_refused_answers(seed), 0) << "seed " << seed;
}

// Each seed fails if the step between levels falls at once with the filter count.
TEST(BudgetBursts, ProxyThatAnswersChallengesJoinsWhenFiltersLeaveInAFlood) {
  for (const uint32_t seed : {14, 22, 31, 41, 47, 54})
    EXPECT_EQ(count_refused_answers(seed, /*changes_filter_count=*/true), 0) << "seed " << seed;
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST(BudgetBursts, ProxyThatAnswersChallengesJoinsAtAShareOf25PerSecond) {
  int refused_count = 0;
  for (const uint32_t seed : {3, 12, 15}) {
    refused_count += count_refused_answers(seed, /*changes_filter_count=*/false, /*filter_count_min=*/8);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_count, 0), "refused_count");
}

// Verified clients pay no more while the total is exceeded, so beside three floods it stays at its ceiling.
TEST(BudgetBursts, ServerTotalAtItsCeilingStarvesNoRank) {
  TestFilter test(
      "[[server]]\naddress = '203.0.113.10'\nservices = ['udp/2000', 'udp/2001', 'udp/2002']\n"
      "[limits.default]\nflows_per_second = 250");
  const auto make_flood_packet = [](uint32_t number) {
    const uint32_t flow = number / 2 + number % 2 * 1500;
    return make_udp(make_spoofed_address(flow), 1024, kServer, 2000 + flow % 3);
  };
  test.add_session(make_tcp(kPlayer, 1, kTcpAck));
  int admitted_count = 0;
  for (uint32_t number = 0; number < 600; ++number) {
    test.send_traffic(6000, 50ms, make_flood_packet);
    const Address client = Address::from_ipv4(0x0b00'0000 + number);
    test.add_session(make_tcp(client, 1, kTcpAck));
    ASSERT_TRUE(test.is_forwarded(make_udp(client, 1024, kServer, 2000))) << number;
    // kPlayer soon exceeds its allowance, and then needs the reserve of the last rank.
    if (number % 10 != 0) continue;
    const bool is_admitted = test.is_forwarded(make_udp(kPlayer, 2000 + number, kServer, 2001));
    admitted_count += is_admitted && number >= 300 ? 1 : 0;
  }
  EXPECT_EQ(admitted_count, 30);
}

TEST(BudgetBursts, ServerTotalWithoutAQuorumHasNoDebtOfTheLowerRate) {
  TestFilter test(make_server_rules(2, 1000) + "\npackets_per_second = 24");
  test.context.filters_in_use = 4;
  const auto make_packet = [](uint32_t number) { return make_udp(kPlayer, 1024, kServer, 2000 + number % 2); };
  EXPECT_GT(test.send_traffic(40, 1s, make_packet)[Reason::kPacketBudget], 0);
  test.context.has_quorum = false;
  EXPECT_EQ(test.send_traffic(40, 1s, make_packet)[Reason::kProvisional], 40);
}

TEST(BudgetBursts, FilterStartsWithoutABurst) {
  TestFilter test("[limits.default]\nflows_per_second = 1000");
  test.context.share_start = test.context.now;
  EXPECT_LE(test.flood_udp(100ms)[Reason::kAdmitted], 100 + 4);
}

TEST(BudgetBursts, LowRateAddsAtMostFourFlowsPerFilter) {
  TestFilter test("[limits.default]\nflows_per_second = 2");
  test.context.filters_in_use = 4;
  auto counts = test.flood_with_retries(1s);
  const int admitted_count = counts[Reason::kAdmitted] + counts[Reason::kAdmittedRetry];
  EXPECT_LE(admitted_count, 0.5 * (1 + 2) + 4);
}

TEST(BudgetBursts, FilterThatStartsDuringAFloodServesPlayersAtOnce) {
  TestFilter test;
  test.context.filters_in_use = 4;
  test.context.share_start = test.context.now;
  const PacketSpec running_flow = make_udp(kPlayer, 1);
  test.state.add_hints(std::array{Hint{TestFilter::make_key(running_flow), HintKind::kActiveFlow}}, test.context.now);
  for (uint32_t number = 1; number <= 100; ++number) {
    const Address client = Address::from_ipv4(kPlayer.to_ipv4() + number);
    test.add_session(make_tcp(client, 1, kTcpAck));
    ASSERT_TRUE(test.is_forwarded(make_udp(client, 1))) << number;
    ASSERT_TRUE(test.is_forwarded(make_udp(client, 1))) << number;
    ASSERT_TRUE(test.is_forwarded(make_udp(client, 1, Address::from_ipv4(kServer.to_ipv4() + 1)))) << number;
    for (int count = 0; count < 10; ++count) ASSERT_TRUE(test.is_forwarded(running_flow)) << number;
    test.flood_with_retries(10ms);
  }
}

}  // namespace
}  // namespace seawall::filter
