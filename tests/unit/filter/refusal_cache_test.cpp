#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

/// Returns how many of 200 first packets from port 1900 pass beside 833 packets per second from port 53.
/// A flood of 500,000 packets per second at a closed port enables the RefusalCache.
int count_admitted_players(uint8_t dns_flags) {
  TestFilter test("[[server]]\naddress = '203.0.113.10'\nservices = ['udp/50000-52000']");
  const std::array<uint8_t, 12> header{0xab, 0xcd, dns_flags, 0, 0, 1};
  int admitted_count = 0;
  for (uint32_t number = 0; number < 3'000'000; ++number, test.context.now += 2us) {
    test.classify_packet(make_udp(make_spoofed_address(0), 5000, kServer, 9));
    if (number % 600 == 0) {
      PacketSpec packet = make_udp(make_spoofed_address(number), 53, kServer, 51'000);
      packet.payload = header;
      test.classify_packet(packet);
    }
    if (number % 15'000 == 1) {
      admitted_count += int{test.is_forwarded(make_udp(make_spoofed_address(number), 1900, kServer, 51'000))};
    }
  }
  return admitted_count;
}

TEST(RefusalCache, DroppedDnsQueryRefusesNoPlayerBelowTheBudget) {
  constexpr uint8_t kQueryFlags = 0x01;
  constexpr uint8_t kResponseFlags = 0x81;
  EXPECT_EQ(count_admitted_players(kResponseFlags), 200);
  EXPECT_EQ(count_admitted_players(kQueryFlags), 200);
}

/// Sends 2 million SYNs per second in batches of 1,000. Returns the count of each reason.
std::map<Reason, int> flood_syns(TestFilter& test, Duration duration, uint32_t first_number, bool is_ipv6 = false) {
  std::vector<std::array<uint8_t, 128>> buffers(1000);
  std::vector<ByteView> datagrams(buffers.size());
  std::map<Reason, int> counts;
  for (const Instant end = test.context.now + duration; test.context.now < end; test.context.now += 500us) {
    for (size_t index = 0; index < buffers.size(); ++index, ++first_number) {
      const PacketSpec syn =
          is_ipv6 ? make_tcp({0x2400ULL << 48 | first_number, 1}, 1024, kTcpSyn, parse_address("2001:db8::1"))
                  : make_tcp(make_spoofed_address(first_number), 1024, kTcpSyn);
      datagrams[index] = {buffers[index].data(), write_datagram(syn, {}, buffers[index])};
    }
    for (const Verdict verdict : test.filter.classify_batch(datagrams, test.context)) ++counts[verdict.reason];
  }
  return counts;
}

TEST(RefusalCache, ChallengesSynsAtTheRateOfTheSmallerBudget) {
  for (const auto& [limits, expected_count] : {std::pair{"[limits.default]\nchallenges_per_second = 100", 25},
                                               {"[limits.default]\nchallenges_per_second = 400_000", 100'000},
                                               {"[site]\nchallenges_per_second = 800_000", 200'000},
                                               {"[limits.default]\ntcp_challenge = false", 0}}) {
    for (const bool is_ipv6 : {false, true}) {
      TestFilter test(std::string("[[protected]]\nprefix = '2001:db8::/48'\nservices = ['tcp/27015']\n") + limits);
      flood_syns(test, 400ms, 0, is_ipv6);
      auto counts = flood_syns(test, 250ms, 1'000'000, is_ipv6);
      // The budget may lead or lag by one batch, and by the tokens that the worker has leased.
      EXPECT_NEAR(counts[Reason::kChallenged], expected_count, expected_count * 0.02 + 1) << limits;
      EXPECT_NEAR(counts[Reason::kAdmitted], 250, 10) << limits;
      // A few first attempts have the fingerprint of an earlier one, and pass as retries.
      EXPECT_NEAR(counts[Reason::kChallenged] + counts[Reason::kFlowBudget], 499'750, 20) << limits;
    }
  }
}

TEST(RefusalCache, ChallengesOnlyValidSourcesAndAdmitsAnAddressThatHasAnswered) {
  TestFilter test("[limits.default]\nchallenges_per_second = 10_000_000\n[site]\nchallenges_per_second = 10_000_000");
  flood_syns(test, 400ms, 0);
  for (uint16_t port = 5000; port < 5020; ++port) {
    flood_syns(test, 500us, port * 1000);
    const Address player = Address::from_ipv4(kPlayer.to_ipv4() + port);
    EXPECT_EQ(test.get_reason(make_tcp(parse_address("224.0.0.1"), port, kTcpSyn)), Reason::kFlowBudget);
    EXPECT_EQ(test.get_reason(make_tcp(player, 1, kTcpSyn)), Reason::kChallenged);
    test.state.add_hints(
        std::array{Hint{TestFilter::make_key(make_tcp(player, 1, kTcpRst)), HintKind::kChallengeAnswer}},
        test.context.now);
    EXPECT_EQ(test.get_reason(make_tcp(player, 2, kTcpSyn)), Reason::kAdmittedVerified);
  }
}

TEST(RefusalCache, RefusesNothingInObserveMode) {
  TestFilter test("mode = 'observe'");
  flood_syns(test, 400ms, 0);
  EXPECT_EQ(test.filter.get_forwarded_indexes().size(), 1000);
  EXPECT_TRUE(test.filter.get_challenged_indexes().empty());
}

}  // namespace
}  // namespace seawall::filter
