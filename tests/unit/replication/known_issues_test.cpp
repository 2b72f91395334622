// Each test shows a known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr NodeId kFilter = 3;

class KnownIssueTest : public testing::Test {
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

TEST_F(KnownIssueTest, TwoRestartedVotersRecoverWithoutAStoppedFilter) {
  start_cluster(10s);
  stop_filter();
  const NodeId primary = cluster.get_primary();
  cluster.start_node(primary);
  cluster.start_node((primary + 1) % 3);
  const bool has_recovered = cluster.run_until([this] { return cluster.are_all_ready(); });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_recovered), "has_recovered");
}

TEST_F(KnownIssueTest, SessionsExpireAfterTheLossOfATrackerThatNoRouterWatches) {
  start_cluster(4s);
  for (const NodeId tracker : {0, 1, 2}) cluster.get_node(tracker).routing = {.may_have_stale_session = false};
  insert_session();
  ASSERT_TRUE(wait_for_expiry());
  insert_session();
  cluster.kill_node((cluster.get_primary() + 1) % 3);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(wait_for_expiry()), "wait_for_expiry");
}

TEST_F(KnownIssueTest, RestartedVotersWithFullDisksRecoverWithoutTheOperator) {
  start_cluster(10s);
  for (const NodeId voter : {0, 1, 2}) cluster.get_node(voter).rule_store_delay = 1h;
  const auto edit_rules = [](Replica& replica, RequestId request, Instant now) {
    replica.edit_rules(request, std::make_shared<const Bytes>(1, 1), now);
  };
  ASSERT_EQ(cluster.run_request(kFilter, edit_rules).outcome, RequestOutcome::kUnavailable);
  for (const NodeId voter : {0, 1, 2}) cluster.start_node(voter).rule_store_delay = 1h;
  const bool has_recovered = cluster.run_until([this] { return cluster.are_all_ready(); }, 30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_recovered), "has_recovered");
}

// With the same delays, the filter withdraws in time for a holder that was cut off but kept its BFD session.
TEST_F(KnownIssueTest, FilterCatchesUpOrWithdrawsWhenTheOnlyHolderResumes) {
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
  insert_session();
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
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(cluster.now, deadline), "deadline");
}

}  // namespace
}  // namespace seawall::replication
