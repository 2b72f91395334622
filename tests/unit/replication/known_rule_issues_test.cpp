// Each test shows a known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

TEST(KnownRuleIssues, FilterWithAnEmptyDiskRunsNoOlderRulesWhileEveryHolderIsCutOff) {
  constexpr NodeId kRestartedFilter = 3;
  constexpr NodeId kStaleFilter = 6;
  TestCluster cluster{3, 4};
  const auto push_rules = [&](uint64_t version) {
    return cluster.run_request(kRestartedFilter, [&](Replica& replica, RequestId id, Instant now) {
      replica.push_rules(id, {.version = version, .content = std::make_shared<const Bytes>(version)}, now);
    });
  };
  cluster.start_all();
  ASSERT_EQ(push_rules(2).outcome, RequestOutcome::kSucceeded);
  const NodeId primary = cluster.get_primary();
  const NodeId stale_tracker = (primary + 1) % 3;
  const std::array<NodeId, 4> holders{primary, static_cast<NodeId>((primary + 2) % 3), 4, 5};
  for (const NodeId stale_node : {stale_tracker, kStaleFilter}) {
    cluster.cut_link(stale_node, kRestartedFilter);
    for (const NodeId holder : holders) cluster.cut_link(stale_node, holder);
  }
  ASSERT_EQ(push_rules(3).outcome, RequestOutcome::kSucceeded);
  ASSERT_EQ(cluster.get_node(kRestartedFilter).get_status().running_rule_version, 3);

  cluster.cut_links.clear();
  for (const NodeId node : {stale_tracker, kStaleFilter, kRestartedFilter}) {
    for (const NodeId holder : holders) cluster.cut_link(node, holder);
  }
  const TestNode& filter = cluster.start_node(kRestartedFilter);
  const bool runs_older_rules = cluster.run_until([&] {
    const Status status = filter.get_status();
    return status.health != Health::kDown && status.running_rule_version < 3;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(runs_older_rules), "runs_older_rules");
}

}  // namespace
}  // namespace seawall::replication
