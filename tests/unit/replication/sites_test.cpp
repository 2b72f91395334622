#include <fmt/format.h>
#include <gtest/gtest-spi.h>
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
    cluster.limits.weak_count_max = 100;
    cluster.limits.find_quota = [this](const SessionKey&) {
      return ServiceQuota{.session_count_max = session_count_max};
    };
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

  void start_node(NodeId id) {
    const RouterSet router = RouterSet{1} << get_site(id);
    cluster.start_node(id).routing = {
        .listed_routers = router, .ready_routers = router, .usable_routers = router, .may_have_stale_session = false};
  }
  void start_site(size_t site) {
    for (NodeId id = site; id < kNodeCount; id += kSiteCount) start_node(id);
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
  /// Returns whether the session of the remote address `remote` expires at a ready node within `timeout`.
  bool wait_for_expiry(uint32_t remote, Duration timeout) {
    const auto has_expired = [&] {
      const SessionKey key{Address::from_ipv4(remote), Address::from_ipv4(0)};
      return std::ranges::any_of(cluster.nodes, [&](const auto& item) {
        const auto session = item.second->table.find(key);
        return item.second->lease.get_health(cluster.now) == Health::kReady && !(session && session->is_live);
      });
    };
    return cluster.run_until(has_expired, timeout);
  }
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

  /// Cuts off a site for over twice the idle timeout, and then floods another server until `refusal_counter` rises.
  /// Checks that no session expires before the site returns, and that the flooded server has room again after that.
  void expect_hold_despite_flood(ProofLevel proof, uint64_t Counters::* refusal_counter) {
    TestNode& primary = cluster.get_node(cluster.get_primary());
    submit_sessions(0, 1);
    cluster.run_for(250ms);
    cut_off_site((get_primary_site() + 1) % kSiteCount);
    ASSERT_FALSE(wait_for_expiry(1, 25s));
    const auto submit_flood = [&](size_t count) {
      std::vector<SessionEntry> entries(count);
      for (SessionEntry& entry : entries) {
        entry = {{Address::from_ipv4(++last_remote), Address::from_ipv4(1)}, {.proof = proof}};
      }
      primary.replica.submit_inserts(entries, InsertKind::kConfirmed, cluster.now);
      return entries.back().key;
    };
    for (int step = 0; step < 4; ++step) {
      submit_flood(100);
      ASSERT_FALSE(wait_for_expiry(1, 500ms));
    }
    EXPECT_GT(primary.get_status().counters.*refusal_counter, 0);

    cluster.cut_links.clear();
    ASSERT_TRUE(cluster.run_until([&] { return primary.table.get_counts().total == 0; }, 22s));
    cluster.run_for(9s);  // An expired session counts against its quota until the primary reclaims its slot.
    const SessionKey key = submit_flood(1);
    EXPECT_TRUE(cluster.run_until([&] { return primary.table.find(key).has_value(); }, 250ms));
  }

  /// A filter of a cut-off site sees a packet, and the site catches up only `load_duration` after its return.
  void expect_expiry_after_return(Duration load_duration) {
    constexpr auto kIdleTimeout = 10s;
    submit_sessions(0, 1);
    cluster.run_for(250ms);
    const size_t site = (get_primary_site() + 1) % kSiteCount;
    cut_off_site(site);
    cluster.run_for(2 * kIdleTimeout);
    TestNode& filter = cluster.get_node(kFirstFilter + site);
    const std::array keys{SessionKey{Address::from_ipv4(1), Address::from_ipv4(0)}};
    std::array<SessionHit, 1> hits;
    filter.table.observe(keys, {.mark_all = true, .second = to_hit_second(cluster.now)}, hits);
    ASSERT_TRUE(hits[0]);

    const auto set_loading = [&](bool is_loading) {
      for (NodeId id = site; id < kNodeCount; id += kSiteCount) {
        cluster.get_node(id).drops_batches = is_loading;
        cluster.get_node(id).replica.set_table_writable(!is_loading);
      }
    };
    set_loading(true);
    cluster.cut_links.clear();
    const Instant return_time = cluster.now;
    ASSERT_FALSE(wait_for_expiry(1, load_duration));
    set_loading(false);
    ASSERT_TRUE(wait_for_expiry(1, 2 * kIdleTimeout + 2s));
    EXPECT_GT(cluster.now, return_time + kIdleTimeout);
    const Instant expiry_deadline = return_time + 2 * kIdleTimeout + 2s;
    EXPECT_LE(cluster.now, expiry_deadline);
  }

  /// Every filter of a site crashes twice while a table of 1,000 has `session_count` sessions. One returns first.
  void expect_expiry_after_two_crashes(size_t session_count) {
    constexpr auto kIdleTimeout = 4s;
    cluster.nodes.clear();
    cluster.options.max_sessions = 1000;
    cluster.limits.timeouts.fill(kIdleTimeout);
    for (size_t site = 0; site < kSiteCount; ++site) start_site(site);
    ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
    submit_sessions(0, session_count / 2);
    cluster.run_for(500ms);
    submit_sessions(0, session_count / 2);
    cluster.run_for(500ms);
    ASSERT_EQ(count_sessions(kFirstFilter), session_count);

    const std::array<NodeId, 3> filters{kFirstFilter, kFirstFilter + kSiteCount, kFirstFilter + 2 * kSiteCount};
    for (const NodeId id : filters) start_node(id);
    ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
    for (const NodeId id : filters) cluster.kill_node(id);
    start_node(filters[0]);
    cluster.run_for(300ms);
    start_node(filters[1]);
    start_node(filters[2]);
    const Instant expiry_deadline = cluster.now + 2 * kIdleTimeout + 2s;
    ASSERT_TRUE(wait_for_expiry(1, 20s));
    EXPECT_LE(cluster.now, expiry_deadline);
  }

  TestCluster cluster{kSiteCount, kNodeCount - kSiteCount};
  uint32_t last_remote = 0;
  uint64_t session_count_max = kUnlimited;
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

// TCP delivers the polls from before the cut, which claim readiness at an old index.
TEST_F(SitesTest, ReturningSiteDelaysNoSessionElsewhere) {
  const NodeId primary = cluster.get_primary();
  const size_t site = (get_primary_site() + 1) % kSiteCount;
  const Instant return_time = cluster.now + 2s;
  cluster.get_extra_delay = [&](NodeId source, NodeId target) -> Duration {
    if (get_site(source) == get_site(target)) return 0ms;
    const bool is_cut = get_site(source) == site || get_site(target) == site;
    // The backlog of 2 s arrives within 40 ms.
    return std::max<Duration>(29ms, is_cut ? (return_time - cluster.now) * 49 / 50 + 40ms : 0ms);
  };
  for (NodeId id = site; id < kNodeCount; id += kSiteCount) cluster.get_node(id).received_bytes_per_second = 1'500'000;
  uint64_t waiting_count_max = 0;
  while (cluster.now < return_time + 1500ms) {
    submit_sessions(primary, 500);
    cluster.run_for(10ms);
    if (cluster.now > return_time)
      waiting_count_max = std::max(waiting_count_max, last_remote - count_sessions(primary));
  }
  EXPECT_LE(waiting_count_max, 500 * 15) << "the sessions of 150 ms";
}

TEST_F(SitesTest, NothingExpiresUntilOneTimeoutAfterAWithdrawnSiteHasReturned) {
  submit_sessions(0, 1);
  cluster.run_for(250ms);
  const size_t site = (get_primary_site() + 1) % kSiteCount;
  cut_off_site(site);
  EXPECT_FALSE(wait_for_expiry(1, 25s));
  kill_site(site);
  cluster.cut_links.clear();
  start_site(site);
  EXPECT_FALSE(wait_for_expiry(1, 10s));
  EXPECT_TRUE(wait_for_expiry(1, 12s));
}

// The site had no entry in which to record that session's packets, so its reports say nothing about them.
TEST_F(SitesTest, SessionFromDuringACutLastsOneTimeoutAfterTheSameProcessesHaveReturned) {
  const size_t primary_site = get_primary_site();
  cut_off_site((primary_site + 1) % kSiteCount);
  submit_sessions(primary_site, 1);
  cluster.run_for(25s);
  cluster.cut_links.clear();
  ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
  EXPECT_FALSE(wait_for_expiry(1, 9s));
  EXPECT_TRUE(wait_for_expiry(1, 10s));
}

TEST_F(SitesTest, SessionFromDuringACutLastsOneTimeoutAfterProcessesThatNeverJoinedHaveReturned) {
  const size_t primary_site = get_primary_site();
  const size_t site = (primary_site + 1) % kSiteCount;
  kill_site(site);
  cluster.run_for(5s);
  start_site(site);
  cluster.run_for(150ms);
  cut_off_site(site);
  submit_sessions(primary_site, 1);
  cluster.run_for(25s);
  cluster.cut_links.clear();
  ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
  EXPECT_FALSE(wait_for_expiry(1, 9s));
  EXPECT_TRUE(wait_for_expiry(1, 10s));
}

TEST_F(SitesTest, SessionExpiresWithinItsBoundAfterAReturnOfThreeQuartersOfATimeout) {
  expect_expiry_after_return(7500ms);
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST_F(SitesTest, SessionExpiresWithinItsBoundAfterAReturnOfOverOneTimeout) {
  EXPECT_NONFATAL_FAILURE(expect_expiry_after_return(15s), "expiry_deadline");
}

TEST_F(SitesTest, SessionExpiresWithinItsBoundAfterTwoCrashesWithoutAProbation) {
  expect_expiry_after_two_crashes(940);
}

// The first filter to end its probation announces the site, which restarts the hold unless the others join too.
TEST_F(SitesTest, SessionExpiresWithinItsBoundAfterAProbationOfAllFiltersOfASite) {
  expect_expiry_after_two_crashes(950);
}

TEST_F(SitesTest, NearlyFullTableExpiresWhileASiteIsDead) {
  submit_sessions(0, 1);
  cluster.run_for(250ms);
  kill_site(1);
  ASSERT_FALSE(wait_for_expiry(1, 25s));
  submit_sessions(0, cluster.options.max_sessions * 89 / 100);
  ASSERT_FALSE(wait_for_expiry(1, 4s));
  submit_sessions(0, cluster.options.max_sessions * 2 / 100);
  EXPECT_TRUE(wait_for_expiry(1, 1s));
  EXPECT_EQ(cluster.get_node(cluster.get_primary()).get_status().counters.refused_table_full, 0);
}

TEST_F(SitesTest, FullQuotaOfOneServiceExpiresNoSessionOfACutOffSite) {
  session_count_max = 100;
  expect_hold_despite_flood(ProofLevel::kStrong, &Counters::refused_server_quota);
}

TEST_F(SitesTest, FullWeakCapExpiresNoSessionOfACutOffSite) {
  expect_hold_despite_flood(ProofLevel::kWeak, &Counters::refused_weak_cap);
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

TEST_F(SitesTest, RuleChangesDoNotProlongTheWaitOfAReturningSite) {
  const size_t site = (get_primary_site() + 1) % kSiteCount;
  const NodeId first = kFirstFilter + site;
  kill_site(site);
  cluster.run_for(4s);
  start_site(site);
  for (const NodeId id : {first + kSiteCount, first + 2 * kSiteCount}) cluster.get_node(id).can_load_rules = false;
  ASSERT_FALSE(cluster.run_until([&] { return is_ready(first); }, 20s));
  const RequestResult result =
      cluster.run_request(cluster.get_primary(), [](Replica& replica, RequestId id, Instant now) {
        replica.edit_rules(id, std::make_shared<const Bytes>(1, 1), now);
      });
  ASSERT_EQ(result.outcome, RequestOutcome::kSucceeded);
  EXPECT_TRUE(cluster.run_until([&] { return is_ready(first); }, 13s));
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
