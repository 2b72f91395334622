// Each test shows a known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
#include <gtest/gtest-spi.h>

#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

TEST(KnownBudgetIssues, RestartsOfAFilterAddNoBurst) {
  constexpr int kFlowRate = 1000;
  constexpr int kDurationSeconds = 4;
  int admitted_count = 0;
  for (int second = 0; second < kDurationSeconds; ++second) {
    TestFilter restarted("[limits.default]\nflows_per_second = " + std::to_string(kFlowRate));
    admitted_count += restarted.flood_udp(1s)[Reason::kAdmitted];
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(admitted_count, kFlowRate * (kDurationSeconds + 1) + 4 * kDurationSeconds),
                          "admitted_count");
}

}  // namespace
}  // namespace seawall::filter
