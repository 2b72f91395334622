// Open bugs of recovery views beside nodes of release 0.1.0. Each test is expected to fail.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr NodeId kFilter = 3;
constexpr size_t kSessionCount = 10;

/// The backups establish sessions in a view that the cut-off primary does not know. Then one backup is cut off, the
/// other restarts with the filter, and the old primary returns. Returns true if the filter becomes ready without them.
bool is_filter_ready_without_sessions(bool has_wire_version_1) {
  TestCluster cluster{3, 1};
  cluster.start_all();
  const NodeId outdated = cluster.get_primary();
  const NodeId holder = (outdated + 1) % 3;
  const NodeId restarted = (outdated + 2) % 3;
  for (const NodeId peer : {holder, restarted, kFilter}) cluster.cut_link(outdated, peer);
  cluster.run_for(1s);
  for (uint32_t remote = 1; remote <= kSessionCount; ++remote) {
    const SessionEntry entry{{Address::from_ipv4(remote), Address::from_ipv4(0)}, {.proof = ProofLevel::kStrong}};
    cluster.get_node(holder).replica.submit_inserts(std::array{entry}, InsertKind::kConfirmed, cluster.now);
  }
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_node(kFilter).table.get_counts().total == kSessionCount; }));

  cluster.cut_links.clear();
  for (const NodeId peer : {outdated, restarted, kFilter}) cluster.cut_link(holder, peer);
  cluster.start_node(restarted);
  TestNode& filter = cluster.start_node(kFilter);
  filter.has_wire_version_1 = has_wire_version_1;
  return cluster.run_until(
      [&] { return filter.get_status().health == Health::kReady && filter.table.get_counts().total < kSessionCount; });
}

TEST(KnownMixedRecoveryIssue, RestartedReleasedFilterIsNoSurvivor) {
  ASSERT_FALSE(is_filter_ready_without_sessions(/*has_wire_version_1=*/false));
  const bool lacks_sessions = is_filter_ready_without_sessions(/*has_wire_version_1=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(lacks_sessions), "lacks_sessions");
}

}  // namespace
}  // namespace seawall::replication
