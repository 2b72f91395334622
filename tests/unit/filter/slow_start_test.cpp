// A filter that gains its share of the budgets repays its burst, and still forwards players.
#include <gtest/gtest-spi.h>

#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

TEST(SlowStart, RestartsOfAFilterAddNoBurst) {
  constexpr int kFlowRate = 1000;
  constexpr int kDurationSeconds = 4;
  int admitted_count = 0;
  for (int second = 0; second < kDurationSeconds; ++second) {
    TestFilter restarted("[limits.default]\nflows_per_second = " + std::to_string(kFlowRate));
    restarted.context.share_start_time = restarted.context.now;
    admitted_count += restarted.flood_udp(1s)[Reason::kAdmitted];
  }
  EXPECT_LE(admitted_count, kFlowRate * kDurationSeconds);
}

TEST(SlowStart, EndsWithoutExcessAtAnyRankAndThenGivesTheWholeRate) {
  constexpr int kRate = 8000;
  const Instant start{1h};
  for (const Rank rank : {Rank::kVerified, Rank::kKnownAddress, Rank::kRetry, Rank::kFirstAttempt}) {
    HugeArray<RankedBucket> bucket(1);
    Limiter limiter;
    const auto count_tokens = [&](Duration begin, Duration end) {
      int token_count = 0;
      for (Duration age = begin; age < end; age += 1ms) {
        limiter.begin_batch(start + age, 1, start);
        for (; limiter.add_charge(bucket[0], kRate, {rank}); ++token_count) limiter.commit_charges();
      }
      return token_count;
    };
    EXPECT_LE(count_tokens(0s, 2s), 2 * kRate);
    EXPECT_NEAR(count_tokens(2s, 3s), kRate, 16);
  }
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST(SlowStart, FiltersThatReturnAsAFloodBeginsAddNoBurst) {
  constexpr int kRate = 8000;
  constexpr uint32_t kFilterCount = 8;
  const Instant now{1h};
  HugeArray<RankedBucket> buckets(kFilterCount);
  int token_count = 0;
  for (uint32_t index = 0; index < kFilterCount; ++index) {
    Limiter limiter;
    limiter.begin_batch(now, index == 0 ? 1 : kFilterCount, index == 0 ? Instant::min() : now);
    for (; limiter.add_charge(buckets[index], kRate, {Rank::kVerified}); ++token_count) limiter.commit_charges();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(token_count, kRate + 4 * kFilterCount), "token_count");
}

TEST(SlowStart, DropsNoPlayerWithoutAFlood) {
  TestFilter test;
  test.context.share_start_time = test.context.now;
  const auto make_join = [](uint32_t number) { return make_udp(make_spoofed_address(number), 1024); };
  EXPECT_EQ(test.send_traffic(50'000, 5ms, make_join)[Reason::kAdmitted], 250);
  EXPECT_EQ(test.send_traffic(1000, 2s, make_join)[Reason::kAdmitted], 2000);
}

TEST(SlowStart, AdmitsVerifiedPlayersDuringAFlood) {
  for (const uint32_t filter_count : {1, 4, 16, 32}) {
    TestFilter test;
    test.context.filters_in_use = filter_count;
    test.context.share_start_time = test.context.now;
    for (uint32_t number = 0; number < 20; ++number) {
      const Address client = Address::from_ipv4(kPlayer.to_ipv4() + number);
      test.add_session(make_tcp(client, 1, kTcpAck));
      test.flood_with_retries(number == 0 ? 10ms : 100ms);
      ASSERT_TRUE(test.is_forwarded(make_udp(client, 1024))) << filter_count << " filters, player " << number;
    }
  }
}

TEST(SlowStart, DropsNoPacketOfAdmittedFlowsBesideAHeavyHost) {
  constexpr uint32_t kPlayerCount = 100;
  for (const HintKind kind : {HintKind::kActiveFlow, HintKind::kProvisionalFlow}) {
    TestFilter test(
        "[limits.default]\nactive_packets_per_second = 2500\npackets_per_second = 2500\nsession_cap = 'off'");
    test.context.share_start_time = test.context.now;
    const auto make_packet = [](uint32_t index) { return make_udp(make_spoofed_address(index), 1); };
    for (uint32_t index = 0; index <= kPlayerCount; ++index) {
      test.state.add_hints(std::array{Hint{TestFilter::make_key(make_packet(index)), kind}}, test.context.now);
    }
    // The players use 80% of the budget.
    int dropped_count = 0;
    for (uint32_t number = 0; number < 4000; ++number) {
      test.send_traffic(50'000, 500us, [&](uint32_t) { return make_packet(kPlayerCount); });
      dropped_count += int{!test.is_forwarded(make_packet(number % kPlayerCount))};
    }
    EXPECT_EQ(dropped_count, 0) << "HintKind " << static_cast<int>(kind);
  }
}

TEST(SlowStart, LeavesTheFragmentsOfASessionTheirWholeBurst) {
  const auto count_forwarded = [](Duration share_age) {
    TestFilter test("[limits.default]\nfragment_packets_per_second = 40");
    test.context.share_start_time = test.context.now - share_age;
    PacketSpec fragment = make_udp(kPlayer, 1024);
    test.add_session(fragment);
    fragment.fragment_offset = 1480;
    int forwarded_count = 0;
    while (forwarded_count < 1000 && test.is_forwarded(fragment)) ++forwarded_count;
    return forwarded_count;
  };
  EXPECT_GT(count_forwarded(0s), 30);
  EXPECT_EQ(count_forwarded(0s), count_forwarded(1min));
}

}  // namespace
}  // namespace seawall::filter
