#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "replication/model/messages.h"
#include "session/entry_codec.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

using testing::HasSubstr;

constexpr size_t kSessionCount = 500;
constexpr std::array<NodeId, 3> kVoters{0, 1, 2};

class DurabilityTest : public testing::Test {
 protected:
  DurabilityTest() {
    cluster.options.max_sessions = 100'000;
    cluster.start_all();
    cluster.run_for(500ms);
    EXPECT_EQ(cluster.insert_sessions(kSessionCount, ProofLevel::kStrong), kSessionCount);
    image = cluster.get_node(0).get_image();
  }

  TestNode& start_from_image(NodeId id) {
    TestNode& node = cluster.start_node(id);
    for (const SharedBytes& record : image) {
      if (!node.replica.restore_record(*record)) break;
    }
    return node;
  }
  void start_without_images() {
    for (const RosterEntry& node : cluster.options.roster.nodes) cluster.start_node(node.id);
  }
  bool wait_until_ready() {
    return cluster.run_until([&] { return cluster.are_all_ready(); });
  }
  bool has_new_image() {
    return std::ranges::any_of(kVoters, [&](NodeId id) { return cluster.get_node(id).get_image_id() != 0; });
  }

  /// Voters 0 to 2, filters 3 and 4.
  TestCluster cluster{3, 2};
  std::vector<SharedBytes> image;
};

TEST_F(DurabilityTest, SiteWithLessCapacityStaysDownAndKeepsItsImages) {
  for (const size_t max_sessions : {100, 1000}) {
    cluster.options.max_sessions = max_sessions;
    start_without_images();
    for (const NodeId id : {1, 2}) start_from_image(id);
    cluster.run_for(5s);
    EXPECT_FALSE(has_new_image());
    EXPECT_EQ(cluster.get_node(3).get_status().health, Health::kDown);
    EXPECT_THAT(cluster.get_node(1).get_status().unready_reason, HasSubstr("max_sessions"));
  }
}

TEST_F(DurabilityTest, VoterWithLessCapacityStaysDown) {
  cluster.options.max_sessions = 1000;
  const TestNode& voter = start_from_image(0);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_node(1).get_status().health, Health::kReady);
  EXPECT_EQ(voter.get_status().health, Health::kDown);
  EXPECT_THAT(voter.get_status().unready_reason, HasSubstr("max_sessions"));
}

TEST_F(DurabilityTest, VoterWithLessCapacityGivesItsImageToARecoveryButDoesNotLead) {
  start_without_images();
  cluster.options.max_sessions = 1000;
  start_from_image(0);
  const TestNode& filter = cluster.get_node(3);
  ASSERT_TRUE(cluster.run_until([&] { return filter.get_status().health == Health::kReady; }));
  EXPECT_EQ(filter.get_status().counts.total, kSessionCount);
  EXPECT_EQ(filter.get_status().max_sessions, 100'000);
}

TEST_F(DurabilityTest, RecoveryWaitsForAVoterThatIsStillReadingItsImage) {
  start_without_images();
  cluster.kill_node(2);
  cluster.run_for(10s);
  start_from_image(2);
  ASSERT_TRUE(wait_until_ready());
  EXPECT_EQ(cluster.get_node(3).get_status().counts.total, kSessionCount);
}

TEST_F(DurabilityTest, UnreadableImageBlocksARecoveryUnlessBothOtherVotersHaveTables) {
  start_without_images();
  cluster.get_node(0).replica.mark_image_unread();
  start_from_image(1);
  cluster.run_for(5s);
  EXPECT_FALSE(has_new_image());
  EXPECT_THAT(cluster.get_node(0).get_status().unready_reason, HasSubstr("cannot read the disk image"));

  start_from_image(2);
  ASSERT_TRUE(wait_until_ready());
  EXPECT_EQ(cluster.get_node(0).get_status().counts.total, kSessionCount);
}

TEST_F(DurabilityTest, RestartedVotersEstablishNoSessionBeforeOneHasAnImage) {
  for (const NodeId id : kVoters) start_from_image(id);
  const SessionEntry entry{{Address::from_ipv4(9999), Address::from_ipv4(9)}, {.proof = ProofLevel::kStrong}};
  ASSERT_TRUE(cluster.run_until(
      [&] {
        cluster.get_node(0).replica.submit_inserts({&entry, 1}, InsertKind::kConfirmed, cluster.now);
        return cluster.get_node(3).table.find(entry.key).has_value();
      },
      1s));
  EXPECT_TRUE(has_new_image());
}

TEST_F(DurabilityTest, RestartedVotersWithStalledDisksEstablishSessions) {
  for (const NodeId id : kVoters) start_from_image(id).disk_queued_bytes = size_t{8} << 20;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
}

TEST_F(DurabilityTest, SlowDisksWithImagesDelayNoInsertWhileAnotherVoterWritesItsImage) {
  const NodeId restarted = cluster.get_primary() == 1 ? 2 : 1;
  for (const NodeId id : kVoters) cluster.get_node(id).disk_queued_bytes = size_t{64} << 20;
  start_from_image(restarted).disk_queued_bytes = size_t{8} << 20;
  for (int round = 0; round < 20; ++round) {
    ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1) << round;
  }
}

TEST_F(DurabilityTest, FlushReplacesAnImageThatHasJustFailed) {
  TestNode& voter = cluster.get_node(0);
  const ImageId failed_image = voter.get_image_id();
  voter.replica.on_image_failed(failed_image);
  EXPECT_TRUE(voter.replica.flush_disk_image());
  EXPECT_GT(voter.get_image_id(), failed_image);
}

TEST_F(DurabilityTest, ImageThatFallsOffTheRingIsReportedAndReplaced) {
  cluster.options.ring_bytes_max = 4096;
  TestNode& voter = cluster.start_node(2);
  ASSERT_TRUE(cluster.run_until([&] { return voter.get_image_id() != 0; }));
  const ImageId first_image = voter.get_image_id();
  voter.disk_queued_bytes = size_t{64} << 20;
  for (int round = 0; round < 10; ++round) cluster.insert_sessions(kSessionCount, ProofLevel::kStrong);
  EXPECT_THAT(voter.disk_problems, testing::ElementsAre(HasSubstr("too slow")));
  voter.disk_queued_bytes = 0;
  EXPECT_TRUE(cluster.run_until([&] { return voter.get_image_id() > first_image; }, 10s));
}

/// Every voter's disk has room for inserts, but not for the log.
class OverloadedDiskTest : public DurabilityTest {
 protected:
  OverloadedDiskTest() {
    cluster.options.ring_bytes_max = 16384;
    cluster.limits.timeouts.fill(10s);
    cluster.nodes.clear();
    cluster.start_all();
    cluster.run_for(1s);
    cluster.options.stored_rules = cluster.get_node(0).running_rules;
    set_disk_load(1);
    cluster.run_for(1s);
  }

  void set_disk_load(double load) {
    for (const NodeId id : kVoters) cluster.get_node(id).disk_load = load;
  }

  void wait_until_images_fall_off_the_ring() {
    const auto has_problem = [this](NodeId id) { return !cluster.get_node(id).disk_problems.empty(); };
    ASSERT_TRUE(cluster.run_until([&] { return std::ranges::all_of(kVoters, has_problem); }, 60s));
  }

  /// Returns the number of sessions that a filter has when it first is ready.
  size_t restart_site() {
    std::array<std::vector<SharedBytes>, kVoters.size()> images;
    for (const NodeId id : kVoters) images.at(id) = cluster.get_node(id).get_image();
    start_without_images();
    for (const NodeId id : kVoters) {
      for (const SharedBytes& record : images.at(id)) EXPECT_TRUE(cluster.get_node(id).replica.restore_record(*record));
    }
    const TestNode& filter = cluster.get_node(3);
    EXPECT_TRUE(cluster.run_until([&] { return filter.get_status().health == Health::kReady; }));
    return filter.table.get_counts().total;
  }
};

TEST_F(OverloadedDiskTest, PowerLossKeepsTheInsertsThatTheLogLacks) {
  const size_t record_count = cluster.get_node(0).get_image().size();
  cluster.run_for(1s);
  ASSERT_EQ(cluster.insert_sessions(10, ProofLevel::kStrong), 10);
  EXPECT_EQ(cluster.get_node(0).get_image().size(), record_count + 1);
  EXPECT_EQ(restart_site(), 10);
}

TEST_F(OverloadedDiskTest, LogThatIsMostlyInsertsIsWrittenOnlyOnce) {
  ASSERT_EQ(cluster.insert_sessions(kSessionCount, ProofLevel::kStrong), kSessionCount);
  set_disk_load(0);
  cluster.run_for(100ms);
  size_t entry_count = 0;
  for (const SharedBytes& record : cluster.get_node(0).get_image()) {
    const Message message = decode_message(*record);
    if (const auto* batch = std::get_if<Batch>(&message)) entry_count += count_entries(batch->entries);
  }
  EXPECT_EQ(entry_count, kSessionCount);
}

TEST_F(OverloadedDiskTest, ImageThatHasFallenOffTheRingStillReceivesInserts) {
  wait_until_images_fall_off_the_ring();
  ASSERT_EQ(cluster.insert_sessions(kSessionCount, ProofLevel::kStrong), kSessionCount);
  cluster.run_for(4s);  // A new image has begun.
  ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  EXPECT_EQ(restart_site(), kSessionCount + 1);
}

TEST_F(OverloadedDiskTest, EarlyRecordRevivesNoSessionOnceTheLogHasPassedIt) {
  ASSERT_EQ(cluster.insert_sessions(10, ProofLevel::kStrong), 10);
  set_disk_load(0);
  cluster.run_for(22s);
  ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  EXPECT_EQ(restart_site(), 1);
}

TEST_F(OverloadedDiskTest, RestartOfOneVoterRevivesNoSessionOfItsEarlyRecords) {
  ASSERT_EQ(cluster.insert_sessions(10, ProofLevel::kStrong), 10);
  cluster.run_for(22s);
  ASSERT_EQ(cluster.get_node(3).table.get_counts().total, 0);
  image = cluster.get_node(2).get_image();
  start_from_image(2);
  EXPECT_FALSE(cluster.run_until([this] { return cluster.get_node(3).table.get_counts().total != 0; }, 3s));
  EXPECT_TRUE(cluster.are_all_ready());
}

TEST_F(OverloadedDiskTest, EarlyRecordsEndBeforeTheyCouldOverfillARestoredTable) {
  wait_until_images_fall_off_the_ring();
  for (int round = 0; round < 100; ++round) cluster.insert_sessions(kSessionCount, ProofLevel::kStrong);
  EXPECT_THAT(cluster.get_node(0).disk_problems, testing::Contains(HasSubstr("takes no more")).Times(1));
  EXPECT_EQ(restart_site(), 40'500);
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST_F(OverloadedDiskTest, PowerLossKeepsJoinsOfOver40PercentOfTheCapacity) {
  constexpr size_t kJoinCount = 45'000;
  wait_until_images_fall_off_the_ring();
  for (size_t count = 0; count < kJoinCount; count += kSessionCount) {
    cluster.insert_sessions(kSessionCount, ProofLevel::kStrong);
  }
  cluster.run_for(2s);
  ASSERT_EQ(cluster.get_node(3).table.get_counts().total, kJoinCount);
  const size_t restored_count = restart_site();
  EXPECT_GE(restored_count, 40'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(restored_count, kJoinCount), "restored_count");
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST_F(OverloadedDiskTest, PowerLossKeepsSessionsThatWereEstablishedWhileEveryDiskQueueWasFull) {
  for (const NodeId id : kVoters) cluster.get_node(id).disk_queued_bytes = size_t{64} << 20;
  cluster.insert_sessions(10, ProofLevel::kStrong);
  const size_t established_count = cluster.get_node(3).table.get_counts().total;
  cluster.run_for(2s);
  const size_t restored_count = restart_site();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(restored_count, established_count), "restored_count");
}

TEST(SnapshotDonorTest, SixteenFiltersLoadOnceEachFromOneOverloadedTracker) {
  TestCluster cluster(3, 16);
  cluster.options.max_sessions = 20'000;
  cluster.start_all();
  for (const NodeId id : {1, 2}) cluster.kill_node(id);
  cluster.get_node(0).replica.set_worker_backlog(true);
  for (NodeId id = 3; id < 19; ++id) cluster.start_node(id);
  cluster.run_for(10s);
  for (NodeId id = 3; id < 19; ++id) {
    EXPECT_TRUE(cluster.get_node(id).get_status().is_verified);
    EXPECT_EQ(cluster.get_node(id).get_status().counters.snapshots_started, 1);
  }
}

}  // namespace
}  // namespace seawall::replication
