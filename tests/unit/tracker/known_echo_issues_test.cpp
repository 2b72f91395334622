// Each test shows a known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.

#include <gtest/gtest-spi.h>

#include "tracker_fixture.h"

namespace seawall::tracker {
namespace {

TEST(KnownEchoIssues, EchoOfASpoofedDnsQueryMakesNoHint) {
  const auto count_hints = [](std::string_view payload) {
    TestTracker tracker(rules::parse_rules(
        "version = 1\n[[protected]]\nprefix = '203.0.113.0/24'\nservices = ['udp/50000-52000']", "test.toml"));
    for (const bool is_outbound : {false, true}) {
      tracker.mirror_udp({kRemote, kServer, 53, 51'000}, is_outbound, payload);
    }
    return tracker.intake.get_requests().size();
  };
  ASSERT_EQ(count_hints("abcd 8180 0001 0000 0000 0000 016100 0001 0001"), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_hints("abcd 0100 0001 0000 0000 0000 016100 0001 0001"), 0), "count_hints");
}

}  // namespace
}  // namespace seawall::tracker
