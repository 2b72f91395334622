// Each test shows a known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
#include <gtest/gtest-spi.h>

#include <set>

#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

TEST(KnownBudgetIssues, RestartsOfAFilterAddNoBurst) {
  constexpr int kFlowRate = 1000;
  constexpr int kDurationSeconds = 4;
  int admitted_count = 0;
  for (int second = 0; second < kDurationSeconds; ++second) {
    TestFilter restarted("[limits.default]\nflows_per_second = " + std::to_string(kFlowRate));
    admitted_count += restarted.flood_udp(1s)[Reason::kAdmitted];
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(admitted_count, kFlowRate * (kDurationSeconds + 1) + 4 * kDurationSeconds),
                          "admitted_count");
}

TEST(KnownBudgetIssues, ServerTotalHoldsWhenAFloodResumes) {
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
  EXPECT_LE(admitted_count, kBound + kFlowRate);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(admitted_count, kBound), "admitted_count");
}

/// The bound of release 0.1.0, whose buckets started empty.
TEST(KnownBudgetIssues, FilterStartsWithoutABurst) {
  TestFilter test("[limits.default]\nflows_per_second = 1000");
  const int admitted_count = test.flood_udp(100ms)[Reason::kAdmitted];
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(admitted_count, 100 + 4), "admitted_count");
}

/// The lab's bound in release 0.1.0: a burst of 2 s of a filter's share, and 4 packets.
TEST(KnownBudgetIssues, LowRateAddsAtMostFourFlowsPerFilter) {
  TestFilter test("[limits.default]\nflows_per_second = 2");
  test.context.filters_in_use = 4;
  auto counts = test.flood_with_retries(1s);
  const int admitted_count = counts[Reason::kAdmitted] + counts[Reason::kAdmittedRetry];
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(admitted_count, 0.5 * (1 + 2) + 4), "admitted_count");
}

/// Release 0.1.0 had no site budget, and its lab required every join to succeed at a server whose flood was below half
/// of that server's budget.
TEST(KnownBudgetIssues, FloodAboveTheSiteBudgetBlocksNoJoinWithinAServersBudget) {
  constexpr uint32_t kClientCount = 40;
  constexpr uint32_t kAttemptCount = 3;
  const auto count_admitted_clients = [&](int site_flow_rate) {
    TestFilter test("[limits.default]\nflows_per_second = 1000\n[site]\nflows_per_second = " +
                    std::to_string(site_flow_rate));
    const auto make_flood_packet = [](uint32_t number) {
      const uint32_t flow = number / 2 + number % 2 * 12'500;  // Each flow retries.
      return make_udp(make_spoofed_address(flow), 1024, Address::from_ipv4(kServer.to_ipv4() + flow % 200));
    };
    test.send_traffic(40'000, 2s, make_flood_packet);
    std::set<uint32_t> admitted_clients;
    for (uint32_t attempt = 0; attempt < kAttemptCount * kClientCount; ++attempt) {
      test.send_traffic(40'000, 1000ms / kClientCount, make_flood_packet);
      const uint32_t client = kPlayer.to_ipv4() + attempt % kClientCount;
      if (test.is_forwarded(make_udp(Address::from_ipv4(client), 1))) admitted_clients.insert(client);
    }
    return admitted_clients.size();
  };
  EXPECT_EQ(count_admitted_clients(500'000), kClientCount);
  const size_t admitted_count = count_admitted_clients(5000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(admitted_count, kClientCount), "admitted_count");
}

}  // namespace
}  // namespace seawall::filter
