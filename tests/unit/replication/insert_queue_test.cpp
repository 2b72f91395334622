// The flows that a tracker confirms while it is cut off.

#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr NodeId kTracker = 3;

class InsertQueueTest : public testing::Test {
 protected:
  void start_and_cut_off_tracker(std::chrono::seconds idle_timeout, Duration cut_duration) {
    cluster.options.roster.nodes.at(kTracker).kind = NodeKind::kNonVotingTracker;
    cluster.limits.timeouts.fill(idle_timeout);
    cluster.start_all();
    for (const auto& [peer, node] : cluster.nodes) cluster.cut_link(kTracker, peer);
    cluster.run_for(cut_duration);
  }
  void submit_flow(NodeId id) {
    TestNode& tracker = cluster.get_node(id);
    tracker.replica.submit_inserts({&entry, 1}, InsertKind::kConfirmed, cluster.now - tracker.clock_lag);
  }
  bool has_live_session() { return cluster.get_node(0).table.find(entry.key).has_value(); }

  TestCluster cluster{3, 3};
  SessionEntry entry{{Address::from_ipv4(1), Address::from_ipv4(2)}, {.proof = ProofLevel::kStrong}};
};

TEST_F(InsertQueueTest, CutOffTrackerWhoseClockStoppedRevivesNoSession) {
  constexpr Duration kPauseDuration = 4s;
  start_and_cut_off_tracker(1s, 8s);
  for (const NodeId tracker : {NodeId{0}, kTracker}) submit_flow(tracker);
  auto paused = cluster.nodes.extract(kTracker);
  const Instant resume_time = cluster.now + kPauseDuration;
  ASSERT_TRUE(cluster.run_until([&] { return has_live_session(); }));
  cluster.run_for(resume_time - cluster.now);
  ASSERT_FALSE(has_live_session());

  paused.mapped()->clock_lag = kPauseDuration;
  cluster.nodes.insert(std::move(paused));
  cluster.cut_links.clear();
  EXPECT_FALSE(cluster.run_until([&] { return has_live_session(); }, 3s));

  submit_flow(kTracker);
  EXPECT_TRUE(cluster.run_until([&] { return has_live_session(); }, 250ms));
}

TEST_F(InsertQueueTest, FlowIsEstablishedAfterACutBelowTheIdleTimeout) {
  start_and_cut_off_tracker(10s, 8s);
  submit_flow(kTracker);
  cluster.run_for(1s);
  cluster.cut_links.clear();
  EXPECT_TRUE(cluster.run_until([&] { return has_live_session(); }, 1s));
}

TEST_F(InsertQueueTest, FlowIsEstablishedAfterALongCutIfTheRouterMayUseTheTracker) {
  start_and_cut_off_tracker(1s, 0s);
  for (const NodeId voter : {0, 1, 2}) cluster.get_node(voter).routing = {.may_have_stale_session = false};
  cluster.run_for(8s);
  submit_flow(kTracker);
  cluster.run_for(1s);
  cluster.cut_links.clear();
  EXPECT_TRUE(cluster.run_until([&] { return has_live_session(); }, 1s));
}

}  // namespace
}  // namespace seawall::replication
