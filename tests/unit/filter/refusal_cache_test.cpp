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

}  // namespace
}  // namespace seawall::filter
