// Limits of docs/promises.md: the cluster waits for a node that may be cut off instead of dead.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr NodeId kFilter = 3;

class AbsentNodeTest : public testing::Test {
 protected:
  void start_cluster(std::chrono::seconds timeout) {
    cluster.limits.timeouts.fill(timeout);
    cluster.start_all();
    cluster.run_for(1s);
    expiry_bound = 2 * timeout + 2s;
  }
  void stop_filter() {
    ASSERT_EQ(cluster.run_request(kFilter, &Replica::finish_drain).outcome, RequestOutcome::kSucceeded);
    cluster.kill_node(kFilter);
    cluster.run_for(1s);
  }
  void insert_session() {
    cluster.insert_sessions(1, ProofLevel::kStrong);
    ++session_count;
    ASSERT_TRUE(is_last_session_live());
  }
  bool is_last_session_live() {
    return cluster.get_node(5).table.find({Address::from_ipv4(session_count), Address::from_ipv4(0)}).has_value();
  }
  bool wait_for_expiry() {
    return cluster.run_until([this] { return !is_last_session_live(); }, expiry_bound);
  }

  /// Voters 0 to 2, filters 3 to 5.
  TestCluster cluster{3, 3};
  Duration expiry_bound{};
  uint32_t session_count = 0;
};

TEST_F(AbsentNodeTest, TwoRestartedVotersWaitForAStoppedFilterOrTheOperator) {
  for (const bool is_forced : {false, true}) {
    SCOPED_TRACE(is_forced);
    start_cluster(10s);
    insert_session();
    stop_filter();
    const NodeId primary = cluster.get_primary();
    cluster.start_node(primary);
    cluster.start_node((primary + 1) % 3);
    EXPECT_FALSE(cluster.run_until([this] { return cluster.are_all_ready(); }));
    EXPECT_EQ(cluster.get_node(5).get_status().health, Health::kDegraded);
    EXPECT_THAT(cluster.get_node(primary).get_status().unready_reason, testing::HasSubstr("seawall cluster recover"));
    if (is_forced) {
      EXPECT_EQ(cluster.run_request(primary, &Replica::force_recovery).outcome, RequestOutcome::kSucceeded);
    } else {
      cluster.start_node(kFilter);
    }
    ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
    EXPECT_TRUE(is_last_session_live());
    insert_session();
    cluster.nodes.clear();
  }
}

TEST_F(AbsentNodeTest, LostTrackerThatNoRouterWatchesHoldsExpiryUntilItIsRemoved) {
  start_cluster(4s);
  for (const NodeId tracker : {0, 1, 2}) cluster.get_node(tracker).routing = {.may_have_stale_session = false};
  insert_session();
  ASSERT_TRUE(wait_for_expiry());
  insert_session();
  const auto tracker = static_cast<NodeId>((cluster.get_primary() + 1) % 3);
  cluster.kill_node(tracker);
  EXPECT_FALSE(wait_for_expiry());
  EXPECT_FALSE(wait_for_expiry());
  const auto remove_tracker = [&](Replica& replica, RequestId id, Instant now) {
    replica.remove_node(id, tracker, now);
  };
  ASSERT_EQ(cluster.run_request(cluster.get_primary(), remove_tracker).outcome, RequestOutcome::kSucceeded);
  EXPECT_TRUE(wait_for_expiry());
}

}  // namespace
}  // namespace seawall::replication
