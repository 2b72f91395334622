#include "lab/traffic/model/pacing.h"

#include <gmock/gmock.h>

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

TEST(BurstPool, YieldsExactlyTheBurstsThatItAccepted) {
  BurstPool pool;
  EXPECT_EQ(pool.add_bursts(3, 5), 3);
  EXPECT_EQ(pool.add_bursts(3, 5), 2);
  EXPECT_EQ(pool.add_bursts(3, 5), 0);
  int taken_count = 0;
  while (pool.try_take_burst()) ++taken_count;
  EXPECT_EQ(taken_count, 5);
}

TEST(TimerCalendarTest, RunsEachItemOnceAndNeverEarly) {
  TimerCalendar<int> timers;
  for (const int due_us : {2900, 100, 2100, 5000}) timers.schedule(Instant(due_us * 1us), due_us);
  const auto run_due = [&](Duration now) {
    std::vector<int> items;
    timers.run_due(Instant(now), [](int) {}, [&](int item) { items.push_back(item); });
    return items;
  };
  EXPECT_THAT(run_due(2500us), ElementsAre(100, 2100));
  EXPECT_THAT(run_due(2899us), ElementsAre());
  EXPECT_THAT(run_due(5ms), ElementsAre(2900, 5000));
}

TEST(Accumulator, ReachesAWholeTotalDespiteRoundingErrors) {
  Accumulator accumulator;
  uint64_t count = 0;
  for (int step = 0; step < 10; ++step) count += accumulator.add(0.1);
  EXPECT_EQ(count, 1);
}

}  // namespace
}  // namespace seawall::lab
