// Each test shows a known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.

#include <gtest/gtest-spi.h>

#include "tracker_fixture.h"

namespace seawall::tracker {
namespace {

TEST(KnownReplyIssues, LookupFromANarrowServiceExpectsItsReply) {
  const auto count_hints = [](uint16_t last_port) {
    TestTracker tracker(rules::parse_rules(
        fmt::format("version = 1\n[[protected]]\nprefix = '203.0.113.0/24'\nservices = ['udp/50000-{}']", last_port),
        "test.toml"));
    tracker.mirror_udp({kRemote, kServer, 53, 51'000}, true, "01");
    return tracker.intake.get_requests().size();
  };
  ASSERT_EQ(count_hints(50'999), 1);  // The server's port is unlisted.
  ASSERT_EQ(count_hints(54'096), 1);  // The service has 4,097 ports.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_hints(52'000), 1), "count_hints");
}

}  // namespace
}  // namespace seawall::tracker
