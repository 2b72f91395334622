// One machine is off while the others are restored from empty disks, and returns with its old disk.
// EXPECT_NONFATAL_FAILURE marks a known issue of the README.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

/// The parameter is the node that is off: a voter with an image, or a filter.
class RestoreTest : public testing::TestWithParam<NodeId> {
 protected:
  struct Disk {
    RuleSet rules;
    std::vector<SharedBytes> image;
  };

  void SetUp() override {
    const auto restore_log = std::make_shared<const Bytes>(1, 255);
    cluster.options.initial_rules.value().restore_change_log = restore_log;
    cluster.read_restore_mark = [restore_log](const RuleSet& rule_set) {
      const bool is_restored = std::ranges::equal(rule_set.get_change_log(), *restore_log);
      return RestoreMark{.time = is_restored ? 1 : 0, .has_requested_change = rule_set.content->size() > 1};
    };
    cluster.start_all();
    cluster.start_node(cluster.get_primary());  // Raises the view.
    for (const uint8_t value : {1, 2, 3}) run_edit(value);
    cluster.run_for(5s);
    old_disk = read_disk(GetParam());

    cluster.nodes.clear();
    for (const RosterEntry& node : cluster.options.roster.nodes) {
      if (node.id != GetParam()) cluster.start_node(node.id);
    }
    cluster.run_for(1s);
    ASSERT_EQ(cluster.run_request(0, &Replica::force_recovery).outcome, RequestOutcome::kSucceeded);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
  }
  void run_edit(uint8_t value) {
    const RequestResult result = cluster.run_request(3, [&](Replica& replica, RequestId id, Instant now) {
      replica.edit_rules(id, std::make_shared<const Bytes>(1, value), now);
    });
    ASSERT_EQ(result.outcome, RequestOutcome::kSucceeded);
  }
  Disk read_disk(NodeId id) {
    const TestNode& node = cluster.get_node(id);
    return {node.running_rules, id < kVoterCount ? node.get_image() : std::vector<SharedBytes>{}};
  }
  void start_from_disk(NodeId id, const Disk& disk) {
    cluster.options.stored_rules = disk.rules;
    TestNode& node = cluster.start_node(id);
    for (const SharedBytes& record : disk.image) ASSERT_TRUE(node.replica.restore_record(*record));
  }
  void wait_for_convergence() {
    cluster.run_for(5s);
    EXPECT_TRUE(cluster.are_all_ready());
  }
  bool runs_content_everywhere(const Bytes& expected) const {
    return std::ranges::all_of(cluster.nodes, [&](const auto& item) {
      const SharedBytes& content = item.second->running_rules.content;
      return content != nullptr && *content == expected;
    });
  }

  static constexpr NodeId kVoterCount = 3;
  TestCluster cluster{kVoterCount, 2};
  Disk old_disk;
};

TEST_P(RestoreTest, DiskFromBeforeARestoreUndoesNoEdit) {
  run_edit(4);
  start_from_disk(GetParam(), old_disk);
  wait_for_convergence();
  EXPECT_TRUE(runs_content_everywhere({0, 4}));
}

TEST_P(RestoreTest, DiskFromBeforeARestoreUndoesNoEditWhenItsNodeCrashes) {
  run_edit(4);
  for (Duration uptime = 1ms; uptime < 40ms; uptime += 1ms) {
    start_from_disk(GetParam(), old_disk);
    cluster.run_for(uptime);
    cluster.kill_node(GetParam());
    cluster.run_for(4s);
  }
  start_from_disk(GetParam(), old_disk);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }, 5min));
  EXPECT_TRUE(runs_content_everywhere({0, 4}));
}

TEST_P(RestoreTest, DiskFromBeforeARestoreUndoesNoEditWhenThePrimaryFails) {
  run_edit(4);
  start_from_disk(GetParam(), old_disk);
  for (Duration delay = 1ms; delay < 40ms; delay += 1ms) {
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(0).get_status().primary.has_value(); }));
    const NodeId primary = cluster.get_primary();
    cluster.run_for(delay);
    for (const auto& [id, node] : cluster.nodes) {
      if (id != primary) cluster.cut_link(primary, id);
    }
    cluster.run_for(500ms);
    cluster.cut_links.clear();
  }
  wait_for_convergence();
  EXPECT_TRUE(runs_content_everywhere({0, 4}));
}

TEST_P(RestoreTest, RulesFromBeforeARestoreUndoNoEditThatTheImagesLack) {
  run_edit(4);
  cluster.run_for(1s);
  std::map<NodeId, Disk> disks{{GetParam(), {.rules = old_disk.rules}}};
  for (const auto& [id, node] : cluster.nodes) disks[id] = read_disk(id);
  run_edit(5);
  for (const auto& [id, node] : cluster.nodes) disks[id].rules = node->running_rules;
  cluster.nodes.clear();
  for (const auto& [id, disk] : disks) start_from_disk(id, disk);
  wait_for_convergence();
  EXPECT_TRUE(runs_content_everywhere({0, 4, 5}));
}

TEST_P(RestoreTest, DiskFromBeforeARestoreUndoesNoEditAndNoSessionAtAPowerCycle) {
  run_edit(4);
  ASSERT_EQ(cluster.insert_sessions(5, ProofLevel::kStrong), 5);
  cluster.run_for(1s);
  std::map<NodeId, Disk> disks{{GetParam(), old_disk}};
  for (const auto& [id, node] : cluster.nodes) disks[id] = read_disk(id);
  cluster.nodes.clear();
  for (const auto& [id, disk] : disks) start_from_disk(id, disk);
  wait_for_convergence();
  const bool keeps_changes = runs_content_everywhere({0, 4}) && cluster.get_node(3).get_status().counts.total == 5;
  if (GetParam() < kVoterCount) {
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(keeps_changes), "keeps_changes");
  } else {
    EXPECT_TRUE(keeps_changes);
  }
}

TEST_P(RestoreTest, NewerDiskReplacesAnUnchangedBackup) {
  start_from_disk(GetParam(), old_disk);
  wait_for_convergence();
  EXPECT_TRUE(runs_content_everywhere({0, 1, 2, 3}));
}

INSTANTIATE_TEST_SUITE_P(VoterAndFilter, RestoreTest, testing::Values(2, 4));

}  // namespace
}  // namespace seawall::replication
