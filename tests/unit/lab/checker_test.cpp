#include "lab/checker/checker.h"

#include <gtest/gtest.h>

#include "lab/checker/history.h"

namespace seawall::lab {
namespace {

class CheckerTest : public testing::Test {
 protected:
  uint64_t count_violations(Promise promise) const { return checker_.get_findings()[promise].violation_count; }
  void push_rules(uint64_t version, uint16_t marker, PushOutcome outcome) {
    checker_.end_rule_push(checker_.begin_rule_push(version, marker), outcome);
  }

  /// Reports pressure for 5 s, and returns whether it excuses the refusal of a join at the end of that time.
  bool is_refusal_excused(JoinLimits limits, uint64_t weak_flows_per_second = 0) {
    sample_.is_under_pressure = true;
    for (int second = 0; second < 5; ++second) {
      checker_.add_possible_sessions(weak_flows_per_second, /*is_weak=*/true);
      sample_.refusal_count += refusals_per_second_;
      checker_.record_status(sample_);
    }
    std::shared_ptr<const History> history;
    checker_.refresh_snapshot(history);
    return history->has_real_pressure({now_, now_}, limits);
  }

  uint64_t refusals_per_second_ = 1;
  Instant now_;
  ClusterConfig cluster_ = make_loopback_cluster(3, 4, 20'000);
  Checker checker_{cluster_, {.max_weak_sessions = 10, .weak_sessions_per_second = 1000}, [this] {
                     return now_ += std::chrono::seconds(1);
                   }};
  StatusSample sample_{.node = 3, .is_ready = true, .table_version = "1:a:7", .table_digest = "00ff"};
};

TEST_F(CheckerTest, P2FailsOnOneVersionWithTwoDigestsAndOnAMissingVersion) {
  checker_.record_status(sample_);
  checker_.record_status(sample_);
  EXPECT_EQ(count_violations(Promise::kP2), 0);
  sample_.table_digest = "0100";
  checker_.record_status(sample_);
  EXPECT_EQ(count_violations(Promise::kP2), 1);
  sample_.table_version.clear();
  checker_.record_status(sample_);
  EXPECT_EQ(count_violations(Promise::kP2), 2);
}

TEST_F(CheckerTest, P3FailsOnAnOlderVersionAfterARestart) {
  for (const uint64_t version : {1, 3, 0, 3, 2}) {
    sample_.rule_version = version;
    checker_.record_status(sample_);
  }
  EXPECT_EQ(count_violations(Promise::kP3), 1);
}

TEST_F(CheckerTest, P3FailsOnAnAcceptedConflictingOrStalePush) {
  push_rules(2, 102, PushOutcome::kAccepted);
  push_rules(2, 103, PushOutcome::kRefused);
  EXPECT_EQ(count_violations(Promise::kP3), 0);
  push_rules(2, 104, PushOutcome::kAccepted);
  EXPECT_EQ(count_violations(Promise::kP3), 1);
  push_rules(1, 105, PushOutcome::kAccepted);
  EXPECT_GT(count_violations(Promise::kP3), 1);
}

TEST_F(CheckerTest, P3FailsOnARenumberedPushWithoutAFailover) {
  checker_.renumber_rule_push(checker_.begin_rule_push(2, 102), 3);
  EXPECT_EQ(count_violations(Promise::kP3), 1);
  checker_.begin_fault({.kind = FaultKind::kKill, .nodes = {0}});
  checker_.renumber_rule_push(checker_.begin_rule_push(4, 103), 5);
  EXPECT_EQ(count_violations(Promise::kP3), 1);
}

TEST_F(CheckerTest, ReportedPressureIsRealOnlyAtALimitThatAppliesToTheJoin) {
  EXPECT_FALSE(is_refusal_excused({.is_weak = true}, 100));
  EXPECT_TRUE(is_refusal_excused({.may_exceed_quota = true}));
  EXPECT_TRUE(is_refusal_excused({.is_weak = true}, 1000));
  EXPECT_FALSE(is_refusal_excused({}, 1000));
  sample_.session_count = sample_.weak_session_count = 8;
  EXPECT_TRUE(is_refusal_excused({.is_weak = true}));
  EXPECT_FALSE(is_refusal_excused({}));
  sample_.session_count = cluster_.max_sessions;
  EXPECT_TRUE(is_refusal_excused({}));
}

TEST_F(CheckerTest, AnOverloadBesideANearlyFullTableIsNoRealPressure) {
  sample_.session_count = cluster_.max_sessions * 95 / 100;
  refusals_per_second_ = 0;
  EXPECT_FALSE(is_refusal_excused({.is_weak = true, .may_exceed_quota = true}));
}

TEST_F(CheckerTest, P7FailsOnMoreWeakSessionsThanFlows) {
  checker_.add_possible_sessions(5, /*is_weak=*/true);
  for (const uint64_t count : {5, 6}) {
    sample_.session_count = sample_.weak_session_count = count;
    checker_.record_status(sample_);
  }
  EXPECT_EQ(count_violations(Promise::kP7), 1);
}

TEST_F(CheckerTest, P7FailsOnMoreSessionsThanTheGroundTruthOrTheWeakCapAllows) {
  checker_.add_possible_sessions(100, /*is_weak=*/false);
  for (const auto& [strong_count, weak_count] : {std::pair{100, 10}, {101, 10}, {100, 11}}) {
    sample_.session_count = strong_count + weak_count;
    sample_.weak_session_count = weak_count;
    checker_.record_status(sample_);
  }
  EXPECT_EQ(count_violations(Promise::kP7), 2);
}

}  // namespace
}  // namespace seawall::lab
