#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

using enum ProofLevel;

class AdmissionTest : public testing::Test {
 protected:
  Status get_primary_status() { return cluster.get_node(cluster.get_primary()).get_status(); }

  TestCluster cluster{3, 2};
};

TEST_F(AdmissionTest, FullTableRefusesInsertsUntilSessionsExpire) {
  cluster.limits.max_sessions = 40;
  cluster.start_all();
  EXPECT_EQ(cluster.insert_sessions(50, kStrong), 40);
  EXPECT_GT(get_primary_status().counters.refused_table_full, 0);
  EXPECT_TRUE(cluster.get_node(4).get_status().is_under_pressure);

  cluster.run_for(10s);
  EXPECT_EQ(get_primary_status().counts.total, 40);
  cluster.run_for(12s);
  EXPECT_EQ(get_primary_status().counts.total, 0);
  EXPECT_FALSE(get_primary_status().is_under_pressure);
  EXPECT_EQ(cluster.insert_sessions(10, kStrong), 10);
}

TEST_F(AdmissionTest, ShortSessionsFreeTheirCapacityWithinTheBoundOnExpiry) {
  cluster.options.max_sessions = 30'000;
  cluster.limits.max_sessions = 40;
  cluster.limits.timeouts.fill(3s);
  cluster.start_all();
  cluster.run_for(10s);
  ASSERT_EQ(cluster.insert_sessions(50, kStrong), 40);
  cluster.run_for(2 * 3s + 2s);
  EXPECT_EQ(get_primary_status().counts.total, 0);
}

TEST_F(AdmissionTest, BacklogOfInsertsIsReportedAsPressure) {
  cluster.start_all();
  TestNode& tracker = cluster.get_node((cluster.get_primary() + 1) % 3);
  for (uint32_t remote = 1; remote <= 50'000; ++remote) {
    const SessionEntry entry{{Address::from_ipv4(remote), Address::from_ipv4(0)}, {.proof = kStrong}};
    tracker.replica.submit_inserts({&entry, 1}, InsertKind::kConfirmed, cluster.now);
  }
  tracker.replica.on_timer(cluster.now);
  EXPECT_FALSE(tracker.get_status().is_under_pressure);
  tracker.replica.on_timer(cluster.now + 60ms);
  EXPECT_TRUE(tracker.get_status().is_under_pressure);
}

TEST_F(AdmissionTest, FullTableStillAcceptsRefreshes) {
  cluster.limits.max_sessions = 1;
  cluster.start_all();
  ASSERT_EQ(cluster.insert_sessions(1, kStrong), 1);
  const SessionKey key{Address::from_ipv4(1), Address::from_ipv4(0)};
  for (int packet_index = 0; packet_index < 4; ++packet_index) {
    cluster.run_for(9s);
    SessionHit hit;
    TestNode& filter = cluster.get_node(3 + packet_index % 2);
    filter.table.observe({&key, 1}, filter.lease.get_observer_mode(cluster.now), {&hit, 1});
    EXPECT_TRUE(hit) << packet_index;
  }
}

TEST_F(AdmissionTest, LargeSubmissionKeepsToTheQuota) {
  cluster.limits.find_quota = [](const SessionKey& key) {
    return ServiceQuota{.service_id = key.server.low, .session_count_max = 700};
  };
  cluster.start_all();
  EXPECT_EQ(cluster.insert_sessions(900, kStrong), 700);
}

TEST_F(AdmissionTest, RefreshesFromBothBackupsAreSequencedOnce) {
  constexpr uint32_t kSessionCount = 600;
  cluster.start_all();
  ASSERT_EQ(cluster.insert_sessions(kSessionCount, kStrong), kSessionCount);
  cluster.run_for(8s);
  std::vector<SessionKey> keys;
  for (uint32_t remote = 1; remote <= kSessionCount; ++remote) {
    keys.push_back({Address::from_ipv4(remote), Address::from_ipv4(0)});
  }
  std::vector<SessionHit> hits(keys.size());
  const std::array backups{(cluster.get_primary() + 1) % 3, (cluster.get_primary() + 2) % 3};
  for (const NodeId id : backups) {
    TestNode& tracker = cluster.get_node(id);
    tracker.table.observe(keys, tracker.lease.get_observer_mode(cluster.now), hits);
  }
  cluster.now += 20ms;  // Both collections are then due in the same step.
  cluster.run_for(9900ms);
  for (const NodeId id : backups) {
    EXPECT_EQ(cluster.get_node(id).get_status().counters.refreshes_reported, kSessionCount);
  }
  EXPECT_EQ(get_primary_status().counters.refreshes_sequenced, kSessionCount);
  EXPECT_EQ(cluster.get_node(4).table.get_counts().total, kSessionCount);
}

TEST_F(AdmissionTest, QuotaOfOneServerLeavesTheOthers) {
  cluster.limits.find_quota = [](const SessionKey& key) {
    return ServiceQuota{.service_id = key.server.low, .session_count_max = 10, .weak_count_max = 8};
  };
  cluster.start_all();
  EXPECT_EQ(cluster.insert_sessions(20, kWeak, 1), 6);
  EXPECT_EQ(cluster.insert_sessions(20, kMature, 1), 2);
  EXPECT_EQ(cluster.insert_sessions(20, kStrong, 1), 2);
  EXPECT_EQ(cluster.insert_sessions(5, kWeak, 2), 5);
}

TEST_F(AdmissionTest, WeakCapReservesAShareForMatureFlowsAndSparesStrongOnes) {
  cluster.limits.weak_count_max = 40;
  cluster.start_all();
  EXPECT_EQ(cluster.insert_sessions(50, kWeak), 30);
  EXPECT_EQ(cluster.insert_sessions(50, kMature), 10);
  EXPECT_EQ(cluster.insert_sessions(50, kStrong), 50);
}

TEST_F(AdmissionTest, WeakInsertsKeepToTheirRate) {
  cluster.limits.weak_inserts_per_second = 100;
  cluster.start_all();
  size_t inserted_count = 0;
  for (int round = 0; round < 40; ++round) inserted_count += cluster.insert_sessions(50, kWeak);
  EXPECT_GE(inserted_count, 195);
  EXPECT_LE(inserted_count, 225);
}

TEST_F(AdmissionTest, AdoptionPassesTheWeakLimitsButLeavesRoomForStrongSessions) {
  cluster.limits.max_sessions = 100;
  cluster.limits.weak_count_max = 1;
  cluster.start_all();
  EXPECT_EQ(cluster.insert_sessions(200, kMature, 0, InsertKind::kAdopted), 95);
  EXPECT_EQ(cluster.insert_sessions(10, kStrong), 5);
}

TEST_F(AdmissionTest, StrongerProofUpgradesASession) {
  cluster.start_all();
  ASSERT_EQ(cluster.insert_sessions(1, kWeak), 1);
  const SessionEntry entry{{Address::from_ipv4(1), Address::from_ipv4(0)}, {.proof = kStrong, .timeout_class = 1}};
  cluster.get_node(1).replica.submit_inserts({&entry, 1}, InsertKind::kConfirmed, cluster.now);
  cluster.run_for(50ms);
  const SessionValue value = cluster.get_node(4).table.find(entry.key).value_or(StoredSession{}).entry.value;
  EXPECT_EQ(value.proof, kStrong);
  EXPECT_EQ(value.timeout_class, 1);
}

TEST_F(AdmissionTest, TwoVotersWithoutFiltersEstablishNothing) {
  cluster.start_all();
  for (const NodeId id : {2, 3, 4}) cluster.kill_node(id);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.insert_sessions(1, kStrong), 0);
  cluster.start_node(3);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_node(3).table.get_counts().total == 1; }));
}

}  // namespace
}  // namespace seawall::replication
