// Two intact voters readmit the one that was lost, without the third.

#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

/// Cuts off voter 2 and both filters until they are lost, then kills voter 1 and restores the links. Returns true if
/// the remaining nodes become ready. With `restarts_filter`, filter 4 restarts during the cut.
bool recover_with_lost_voter(bool restarts_filter) {
  TestCluster cluster{3, 2};
  cluster.start_all();
  for (const NodeId isolated : {2, 3, 4}) {
    for (const NodeId voter : {0, 1}) cluster.cut_link(isolated, voter);
  }
  cluster.run_for(3s);
  if (restarts_filter) cluster.start_node(4);
  cluster.run_for(1s);
  cluster.kill_node(1);
  cluster.cut_links.clear();
  return cluster.run_until([&] { return cluster.are_all_ready(); });
}

TEST(Readmission, LostVoterIsReadmittedBesideARestartedFilter) {
  ASSERT_TRUE(recover_with_lost_voter(/*restarts_filter=*/false));
  EXPECT_TRUE(recover_with_lost_voter(/*restarts_filter=*/true));
}

TEST(Readmission, RestartedFiltersKeepTheThirdVoterFromLeadingARecovery) {
  TestCluster cluster{3, 2};
  cluster.start_all();
  for (const NodeId peer : {0, 1, 3, 4}) cluster.cut_link(2, peer);
  cluster.run_for(4s);
  for (const NodeId peer : {0, 3, 4}) cluster.cut_link(1, peer);
  for (const NodeId filter : {3, 4}) cluster.start_node(filter);
  cluster.run_for(1s);

  // Voters 0 and 2 recover, while voter 1 still believes that voter 2 acknowledges nothing.
  cluster.cut_links.clear();
  for (const NodeId peer : {0, 2, 3, 4}) cluster.cut_link(1, peer);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(4).get_status().health == Health::kReady; }));
  cluster.run_for(500ms);
  ASSERT_EQ(cluster.insert_sessions(10, ProofLevel::kStrong), 10);

  cluster.kill_node(2);
  cluster.start_node(0);
  cluster.cut_links.clear();
  EXPECT_FALSE(cluster.run_until([&] { return cluster.get_node(1).get_status().health == Health::kReady; }));
  cluster.start_node(2);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
  for (const auto& [id, node] : cluster.nodes) EXPECT_EQ(node->table.get_counts().total, 10) << "node " << id;
}

TEST(Readmission, OneOfTwoFiltersKeepsTheThirdVoterFromLeadingARecovery) {
  for (const bool restarts_filter : {false, true}) {
    TestCluster cluster{3, 2};
    cluster.limits.timeouts.fill(60s);
    cluster.start_all();
    for (const NodeId peer : {0, 1, 3, 4}) cluster.cut_link(2, peer);
    cluster.run_for(4s);

    // Voter 1 and filter 3 never hear of the view that readmits voter 2.
    cluster.cut_links.clear();
    for (const NodeId isolated : {1, 3}) {
      for (const NodeId peer : {0, 2, 4}) cluster.cut_link(isolated, peer);
    }
    cluster.run_for(2s);
    ASSERT_EQ(cluster.insert_sessions(10, ProofLevel::kStrong), 10);

    auto paused = cluster.nodes.extract(2);
    cluster.start_node(0);
    if (restarts_filter) cluster.start_node(4);
    const auto is_third_voter_ready = [&] { return cluster.get_node(1).get_status().health == Health::kReady; };
    cluster.cut_links.clear();
    for (const NodeId peer : {0, 1, 3}) cluster.cut_link(4, peer);
    EXPECT_FALSE(cluster.run_until(is_third_voter_ready));
    cluster.cut_links.clear();
    EXPECT_FALSE(cluster.run_until(is_third_voter_ready));
    cluster.nodes.insert(std::move(paused));
    ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
    for (const auto& [id, node] : cluster.nodes) EXPECT_EQ(node->table.get_counts().total, 10) << "node " << id;
  }
}

size_t count_inserts_after_two_failures(int crash_count) {
  TestCluster cluster{3, 2};
  cluster.limits.timeouts.fill(60s);
  cluster.start_all();
  EXPECT_EQ(cluster.insert_sessions(500, ProofLevel::kStrong), 500);
  EXPECT_EQ(cluster.insert_sessions(480, ProofLevel::kStrong), 480);
  for (int crash_index = 0; crash_index < crash_count; ++crash_index) {
    cluster.start_node(2);
    cluster.run_for(3s);
  }
  for (const NodeId id : {0, 4}) cluster.kill_node(id);
  cluster.run_for(10s);
  return cluster.insert_sessions(1, ProofLevel::kStrong, 1);
}

TEST(Readmission, WaitingVoterReplacesAVoterThatFailsWithAFilter) {
  EXPECT_EQ(count_inserts_after_two_failures(1), 1);
  EXPECT_EQ(count_inserts_after_two_failures(2), 1);
}

}  // namespace
}  // namespace seawall::replication
