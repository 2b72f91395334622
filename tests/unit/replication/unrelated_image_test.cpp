// A site runs without the voters' disks, and their images then return beside its table.

#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr std::array<NodeId, 3> kVoters{0, 1, 2};
constexpr size_t kStoredCount = 10;
constexpr size_t kNewCount = 5;

class UnrelatedImageTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.limits.timeouts.fill(60s);
    cluster.start_all();
    cluster.run_for(500ms);
    older_image = cluster.get_node(0).get_image();
    ASSERT_EQ(cluster.insert_sessions(kStoredCount, ProofLevel::kStrong), kStoredCount);
    cluster.run_for(1s);
    for (const NodeId voter : kVoters) images.at(voter) = cluster.get_node(voter).get_image();

    cluster.nodes.clear();
    cluster.start_all();
    for (const NodeId voter : kVoters) cluster.start_node(voter);  // Raises the epoch above that of the images.
    wait_until_ready();
    cluster.run_for(500ms);
    ASSERT_EQ(cluster.insert_sessions(kNewCount, ProofLevel::kStrong), kNewCount);
  }

  void wait_until_ready() {
    ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
  }

  void start_from_image(NodeId voter) {
    TestNode& node = cluster.start_node(voter);
    for (const SharedBytes& record : images.at(voter)) ASSERT_TRUE(node.replica.restore_record(*record));
  }

  void expect_session_count(size_t expected_count) {
    wait_until_ready();
    for (const auto& [id, node] : cluster.nodes) EXPECT_EQ(node->table.get_counts().total, expected_count) << id;
  }

  TestCluster cluster{3, 2};
  std::array<std::vector<SharedBytes>, kVoters.size()> images;
  std::vector<SharedBytes> older_image;
};

TEST_F(UnrelatedImageTest, RecoveryKeepsTheSessionsOfBothTablesForOneTimeout) {
  for (const NodeId voter : kVoters) start_from_image(voter);
  expect_session_count(kStoredCount + kNewCount);
  cluster.run_for(59s);
  expect_session_count(kStoredCount + kNewCount);
  cluster.run_for(63s);
  expect_session_count(0);
}

TEST_F(UnrelatedImageTest, FirstVoterKeepsTheOnlyCompleteImageUntilTheOthersStart) {
  images = {older_image, {}, images.at(2)};
  for (const NodeId voter : kVoters) cluster.kill_node(voter);
  for (const NodeId voter : {2, 1, 0}) {
    cluster.run_for(2s);
    start_from_image(voter);
  }
  expect_session_count(kStoredCount + kNewCount);
}

TEST_F(UnrelatedImageTest, SingleImageRevivesNothing) {
  for (const NodeId voter : kVoters) {
    for (const NodeId other : kVoters) cluster.start_node(other);
    start_from_image(voter);
    expect_session_count(kNewCount);
  }
}

TEST_F(UnrelatedImageTest, ImagesThatReturnOneAtATimeKeepTheirSessions) {
  for (const NodeId voter : kVoters) {
    start_from_image(voter);
    wait_until_ready();
  }
  cluster.run_for(250ms);  // No recovery awaits the resubmission.
  expect_session_count(kStoredCount + kNewCount);
  cluster.run_for(59s);
  expect_session_count(kStoredCount + kNewCount);
  cluster.run_for(63s);
  expect_session_count(0);
}

TEST_F(UnrelatedImageTest, SecondImageIsKeptIfTheFirstVoterConnectsLate) {
  const NodeId first_voter = (cluster.get_primary() + 1) % kVoters.size();
  const NodeId second_voter = (first_voter + 1) % kVoters.size();
  start_from_image(first_voter);
  expect_session_count(kNewCount);
  cluster.cut_link(first_voter, second_voter);
  start_from_image(second_voter);
  cluster.run_for(1s);
  cluster.cut_links.clear();
  cluster.run_for(1s);
  expect_session_count(kStoredCount + kNewCount);
}

TEST_F(UnrelatedImageTest, SingleImageIsReplacedWhileAnotherVoterIsDown) {
  const NodeId failed_voter = (cluster.get_primary() + 1) % kVoters.size();
  cluster.kill_node(failed_voter);
  start_from_image((failed_voter + 1) % kVoters.size());
  expect_session_count(kNewCount);
}

}  // namespace
}  // namespace seawall::replication
