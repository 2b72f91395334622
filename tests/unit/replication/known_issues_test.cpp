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

}  // namespace
}  // namespace seawall::replication
