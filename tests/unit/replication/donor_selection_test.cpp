#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace seawall::replication {
namespace {

using testing::ElementsAre;

constexpr std::array<NodeId, 3> kVoters{0, 1, 2};
constexpr NodeId kFirstFilter = 3;
constexpr NodeId kFilterCount = 12;

class DonorSelectionTest : public testing::Test {
 protected:
  DonorSelectionTest() {
    cluster.options.max_sessions = 100'000;
    cluster.start_all();
    cluster.run_for(500ms);
  }

  void restart_filters(NodeId count) {
    for (NodeId index = 0; index < count; ++index) cluster.kill_node(kFirstFilter + index);
    cluster.run_for(200ms);
    for (NodeId index = 0; index < count; ++index) {
      cluster.start_node(kFirstFilter + index).event_listener = [this](const Event& event) {
        if (event.kind == EventKind::kSnapshotStarted) ++snapshot_counts.at(event.node);
      };
    }
  }

  bool wait_until_ready() {
    return cluster.run_until([this] { return cluster.are_all_ready(); });
  }

  TestCluster cluster{kVoters.size(), kFilterCount};
  /// By donor.
  std::array<size_t, kVoters.size()> snapshot_counts{};
};

TEST_F(DonorSelectionTest, FewFiltersLoadEvenlyFromTheBackups) {
  restart_filters(4);
  ASSERT_TRUE(wait_until_ready());
  for (const NodeId id : kVoters) EXPECT_EQ(snapshot_counts.at(id), id == cluster.get_primary() ? 0 : 2);
}

TEST_F(DonorSelectionTest, AllFiltersLoadEvenlyFromAllVoters) {
  restart_filters(kFilterCount);
  ASSERT_TRUE(wait_until_ready());
  EXPECT_THAT(snapshot_counts, ElementsAre(4, 4, 4));
}

TEST_F(DonorSelectionTest, FiltersOfARestartedSiteWaitForAVoterThatIsVerifiedLater) {
  ASSERT_EQ(cluster.insert_sessions(100, ProofLevel::kStrong), 100);
  cluster.run_for(1s);
  const std::vector<SharedBytes> image = cluster.get_node(0).get_image();
  for (const NodeId id : kVoters) cluster.kill_node(id);
  restart_filters(kFilterCount);
  for (const NodeId id : kVoters) {
    TestNode& voter = cluster.start_node(id);
    for (const SharedBytes& record : image) ASSERT_TRUE(voter.replica.restore_record(*record));
  }
  cluster.get_node(2).send_delay = 30ms;
  ASSERT_TRUE(wait_until_ready());
  EXPECT_THAT(snapshot_counts, ElementsAre(4, 4, 4));
}

TEST(SnapshotDonor, BacklogOfItsWorkersSlowsItOnlyWithoutSpareCores) {
  for (const bool has_spare_cores : {false, true}) {
    TestCluster cluster{3, 1};
    cluster.options.max_sessions = 1'000'000;
    cluster.options.has_spare_cores = has_spare_cores;
    cluster.start_all();
    cluster.run_for(500ms);
    ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
    for (const NodeId id : kVoters) cluster.get_node(id).replica.set_worker_backlog(true);
    const TestNode& filter = cluster.start_node(kFirstFilter);
    const Duration timeout = 2ms * filter.table.get_partition_count();
    EXPECT_EQ(cluster.run_until([&] { return filter.get_status().is_verified; }, timeout), has_spare_cores);
  }
}

}  // namespace
}  // namespace seawall::replication
