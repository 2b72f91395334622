// Fragment floods, at one filter and behind a router that sends first and later fragments to different filters.
#include <gtest/gtest-spi.h>

#include <random>

#include "tests/unit/filter/fragment_site.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

const PacketSpec kFlow = make_udp(kPlayer, 5000);

/// The parameter is the number of filters.
class FragmentFloodTest : public testing::TestWithParam<size_t> {
 protected:
  /// Sends a datagram of kFlow every 10 ms for `duration`, in alternating orders. Between its first and last arrival
  /// comes `flood_count` times `send_flood_packet(number)`. Returns how many were lost.
  int count_lost_datagrams(Duration duration, int flood_count, const std::function<void(uint32_t)>& send_flood_packet) {
    const int initial_count = site.count_complete_datagrams(kPlayer);
    const auto datagram_count = static_cast<int>(duration / 10ms);
    for (int step = 0; step < datagram_count; ++step) {
      const std::vector<Bytes> fragments = build_fragments(kFlow, ++identification, 2);
      const auto send_fragment = [&](size_t index) { site.send_fragment(fragments[index], index * last_filter); };
      send_fragment(step % 2);
      for (int count = 0; count < flood_count; ++count, site.advance_time(Duration(10ms) / flood_count)) {
        send_flood_packet(flood_number++);
      }
      send_fragment(1 - step % 2);
    }
    site.advance_time(10ms);
    return datagram_count - (site.count_complete_datagrams(kPlayer) - initial_count);
  }

  void send_later_fragment(const Address& source, uint32_t number) {
    site.send_fragment(build_fragments(make_udp(source, 1024), number, 2)[1], last_filter);
  }

  FragmentSite site{GetParam()};
  size_t last_filter = GetParam() - 1;
  uint16_t identification = 0;
  uint32_t flood_number = 0;
};

INSTANTIATE_TEST_SUITE_P(Filters, FragmentFloodTest, testing::Values(1, 3));

TEST_P(FragmentFloodTest, ForgedFirstFragmentsCannotFillTheReassemblyMemory) {
  site.add_session(kFlow);
  const auto send_first_fragment = [&](uint32_t number) {
    site.send_fragment(build_fragments(make_udp(make_spoofed_address(number), 1024), 1, 2)[0]);
  };
  EXPECT_EQ(count_lost_datagrams(30s, 10, send_first_fragment), 0);
  EXPECT_EQ(site.count_incomplete_datagrams(), 0);
}

TEST_P(FragmentFloodTest, AmplificationWithLossAndReorderingCannotFillTheReassemblyMemory) {
  site.add_session(kFlow);
  const auto send_reply = [&](uint32_t number) {
    std::vector<Bytes> fragments = build_fragments(make_udp(make_spoofed_address(number % 499), 53), number);
    if (number % 5 == 0) fragments.pop_back();
    site.send_fragments(fragments, number % 3 == 0);
  };
  EXPECT_EQ(count_lost_datagrams(20s, 20, send_reply), 0);
  EXPECT_GT(site.counts[Reason::kFragment], 200);
  EXPECT_EQ(site.count_incomplete_datagrams(), 0);
}

TEST_P(FragmentFloodTest, ReorderedFirstDatagramsOfJoinsPassAndLeaveNothingIncomplete) {
  for (uint32_t number = 0; number < 2000; ++number) {
    for (int count = 0; count < 30; ++count, site.advance_time(1ms)) {
      send_later_fragment(make_spoofed_address(flood_number++), 1);
    }
    const Address client = make_spoofed_address(1'000'000 + number);
    site.send_fragments(build_fragments(make_udp(client, 5000), 1), number % 2 == 0);
    site.advance_time(3ms);
    ASSERT_EQ(site.count_complete_datagrams(client), 1) << number;
  }
  EXPECT_EQ(site.count_incomplete_datagrams(), 0);
}

TEST_P(FragmentFloodTest, FloodThatOverflowsTheBufferCostsASessionNothing) {
  site.add_session(kFlow);
  const auto send_fragment = [&](uint32_t number) {
    PacketSpec flood = make_udp(make_spoofed_address(number), 1024);
    flood.destination.low += number % 8;
    site.send_fragment(build_fragments(flood, 1, 2, 8000)[1], last_filter);
  };
  EXPECT_EQ(count_lost_datagrams(1s, 400, send_fragment), 0);
  EXPECT_GT(site.counts[Reason::kUnrelatedFragment], 40'000 - FragmentBuffer::kSizeMax / 8000);
  EXPECT_EQ(site.count_incomplete_datagrams(), 0);
}

TEST_P(FragmentFloodTest, FloodAboveTheRateOfNewDatagramsLeavesRetransmissionsAndOtherServers) {
  const auto run_flood = [&](Duration duration) {
    for (int step = 0; step < duration / 5us; ++step, site.advance_time(5us)) {
      send_later_fragment(make_spoofed_address(flood_number++), 1);
    }
  };
  run_flood(100ms);
  for (uint32_t number = 0; number < 20; ++number) {
    const PacketSpec join = make_udp(make_spoofed_address(1'000'000 + number), 5000);
    PacketSpec other_join = make_udp(make_spoofed_address(2'000'000 + number), 5000);
    other_join.destination.low += 1;
    site.send_fragments(build_fragments(other_join, 1), true);
    site.send_fragments(build_fragments(join, 1), true);
    run_flood(10ms);
    EXPECT_EQ(site.count_complete_datagrams(other_join.source), 1) << "at a server without a flood";
    site.send_fragments(build_fragments(join, 2), true);
    run_flood(10ms);
    EXPECT_EQ(site.count_complete_datagrams(join.source), 1) << number;
  }
  EXPECT_EQ(site.count_incomplete_datagrams(), 0);
}

constexpr const char* kWideRules = R"([[protected]]
                                      prefix = '198.18.0.0/16'
                                      services = ['udp/27015']
                                      [[rule]]
                                      action = 'allow'
                                      protocol = 'udp'
                                      destination_port = 30000)";

Address make_wide_server(uint32_t index) { return Address::from_ipv4(0xc612'0000 + index); }

/// Sends 200,000 fragments per second to 4,096 servers, first and later ones in turn. Admission passes the first ones.
void send_wide_flood(FragmentSite& site, Duration duration, uint32_t& number) {
  for (int step = 0; step < duration / 5us; ++step, ++number, site.advance_time(5us)) {
    const PacketSpec flood = make_udp(make_spoofed_address(number), 1024, make_wide_server(number / 2 % 4096));
    site.send_fragment(build_fragments(flood, 1, 2, 64)[number % 2]);
  }
}

TEST(WideFragmentFlood, IsRefusedOnArrival) {
  FragmentSite site(1, kWideRules);
  uint32_t number = 0;
  send_wide_flood(site, 500ms, number);
  const int initial_count = site.counts[Reason::kUnrelatedFragment];
  send_wide_flood(site, 1s, number);
  EXPECT_GE(site.counts[Reason::kUnrelatedFragment] - initial_count, 179'000);
}

TEST(FragmentBuffer, DefersTheChargeOnlyWhileItHoldsADatagramOfTheAddressesAndJoinsConcurrentFragments) {
  using Outcome = FragmentBuffer::Charge::Outcome;
  const AddressIndex address_index(100, HashKey{}, false);
  FragmentBuffer buffer(address_index, KeyedHash(HashKey{}));
  const Instant now{1h};
  const DatagramKey key{kPlayer, kServer, 1};
  const Bytes frame(100);
  const FragmentSummary later = buffer.hash_fragment(kPlayer, kServer, 0);
  FragmentSummary first = buffer.hash_fragment(kPlayer, kServer, 27015);
  first.is_first = true;

  // Two workers charge their fragments before either adds its own.
  const FragmentBuffer::Charge first_charge = buffer.charge_fragment(first, now);
  const FragmentBuffer::Charge later_charge = buffer.charge_fragment(later, now);
  ASSERT_EQ(first_charge.outcome, Outcome::kAccepted);
  ASSERT_EQ(later_charge.outcome, Outcome::kAccepted);
  std::vector<FragmentGroup> groups;
  ASSERT_TRUE(buffer.add_fragment(first, first_charge, {key, {0, 64}}, frame, FirstFragment{}, {}, now, groups));
  EXPECT_EQ(buffer.charge_fragment(later, now).outcome, Outcome::kDeferred);
  ASSERT_TRUE(buffer.add_fragment(later, later_charge, {key, {64, 8, true}}, frame, std::nullopt, {}, now, groups));

  ASSERT_EQ(groups.size(), 1U);
  EXPECT_EQ(groups[0].frames.size(), 2U);
  EXPECT_TRUE(buffer.is_empty());
  EXPECT_EQ(buffer.charge_fragment(later, now).outcome, Outcome::kAccepted);
}

TEST(WideFragmentFlood, LeavesRetransmissionsAllowedDatagramsAndMostOtherServers) {
  FragmentSite site(1, kWideRules);
  uint32_t number = 0;
  send_wide_flood(site, 1s, number);
  int other_join_count = 0;
  for (uint32_t index = 0; index < 100; ++index) {
    const PacketSpec join = make_udp(make_spoofed_address(1'000'000 + index), 5000, make_wide_server(index));
    const PacketSpec allowed = make_udp(make_spoofed_address(2'000'000 + index), 5000, join.destination, 30'000);
    const PacketSpec other_join = make_udp(make_spoofed_address(3'000'000 + index), 1, make_wide_server(5000 + index));
    for (const PacketSpec& spec : {join, allowed, other_join}) site.send_fragments(build_fragments(spec, 1));
    send_wide_flood(site, 1ms, number);
    site.send_fragments(build_fragments(join, 2));
    EXPECT_GE(site.count_complete_datagrams(join.source), 1) << index;
    EXPECT_EQ(site.count_complete_datagrams(allowed.source), 1) << index;
    other_join_count += site.count_complete_datagrams(other_join.source);
  }
  EXPECT_GE(other_join_count, 65);  // The flooded servers share the buckets of 22% of the others.
  EXPECT_EQ(site.count_incomplete_datagrams(), 0);
}

/// 400 flows repeat their fragments at the game port of `server_count` servers, beside the datagrams of others.
class RepeatedFragmentFlood : public testing::Test {
 protected:
  void send_flood(Duration duration) {
    for (int step = 0; step < duration / interval; ++step, ++number_, site.advance_time(interval)) {
      const PacketSpec flood =
          make_udp(make_spoofed_address(number_ % 400), 1024, make_wide_server(number_ % server_count));
      const std::vector<Bytes> fragments = build_fragments(flood, number_ / 400, 2, 64);
      site.send_fragment(fragments[0]);
      if (is_complete) site.send_fragment(fragments[1]);
    }
  }

  /// Returns how many of 10 first datagrams from new addresses arrive, one every 150 ms.
  int count_delivered_datagrams(uint32_t server_index, uint16_t port) {
    int count = 0;
    for (int step = 0; step < 10; ++step) {
      send_flood(150ms);
      const PacketSpec spec =
          make_udp(make_spoofed_address(1'000'000 + number_), 5000, make_wide_server(server_index), port);
      site.send_fragments(build_fragments(spec, 1));
      count += site.count_complete_datagrams(spec.source);
    }
    return count;
  }

  FragmentSite site{1, R"([[protected]]
                          prefix = '198.18.0.0/16'
                          services = ['udp/27015', 'udp/27016']
                          [[rule]]
                          action = 'allow'
                          protocol = 'udp'
                          destination_port = 30000)"};
  Duration interval = 25us;
  uint32_t server_count = 4;
  bool is_complete = false;

 private:
  uint32_t number_ = 0;
};

TEST_F(RepeatedFragmentFlood, LeavesOtherServicesServersAndAllowedDatagrams) {
  for (const OverloadLevel level : {OverloadLevel::kNone, OverloadLevel::kModerate}) {
    site.nodes[0].test.context.overload_level = level;
    send_flood(1s);
    EXPECT_EQ(count_delivered_datagrams(0, 27'016), 10);
    EXPECT_EQ(count_delivered_datagrams(0, 30'000), 10);
    EXPECT_EQ(count_delivered_datagrams(100, kGamePort), 10);
  }
}

TEST_F(RepeatedFragmentFlood, IsRefusedOnlyUnderAnOverload) {
  send_flood(1s);
  EXPECT_EQ(site.counts[Reason::kUnrelatedFragment], 0);
  site.nodes[0].test.context.overload_level = OverloadLevel::kModerate;
  send_flood(900ms);
  EXPECT_GT(site.counts[Reason::kUnrelatedFragment], 10'000);
}

TEST_F(RepeatedFragmentFlood, OfCompleteDatagramsLeavesOtherServices) {
  is_complete = true;
  interval = 100us;
  server_count = 1;
  send_flood(1s);
  EXPECT_EQ(count_delivered_datagrams(0, 27'016), 10);
}

TEST(FloodOfLargeDatagrams, AtManyServicesLeavesARunningFlow) {
  std::string services;
  for (int port = 4000; port <= 4080; port += 2) services += "'udp/" + std::to_string(port) + "',";
  FragmentSite site(1, "[[protected]]\nprefix = '198.18.0.0/16'\nservices = [" + services + "]");
  const PacketSpec running = make_udp(parse_address("98.0.0.1"), 5000, make_wide_server(0), 4080);
  site.send_fragments(build_fragments(running, 0));
  for (uint32_t number = 1; number <= 1000; ++number, site.advance_time(4ms)) {
    const PacketSpec flood =
        make_udp(make_spoofed_address(number), 1024, make_wide_server(0), 4000 + 2 * (number % 40));
    site.send_fragments(build_fragments(flood, number, 40, 64));
    if (number % 10 == 0) site.send_fragments(build_fragments(running, number));
  }
  EXPECT_EQ(site.count_complete_datagrams(running.source), 101);
}

TEST(FloodOfSmallDatagrams, AtManyQuietServicesLeavesARunningFlow) {
  // Each of 250 services gets 8 datagrams with 4 later fragments per second.
  std::string services;
  for (int port = 4000; port <= 4500; port += 2) services += "'udp/" + std::to_string(port) + "',";
  FragmentSite site(1, "[[protected]]\nprefix = '198.18.0.0/16'\nservices = [" + services + "]");
  const PacketSpec running = make_udp(parse_address("98.0.0.1"), 5000, make_wide_server(0), 4500);
  site.send_fragments(build_fragments(running, 0));
  for (uint32_t number = 1; number <= 8000; ++number, site.advance_time(500us)) {
    const PacketSpec flood =
        make_udp(make_spoofed_address(number), 1024, make_wide_server(0), 4000 + 2 * (number % 250));
    site.send_fragments(build_fragments(flood, number, 5, 64));
    if (number % 50 == 0) site.send_fragments(build_fragments(running, number));
  }
  EXPECT_GT(site.counts[Reason::kFragmentBudget], 5000);
  EXPECT_EQ(site.count_complete_datagrams(running.source), 161);
}

// A known issue of the README: quiet services share a quarter of the limit, even if no running flow needs the rest.
TEST(FloodOfSmallDatagrams, AtManyQuietServicesLeavesFirstAttemptsAtAnother) {
  std::string services;
  for (int port = 4000; port <= 4500; port += 2) services += "'udp/" + std::to_string(port) + "',";
  FragmentSite site(1, "[[protected]]\nprefix = '198.18.0.0/16'\nservices = [" + services + "]");
  const auto send_datagram = [&](const Address& source, uint16_t port, uint32_t number, size_t fragment_count) {
    site.send_fragments(build_fragments(make_udp(source, 1024, make_wide_server(0), port), number, fragment_count, 64));
  };
  size_t complete_count = 0;
  for (uint32_t number = 1; number <= 8000; ++number, site.advance_time(1ms)) {
    send_datagram(make_spoofed_address(number), 4000, number, 8);
    if (number % 4 != 0) send_datagram(make_spoofed_address(10'000 + number), 4002 + 2 * (number % 127), number, 5);
    if (number % 200 != 1) continue;
    const Address client = Address::from_ipv4(0x6200'0000 + number);
    send_datagram(client, 4500, number, 2);
    complete_count += site.count_complete_datagrams(client);
  }
  EXPECT_GT(complete_count, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(complete_count, 40), "complete_count");
}

TEST(FloodOfLaterFragments, LeavesAnAllowedSourceWhoseFirstFragmentArrivesLast) {
  FragmentSite site(1, "[[rule]]\naction = 'allow'\nsource = '98.0.0.1'");
  site.nodes[0].test.context.overload_level = OverloadLevel::kModerate;
  const PacketSpec allowed = make_udp(parse_address("98.0.0.1"), 5000);
  for (uint32_t number = 1; number <= 20'000; ++number, site.advance_time(25us)) {
    site.send_fragment(build_fragments(make_udp(make_spoofed_address(number), 1024), 1, 2, 64)[1]);
    if (number % 1000 != 0) continue;
    const std::vector<Bytes> fragments = build_fragments(allowed, number, 2, 64);
    site.send_fragment(fragments[1]);
    site.send_fragment(fragments[0]);
  }
  EXPECT_GT(site.counts[Reason::kUnrelatedFragment], 10'000);
  EXPECT_EQ(site.count_complete_datagrams(allowed.source), 20);
}

TEST(FragmentsWithALowTtl, SpendNoBudget) {
  constexpr uint32_t kLowTtlCount = 8000;
  FragmentSite site(1, kWideRules);
  for (uint32_t number = 0; number < kLowTtlCount + 100; ++number) {
    PacketSpec spec = make_udp(make_spoofed_address(number), 1024, make_wide_server(0));
    if (number < kLowTtlCount) spec.ttl = 1;
    site.send_fragment(build_fragments(spec, 1, 2, 64)[1]);
  }
  EXPECT_EQ(site.counts[Reason::kUnrelatedFragment], kLowTtlCount);
}

TEST(CompleteDatagrams, NeedNoBudget) {
  FragmentSite site(1, kWideRules);
  site.nodes[0].test.context.overload_level = OverloadLevel::kModerate;
  for (uint16_t number = 0; number < 50'000; ++number, site.advance_time(10us)) {
    site.send_fragments(build_fragments(make_udp(kPlayer, 5000, kServer, 30'000), number, 2, 64), number % 2 == 0);
  }
  EXPECT_EQ(site.count_complete_datagrams(kPlayer), 50'000);
}

TEST_P(FragmentFloodTest, FloodOfLaterFragmentsCostsASessionNothingAndCausesNoNotices) {
  site.add_session(kFlow);
  const auto send_fragment = [&](uint32_t number) { send_later_fragment(make_spoofed_address(number), 1); };
  EXPECT_EQ(count_lost_datagrams(30ms, 60'000, send_fragment), 0);
  EXPECT_GT(site.counts[Reason::kUnrelatedFragment], 170'000);
  EXPECT_LT(site.notice_count, 20);
  EXPECT_EQ(site.count_incomplete_datagrams(), 0);
}

TEST_P(FragmentFloodTest, FloodFromOtherAddressesWithSessionsCostsAStrongSessionNothing) {
  site.add_session(kFlow);
  for (uint32_t index = 0; index < 900; ++index) {
    site.add_session(make_udp(make_spoofed_address(index), 1024), index < 4 ? ProofLevel::kStrong : ProofLevel::kWeak);
  }
  for (const uint32_t address_count : {4, 900}) {
    const auto send_fragment = [&](uint32_t number) {
      send_later_fragment(make_spoofed_address(number % address_count), number / address_count);
    };
    EXPECT_EQ(count_lost_datagrams(20ms, 60'000, send_fragment), 0) << address_count;
  }
  EXPECT_EQ(site.count_incomplete_datagrams(), 0);
}

TEST(SplitFragments, PassCompletelyOrNotAtAllInAnyOrderAtAnyFilters) {
  FragmentSite site(4);
  site.add_session(kFlow);
  std::mt19937 random(1);
  int expected_count = 0;
  for (uint16_t number = 0; number < 3000; ++number) {
    const uint16_t source_port = number % 2 == 0 ? 5000 : 5001;
    const bool is_closed = number % 3 == 0 && source_port != 5000;
    std::vector<Bytes> fragments =
        build_fragments(make_udp(kPlayer, source_port, kServer, is_closed ? 1053 : kGamePort), number, 2 + number % 4);
    std::ranges::shuffle(fragments, random);
    if (number % 7 == 0) {
      fragments.pop_back();
    } else if (!is_closed) {
      ++expected_count;
    }
    for (const Bytes& fragment : fragments) {
      site.send_fragment(fragment, random() % 4);
      site.advance_time(random() % 3000 * 1us);
    }
  }
  site.advance_time(2 * FragmentBuffer::kTimeout);
  EXPECT_EQ(site.count_complete_datagrams(kPlayer), expected_count);
  EXPECT_EQ(site.count_incomplete_datagrams(), 0);
  for (const auto& node : site.nodes) EXPECT_TRUE(node.test.state.fragment_buffer.is_empty());
}

TEST(SplitFragments, WithACopyAtAnotherFilterPassOnce) {
  FragmentSite site(3);
  const std::vector<Bytes> fragments = build_fragments(kFlow, 1, 2);
  for (const size_t filter_index : {1, 2}) site.send_fragment(fragments[1], filter_index);
  site.send_fragment(fragments[0]);
  site.advance_time(2 * FragmentBuffer::kTimeout);
  EXPECT_EQ(site.forwarded, fragments);
}

TEST(SplitFragments, OfSessionsPassWhileTheirFiltersCannotReachEachOther) {
  for (const ProofLevel proof : {ProofLevel::kStrong, ProofLevel::kWeak}) {
    for (size_t cut_index = 0; cut_index < 3; ++cut_index) {
      FragmentSite site(3);
      site.add_session(kFlow, proof);
      for (uint16_t number = 0; number < 5000; ++number, site.advance_time(1ms)) {
        site.nodes[cut_index].is_connected = number < 500 || number >= 3000;
        site.send_fragments(build_fragments(kFlow, number, 2, 64), number % 2 == 0);
        site.send_fragments({build_fragments(make_udp(make_spoofed_address(number), 1024), 1, 2)[number % 2]});
      }
      site.advance_time(10ms);
      EXPECT_EQ(site.count_complete_datagrams(kPlayer), 5000) << cut_index;
      EXPECT_EQ(site.count_incomplete_datagrams(), 0) << cut_index;
    }
  }
}

TEST(SplitFragments, OfAPlayerOutrankAFloodFromOtherAddressesWithSessionsBesideASilentFilter) {
  for (const auto& [player_proof, attacker_proof, attacker_count] :
       {std::tuple{ProofLevel::kWeak, ProofLevel::kStrong, 3U}, {ProofLevel::kStrong, ProofLevel::kWeak, 500U}}) {
    FragmentSite site(2);
    site.nodes[0].is_connected = false;
    site.add_session(kFlow, player_proof);
    for (uint32_t index = 0; index < attacker_count; ++index) {
      site.add_session(make_udp(make_spoofed_address(index), 5000), attacker_proof);
    }
    site.advance_time(1s);
    for (uint32_t number = 0; number < 150'000; ++number, site.advance_time(20us)) {
      const PacketSpec flood = make_udp(make_spoofed_address(number % attacker_count), 0);
      site.send_fragment(build_fragments(flood, number / attacker_count, 2, 64)[1], 1);
      if (number >= 60'000 && number % 1500 == 0) site.send_fragments(build_fragments(kFlow, number / 1500, 2));
    }
    EXPECT_EQ(site.count_complete_datagrams(kPlayer), 60);
    EXPECT_LT(site.counts[Reason::kFragment], 4 * 5000);
  }
}

TEST(SplitFragments, OfABurstStayWithinTheDistanceThatLinuxReassembles) {
  const PacketSpec flow = make_udp(kPlayer, 5000);
  for (const auto& [datagram_count, fragment_count] : {std::pair{16, 11}, {100, 2}, {3, 100}}) {
    for (const Duration delay : {0ms, 3ms}) {
      FragmentSite site(2);
      site.add_session(flow);
      for (FragmentSite::Node& node : site.nodes) node.send_delay = delay;
      for (int index = 0; index < datagram_count; ++index)
        site.send_fragments(build_fragments(flow, index, fragment_count, 600));
      site.advance_time(50ms);
      EXPECT_EQ(site.count_complete_datagrams(kPlayer), datagram_count);
      EXPECT_LE(site.fragment_distance_max, 64) << datagram_count;
      for (const FragmentSite::Node& node : site.nodes) EXPECT_TRUE(node.test.state.fragment_buffer.is_empty());
    }
  }
}

/// Sends a burst of datagrams of 11 fragments from one address. Returns the `fragment_distance_max` of `site`.
size_t measure_burst_distance(FragmentSite& site, int datagram_count) {
  site.add_session(kFlow);
  for (int index = 0; index < datagram_count; ++index) site.send_fragments(build_fragments(kFlow, index, 11, 600));
  site.advance_time(200ms);
  EXPECT_EQ(site.count_complete_datagrams(kPlayer), datagram_count);
  return site.fragment_distance_max;
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST(SplitFragments, AboveTheRateOfTheWindowStayWithinTheDistanceThatLinuxReassembles) {
  FragmentSite site(2);
  for (FragmentSite::Node& node : site.nodes) node.send_delay = 10ms;
  const size_t fragment_distance = measure_burst_distance(site, 40);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(fragment_distance, 64), "fragment_distance");
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST(SplitFragments, BesideAFilterWithoutEchoesStayWithinTheDistanceThatLinuxReassembles) {
  FragmentSite site(2);
  site.nodes[1].sends_echoes = false;
  const size_t fragment_distance = measure_burst_distance(site, 16);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(fragment_distance, 64), "fragment_distance");
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST(SplitFragments, InObserveModeStayWithinTheDistanceThatLinuxReassembles) {
  const PacketSpec flow = make_udp(kPlayer, 5000, parse_address("192.0.2.1"));
  const auto measure_distance = [&](const std::string& mode) {
    FragmentSite site(2, "[[protected]]\nprefix = '192.0.2.0/24'\nservices = ['udp/27015']\nmode = '" + mode + "'");
    site.add_session(flow);
    // The first filter processes its part of the burst before the second.
    std::array<std::vector<Bytes>, 2> batches;
    for (uint16_t number = 0; number < 16; ++number) {
      const std::vector<Bytes> fragments = build_fragments(flow, number, 11, 600);
      batches[0].push_back(fragments.front());
      batches[1].insert(batches[1].end(), fragments.begin() + 1, fragments.end());
    }
    for (const size_t index : {0, 1}) {
      for (const Bytes& fragment : batches.at(index)) site.send_fragment(fragment, index);
    }
    site.advance_time(50ms);
    EXPECT_EQ(site.count_complete_datagrams(kPlayer), 16) << mode;
    return site.fragment_distance_max;
  };
  EXPECT_LE(measure_distance("enforce"), 64);
  const size_t fragment_distance = measure_distance("observe");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(fragment_distance, 64), "fragment_distance");
}

TEST(SplitFragments, AboveTheRateOfTheWindowAreOnlyDelayed) {
  const PacketSpec flow = make_udp(kPlayer, 5000);
  FragmentSite site(2, "[limits.default]\nsession_cap = 'off'");
  site.add_session(flow);
  for (FragmentSite::Node& node : site.nodes) node.send_delay = 2ms;
  for (uint16_t number = 0; number < 3000; ++number, site.advance_time(300us)) {
    site.send_fragments(build_fragments(flow, number, 11));
  }
  site.advance_time(200ms);
  EXPECT_EQ(site.count_complete_datagrams(kPlayer), 3000);
}

TEST(SplitFragments, OfSessionsPassWhileOneDirectionBetweenTheirFiltersIsCutOrSlow) {
  const PacketSpec flow = make_udp(kPlayer, 5000);
  for (const auto& delays : {std::array<Duration, 2>{Duration::max(), 0s}, {0s, Duration::max()}, {1100ms, 1100ms}}) {
    FragmentSite site(2);
    site.add_session(flow);
    for (const size_t index : {0, 1}) site.nodes[index].send_delay = delays.at(index);
    for (uint16_t number = 0; number < 100; ++number, site.advance_time(50ms))
      site.send_fragments(build_fragments(flow, number));
    EXPECT_EQ(site.count_complete_datagrams(kPlayer), 100);

    for (FragmentSite::Node& node : site.nodes) node.send_delay = 0s;
    site.advance_time(3s);
    site.send_fragment(build_fragments(flow, 100)[0]);
    site.advance_time(100ms);
    EXPECT_EQ(site.count_incomplete_datagrams(), 0);
  }
}

TEST(SplitFragments, PassCompletelyAfterAnOutageThatLostTheirNotices) {
  const PacketSpec flow = make_udp(kPlayer, 5000);
  for (const Duration outage : {20ms, 300ms, 600ms, 700ms, 900ms}) {
    // The outage begins at each step of the exchange, and in either direction or both.
    for (const int cut_filters : {0b01, 0b10, 0b11}) {
      FragmentSite site(2);
      site.add_session(flow);
      site.advance_time(1s);
      uint16_t count = 0;
      const auto send_datagrams = [&](int datagram_count, Duration interval) {
        for (int index = 0; index < datagram_count; ++index, site.advance_time(interval)) {
          site.send_fragments(build_fragments(flow, count++));
        }
      };
      send_datagrams(10, FragmentBuffer::kSweepInterval);
      for (const int index : {0, 1})
        site.nodes[index].send_delay = (cut_filters >> index & 1) != 0 ? Duration::max() : 0s;
      send_datagrams(10, outage / 10);
      for (FragmentSite::Node& node : site.nodes) node.send_delay = 0s;
      site.advance_time(1s);
      EXPECT_EQ(site.count_complete_datagrams(kPlayer), count) << outage / 1ms << " ms, filters " << cut_filters;
    }
  }
}

TEST(SplitFragments, StayHeldWhenAFilterRestarts) {
  const PacketSpec flow = make_udp(kPlayer, 5000);
  FragmentSite site(2);
  site.add_session(flow);
  site.advance_time(2050ms);
  std::destroy_at(&site.nodes[1].exchange);
  std::construct_at(&site.nodes[1].exchange, site.nodes[1].test.state.fragment_buffer);
  site.send_fragment(build_fragments(flow, 1)[0]);
  site.advance_time(1500ms);
  EXPECT_EQ(site.count_incomplete_datagrams(), 0);
}

TEST(SplitFragments, StayHeldWhenAFilterCrashes) {
  FragmentSite site(3);
  site.add_session(kFlow);
  site.add_session(make_udp(make_spoofed_address(0), 1024), ProofLevel::kWeak);
  for (uint16_t number = 0; number < 3000; ++number, site.advance_time(1ms)) {
    site.nodes[1].is_connected = number < 500;
    site.nodes[1].is_used = number < 800;
    site.send_fragments(build_fragments(kFlow, number, 2));
    site.send_fragment(build_fragments(make_udp(make_spoofed_address(0), 1024), number, 2)[1]);
  }
  site.advance_time(10ms);
  EXPECT_EQ(site.count_complete_datagrams(kPlayer), 3000);
  EXPECT_EQ(site.count_incomplete_datagrams(), 0);
}

}  // namespace
}  // namespace seawall::filter
