// A forced recovery from empty disks gives the rules a RestoreMark, and the absent node then returns.
// EXPECT_NONFATAL_FAILURE marks a known issue of the README.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

class KnownRestoreMarkTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.options.initial_rules.value().restore_change_log = restore_log;
    cluster.read_restore_mark = [this](const RuleSet& rule_set) {
      const bool is_restored = std::ranges::equal(rule_set.get_change_log(), *restore_log);
      return RestoreMark{.time = is_restored ? kRestoreTime : 0, .has_requested_change = rule_set.content->size() > 1};
    };
  }
  void restore_and_edit_without(NodeId absent_id) {
    std::erase_if(cluster.nodes, [&](const auto& item) { return item.first != absent_id; });
    for (const RosterEntry& node : cluster.options.roster.nodes) {
      if (node.id != absent_id) cluster.start_node(node.id);
    }
    cluster.run_for(1s);
    ASSERT_EQ(cluster.run_request(1, &Replica::force_recovery).outcome, RequestOutcome::kSucceeded);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(1).get_status().health == Health::kReady; }));
    const RequestResult result = cluster.run_request(1, [](Replica& replica, RequestId id, Instant now) {
      replica.edit_rules(id, std::make_shared<const Bytes>(1, 1), now);
    });
    ASSERT_EQ(result.outcome, RequestOutcome::kSucceeded);
  }
  void start_filter_with_higher_version(int64_t push_time, const SharedBytes& change_log) {
    RuleSet rule_set{make_rule_set_id(3, *returning_content), "", push_time, returning_content, change_log};
    rule_set.id.view = cluster.get_node(0).running_rules.id.view;
    cluster.options.stored_rules = rule_set;
    cluster.start_node(kReturningFilter);
  }
  bool runs_returning_content() { return *cluster.get_node(0).running_rules.content == *returning_content; }

  static constexpr NodeId kReturningFilter = 4;
  static constexpr int64_t kRestoreTime = 100;
  const SharedBytes restore_log = std::make_shared<const Bytes>(1, 255);
  const SharedBytes returning_content = std::make_shared<const Bytes>(Bytes{0, 1, 2});
  TestCluster cluster{3, 2};
};

TEST_F(KnownRestoreMarkTest, EditsAfterARestoreSurviveACrashOfTheirOnlyHolder) {
  restore_and_edit_without(kReturningFilter);
  start_filter_with_higher_version(kRestoreTime + 1, restore_log);
  cluster.get_node(kReturningFilter).bulk_resume_time = cluster.now + 1h;
  cluster.run_for(1s);
  cluster.kill_node(kReturningFilter);
  cluster.run_for(5s);
  start_filter_with_higher_version(kRestoreTime + 1, restore_log);
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.are_all_ready());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(runs_returning_content()), "runs_returning_content");
}

TEST_F(KnownRestoreMarkTest, OldDiskUndoesNoEditAfterARestoreWithASlowClock) {
  restore_and_edit_without(kReturningFilter);
  start_filter_with_higher_version(kRestoreTime + 1, std::make_shared<const Bytes>(1, 254));
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.are_all_ready());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(runs_returning_content()), "runs_returning_content");
}

TEST_F(KnownRestoreMarkTest, VoterThatWasCutOffDuringARestoreUndoesNoEdit) {
  cluster.options.stored_rules = RuleSet{make_rule_set_id(3, *returning_content), "", 0, returning_content};
  cluster.start_all();
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    cluster.start_node(cluster.get_primary());  // Raises the view.
    cluster.run_for(3s);
  }
  for (NodeId id = 1; id <= kReturningFilter; ++id) cluster.cut_link(0, id);
  cluster.options.stored_rules.reset();
  restore_and_edit_without(0);
  ASSERT_EQ(*cluster.get_node(1).running_rules.content, (Bytes{0, 1}));
  cluster.cut_links.clear();
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.are_all_ready());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(runs_returning_content()), "runs_returning_content");
}

}  // namespace
}  // namespace seawall::replication
