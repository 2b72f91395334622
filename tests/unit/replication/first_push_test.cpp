// A push with expected version 0 is not merged, so it may succeed only in a cluster without a rule set.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

RequestResult run_first_push(TestCluster& cluster) {
  return cluster.run_request(3, [](Replica& replica, RequestId request, Instant now) {
    replica.push_rules(request, {.version = 10, .expected_version = 0, .content = std::make_shared<const Bytes>(3)},
                       now);
  });
}

/// Activates version 5, and restarts nodes 0 to 3 from the voters' images without a rule set. Node 4 stays down.
void restart_without_rules(TestCluster& cluster, const std::optional<RuleSet>& initial_rules) {
  cluster.options.initial_rules = RuleSet{.id = {.version = 5}, .content = std::make_shared<const Bytes>(2)};
  cluster.start_all();
  cluster.run_for(2s);
  std::map<NodeId, std::vector<SharedBytes>> images;
  for (NodeId id = 0; id < 3; ++id) images[id] = cluster.get_node(id).get_image();
  cluster.nodes.clear();
  cluster.options.initial_rules = initial_rules;
  for (NodeId id = 0; id < 4; ++id) {
    TestNode& node = cluster.start_node(id);
    for (const SharedBytes& record : images[id]) node.replica.restore_record(*record);
  }
  cluster.run_for(2s);
}

void force_recovery(TestCluster& cluster) {
  ASSERT_EQ(cluster.run_request(0, &Replica::force_recovery).outcome, RequestOutcome::kSucceeded);
  ASSERT_EQ(cluster.get_node(0).get_status().stored_rule_version, 5);
}

TEST(FirstPush, SucceedsInAClusterThatNeverHadRules) {
  TestCluster cluster(3, 2);
  cluster.options.initial_rules.reset();
  for (NodeId id = 0; id < 5; ++id) cluster.start_node(id);
  EXPECT_EQ(run_first_push(cluster).outcome, RequestOutcome::kSucceeded);
}

TEST(FirstPush, FailsWhileNoNodeHasCompiledTheInitialSet) {
  TestCluster cluster(3, 2);
  for (NodeId id = 0; id < 5; ++id) cluster.start_node(id).can_load_rules = false;
  cluster.run_for(10s);
  EXPECT_THAT(run_first_push(cluster).message, testing::HasSubstr("the primary has version 1"));
}

TEST(FirstPush, SucceedsOnceARecoveryHasGivenUpTheLastHolder) {
  TestCluster cluster(3, 2);
  restart_without_rules(cluster, std::nullopt);
  EXPECT_EQ(run_first_push(cluster).outcome, RequestOutcome::kUnavailable);
  force_recovery(cluster);
  EXPECT_EQ(run_first_push(cluster).outcome, RequestOutcome::kSucceeded);
}

TEST(FirstPush, FailsWhileTheInitialSetIsAboutToReplaceALostOne) {
  TestCluster cluster(3, 2);
  restart_without_rules(cluster, RuleSet{.id = {.version = 1}, .content = std::make_shared<const Bytes>(1)});
  force_recovery(cluster);
  EXPECT_THAT(run_first_push(cluster).message, testing::HasSubstr("version 1 from rules.toml"));
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_node(3).running_rules.id.version == 1; }, 10s));
}

}  // namespace
}  // namespace seawall::replication
