// A site runs without the voters' disks, and their images then return beside its table.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr std::array<NodeId, 3> kVoters{0, 1, 2};
constexpr size_t kStoredCount = 10;
constexpr size_t kNewCount = 5;

class ReturningImageTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.limits.timeouts.fill(60s);
    cluster.start_all();
    cluster.run_for(500ms);
    older_image = cluster.get_node(0).get_image();
    ASSERT_EQ(cluster.insert_sessions(kStoredCount, ProofLevel::kStrong), kStoredCount);
    cluster.run_for(1s);
    save_images();
  }

  void save_images() {
    for (const NodeId voter : kVoters) images.at(voter) = cluster.get_node(voter).get_image();
  }

  void start_without_images() {
    cluster.nodes.clear();
    cluster.start_all();
    for (const NodeId voter : kVoters) cluster.start_node(voter);  // Raises the epoch to 2.
    wait_until_ready();
    cluster.run_for(500ms);
    ASSERT_EQ(cluster.insert_sessions(kNewCount, ProofLevel::kStrong), kNewCount);
  }

  void raise_epoch_of_images(int epoch_count = 3) {
    for (int restart_count = 0; restart_count < epoch_count; ++restart_count) {
      for (const NodeId voter : kVoters) start_from_image(voter);
      wait_until_ready();
      cluster.run_for(1s);
      save_images();
    }
  }

  void return_image(NodeId voter) {
    start_from_image(voter);
    wait_until_ready();
    cluster.run_for(250ms);  // No recovery awaits the resubmission.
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

class UnrelatedImageTest : public ReturningImageTest {
 protected:
  void SetUp() override {
    ReturningImageTest::SetUp();
    start_without_images();
  }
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

TEST_F(ReturningImageTest, OutdatedImageRevivesNoSessionThatANewerImageHasExpired) {
  constexpr size_t kLiveCount = 3;
  const std::vector<SharedBytes> outdated_image = images.at(2);
  cluster.run_for(123s);
  expect_session_count(0);
  ASSERT_EQ(cluster.insert_sessions(kLiveCount, ProofLevel::kStrong), kLiveCount);
  cluster.run_for(1s);
  save_images();
  images.at(2) = outdated_image;
  std::array order = kVoters;
  do {
    SCOPED_TRACE(testing::PrintToString(order));
    start_without_images();
    for (const NodeId voter : order) return_image(voter);
    expect_session_count(kLiveCount + kNewCount);
  } while (std::ranges::next_permutation(order).found);

  // The outdated image does not start the new timeout of the live sessions.
  start_without_images();
  for (const NodeId voter : {0, 2}) return_image(voter);
  cluster.run_for(123s);
  return_image(1);
  expect_session_count(kLiveCount);
}

TEST_F(UnrelatedImageTest, ThirdImageRevivesNoSessionAfterItsNewTimeout) {
  for (const NodeId voter : {0, 1}) return_image(voter);
  expect_session_count(kStoredCount + kNewCount);
  cluster.run_for(123s);
  return_image(2);
  expect_session_count(0);
}

TEST_F(UnrelatedImageTest, ThirdImageAddsTheSessionsThatTheSecondLacks) {
  images.at(0) = older_image;
  for (const NodeId voter : {1, 0, 2}) return_image(voter);
  expect_session_count(kStoredCount + kNewCount);
}

// Expected to fail: a known issue of the README.
TEST_F(UnrelatedImageTest, SessionsThatOnlyTheFirstImageHasReturnWithTheSecond) {
  images.at(0) = older_image;
  for (const NodeId voter : {1, 0}) return_image(voter);
  const size_t session_count = cluster.get_node(0).table.get_counts().total;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(session_count, kStoredCount + kNewCount), "session_count");
}

TEST_F(UnrelatedImageTest, FirstImageAddsItsSessionsIfItIsRestoredAgain) {
  images.at(0) = older_image;
  for (const NodeId voter : {1, 0, 1}) return_image(voter);
  expect_session_count(kStoredCount + kNewCount);
}

TEST_F(ReturningImageTest, SecondImageIsKeptIfItLacksTheLastViewOfTheFirst) {
  const NodeId old_primary = cluster.get_primary();
  const NodeId other_voter = (old_primary + 1) % kVoters.size();
  cluster.kill_node(old_primary);
  cluster.run_for(2s);
  images.at(other_voter) = cluster.get_node(other_voter).get_image();
  start_without_images();
  for (const NodeId voter : {other_voter, old_primary}) return_image(voter);
  expect_session_count(kStoredCount + kNewCount);
}

TEST_F(ReturningImageTest, SingleImageOfAHigherEpochLosesARecoveryToAnIntactVoter) {
  raise_epoch_of_images();
  for (const NodeId voter : kVoters) {
    start_without_images();
    cluster.start_node((voter + 1) % kVoters.size());
    return_image(voter);
    expect_session_count(kNewCount);
  }
}

TEST_F(ReturningImageTest, SingleImageOfAHigherEpochLosesARecoveryToTheFilters) {
  raise_epoch_of_images();
  for (const NodeId voter : kVoters) {
    start_without_images();
    for (const NodeId other : kVoters) cluster.start_node(other);
    return_image(voter);
    expect_session_count(kNewCount);
  }
}

TEST_F(ReturningImageTest, TwoImagesOfAHigherEpochAddTheirSessionsToThoseOfAnIntactVoter) {
  raise_epoch_of_images();
  for (const NodeId voter : kVoters) {
    start_without_images();
    start_from_image((voter + 1) % kVoters.size());
    return_image(voter);
    expect_session_count(kStoredCount + kNewCount);
  }
}

class MissingVoterImageTest : public ReturningImageTest {
 protected:
  /// A backup returns with the image of a site that had `view_count` more views. Returns the other, which is down.
  NodeId return_image_while_a_backup_is_down(int view_count) {
    raise_epoch_of_images(view_count);
    start_without_images();
    const NodeId missing_voter = (cluster.get_primary() + 1) % kVoters.size();
    cluster.kill_node(missing_voter);
    cluster.run_for(5s);
    start_from_image((missing_voter + 1) % kVoters.size());
    cluster.run_for(20s);
    return missing_voter;
  }
};

// Expected to fail: a known issue of the README.
TEST_F(MissingVoterImageTest, NewSessionsDoNotWaitForTheMissingVoter) {
  const NodeId missing_voter = return_image_while_a_backup_is_down(3);
  const size_t inserted_count = cluster.insert_sessions(1, ProofLevel::kStrong);
  cluster.start_node(missing_voter);
  wait_until_ready();
  cluster.run_for(1s);
  EXPECT_LE(cluster.get_node(0).table.get_counts().total, kNewCount + 1);
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(inserted_count, 1), "inserted_count");
}

// Expected to fail: a known issue of the README.
TEST_F(MissingVoterImageTest, SingleImageWithOver64ViewsRevivesNothing) {
  cluster.start_node(return_image_while_a_backup_is_down(70));
  wait_until_ready();
  cluster.run_for(250ms);  // No recovery awaits the resubmission.
  const size_t session_count = cluster.get_node(0).table.get_counts().total;
  EXPECT_TRUE(session_count == kNewCount || session_count == kStoredCount + kNewCount) << session_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(session_count, kNewCount), "session_count");
}

}  // namespace
}  // namespace seawall::replication
