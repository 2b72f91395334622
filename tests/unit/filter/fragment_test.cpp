// What becomes of a fragmented datagram at one filter. fragment_flood_test.cpp has several filters, and floods.
#include <gmock/gmock.h>

#include "tests/unit/filter/fragment_site.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;
using Counts = std::map<Reason, int>;

const std::string kIpv6Prefix = "[[protected]]\nprefix = '2001:db8:2::/48'\nservices = ['udp/27015']\n";
const PacketSpec kFlow = make_udp(kPlayer, 5000);
const PacketSpec kIpv6Flow = make_udp(parse_address("2001:db8:1::1"), 5000, parse_address("2001:db8:2::1"));

TEST(Fragments, OfASessionLeaveTogetherAndUnchangedInAnyOrderPastDenyRulesAndAnEmptyBudget) {
  for (const PacketSpec& session : {kFlow, make_tcp(kPlayer, 5000, kTcpAck), kIpv6Flow}) {
    FragmentSite site(1, kIpv6Prefix +
                             "[[rule]]\naction = 'deny'\nfragment = 'any'\n"
                             "[limits.default]\nfragment_packets_per_second = 0");
    site.add_session(session);
    const std::vector<Bytes> fragments = build_fragments(session, 7);
    std::array<size_t, 3> order{0, 1, 2};
    do {
      for (const size_t index : order) {
        EXPECT_TRUE(site.forwarded.empty());
        site.advance_time(index == order[2] ? 1500ms : 10ms);
        site.send_fragment(fragments[index]);
      }
      EXPECT_EQ(std::exchange(site.forwarded, {}), fragments);
      site.advance_time(1ms);
    } while (std::ranges::next_permutation(order).found);
    EXPECT_EQ(site.counts, (Counts{{Reason::kEstablished, 18}}));
    EXPECT_TRUE(site.nodes[0].test.state.fragment_buffer.is_empty());
  }
}

TEST(Fragments, KeepTheirPositionAmongThePacketsOfABatch) {
  FragmentSite site;
  site.add_session(kFlow);
  const Bytes whole = build_datagram(kFlow);
  const std::vector<Bytes> fragments = build_fragments(kFlow, 1, 2);
  const std::vector<Bytes> batch{whole, fragments[0], fragments[1], whole};
  site.send_batch(std::vector<ByteView>(batch.begin(), batch.end()));
  EXPECT_EQ(site.forwarded, batch);
}

TEST(Fragments, BeforeAChallengedSynLeaveItsIndexValid) {
  FragmentSite site(1, "[limits.default]\nflows_per_second = 1");
  const Bytes fragment = build_fragments(kFlow, 1)[1];
  Filter& filter = site.nodes[0].test.filter;
  for (uint16_t port = 1024; port < 1034; ++port) {
    const Bytes syn = build_datagram(make_tcp(kPlayer, port, kTcpSyn));
    filter.classify_batch(std::array<ByteView, 2>{syn, syn}, site.nodes[0].test.context);
  }
  const Bytes syn = build_datagram(make_tcp(kPlayer, 2000, kTcpSyn));
  filter.classify_batch(std::array<ByteView, 2>{fragment, syn}, site.nodes[0].test.context);
  ASSERT_THAT(filter.get_challenged_indexes(), testing::ElementsAre(0));
  EXPECT_EQ(filter.get_datagrams()[0].data(), syn.data());
}

// Workers read one queue when its owner is delayed.
TEST(Fragments, LeaveWithTheWorkerThatCompletesTheirDatagram) {
  FragmentSite site;
  site.add_session(kFlow);
  TestFilter& test = site.nodes[0].test;
  const auto other_worker = std::make_unique<Filter>(test.state);
  const std::vector<Bytes> fragments = build_fragments(kFlow, 1);
  EXPECT_TRUE(other_worker->classify_batch(std::array<ByteView, 2>{fragments[1], fragments[2]}, test.context).empty());
  site.advance_time(100ms);
  site.send_fragment(fragments[0]);
  EXPECT_EQ(site.forwarded, fragments);
}

TEST(Fragments, OfAnIncompleteDatagramNeverPassAndAreCountedAfterTheTimeout) {
  for (const ProofLevel proof : {ProofLevel::kNone, ProofLevel::kWeak, ProofLevel::kStrong}) {
    FragmentSite site;
    if (proof != ProofLevel::kNone) site.add_session(kFlow, proof);
    for (uint16_t missing_index = 0; missing_index < 3; ++missing_index) {
      std::vector<Bytes> fragments = build_fragments(kFlow, missing_index);
      fragments.erase(fragments.begin() + missing_index);
      site.send_fragments(fragments);
    }
    site.advance_time(FragmentBuffer::kTimeout + 1ms);
    EXPECT_EQ(site.counts, (Counts{{Reason::kUnrelatedFragment, 6}}));
    EXPECT_TRUE(site.nodes[0].test.state.fragment_buffer.is_empty());
  }
}

TEST(Fragments, ThatAServerWouldDiscardAreDropped) {
  const std::vector<Bytes> fragments = build_fragments(kFlow, 1);
  PacketSpec expiring_flow = kFlow;
  expiring_flow.ttl = 1;
  PacketSpec empty_fragment{.source = kPlayer, .destination = kServer, .identification = 1, .fragment_offset = 1232};
  for (const Bytes& invalid :
       {fragments[0], fragments[2], build_fragments(kFlow, 1, 3, 1000)[1], build_fragments(kFlow, 1, 2)[1],
        build_fragments(kFlow, 1, 5)[3], build_fragments(expiring_flow, 1)[1], build_datagram(empty_fragment)}) {
    FragmentSite site;
    site.add_session(kFlow);
    site.send_fragments({fragments[0], fragments[2], invalid, fragments[1]});
    EXPECT_EQ(site.forwarded, fragments);
    EXPECT_EQ(site.counts[Reason::kUnrelatedFragment], 1);
  }
}

TEST(Fragments, OfTheLargestDatagramPassAtTheSmallestMtu) {
  FragmentSite site;
  site.send_fragments(build_fragments(kFlow, 1, 118, 552), true);
  EXPECT_EQ(site.count_complete_datagrams(kPlayer), 1);
  site.send_fragments(build_fragments(kFlow, 2, FragmentBuffer::kFragmentCountMax + 1, 64));
  EXPECT_EQ(site.forwarded.size(), 118);
}

TEST(Fragments, ShareTheVerdictOfTheirFirstOne) {
  FragmentSite site(1, "[[rule]]\naction = 'allow'\nprotocol = 'udp'\nsource_port = 53");
  site.send_fragments(build_fragments(make_udp(kPlayer, 53, kServer, 1053), 1), true);
  site.send_fragments(build_fragments(kFlow, 2), true);
  site.send_fragments(build_fragments(make_udp(kPlayer, 5000, kServer, 1053), 3), true);
  site.advance_time(FragmentBuffer::kTimeout + 1ms);
  EXPECT_EQ(site.counts, (Counts{{Reason::kAllowRule, 3},
                                 {Reason::kAdmitted, 1},
                                 {Reason::kFragment, 2},
                                 {Reason::kClosedPort, 1},
                                 {Reason::kUnrelatedFragment, 2}}));
}

TEST(Fragments, ReorderedDatagramsPassBesideDroppedOnesOfTheirAddress) {
  FragmentSite site;
  site.nodes[0].test.context.filters_in_use = 3;
  for (uint16_t identification = 0; identification < 1200; site.advance_time(50ms)) {
    site.send_fragments(build_fragments(kFlow, identification++), true);
    for (int index = 0; index < 2; ++index) {
      site.send_fragments(build_fragments(make_udp(kPlayer, 5000, kServer, 1053), identification++), true);
    }
  }
  EXPECT_EQ(site.count_complete_datagrams(kPlayer), 400);
  EXPECT_EQ(site.count_incomplete_datagrams(), 0);
}

TEST(Fragments, OfAStreamWithAConstantIdentificationOrManyInterleavedDatagramsPass) {
  FragmentSite site;
  site.add_session(kFlow);
  for (int number = 0; number < 100; ++number) site.send_fragments(build_fragments(kFlow, 0), number % 2 == 0);
  for (const size_t index : {0, 1}) {
    for (uint16_t identification = 0; identification < 1000; ++identification) {
      site.send_fragment(build_fragments(kFlow, identification, 2, 64)[index]);
    }
  }
  EXPECT_EQ(site.count_complete_datagrams(kPlayer), 1100);
}

TEST(Fragments, PassTheDenyRulesAfterTheirAllowRuleButNotThoseBefore) {
  const std::string allow = "[[rule]]\naction = 'allow'\nsource = ['198.51.100.1', '203.0.113.53']\nsource_port = 53\n";
  for (const std::string condition : {"first", "later", "any"}) {
    const std::string deny = "[[rule]]\naction = 'deny'\nfragment = '" + condition + "'\n";
    for (const Address& resolver : {kPlayer, parse_address("203.0.113.53")}) {
      FragmentSite site(1, allow + deny);
      site.send_fragments(build_fragments(make_udp(resolver, 53), 1), true);
      site.push_rules(deny + allow);
      site.send_fragments(build_fragments(make_udp(resolver, 53), 2), true);
      EXPECT_EQ(site.counts, (Counts{{Reason::kAllowRule, 3}, {Reason::kDenyRule, 1}})) << condition;
    }
  }
}

// The later fragments then name those options as their protocol, whereas the first one is UDP.
TEST(Fragments, OfAnAllowedIpv6PacketMayStartWithDestinationOptions) {
  FragmentSite site(
      1, kIpv6Prefix + "[[rule]]\naction = 'allow'\nsource_port = 53\n[[rule]]\naction = 'deny'\nfragment = 'any'");
  PacketSpec reply = kIpv6Flow;
  reply.protocol = kProtocolDestinationOptions;
  std::vector<Bytes> fragments = build_fragments(reply, 1, 2, 64);
  // Options with padding only, and a UDP header from port 53.
  const Bytes headers{kProtocolUdp, 0, 1, 4, 0, 0, 0, 0, 0, 53, 4, 29, 0, 120, 0, 0};
  std::ranges::copy(headers, fragments[0].end() - 64);
  site.send_fragments(fragments, true);
  EXPECT_EQ(site.forwarded, fragments);
  EXPECT_EQ(site.counts, (Counts{{Reason::kAllowRule, 2}}));
}

TEST(Fragments, ReachNoClosedPortByAnAllowRuleForLaterOnes) {
  FragmentSite site(1, "[[rule]]\naction = 'allow'\nfragment = 'later'");
  site.send_fragments(build_fragments(make_udp(kPlayer, 5000, kServer, 1053), 1));
  EXPECT_EQ(site.counts, (Counts{{Reason::kClosedPort, 1}}));
}

TEST(Fragments, OfASessionAreSubjectToBlockRules) {
  for (const std::string condition : {"first", "later"}) {
    FragmentSite site(1, "[[rule]]\naction = 'block'\nfragment = '" + condition + "'");
    site.add_session(kFlow);
    site.send_fragments(build_fragments(kFlow, 1, 2));
    EXPECT_EQ(site.counts, (Counts{{Reason::kBlockRule, 1}}));
  }
}

/// Offers 20,000 fragments per second in datagrams of four, and returns how many per second pass in the steady state.
int measure_forwarded_rate(FragmentSite& site, const PacketSpec& flow) {
  int initial_count = 0;
  for (uint16_t number = 0; number < 25'000; ++number, site.advance_time(200us)) {
    if (number == 5000) initial_count = site.count_complete_datagrams(flow.source);
    site.send_fragments(build_fragments(flow, number, 4, 64));
  }
  EXPECT_EQ(site.count_incomplete_datagrams(), 0);
  return site.count_complete_datagrams(flow.source) - initial_count;  // 4 fragments each, in 4 s.
}

TEST(Fragments, AllCountTowardsTheSessionCap) {
  FragmentSite site(1, "[limits.default]\nweak_packets_per_second = 2000");
  site.add_session(kFlow, ProofLevel::kWeak);
  EXPECT_NEAR(measure_forwarded_rate(site, kFlow), 2000, 100);
}

TEST(Fragments, WithoutASessionKeepToTheFragmentLimitAndToThatOfTheirRule) {
  FragmentSite admitted_site(1, "[limits.default]\nfragment_packets_per_second = 600");
  EXPECT_NEAR(measure_forwarded_rate(admitted_site, kFlow), 800, 40);
  FragmentSite allowed_site(1, "[[rule]]\naction = 'allow'\npackets_per_second = 2000\nper = 'site'");
  EXPECT_NEAR(measure_forwarded_rate(allowed_site, kFlow), 2000, 100);
}

TEST(Fragments, OfAttemptsGetOnlyTheFiltersEqualShare) {
  FragmentSite site(4, "[limits.default]\nfragment_packets_per_second = 400");
  for (uint32_t number = 0; number < 800; ++number, site.advance_time(5ms)) {
    for (const Bytes& fragment : build_fragments(make_udp(make_spoofed_address(number), 1024), 1, 2)) {
      site.send_fragment(fragment);
    }
  }
  EXPECT_NEAR(site.counts[Reason::kFragment], 100 * 4.3, 10);
}

TEST(SplitFragments, DoNotWaitForAFilterThatSendsNoEchoes) {
  FragmentSite site(2);
  site.add_session(kFlow);
  site.nodes[1].sends_echoes = false;
  site.advance_time(1s);
  for (int index = 0; index < 40; ++index) site.send_fragments(build_fragments(kFlow, index, 11, 600));
  site.advance_time(20ms);
  EXPECT_EQ(site.count_complete_datagrams(kPlayer), 40);
}

TEST(Fragments, PassAtOnceInOtherModesAndSurviveAChangeOfMode) {
  const PacketSpec flow = make_udp(kPlayer, 5000, parse_address("192.0.2.1"));
  const std::string prefix = "[[protected]]\nprefix = '192.0.2.0/24'\nservices = ['udp/27015']\n";
  for (const std::string mode : {"mode = 'observe'", "mode = 'bypass'", ""}) {
    FragmentSite site(1, prefix);
    site.add_session(flow);
    const auto set_mode = [&](bool is_enforced) {
      site.push_rules(prefix + (is_enforced ? "" : mode));
      site.nodes[0].test.context.local_bypass = !is_enforced && mode.empty();
    };
    for (uint16_t number = 0; number < 4; ++number) {
      const std::vector<Bytes> fragments = build_fragments(flow, number, 2);
      set_mode(number / 2 == 0);
      site.send_fragment(fragments[number % 2]);
      EXPECT_EQ(site.count_incomplete_datagrams(), number / 2) << mode;
      set_mode(number / 2 != 0);
      site.send_fragment(fragments[1 - number % 2]);
      EXPECT_EQ(site.count_complete_datagrams(kPlayer), number + 1) << mode;
    }
  }
}

}  // namespace
}  // namespace seawall::filter
