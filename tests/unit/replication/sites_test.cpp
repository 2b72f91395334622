#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr size_t kSiteCount = 3;
constexpr NodeId kFirstFilter = 6;
constexpr NodeId kNodeCount = 15;

/// Node i is at site i % 3. Each site has a voter, another tracker, three filters and a router, and is 60 ms from the
/// others.
class SitesTest : public testing::Test {
 protected:
  SitesTest() {
    for (RosterEntry& node : cluster.options.roster.nodes) {
      if (node.id >= kSiteCount && node.id < kFirstFilter) node.kind = NodeKind::kNonVotingTracker;
      node.descriptor = fmt::format(R"({{"site": "site-{}"}})", get_site(node.id));
    }
    cluster.options.max_sessions = 200'000;
    cluster.keeps_images = false;
    // Each message also waits for the next step.
    cluster.get_extra_delay = [](NodeId source, NodeId target) {
      return get_site(source) == get_site(target) ? 0ms : 29ms;
    };
    for (size_t site = 0; site < kSiteCount; ++site) start_site(site);
    EXPECT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
    cluster.run_for(2s);
  }

  static size_t get_site(NodeId id) { return id % kSiteCount; }
  size_t get_primary_site() const { return get_site(cluster.get_primary()); }

  void start_site(size_t site) {
    const RouterSet router = RouterSet{1} << site;
    for (NodeId id = site; id < kNodeCount; id += kSiteCount) {
      cluster.start_node(id).routing = {
          .listed_routers = router, .ready_routers = router, .usable_routers = router, .may_have_stale_session = false};
    }
  }
  void kill_site(size_t site) {
    for (NodeId id = site; id < kNodeCount; id += kSiteCount) cluster.kill_node(id);
  }
  void cut_off_site(size_t site) {
    for (NodeId id = site; id < kNodeCount; id += kSiteCount) {
      for (NodeId other = 0; other < kNodeCount; ++other) {
        if (get_site(other) != site) cluster.cut_link(id, other);
      }
    }
  }

  void submit_sessions(NodeId tracker, size_t count, InsertKind kind = InsertKind::kConfirmed) {
    std::vector<SessionEntry> entries(count);
    for (SessionEntry& entry : entries) {
      entry = {{Address::from_ipv4(++last_remote), Address::from_ipv4(0)}, {.proof = ProofLevel::kStrong}};
    }
    ASSERT_EQ(cluster.get_node(tracker).replica.submit_inserts(entries, kind, cluster.now), count);
  }
  uint64_t count_sessions(NodeId id) { return cluster.get_node(id).table.get_counts().total; }
  bool is_ready(NodeId id) { return cluster.get_node(id).lease.get_health(cluster.now) == Health::kReady; }

  /// Checks that the two sites other than `failed_site` establish a session within 1 s, and keep their filters ready.
  void expect_other_sites_to_continue(size_t failed_site) {
    const uint64_t expected_count = count_sessions((failed_site + 1) % kSiteCount) + 1;
    submit_sessions((failed_site + 1) % kSiteCount, 1);
    for (const Instant end = cluster.now + 1s; cluster.now < end; cluster.run_for(1ms)) {
      for (NodeId id = kFirstFilter; id < kNodeCount; ++id) {
        ASSERT_TRUE(get_site(id) == failed_site || is_ready(id)) << int{id} << " with " << (end - cluster.now) / 1ms;
      }
    }
    EXPECT_EQ(count_sessions(kFirstFilter + (failed_site + 2) % kSiteCount), expected_count);
  }

  TestCluster cluster{kSiteCount, kNodeCount - kSiteCount};
  uint32_t last_remote = 0;
};

TEST_F(SitesTest, LogCrossesEachLinkOnceAndFiltersStayReadyUnderLoad) {
  const auto count_upstream_changes = [this] {
    uint64_t count = 0;
    for (const auto& [id, node] : cluster.nodes) count += node->get_status().counters.upstream_changes;
    return count;
  };
  const uint64_t change_count = count_upstream_changes();
  for (int step = 0; step < 150; ++step) {
    submit_sessions(step % kSiteCount, 1000);
    cluster.run_for(10ms);
    ASSERT_TRUE(cluster.are_all_ready());
  }
  cluster.run_for(250ms);
  EXPECT_EQ(count_sessions(kNodeCount - 1), 150'000);
  EXPECT_EQ(count_upstream_changes(), change_count);
  for (NodeId id = kSiteCount; id < kNodeCount; ++id) {
    EXPECT_EQ(get_site(cluster.get_node(id).get_status().upstream.value()), get_site(id));
  }
}

TEST_F(SitesTest, AdoptionsAreNotLimitedToOneSubmissionPerRoundTrip) {
  submit_sessions((get_primary_site() + 1) % kSiteCount, 100'000, InsertKind::kAdopted);
  EXPECT_TRUE(cluster.run_until([this] { return count_sessions(kFirstFilter) == 100'000; }, 1500ms));
}

TEST_F(SitesTest, OneTrackerFetchesTheLogForASiteWithoutItsVoter) {
  const size_t site = (get_primary_site() + 1) % kSiteCount;
  cluster.kill_node(site);
  cluster.run_for(4s);
  for (NodeId id = kFirstFilter + site; id < kNodeCount; id += kSiteCount) {
    EXPECT_EQ(cluster.get_node(id).get_status().upstream, kSiteCount + site);
    EXPECT_TRUE(is_ready(id));
  }
}

TEST_F(SitesTest, CutOffSiteEndsItsReadinessAndStopsNoSessionElsewhere) {
  for (size_t site = 0; site < kSiteCount; ++site) {
    cut_off_site(site);
    const bool was_ready = is_ready(kFirstFilter + site);
    expect_other_sites_to_continue(site);
    EXPECT_TRUE(was_ready);
    for (NodeId id = kFirstFilter + site; id < kNodeCount; id += kSiteCount) {
      EXPECT_EQ(cluster.get_node(id).lease.get_health(cluster.now), Health::kDegraded);
    }
    cluster.cut_links.clear();
    ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
    cluster.run_for(1s);
  }
}

TEST_F(SitesTest, SessionsExpireWhileASiteIsDead) {
  submit_sessions(0, 1);
  cluster.run_for(250ms);
  for (NodeId id = 0; id < kNodeCount; ++id) ASSERT_EQ(count_sessions(id), 1);
  kill_site(1);
  EXPECT_TRUE(cluster.run_until([this] { return count_sessions(0) == 0; }, 35s));
}

TEST_F(SitesTest, NothingExpiresWhileAnAnnouncedSiteMayUseALostTracker) {
  submit_sessions(0, 1);
  cluster.run_for(250ms);
  for (NodeId id = 0; id < kNodeCount; ++id) ASSERT_EQ(count_sessions(id), 1);
  const size_t site = (get_primary_site() + 1) % kSiteCount;
  cluster.kill_node(site);
  cluster.kill_node(kSiteCount + site);
  EXPECT_FALSE(cluster.run_until([this] { return count_sessions(cluster.get_primary()) == 0; }, 35s));
}

TEST_F(SitesTest, PrimarySiteReturnsEmptyWithOneSnapshotFromAnotherSite) {
  submit_sessions(0, 20'000);
  ASSERT_TRUE(cluster.run_until([this] { return count_sessions(kFirstFilter) == 20'000; }));
  cluster.run_for(200ms);
  const size_t site = get_primary_site();
  kill_site(site);
  expect_other_sites_to_continue(site);
  cluster.run_for(3s);

  start_site(site);
  size_t remote_snapshot_count = 0;
  for (NodeId id = site; id < kNodeCount; id += kSiteCount) {
    cluster.get_node(id).event_listener = [&](const Event& event) {
      remote_snapshot_count += event.kind == EventKind::kSnapshotStarted && get_site(event.node) != site ? 1 : 0;
    };
  }
  EXPECT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }, 10s));
  EXPECT_EQ(remote_snapshot_count, 1);
}

TEST_F(SitesTest, FirstFilterOfAReturningSiteWaitsForHalfOfItsFilters) {
  const size_t site = (get_primary_site() + 1) % kSiteCount;
  const NodeId first = kFirstFilter + site;
  kill_site(site);
  cluster.run_for(4s);
  start_site(site);
  for (const NodeId id : {first + kSiteCount, first + 2 * kSiteCount}) cluster.get_node(id).can_load_rules = false;
  EXPECT_FALSE(cluster.run_until([&] { return is_ready(first); }, 5s));
  EXPECT_TRUE(cluster.get_node(first).get_status().is_member);
  cluster.get_node(first + kSiteCount).can_load_rules = true;
  EXPECT_TRUE(cluster.run_until([&] { return is_ready(first) && is_ready(first + kSiteCount); }));
}

TEST_F(SitesTest, TrackerOfASiteWithoutFlowsStaysInTheMirror) {
  for (int step = 0; step < 30; ++step) {
    for (const NodeId id : {0, 3}) cluster.get_node(id).replica.set_last_packet_time(cluster.now);
    submit_sessions(0, 100);
    cluster.run_for(100ms);
  }
  for (const NodeId id : {1, 2, 4, 5}) EXPECT_FALSE(cluster.get_node(id).lease.is_mirror_silent);
}

TEST_F(SitesTest, StopNeedsAReplacementAtTheSameSite) {
  const auto drain_node = [this](NodeId id) {
    const auto start_drain = [](Replica& replica, RequestId request, Instant now) {
      replica.start_drain(request, /*is_forced=*/false, now);
    };
    return cluster.run_request(id, start_drain).outcome;
  };
  EXPECT_EQ(drain_node(4), RequestOutcome::kSucceeded);
  EXPECT_EQ(drain_node(1), RequestOutcome::kRefused);
}

TEST_F(SitesTest, StatusHasTheRoundTripToEachOtherSite) {
  for (const PeerStatus& peer : cluster.get_node(kFirstFilter).get_status().nodes) {
    EXPECT_EQ(peer.site, fmt::format("site-{}", get_site(peer.id)));
    if (get_site(peer.id) == 0) {
      EXPECT_FALSE(peer.site_round_trip);
    } else {
      EXPECT_NEAR(static_cast<double>(peer.site_round_trip.value() / 1ms), 59, 1);
    }
  }
}

TEST(SiteKeyTest, NodesAreAtOneSiteUntilEveryEntryHasTheKey) {
  TestCluster cluster(3, 2);
  cluster.options.roster.nodes[0].descriptor = R"({"site": "east"})";
  cluster.options.roster.nodes[3].descriptor = R"({"site": "west"})";
  cluster.start_all();
  for (const PeerStatus& peer : cluster.get_node(0).get_status().nodes) EXPECT_EQ(peer.site, "");
}

}  // namespace
}  // namespace seawall::replication
