#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "replication/model/messages.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class RecoveryTest : public testing::Test {
 protected:
  RecoveryTest() {
    cluster.start_all();
    EXPECT_EQ(cluster.insert_sessions(10, ProofLevel::kStrong), 10);
    primary = cluster.get_primary();
    first_backup = (primary + 1) % 3;
    second_backup = (primary + 2) % 3;
  }

  bool wait_for_recovery(Duration timeout = 1s) {
    return cluster.run_until([&] { return cluster.are_all_ready(); }, timeout);
  }
  std::string get_reason(NodeId id) { return cluster.get_node(id).get_status().unready_reason; }
  RequestOutcome force_recovery() { return cluster.run_request(primary, &Replica::force_recovery).outcome; }
  /// Restarts every node but filter 5, which stays dead, with the rule set and one image on their disks.
  void lose_power() {
    cluster.run_for(1s);
    lose_power(cluster.get_node(0).get_image());
  }
  void lose_power(const std::vector<SharedBytes>& image) {
    cluster.options.stored_rules = cluster.get_node(0).running_rules;
    cluster.kill_node(5);
    for (const NodeId id : {0, 1, 2, 3, 4}) cluster.start_node(id);
    for (const SharedBytes& record : image) ASSERT_TRUE(cluster.get_node(0).replica.restore_record(*record));
    ASSERT_FALSE(wait_for_recovery(10s));
  }
  void expect_wait_for_last_filter(Health filter_health) {
    for (const auto& [id, node] : cluster.nodes) {
      EXPECT_THAT(get_reason(id),
                  AllOf(HasSubstr("a recovery waits for node-5,"), HasSubstr("seawall cluster recover")));
    }
    EXPECT_EQ(cluster.get_node(3).get_status().health, filter_health);
  }
  static std::string get_name(NodeId id) { return "node-" + std::to_string(id); }

  /// Voters 0 to 2, filters 3 to 5.
  TestCluster cluster{3, 3};
  NodeId primary = 0;
  NodeId first_backup = 0;
  NodeId second_backup = 0;
};

// The filter is on a branch that the new view may abandon, so each of its batches would cost the backup a snapshot.
TEST_F(RecoveryTest, BackupTakesBatchesOfAnEarlierViewOnlyFromItsPrimary) {
  TestNode& backup = cluster.get_node(first_backup);
  const Version applied = backup.get_status().version;
  const Version next{applied.view, applied.index + 1};
  const auto deliver = [&](NodeId source, const Message& message) {
    backup.replica.on_message(source, Channel::kLive, *encode_message(message), cluster.now);
  };
  const View recovery_view{.epoch = applied.view.epoch + 1, .id = 2};
  deliver(primary, Poll{.summary = {.incarnation = 2, .fence = recovery_view, .leadership = Leadership::kPrimary}});
  deliver(3, Batch{.previous = applied, .version = next});
  EXPECT_EQ(backup.get_status().version, applied);
  deliver(primary, Batch{.previous = applied, .version = next});
  EXPECT_EQ(backup.get_status().version, next);
}

TEST_F(RecoveryTest, EitherVoterMayRestartAfterTheThirdIsLost) {
  cluster.kill_node(second_backup);
  cluster.run_for(4s);
  for (const NodeId voter : {primary, first_backup, first_backup, primary}) {
    cluster.start_node(voter);
    ASSERT_TRUE(wait_for_recovery()) << get_reason(voter);
    cluster.run_for(100ms);
    EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  }
}

TEST_F(RecoveryTest, SurvivingPrimaryRecoversWithOneBackup) {
  cluster.kill_node(second_backup);
  cluster.start_node(first_backup);
  EXPECT_TRUE(wait_for_recovery());
}

TEST_F(RecoveryTest, SurvivingBackupWaitsForTheMissingVoterOrTheOperator) {
  cluster.kill_node(second_backup);
  cluster.start_node(primary);
  ASSERT_FALSE(wait_for_recovery(7s));
  const auto names_the_cause =
      AllOf(HasSubstr("a recovery waits for " + get_name(second_backup) + ","), HasSubstr("seawall cluster recover"));
  for (const auto& [id, node] : cluster.nodes) {
    EXPECT_THAT(get_reason(id), names_the_cause);
    EXPECT_THAT(node->unready_reports, testing::ElementsAre(names_the_cause, names_the_cause));
  }
  EXPECT_EQ(force_recovery(), RequestOutcome::kSucceeded);
  ASSERT_TRUE(wait_for_recovery());
  EXPECT_EQ(cluster.get_node(primary).get_status().counts.total, 10);
}

TEST_F(RecoveryTest, AllVotersWithoutAProofWaitForEveryFilter) {
  cluster.kill_node(5);
  for (const NodeId id : {primary, first_backup}) cluster.start_node(id);
  ASSERT_FALSE(wait_for_recovery(10s));
  expect_wait_for_last_filter(Health::kDegraded);
  cluster.start_node(5);
  EXPECT_TRUE(wait_for_recovery());
}

TEST_F(RecoveryTest, LostVoterRecoversWithAnIntactOneAfterAFailedElection) {
  auto lost_voter = cluster.nodes.extract(second_backup);
  cluster.run_for(4s);
  const View fence = cluster.get_node(primary).get_status().fence;
  const Fence election{{.incarnation = 2, .fence = {fence.epoch, fence.count + 1, 2}}};
  cluster.kill_node(primary);
  cluster.get_node(first_backup).replica.on_message(primary, Channel::kLive, *encode_message(election), cluster.now);
  auto intact_voter = cluster.nodes.extract(first_backup);
  cluster.nodes.insert(std::move(lost_voter));
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.get_node(second_backup).get_status().is_member; }));
  cluster.nodes.insert(std::move(intact_voter));
  EXPECT_TRUE(wait_for_recovery()) << get_reason(second_backup);
}

TEST_F(RecoveryTest, SurvivingPrimaryDoesNotWaitForADeadFilter) {
  cluster.kill_node(5);
  for (const NodeId id : {first_backup, second_backup}) cluster.start_node(id);
  EXPECT_TRUE(wait_for_recovery());
}

TEST_F(RecoveryTest, RestartedVotersStartNoViewBesideASurvivingFilter) {
  cluster.options.stored_rules = cluster.get_node(0).running_rules;
  cluster.kill_node(5);
  for (const NodeId id : {0, 1, 2}) cluster.start_node(id);
  ASSERT_FALSE(wait_for_recovery(10s));
  expect_wait_for_last_filter(Health::kDegraded);
  EXPECT_FALSE(cluster.get_node(0).get_status().primary);
}

TEST_F(RecoveryTest, FiltersForwardAfterAPowerLossUntilTheLastOneReturns) {
  lose_power();
  expect_wait_for_last_filter(Health::kDegraded);
  EXPECT_EQ(cluster.get_node(3).get_status().counts.total, 10);
  cluster.start_node(5);
  EXPECT_TRUE(wait_for_recovery());
}

TEST_F(RecoveryTest, ReturningHolderDeliversItsSessionsBeforeItHasLoaded) {
  cluster.run_for(1s);
  const std::vector<SharedBytes> image = cluster.get_node(0).get_image();
  ASSERT_EQ(cluster.insert_sessions(5, ProofLevel::kStrong), 5);
  auto holder = cluster.nodes.extract(5);
  lose_power(image);
  cluster.nodes.insert(std::move(holder));
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.get_node(5).get_status().is_verified; }));
  cluster.kill_node(5);
  cluster.run_for(150ms);
  EXPECT_EQ(cluster.get_node(3).get_status().counts.total, 15);
}

TEST_F(RecoveryTest, NoNodeIsReadyBeforeTheOnlyHolderHasDeliveredItsRules) {
  for (const NodeId id : {0, 1, 2, 3, 4}) cluster.start_node(id);
  const auto content = std::make_shared<const Bytes>(2);
  cluster.options.stored_rules = RuleSet{.id = make_rule_set_id(2, *content), .content = content};
  const TestNode& holder = cluster.start_node(5);
  ASSERT_TRUE(cluster.run_until([&] { return holder.get_status().fence.epoch > 0; }));
  cluster.kill_node(5);
  ASSERT_FALSE(wait_for_recovery(5s));
  expect_wait_for_last_filter(Health::kDown);
  cluster.start_node(5);
  ASSERT_TRUE(wait_for_recovery());
  EXPECT_EQ(cluster.get_node(3).get_status().running_rule_version, 2);
}

TEST_F(RecoveryTest, OperatorEndsTheWaitAfterAPowerLoss) {
  const auto push = [](Replica& replica, RequestId id, Instant now) {
    replica.push_rules(id, {.version = 2, .content = std::make_shared<const Bytes>(2)}, now);
  };
  lose_power();
  EXPECT_THAT(cluster.run_request(3, push).message, HasSubstr("the rules are frozen"));
  EXPECT_EQ(cluster.get_node(3).get_status().stored_rule_version, 1);
  EXPECT_EQ(force_recovery(), RequestOutcome::kSucceeded);
  ASSERT_TRUE(wait_for_recovery());
  EXPECT_EQ(cluster.run_request(3, push).outcome, RequestOutcome::kSucceeded);
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
}

TEST_F(RecoveryTest, FirstStartWaitsForEveryNodeOrTheOperator) {
  cluster.kill_node(5);
  for (const NodeId id : {0, 1, 2, 3, 4}) cluster.start_node(id);
  ASSERT_FALSE(wait_for_recovery(10s));
  expect_wait_for_last_filter(Health::kDown);
  EXPECT_EQ(force_recovery(), RequestOutcome::kSucceeded);
  EXPECT_TRUE(wait_for_recovery());
}

TEST_F(RecoveryTest, FilterWithoutStoredRulesNeedsAnotherFilterBesideTheLastTracker) {
  std::erase_if(cluster.nodes, [](const auto& item) { return item.first != 2; });
  const TestNode& filter = cluster.start_node(3);
  cluster.run_for(2s);
  EXPECT_EQ(filter.get_status().health, Health::kDown);
  cluster.options.stored_rules = cluster.get_node(2).running_rules;
  cluster.start_node(4);
  EXPECT_TRUE(cluster.run_until([&] { return filter.get_status().health == Health::kDegraded; }));
}

TEST_F(RecoveryTest, RestartedFilterCatchesUpWithATrackerThatItHasJustHeard) {
  cluster.options.stored_rules = cluster.get_node(0).running_rules;
  auto outdated_filter = cluster.nodes.extract(4);
  ASSERT_EQ(cluster.insert_sessions(5, ProofLevel::kStrong), 5);
  auto tracker = cluster.nodes.extract(2);
  cluster.nodes.clear();
  cluster.nodes.insert(std::move(outdated_filter));
  const TestNode& filter = cluster.start_node(3);
  cluster.run_for(2s);
  ASSERT_EQ(filter.get_status().counts.total, 10);

  cluster.link_delay = 10ms;
  cluster.nodes.insert(std::move(tracker));
  ASSERT_TRUE(cluster.run_until([&] { return filter.get_status().health == Health::kDegraded; }));
  EXPECT_EQ(filter.get_status().counts.total, 15);
}

TEST_F(RecoveryTest, RestartedFiltersAreNoWitnesses) {
  cluster.kill_node(second_backup);
  for (const NodeId id : {first_backup, NodeId{3}, NodeId{4}}) cluster.start_node(id);
  ASSERT_FALSE(wait_for_recovery(5s));
  cluster.start_node(second_backup);
  EXPECT_TRUE(wait_for_recovery());
}

TEST_F(RecoveryTest, RestartedFilterStaysDownWithoutASurvivingTracker) {
  cluster.kill_node(0);
  cluster.kill_node(1);
  cluster.start_node(2);
  const TestNode& filter = cluster.start_node(3);
  cluster.run_for(2s);
  EXPECT_EQ(filter.get_status().health, Health::kDown);
  EXPECT_THAT(get_reason(3), AllOf(HasSubstr("no answer from node-0, node-1"), HasSubstr("not intact: node-2"),
                                   HasSubstr("no surviving tracker")));
}

TEST_F(RecoveryTest, SnapshotLeavesARestartedDonorAtOnce) {
  const TestNode& filter = cluster.start_node(3);
  ASSERT_TRUE(cluster.run_until([&] { return filter.get_status().snapshot_fraction.has_value(); }));
  // With too little capacity, the new process answers polls but never loads a table.
  cluster.options.max_sessions /= 2;
  cluster.start_node(filter.get_status().upstream.value());
  EXPECT_TRUE(cluster.run_until([&] { return filter.get_status().is_verified; }, 300ms));
}

TEST_F(RecoveryTest, OutdatedFilterWithAWrongTableRefutesNoDiskImage) {
  cluster.run_for(1s);
  const std::vector<SharedBytes> image = cluster.get_node(0).get_image();
  std::erase_if(cluster.nodes, [](const auto& item) { return item.first != 3; });
  const SessionEntry extra{{Address::from_ipv4(99), Address::from_ipv4(0)},
                           {.active_until = cluster.get_node(3).get_status().tick + 8, .proof = ProofLevel::kStrong}};
  cluster.run_for(1s);
  cluster.get_node(3).table.merge({&extra, 1}, false);
  TestNode& voter = cluster.start_node(0);
  for (const SharedBytes& record : image) ASSERT_TRUE(voter.replica.restore_record(*record));
  cluster.run_for(1s);
  EXPECT_EQ(voter.get_status().counters.divergences, 0);
  EXPECT_EQ(voter.get_status().counts.total, 10);
}

TEST_F(RecoveryTest, StalledTransferNamesItsStepAndDonor) {
  const auto stall_transfers = [&](Duration duration) {
    for (const auto& [id, node] : cluster.nodes) node->bulk_resume_time = cluster.now + duration;
  };
  stall_transfers(10s);
  const TestNode& filter = cluster.start_node(3);
  cluster.run_for(1s);
  for (int step = 0; step < 500; ++step, cluster.run_for(7ms)) {  // Includes the moments between two attempts.
    ASSERT_THAT(get_reason(3), HasSubstr("waiting for the start of a snapshot from node-"));
  }
  ASSERT_TRUE(cluster.run_until([&] { return filter.get_status().snapshot_fraction.has_value(); }, 20s));
  const std::string donor = get_name(filter.get_status().upstream.value());
  stall_transfers(10s);
  cluster.run_for(1s);
  EXPECT_THAT(get_reason(3), testing::ContainsRegex("stalled for .* partition 1 of [0-9]+ from " + donor));
}

TEST_F(RecoveryTest, InterruptedSnapshotNamesItsDonor) {
  const TestNode& filter = cluster.start_node(3);
  ASSERT_TRUE(cluster.run_until([&] { return filter.get_status().snapshot_fraction.has_value(); }));
  const std::string donor = get_name(filter.get_status().upstream.value());
  EXPECT_EQ(get_reason(3), "loading a snapshot: 0% from " + donor);
  std::erase_if(cluster.nodes, [](const auto& item) { return item.first != 3; });
  cluster.run_for(1s);
  EXPECT_THAT(get_reason(3), HasSubstr("loading a snapshot: lost the donor " + donor));
}

}  // namespace
}  // namespace seawall::replication
