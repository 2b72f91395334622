#include "lab/run/stall_detector.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include "io/clock.h"

namespace seawall::lab {
namespace {

[[noreturn]] void exit_with_activity_of_unprivileged_detector() {
  constexpr uid_t kNobody = 65'534;
  const rlimit no_real_time{};
  if (setrlimit(RLIMIT_RTPRIO, &no_real_time) != 0 || (geteuid() == 0 && setuid(kNobody) != 0)) _exit(2);
  Checker checker(make_loopback_cluster(3, 4, 20'000), {}, read_clock);
  _exit(StallDetector(checker, std::array{0U}).is_active() ? 1 : 0);
}

TEST(StallDetectorDeathTest, IsInactiveWithoutRealTimePriority) {
  EXPECT_EXIT(exit_with_activity_of_unprivileged_detector(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace seawall::lab
