#include "session/hit_dates.h"

#include <gtest/gtest.h>

namespace seawall {
namespace {

TEST(HitDates, DateOfASlotNeverPrecedesItsLastHit) {
  for (const HitSecond start : {1U, 65'530U, 18'000'000U}) {
    HitDates dates(3);
    for (HitSecond second = start; second < start + 10; ++second) {
      dates.record_hit(0, second);
      dates.record_hit(0, start);
      EXPECT_EQ(dates.get_second(0), second);
    }
    dates.record_hit(1, start + 60'000);
    EXPECT_EQ(dates.get_second(0), start + 9);
    dates.record_hit(1, start + 200'000);
    EXPECT_GE(dates.get_second(0), start + 9);
    EXPECT_EQ(dates.get_second(1), start + 200'000);
    EXPECT_EQ(dates.get_second(2), 0);
  }
}

}  // namespace
}  // namespace seawall
