#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

int count_forwarded(std::map<Reason, int> counts) { return counts[Reason::kAdmitted] + counts[Reason::kProvisional]; }

TEST(ReflectorPorts, OfRepliesAndPeersGetTheWholeBudgetUntilTheyExceedIt) {
  for (const uint16_t port : {53, 40'000}) {
    TestFilter test("[[server]]\naddress = '203.0.113.10'\nservices = ['udp/*', 'udp/53']");
    const auto make_packet = [port](uint32_t number) {
      return make_udp(make_spoofed_address(number % 9), 53, kServer, port);
    };
    EXPECT_EQ(count_forwarded(test.send_traffic(800, 5s, make_packet)), 4000);
    test.send_traffic(500'000, 1s, make_packet);
    EXPECT_NEAR(test.send_traffic(500'000, 2s, make_packet)[Reason::kInvalidFirstPacket], 1'000'000 - 125, 5);
  }
}

TEST(ReflectorPorts, PlayerAtAReflectorPortLosesNothingWithoutAFlood) {
  for (const uint32_t filter_count : {3, 16}) {
    for (const uint16_t source_port : {1434, 11'211, 11'212}) {
      TestFilter test;
      test.context.filters_in_use = filter_count;
      auto counts = test.send_traffic(50, 5s, [=](uint32_t) { return make_udp(kPlayer, source_port); });
      EXPECT_EQ(counts[Reason::kAdmitted] + counts[Reason::kProvisional], 250) << filter_count << " " << source_port;
    }
  }
}

TEST(ReflectorPorts, OfANatOrOfRepliesToANarrowRangeGetASixteenthOnlyAboveTheBudget) {
  for (const auto& [source_port, port] : {std::pair<uint16_t, uint16_t>{1900, kGamePort}, {53, 51'000}}) {
    TestFilter test("[[server]]\naddress = '203.0.113.10'\nservices = ['udp/27015', 'udp/50000-52000']");
    const auto make_packet = [&](uint32_t number) {
      return make_udp(make_spoofed_address(number % 9), source_port, kServer, port);
    };
    EXPECT_EQ(count_forwarded(test.send_traffic(800, 5s, make_packet)), 4000);
    for (const int rate : {1250, 50'000}) {
      test.send_traffic(rate, 2s, make_packet);
      EXPECT_NEAR(test.send_traffic(rate, 2s, make_packet)[Reason::kInvalidFirstPacket], 2 * rate - 125, 5);
      EXPECT_EQ(test.get_reason(make_udp(kPlayer, rate, kServer, port)), Reason::kAdmitted);
    }
  }
}

TEST(ReflectorPorts, OfANatLeaveTheBudgetOfTheSiteToFirstAttempts) {
  TestFilter test("[site]\nflows_per_second = 2000");
  const auto make_packet = [](uint32_t number) {
    return make_udp(make_spoofed_address(number % 4000), 1900, Address::from_ipv4(kServer.to_ipv4() + number % 10));
  };
  test.send_traffic(8000, 2s, make_packet);
  for (uint32_t number = 10'000; number < 10'200; ++number) {
    test.send_traffic(8000, 10ms, make_packet);
    ASSERT_TRUE(test.is_forwarded(make_udp(make_spoofed_address(number), 5000))) << number;
  }
}

TEST(ReflectorPorts, FastFlowAtAReflectorPortLosesNothingWithoutAFlood) {
  for (const uint16_t source_port : rules::kReflectorPorts) {
    TestFilter test;
    test.context.filters_in_use = 16;
    const auto make_packet = [=](uint32_t) { return make_udp(kPlayer, source_port); };
    EXPECT_EQ(count_forwarded(test.send_traffic(100, 5s, make_packet)), 500) << source_port;
    EXPECT_EQ(count_forwarded(test.send_traffic(800, 40s, make_packet)), 32'000) << source_port;
  }
}

TEST(ReflectorPorts, FloodKeepsOnlyASixteenthAndAPlayerRecoversAfterIt) {
  for (const uint16_t source_port : {123, 11'211}) {
    for (const int filter_count : {1, 16}) {
      TestFilter test;
      test.context.filters_in_use = filter_count;
      const auto make_packet = [=](uint32_t number) {
        return make_udp(make_spoofed_address(number % 2000), source_port);
      };
      test.send_traffic(50'000 / filter_count, 20s, make_packet);
      EXPECT_LE(count_forwarded(test.send_traffic(50'000 / filter_count, 1s, make_packet)) * filter_count, 70);
      const auto make_player_packet = [=](uint32_t) { return make_udp(kPlayer, source_port); };
      test.send_traffic(100, 3s, make_player_packet);
      EXPECT_EQ(count_forwarded(test.send_traffic(100, 5s, make_player_packet)), 500);
    }
  }
}

TEST(ReflectorPorts, DnsQueriesAndResponsesKeepASixteenthInAFlood) {
  for (const uint8_t flags : {0x01, 0x81}) {
    for (const uint16_t port : {53, 5300, 51'000}) {
      TestFilter test("[[server]]\naddress = '203.0.113.10'\nservices = ['udp/53-54', 'udp/5300', 'udp/50000-52000']");
      const std::array<uint8_t, 12> header{0xab, 0xcd, flags, 0, 0, 1};
      const auto make_packet = [&](uint32_t number) {
        PacketSpec packet = make_udp(make_spoofed_address(number), 53, kServer, port);
        packet.payload = header;
        return packet;
      };
      EXPECT_EQ(count_forwarded(test.send_traffic(50, 2s, make_packet)), 100);
      test.send_traffic(4000, 3s, make_packet);
      EXPECT_NEAR(count_forwarded(test.send_traffic(4000, 2s, make_packet)), 125, 5);
    }
  }
}

}  // namespace
}  // namespace seawall::filter
