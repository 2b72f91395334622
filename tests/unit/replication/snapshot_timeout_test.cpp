#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr NodeId kFilter = 3;
constexpr std::array<NodeId, 3> kVoters{0, 1, 2};

class SnapshotTimeoutTest : public testing::Test {
 protected:
  SnapshotTimeoutTest() {
    cluster.options.max_sessions = 1'000'000;
    cluster.start_all();
    cluster.link_delay = 5ms;
  }

  void kill_all_voters_but_one() {
    for (const NodeId id : {1, 2}) cluster.kill_node(id);
  }

  Status get_filter_status() { return cluster.get_node(kFilter).get_status(); }

  void start_transfer() {
    cluster.start_node(kFilter);
    ASSERT_TRUE(cluster.run_until([this] { return get_filter_status().snapshot_fraction > 0; }));
    ASSERT_LT(get_filter_status().snapshot_fraction, 0.5);
  }

  bool wait_until_verified(Duration timeout) {
    return cluster.run_until([this] { return get_filter_status().is_verified; }, timeout);
  }

  /// Returns the bulk bytes that node 0 sends for one snapshot, whose parts are delayed once by `stall_duration`.
  uint64_t measure_snapshot_bytes(Duration stall_duration) {
    TestNode& donor = cluster.get_node(0);
    const uint64_t initial_bytes = donor.get_status().counters.bulk_bytes_sent;
    start_transfer();
    donor.bulk_resume_time = std::max(cluster.now, donor.bulk_resume_time) + stall_duration;
    EXPECT_TRUE(wait_until_verified(60s));
    return donor.get_status().counters.bulk_bytes_sent - initial_bytes;
  }

  TestCluster cluster{3, 1};
};

TEST_F(SnapshotTimeoutTest, TransferFromTheOnlyDonorContinuesAfterAStall) {
  kill_all_voters_but_one();
  start_transfer();
  cluster.get_node(0).bulk_resume_time = cluster.now + 12s;
  EXPECT_TRUE(wait_until_verified(15s));
  EXPECT_EQ(get_filter_status().counters.snapshots_started, 1);
}

TEST_F(SnapshotTimeoutTest, TransferFromTheOnlyDonorContinuesAfterANetworkPartition) {
  kill_all_voters_but_one();
  start_transfer();
  cluster.cut_link(0, kFilter);
  cluster.run_for(3s);
  cluster.cut_links.clear();
  EXPECT_TRUE(wait_until_verified(3s));
  EXPECT_EQ(get_filter_status().counters.snapshots_started, 1);
}

TEST_F(SnapshotTimeoutTest, SilentDonorGetsNoRepeatedRequests) {
  kill_all_voters_but_one();
  start_transfer();
  cluster.cut_link(0, kFilter);
  cluster.run_for(1s);
  const uint64_t byte_count = get_filter_status().counters.bulk_bytes_sent;
  cluster.run_for(10s);
  EXPECT_EQ(get_filter_status().counters.bulk_bytes_sent, byte_count);
}

TEST_F(SnapshotTimeoutTest, DuplicatePartsOnASlowLinkCauseNoFurtherDuplicates) {
  kill_all_voters_but_one();
  cluster.get_node(0).part_transmission_time = 50ms;
  const uint64_t snapshot_bytes = measure_snapshot_bytes(0s);
  EXPECT_LE(measure_snapshot_bytes(500ms), snapshot_bytes * 3 / 2);
}

TEST_F(SnapshotTimeoutTest, LostPartsOnASlowLinkAreRequestedAgainOnce) {
  kill_all_voters_but_one();
  TestNode& donor = cluster.get_node(0);
  donor.part_transmission_time = 50ms;
  const uint64_t snapshot_bytes = measure_snapshot_bytes(0s);
  const auto get_sent_bytes = [&] { return donor.get_status().counters.bulk_bytes_sent; };
  const uint64_t initial_bytes = get_sent_bytes();
  start_transfer();
  cluster.cut_links.insert({0, kFilter});
  ASSERT_TRUE(cluster.run_until([&, bytes_at_cut = get_sent_bytes()] { return get_sent_bytes() > bytes_at_cut; }));
  cluster.cut_links.clear();
  EXPECT_TRUE(wait_until_verified(60s));
  EXPECT_EQ(get_filter_status().counters.snapshots_started, 1);
  EXPECT_LE(get_sent_bytes() - initial_bytes, snapshot_bytes * 3 / 2);
}

TEST_F(SnapshotTimeoutTest, TransferFinishesWhenEveryDonorStallsRepeatedly) {
  start_transfer();
  for (int stall_count = 0; stall_count < 30 && !get_filter_status().is_verified; ++stall_count) {
    for (const NodeId id : kVoters) cluster.get_node(id).bulk_resume_time = cluster.now + 2s;
    cluster.run_for(2s + 30ms);
  }
  EXPECT_TRUE(get_filter_status().is_verified);
  EXPECT_LE(get_filter_status().counters.snapshots_started, 3);
}

TEST_F(SnapshotTimeoutTest, RecoveryFinishesWhenItsOnlySourceStallsRepeatedly) {
  ASSERT_EQ(cluster.insert_sessions(10, ProofLevel::kStrong), 10);
  for (const NodeId id : kVoters) cluster.start_node(id);
  for (int stall_count = 0; stall_count < 30 && !cluster.are_all_ready(); ++stall_count) {
    cluster.get_node(kFilter).bulk_resume_time = cluster.now + 2s;
    cluster.run_for(2s + 30ms);
  }
  EXPECT_TRUE(cluster.are_all_ready());
  for (const NodeId id : kVoters) EXPECT_EQ(cluster.get_node(id).table.get_counts().total, 10);
}

TEST_F(SnapshotTimeoutTest, RecoveryFinishesWhenItsRestoredSourceStallsRepeatedly) {
  ASSERT_EQ(cluster.insert_sessions(10, ProofLevel::kStrong), 10);
  cluster.run_for(1s);
  const std::vector<SharedBytes> image = cluster.get_node(0).get_image();
  for (const NodeId id : kVoters) cluster.start_node(id);
  TestNode& source = cluster.start_node(kFilter);
  for (const SharedBytes& record : image) ASSERT_TRUE(source.replica.restore_record(*record));
  for (int stall_count = 0; stall_count < 30 && !cluster.are_all_ready(); ++stall_count) {
    source.bulk_resume_time = cluster.now + 2s;
    cluster.run_for(2s + 30ms);
  }
  EXPECT_TRUE(cluster.are_all_ready());
  for (const NodeId id : kVoters) EXPECT_EQ(cluster.get_node(id).table.get_counts().total, 10);
}

TEST_F(SnapshotTimeoutTest, WaitForTheOnlyDonorEndsWhenAnotherAnswers) {
  for (const NodeId id : {1, 2}) cluster.cut_link(id, kFilter);
  start_transfer();
  cluster.kill_node(0);
  cluster.run_for(3s);
  cluster.cut_links.clear();
  EXPECT_TRUE(wait_until_verified(1s));
}

TEST_F(SnapshotTimeoutTest, StalledDonorIsReplaced) {
  for (const NodeId id : {1, 2}) cluster.cut_link(id, kFilter);
  start_transfer();
  cluster.get_node(0).bulk_resume_time = cluster.now + 1h;
  cluster.cut_links.clear();
  EXPECT_TRUE(wait_until_verified(3s));
}

/// Returns the bytes of one snapshot from the only donor, whose parts are delayed once by `stall_duration`.
uint64_t measure_bytes_in_new_cluster(Duration stall_duration) {
  TestCluster cluster{3, 1};
  cluster.options.max_sessions = 1'000'000;
  cluster.start_all();
  cluster.link_delay = 5ms;
  for (const NodeId id : {1, 2}) cluster.kill_node(id);
  TestNode& donor = cluster.get_node(0);
  const uint64_t initial_bytes = donor.get_status().counters.bulk_bytes_sent;
  const TestNode& filter = cluster.start_node(3);
  EXPECT_TRUE(cluster.run_until([&] { return filter.get_status().snapshot_fraction > 0; }));
  donor.bulk_resume_time = cluster.now + stall_duration;
  EXPECT_TRUE(cluster.run_until([&] { return filter.get_status().is_verified; }, stall_duration + 3s));
  return donor.get_status().counters.bulk_bytes_sent - initial_bytes;
}

TEST(SnapshotStall, DelayedPartsAreNotSentAgain) {
  const uint64_t snapshot_bytes = measure_bytes_in_new_cluster(0s);
  EXPECT_EQ(measure_bytes_in_new_cluster(300ms), snapshot_bytes);
  const uint64_t bytes_after_stall = measure_bytes_in_new_cluster(3s);
  EXPECT_LE(bytes_after_stall, snapshot_bytes * 3 / 2);
}

/// kFilter serves while it loads a slow snapshot, because it does not reach the other filter.
class ServingLoaderTest : public testing::Test {
 protected:
  static constexpr uint32_t kSessionCount = 8000;

  void SetUp() override {
    cluster.options.max_sessions = 1'000'000;
    cluster.options.ring_bytes_max = 16384;
    cluster.options.chunk_bytes = 8192;
    cluster.start_all();
    for (const NodeId id : {0, 1, 2, 4}) cluster.cut_link(id, kFilter);
    for (int step = 0; step < 20; ++step) cluster.insert_sessions(kSessionCount / 20, ProofLevel::kStrong);
    cluster.get_node(kFilter).event_listener = [this](const Event& event) {
      if (event.kind == EventKind::kSnapshotStarted) donor = event.node;
    };
    for (const NodeId id : kVoters) cluster.get_node(id).part_transmission_time = 20ms;
    restore_voter_links();
    ASSERT_TRUE(cluster.run_until([this] { return cluster.get_node(kFilter).get_status().snapshot_fraction > 0; }));
  }

  void restore_voter_links() {
    cluster.cut_links.clear();
    cluster.cut_link(4, kFilter);
  }

  void expect_new_session_without_a_new_snapshot() {
    const TestNode& filter = cluster.get_node(kFilter);
    ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
    cluster.run_for(200ms);
    ASSERT_EQ(filter.get_status().health, Health::kDegraded);
    ASSERT_FALSE(filter.get_status().is_verified);
    EXPECT_TRUE(filter.table.find({Address::from_ipv4(kSessionCount + 1), Address::from_ipv4(0)}));
    restore_voter_links();
    ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }, 30s));
    EXPECT_EQ(filter.get_status().counters.snapshots_started, 2);  // One at the start, and this one.
  }

  /// The donor keeps serving the filter, slowly, but gets no more batches.
  void isolate_donor() {
    cluster.get_node(donor).part_transmission_time = 200ms;
    for (const NodeId id : {0, 1, 2, 4}) {
      if (id != donor) cluster.cut_link(donor, id);
    }
  }

  void expect_new_session_in_time() {
    const NodeId tracker = cluster.get_node(4).get_status().primary.value();
    const SessionEntry entry{{Address::from_ipv4(1), Address::from_ipv4(1)}, {.proof = ProofLevel::kStrong}};
    cluster.get_node(tracker).replica.submit_inserts(std::array{entry}, InsertKind::kConfirmed, cluster.now);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(4).table.find(entry.key).has_value(); }));
    cluster.run_for(200ms);
    const TestNode& filter = cluster.get_node(kFilter);
    ASSERT_NE(filter.get_status().health, Health::kDown);
    EXPECT_TRUE(filter.table.find(entry.key));
  }

  TestCluster cluster{3, 2};
  NodeId donor = 0;
};

TEST_F(ServingLoaderTest, GetsNewSessionsWhileItsDonorIsSilent) {
  cluster.cut_link(donor, kFilter);
  expect_new_session_without_a_new_snapshot();
}

TEST_F(ServingLoaderTest, GetsNewSessionsWhileItsDonorIsNotCurrent) {
  for (const NodeId id : {0, 1, 2, 4}) {
    if (id != donor) cluster.cut_link(donor, id);
  }
  expect_new_session_without_a_new_snapshot();
}

TEST_F(ServingLoaderTest, GetsNewSessionsAfterItsDonorIsCutOffAndThePrimaryRestarts) {
  const NodeId primary = cluster.get_node(4).get_status().primary.value();
  const uint32_t epoch = cluster.get_node(4).get_status().version.view.epoch;
  isolate_donor();
  cluster.run_for(4s);
  for (const NodeId id : kVoters) {
    if (id != donor) cluster.get_node(id).part_transmission_time = {};
  }
  cluster.start_node(primary);
  ASSERT_TRUE(cluster.run_until([&] {
    const Status status = cluster.get_node(4).get_status();
    return status.version.view.epoch > epoch && status.health == Health::kReady;
  }));
  expect_new_session_in_time();
}

TEST_F(ServingLoaderTest, GetsNewSessionsIfNoCurrentNodeHasItsPositionInTheLog) {
  isolate_donor();
  for (const NodeId id : kVoters) {
    if (id != donor) cluster.cut_link(id, kFilter);
  }
  cluster.run_for(1s);
  for (int step = 0; step < 20; ++step) cluster.insert_sessions(kSessionCount / 20, ProofLevel::kStrong);
  restore_voter_links();
  isolate_donor();
  cluster.run_for(100ms);
  expect_new_session_in_time();
}

}  // namespace
}  // namespace seawall::replication
