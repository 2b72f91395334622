#include "lab/traffic/players/streams.h"

#include <gtest/gtest.h>

namespace seawall::lab {
namespace {

TEST(StreamsTest, OneSweepVisitsEveryPhaseOnce) {
  for (const uint32_t session_count : {0, 1, 16, 17, 1001, 2'845'715}) {
    const uint32_t phase_count = Streams::get_phase_count(session_count);
    ASSERT_GE(phase_count, session_count);
    std::vector<int> visit_counts(phase_count);
    uint32_t phase = 0;
    for (uint32_t step = 0; step < phase_count; ++step, phase = Streams::get_next_phase(phase, phase_count)) {
      ++visit_counts.at(phase);
    }
    EXPECT_EQ(std::ranges::count(visit_counts, 1), phase_count);
    EXPECT_EQ(phase, 0);
  }
}

}  // namespace
}  // namespace seawall::lab
