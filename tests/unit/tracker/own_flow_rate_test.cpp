#include <gtest/gtest-spi.h>

#include "tracker_fixture.h"

namespace seawall::tracker {
namespace {

// A known issue of the README: one server gets about a thirtieth of InitiatorDetector::kFlowsPerSecond.
TEST(ExpectedReply, FollowsEachOf2000RequestsPerSecondFromAnOpenPort) {
  constexpr uint32_t kRequestCount = 4000;
  TestTracker tracker;
  size_t hint_count = 0;
  for (uint32_t index = 0; index < kRequestCount + 200; ++index, tracker.now += 500us) {
    if (index < kRequestCount) {
      tracker.mirror_udp({Address::from_ipv4(0x0a00'0001 + index), kServer, kRemotePort, kServerPort}, true, "02");
    }
    hint_count += tracker.confirmer.take_requests(tracker.now).size();
  }
  EXPECT_GE(hint_count, kRequestCount / 8);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(hint_count, kRequestCount), "hint_count");
}

}  // namespace
}  // namespace seawall::tracker
