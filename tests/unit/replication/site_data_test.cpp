// A cluster has one history, whichever data directories its nodes start with.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <algorithm>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

using testing::HasSubstr;

constexpr NodeId kVoterCount = 3;
constexpr NodeId kLastFilter = 4;
constexpr size_t kStoredCount = 10;

/// run_until evaluates its condition again after it has held, but a request is returned only once.
bool wait_for_image_request(TestCluster& cluster, Replica& replica, Duration timeout) {
  bool is_requested = false;
  return cluster.run_until([&] { return is_requested = is_requested || replica.take_image_request(); }, timeout);
}

class SiteDataTest : public testing::Test {
 protected:
  struct Disk {
    std::optional<RuleSet> rules;
    std::vector<SharedBytes> image;
    Version last_insert;
  };

  void SetUp() override {
    cluster.limits.timeouts.fill(60s);
    cluster.start_all();
    cluster.options.bootstrap_deadline = Instant::min();
    cluster.run_for(500ms);
  }
  void save_disks() {
    cluster.run_for(1s);
    copy_disks();
  }
  void copy_disks() {
    for (const auto& [id, node] : cluster.nodes) {
      disks.at(id) = {node->running_rules, id < kVoterCount ? node->get_image() : std::vector<SharedBytes>{},
                      node->stored_last_insert};
    }
  }
  void start_node(NodeId id, const Disk& disk) {
    cluster.options.stored_rules = disk.rules;
    cluster.options.stored_last_insert = disk.last_insert;
    TestNode& node = cluster.start_node(id);
    for (const SharedBytes& record : disk.image) ASSERT_TRUE(node.replica.restore_record(*record));
  }
  /// Restarts every node, and only `mounted_nodes` with their disks.
  void restart_site(const std::set<NodeId>& mounted_nodes) {
    for (NodeId id = 0; id <= kLastFilter; ++id) start_node(id, mounted_nodes.contains(id) ? disks.at(id) : Disk{});
  }
  void run_edit(uint8_t value) {
    const RequestResult result = cluster.run_request(3, [&](Replica& replica, RequestId id, Instant now) {
      replica.edit_rules(id, std::make_shared<const Bytes>(1, value), now);
    });
    ASSERT_EQ(result.outcome, RequestOutcome::kSucceeded);
  }
  void expect_wait(const std::string& command) {
    cluster.run_for(5s);
    for (const auto& [id, node] : cluster.nodes) {
      EXPECT_EQ(node->get_status().health, Health::kDown);
      EXPECT_THAT(node->get_status().unready_reason, HasSubstr(command));
    }
  }
  void expect_state(size_t session_count, const Bytes& content) {
    ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
    for (const auto& [id, node] : cluster.nodes) {
      EXPECT_EQ(node->table.get_counts().total, session_count);
      EXPECT_EQ(*node->running_rules.content, content);
    }
  }
  /// The last filter alone keeps `edits`, and the operator forces a recovery without it.
  void abandon_edits(const Bytes& edits) {
    save_disks();
    for (const uint8_t value : edits) run_edit(value);
    disks.at(kLastFilter).rules = cluster.get_node(kLastFilter).running_rules;
    restart_site({0, 1, 2, 3});
    cluster.kill_node(kLastFilter);
    cluster.run_for(1s);
    ASSERT_EQ(cluster.run_request(0, &Replica::force_recovery).outcome, RequestOutcome::kSucceeded);
    expect_state(0, {0});
  }

  TestCluster cluster{kVoterCount, 2};
  std::array<Disk, kLastFilter + 1> disks;
};

TEST_F(SiteDataTest, SiteWithoutVoterDataStartsNoHistoryEvenIfForced) {
  save_disks();
  for (const std::set<NodeId>& mounted_nodes : {std::set<NodeId>{}, {3, 4}}) {
    restart_site(mounted_nodes);
    cluster.start_request(0, &Replica::force_recovery);
    expect_wait("no stored data on node-0, node-1, node-2");
    EXPECT_THAT(cluster.run_request(1, &Replica::force_recovery).message, HasSubstr("seawall restore"));
  }
}

TEST_F(SiteDataTest, BootstrapNeedsTheUnexpiredPermitsOfTwoVoters) {
  restart_site({});
  cluster.get_node(0).replica.permit_bootstrap(cluster.now);
  expect_wait("seawall cluster bootstrap");
  cluster.run_for(1min);
  cluster.get_node(1).replica.permit_bootstrap(cluster.now);
  expect_wait("seawall cluster bootstrap");
  cluster.get_node(2).replica.permit_bootstrap(cluster.now);
  expect_state(0, {0});
}

TEST_F(SiteDataTest, VolumesReturnInAnyOrderWithoutALossOrARevival) {
  constexpr size_t kLiveCount = 3;
  ASSERT_EQ(cluster.insert_sessions(kStoredCount, ProofLevel::kStrong), kStoredCount);
  save_disks();
  const Disk outdated_disk = disks.at(2);
  cluster.run_for(123s);
  ASSERT_EQ(cluster.insert_sessions(kLiveCount, ProofLevel::kStrong), kLiveCount);
  run_edit(1);
  save_disks();
  disks.at(2) = outdated_disk;
  std::array<NodeId, kVoterCount> order{0, 1, 2};
  do {
    for (const std::set<NodeId>& mounted_nodes : {std::set<NodeId>{}, {3, 4}}) {
      SCOPED_TRACE(testing::PrintToString(std::pair(order, mounted_nodes)));
      restart_site(mounted_nodes);
      cluster.run_for(1s);
      start_node(order[0], disks.at(order[0]));
      if (order[0] == 2 || mounted_nodes.empty()) {
        expect_wait("seawall cluster recover");
      } else {
        expect_state(kLiveCount, {0, 1});
      }
      for (const NodeId voter : {order[1], order[2]}) {
        start_node(voter, disks.at(voter));
        expect_state(kLiveCount, {0, 1});
      }
    }
  } while (std::ranges::next_permutation(order).found);
  cluster.run_for(59s);
  expect_state(kLiveCount, {0, 1});
  cluster.run_for(63s);
  expect_state(0, {0, 1});
}

TEST_F(SiteDataTest, SingleImageStartsTheSiteBesideTheFiltersRulesOrIfForced) {
  ASSERT_EQ(cluster.insert_sessions(kStoredCount, ProofLevel::kStrong), kStoredCount);
  run_edit(1);
  save_disks();
  restart_site({2, 3, 4});
  expect_state(kStoredCount, {0, 1});
  for (NodeId voter = 0; voter < kVoterCount; ++voter) {
    restart_site({2});
    expect_wait("seawall cluster recover");
    ASSERT_EQ(cluster.run_request(voter, &Replica::force_recovery).outcome, RequestOutcome::kSucceeded);
    expect_state(kStoredCount, {0, 1});
  }
}

TEST_F(SiteDataTest, SingleImageStartsNoSiteUnlessMostFiltersProveThatItIsComplete) {
  save_disks();
  const Disk outdated_disk = disks.at(2);
  ASSERT_EQ(cluster.insert_sessions(kStoredCount, ProofLevel::kStrong), kStoredCount);
  save_disks();
  restart_site({2, 3});
  expect_wait("seawall cluster recover");
  disks.at(2) = outdated_disk;
  restart_site({2, 3, 4});
  expect_wait("seawall cluster recover");
  start_node(0, disks.at(0));
  expect_state(kStoredCount, {0});
}

/// Only voter 0 and the filters have stored the last inserts, and voter 0 starts without its volume.
class OutdatedImagesTest : public SiteDataTest {
 protected:
  void SetUp() override {
    SiteDataTest::SetUp();
    save_disks();
    const auto outdated_disks = disks;
    ASSERT_EQ(cluster.insert_sessions(kStoredCount, ProofLevel::kStrong), kStoredCount);
    save_disks();
    for (const NodeId voter : {1, 2}) disks.at(voter) = outdated_disks.at(voter);
    restart_site({1, 2, 3, 4});
  }
};

TEST_F(OutdatedImagesTest, SiteWaitsForTheMissingVolume) {
  expect_wait("seawall cluster recover");
  start_node(0, disks.at(0));
  expect_state(kStoredCount, {0});
}

TEST_F(OutdatedImagesTest, VolumeThatReturnsAfterAForcedRecoveryKeepsItsSessions) {
  cluster.run_for(1s);
  ASSERT_EQ(cluster.run_request(1, &Replica::force_recovery).outcome, RequestOutcome::kSucceeded);
  expect_state(0, {0});
  start_node(0, disks.at(0));
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
  const uint64_t session_count = cluster.get_node(kLastFilter).table.get_counts().total;
  EXPECT_EQ(session_count, kStoredCount);
}

TEST_F(OutdatedImagesTest, LargeImageThatReturnsAfterAForcedRecoveryKeepsItsSessions) {
  cluster.run_for(1s);
  ASSERT_EQ(cluster.run_request(1, &Replica::force_recovery).outcome, RequestOutcome::kSucceeded);
  expect_state(0, {0});
  start_node(0, {.rules = disks.at(0).rules, .last_insert = disks.at(0).last_insert});
  Replica& replica = cluster.get_node(0).replica;
  replica.defer_image(*disks.at(0).image.front());  // As for an image of 64 MiB or more.
  ASSERT_TRUE(wait_for_image_request(cluster, replica, 5s));
  for (const SharedBytes& record : disks.at(0).image) ASSERT_TRUE(replica.restore_record(*record));
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
  const uint64_t session_count = cluster.get_node(kLastFilter).table.get_counts().total;
  EXPECT_EQ(session_count, kStoredCount);
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST_F(SiteDataTest, ImageWithAShortLogThatReturnsAfterAForcedRecoveryKeepsItsSessions) {
  save_disks();
  const auto outdated_disks = disks;
  ASSERT_EQ(cluster.insert_sessions(kStoredCount, ProofLevel::kStrong), kStoredCount);
  cluster.start_node(0);  // Its new image lacks the earlier log.
  expect_state(kStoredCount, {0});
  save_disks();
  for (const NodeId voter : {1, 2}) disks.at(voter) = outdated_disks.at(voter);
  restart_site({1, 2, 3, 4});
  cluster.run_for(1s);
  ASSERT_EQ(cluster.run_request(1, &Replica::force_recovery).outcome, RequestOutcome::kSucceeded);
  expect_state(0, {0});
  start_node(0, disks.at(0));
  ASSERT_EQ(cluster.get_node(0).table.get_counts().total, kStoredCount);
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
  const uint64_t session_count = cluster.get_node(kLastFilter).table.get_counts().total;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(session_count, kStoredCount), "session_count");
}

TEST_F(OutdatedImagesTest, SiteStartsIfNoVoterHasTheLastInsert) {
  disks.at(0) = disks.at(1);
  restart_site({0, 1, 2, 3, 4});
  expect_state(0, {0});
}

TEST_F(SiteDataTest, VolumeThatReturnsAfterAForcedRecoveryRevivesNoExpiredSession) {
  save_disks();
  const auto outdated_disks = disks;
  cluster.run_for(200s);
  ASSERT_EQ(cluster.insert_sessions(kStoredCount, ProofLevel::kStrong), kStoredCount);
  save_disks();
  for (const NodeId voter : {1, 2}) disks.at(voter) = outdated_disks.at(voter);
  restart_site({1, 2, 3, 4});
  cluster.run_for(1s);
  ASSERT_EQ(cluster.run_request(1, &Replica::force_recovery).outcome, RequestOutcome::kSucceeded);
  cluster.run_for(123s);
  start_node(0, disks.at(0));
  cluster.run_for(2s);
  expect_state(0, {0});
}

TEST_F(SiteDataTest, SiteStartsAfterAPowerLossDuringInsertsAndOneLostDisk) {
  ASSERT_EQ(cluster.insert_sessions(kStoredCount, ProofLevel::kStrong), kStoredCount);
  save_disks();
  const auto synced_disks = disks;
  for (int count = 0; count < 19; ++count) ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);  // 950 ms
  copy_disks();
  EXPECT_EQ(disks.at(kLastFilter).last_insert, synced_disks.at(kLastFilter).last_insert);
  for (const NodeId voter : {1, 2}) disks.at(voter) = synced_disks.at(voter);
  restart_site({1, 2, 3, 4});
  expect_state(kStoredCount, {0});
}

TEST_F(SiteDataTest, FilterRecordsInsertsOfOneSecondAgoWhileInsertsContinue) {
  const TestNode& filter = cluster.get_node(kLastFilter);
  ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  const Version version = filter.get_status().version;
  for (int count = 0; count < 22; ++count) ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  EXPECT_GT(filter.stored_last_insert, version);
}

TEST_F(SiteDataTest, SingleImageThatMissedTheLastSecondStartsNoSite) {
  save_disks();
  const NodeId dead_voter = cluster.get_primary() == 2 ? 1 : 2;
  cluster.kill_node(dead_voter);
  cluster.run_for(500ms);
  ASSERT_EQ(cluster.insert_sessions(kStoredCount, ProofLevel::kStrong), kStoredCount);
  copy_disks();
  restart_site({dead_voter, 3, 4});
  expect_wait("seawall cluster recover");
}

TEST_F(SiteDataTest, StoppingFilterRecordsItsLastInsertWithoutDelay) {
  TestNode& filter = cluster.get_node(kLastFilter);
  const Version version = filter.get_status().version;
  ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  ASSERT_TRUE(filter.replica.flush_disk_image());
  EXPECT_GT(filter.stored_last_insert, version);
}

TEST_F(SiteDataTest, ForgottenPermitsStartNoSecondHistoryBesideAFilterWithData) {
  save_disks();
  restart_site({3, 4});
  for (const NodeId voter : {0, 1}) cluster.get_node(voter).replica.permit_bootstrap(cluster.now);
  expect_wait("seawall restore");
}

/// Restarts the site from images, of which that of voter 1 has `later_count` more sessions.
void restart_from_unequal_images(TestCluster& cluster, size_t later_count,
                                 std::array<std::vector<SharedBytes>, 2>& images) {
  cluster.start_all();
  cluster.options.bootstrap_deadline = Instant::min();
  for (const NodeId voter : {0, 1}) {
    const size_t count = voter == 0 ? kStoredCount : later_count;
    ASSERT_EQ(cluster.insert_sessions(count, ProofLevel::kStrong), count);
    cluster.start_node(voter);  // Its new image lacks the earlier log.
    ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
    cluster.run_for(1s);
    images.at(voter) = cluster.get_node(voter).get_image();
  }
  cluster.options.stored_rules = cluster.get_node(0).running_rules;
  for (const NodeId id : {0, 1, 2}) cluster.start_node(id);
  for (const NodeId voter : {0, 1}) {
    for (const SharedBytes& record : images.at(voter))
      ASSERT_TRUE(cluster.get_node(voter).replica.restore_record(*record));
  }
}

TEST(TwoVoterDataTest, VoterReturnsToItsImageAfterTheLossOfItsOnlyDonor) {
  TestCluster cluster{2, 1};
  std::array<std::vector<SharedBytes>, 2> images;
  ASSERT_NO_FATAL_FAILURE(restart_from_unequal_images(cluster, kStoredCount, images));
  bool is_loading = false;
  cluster.get_node(1).part_transmission_time = 100ms;
  cluster.get_node(0).event_listener = [&](const Event& event) {
    is_loading |= event.kind == EventKind::kSnapshotStarted;
  };
  ASSERT_TRUE(cluster.run_until([&] { return is_loading; }));
  cluster.options.stored_rules.reset();
  cluster.start_node(1);
  Replica& replica = cluster.get_node(0).replica;
  cluster.run_for(500ms);
  ASSERT_TRUE(replica.take_image_request());
  for (const SharedBytes& record : images.at(0)) ASSERT_TRUE(replica.restore_record(*record));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }, 9s));
  EXPECT_EQ(cluster.get_node(2).table.get_counts().total, kStoredCount);
}

TEST(TwoVoterDataTest, VoterKeepsBothItsImageAndAPartialSnapshot) {
  TestCluster cluster{2, 1};
  std::array<std::vector<SharedBytes>, 2> images;
  ASSERT_NO_FATAL_FAILURE(restart_from_unequal_images(cluster, 800, images));
  cluster.get_node(1).part_transmission_time = 100ms;
  TestNode& voter = cluster.get_node(0);
  ASSERT_TRUE(cluster.run_until([&] { return voter.table.get_counts().total > kStoredCount; }));
  const uint64_t loaded_count = voter.table.get_counts().total;
  ASSERT_LT(loaded_count, 800);
  cluster.options.stored_rules.reset();
  cluster.start_node(1);
  ASSERT_TRUE(wait_for_image_request(cluster, voter.replica, 500ms));
  for (const SharedBytes& record : images[0]) ASSERT_TRUE(voter.replica.restore_record(*record));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
  // The image also has sessions in the partitions that the snapshot did not reach.
  EXPECT_GT(cluster.get_node(2).table.get_counts().total, loaded_count);
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST(TwoVoterDataTest, VoterKeepsBothItsLargeImageAndAPartialSnapshot) {
  constexpr size_t kLaterCount = 800;
  TestCluster cluster{2, 1};
  cluster.start_all();
  cluster.options.bootstrap_deadline = Instant::min();
  ASSERT_EQ(cluster.insert_sessions(kStoredCount, ProofLevel::kStrong), kStoredCount);
  cluster.run_for(1s);
  const std::vector<SharedBytes> image = cluster.get_node(0).get_image();
  ASSERT_EQ(cluster.insert_sessions(kLaterCount, ProofLevel::kStrong), kLaterCount);
  cluster.run_for(1s);
  cluster.get_node(1).part_transmission_time = 20ms;
  cluster.kill_node(2);
  cluster.options.stored_rules = cluster.get_node(0).running_rules;
  TestNode& voter = cluster.start_node(0);
  voter.replica.defer_image(*image.front());  // As for an image of 64 MiB or more.
  ASSERT_TRUE(cluster.run_until([&] { return voter.table.get_counts().total > kStoredCount; }));
  const uint64_t loaded_count = voter.table.get_counts().total;
  ASSERT_LT(loaded_count, kLaterCount);
  cluster.options.stored_rules.reset();
  cluster.start_node(1);
  cluster.start_node(2);
  ASSERT_TRUE(wait_for_image_request(cluster, voter.replica, 5s));
  for (const SharedBytes& record : image) ASSERT_TRUE(voter.replica.restore_record(*record));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
  const uint64_t session_count = cluster.get_node(2).table.get_counts().total;
  ASSERT_GE(session_count, kStoredCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(session_count, loaded_count), "session_count");
}

/// A tracker is added, and all other nodes return with disks from before that.
class AddedNodeTest : public SiteDataTest {
 protected:
  static constexpr NodeId kAddedNode = kLastFilter + 1;

  void SetUp() override {
    SiteDataTest::SetUp();
    save_disks();
    const Roster old_roster = cluster.options.roster;
    const RosterEntry entry{kAddedNode, NodeKind::kNonVotingTracker, "added"};
    const auto put_node = [&](Replica& replica, RequestId id, Instant now) { replica.put_node(id, entry, now); };
    ASSERT_EQ(cluster.run_request(0, put_node).outcome, RequestOutcome::kSucceeded);
    cluster.options.roster.nodes.push_back(entry);
    cluster.start_node(kAddedNode);
    expect_state(0, {0});
    run_edit(1);
    ASSERT_EQ(cluster.insert_sessions(kStoredCount, ProofLevel::kStrong), kStoredCount);
    cluster.options.roster = old_roster;
  }
  void restart_with_a_listed_but_silent_node() {
    for (NodeId id = 0; id <= kLastFilter; ++id) cluster.cut_link(id, kAddedNode);
    cluster.options.unlisted_nodes.set(kAddedNode);
    restart_site({0, 1, 2, 3, 4});
    cluster.run_for(5s);
    EXPECT_THAT(cluster.get_node(0).get_status().unready_reason, HasSubstr("lacks node id 5"));
  }
};

TEST_F(AddedNodeTest, OldDisksRecoverFromANodeThatNoClusterFileLists) {
  restart_site({0, 1, 2, 3, 4});
  expect_state(kStoredCount, {0, 1});
}

TEST_F(AddedNodeTest, OldDisksWaitForASilentNodeOfTheClusterFile) {
  restart_with_a_listed_but_silent_node();
  cluster.cut_links.clear();
  expect_state(kStoredCount, {0, 1});
}

TEST_F(AddedNodeTest, OperatorGivesUpASilentNodeOfTheClusterFile) {
  restart_with_a_listed_but_silent_node();
  cluster.kill_node(kAddedNode);
  ASSERT_EQ(cluster.run_request(0, &Replica::force_recovery).outcome, RequestOutcome::kSucceeded);
  expect_state(0, {0});
}

TEST_F(SiteDataTest, NodeOfTheClusterFileWithoutANewerTableDelaysNoRecovery) {
  constexpr NodeId kNewNode = kLastFilter + 1;
  save_disks();
  cluster.options.unlisted_nodes.set(kNewNode);
  restart_site({0, 1, 2, 3, 4});
  cluster.options.roster.nodes.push_back({kNewNode, NodeKind::kFilter, "not-yet-added"});
  start_node(kNewNode, {});
  cluster.run_for(1s);
  cluster.kill_node(kNewNode);
  EXPECT_TRUE(cluster.are_all_ready());
}

TEST_F(SiteDataTest, ImageThatIs70ViewsOldRevivesAndDelaysNothingWhileAnotherVoterIsDown) {
  ASSERT_EQ(cluster.insert_sessions(kStoredCount, ProofLevel::kStrong), kStoredCount);
  save_disks();
  cluster.run_for(123s);
  for (int view_count = 0; view_count < 70; ++view_count) {
    cluster.start_node(cluster.get_primary());
    cluster.run_for(1s);
  }
  const NodeId missing_voter = (cluster.get_primary() + 1) % kVoterCount;
  const NodeId returning_voter = (missing_voter + 1) % kVoterCount;
  cluster.kill_node(missing_voter);
  cluster.run_for(5s);
  start_node(returning_voter, disks.at(returning_voter));
  expect_state(0, {0});
  cluster.run_for(2s);
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
}

TEST_F(SiteDataTest, VotersWithRulesButNoImageContinueTheEpochs) {
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    save_disks();
    restart_site({0, 1, 2, 3, 4});
    expect_state(0, {0});
  }
  run_edit(1);
  save_disks();
  for (Disk& disk : disks) disk.image.clear();
  restart_site({0, 1, 2, 3, 4});
  expect_state(0, {0, 1});
  EXPECT_GT(cluster.get_node(0).get_status().version.view.epoch, disks.at(0).rules.value().id.view.epoch);
}

TEST_F(SiteDataTest, VotersWithoutImagesStartNoEmptyTableWhileAFilterIsCutOff) {
  cluster.options.roster.nodes.push_back({kLastFilter + 1, NodeKind::kFilter, "third-filter"});
  cluster.options.bootstrap_deadline = Instant::max();
  cluster.start_all();
  cluster.options.bootstrap_deadline = Instant::min();
  ASSERT_EQ(cluster.insert_sessions(kStoredCount, ProofLevel::kStrong), kStoredCount);
  const Disk disk{.rules = cluster.get_node(0).running_rules};
  for (NodeId id = 0; id <= kLastFilter; ++id) {
    cluster.cut_link(id, kLastFilter + 1);
    start_node(id, disk);
  }
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.get_node(0).get_status().version.is_set());
  cluster.cut_links.clear();
  expect_state(kStoredCount, {0});
}

TEST_F(SiteDataTest, EditsSurviveACrashOfTheirOnlyHolderAfterAForcedRecovery) {
  abandon_edits({1, 2});
  start_node(kLastFilter, disks.at(kLastFilter));
  cluster.get_node(kLastFilter).bulk_resume_time = cluster.now + 1h;
  cluster.run_for(1s);
  cluster.kill_node(kLastFilter);
  cluster.run_for(5s);
  start_node(kLastFilter, disks.at(kLastFilter));
  cluster.run_for(5s);
  expect_state(0, {0, 1, 2});
}

TEST_F(SiteDataTest, EditAfterAForcedRecoveryOutranksTheSetsOfLaterEpochsThatItGaveUp) {
  save_disks();
  const auto old_disks = disks;
  for (const uint8_t value : {1, 2, 3}) {
    restart_site({0, 1, 2, 3, 4});
    run_edit(value);
    save_disks();
  }
  cluster.kill_node(kLastFilter);
  for (NodeId id = 0; id < kLastFilter; ++id) start_node(id, old_disks.at(id));
  cluster.run_for(1s);
  ASSERT_EQ(cluster.run_request(0, &Replica::force_recovery).outcome, RequestOutcome::kSucceeded);
  run_edit(4);
  start_node(kLastFilter, disks.at(kLastFilter));
  cluster.run_for(5s);
  expect_state(0, {0, 4});
}

TEST_F(SiteDataTest, FilterThatKeptRunningAnAbandonedSetIsNeverReadyUnderItsReusedNumber) {
  save_disks();
  run_edit(1);
  auto paused = cluster.nodes.extract(kLastFilter);
  for (NodeId id = 0; id < kLastFilter; ++id) start_node(id, disks.at(id));
  cluster.run_for(1s);
  ASSERT_EQ(cluster.run_request(0, &Replica::force_recovery).outcome, RequestOutcome::kSucceeded);
  expect_state(0, {0});
  run_edit(2);
  const TestNode& filter = *cluster.nodes.insert(std::move(paused)).position->second;
  ASSERT_EQ(filter.running_rules.id.version, cluster.get_node(0).running_rules.id.version);
  expect_state(0, {0, 2});
  EXPECT_EQ(filter.running_rules.id.version, 3);
}

}  // namespace
}  // namespace seawall::replication
