#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "replication/model/messages.h"
#include "session/entry_codec.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr size_t kSessionCount = 500;

class CatchUpTest : public testing::Test {
 protected:
  CatchUpTest() {
    cluster.start_all();
    EXPECT_EQ(cluster.insert_sessions(kSessionCount, ProofLevel::kStrong), kSessionCount);
  }

  bool wait_for_health(NodeId id, Health health) {
    return cluster.run_until([&] { return cluster.get_node(id).get_status().health == health; });
  }
  /// Restarts every node, with `image` as the only disk, and returns the number of sessions that the site then has.
  size_t restart_site(const std::vector<SharedBytes>& image) {
    for (const RosterEntry& node : cluster.options.roster.nodes) cluster.start_node(node.id);
    for (const SharedBytes& record : image) {
      if (!cluster.get_node(1).replica.restore_record(*record)) break;
    }
    EXPECT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
    return cluster.get_node(4).get_status().counts.total;
  }

  /// Voters 0 to 2, filters 3 to 5.
  TestCluster cluster{3, 3};
};

TEST_F(CatchUpTest, FilterRejoinsFromASingleTracker) {
  cluster.kill_node(0);
  cluster.kill_node(1);
  const TestNode& filter = cluster.start_node(3);
  ASSERT_TRUE(wait_for_health(3, Health::kDegraded));
  cluster.run_for(1s);
  EXPECT_EQ(filter.get_status().version, cluster.get_node(2).get_status().version);
  EXPECT_EQ(filter.get_status().counts.total, kSessionCount);
  EXPECT_EQ(filter.get_status().running_rule_version, 1);
  EXPECT_FALSE(filter.lease.has_tracker_quorum);
}

TEST_F(CatchUpTest, DonorServesSlowlyWhilePacketsQueueForItsWorkers) {
  const auto measure_rejoin = [&](NodeId filter) {
    const Instant start = cluster.now;
    cluster.start_node(filter);
    EXPECT_TRUE(wait_for_health(filter, Health::kReady));
    return cluster.now - start;
  };
  const Duration usual_duration = measure_rejoin(3);
  for (const NodeId id : {0, 1, 2}) cluster.get_node(id).replica.set_worker_backlog(true);
  EXPECT_GT(measure_rejoin(4).count(), (usual_duration + 10ms).count());
}

TEST_F(CatchUpTest, TrackersRecoverFromTheFilters) {
  for (const NodeId id : {0, 1, 2}) cluster.start_node(id);
  ASSERT_TRUE(wait_for_health(0, Health::kReady));
  EXPECT_EQ(cluster.get_node(0).get_status().counts.total, kSessionCount);
  EXPECT_GT(cluster.get_node(0).get_status().hold_remaining, 10s);
}

TEST_F(CatchUpTest, RestoredFilterNeedsNoSnapshotWhenFiltersWithAShortLogAnswerFirst) {
  cluster.run_for(1s);
  const std::vector<SharedBytes> image = cluster.get_node(0).get_image();
  cluster.options.ring_bytes_max = 1;
  for (const NodeId id : {4, 5}) {
    cluster.start_node(id);
    ASSERT_TRUE(wait_for_health(id, Health::kReady));
  }
  // The trackers miss the first poll, or every poll up to the first one that also goes to the filters.
  for (const Duration tracker_delay : {2ms, 101ms}) {
    TestNode& filter = cluster.start_node(3);
    for (const SharedBytes& record : image) ASSERT_TRUE(filter.replica.restore_record(*record));
    auto loading_node = cluster.nodes.extract(3);
    cluster.run_for(700ms);
    cluster.nodes.insert(std::move(loading_node));
    decltype(cluster.nodes) trackers;
    for (const NodeId id : {0, 1, 2}) trackers.insert(cluster.nodes.extract(id));
    cluster.run_for(tracker_delay);
    cluster.nodes.merge(trackers);
    ASSERT_TRUE(wait_for_health(3, Health::kReady));
    EXPECT_EQ(filter.get_status().counters.snapshots_started, 0) << tracker_delay / 1ms << " ms";
  }
}

TEST_F(CatchUpTest, FilterLeavesMostRefreshesToATrackerThatSeesTheSameHits) {
  cluster.run_for(7s);
  for (uint32_t remote = 1; remote <= kSessionCount; ++remote) {
    const SessionKey key{Address::from_ipv4(remote), Address::from_ipv4(0)};
    SessionHit hit;
    for (const NodeId id : {1, 3}) cluster.get_node(id).table.observe({&key, 1}, {}, {&hit, 1});
    cluster.run_for(1ms);
  }
  cluster.run_for(300ms);
  EXPECT_GT(cluster.get_node(1).get_status().counters.refreshes_reported, kSessionCount * 3 / 4);
  EXPECT_LT(cluster.get_node(3).get_status().counters.refreshes_reported, kSessionCount / 4);
}

// The filter leaves a voter for the faster filter before the voter's refusal arrives.
TEST(SlowVoters, FilterThatNeedsASnapshotDoesNotKeepAskingForTheLog) {
  TestCluster cluster(3, 2);
  cluster.options.ring_bytes_max = 1024;
  cluster.start_all();
  for (const NodeId peer : {0, 1, 2, 4}) cluster.cut_link(3, peer);
  cluster.get_node(3).routing = kUnrouted;
  cluster.run_for(1s);
  for (int count = 0; count < 20; ++count) ASSERT_EQ(cluster.insert_sessions(20, ProofLevel::kStrong), 20);
  for (const NodeId voter : {0, 1}) cluster.kill_node(voter);
  cluster.run_for(1s);
  cluster.get_node(2).send_delay = 60ms;
  cluster.cut_links.clear();
  EXPECT_TRUE(
      cluster.run_until([&] { return cluster.get_node(3).get_status().counters.snapshots_started == 2; }, 250ms));
}

TEST(LargeClusterTest, FilterSearchesForADonorAFewNodesAtATime) {
  TestCluster cluster(3, 40);
  cluster.start_all();
  ASSERT_EQ(cluster.insert_sessions(10, ProofLevel::kStrong), 10);
  std::erase_if(cluster.nodes, [](const auto& item) { return item.first != 42; });
  const TestNode& filter = cluster.start_node(3);
  cluster.run_for(1s);
  EXPECT_LE(filter.sent_poll_count, 518);
  EXPECT_LT(filter.get_status().counters.live_bytes_sent, 165'000);
  EXPECT_TRUE(cluster.run_until([&] { return filter.get_status().counts.total == 10; }));
}

TEST_F(CatchUpTest, OneDiskImageRestoresTheSite) {
  EXPECT_EQ(restart_site(cluster.get_node(0).get_image()), kSessionCount);
}

TEST_F(CatchUpTest, IncompleteDiskImageIsDiscarded) {
  cluster.start_node(0);
  cluster.run_for(1s);
  std::vector<SharedBytes> image = cluster.get_node(0).get_image();
  image.resize(3);
  EXPECT_EQ(restart_site(image), 0);
}

TEST_F(CatchUpTest, SessionOutlivesAHoldLongerThanTheTableCanRepresent) {
  // The image of a site that has been held for almost as long as a horizon can trail.
  ReplicatedState state = make_initial_state(cluster.options.roster, Tick{5}, cluster.options.max_sessions, 1);
  state.clock.horizons.fill(state.clock.tick - (kTickSpanMax / 4 * 3 - 10));
  const SessionEntry entry{{Address::from_ipv4(1), Address::from_ipv4(2)},
                           {state.clock.horizons[0] + 1, ProofLevel::kStrong}};
  SessionTable table({.max_sessions = 1});
  table.set_clock(state.clock);
  table.merge({&entry, 1}, false);
  Bytes entries;
  encode_entries({&entry, 1}, entries);
  ASSERT_EQ(
      restart_site({encode_message(SnapshotStart{.state = state}), encode_message(SnapshotPart{.entries = entries}),
                    encode_message(SnapshotEnd{{state.chain.tip, table.get_digest()}})}),
      1);

  cluster.run_for(8s);
  EXPECT_GT(cluster.get_node(4).table.get_clock().horizons[0], entry.value.active_until);
  EXPECT_EQ(cluster.get_node(4).get_status().counts.total, 1);
}

TEST_F(CatchUpTest, DivergedFilterKeepsForwardingAndResubmitsItsExtraSession) {
  TestNode& filter = cluster.get_node(3);
  const SessionEntry extra{{Address::from_ipv4(9999), Address::from_ipv4(9)},
                           {filter.get_status().tick + 5, ProofLevel::kStrong}};
  filter.table.merge({&extra, 1}, false);
  EXPECT_TRUE(cluster.run_until([&] {
    EXPECT_TRUE(filter.table.find({Address::from_ipv4(1), Address::from_ipv4(0)}).has_value());
    EXPECT_GE(filter.get_status().counts.total, kSessionCount);
    return cluster.get_node(4).table.find(extra.key).has_value();
  }));
  EXPECT_EQ(filter.get_status().counters.digest_mismatches, 1);
  EXPECT_TRUE(wait_for_health(3, Health::kReady));
}

TEST_F(CatchUpTest, NodeWithLessCapacityStaysDown) {
  cluster.options.max_sessions = 999;
  const TestNode& filter = cluster.start_node(3);
  cluster.run_for(2s);
  EXPECT_EQ(filter.get_status().health, Health::kDown);
  EXPECT_THAT(std::string(filter.get_status().unready_reason), testing::HasSubstr("max_sessions"));
}

TEST_F(CatchUpTest, CapacityGrowsOnceEveryNodeHasIt) {
  cluster.options.max_sessions = 2000;
  for (const RosterEntry& node : cluster.options.roster.nodes) {
    EXPECT_EQ(cluster.get_node(5).get_status().max_sessions, 1000);
    cluster.start_node(node.id);
    ASSERT_TRUE(wait_for_health(node.id, Health::kReady));
    cluster.run_for(500ms);
  }
  EXPECT_EQ(cluster.get_node(5).get_status().max_sessions, 2000);
}

/// Fewer than half of the filters are ready at each crash, so RejoinBackoff does not apply.
TEST_F(CatchUpTest, CrashLoopHoldsExpiryOfAFullTableOnlyUntilItEnds) {
  ASSERT_EQ(cluster.insert_sessions(500, ProofLevel::kStrong), 500);
  cluster.kill_node(5);
  for (int crash_index = 0; crash_index < 6; ++crash_index) {
    cluster.start_node(3);
    cluster.run_for(4s);
    EXPECT_TRUE(cluster.are_all_ready());
  }
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 0);
  EXPECT_TRUE(cluster.get_node(4).get_status().is_under_pressure);
  EXPECT_EQ(cluster.get_node(4).get_status().counts.total, 1000);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_node(4).get_status().counts.total == 0; }, 18s));
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
}

TEST_F(CatchUpTest, MalformedMessageIsCountedAndIgnored) {
  cluster.get_node(3).replica.on_message(0, Channel::kLive, to_byte_view("\x01\x02junk"), cluster.now);
  EXPECT_EQ(cluster.get_node(3).get_status().counters.messages_rejected, 1);
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
}

}  // namespace
}  // namespace seawall::replication
