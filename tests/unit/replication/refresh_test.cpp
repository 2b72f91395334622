#include <gtest/gtest.h>

#include "replication/model/messages.h"
#include "replication/model/timing.h"
#include "session/entry_codec.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

/// After this long, a packet of any session with the timeout of TestCluster needs a refresh.
constexpr Duration kRefreshDueTime = 8s;

SessionKey make_key(uint32_t index) { return {Address::from_ipv4(index + 1), Address::from_ipv4(0)}; }

void observe_keys(TestCluster& cluster, NodeId id, const std::vector<SessionKey>& keys) {
  std::vector<SessionHit> hits(keys.size());
  cluster.get_node(id).table.observe(keys, cluster.get_node(id).lease.get_observer_mode(cluster.now), hits);
}

TEST(RefreshTest, RefreshDoesNotUndoAnUncommittedUpgradeAcrossATick) {
  constexpr uint32_t kSessionCount = 2000;
  TestCluster cluster{3, 2};
  cluster.options.max_sessions = 10'000;
  cluster.start_all();
  ASSERT_EQ(cluster.insert_sessions(kSessionCount, ProofLevel::kWeak), kSessionCount);
  cluster.link_delay = 8ms;
  cluster.run_for(kRefreshDueTime);
  const NodeId primary = cluster.get_primary();
  for (uint32_t index = 0; index < kSessionCount; ++index) {
    const SessionEntry upgrade{make_key(index), {.proof = ProofLevel::kStrong}};
    cluster.get_node(primary).replica.submit_inserts({&upgrade, 1}, InsertKind::kConfirmed, cluster.now);
    observe_keys(cluster, primary, {upgrade.key});
    cluster.run_for(1ms);
  }
  cluster.run_for(500ms);
  const SessionCounts counts = cluster.get_node(3).get_status().counts;
  EXPECT_EQ(counts.total, kSessionCount);
  EXPECT_EQ(counts.weak, 0);
}

TEST(RefreshTest, ResentRefreshRevivesNoSessionThatAnotherNodeHadCovered) {
  constexpr NodeId kFilter = 3;
  constexpr NodeId kOtherFilter = 4;
  TestCluster cluster{3, 2};
  cluster.start_all();
  ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  cluster.run_for(kRefreshDueTime);
  const SessionTable& table = cluster.get_node(kOtherFilter).table;
  // The filter stays current through the backups and hears the primary, but its submissions are lost.
  cluster.cut_links.insert({kFilter, cluster.get_primary()});
  observe_keys(cluster, kFilter, {make_key(0)});
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(kFilter).submitted_refresh_bytes != 0; }));
  observe_keys(cluster, kOtherFilter, {make_key(0)});
  ASSERT_TRUE(cluster.run_until([&] { return table.get_counts().total == 0; }, 30s));
  cluster.cut_links.clear();
  EXPECT_FALSE(cluster.run_until([&] { return table.get_counts().total != 0; }, 2s));
  EXPECT_TRUE(cluster.are_all_ready());
}

TEST(RefreshTest, SessionsExpireWithinTwiceALongTimeoutOnSlowClocksAndDistantLinks) {
  constexpr std::chrono::seconds kTimeout = 120s;
  TestCluster cluster{3, 1};
  cluster.limits.timeouts.fill(kTimeout);
  cluster.start_all();
  ASSERT_EQ(cluster.insert_sessions(200, ProofLevel::kStrong), 200);
  cluster.link_delay = 20ms;
  // Every clock of the test is taken to be 10% slow, so this is 2 * kTimeout + 2 s of true time.
  const Duration expiry_bound = (2 * kTimeout + 2000ms) * 9 / 10;
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_node(3).table.get_counts().total == 0; }, expiry_bound));
}

TEST(RefreshTest, CopyCoversThePacketsThatTheMirrorOmitsAfterIt) {
  constexpr std::chrono::seconds kTimeout = 2s;
  constexpr uint32_t kSessionCount = 200;
  TestCluster cluster{3, 1};
  cluster.limits.timeouts.fill(kTimeout);
  cluster.start_all();
  ASSERT_EQ(cluster.insert_sessions(kSessionCount, ProofLevel::kStrong), kSessionCount);
  // Every clock of the test is taken to be 10% fast. The copies span the ticks around the first refresh.
  const Duration lifetime_min = (kTimeout + kMirrorGapMax) * 11 / 10;
  const Duration copy_interval = 10ms;
  for (uint32_t step = 0; step < kSessionCount + lifetime_min / copy_interval; ++step) {
    if (step < kSessionCount) observe_keys(cluster, 1, {make_key(step)});
    if (const int64_t index = step - lifetime_min / copy_interval; index >= 0) {
      ASSERT_TRUE(cluster.get_node(3).table.find(make_key(index)).value_or(StoredSession{}).is_live) << index;
    }
    cluster.run_for(copy_interval);
  }
}

TEST(RefreshTest, RefreshDoesNotUndoAChangeOfClass) {
  constexpr uint32_t kSessionCount = 1000;
  TestCluster cluster{3, 2};
  cluster.start_all();
  ASSERT_EQ(cluster.insert_sessions(kSessionCount, ProofLevel::kStrong), kSessionCount);
  cluster.link_delay = 8ms;
  cluster.run_for(kRefreshDueTime);
  for (uint32_t index = 0; index < kSessionCount; ++index) {
    const SessionEntry entry{make_key(index), {.proof = ProofLevel::kStrong, .timeout_class = 1}};
    cluster.get_node(0).replica.submit_inserts({&entry, 1}, InsertKind::kAdopted, cluster.now);
    observe_keys(cluster, 1, {entry.key});
    cluster.run_for(1ms);
  }
  cluster.run_for(500ms);
  for (uint32_t index = 0; index < kSessionCount; ++index) {
    ASSERT_EQ(cluster.get_node(3).table.find(make_key(index)).value_or(StoredSession{}).entry.value.timeout_class, 1);
  }
}

TEST(RefreshTest, ShorterClassAppliesAfterTheOldTimeout) {
  TestCluster cluster{3, 2};
  cluster.start_all();
  ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  cluster.limits.timeouts.fill(1s);
  const auto push_rules = [](Replica& replica, RequestId request, Instant now) {
    replica.push_rules(request, {.version = 2, .content = std::make_shared<const Bytes>(2)}, now);
  };
  ASSERT_EQ(cluster.run_request(0, push_rules).outcome, RequestOutcome::kSucceeded);
  const SessionEntry entry{make_key(0), {.proof = ProofLevel::kStrong, .timeout_class = 1}};
  cluster.get_node(0).replica.submit_inserts({&entry, 1}, InsertKind::kAdopted, cluster.now);
  cluster.run_for(10s);
  const SessionTable& table = cluster.get_node(3).table;
  EXPECT_EQ(table.find(entry.key).value_or(StoredSession{}).entry.value.timeout_class, 1);
  EXPECT_TRUE(cluster.run_until([&] { return !table.find(entry.key); }));
}

void push_timeouts(TestCluster& cluster, uint64_t version, std::chrono::milliseconds second_class_timeout) {
  cluster.limits.timeouts.fill(second_class_timeout);
  cluster.limits.timeouts[0] = 10s;
  const auto push_rules = [&](Replica& replica, RequestId request, Instant now) {
    replica.push_rules(request, {.version = version, .content = std::make_shared<const Bytes>(version)}, now);
  };
  ASSERT_EQ(cluster.run_request(0, push_rules).outcome, RequestOutcome::kSucceeded);
}

TEST(RefreshTest, OldTimeoutHoldsWhenTheShorterClassIsLoweredAgain) {
  TestCluster cluster{3, 2};
  cluster.start_all();
  push_timeouts(cluster, 2, 5s);
  cluster.run_for(13s);
  ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  const SessionEntry entry{make_key(0), {.proof = ProofLevel::kStrong, .timeout_class = 1}};
  cluster.get_node(0).replica.submit_inserts({&entry, 1}, InsertKind::kAdopted, cluster.now);
  cluster.run_for(50ms);
  push_timeouts(cluster, 3, 1s);
  const SessionTable& table = cluster.get_node(3).table;
  EXPECT_FALSE(cluster.run_until([&] { return !table.find(entry.key); }, 10s));
  EXPECT_EQ(table.find(entry.key).value_or(StoredSession{entry}).entry.value.timeout_class, 0);
  EXPECT_TRUE(cluster.run_until([&] { return !table.find(entry.key); }, 12s));
}

TEST(RefreshTest, DelayedRefreshOfAReturningFilterDoesNotUndoAChangeOfClass) {
  constexpr NodeId kFilter = 3;
  TestCluster cluster{3, 2};
  cluster.start_all();
  ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  const auto get_class = [&](NodeId id) {
    return cluster.get_node(id).table.find(make_key(0)).value_or(StoredSession{}).entry.value.timeout_class;
  };
  Bytes delayed_entries;
  encode_entries(std::array{SessionEntry{make_key(0), {.proof = ProofLevel::kStrong}}}, delayed_entries);
  for (const NodeId node : {0, 1, 2, 4}) cluster.cut_link(kFilter, node);
  cluster.run_for(4s);
  const SessionEntry entry{make_key(0), {.proof = ProofLevel::kStrong, .timeout_class = 1}};
  cluster.get_node(0).replica.submit_inserts({&entry, 1}, InsertKind::kAdopted, cluster.now);
  cluster.run_for(4s);
  cluster.cut_links.clear();
  ASSERT_TRUE(cluster.run_until([&] { return get_class(kFilter) == 1; }));
  cluster.run_for(100ms);

  // A submission that was encoded before the filter caught up arrives after its first current poll.
  const SharedBytes message = encode_message(Submit{1, SubmitKind::kRefresh, delayed_entries});
  cluster.get_node(cluster.get_primary()).replica.on_message(kFilter, Channel::kLive, *message, cluster.now);
  cluster.run_for(500ms);
  EXPECT_EQ(get_class(4), 1);
}

TEST(RefreshTest, SlowPrimaryOfSeventyTwoNodesReceivesEachReportOnce) {
  constexpr uint32_t kSessionCount = 100'000;
  constexpr NodeId kTrackerCount = 8;
  TestCluster cluster{3, 69};
  for (NodeId id = 3; id < kTrackerCount; ++id) cluster.options.roster.nodes[id].kind = NodeKind::kNonVotingTracker;
  cluster.options.max_sessions = kSessionCount * 5 / 4;
  cluster.options.ring_bytes_max = size_t{2} << 20;
  cluster.start_all();
  cluster.insert_sessions(kSessionCount, ProofLevel::kStrong);
  cluster.run_for(kRefreshDueTime);
  const NodeId primary = cluster.get_primary();
  const Status before = cluster.get_node(primary).get_status();
  ASSERT_EQ(before.counts.total, kSessionCount);

  std::vector<SessionKey> keys(kSessionCount);
  for (uint32_t index = 0; index < kSessionCount; ++index) keys[index] = make_key(index);
  for (const auto& [id, node] : cluster.nodes) {
    if (id == kTrackerCount) keys.resize(kSessionCount / 8);
    observe_keys(cluster, id, keys);
  }
  for (int step = 0; step < 5000; ++step) {
    cluster.now += 1ms;
    for (const auto& [id, node] : cluster.nodes) {
      if (id != primary || step % 8 == 0) node->run_step(cluster.now);
    }
  }
  uint64_t reported_bytes = 0;
  uint64_t submitted_bytes = 0;
  for (const auto& [id, node] : cluster.nodes) {
    if (id != primary) reported_bytes += node->get_status().counters.refreshes_reported * kIpv4EntrySize;
    submitted_bytes += node->submitted_refresh_bytes;
  }
  EXPECT_GT(cluster.get_node(primary).get_status().tick, before.tick + 2);
  EXPECT_GE(reported_bytes, kSessionCount * kIpv4EntrySize);
  EXPECT_EQ(submitted_bytes, reported_bytes);
}

}  // namespace
}  // namespace seawall::replication
