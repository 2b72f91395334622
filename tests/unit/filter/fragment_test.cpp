#include <gtest/gtest-spi.h>

#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

constexpr const char* kDenyFragments = R"(
[[protected]]
prefix = "2001:db8:2::/48"
[[rule]]
action = "deny"
fragment = "any"
)";

PacketSpec make_fragment(PacketSpec spec, uint16_t identification, uint16_t offset) {
  spec.identification = identification;
  spec.fragment_offset = offset;
  spec.has_more_fragments = true;
  return spec;
}

TEST(Fragments, FollowTheirSessionPastDenyRulesAndAnEmptyBudget) {
  for (const PacketSpec& session : {make_udp(kPlayer, 5000), make_tcp(kPlayer, 5000, kTcpAck),
                                    make_udp(parse_address("2001:db8:1::1"), 5000, parse_address("2001:db8:2::1"))}) {
    TestFilter test(std::string(kDenyFragments) + "[limits.default]\nfragment_packets_per_second = 0");
    test.add_session(session);
    EXPECT_EQ(test.get_reason(make_fragment(session, 7, 0)), Reason::kEstablished);
    test.context.now += 1s;
    EXPECT_EQ(test.get_reason(make_fragment(session, 7, 1232)), Reason::kEstablished);
    EXPECT_EQ(test.get_reason(make_fragment(session, 8, 1232)), Reason::kFragmentBudget);
    test.context.now += 1s;
    EXPECT_EQ(test.get_reason(make_fragment(session, 7, 2464)), Reason::kFragmentBudget);
  }
}

TEST(Fragments, WithoutTheirFirstAreDeniedOnlyFromAnAddressWithoutASession) {
  TestFilter test(kDenyFragments);
  test.add_session(make_udp(kPlayer, 5000));
  EXPECT_EQ(test.get_reason(make_fragment(make_udp(kPlayer, 5000), 7, 1480)), Reason::kFragment);
  EXPECT_EQ(test.get_reason(make_fragment(make_udp(kPlayer, 5001), 7, 0)), Reason::kDenyRule);
  EXPECT_EQ(test.get_reason(make_fragment(make_udp(make_spoofed_address(1), 0), 7, 1480)), Reason::kDenyRule);
}

TEST(Fragments, FollowAnAllowedOrAdmittedFirstFragmentWithinTheBudget) {
  TestFilter test("[[rule]]\naction = 'allow'\nprotocol = 'udp'\nsource_port = 53");
  const PacketSpec reply = make_udp(kPlayer, 53, kServer, 1053);
  const PacketSpec join = make_udp(kPlayer, 5000);
  const PacketSpec scan = make_udp(make_spoofed_address(0), 5000, kServer, 1053);
  test.send_traffic(1'000'000'000, 1us, [&](uint32_t) { return make_fragment(scan, 3, 1480); });
  const std::array datagrams{
      build_datagram(make_fragment(reply, 1, 1480)), build_datagram(make_fragment(reply, 1, 0)),
      build_datagram(make_fragment(join, 2, 0)),     build_datagram(make_fragment(join, 2, 1480)),
      build_datagram(make_fragment(scan, 3, 0)),     build_datagram(make_fragment(scan, 3, 1480))};
  std::vector<Reason> reasons;
  for (const Verdict verdict :
       test.filter.classify_batch(std::vector<ByteView>(datagrams.begin(), datagrams.end()), test.context)) {
    reasons.push_back(verdict.reason);
  }
  EXPECT_EQ(reasons, (std::vector{Reason::kFragment, Reason::kAllowRule, Reason::kAdmitted, Reason::kFragment,
                                  Reason::kClosedPort, Reason::kUnrelatedFragment}));
  auto counts = test.send_traffic(50'000, 1s, [&](uint32_t) { return make_fragment(join, 2, 2960); });
  EXPECT_NEAR(counts[Reason::kFragment], 7500, 650);
  EXPECT_EQ(counts[Reason::kFragment] + counts[Reason::kFragmentBudget], 50'000);
}

TEST(Fragments, OfANewClientPassInAnyOrderAndUnderAFloodFromTheRetransmissionOn) {
  TestFilter test;
  EXPECT_EQ(test.get_reason(make_fragment(make_udp(kPlayer, 5000), 1, 1480)), Reason::kFragment);
  const auto make_flood_packet = [](uint32_t number) {
    return make_fragment(make_udp(make_spoofed_address(number), 0), 1, 1480);
  };
  EXPECT_EQ(test.get_reason(make_fragment(make_udp(kPlayer, 5000), 1, 0)), Reason::kAdmitted);
  EXPECT_NEAR(test.send_traffic(20'000, 8s, make_flood_packet)[Reason::kFragment], 300 + 10 * 8, 2);
  EXPECT_EQ(test.get_reason(make_fragment(make_udp(kPlayer, 5000), 2, 1480)), Reason::kFragment);
  EXPECT_EQ(test.get_reason(make_fragment(make_udp(kPlayer, 5000), 2, 2960)), Reason::kFragment);
  EXPECT_EQ(test.get_reason(make_fragment(make_udp(kPlayer, 5000), 2, 0)), Reason::kProvisional);
}

/// By default, Linux keeps this many incomplete datagrams of one full fragment, for up to 60 s.
constexpr int kReassemblyCapacity = 1680;

PacketSpec make_unrelated_fragment(uint32_t number) {
  return make_fragment(make_udp(make_spoofed_address(number), 1024), 1, 1480);
}

TEST(Fragments, WithoutAFirstFragmentCannotFillTheReassemblyMemory) {
  for (const int filter_count : {1, 16}) {
    TestFilter test;
    test.context.filters_in_use = filter_count;
    EXPECT_LT(filter_count * test.send_traffic(1000, 60s, make_unrelated_fragment)[Reason::kFragment],
              kReassemblyCapacity * 2 / 3);
    const Address other_server = parse_address("203.0.113.11");
    EXPECT_EQ(test.get_reason(make_fragment(make_udp(kPlayer, 5000, other_server), 1, 1480)), Reason::kFragment);
  }
}

TEST(Fragments, WithoutAFirstFragmentGetASixteenthOfTheBudget) {
  TestFilter test("[limits.default]\nfragment_packets_per_second = 400");
  EXPECT_NEAR(test.send_traffic(20'000, 8s, make_unrelated_fragment)[Reason::kFragment], 400.0 / 16 * 8.375, 2);
}

TEST(Fragments, OfManyNewClientsPassBeforeTheirFirstFragment) {
  TestFilter test;
  const auto make_packet = [](uint32_t number) {
    return make_fragment(make_udp(make_spoofed_address(number / 3), 1024), 1, (2 - number % 3) * 1480);
  };
  auto counts = test.send_traffic(400, 30s, make_packet);
  EXPECT_EQ(counts[Reason::kAdmitted], 4000);
  EXPECT_EQ(counts[Reason::kFragment], 8000);
}

/// Two filters behind a router that sends first fragments to one of them, and later fragments to the other.
struct SplitFilters {
  explicit SplitFilters(const std::string& more_rules = "") : first(more_rules), later(more_rules) {
    first.context.filters_in_use = later.context.filters_in_use = 2;
  }

  /// Sends a datagram of three fragments, and then delivers its hints. Returns how many of them were forwarded.
  int send_datagram(const PacketSpec& spec, uint16_t identification) {
    int count = first.is_forwarded(make_fragment(spec, identification, 0)) ? 1 : 0;
    for (const uint16_t offset : {1480, 2960})
      count += later.is_forwarded(make_fragment(spec, identification, offset)) ? 1 : 0;
    for (const Hint& hint : first.filter.get_new_flows()) {
      if (hint.kind != HintKind::kProvisionalFlow) later.state.add_hints({&hint, 1}, later.context.now);
    }
    return count;
  }

  void advance_time(Duration duration) { first.context.now = later.context.now += duration; }

  TestFilter first;
  TestFilter later;
};

TEST(Fragments, OfNewClientsPassAtAnotherFilterThanTheirFirstFragment) {
  SplitFilters filters;
  for (uint32_t number = 0; number < 2000; ++number, filters.advance_time(25ms)) {
    ASSERT_EQ(filters.send_datagram(make_udp(make_spoofed_address(number), 1024), 1), 3) << number;
  }
}

TEST(Fragments, OfAFlowWithoutASessionPassAtAnotherFilterUnderAFloodFromTheRetransmissionOn) {
  SplitFilters filters;
  filters.later.send_traffic(1000, 2s, make_unrelated_fragment);
  filters.advance_time(0s);
  EXPECT_LT(filters.send_datagram(make_udp(kPlayer, 5000), 0), 3) << "the flood leaves at most one token";
  for (uint16_t identification = 1; identification < 400; ++identification) {
    filters.later.send_traffic(1000, 100ms, make_unrelated_fragment);
    filters.advance_time(0s);
    ASSERT_EQ(filters.send_datagram(make_udp(kPlayer, 5000), identification), 3) << identification;
  }
}

TEST(Fragments, CauseOneHintPerSecondAndAddressPair) {
  TestFilter test;
  int64_t hint_count = 0;
  for (uint16_t identification = 0; identification < 300; ++identification, test.context.now += 10ms) {
    ASSERT_TRUE(test.is_forwarded(make_fragment(make_udp(kPlayer, 5000), identification, 0)));
    hint_count += std::ranges::count(test.filter.get_new_flows(), HintKind::kFirstFragment, &Hint::kind);
  }
  EXPECT_EQ(hint_count, 3);
}

PacketSpec make_amplified_reply(uint32_t number) { return make_udp(make_spoofed_address(number % 499), 53); }

TEST(Fragments, OfAnAmplificationFloodShareTheVerdictOfTheirFirstFragment) {
  TestFilter test;
  int forwarded_count = 0;
  for (uint32_t number = 0; number < 20'000; ++number, test.context.now += 500us) {
    const PacketSpec reply = make_amplified_reply(number);
    const bool is_forwarded = test.is_forwarded(make_fragment(reply, number, 0));
    forwarded_count += is_forwarded ? 1 : 0;
    ASSERT_EQ(test.is_forwarded(make_fragment(reply, number, 1480)), is_forwarded) << number;
  }
  EXPECT_GT(forwarded_count, 499);
  EXPECT_LT(forwarded_count, 2000);
}

TEST(Fragments, OfAFastAmplificationFloodWithSomeReorderingCannotFillTheReassemblyMemory) {
  TestFilter test;
  int incomplete_count = 0;
  for (uint32_t number = 0; number < 300'000; ++number, test.context.now += 100us) {
    const PacketSpec reply = make_amplified_reply(number);
    const bool is_reversed = number % 50 == 0;
    const bool is_forwarded = test.is_forwarded(make_fragment(reply, number, is_reversed ? 1480 : 0));
    incomplete_count += test.is_forwarded(make_fragment(reply, number, is_reversed ? 0 : 1480)) != is_forwarded ? 1 : 0;
  }
  EXPECT_LT(incomplete_count, kReassemblyCapacity * 2 / 3);
}

TEST(Fragments, FollowTheirAdmittedFirstFragmentPastADroppedOneOfTheirAddress) {
  TestFilter test;
  test.send_traffic(1000, 2s, make_unrelated_fragment);
  const PacketSpec join = make_udp(kPlayer, 5000);
  EXPECT_EQ(test.get_reason(make_fragment(join, 1, 0)), Reason::kAdmitted);
  EXPECT_EQ(test.get_reason(make_fragment(make_udp(kPlayer, 5000, kServer, 1053), 2, 0)), Reason::kClosedPort);
  for (const uint16_t offset : {1480, 2960})
    EXPECT_EQ(test.get_reason(make_fragment(join, 1, offset)), Reason::kFragment);
  EXPECT_EQ(test.get_reason(make_fragment(join, 3, 0)), Reason::kProvisional);
  for (const uint16_t offset : {1480, 2960})
    EXPECT_EQ(test.get_reason(make_fragment(join, 4, offset)), Reason::kFragment);
}

TEST(Fragments, PassAfterADroppedFirstFragmentIfAnotherPassesOrTheirAddressHasASession) {
  TestFilter test;
  const PacketSpec closed_port_spec = make_udp(kPlayer, 5000, kServer, 1053);
  const PacketSpec join = make_udp(kPlayer, 5000);
  EXPECT_EQ(test.get_reason(make_fragment(closed_port_spec, 1, 0)), Reason::kClosedPort);
  EXPECT_EQ(test.get_reason(make_fragment(join, 1, 1480)), Reason::kUnrelatedFragment);
  EXPECT_EQ(test.get_reason(make_fragment(join, 1, 0)), Reason::kAdmitted);
  EXPECT_EQ(test.get_reason(make_fragment(join, 1, 1480)), Reason::kFragment);
  test.add_session(join);
  EXPECT_EQ(test.get_reason(make_fragment(closed_port_spec, 2, 0)), Reason::kClosedPort);
  EXPECT_EQ(test.get_reason(make_fragment(join, 2, 1480)), Reason::kFragment);
}

TEST(Fragments, WithoutAFirstFragmentGetNoNewBurstWhenAPushListsTheServer) {
  const std::string prefix = "[[protected]]\nprefix = '2001:db8:2::/48'\n";
  TestFilter test(prefix);
  const auto make_packet = [](uint32_t) {
    return make_fragment(make_udp(parse_address("2001:db8:1::1"), 1024, parse_address("2001:db8:2::1")), 1, 1480);
  };
  test.send_traffic(1000, 3s, make_packet);
  test.push_rules(prefix + "[[server]]\naddress = '2001:db8:2::1'\nservices = ['udp/27015']");
  EXPECT_NEAR(test.send_traffic(1000, 3s, make_packet)[Reason::kFragment], 30, 1);
}

TEST(Fragments, ReorderedJoinsUnderAFloodCannotFillTheReassemblyMemory) {
  TestFilter test;
  test.send_traffic(25, 30s, make_unrelated_fragment);
  int incomplete_count = 0;
  for (uint32_t number = 0; number < 1500; ++number, test.context.now += 40ms) {  // IPv6 keeps fragments for 60 s.
    incomplete_count += test.is_forwarded(make_unrelated_fragment(1000 + number)) ? 1 : 0;
    const PacketSpec join = make_udp(make_spoofed_address(100'000 + number), 5000);
    int forwarded_count = 0;
    for (const uint16_t offset : {2960, 1480, 0}) {
      forwarded_count += test.is_forwarded(make_fragment(join, 1, offset)) ? 1 : 0;
    }
    incomplete_count += forwarded_count % 3 != 0 ? 1 : 0;
  }
  EXPECT_LT(incomplete_count, kReassemblyCapacity);
}

TEST(Fragments, OfJoinsInAnyOrderPassFromTheRetransmissionOnAndLeaveNoMoreThanTheLimit) {
  std::array<uint16_t, 3> offsets{0, 1480, 2960};
  for (int order = 0; order < 6; ++order, std::ranges::next_permutation(offsets)) {
    TestFilter test;
    test.send_traffic(25, 30s, make_unrelated_fragment);
    int64_t orphan_count = 0;
    for (uint32_t number = 0; number < 200; ++number) {
      const PacketSpec join = make_udp(make_spoofed_address(100'000 + number), 5000);
      const auto send_datagram = [&](uint16_t identification) {
        return std::ranges::count_if(
            offsets, [&](uint16_t offset) { return test.is_forwarded(make_fragment(join, identification, offset)); });
      };
      test.context.now += 50ms;  // Some joins find a token for one of their fragments.
      orphan_count += send_datagram(1) % 3;
      orphan_count += test.send_traffic(100, 250ms, make_unrelated_fragment)[Reason::kFragment];
      ASSERT_EQ(send_datagram(1 + number % 2), 3) << order << " " << number;
    }
    EXPECT_LE(orphan_count, 10 * 60 + 1) << order;
  }
}

TEST(Fragments, ThatAreDroppedAffectNoOtherDatagramSessionAllowRuleOrObservedPrefix) {
  const Address observed_server = parse_address("192.0.2.1");
  TestFilter test(
      "[[protected]]\nprefix = '192.0.2.0/24'\nmode = 'observe'\n"
      "[[rule]]\naction = 'allow'\nprotocol = 'udp'\ndestination_port = 9000\n"
      "[limits.default]\nfragment_packets_per_second = 0");
  const auto send_reversed_fragments = [&](const PacketSpec& spec, uint16_t first_identification) {
    EXPECT_EQ(test.get_reason(make_fragment(spec, 1, 1480)), Reason::kUnrelatedFragment);
    return test.is_forwarded(make_fragment(spec, first_identification, 0));
  };
  EXPECT_FALSE(send_reversed_fragments(make_udp(kPlayer, 5000), 1));
  EXPECT_TRUE(send_reversed_fragments(make_udp(make_spoofed_address(1), 5000), 2));
  EXPECT_TRUE(send_reversed_fragments(make_udp(make_spoofed_address(2), 5000, kServer, 9000), 1));
  EXPECT_TRUE(send_reversed_fragments(make_udp(kPlayer, 5000, observed_server), 1));
  test.add_session(make_udp(kPlayer, 5000));
  EXPECT_EQ(test.get_reason(make_fragment(make_udp(kPlayer, 5000), 1, 1480)), Reason::kFragmentBudget);
  EXPECT_EQ(test.get_reason(make_fragment(make_udp(kPlayer, 5000), 1, 0)), Reason::kEstablished);
}

// These are known issues of the README.
TEST(KnownFragmentIssues, ReorderedFirstDatagramPassesUnderAFlood) {
  TestFilter test;
  test.send_traffic(25, 30s, make_unrelated_fragment);
  int forwarded_count = 0;
  for (const uint16_t offset : {2960, 1480, 0}) {
    forwarded_count += test.is_forwarded(make_fragment(make_udp(kPlayer, 5000), 1, offset)) ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(forwarded_count, 3), "forwarded_count");
}

TEST(KnownFragmentIssues, JoinsAtSeveralFiltersUnderAFloodCannotFillTheReassemblyMemory) {
  SplitFilters filters;
  filters.later.send_traffic(1000, 2s, make_unrelated_fragment);
  int incomplete_count = 0;
  for (uint32_t number = 0; number < 2000; ++number) {
    filters.later.send_traffic(1000, 30ms, make_unrelated_fragment);
    filters.advance_time(0s);
    incomplete_count +=
        filters.send_datagram(make_udp(make_spoofed_address(100'000 + number), 5000), 1) % 3 != 0 ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(incomplete_count, kReassemblyCapacity), "incomplete_count");
}

TEST(KnownFragmentIssues, AmplificationAtSeveralFiltersCannotFillTheReassemblyMemory) {
  SplitFilters filters;
  int incomplete_count = 0;
  for (uint32_t number = 0; number < 40'000; ++number, filters.advance_time(500us)) {
    incomplete_count += filters.send_datagram(make_amplified_reply(number), number) % 3 != 0 ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(incomplete_count, kReassemblyCapacity), "incomplete_count");
}

TEST(KnownFragmentIssues, ForgedFirstFragmentsCannotFillTheReassemblyMemory) {
  TestFilter test;
  const auto make_packet = [](uint32_t number) {
    return make_fragment(make_udp(make_spoofed_address(number), 1024), 1, 0);
  };
  const int admitted_count = test.send_traffic(1000, 30s, make_packet)[Reason::kAdmitted];
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(admitted_count, kReassemblyCapacity), "admitted_count");
}

TEST(Fragments, OfAnAllowedFlowUseMoreThanAnEqualShare) {
  TestFilter test("[[rule]]\naction = 'allow'\nprotocol = 'udp'\ndestination_port = 9000");
  test.context.filters_in_use = 8;
  const auto make_packet = [](uint32_t number) {
    return make_fragment(make_udp(kPlayer, 5000, kServer, 9000), number / 3, number % 3 * 1480);
  };
  for (int step = 0; step < 300; ++step) {
    ASSERT_EQ(test.send_traffic(3000, 10ms, make_packet)[Reason::kFragmentBudget], 0);
    test.state.site_limits.take_usage(to_bucket_time(test.context.now));
  }
}

TEST(Fragments, AreSubjectToBlockRulesAndTheSessionCap) {
  const PacketSpec session = make_udp(kPlayer, 5000);
  TestFilter test("[limits.default]\nweak_packets_per_second = 2000");
  test.add_session(session, ProofLevel::kWeak);
  const auto make_packet = [&](uint32_t number) { return make_fragment(session, 7, number % 1000 * 8); };
  test.send_traffic(20'000, 1s, make_packet);
  EXPECT_NEAR(test.send_traffic(20'000, 4s, make_packet)[Reason::kEstablished], 8000, 400);

  test.push_rules("[[rule]]\naction = 'block'\nfragment = 'later'");
  EXPECT_EQ(test.get_reason(make_fragment(session, 7, 1480)), Reason::kBlockRule);
}

TEST(Fragments, OfAPlayerOutrankAFloodFromOtherAddressesWithSessions) {
  struct Case {
    ProofLevel player_proof;
    ProofLevel attacker_proof;
    uint32_t attacker_count;
  };
  for (const Case& test_case :
       {Case{ProofLevel::kWeak, ProofLevel::kStrong, 3}, Case{ProofLevel::kStrong, ProofLevel::kWeak, 500}}) {
    TestFilter test;
    test.add_session(make_udp(kPlayer, 5000), test_case.player_proof);
    for (uint32_t index = 0; index < test_case.attacker_count; ++index) {
      test.add_session(make_udp(make_spoofed_address(index), 5000), test_case.attacker_proof);
    }
    const auto make_flood_packet = [&](uint32_t number) {
      return make_fragment(make_udp(make_spoofed_address(number % test_case.attacker_count), 0), 1, 1480);
    };
    EXPECT_GT(test.send_traffic(50'000, 1s, make_flood_packet)[Reason::kFragmentBudget], 40'000);
    for (uint16_t identification = 0; identification < 60; ++identification) {
      test.send_traffic(50'000, 30ms, make_flood_packet);
      EXPECT_EQ(test.get_reason(make_fragment(make_udp(kPlayer, 0), identification, 1480)), Reason::kFragment);
    }
  }
}

TEST(Fragments, OfAnAllowedPacketPassTheDenyRulesAfterItsRuleButNotThoseBefore) {
  const std::string allow = "[[rule]]\naction = 'allow'\nsource = ['198.51.100.1', '203.0.113.53']\nsource_port = 53\n";
  const std::string deny = "[[rule]]\naction = 'deny'\nfragment = 'later'\n";
  for (const Address& resolver : {kPlayer, parse_address("203.0.113.53")}) {
    TestFilter test(allow + deny);
    const Bytes first = build_datagram(make_fragment(make_udp(resolver, 53), 1, 0));
    const Bytes later = build_datagram(make_fragment(make_udp(resolver, 53), 1, 1480));
    EXPECT_FALSE(test.classify_datagram(later).is_forwarded());
    EXPECT_EQ(test.filter.classify_batch(std::array<ByteView, 2>{first, later}, test.context)[1].reason,
              Reason::kFragment);
    test.context.now += 14s;
    EXPECT_EQ(test.classify_datagram(later).reason, Reason::kFragment);
    test.context.now += 2s;
    EXPECT_FALSE(test.classify_datagram(later).is_forwarded());
    test.push_rules(deny + allow);
    EXPECT_EQ(test.classify_datagram(first).reason, Reason::kAllowRule);
    EXPECT_EQ(test.classify_datagram(later).reason, Reason::kDenyRule);
  }
}

TEST(Fragments, ThatAreExemptFromARestrictionNeedTheSameProtocolAndTheFragmentBudget) {
  for (const auto& [source, restriction, refusal] :
       {std::tuple{kPlayer, "action = 'deny'", Reason::kDenyRule},
        std::tuple{kPlayer, "action = 'rate_limit'\npackets_per_second = 100\nper = 'site'", Reason::kRateLimit},
        std::tuple{parse_address("203.0.113.53"), "action = 'count'", Reason::kForgedSource}}) {
    SCOPED_TRACE(restriction);
    TestFilter test(
        std::string("[[rule]]\naction = 'allow'\nsource = ['198.51.100.1', '203.0.113.53']\nsource_port = 53\n") +
        "[[rule]]\nfragment = 'later'\n" + restriction + "\n[[rule]]\naction = 'allow'\nfragment = 'any'\n");
    EXPECT_EQ(test.get_reason(make_fragment(make_udp(source, 53), 1, 0)), Reason::kAllowRule);
    PacketSpec later = make_fragment(make_udp(source, 53), 1, 1480);
    EXPECT_EQ(test.get_reason(later), Reason::kFragment);
    later.protocol = kProtocolGre;
    EXPECT_GT(test.send_traffic(10'000, 1s, [&](uint32_t) { return later; })[refusal], 9800);
  }
}

TEST(Fragments, OfAnAllowedIpv6PacketMayStartWithDestinationOptions) {
  TestFilter test(std::string("[[rule]]\naction = 'allow'\nsource_port = 53\n") + kDenyFragments);
  PacketSpec reply = make_udp(parse_address("2001:db8:1::1"), 53, parse_address("2001:db8:2::1"));
  EXPECT_EQ(test.get_reason(make_fragment(reply, 1, 0)), Reason::kAllowRule);
  reply.protocol = kProtocolDestinationOptions;
  EXPECT_EQ(test.get_reason(make_fragment(reply, 1, 1480)), Reason::kFragment);
}

TEST(Fragments, FollowTheirSessionWhenManyPacketsAreInterleaved) {
  constexpr uint16_t kPacketCount = 4000;
  TestFilter test("[limits.default]\nfragment_packets_per_second = 0");
  const PacketSpec session = make_udp(kPlayer, 5000);
  test.add_session(session);
  for (const uint16_t offset : {0, 1480}) {
    for (uint16_t identification = 0; identification < kPacketCount; ++identification) {
      ASSERT_EQ(test.get_reason(make_fragment(session, identification, offset)), Reason::kEstablished);
    }
  }
}

}  // namespace
}  // namespace seawall::filter
