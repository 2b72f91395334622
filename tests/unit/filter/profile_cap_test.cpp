#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

TEST(ProfileCap, DdnetMapDownloadLosesNoRequest) {
  const auto count_drops = [](const std::string& profile) {
    constexpr int kRequestsPerSecond = 4500;  // Of DDNet 16.4 at a round trip of 2 ms.
    TestFilter test("[[server]]\naddress = '203.0.113.10'\nservices = ['udp/27015:" + profile + "']\n");
    test.add_session(make_udp(kPlayer, 5000));
    auto counts = test.send_traffic(kRequestsPerSecond, 5s, [](uint32_t) { return make_udp(kPlayer, 5000); });
    return counts[Reason::kSessionCap];
  };
  ASSERT_EQ(count_drops("generic"), 0);
  EXPECT_EQ(count_drops("ddnet"), 0);
}

}  // namespace
}  // namespace seawall::filter
