// Every voter has restarted, so only filters hold the newest sessions or rules.

#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr NodeId kFilter = 3;

class LastHolderTest : public testing::Test {
 protected:
  void start_cluster(std::chrono::seconds timeout) {
    cluster.limits.timeouts.fill(timeout);
    cluster.start_all();
    cluster.run_for(1s);
  }

  /// Voters 0 to 2, filters 3 to 5.
  TestCluster cluster{3, 3};
};

TEST_F(LastHolderTest, RestartedVotersWithFullDisksRecoverWithoutTheOperator) {
  start_cluster(10s);
  for (const NodeId voter : {0, 1, 2}) cluster.get_node(voter).rule_store_delay = 1h;
  const auto edit_rules = [](Replica& replica, RequestId request, Instant now) {
    replica.edit_rules(request, std::make_shared<const Bytes>(1, 1), now);
  };
  ASSERT_EQ(cluster.run_request(kFilter, edit_rules).outcome, RequestOutcome::kUnavailable);
  for (const NodeId voter : {0, 1, 2}) cluster.start_node(voter).rule_store_delay = 1h;
  const bool has_recovered = cluster.run_until([this] { return cluster.are_all_ready(); }, 30s);
  ASSERT_TRUE(has_recovered);
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);

  // The set may have been active before the restart, so no filter runs an older one, even after the loss of its disk.
  cluster.start_node(kFilter);
  ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
  for (const NodeId filter : {3, 4, 5}) EXPECT_EQ(cluster.get_node(filter).running_rules.id.version, 2);
}

TEST_F(LastHolderTest, FiltersKeepAnUnstoredSetAfterAllLoseTheirDisks) {
  start_cluster(10s);
  for (const NodeId voter : {0, 1, 2}) cluster.get_node(voter).rule_store_delay = 1h;
  const auto edit_rules = [](Replica& replica, RequestId request, Instant now) {
    replica.edit_rules(request, std::make_shared<const Bytes>(1, 1), now);
  };
  ASSERT_EQ(cluster.run_request(kFilter, edit_rules).outcome, RequestOutcome::kUnavailable);
  for (const NodeId voter : {0, 1, 2}) cluster.start_node(voter).rule_store_delay = 1h;
  ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }, 30s));
  ASSERT_EQ(cluster.get_node(kFilter).running_rules.id.version, 2);
  EXPECT_EQ(cluster.get_node(0).get_status().site_rule_version, 2);  // Reads of the rules wait for this version.

  for (const NodeId filter : {3, 4, 5}) cluster.kill_node(filter);
  cluster.run_for(1s);
  for (const NodeId filter : {3, 4, 5}) cluster.start_node(filter).rule_store_delay = 1s;
  EXPECT_TRUE(cluster.run_until([this] {
    for (const NodeId filter : {3, 4, 5}) {
      if (cluster.get_node(filter).running_rules.id.version == 1) return true;
    }
    return cluster.are_all_ready();
  }));
  for (const NodeId filter : {3, 4, 5}) EXPECT_EQ(cluster.get_node(filter).running_rules.id.version, 2);
}

TEST_F(LastHolderTest, FilterCatchesUpOrWithdrawsWhenTheOnlyHolderResumes) {
  constexpr NodeId kHolder = 5;
  const auto pause_holder = [&](Duration duration) {
    auto paused = cluster.nodes.extract(kHolder);
    cluster.run_for(duration);
    cluster.nodes.insert(std::move(paused));
  };
  start_cluster(60s);
  for (const NodeId peer : {0, 1, 2, 5}) {
    for (const NodeId stale_filter : {3, 4}) cluster.cut_link(stale_filter, peer);
  }
  cluster.run_for(1s);
  ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  for (const NodeId voter : {0, 1, 2}) cluster.start_node(voter);
  for (const auto& [id, node] : cluster.nodes) node->routing.ready_routers = 0;
  cluster.cut_links.clear();
  cluster.link_delay = 45ms;
  TestNode& holder = cluster.get_node(kHolder);
  const Instant bfd_failure_time = cluster.now;
  holder.routing = kUnrouted;
  pause_holder(3s);

  const Instant deadline = cluster.now + 250ms;
  cluster.run_for(20ms);
  pause_holder(80ms);  // A stall of its replication thread.
  const TestNode& filter = cluster.get_node(kFilter);
  const auto has_stopped_dropping = [&] {
    if (holder.lease.is_accurate_after(bfd_failure_time, cluster.now)) holder.routing.usable_routers = 1;
    return !filter.lease.is_serving || filter.table.get_counts().total == 1;
  };
  ASSERT_TRUE(cluster.run_until(has_stopped_dropping));
  EXPECT_LE(cluster.now, deadline);
}

/// The time that the TLS handshakes with one peer take while 19 nodes share three cores.
constexpr Duration kLinkSetupDuration = 9ms;

/// Resumes the only holder of a session, and returns the time until kFilter has that session or withdraws.
/// TestCluster has no handshakes, so the holder's links stay cut for kLinkSetupDuration per peer.
Duration measure_drop_duration(size_t filter_count) {
  TestCluster cluster(3, filter_count);
  cluster.limits.timeouts.fill(60s);
  cluster.start_all();
  const auto holder_id = static_cast<NodeId>(cluster.nodes.size() - 1);
  for (NodeId filter = kFilter; filter < holder_id; ++filter) {
    for (const NodeId peer : {NodeId{0}, NodeId{1}, NodeId{2}, holder_id}) cluster.cut_link(filter, peer);
  }
  cluster.run_for(1s);
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  for (const NodeId voter : {0, 1, 2}) cluster.start_node(voter);
  for (const auto& [id, node] : cluster.nodes) node->routing.ready_routers = 0;
  cluster.cut_links.clear();
  for (NodeId peer = 0; peer < holder_id; ++peer) cluster.cut_link(holder_id, peer);
  TestNode& holder = cluster.get_node(holder_id);
  holder.routing = kUnrouted;
  const Instant bfd_failure_time = cluster.now;
  auto paused = cluster.nodes.extract(holder_id);
  cluster.run_for(3s);
  cluster.nodes.insert(std::move(paused));

  const Instant resume_time = cluster.now;
  const TestNode& filter = cluster.get_node(kFilter);
  EXPECT_TRUE(cluster.run_until([&] {
    if (cluster.now >= resume_time + holder_id * kLinkSetupDuration) cluster.cut_links.clear();
    if (holder.lease.is_accurate_after(bfd_failure_time, cluster.now)) holder.routing.usable_routers = 1;
    return !filter.lease.is_serving || filter.table.get_counts().total == 1;
  }));
  return cluster.now - resume_time;
}

TEST(ResumedHolder, FilterOfALargeSiteCatchesUpOrWithdrawsWithin250Milliseconds) {
  EXPECT_LE(measure_drop_duration(3), 250ms);
  const Duration drop_duration = measure_drop_duration(16);
  EXPECT_LE(drop_duration, 18 * kLinkSetupDuration + 100ms);
  EXPECT_LE(drop_duration, 250ms);
}

}  // namespace
}  // namespace seawall::replication
