#include <gtest/gtest-spi.h>

#include "tests/unit/filter/test_filter.h"

// These are known issues of the README.
namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

TEST(KnownDatagramIssues, FastFlowAtAReflectorPortLosesNothingWithoutAFlood) {
  const auto count_drops = [](uint16_t source_port) {
    TestFilter test;
    test.context.filters_in_use = 16;
    auto counts = test.send_traffic(100, 5s, [=](uint32_t) { return make_udp(kPlayer, source_port); });
    return 500 - counts[Reason::kAdmitted] - counts[Reason::kProvisional];
  };
  ASSERT_EQ(count_drops(11'212), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_drops(11'211), 0), "count_drops");
}

}  // namespace
}  // namespace seawall::filter
