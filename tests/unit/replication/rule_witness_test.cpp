// The first rule set of a filter that has lost its disk.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

/// The parameter is the delay between the start of the holders and their connection to the filter.
class RuleWitnessTest : public testing::TestWithParam<Duration> {};

TEST_P(RuleWitnessTest, FilterRunsNoOlderRulesWhenAnEmptyVoterReachesTheHoldersFirst) {
  constexpr NodeId kEmptyVoter = 0;
  constexpr std::array<NodeId, 2> kHolders{1, 2};
  constexpr NodeId kEmptyFilter = 3;
  constexpr NodeId kStaleFilter = 4;
  TestCluster cluster{3, 2};
  cluster.limits.timeouts.fill(60s);
  cluster.start_all();
  for (NodeId node = 0; node < kStaleFilter; ++node) cluster.cut_link(node, kStaleFilter);
  const RequestResult result = cluster.run_request(kEmptyFilter, [](Replica& replica, RequestId id, Instant now) {
    replica.push_rules(id, {.version = 2, .content = std::make_shared<const Bytes>(2)}, now);
  });
  ASSERT_EQ(result.outcome, RequestOutcome::kSucceeded);
  const RuleSet acknowledged_rules = cluster.get_node(kEmptyFilter).running_rules;
  ASSERT_EQ(acknowledged_rules.id.version, 2);
  const std::vector<SharedBytes> image = cluster.get_node(kHolders[0]).get_image();

  for (const NodeId holder : kHolders) cluster.kill_node(holder);
  cluster.cut_links.clear();
  cluster.options.bootstrap_deadline = Instant::min();
  cluster.start_node(kEmptyVoter);
  const TestNode& filter = cluster.start_node(kEmptyFilter);
  const auto is_running_rules = [&] { return filter.running_rules.id.version != 0; };
  ASSERT_FALSE(cluster.run_until(is_running_rules, 1s));

  cluster.options.stored_rules = acknowledged_rules;
  for (const NodeId holder : kHolders) {
    cluster.cut_link(holder, kEmptyFilter);
    TestNode& node = cluster.start_node(holder);
    node.bulk_resume_time = cluster.now + GetParam();  // The empty voter is current before it has the rule set.
    for (const SharedBytes& record : image) ASSERT_TRUE(node.replica.restore_record(*record));
  }
  cluster.run_for(GetParam());
  cluster.cut_links.clear();
  ASSERT_TRUE(cluster.run_until(is_running_rules));
  EXPECT_EQ(filter.running_rules.id.version, 2);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
}

INSTANTIATE_TEST_SUITE_P(ConnectionDelays, RuleWitnessTest, testing::Values(50ms, 200ms));

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST(StoredRulesTest, DegradedFilterTakesTheSetOfARestartedHolderWhileTheRecoveryWaits) {
  constexpr NodeId kMissingFilter = 3;
  constexpr NodeId kStaleFilter = 4;
  TestCluster cluster{3, 2};
  cluster.start_all();
  for (NodeId node = 0; node < kStaleFilter; ++node) cluster.cut_link(node, kStaleFilter);
  const RequestResult result = cluster.run_request(0, [](Replica& replica, RequestId id, Instant now) {
    replica.push_rules(id, {.version = 2, .content = std::make_shared<const Bytes>(2)}, now);
  });
  ASSERT_EQ(result.outcome, RequestOutcome::kSucceeded);

  cluster.options.stored_rules = cluster.get_node(0).running_rules;
  cluster.options.bootstrap_deadline = Instant::min();
  cluster.kill_node(kMissingFilter);
  cluster.cut_links.clear();
  for (const NodeId voter : {0, 1, 2}) cluster.start_node(voter);
  const TestNode& filter = cluster.get_node(kStaleFilter);
  cluster.run_for(500ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(filter.running_rules.id, cluster.options.stored_rules->id), "running_rules");
  EXPECT_FALSE(filter.get_status().primary);
  EXPECT_EQ(filter.get_status().health, Health::kDegraded);
}

}  // namespace
}  // namespace seawall::replication
