// Each test shows a known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

/// Cuts off voter 2 and both filters until they are lost, then kills voter 1 and restores the links. Returns true if
/// the remaining nodes become ready. With `restarts_filter`, filter 4 restarts during the cut.
bool recover_with_lost_voter(bool restarts_filter) {
  TestCluster cluster{3, 2};
  cluster.start_all();
  for (const NodeId isolated : {2, 3, 4}) {
    for (const NodeId voter : {0, 1}) cluster.cut_link(isolated, voter);
  }
  cluster.run_for(3s);
  if (restarts_filter) cluster.start_node(4);
  cluster.run_for(1s);
  cluster.kill_node(1);
  cluster.cut_links.clear();
  return cluster.run_until([&] { return cluster.are_all_ready(); });
}

TEST(KnownRecoveryIssue, LostVoterIsReadmittedBesideARestartedFilter) {
  ASSERT_TRUE(recover_with_lost_voter(/*restarts_filter=*/false));
  const bool has_recovered = recover_with_lost_voter(/*restarts_filter=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_recovered), "has_recovered");
}

}  // namespace
}  // namespace seawall::replication
