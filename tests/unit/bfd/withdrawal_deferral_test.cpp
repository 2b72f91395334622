#include "bfd/withdrawal_deferral.h"

#include <gtest/gtest.h>

namespace seawall::bfd {
namespace {

using namespace std::chrono_literals;
using enum WithdrawalDeferral::Action;

class WithdrawalDeferralTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(run_step(0ms, true), kSendUp); }

  WithdrawalDeferral::Action run_step(Duration delay, bool is_healthy) {
    now += delay;
    return deferral.choose_action(is_healthy, [this] { return may_recover; }, now);
  }

  void stall_thread(Duration duration) {
    deferral.record_stall(now, now + duration);
    now += duration;
  }

  WithdrawalDeferral deferral;
  Instant now{1h};
  bool may_recover = true;
};

TEST_F(WithdrawalDeferralTest, WithdrawalWithoutAStallIsImmediate) {
  stall_thread(9ms);
  EXPECT_EQ(run_step(0ms, false), kSendDown);
}

TEST_F(WithdrawalDeferralTest, HealthThatReturnsSoonAfterAStallCausesNoWithdrawal) {
  stall_thread(110ms);
  EXPECT_EQ(run_step(0ms, false), kStaySilent);
  EXPECT_EQ(run_step(2ms, true), kSendUp);
}

TEST_F(WithdrawalDeferralTest, NodeThatHasNotCaughtUpWithdraws) {
  may_recover = false;
  stall_thread(200ms);
  EXPECT_EQ(run_step(0ms, false), kStaySilent);
  EXPECT_EQ(run_step(9ms, true), kStaySilent);
  EXPECT_EQ(run_step(1ms, true), kSendDown);
}

TEST_F(WithdrawalDeferralTest, FurtherStallsDoNotProlongTheSilence) {
  stall_thread(110ms);
  EXPECT_EQ(run_step(0ms, false), kStaySilent);
  stall_thread(20ms);
  EXPECT_EQ(run_step(0ms, false), kSendDown);
  stall_thread(20ms);
  EXPECT_EQ(run_step(0ms, false), kSendDown);
}

}  // namespace
}  // namespace seawall::bfd
