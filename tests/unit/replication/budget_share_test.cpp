#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

TEST(BudgetShare, CountsEveryFilterThatRoutersMayUse) {
  TestCluster cluster(3, 3);
  cluster.start_all();
  const Lease& lease = cluster.get_node(5).lease;
  EXPECT_EQ(lease.filters_in_use, 3);

  // A filter that the primary does not hear can still be ready on the word of the other voters.
  cluster.kill_node(3);
  cluster.run_for(1s);
  EXPECT_EQ(lease.filters_in_use, 3);
  cluster.run_for(3s);
  EXPECT_EQ(lease.filters_in_use, 2);

  // Without a quorum, node 3 may be cut off instead of dead, and routers use every degraded filter.
  cluster.kill_node(0);
  cluster.kill_node(1);
  cluster.run_for(200ms);
  EXPECT_EQ(lease.get_health(cluster.now), Health::kDegraded);
  EXPECT_EQ(lease.filters_in_use, 3);
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST(BudgetShare, CountsACutOffFilterThatAnotherRouterUses) {
  TestCluster cluster(3, 3);
  cluster.start_all();
  // Only node 3 has BFD sessions with the second router, which uses it also while it is degraded.
  for (NodeId id = 0; id < 6; ++id) {
    const uint8_t routers = id == 3 ? 0b10 : 0b01;
    cluster.get_node(id).routing = {
        .listed_routers = 0b11, .ready_routers = routers, .usable_routers = routers, .may_have_stale_session = false};
  }
  cluster.run_for(1s);
  for (const NodeId peer : {0, 1, 2, 4, 5}) cluster.cut_link(3, peer);
  cluster.run_for(5s);
  ASSERT_EQ(cluster.get_node(3).lease.get_health(cluster.now), Health::kDegraded);
  double share_sum = 0;
  for (const NodeId filter : {3, 4, 5}) share_sum += 1.0 / cluster.get_node(filter).lease.filters_in_use;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(share_sum, 1.01), "share_sum");
}

TEST(BudgetShare, ExcludesAFilterWhileItIsDrained) {
  TestCluster cluster(3, 3);
  cluster.start_all();
  const Lease& lease = cluster.get_node(5).lease;
  cluster.run_request(3,
                      [](Replica& replica, RequestId request, Instant now) { replica.start_drain(request, {}, now); });
  cluster.run_for(100ms);
  EXPECT_EQ(lease.filters_in_use, 2);

  cluster.get_node(3).replica.cancel_drain(cluster.now);
  cluster.run_for(100ms);
  EXPECT_EQ(lease.filters_in_use, 3);
  EXPECT_EQ(cluster.get_node(3).lease.filters_in_use, 3);
}

TEST(BudgetShare, ExcludesAFilterWhileNoRouterUsesIt) {
  constexpr Routing kUsableOnly{.listed_routers = 1, .usable_routers = 1, .may_have_stale_session = false};
  TestCluster cluster(3, 3);
  cluster.start_all();
  const Lease& lease = cluster.get_node(5).lease;
  for (const Routing& routing : {kUnrouted, kUsableOnly}) {
    cluster.get_node(3).routing = routing;
    cluster.run_for(100ms);
    EXPECT_EQ(lease.filters_in_use, 2);
    EXPECT_EQ(cluster.get_node(3).lease.filters_in_use, 3);

    cluster.get_node(3).routing = kRouted;
    cluster.run_for(100ms);
    EXPECT_EQ(lease.filters_in_use, 3);
  }
}

TEST(BudgetShare, CountsAnUnroutedFilterWhileARouterMayIgnoreBfd) {
  TestCluster cluster(3, 3);
  cluster.start_all();
  cluster.get_node(3).routing = {.listed_routers = 3, .may_have_stale_session = false};
  for (const NodeId filter : {4, 5}) {
    cluster.get_node(filter).routing = {
        .listed_routers = 3, .ready_routers = 1, .usable_routers = 1, .may_have_stale_session = false};
  }
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_node(5).lease.filters_in_use, 3);
}

}  // namespace
}  // namespace seawall::replication
