#include <gtest/gtest.h>

#include "test_cluster.h"

namespace seawall::replication {
namespace {

constexpr size_t kSessionCount = 200;
constexpr NodeId kVoter = 2;
constexpr NodeId kFilter = 3;

class DeferredImageTest : public testing::Test {
 protected:
  DeferredImageTest() {
    cluster.options.max_sessions = 1'000'000;
    cluster.start_all();
    cluster.run_for(500ms);
    EXPECT_EQ(cluster.insert_sessions(kSessionCount, ProofLevel::kStrong), kSessionCount);
    cluster.run_for(2s);
    image = cluster.get_node(kVoter).get_image();
    cluster.options.stored_rules = cluster.get_node(kVoter).running_rules;
    cluster.kill_node(kVoter);
    cluster.run_for(500ms);
  }

  TestNode& start_with_deferred_image(NodeId id) {
    TestNode& node = cluster.start_node(id);
    node.replica.defer_image(*image.front());
    return node;
  }

  void start_transfer() {
    cluster.link_delay = 5ms;
    TestNode& voter = start_with_deferred_image(kVoter);
    ASSERT_TRUE(run_until([&] { return voter.get_status().snapshot_fraction > 0; }));
    ASSERT_LT(voter.get_status().snapshot_fraction, 0.5);
  }

  /// Restores `image` on each node that asks for it.
  bool run_until(const std::function<bool()>& condition, Duration timeout = 5s) {
    const auto restore_and_check = [&] {
      for (const auto& [id, node] : cluster.nodes) {
        if (!node->replica.take_image_request()) continue;
        ++read_count;
        for (const SharedBytes& record : image) EXPECT_TRUE(node->replica.restore_record(*record));
      }
      return condition();
    };
    return cluster.run_until(restore_and_check, timeout);
  }

  void expect_ready_with_all_sessions() {
    ASSERT_TRUE(run_until([&] { return cluster.are_all_ready(); }));
    for (const auto& [id, node] : cluster.nodes) EXPECT_EQ(node->get_status().counts.total, kSessionCount);
  }

  /// Voters 0 to 2, filters 3 to 5.
  TestCluster cluster{3, 3};
  std::vector<SharedBytes> image;
  size_t read_count = 0;
};

TEST_F(DeferredImageTest, VoterOfARunningClusterLoadsASnapshotInstead) {
  start_with_deferred_image(kVoter);
  expect_ready_with_all_sessions();
  cluster.kill_node(0);
  cluster.kill_node(1);
  run_until([] { return false; }, 1s);
  EXPECT_EQ(read_count, 0);
}

TEST_F(DeferredImageTest, VotersOfARestartedSiteReadTheirImagesAfterTheDiscovery) {
  for (const NodeId id : {0, 1, 2}) start_with_deferred_image(id);
  for (const NodeId id : {3, 4, 5}) cluster.start_node(id);
  ASSERT_TRUE(run_until([&] { return read_count == 3; }, 300ms));
  expect_ready_with_all_sessions();
}

TEST_F(DeferredImageTest, NoRecoveryStartsBeforeTheOnlyImageIsRead) {
  for (const NodeId id : {0, 1, 3, 4, 5}) cluster.start_node(id);
  start_with_deferred_image(kVoter);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_node(0).get_status().primary, std::nullopt);
  expect_ready_with_all_sessions();
}

TEST_F(DeferredImageTest, ForcedRecoveryWaitsForTheOnlyImage) {
  cluster.options.bootstrap_deadline = Instant::min();
  start_with_deferred_image(kVoter);
  cluster.options.stored_rules.reset();
  for (const NodeId id : {0, 1, 3, 4, 5}) cluster.start_node(id);
  cluster.run_for(100ms);
  std::vector<RequestId> requests;
  for (const NodeId id : {NodeId{0}, kVoter}) {
    EXPECT_EQ(cluster.get_node(id).get_status().unready_reason.find("seawall restore"), std::string::npos);
    requests.push_back(cluster.start_request(id, &Replica::force_recovery));
  }
  cluster.run_for(100ms);
  for (const RequestId request : requests) EXPECT_FALSE(cluster.results.contains(request));
  expect_ready_with_all_sessions();
}

TEST_F(DeferredImageTest, ImageRestoresTheSiteIfEveryOtherTableIsLostDuringTheSnapshot) {
  start_transfer();
  for (const NodeId id : {0, 1, 3, 4, 5}) cluster.start_node(id);
  expect_ready_with_all_sessions();
  EXPECT_EQ(read_count, 1);
}

TEST_F(DeferredImageTest, LoadingVoterReplacesAFailedPrimaryWithoutReadingItsImage) {
  start_transfer();
  cluster.kill_node(cluster.get_primary());
  expect_ready_with_all_sessions();
  EXPECT_EQ(read_count, 0);
}

TEST_F(DeferredImageTest, ImageIsReadIfNoSnapshotStarts) {
  for (const NodeId id : {0, 1, 3, 4, 5}) cluster.get_node(id).bulk_resume_time = cluster.now + 1h;
  start_with_deferred_image(kVoter);
  expect_ready_with_all_sessions();
  EXPECT_EQ(read_count, 1);
}

TEST_F(DeferredImageTest, ImageIsReadIfTheSnapshotIsSlow) {
  for (const NodeId id : {0, 1}) cluster.get_node(id).part_transmission_time = 20ms;
  const TestNode& voter = start_with_deferred_image(kVoter);
  ASSERT_TRUE(run_until([&] { return voter.get_status().is_verified; }, 1300ms));
  EXPECT_EQ(read_count, 1);
  expect_ready_with_all_sessions();
}

TEST_F(DeferredImageTest, ImageIsReadWhileTheViewAwaitsANode) {
  cluster.kill_node(5);
  for (const NodeId id : {0, 1, 2}) start_with_deferred_image(id);
  for (const NodeId id : {3, 4}) cluster.start_node(id);
  ASSERT_TRUE(run_until([&] { return cluster.get_node(kFilter).get_status().is_current; }));
  read_count = 0;
  start_with_deferred_image(kVoter);
  EXPECT_TRUE(run_until([&] { return read_count == 1; }, 200ms));
}

}  // namespace
}  // namespace seawall::replication
