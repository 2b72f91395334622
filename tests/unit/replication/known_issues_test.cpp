// Known issues of the README. EXPECT_NONFATAL_FAILURE marks each check that is expected to fail.

#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "session/entry_codec.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

/// Voters 0 to 2 and filters 3 to 5.
class KnownIssueTest : public testing::Test {
 protected:
  void start_cluster() {
    cluster.options.max_sessions = 200'000;
    cluster.limits.timeouts.fill(100s);
    cluster.keeps_images = false;
    cluster.start_all();
    cluster.run_for(1s);
  }

  /// Node i is at site i % 3, and 60 ms from the other sites. Each site has a voter and a filter.
  void start_three_sites() {
    for (RosterEntry& node : cluster.options.roster.nodes) {
      node.descriptor = fmt::format(R"({{"site": "site-{}"}})", node.id % 3);
    }
    cluster.get_extra_delay = [](NodeId source, NodeId target) { return source % 3 == target % 3 ? 4ms : 29ms; };
    start_cluster();
  }

  /// Submits `session_count` new sessions to `tracker`, and runs the cluster for 1 ms.
  void submit_sessions(NodeId tracker, size_t session_count) {
    std::vector<SessionEntry> entries(session_count);
    for (SessionEntry& entry : entries) {
      entry = {{Address::from_ipv4(++submitted_count), Address::from_ipv4(0)}, {.proof = ProofLevel::kStrong}};
    }
    cluster.get_node(tracker).replica.submit_inserts(entries, InsertKind::kConfirmed, cluster.now);
    cluster.run_for(1ms);
  }

  /// Submits 120% of `sessions_per_second`, the rate of each link to a filter, for `duration_ms`. Returns the number of
  /// milliseconds in which a filter was not ready.
  int measure_unready_ms(size_t sessions_per_second, int duration_ms) {
    for (const NodeId id : kFilters) {
      cluster.get_node(id).received_bytes_per_second = sessions_per_second * kIpv4EntrySize;
    }
    const auto is_unready = [this](NodeId id) {
      return cluster.get_node(id).lease.get_health(cluster.now) != Health::kReady;
    };
    int unready_ms = 0;
    for (int step = 0; step < duration_ms; ++step) {
      submit_sessions(step % 3, sessions_per_second * 6 / 5 / 1000);
      if (std::ranges::any_of(kFilters, is_unready)) ++unready_ms;
    }
    return unready_ms;
  }

  /// Kills the other filters after 6 s of load, by which the first has withdrawn. Returns the time until it serves
  /// again, up to kOutageMsMax. Its router forwards no queries.
  int measure_outage_ms(size_t sessions_per_ms) {
    TestNode& filter = cluster.get_node(kFilters[0]);
    const auto run_step = [&] {
      filter.routing = filter.lease.is_serving ? kRouted : kUnrouted;
      submit_sessions(0, sessions_per_ms);
    };
    for (int step = 0; step < 6000; ++step) run_step();
    EXPECT_FALSE(filter.lease.is_serving);
    cluster.kill_node(kFilters[1]);
    cluster.kill_node(kFilters[2]);
    int outage_ms = 0;
    for (; !filter.lease.is_serving && outage_ms < kOutageMsMax; ++outage_ms) run_step();
    return outage_ms;
  }

  static constexpr int kOutageMsMax = 3000;
  static constexpr std::array<NodeId, 3> kFilters{3, 4, 5};
  TestCluster cluster{3, kFilters.size()};
  uint32_t submitted_count = 0;
};

TEST_F(KnownIssueTest, FilterOnDelayedLinksReturnsSoonAfterTheOtherFiltersDie) {
  start_cluster();
  cluster.get_extra_delay = [](NodeId /*source*/, NodeId target) { return target == kFilters[0] ? 1s : 0s; };
  const int outage_ms = measure_outage_ms(1);
  // For 1 s its input is the same as if the others were alive. A voter notices their silence after 100 ms, the next
  // poll follows within 80 ms, and the voter's report must last 100 ms.
  EXPECT_LE(outage_ms, 1300);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(outage_ms, 1000), "outage_ms");
}

TEST_F(KnownIssueTest, FilterOnNarrowLinksReturnsSoonAfterTheOtherFiltersDie) {
  start_cluster();
  cluster.get_node(kFilters[0]).received_bytes_per_second = 20'000;
  const int outage_ms = measure_outage_ms(10);
  EXPECT_LE(outage_ms, 1000);
}

TEST_F(KnownIssueTest, FilterOnNarrowLinksWithdrawsSoonAfterItLacksSessions) {
  constexpr size_t kSessionsPerSecond = 3000;
  int lagging_ms_max = 0;
  for (const int offset : {1, 2}) {
    cluster.nodes.clear();
    start_three_sites();
    const NodeId primary = cluster.get_primary();
    TestNode& filter = cluster.get_node(kFilters.at((primary + offset) % 3));
    filter.received_bytes_per_second = 10'000;
    int lagging_ms = 0;
    for (int step = 0; step < 5000; ++step) {
      filter.routing = filter.lease.is_serving ? kRouted : kUnrouted;
      submit_sessions(primary, kSessionsPerSecond / 1000);
      const uint64_t session_count = cluster.get_node(primary).table.get_counts().total;
      if (filter.lease.is_serving && filter.table.get_counts().total + kSessionsPerSecond < session_count) ++lagging_ms;
    }
    lagging_ms_max = std::max(lagging_ms_max, lagging_ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(lagging_ms_max, 1000), "lagging_ms_max");
}

TEST_F(KnownIssueTest, FullNarrowLinkKeepsEveryFilterReady) {
  cluster.link_delay = 4ms;
  start_cluster();
  const int unready_ms = measure_unready_ms(25'000, 2000);
  EXPECT_EQ(unready_ms, 0);
}

TEST_F(KnownIssueTest, FullLinksAtThreeSitesKeepEveryFilterReady) {
  start_three_sites();
  const int unready_ms = measure_unready_ms(25'000, 2000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unready_ms, 0), "unready_ms");
}

TEST_F(KnownIssueTest, SiteThatReceivesNothingFromThePrimarysSiteKeepsItsJoins) {
  start_three_sites();
  const NodeId primary = cluster.get_primary();
  const auto voter = static_cast<NodeId>((primary + 1) % 3);
  const auto count_joins = [&](int duration_ms) {
    const SessionTable& table = cluster.get_node(kFilters.at(voter)).table;
    const uint64_t initial_count = table.get_counts().total;
    for (int step = 0; step < duration_ms; ++step) submit_sessions(voter, 1);
    return table.get_counts().total - initial_count;
  };
  ASSERT_GT(count_joins(1000), 750);

  for (const NodeId source : {primary, kFilters.at(primary)}) {
    for (const NodeId target : {voter, kFilters.at(voter)}) cluster.cut_links.emplace(source, target);
  }
  count_joins(4000);
  const uint64_t join_count = count_joins(1000);
  EXPECT_GT(join_count, 750);
}

}  // namespace
}  // namespace seawall::replication
