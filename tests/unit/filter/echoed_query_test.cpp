#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;
using DnsHeader = std::array<uint8_t, 12>;

constexpr DnsHeader kQuery{0xab, 0xcd, 0x01, 0x00, 0, 1};
constexpr DnsHeader kResponse{0xab, 0xcd, 0x81, 0x80, 0, 1};

/// Returns how many packets from port 53 to `port` pass in 2 s, once their load of `rate` per second is measured.
int count_admissions(const DnsHeader& header, uint16_t port, int rate) {
  TestFilter test(
      "[[server]]\naddress = '203.0.113.10'\n"
      "services = ['udp/53-54', 'udp/5300', 'udp/27000-27100', 'udp/50000-52000']");
  const auto make_packet = [&](uint32_t number) {
    PacketSpec packet = make_udp(make_spoofed_address(number), 53, kServer, port);
    packet.payload = header;
    return packet;
  };
  test.send_traffic(rate, 3s, make_packet);
  return test.send_traffic(rate, 2s, make_packet)[Reason::kAdmitted];
}

TEST(DnsQueryFromPort53, DoesNotReachANarrowRangeInAFlood) {
  EXPECT_EQ(count_admissions(kQuery, 51'000, 4000), 0);
  EXPECT_EQ(count_admissions(kQuery, 27'015, 200), 0);
}

TEST(DnsQueryFromPort53, PassesWithoutAFlood) {
  EXPECT_EQ(count_admissions(kQuery, 51'000, 50), 100);
  EXPECT_EQ(count_admissions(kQuery, 27'015, 50), 100);
}

TEST(DnsQueryFromPort53, KeepsTheSixteenthOfAResponseAtADnsServer) {
  EXPECT_NEAR(count_admissions(kResponse, 51'000, 4000), 125, 5);
  EXPECT_NEAR(count_admissions(kQuery, 53, 4000), 125, 5);
  EXPECT_NEAR(count_admissions(kQuery, 5300, 4000), 125, 5);
}

}  // namespace
}  // namespace seawall::filter
