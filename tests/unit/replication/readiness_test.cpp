// Filters keep their leases, and new sessions keep their pace, through stalls and the failures of distant voters.

#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "replication/model/timing.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

using OneWayDelays = std::array<Duration, 3>;  ///< Between sites 0 and 1, 0 and 2, and 1 and 2.

/// Voters 0 to 2 and filters 3 to 8. Node i is at site i % 3, if there are sites.
class ReadinessTest : public testing::Test {
 protected:
  void start_cluster(std::optional<OneWayDelays> delays = std::nullopt) {
    cluster.nodes.clear();
    cluster.cut_links.clear();
    submitted_count = 0;
    for (RosterEntry& node : cluster.options.roster.nodes) {
      if (delays) node.descriptor = fmt::format(R"({{"site": "site-{}"}})", node.id % 3);
    }
    cluster.get_extra_delay = [delays](NodeId source, NodeId target) {
      return !delays || source % 3 == target % 3 ? Duration{} : delays->at(source % 3 + target % 3 - 1);
    };
    cluster.options.max_sessions = 10'000;
    cluster.limits.timeouts.fill(100s);
    cluster.keeps_images = false;
    cluster.start_all();
    run_load(500ms);
    unready_ms = 0;
  }

  /// Submits one session per millisecond to the first voter that runs.
  void run_load(Duration duration) {
    for (const Instant end = cluster.now + duration; cluster.now < end;) {
      const SessionEntry entry{{Address::from_ipv4(++submitted_count), Address::from_ipv4(0)},
                               {.proof = ProofLevel::kStrong}};
      cluster.nodes.begin()->second->replica.submit_inserts({&entry, 1}, InsertKind::kConfirmed, cluster.now);
      cluster.run_for(1ms);
      unready_ms += std::ranges::any_of(cluster.nodes, [this](const auto& item) {
        return item.first >= 3 && item.second->lease.get_health(cluster.now) != Health::kReady;
      });
    }
  }

  /// The voter's connections stay open, and its last messages are lost, on each link for as long as its delay.
  void cut_off_voter(NodeId voter) {
    for (Duration remaining = 30ms; remaining > 0ms; remaining -= 1ms) {
      for (const auto& [id, node] : cluster.nodes) {
        if (cluster.get_extra_delay(voter, id) >= remaining) cluster.cut_link(voter, id);
      }
      run_load(1ms);
    }
    cluster.kill_node(voter);
  }

  /// No node runs for `duration`, as when the host takes all cores away.
  void stall_all_nodes(Duration duration) { cluster.now += duration; }

  uint64_t count_missing_sessions() { return submitted_count - cluster.get_node(8).table.get_counts().total; }

  static constexpr OneWayDelays kDistantSites{29ms, 29ms, 29ms};
  TestCluster cluster{3, 6};
  uint32_t submitted_count = 0;
  int unready_ms = 0;
};

TEST_F(ReadinessTest, FailureOfAnyVoterLeavesEveryFilterReadyWithOneDistantSite) {
  for (OneWayDelays delays : {OneWayDelays{5ms, 29ms, 15ms}, {15ms, 5ms, 29ms}, {29ms, 15ms, 5ms}}) {
    for (NodeId voter = 0; voter < 3; ++voter) {
      SCOPED_TRACE(fmt::format("voter {}, first delay {} ms", voter, delays[0] / 1ms));
      start_cluster(delays);
      cut_off_voter(voter);
      run_load(500ms);
      EXPECT_EQ(unready_ms, 0);
    }
  }
}

TEST_F(ReadinessTest, FailureOfABackupLeavesEveryFilterReadyAtDistantSites) {
  start_cluster(kDistantSites);
  cluster.kill_node((cluster.get_primary() + 1) % 3);
  run_load(2s);
  EXPECT_EQ(unready_ms, 0);
}

TEST_F(ReadinessTest, DrainOfAnyVoterLeavesEveryFilterReadyAtDistantSites) {
  for (NodeId voter = 0; voter < 3; ++voter) {
    SCOPED_TRACE(voter);
    start_cluster(kDistantSites);
    cluster.start_request(voter,
                          [](Replica& replica, RequestId id, Instant now) { replica.start_stop(id, false, now); });
    run_load(1s);
    EXPECT_EQ(unready_ms, 0);
  }
}

TEST_F(ReadinessTest, FailureOfThePrimaryLeavesEveryFilterReadyAtDistantSites) {
  start_cluster(kDistantSites);
  cluster.kill_node(cluster.get_primary());
  run_load(2s);
  // The primary's site lacks the batches of the last round trip, and needs another to fetch them.
  EXPECT_LT(unready_ms, 60);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unready_ms, 0), "unready_ms");
}

TEST_F(ReadinessTest, SiteThatReceivesNothingFromAnyOtherCausesNoHandOver) {
  start_cluster(kDistantSites);
  const NodeId primary = cluster.get_primary();
  for (NodeId source = 0; source < 9; ++source) {
    for (NodeId target = (primary + 1) % 3; target < 9; target += 3) {
      if (source % 3 != target % 3) cluster.cut_links.emplace(source, target);
    }
  }
  const View view = cluster.get_node(primary).get_status().fence;
  run_load(4s);
  EXPECT_EQ(cluster.get_node(primary).get_status().fence, view);
}

TEST_F(ReadinessTest, StallOf50MsLeavesEveryFilterReadyAtDistantSites) {
  start_cluster(kDistantSites);
  for (int stall_index = 0; stall_index < 20; ++stall_index) {
    stall_all_nodes(50ms);
    run_load(201ms);
  }
  EXPECT_EQ(unready_ms, 0);
}

TEST_F(ReadinessTest, FiltersAreReadyOneRoundTripAfterAStall) {
  start_cluster(kDistantSites);
  for (const Duration stall : {90ms, 140ms, 400ms}) {
    stall_all_nodes(stall);
    run_load(61ms);
    unready_ms = 0;
    run_load(500ms);
    EXPECT_EQ(unready_ms, 0) << stall / 1ms;
  }
}

TEST_F(ReadinessTest, StallOfAllNodesChangesNoViewAndDelaysNoLaterSession) {
  start_cluster();
  const View view = cluster.get_node(0).get_status().fence;
  for (const Duration stall : {110ms, 200ms, 400ms}) {
    stall_all_nodes(stall);
    run_load(20ms);
    EXPECT_LT(count_missing_sessions(), 10) << stall / 1ms;
    run_load(300ms);
    EXPECT_EQ(cluster.get_node(0).get_status().fence, view) << stall / 1ms;
  }
}

TEST_F(ReadinessTest, StallOfAllNodesMovesNoFlowToAnotherTracker) {
  start_cluster();
  stall_all_nodes(110ms);
  for (int step = 0; step < 20; ++step) {
    run_load(1ms);
    for (NodeId tracker = 0; tracker < 3; ++tracker) {
      ASSERT_EQ(cluster.get_node(tracker).lease.usable_trackers.count(), 3) << step;
    }
  }
}

TEST_F(ReadinessTest, OnlyALongLapseOfATrackersLeaseMovesItsFlows) {
  start_cluster();
  const auto backup = static_cast<NodeId>((cluster.get_primary() + 1) % 3);
  const TestNode& primary = cluster.get_node(cluster.get_primary());
  cluster.get_extra_delay = [backup](NodeId source, NodeId target) {
    return target == backup && source != backup ? 125ms : 0ms;
  };
  run_load(200ms);
  ASSERT_EQ(cluster.get_node(backup).lease.get_health(cluster.now), Health::kDegraded);
  EXPECT_TRUE(primary.lease.usable_trackers.test(backup));
  run_load(300ms);
  EXPECT_FALSE(primary.lease.usable_trackers.test(backup));
}

TEST_F(ReadinessTest, PrimaryThatIsTooDistantToBeCurrentHandsOver) {
  start_cluster();
  const NodeId primary = cluster.get_primary();
  cluster.get_extra_delay = [primary](NodeId source, NodeId target) {
    return (source == primary) != (target == primary) ? 65ms : 0ms;
  };
  cluster.run_for(2500ms);
  const Status status = cluster.get_node(8).get_status();
  EXPECT_NE(status.primary.value_or(primary), primary);
  cluster.run_for(kProgressTimeout + 2s);  // The ticks wait until the old primary is lost.
  EXPECT_EQ(cluster.get_node(8).get_status().primary, status.primary);
  EXPECT_GT(cluster.get_node(8).get_status().tick - status.tick, 6);
}

TEST_F(ReadinessTest, PrimaryThatFailsDuringAStallIsReplaced) {
  start_cluster();
  cluster.kill_node(cluster.get_primary());
  stall_all_nodes(400ms);
  run_load(kLeaderTimeout + 50ms);
  EXPECT_TRUE(cluster.nodes.contains(cluster.get_primary()));
}

}  // namespace
}  // namespace seawall::replication
