#include <gmock/gmock.h>

#include <map>
#include <random>

#include "tracker/summary_cipher.h"
#include "tracker/summary_router.h"
#include "tracker_fixture.h"

namespace seawall::tracker {
namespace {

std::vector<FlowSummary> make_summaries(size_t count) {
  std::mt19937 random(1);
  std::vector<FlowSummary> summaries(count);
  for (size_t index = 0; index < count; ++index) {
    const auto get_bit = [&] { return random() % 2 == 0; };
    FlowSummary& summary = summaries[index];
    summary.key = get_bit() ? SessionKey{kRemote, kServer} : SessionKey{kRemoteIpv6, kServerIpv6};
    summary.key.remote_port = static_cast<uint16_t>(index);
    summary.key.transport = get_bit() ? Transport::kTcp : Transport::kUdp;
    summary.is_outbound = get_bit();
    summary.has_token = get_bit();
    summary.is_handshake = get_bit();
    summary.is_upgrade = get_bit();
    summary.token = summary.has_token ? random() : 0;
    const bool is_udp = summary.key.transport == Transport::kUdp;
    summary.payload_hash = is_udp ? (summary.is_outbound ? random() % 2 : random()) : 0;
    summary.is_bare_acknowledgement = !is_udp && summary.is_outbound && get_bit() && !summary.is_handshake;
    summary.is_no_login = !is_udp && summary.is_handshake && index % 3 == 0;
  }
  return summaries;
}

class SummaryRouterTest : public testing::Test {
 protected:
  using Deliveries = std::map<Endpoint, std::vector<FlowSummary>>;

  SummaryRouterTest() {
    for (const NodeId id : {0, 1, 2}) {
      cluster.nodes.push_back({.id = id, .role = Role::kTracker, .summary_address = {Address::from_ipv4(id), 9000}});
    }
    cluster.nodes[1].worker_count = 2;
  }

  SummaryRouter make_router(NodeId id, unsigned usable_trackers) const {
    SummaryRouter router({}, cluster.nodes[id].summary_address);
    router.set_trackers(cluster, usable_trackers, Instant{});
    return router;
  }

  /// Returns the summaries that each worker receives from node `id`, after decoding.
  Deliveries deliver_summaries(SummaryRouter& router, NodeId id, Instant now) const {
    Deliveries deliveries;
    router.route_summaries(summaries, now, deliveries[cluster.nodes[id].summary_address]);
    open_outboxes(router, deliveries);
    return deliveries;
  }

  /// The same for everything that node 0 resends.
  Deliveries deliver_resent_summaries(SummaryRouter& router, Instant now, Duration shortest_timeout = 30s) const {
    Deliveries deliveries;
    while (router.is_resending())
      router.resend_summaries(table, now, shortest_timeout, deliveries[cluster.nodes[0].summary_address]);
    open_outboxes(router, deliveries);
    return deliveries;
  }

  static std::vector<FlowSummary> merge_deliveries(const Deliveries& deliveries) {
    std::vector<FlowSummary> merged;
    for (const auto& [owner, owned] : deliveries) merged.insert(merged.end(), owned.begin(), owned.end());
    std::ranges::sort(merged, {}, [](const FlowSummary& summary) { return summary.key.remote_port; });
    return merged;
  }

  static void open_outboxes(SummaryRouter& router, Deliveries& deliveries) {
    SummaryCipher sender({}, {});
    for (SummaryRouter::Outbox& outbox : router.get_outboxes()) {
      SummaryCipher receiver({}, outbox.destination);
      for (const ByteView datagram : sender.seal_blocks(outbox.take_blocks(), outbox.destination, false, {})) {
        std::vector<FlowSummary> opened;
        receiver.open_datagram(datagram, {}, opened);
        std::ranges::copy(opened, std::back_inserter(deliveries[outbox.destination]));
      }
    }
  }

  ClusterConfig cluster;
  SessionTable table{{.max_sessions = 10'000}};
  std::vector<FlowSummary> summaries = make_summaries(4000);
};

TEST_F(SummaryRouterTest, AllTrackersAgreeOnOwnersAndShareTheLoadByWorker) {
  SummaryRouter first = make_router(0, 0b111);
  SummaryRouter last = make_router(2, 0b111);
  const Deliveries deliveries = deliver_summaries(first, 0, Instant{3s});
  EXPECT_EQ(deliveries, deliver_summaries(last, 2, Instant{3s}));
  EXPECT_EQ(deliveries.size(), 4);
  for (const auto& [owner, owned] : deliveries) EXPECT_NEAR(static_cast<double>(owned.size()), 1000, 150);
  EXPECT_EQ(merge_deliveries(deliveries), summaries);
}

TEST_F(SummaryRouterTest, ResendsExactlyTheSummariesOfAFailedOwner) {
  SummaryRouter router = make_router(0, 0b111);
  const auto lost = deliver_summaries(router, 0, Instant{3s}).at(cluster.nodes[2].summary_address);
  EXPECT_THAT(merge_deliveries(deliver_resent_summaries(router, Instant{3s})), testing::IsEmpty());
  router.set_trackers(cluster, 0b011, Instant{5s});
  EXPECT_EQ(merge_deliveries(deliver_resent_summaries(router, Instant{5s})), lost);
}

TEST_F(SummaryRouterTest, OnlyASecondMirrorCopyReplacesWhatAFailedTrackerKeptForItself) {
  SummaryRouter failed = make_router(2, 0b111);
  const auto kept = deliver_summaries(failed, 2, Instant{3s}).at(cluster.nodes[2].summary_address);
  EXPECT_NEAR(static_cast<double>(kept.size()), 1000, 150);

  SummaryRouter survivor = make_router(0, 0b111);
  Deliveries deliveries = deliver_summaries(survivor, 0, Instant{3s});
  EXPECT_EQ(deliveries.at(cluster.nodes[2].summary_address), kept);
  survivor.set_trackers(cluster, 0b011, Instant{4s});
  deliveries.at(cluster.nodes[2].summary_address) = merge_deliveries(deliver_resent_summaries(survivor, Instant{4s}));
  EXPECT_EQ(merge_deliveries(deliveries), summaries);
}

TEST_F(SummaryRouterTest, ResendsWhatItKeptWhileItKnewNoOtherTracker) {
  SummaryRouter router = make_router(0, 0b001);
  deliver_summaries(router, 0, Instant{3s});
  router.set_trackers(cluster, 0b100, Instant{4s});
  router.set_trackers(cluster, 0b110, Instant{4s});  // Before the first change is resent.
  SummaryRouter reference = make_router(0, 0b110);
  const Deliveries resent = deliver_resent_summaries(router, Instant{4s});
  for (const auto& [owner, expected] : deliver_summaries(reference, 0, Instant{3s})) {
    EXPECT_EQ(merge_deliveries({{owner, resent.at(owner)}}), expected);
  }
}

TEST_F(SummaryRouterTest, ResendsNoSummaryOfAStrongSessionOrBeyondTheRetention) {
  SummaryRouter router = make_router(0, 0b001);
  deliver_summaries(router, 0, Instant{3s});
  summaries.resize(3);
  deliver_summaries(router, 0, Instant{5s});
  table.merge(std::array{SessionEntry{summaries[1].key, {Tick{9}, ProofLevel::kWeak}},
                         SessionEntry{summaries[2].key, {Tick{9}, ProofLevel::kStrong}}},
              true);
  router.set_trackers(cluster, 0b100, Instant{7s});
  EXPECT_THAT(merge_deliveries(deliver_resent_summaries(router, Instant{7s})),
              testing::ElementsAre(summaries[0], summaries[1]));
}

TEST_F(SummaryRouterTest, ResendsNoSummaryWhoseSessionMayHaveExpired) {
  SummaryRouter router = make_router(0, 0b001);
  deliver_summaries(router, 0, Instant{3s});
  summaries.resize(3);
  deliver_summaries(router, 0, Instant{4s});
  router.set_trackers(cluster, 0b100, Instant{4500ms});
  EXPECT_EQ(merge_deliveries(deliver_resent_summaries(router, Instant{4500ms}, 1s)), summaries);
}

TEST_F(SummaryRouterTest, ResendsTheLast400MillisecondsAtTwiceTheirRateAndOlderSummariesAtHalf) {
  SummaryRouter router = make_router(0, 0b001);
  summaries.resize(500);
  std::vector<FlowSummary> owned;
  Instant now{3s};
  for (; now < Instant{4s}; now += 1ms) router.route_summaries(summaries, now, owned);
  router.set_trackers(cluster, 0b100, now);
  for (const double expected_milliseconds : {200, 200, 50, 50}) {
    size_t count = 0;
    for (int step = 0; step < 100; ++step) count += router.resend_summaries(table, now += 1ms, 30s, owned);
    EXPECT_NEAR(static_cast<double>(count) / 500, expected_milliseconds, 2);
  }
}

TEST_F(SummaryRouterTest, ResendsTheNewestSummariesOfAFullLog) {
  SummaryRouter router({}, cluster.nodes[0].summary_address, 32768);
  deliver_summaries(router, 0, Instant{3s});
  router.set_trackers(cluster, 0b100, Instant{3s});
  const auto resent = merge_deliveries(deliver_resent_summaries(router, Instant{3s}));
  ASSERT_THAT(resent.size(), testing::AllOf(testing::Gt(800), testing::Lt(1200)));
  EXPECT_TRUE(std::ranges::equal(resent, std::span(summaries).last(resent.size())));
}

TEST_F(SummaryRouterTest, ThePreviousOwnerKeepsItsFlowsDuringAHandover) {
  SummaryRouter router = make_router(0, 0b011);
  const Deliveries before = deliver_summaries(router, 0, Instant{3s});
  router.set_trackers(cluster, 0b111, Instant{4s});
  Deliveries during = deliver_summaries(router, 0, Instant{5s});
  const Deliveries after = deliver_summaries(router, 0, Instant{7s});
  const Endpoint new_owner = cluster.nodes[2].summary_address;
  EXPECT_EQ(during.at(new_owner), after.at(new_owner));
  during.erase(new_owner);
  EXPECT_EQ(during, before);
  for (const auto& [owner, owned] : before) EXPECT_LT(after.at(owner).size(), owned.size());
}

TEST_F(SummaryRouterTest, TheCompanionsOfAnAddressHaveOneOwner) {
  for (FlowSummary& summary : summaries)
    summary = {{kRemote, kServer, summary.key.remote_port}, 0, 0, true, false, false, true};
  SummaryRouter router = make_router(0, 0b111);
  EXPECT_THAT(deliver_summaries(router, 0, Instant{3s}), testing::Contains(testing::Pair(testing::_, summaries)));
}

TEST(FlowSummary, RefusesATruncatedEncoding) {
  for (FlowSummary summary : make_summaries(100)) {
    std::array<uint8_t, kSummarySizeMax> bytes{};
    ByteView input(bytes.data(), encode_summary(summary, bytes.data()) - 1);
    EXPECT_FALSE(decode_summary(input, summary));
  }
}

}  // namespace
}  // namespace seawall::tracker
