// Recovery views without the third voter, which rest on the filters that survived.

#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr NodeId kFilter = 3;
constexpr size_t kSessionCount = 10;

/// `holder` and `restarted` establish sessions without `outdated`, which then meets a new process of `restarted`.
class PartialRecoveryTest : public testing::Test {
 protected:
  PartialRecoveryTest() {
    cluster.start_all();
    restarted = cluster.get_primary();
    outdated = (restarted + 1) % 3;
    holder = (restarted + 2) % 3;
  }

  /// Restores all other links.
  void isolate_node(NodeId node) {
    cluster.cut_links.clear();
    for (NodeId peer = 0; peer <= kFilter; ++peer) cluster.cut_link(node, peer);
  }

  size_t count_sessions(NodeId node) { return cluster.get_node(node).table.get_counts().total; }

  /// Returns true if `holder` has applied the sessions.
  bool submit_sessions() {
    for (uint32_t remote = 1; remote <= kSessionCount; ++remote) {
      const SessionEntry entry{{Address::from_ipv4(remote), Address::from_ipv4(0)}, {.proof = ProofLevel::kStrong}};
      cluster.get_node(holder).replica.submit_inserts(std::array{entry}, InsertKind::kConfirmed, cluster.now);
    }
    return cluster.run_until([this] { return count_sessions(holder) == kSessionCount; });
  }

  void establish_in_a_later_view() {
    std::swap(outdated, restarted);
    isolate_node(outdated);
    cluster.run_for(1s);
    ASSERT_TRUE(submit_sessions());
    ASSERT_TRUE(cluster.run_until([this] { return count_sessions(kFilter) == kSessionCount; }));
    isolate_node(holder);
    cluster.start_node(restarted);
  }

  void lose_holder() {
    cluster.run_for(100ms);
    isolate_node(holder);
    cluster.run_for(4s);
  }

  bool establish_with_the_lost_holder() {
    isolate_node(outdated);
    for (const NodeId voter : {holder, restarted}) cluster.cut_link(kFilter, voter);
    if (!submit_sessions()) return false;
    cluster.run_for(500ms);
    isolate_node(holder);
    cluster.start_node(restarted);
    return true;
  }

  bool is_filter_ready() { return cluster.get_node(kFilter).get_status().health == Health::kReady; }

  bool is_filter_ready_without_sessions() {
    return cluster.run_until([this] { return is_filter_ready() && count_sessions(kFilter) < kSessionCount; });
  }

  void expect_wait_for_holder() {
    EXPECT_FALSE(is_filter_ready_without_sessions());
    cluster.cut_links.clear();
    ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
    EXPECT_EQ(count_sessions(kFilter), kSessionCount);
  }

  void expect_recovery_without_holder() {
    cluster.start_node(restarted);
    cluster.run_for(1s);
    EXPECT_TRUE(is_filter_ready());
  }

  TestCluster cluster{3, 1};
  NodeId restarted = 0;
  NodeId outdated = 0;
  NodeId holder = 0;
};

TEST_F(PartialRecoveryTest, RestartedFilterIsNoSurvivor) {
  establish_in_a_later_view();
  cluster.start_node(kFilter);
  expect_wait_for_holder();
}

TEST_F(PartialRecoveryTest, FilterThatKeptRunningIsASurvivor) {
  lose_holder();
  expect_recovery_without_holder();
}

TEST_F(PartialRecoveryTest, LostVoterNeedsARecoveryView) {
  lose_holder();
  ASSERT_FALSE(establish_with_the_lost_holder());
  isolate_node(outdated);
  ASSERT_TRUE(cluster.run_until([this] { return is_filter_ready(); }));
  ASSERT_TRUE(submit_sessions());
}

TEST_F(PartialRecoveryTest, RecoveryNeedsNoLostVoterAfterItsRestart) {
  cluster.run_for(100ms);
  cluster.start_node(holder);
  ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
  lose_holder();
  expect_recovery_without_holder();
}

}  // namespace
}  // namespace seawall::replication
