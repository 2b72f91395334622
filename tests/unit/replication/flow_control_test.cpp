// The rate and the delay of inserts on paths with delay and limited bandwidth, during and after faults.

#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "replication/model/timing.h"
#include "session/entry_codec.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

SessionKey make_key(uint32_t index) { return {Address::from_ipv4(index), Address::from_ipv4(0)}; }

/// The result of one period of load, at the filter that is furthest behind.
struct Measurement {
  double sessions_per_second = 0;
  /// The most sessions that the filter lacked, as the time in which that many are submitted.
  int64_t delay_ms_max = 0;
  bool were_filters_ready = true;
};

class FlowControlTest : public testing::Test {
 protected:
  void start_cluster(size_t session_count_max, std::chrono::seconds idle_timeout = 100s) {
    cluster.options.max_sessions = session_count_max;
    cluster.limits.timeouts.fill(idle_timeout);
    cluster.keeps_images = false;
    cluster.start_all();
    cluster.run_for(1s);
  }

  /// Node i is at site i % 3, and 60 ms from the other sites. Each site has a voter, another tracker and two filters.
  void start_three_sites(size_t session_count_max) {
    cluster.options.roster = TestCluster(3, 9).options.roster;
    for (RosterEntry& node : cluster.options.roster.nodes) {
      if (node.id >= 3 && node.id < 6) node.kind = NodeKind::kNonVotingTracker;
      node.descriptor = fmt::format(R"({{"site": "site-{}"}})", node.id % 3);
    }
    cluster.get_extra_delay = [](NodeId source, NodeId target) { return source % 3 == target % 3 ? 4ms : 29ms; };
    start_cluster(session_count_max);
  }

  /// Adds `delay` each way to the link between two `sites`, or to all links of one.
  void delay_site_links(const std::vector<int>& sites, Duration delay) {
    cluster.get_extra_delay = [=, get_base_delay = cluster.get_extra_delay](NodeId source, NodeId target) {
      const auto is_end = [&](int site) { return (source % 3 == site) != (target % 3 == site); };
      return get_base_delay(source, target) + (std::ranges::all_of(sites, is_end) ? delay : Duration{});
    };
  }

  size_t count_resignations(Duration duration) {
    size_t count = 0;
    for (const auto& [id, node] : cluster.nodes) {
      node->event_listener = [&](const Event& event) { count += event.kind == EventKind::kPrimaryResigned ? 1 : 0; };
    }
    cluster.run_for(duration);
    for (const auto& [id, node] : cluster.nodes) node->event_listener = nullptr;
    return count;
  }

  std::vector<NodeId> list_nodes(bool is_filter) const {
    std::vector<NodeId> ids;
    for (const RosterEntry& node : cluster.options.roster.nodes) {
      if (cluster.nodes.contains(node.id) && (node.kind == NodeKind::kFilter) == is_filter) ids.push_back(node.id);
    }
    return ids;
  }

  uint64_t count_common_sessions() {
    uint64_t count = UINT64_MAX;
    for (const NodeId filter : list_filters())
      count = std::min(count, cluster.get_node(filter).table.get_counts().total);
    return count;
  }
  std::vector<NodeId> list_filters() const { return list_nodes(true); }

  /// A router uses the ready trackers, or else all.
  std::vector<NodeId> list_used_trackers() {
    std::vector<NodeId> trackers = list_nodes(false);
    const auto is_unready = [this](NodeId id) {
      return cluster.get_node(id).lease.get_health(cluster.now) != Health::kReady;
    };
    if (!std::ranges::all_of(trackers, is_unready)) std::erase_if(trackers, is_unready);
    return trackers;
  }

  void limit_filter_rate(size_t sessions_per_second) {
    for (const NodeId filter : list_filters()) {
      cluster.get_node(filter).received_bytes_per_second = sessions_per_second * kIpv4EntrySize;
    }
  }

  /// The trackers in the mirror take turns to confirm the flows of one millisecond.
  Measurement run_load(size_t joins_per_second, Duration duration) {
    Measurement measurement;
    const uint64_t initial_count = count_common_sessions();
    for (int64_t step = 0; step < duration / 1ms; ++step) {
      const std::vector<NodeId> trackers = list_used_trackers();
      std::vector<SessionEntry> entries(joins_per_second / 1000);
      for (SessionEntry& entry : entries) {
        entry = {make_key(++submitted_count), {.proof = ProofLevel::kStrong}};
      }
      cluster.get_node(trackers[step % trackers.size()])
          .replica.submit_inserts(entries, InsertKind::kConfirmed, cluster.now);
      cluster.run_for(1ms);
      const auto delay_ms = static_cast<int64_t>((submitted_count - count_common_sessions()) / entries.size());
      measurement.delay_ms_max = std::max(measurement.delay_ms_max, delay_ms);
      for (const NodeId filter : list_filters()) {
        measurement.were_filters_ready &= cluster.get_node(filter).lease.get_health(cluster.now) == Health::kReady;
      }
    }
    measurement.sessions_per_second =
        static_cast<double>(count_common_sessions() - initial_count) / std::chrono::duration<double>(duration).count();
    return measurement;
  }

  TestCluster cluster{3, 2};
  uint32_t submitted_count = 0;
};

TEST_F(FlowControlTest, BurstOfJoinsIsTimelyWith10MsBetweenNodes) {
  cluster.link_delay = 4ms;
  start_cluster(500'000);
  const Measurement burst = run_load(600'000, 700ms);
  EXPECT_LT(burst.delay_ms_max, 100);
  EXPECT_TRUE(burst.were_filters_ready);
}

TEST_F(FlowControlTest, LongerRouteDoesNotLowerTheRate) {
  start_cluster(500'000);
  run_load(100'000, 500ms);
  cluster.link_delay = 19ms;
  const Measurement later = run_load(100'000, 3s);
  EXPECT_LT(later.delay_ms_max, 250);
  EXPECT_TRUE(later.were_filters_ready);
}

TEST_F(FlowControlTest, RateReturnsAtOnceAfterAPauseOfTheLoad) {
  cluster.link_delay = 19ms;
  start_cluster(600'000);
  run_load(300'000, 1s);
  cluster.run_for(3s);
  EXPECT_LT(run_load(300'000, 500ms).delay_ms_max, 110);
}

TEST_F(FlowControlTest, ThreeSitesKeepTheirRateWithoutEitherBackup) {
  for (const auto& [offset, joins_per_second] : {std::pair{1, 300'000}, {2, 50'000}}) {
    SCOPED_TRACE(offset);
    cluster.nodes.clear();
    submitted_count = 0;
    start_three_sites(900'000);
    run_load(joins_per_second, 700ms);
    cluster.kill_node((cluster.get_primary() + offset) % 3);
    run_load(joins_per_second, 1s);
    const Duration duration = Duration(1s) * 300'000 / joins_per_second;
    EXPECT_LT(run_load(joins_per_second, duration).delay_ms_max, 250);
  }
}

TEST_F(FlowControlTest, SiteWithoutALinkToThePrimaryKeepsItsJoins) {
  for (const int offset : {1, 2}) {
    SCOPED_TRACE(offset);
    cluster.nodes.clear();
    cluster.cut_links.clear();
    submitted_count = 0;
    start_three_sites(100'000);
    const NodeId primary = cluster.get_primary();
    for (size_t first = primary; first < cluster.nodes.size(); first += 3) {
      for (size_t second = (primary + offset) % 3; second < cluster.nodes.size(); second += 3) {
        cluster.cut_link(first, second);
      }
    }
    run_load(6000, 3s);
    EXPECT_EQ(cluster.get_primary(), (primary + 3 - offset) % 3);
    EXPECT_LT(run_load(6000, 4s).delay_ms_max, 250);
  }
}

TEST_F(FlowControlTest, SiteWithADelayedLinkToThePrimaryKeepsItsJoins) {
  for (const int offset : {1, 2}) {
    SCOPED_TRACE(offset);
    cluster.nodes.clear();
    submitted_count = 0;
    start_three_sites(100'000);
    const NodeId primary = cluster.get_primary();
    delay_site_links({primary, (primary + offset) % 3}, 200ms);
    run_load(6000, 4s);
    EXPECT_EQ(cluster.get_primary(), (primary + 3 - offset) % 3);
    EXPECT_LT(run_load(6000, 3s).delay_ms_max, 250);
  }
}

TEST_F(FlowControlTest, SiteWithDelayedLinksToBothOthersCausesNoViewChange) {
  start_three_sites(1000);
  const NodeId primary = cluster.get_primary();
  delay_site_links({(primary + 1) % 3}, 200ms);
  EXPECT_EQ(count_resignations(6s), 0);
}

TEST_F(FlowControlTest, DelayedLinkBesideADrainedVoterCausesNoViewChange) {
  for (const Duration delay : {50ms, 70ms, 200ms}) {
    SCOPED_TRACE(delay / 1ms);
    cluster.nodes.clear();
    start_three_sites(1000);
    const NodeId primary = cluster.get_primary();
    const NodeId drained = (primary + 2) % 3;
    cluster.run_request(drained, [](Replica& replica, RequestId request, Instant now) {
      replica.start_drain(request, /*is_forced=*/false, now);
    });
    ASSERT_NE(cluster.get_node(drained).get_status().health, Health::kReady);
    delay_site_links({primary, (primary + 1) % 3}, delay);
    EXPECT_EQ(count_resignations(6s), 0);
  }
}

TEST_F(FlowControlTest, PrimaryWithDelayedLinksHandsOverOnce) {
  for (Duration delay = 36ms; delay <= 66ms; delay += 3ms) {
    SCOPED_TRACE(delay / 1ms);
    cluster.nodes.clear();
    start_three_sites(1000);
    const NodeId primary = cluster.get_primary();
    delay_site_links({primary}, delay);
    EXPECT_EQ(count_resignations(4500ms), 1);
    EXPECT_NE(cluster.get_primary(), primary);
  }
}

TEST_F(FlowControlTest, StandingBacklogUsesTheLinkAndWithdrawsNoFilter) {
  cluster.link_delay = 4ms;
  start_cluster(1'000'000);
  limit_filter_rate(50'000);
  const Measurement backlog = run_load(60'000, 12s);
  EXPECT_GT(backlog.sessions_per_second, 40'000);  // Headers and replies take an eighth of the link.
  EXPECT_TRUE(backlog.were_filters_ready);
}

TEST_F(FlowControlTest, StandingBacklogOnAVeryNarrowLinkWithdrawsNoFilter) {
  cluster.link_delay = 4ms;
  start_cluster(200'000);
  limit_filter_rate(12'500);
  run_load(25'000, 1s);  // The initial window is over 300 ms of this link.
  const Measurement backlog = run_load(25'000, 6s);
  EXPECT_GT(backlog.sessions_per_second, 12'500 / 2);
  EXPECT_TRUE(backlog.were_filters_ready);
}

TEST_F(FlowControlTest, RateReturnsWithinThreeSecondsAfterANarrowLinkWidens) {
  cluster.link_delay = 4ms;
  start_cluster(900'000);
  limit_filter_rate(12'500);
  run_load(25'000, 2s);
  limit_filter_rate(0);
  run_load(150'000, 3s);
  EXPECT_LT(run_load(150'000, 500ms).delay_ms_max, 250);
}

TEST_F(FlowControlTest, JitterDoesNotLowerTheRate) {
  start_cluster(1'300'000);
  // Every 150 ms, each link stalls for 50 ms.
  cluster.get_extra_delay = [this](NodeId source, NodeId target) {
    const Duration phase = (cluster.now.time_since_epoch() + 37ms * (source + 3 * target)) % 150ms;
    return 4ms + std::max<Duration>(50ms - phase, {});
  };
  run_load(300'000, 2s);
  EXPECT_LT(run_load(300'000, 2s).delay_ms_max, 250);
}

TEST_F(FlowControlTest, RefreshesFollowFiltersThatAreAllDegraded) {
  constexpr uint32_t kSessionCount = 200'000;
  start_cluster(2 * kSessionCount, 10s);
  run_load(200'000, 1s);
  cluster.run_for(6s);
  limit_filter_rate(50'000);
  for (const NodeId filter : list_filters()) cluster.get_node(filter).send_delay = 130ms;
  cluster.run_for(1500ms);
  ASSERT_EQ(cluster.get_node(3).lease.get_health(cluster.now), Health::kDegraded);

  std::vector<SessionKey> keys;
  for (uint32_t index = 1; index <= kSessionCount; ++index) keys.push_back(make_key(index));
  std::vector<SessionHit> hits(keys.size());
  TestNode& primary = cluster.get_node(cluster.get_primary());
  primary.table.observe(keys, primary.lease.get_observer_mode(cluster.now), hits);
  const auto count_changes = [](const TestNode& node) { return node.get_status().counters.changes_applied; };
  const uint64_t initial_count = count_changes(primary);
  const uint64_t initial_filter_count = count_changes(cluster.get_node(3));
  cluster.run_for(1s);
  const uint64_t filter_count = count_changes(cluster.get_node(3)) - initial_filter_count;
  EXPECT_GT(filter_count, 10'000);
  EXPECT_LT(count_changes(primary) - initial_count, filter_count + 20'000);
}

TEST_F(FlowControlTest, NoInsertIsSequencedAfterItsDeadline) {
  start_cluster(500'000);
  limit_filter_rate(10'000);
  const TestNode& primary = cluster.get_node(cluster.get_primary());
  run_load(60'000, 4s);
  cluster.run_for(kProgressTimeout + 50ms);
  const uint64_t session_count = primary.table.get_counts().total;
  EXPECT_GT(session_count, 35'000);
  cluster.run_for(2s);
  EXPECT_EQ(primary.table.get_counts().total, session_count);
}

TEST_F(FlowControlTest, WaitingInsertsAreNotResent) {
  start_cluster(500'000);
  const TestNode& backup = cluster.get_node((cluster.get_primary() + 1) % 3);
  const auto count_received_bytes = [this] {
    return cluster.get_node(cluster.get_primary()).get_status().counters.live_bytes_received;
  };
  for (const bool is_gate_open : {true, false}) {
    SCOPED_TRACE(is_gate_open);
    limit_filter_rate(5000);
    for (const NodeId filter : list_filters()) cluster.get_node(filter).drops_batches = !is_gate_open;
    const uint64_t initial_bytes = count_received_bytes();
    const uint64_t initial_count = backup.get_status().counters.inserts_submitted;
    run_load(60'000, 2s);
    // Both backups submit, and polls and acknowledgements add less than one of them.
    const uint64_t backup_bytes = (backup.get_status().counters.inserts_submitted - initial_count) * kIpv4EntrySize;
    EXPECT_LT(count_received_bytes() - initial_bytes, 3 * backup_bytes);
    cluster.run_for(kProgressTimeout);
  }
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST_F(FlowControlTest, NewSessionIsTimelyOneSecondAfterAFaultAtHighLoad) {
  constexpr size_t kJoinsPerSecond = 32'000;
  const auto measure_join_delay_ms = [this] {
    const SessionKey key = make_key(submitted_count + 1);
    int delay_ms = 0;
    for (; !cluster.get_node(3).table.find(key) && delay_ms < 4000; ++delay_ms) run_load(kJoinsPerSecond, 1ms);
    return delay_ms;
  };
  cluster.link_delay = 4ms;
  start_cluster(500'000);
  limit_filter_rate(50'000);
  run_load(kJoinsPerSecond, 1s);
  ASSERT_LT(measure_join_delay_ms(), 250);

  for (const NodeId filter : list_filters()) {
    for (const auto& [peer, node] : cluster.nodes) cluster.cut_link(filter, peer);
  }
  run_load(kJoinsPerSecond, 2s);
  cluster.cut_links.clear();
  run_load(kJoinsPerSecond, 1s);
  const int delay_ms = measure_join_delay_ms();
  EXPECT_LT(delay_ms, 3000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay_ms, 250), "delay_ms");
}

enum class Fault : uint8_t {
  kFiltersCutOff,
  kPrimaryCutOff,
  kBackupCutOff,
  kPrimaryPaused,
  kFiltersPaused,
  kSlowLinks
};

/// Every link takes 5 ms and carries 50,000 sessions per second, and the load is 80% of what then reaches a filter.
class FaultRecoveryTest : public FlowControlTest, public testing::WithParamInterface<Fault> {};

TEST_P(FaultRecoveryTest, RateOfInsertsReturnsWithinTwoSeconds) {
  constexpr size_t kJoinsPerSecond = 32'000;
  cluster.link_delay = 4ms;
  start_cluster(500'000);
  for (const auto& [id, node] : cluster.nodes) node->received_bytes_per_second = 50'000 * kIpv4EntrySize;
  ASSERT_LT(run_load(kJoinsPerSecond, 1s).delay_ms_max, 250);

  const NodeId primary = cluster.get_primary();
  const auto cut_off = [this](NodeId id) {
    for (const auto& [peer, node] : cluster.nodes) cluster.cut_link(id, peer);
  };
  const Instant fault_end = cluster.now + 3s;
  // The messages of a paused node arrive at the fault's end.
  const auto pause = [this, fault_end](const NodeSet& paused) {
    cluster.get_extra_delay = [this, fault_end, paused](NodeId source, NodeId target) {
      return paused.test(source) || paused.test(target) ? std::max(fault_end - cluster.now, {}) : Duration{};
    };
  };
  switch (GetParam()) {
    case Fault::kFiltersCutOff:
      std::ranges::for_each(list_filters(), cut_off);
      break;
    case Fault::kPrimaryCutOff:
      cut_off(primary);
      break;
    case Fault::kBackupCutOff:
      cut_off((primary + 1) % 3);
      break;
    case Fault::kPrimaryPaused:
      pause(NodeSet().set(primary));
      break;
    case Fault::kFiltersPaused:
      pause(cluster.options.roster.get_nodes(NodeKind::kFilter));
      break;
    case Fault::kSlowLinks:
      cluster.link_delay = 40ms;
      break;
  }
  run_load(kJoinsPerSecond, fault_end - cluster.now);
  cluster.cut_links.clear();
  cluster.link_delay = 4ms;

  run_load(kJoinsPerSecond, 2s);
  const Measurement recovered = run_load(kJoinsPerSecond, 2s);
  EXPECT_GT(recovered.sessions_per_second, 0.95 * kJoinsPerSecond);
  EXPECT_TRUE(recovered.were_filters_ready);
}

INSTANTIATE_TEST_SUITE_P(Faults, FaultRecoveryTest,
                         testing::Values(Fault::kFiltersCutOff, Fault::kPrimaryCutOff, Fault::kBackupCutOff,
                                         Fault::kPrimaryPaused, Fault::kFiltersPaused, Fault::kSlowLinks));

}  // namespace
}  // namespace seawall::replication
