#include <gtest/gtest-spi.h>

#include <random>

#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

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
      std::string services;
      for (uint32_t index = 0; index < service_count; ++index) services += fmt::format("'udp/{}',", 2000 + index);
      TestFilter test(
          fmt::format("[[server]]\naddress = '203.0.113.10'\nservices = [{}]\n[limits.default]\nflows_per_second = {}",
                      services, flow_rate));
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
  std::string services;
  for (uint32_t index = 0; index < service_count; ++index) services += fmt::format("'udp/{}',", 2000 + index);
  TestFilter test(
      fmt::format("[[server]]\naddress = '203.0.113.10'\nservices = [{}]\n[limits.default]\nflows_per_second = {}",
                  services, 4 * flow_rate));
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

// A known issue of the README.
TEST(BudgetBursts, ServerTotalHoldsAtALowShare) {
  const double burst = measure_total_burst(50, 16, /*has_retries=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(burst, 50 + 8), "burst");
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
