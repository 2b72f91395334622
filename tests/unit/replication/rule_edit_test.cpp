#include <gmock/gmock.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

RequestId start_edit(TestCluster& cluster, NodeId node, uint8_t value) {
  return cluster.start_request(node, [value](Replica& replica, RequestId request, Instant now) {
    replica.edit_rules(request, std::make_shared<const Bytes>(1, value), now);
  });
}

TEST(RuleEdits, ApplyOnceAndSoonWheneverThePrimaryFails) {
  for (Duration delay{}; delay < 25ms; delay += 1ms) {
    TestCluster cluster(3, 2);
    cluster.start_all();
    const NodeId primary = cluster.get_primary();
    const std::array requests{start_edit(cluster, 3, 1), start_edit(cluster, 4, 2)};
    cluster.run_for(delay);
    cluster.kill_node(primary);
    const Instant failure_time = cluster.now;
    for (const RequestId request : requests) {
      EXPECT_EQ(cluster.wait_for_result(request).outcome, RequestOutcome::kSucceeded) << delay.count();
    }
    EXPECT_LT(cluster.now - failure_time, 3s) << delay.count();
    for (const NodeId filter : {3, 4}) {
      EXPECT_THAT(*cluster.get_node(filter).running_rules.content, testing::UnorderedElementsAre(0, 1, 2))
          << delay.count();
    }
  }
}

TEST(RuleEdits, LaterEditsDoNotProlongTheWaitForADeadFilter) {
  TestCluster cluster(3, 2);
  cluster.start_all();
  cluster.kill_node(4);
  const RequestId first = start_edit(cluster, 3, 1);
  for (uint8_t value = 2; value < 40; ++value, cluster.run_for(50ms)) start_edit(cluster, 3, value);
  EXPECT_TRUE(cluster.results.contains(first));
}

TEST(RuleEdits, AbandonedBatchOnAReturningDiskUndoesNoEdit) {
  // A batch of edits takes the next numbers. A push states its own, which may be a date.
  for (const uint64_t abandoned_version : {4, 20'300'131}) {
    TestCluster cluster(3, 2);
    cluster.start_all();
    cluster.kill_node(4);
    ASSERT_EQ(cluster.wait_for_result(start_edit(cluster, 3, 1)).outcome, RequestOutcome::kSucceeded);
    const auto abandoned = std::make_shared<const Bytes>(Bytes{0, 7, 8, 9});
    cluster.options.stored_rules = RuleSet{.id = make_rule_set_id(abandoned_version, *abandoned), .content = abandoned};
    cluster.start_node(4);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
    cluster.run_for(100ms);
    for (const auto& [id, node] : cluster.nodes) EXPECT_THAT(*node->running_rules.content, testing::ElementsAre(0, 1));
  }
}

RequestId start_push(TestCluster& cluster, NodeId node, uint64_t version, std::optional<uint64_t> expected_version) {
  return cluster.start_request(node, [=](Replica& replica, RequestId request, Instant now) {
    replica.push_rules(request, {version, expected_version, "", 0, std::make_shared<const Bytes>(2)}, now);
  });
}

RuleSet make_rule_set(uint64_t version, uint32_t view_count, const Bytes& bytes, const char* author = "") {
  const auto content = std::make_shared<const Bytes>(bytes);
  RuleSet rule_set{make_rule_set_id(version, bytes), author, 0, content, content};
  rule_set.id.view.count = view_count;
  return rule_set;
}

TEST(RuleEdits, InitialSetWithAChangeLogSupersedesNoHigherSet) {
  TestCluster cluster(3, 2);
  for (NodeId id = 0; id < 5; ++id) {
    cluster.options.stored_rules = id < 3 ? make_rule_set(2, 2, {0}, kInitialRulesAuthor) : make_rule_set(3, 1, {0, 1});
    cluster.start_node(id);
  }
  ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
  ASSERT_EQ(cluster.wait_for_result(start_edit(cluster, 3, 2)).outcome, RequestOutcome::kSucceeded);
  for (const auto& [id, node] : cluster.nodes) EXPECT_THAT(*node->running_rules.content, testing::ElementsAre(0, 1, 2));
}

TEST(RuleEdits, AbandonedPushUndoesNoEditWhenTheSiteRestarts) {
  for (NodeId holder = 0; holder < 5; ++holder) {
    TestCluster cluster(3, 2);
    for (NodeId id = 0; id < 5; ++id) {
      cluster.options.stored_rules = id == holder ? make_rule_set(100, 1, {0, 9}) : make_rule_set(2, 2, {0, 1});
      cluster.start_node(id);
    }
    ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); })) << holder;
    ASSERT_EQ(cluster.wait_for_result(start_edit(cluster, 3, 2)).outcome, RequestOutcome::kSucceeded);
    for (const auto& [id, node] : cluster.nodes) {
      EXPECT_THAT(*node->running_rules.content, testing::ElementsAre(0, 1, 2)) << holder;
    }
  }
}

TEST(RuleEdits, EditRunsBeforeTheNextOneWhenTheQuorumReturns) {
  TestCluster cluster(3, 2);
  cluster.start_all();
  cluster.kill_node((cluster.get_primary() + 1) % 3);
  cluster.kill_node(4);
  start_edit(cluster, 3, 1);
  cluster.run_for(6s);
  const RequestId abandoned = start_edit(cluster, 3, 2);
  ASSERT_EQ(cluster.wait_for_result(abandoned).outcome, RequestOutcome::kUnavailable);
  cluster.start_node(4);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(3).running_rules.id.version > 1; }));
  EXPECT_THAT(*cluster.get_node(3).running_rules.content, testing::ElementsAre(0, 1));
}

TEST(RulePushes, RestartedFilterRunsRulesWhileAPushCannotBeActivated) {
  TestCluster cluster(3, 2);
  cluster.start_all();
  cluster.kill_node((cluster.get_primary() + 1) % 3);
  cluster.kill_node(4);
  ASSERT_EQ(cluster.wait_for_result(start_push(cluster, 3, 2, {})).outcome, RequestOutcome::kUnavailable);
  const TestNode& filter = cluster.start_node(3);
  EXPECT_TRUE(cluster.run_until([&] { return filter.get_status().health != Health::kDown; }));
  EXPECT_NE(filter.get_status().running_rule_version, 0);
}

TEST(RuleEdits, LostSetKeepsNoRestartedFilterDown) {
  for (Duration delay{}; delay < 25ms; delay += 1ms) {
    TestCluster cluster(3, 2);
    cluster.start_all();
    const NodeId primary = cluster.get_primary();
    start_edit(cluster, primary, 1);
    cluster.run_for(delay);
    cluster.kill_node(primary);
    cluster.run_for(1s);
    cluster.start_node(4);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); })) << delay.count();
  }
}

TEST(RuleEdits, StreamOfEditsDoesNotOutrunSlowDisks) {
  TestCluster cluster(3, 2);
  cluster.start_all();
  for (const NodeId voter : {1, 2}) cluster.get_node(voter).rule_store_delay = 6s;
  const RequestId first = start_edit(cluster, 3, 1);
  for (uint8_t value = 2; value < 20; ++value, cluster.run_for(1s)) start_edit(cluster, 3, value);
  ASSERT_TRUE(cluster.results.contains(first));
  EXPECT_EQ(cluster.results.at(first).outcome, RequestOutcome::kSucceeded);
}

TEST(RuleEdits, OperatorEndsTheWaitForASetThatVotersCannotStore) {
  TestCluster cluster(3, 2);
  cluster.start_all();
  for (const NodeId voter : {0, 1, 2}) cluster.get_node(voter).rule_store_delay = 1h;
  ASSERT_EQ(cluster.wait_for_result(start_edit(cluster, 3, 1)).outcome, RequestOutcome::kUnavailable);
  for (const NodeId voter : {0, 1, 2}) cluster.start_node(voter).rule_store_delay = 1h;
  cluster.run_for(5s);
  EXPECT_EQ(cluster.run_request(0, &Replica::force_recovery).outcome, RequestOutcome::kSucceeded);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
}

TEST(RuleEdits, TimeoutMessageIdentifiesAnEarlierPendingSet) {
  TestCluster cluster(3, 2);
  cluster.start_all();
  for (const NodeId voter : {0, 1, 2}) cluster.get_node(voter).rule_store_delay = 1h;
  EXPECT_THAT(cluster.wait_for_result(start_edit(cluster, 3, 1)).message, testing::HasSubstr("2 was accepted"));
  // Like a push with the pending set's number, a repeated edit makes no version.
  EXPECT_THAT(cluster.wait_for_result(start_edit(cluster, 3, 1)).message,
              testing::HasSubstr("2 from an earlier request"));
}

TEST(RulePushes, LostSetBlocksNoLaterCompareAndSwap) {
  for (Duration delay{}; delay < 25ms; delay += 1ms) {
    TestCluster cluster(3, 2);
    cluster.start_all();
    const NodeId primary = cluster.get_primary();
    start_push(cluster, primary, 2, 1);
    cluster.run_for(delay);
    cluster.kill_node(primary);
    cluster.run_for(2s);
    const RequestId request = start_push(cluster, 3, 3, cluster.get_node(3).running_rules.id.version);
    EXPECT_EQ(cluster.wait_for_result(request).outcome, RequestOutcome::kSucceeded) << delay.count();
  }
}

TEST(RulePushes, OnlyOneOfTwoEqualCompareAndSwapsWins) {
  TestCluster cluster(3, 2);
  cluster.start_all();
  const std::array requests{start_push(cluster, 3, 2, 1), start_push(cluster, 4, 2, 1)};
  EXPECT_THAT((std::array{cluster.wait_for_result(requests[0]).outcome, cluster.wait_for_result(requests[1]).outcome}),
              testing::UnorderedElementsAre(RequestOutcome::kSucceeded, RequestOutcome::kRefused));
}

TEST(RulePushes, PushThatIsReplacedBeforeItRunsDoesNotSucceed) {
  TestCluster cluster(3, 2);
  cluster.start_all();
  const std::array<NodeId, 2> failing_nodes{static_cast<NodeId>((cluster.get_primary() + 1) % 3), 4};
  for (const NodeId id : failing_nodes) cluster.get_node(id).can_load_rules = false;
  const RequestId replaced = start_push(cluster, 3, 2, {});
  cluster.run_for(6s);
  const RequestId replacing = start_push(cluster, 3, 3, {});
  cluster.run_for(1s);
  for (const NodeId id : failing_nodes) cluster.get_node(id).can_load_rules = true;
  EXPECT_EQ(cluster.wait_for_result(replacing).outcome, RequestOutcome::kSucceeded);
  EXPECT_EQ(cluster.wait_for_result(replaced).outcome, RequestOutcome::kUnavailable);
}

TEST(RulePushes, ActivatedPushSucceedsAfterTheLogHasForgottenItsToken) {
  TestCluster cluster(3, 2);
  cluster.start_all();
  cluster.kill_node(4);  // Each reply now waits for the end of its lease.
  std::vector<RequestId> requests;
  for (uint64_t version = 2; version < 200; ++version) {
    requests.push_back(start_push(cluster, cluster.get_primary(), version, {}));
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(3).running_rules.id.version + 1 >= version; }));
  }
  for (const RequestId request : requests) EXPECT_EQ(cluster.wait_for_result(request).message, "");
}

TEST(RulePushes, FilterRepeatsAFailedCompilation) {
  TestCluster cluster(3, 2);
  cluster.start_all();
  cluster.get_node(4).can_load_rules = false;
  ASSERT_EQ(cluster.wait_for_result(start_push(cluster, 3, 2, {})).outcome, RequestOutcome::kSucceeded);
  ASSERT_FALSE(cluster.are_all_ready());
  cluster.get_node(4).can_load_rules = true;
  EXPECT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
  EXPECT_EQ(cluster.get_node(4).running_rules.id.version, 2);
}

TEST(RuleEdits, RepeatedEditWaitsForEveryReadyFilter) {
  TestCluster cluster(3, 2);
  cluster.start_all();
  cluster.get_node(4).can_load_rules = false;
  start_edit(cluster, 3, 1);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(3).running_rules.id.version == 2; }));
  ASSERT_EQ(cluster.get_node(4).get_status().health, Health::kReady);
  EXPECT_EQ(cluster.wait_for_result(start_edit(cluster, 3, 1)).outcome, RequestOutcome::kSucceeded);
  EXPECT_NE(cluster.get_node(4).get_status().health, Health::kReady);
}

TEST(MixedReleases, FilterForgetsTheReleaseOfAFilterThatItNoLongerHears) {
  TestCluster cluster(3, 2);
  cluster.start_node(3);
  cluster.start_node(4).has_wire_version_2 = true;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(3).get_status().cluster_wire_version == 2; }));
  for (const NodeId voter : {0, 1, 2}) cluster.start_node(voter);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_node(3).get_status().cluster_wire_version, 2);
  cluster.start_node(4);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_node(3).get_status().cluster_wire_version, kWireFormatVersion);
}

TEST(MixedReleases, VoterOfAnEarlierReleaseDoesNotStayPrimary) {
  for (const size_t old_voter_count : {1, 2}) {
    TestCluster cluster(3, 2);
    cluster.start_all();
    const NodeId primary = cluster.get_primary();
    for (size_t index = 0; index < old_voter_count; ++index)
      cluster.get_node((primary + index) % 3).has_wire_version_2 = true;
    cluster.run_for(2s);
    const Status status = cluster.get_node(3).get_status();
    EXPECT_EQ(status.primary_wire_version, kWireFormatVersion);
    EXPECT_EQ(cluster.insert_sessions(5, ProofLevel::kStrong), 5);
    cluster.run_for(3s);
    EXPECT_EQ(cluster.get_node(3).get_status().fence, status.fence);
  }
}

}  // namespace
}  // namespace seawall::replication
