#include "lab/traffic/results/join_log.h"
#include <gtest/gtest.h>

namespace seawall::lab {
namespace {

TEST(JoinLogTest, ASuccessCountsOnlyOnceEveryEarlierJoinHasEnded) {
  Statistics statistics{.classes = std::vector<ClassStatistics>(1)};
  const ClassCounts& counts = statistics.classes[0].counts;
  JoinLog join_log(statistics);
  const uint64_t slow_number = join_log.begin_join(0);
  join_log.finish_join(0, join_log.begin_join(0), {.join_time = Duration(1), .is_success = true});
  EXPECT_EQ(counts.joins.attempt_count, 0);
  EXPECT_EQ(counts.uncounted_join_count, 2);

  join_log.finish_join(0, slow_number, {});
  EXPECT_EQ(counts.joins.attempt_count, 2);
  EXPECT_EQ(counts.joins.success_count, 1);
  EXPECT_EQ(counts.uncounted_join_count, 0);
}

}  // namespace

}  // namespace seawall::lab
