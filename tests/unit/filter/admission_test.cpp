#include <random>
#include <thread>

#include "packet/parser.h"
#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

PacketSpec make_spoofed_syn(uint32_t number) { return make_tcp(make_spoofed_address(number), 1024, kTcpSyn); }

void flood_with_syns(TestFilter& test) { test.send_traffic(50'000, 1s, make_spoofed_syn); }

/// Returns the RST with which a client answers the challenge that `test` sends for `syn`.
PacketSpec answer_challenge(TestFilter& test, const PacketSpec& syn) {
  Bytes datagram = build_datagram(syn);
  EXPECT_EQ(test.classify_datagram(datagram).reason, Reason::kChallenged);
  const ByteView reply = test.filter.rewrite_as_challenge(datagram);
  Packet challenge{};
  EXPECT_EQ(parse_datagram(reply, challenge), ParseResult::kOk);
  EXPECT_EQ(challenge.ip_length, get_ip_packet_size(syn));
  EXPECT_EQ(challenge.tcp_flags, kTcpAck);
  PacketSpec answer =
      make_tcp(challenge.destination, challenge.destination_port, kTcpRst, challenge.source, challenge.source_port);
  answer.tcp_sequence = challenge.get_tcp_acknowledgement();
  return answer;
}

TEST(Batch, ListsAndCountsItsVerdictsAtEverySize) {
  TestFilter test("[[protected]]\nprefix = '192.0.2.0/24'\nmode = 'observe'\nservices = ['udp/1']\n");
  test.add_session(make_udp(kPlayer, 5000));
  flood_with_syns(test);
  std::mt19937 random(1);
  size_t challenged_count = 0;
  const Verdict observed{.reason = Reason::kClosedPort, .is_observed = true};
  uint64_t observed_count = 0;
  for (size_t size = 1; size <= 40; ++size) {
    std::vector<Bytes> datagrams;
    for (size_t index = 0; index < size; ++index) {
      const std::array specs{make_udp(kPlayer, 5000), make_spoofed_syn(random() % 1'000'000 + 1'000'000),
                             make_udp(kPlayer, 5000, kServer, 80), make_udp(kPlayer, 5000, parse_address("192.0.2.1"))};
      datagrams.push_back(build_datagram(specs[random() % specs.size()]));
    }
    const std::vector<ByteView> views(datagrams.begin(), datagrams.end());
    const std::span<const Verdict> verdicts = test.filter.classify_batch(views, test.context);
    std::map<Disposition, std::vector<uint32_t>> expected;
    for (uint32_t index = 0; index < size; ++index) expected[verdicts[index].get_disposition()].push_back(index);
    EXPECT_TRUE(std::ranges::equal(test.filter.get_forwarded_indexes(), expected[Disposition::kForward])) << size;
    EXPECT_TRUE(std::ranges::equal(test.filter.get_challenged_indexes(), expected[Disposition::kChallenge])) << size;
    challenged_count += expected[Disposition::kChallenge].size();
    observed_count += std::ranges::count(verdicts, observed);
  }
  EXPECT_GT(challenged_count, 100);
  EXPECT_GT(observed_count, 100);
  EXPECT_EQ(test.filter.get_verdict_counters().get_packet_count(observed), observed_count);
}

TEST(Budgets, AreDividedAmongTheFiltersInUse) {
  for (const auto& [filter_count, site_count] : {std::pair{1, 2400.0}, {16, 2460.0}}) {
    TestFilter test;
    test.context.filters_in_use = filter_count;
    EXPECT_NEAR(test.flood_udp(2s)[Reason::kAdmitted], site_count / filter_count, 2);
  }
}

TEST(Budgets, BoundEveryClassOfTraffic) {
  struct Case {
    const char* limit;
    Reason within;
    Reason above;
    PacketSpec packet;
  };
  const std::vector<Case> cases = {
      {"packets_per_second", Reason::kProvisional, Reason::kPacketBudget, make_udp(kPlayer, 1)},
      {"reply_packets_per_second", Reason::kReply, Reason::kReplyBudget, make_udp(kPlayer, 53, kServer, 40000)},
      {"out_of_state_packets_per_second", Reason::kOutOfState, Reason::kOutOfStateBudget,
       make_tcp(kPlayer, 1, kTcpAck, kServer, 40000)},
      {"out_of_state_packets_per_second", Reason::kOutOfState, Reason::kOutOfStateBudget,
       make_tcp(kPlayer, 1, kTcpAck)},
      {"icmp_packets_per_second",
       Reason::kIcmp,
       Reason::kIcmpBudget,
       {.source = kPlayer, .destination = kServer, .protocol = kProtocolIcmp, .icmp_type = 8}},
      {"query_packets_per_second",
       Reason::kQuery,
       Reason::kQueryBudget,
       {.source = kPlayer,
        .destination = kServer,
        .destination_port = kGamePort,
        .payload = to_byte_view("\xff\xff\xff\xffTSource Engine Query")}},
  };
  for (const Case& test_case : cases) {
    SCOPED_TRACE(test_case.limit);
    TestFilter test(std::string("[limits.default]\n") + test_case.limit + " = 300");
    test.add_session(make_udp(kPlayer, 5000));
    auto counts = test.send_traffic(5000, 4s, [&](uint32_t) { return test_case.packet; });
    EXPECT_GE(counts[test_case.within], 300 * 4);
    EXPECT_LE(counts[test_case.within], 300 * 5);
    EXPECT_NEAR(counts[test_case.within] + counts[test_case.above], 20'000, 1);
  }
}

TEST(Budgets, AdmitNothingAtZeroAndRecoverWhenRaised) {
  TestFilter test("[limits.default]\nflows_per_second = 0");
  EXPECT_EQ(test.get_reason(make_spoofed_syn(0)), Reason::kFlowBudget);
  test.context.filters_in_use = 64;
  test.push_rules("[limits.default]\nflows_per_second = 1");
  EXPECT_EQ(test.flood_udp(10ms)[Reason::kAdmitted], 3);  // First attempts get a burst of at most 3 packets.
  test.push_rules("");
  EXPECT_EQ(test.get_reason(make_udp(kPlayer, 1)), Reason::kAdmitted);
}

TEST(OutOfState, StartsNoFlowButRanksTheNextPacketAboveAFlood) {
  TestFilter test("[limits.default]\nflows_per_second = 0");
  const PacketSpec ack = make_tcp(kPlayer, 1, kTcpAck);
  const auto make_flood_packet = [](uint32_t number) { return make_tcp(make_spoofed_address(number), 1024, kTcpAck); };
  test.send_traffic(50'000, 1002ms, make_flood_packet);
  EXPECT_EQ(test.get_reason(ack), Reason::kOutOfStateBudget);
  test.send_traffic(50'000, 500ms, make_flood_packet);
  EXPECT_EQ(test.get_reason(ack), Reason::kOutOfState);
  EXPECT_EQ(test.get_reason(ack), Reason::kOutOfState);
  EXPECT_EQ(test.get_reason(make_tcp(kPlayer, 1, kTcpSyn)), Reason::kFlowBudget);
}

TEST(Budgets, AllowABurstAfterAQuietPeriod) {
  TestFilter test;
  EXPECT_EQ(test.flood_udp(6ms)[Reason::kAdmitted], 300);
}

TEST(Budgets, AreSeparateForEachServer) {
  TestFilter test;
  test.flood_udp(1s);
  EXPECT_EQ(test.get_reason(make_udp(kPlayer, 1, parse_address("203.0.113.11"))), Reason::kAdmitted);
}

TEST(Budgets, HoldAcrossConcurrentWorkersThatLeaseTokens) {
  HugeArray<TokenBucket> bucket(1);
  std::atomic<int> taken_count = 0;
  const auto spend = [&] {
    Limiter limiter;
    limiter.begin_batch(Instant{1h}, 1);
    while (limiter.try_take(bucket[0], 200'000, 1)) ++taken_count;
  };
  {
    const std::array<std::jthread, 4> workers{std::jthread(spend), std::jthread(spend), std::jthread(spend),
                                              std::jthread(spend)};
  }
  EXPECT_NEAR(taken_count, 100'000, 4 * 64);
}

TEST(Budgets, HoldWithinOneLeaseAtOneWorker) {
  HugeArray<TokenBucket> bucket(1);
  Limiter limiter;
  limiter.begin_batch(Instant{1h}, 1);
  int taken_count = 0;
  while (limiter.try_take(bucket[0], 200'000, 1)) ++taken_count;
  EXPECT_NEAR(taken_count, 100'000, 64);
}

TEST(Budgets, LoseNoTokenToAnEvictedLease) {
  HugeArray<TokenBucket> buckets(1000);
  Limiter limiter;
  limiter.begin_batch(Instant{1h}, 1);
  for (int round = 0; round < 1000; ++round) {
    for (TokenBucket& bucket : buckets) {
      for (int count = 0; count < 3; ++count) ASSERT_TRUE(limiter.try_take(bucket, 10'000, 1));
    }
  }
}

TEST(RateLimits, ArePerSiteOrPerFilter) {
  for (const auto& [scope, expected] : {std::pair{"site", 250}, std::pair{"filter", 1000}}) {
    TestFilter test(std::string("[[rule]]\naction = 'allow'\npackets_per_second = 400\nper = '") + scope + "'");
    test.context.filters_in_use = 4;
    auto counts = test.flood_udp(2s);
    EXPECT_NEAR(counts[Reason::kAllowRule], expected, 2);
    EXPECT_EQ(counts[Reason::kRateLimit], 100'000 - counts[Reason::kAllowRule]);
  }
  TestFilter test("[[rule]]\naction = 'rate_limit'\npackets_per_second = 400\nper = 'site'");
  EXPECT_NEAR(test.flood_udp(2s)[Reason::kAdmitted], 1000, 2);
}

TEST(RateLimits, GiveNoBurstWhenAPushMovesTheRule) {
  TestFilter test;
  std::string earlier_rules;
  int allowed_count = 0;
  for (int push_count = 0; push_count < 10; ++push_count) {
    earlier_rules += "[[rule]]\naction = 'deny'\nprotocol = 'gre'\n";
    test.push_rules(earlier_rules +
                    "[[rule]]\nname = 'a'\naction = 'allow'\nprotocol = 'udp'\npackets_per_second = 100\nper = 'site'");
    allowed_count += test.flood_udp(200ms)[Reason::kAllowRule];
  }
  EXPECT_NEAR(allowed_count, 250, 2);
}

TEST(Provisional, PassesOnAnyWorkerUntilItIsIdle) {
  TestFilter test;
  EXPECT_EQ(test.get_reason(make_tcp(kPlayer, 1, kTcpSyn)), Reason::kAdmitted);
  Filter other_worker(test.state);
  const Bytes ack = build_datagram(make_tcp(kPlayer, 1, kTcpAck));
  for (int count = 0; count < 40; ++count) {
    test.context.now += count % 2 == 0 ? 10s : count * 250ms;
    EXPECT_EQ(other_worker.classify_batch(std::array{ByteView(ack)}, test.context)[0].reason, Reason::kProvisional);
  }
  test.context.now += 15'250ms;
  EXPECT_EQ(test.classify_datagram(ack).reason, Reason::kOutOfState);
}

TEST(Provisional, LosesNoPacketDuringALongRetryingFlood) {
  TestFilter test;
  EXPECT_EQ(test.get_reason(make_udp(kPlayer, 1)), Reason::kAdmitted);
  for (int round = 0; round < 200; ++round) {
    test.flood_with_retries(100ms);
    ASSERT_EQ(test.get_reason(make_udp(kPlayer, 1)), Reason::kProvisional) << round;
  }
}

TEST(Provisional, SurvivesAnAdmittedFloodManyTimesTheCacheSize) {
  TestFilter test("[limits.default]\nflows_per_second = 1000000\npackets_per_second = 9000000", 64);
  test.classify_packet(make_udp(kPlayer, 1));
  test.classify_packet(make_udp(kPlayer, 1));
  EXPECT_EQ(test.flood_udp(1s)[Reason::kAdmitted], 50'000);
  EXPECT_EQ(test.get_reason(make_udp(kPlayer, 1)), Reason::kProvisional);
}

TEST(Provisional, HasTheLargerBudgetWithoutAQuorum) {
  for (const bool has_quorum : {true, false}) {
    TestFilter test("[limits.default]\npackets_per_second = 1000\nno_quorum_packets_per_second = 5000");
    test.context.has_quorum = has_quorum;
    auto counts = test.send_traffic(3000, 20s, [](uint32_t number) { return make_udp(kPlayer, 2000 + number % 100); });
    EXPECT_EQ(counts[Reason::kAdmitted], 100);
    EXPECT_EQ(counts[Reason::kPacketBudget] > 0, has_quorum);
  }
}

TEST(Provisional, GetsNoBurstFromQuorumChangesThatKeepItsRate) {
  // With one service, no total of the server limits the bursts.
  TestFilter test("[[server]]\naddress = '" + to_string(kServer) +
                  "'\nservices = ['udp/27015']\n"
                  "[limits.default]\npackets_per_second = 1000\nno_quorum_packets_per_second = 0");
  constexpr int kSecondCount = 10;
  int forwarded_count = 0;
  for (int second = 0; second < kSecondCount; ++second) {
    test.context.has_quorum = second % 2 == 0;
    auto counts = test.send_traffic(3000, 1s, [](uint32_t number) { return make_udp(kPlayer, 2000 + number % 100); });
    forwarded_count += counts[Reason::kAdmitted] + counts[Reason::kProvisional];
    EXPECT_LE(forwarded_count, 1000 * (second + 2) + 4) << "in second " << second;
  }
  EXPECT_GE(forwarded_count, 1000 * kSecondCount);
}

TEST(Provisional, PlayersAreNotStarvedByAnAdmittedAttacker) {
  TestFilter test;
  int lost_count = 0;
  for (int round = 0; round < 150; ++round) {
    test.send_traffic(100'000, 33ms, [](uint32_t number) { return make_udp(make_spoofed_address(number % 10), 1); });
    lost_count += test.is_forwarded(make_udp(kPlayer, 1)) ? 0 : 1;
  }
  EXPECT_EQ(lost_count, 0);
}

TEST(Rank, GoesToAPlayersReplyDuringALongExtremeFlood) {
  TestFilter test("[limits.default]\nflows_per_second = 37\nreply_packets_per_second = 10");
  test.add_session(make_udp(kPlayer, 5000), ProofLevel::kWeak);
  test.send_traffic(4'000'000, 50'500us, make_spoofed_syn);
  for (uint32_t number = 0; number < 20; ++number)
    test.get_reason(make_udp(make_spoofed_address(number), 53, kServer, 40000));
  EXPECT_EQ(test.get_reason(make_udp(make_spoofed_address(20), 53, kServer, 40000)), Reason::kReplyBudget);
  EXPECT_EQ(test.get_reason(make_udp(kPlayer, 53, kServer, 40000)), Reason::kReply);
  test.flood_udp(100ms);
  EXPECT_EQ(test.get_reason(make_udp(kPlayer, 5001)), Reason::kAdmittedKnownAddress);
}

TEST(Challenge, IsUsedOnlyAboveTheBudgetAndIfEnabled) {
  TestFilter test;
  EXPECT_EQ(test.send_traffic(900, 3s, make_spoofed_syn)[Reason::kChallenged], 0);
  EXPECT_GT(test.send_traffic(9000, 1s, make_spoofed_syn)[Reason::kChallenged], 7000);
  test.push_rules("[limits.default]\ntcp_challenge = false");
  EXPECT_EQ(test.send_traffic(9000, 1s, make_spoofed_syn)[Reason::kChallenged], 0);
}

TEST(Challenge, IsSentOnlyToAUnicastAddress) {
  TestFilter test(
      "[[protected]]\nprefix = '2001:db8:2::/48'\nservices = 'tcp/*'\n[limits.default]\nflows_per_second = 1");
  const auto get_reason = [&](const char* source) {
    PacketSpec syn = make_tcp(parse_address(source), 1, kTcpSyn);
    if (!syn.source.is_ipv4()) syn.destination = parse_address("2001:db8:2::1");
    // The first of these spend the budget.
    for (; syn.source_port < 10; ++syn.source_port) test.get_reason(syn);
    return test.get_reason(syn);
  };
  for (const char* source : {"1.0.0.1", "128.0.0.1", "223.255.255.255", "2001:db8:1::1"}) {
    EXPECT_EQ(get_reason(source), Reason::kChallenged) << source;
  }
  for (const char* source :
       {"0.0.0.0", "0.1.2.3", "127.0.0.1", "224.0.0.1", "239.1.2.3", "255.255.255.255", "::", "::1", "ff02::1"}) {
    EXPECT_EQ(get_reason(source), Reason::kFlowBudget) << source;
  }
}

TEST(Challenge, IsVerifiedByAnyFilter) {
  TestFilter challenger("[limits.default]\nflows_per_second = 37");
  TestFilter verifier("[limits.default]\nflows_per_second = 37");
  flood_with_syns(challenger);
  flood_with_syns(verifier);
  const PacketSpec syn = make_tcp(kPlayer, 1, kTcpSyn);
  EXPECT_EQ(verifier.get_reason(answer_challenge(challenger, syn)), Reason::kChallengeAnswer);
  EXPECT_EQ(verifier.get_reason(syn), Reason::kAdmittedVerified);
  EXPECT_EQ(verifier.get_reason(make_tcp(kPlayer, 1, kTcpAck)), Reason::kProvisional);
}

TEST(Challenge, AnswerCountsAtAnotherFilterUntilItExpires) {
  TestFilter draining("[limits.default]\nflows_per_second = 37");
  flood_with_syns(draining);
  const PacketSpec syn = make_tcp(kPlayer, 1, kTcpSyn);
  ASSERT_EQ(draining.get_reason(answer_challenge(draining, syn)), Reason::kChallengeAnswer);
  for (const auto& [delay, expected] : {std::pair{2s, Reason::kAdmittedVerified}, {32s, Reason::kChallenged}}) {
    TestFilter other("[limits.default]\nflows_per_second = 37");
    other.state.add_hints(draining.filter.get_new_flows(), other.context.now);
    other.context.now += delay;
    flood_with_syns(other);
    EXPECT_EQ(other.get_reason(syn), expected);
  }
}

TEST(Challenge, AnswerAdmitsOneSynFromAnotherPortAtAnyFilter) {
  TestFilter challenger("[limits.default]\nflows_per_second = 37");
  TestFilter other("[limits.default]\nflows_per_second = 37");
  // At this rate, first attempts are refused without a look-up of their address.
  for (TestFilter* test : {&challenger, &other}) test->send_traffic(500'000, 100ms, make_spoofed_syn);
  const PacketSpec answer = answer_challenge(challenger, make_tcp(kPlayer, 1, kTcpSyn));
  ASSERT_EQ(challenger.get_reason(answer), Reason::kChallengeAnswer);
  other.state.add_hints(challenger.filter.get_new_flows(), other.context.now);
  for (TestFilter* test : {&challenger, &other}) {
    EXPECT_EQ(test->get_reason(make_tcp(kPlayer, 2, kTcpSyn)), Reason::kAdmittedVerified);
    EXPECT_EQ(test->get_reason(make_tcp(kPlayer, 3, kTcpSyn)), Reason::kChallenged);
  }
  for (int count = 0; count < 100; ++count) challenger.get_reason(answer);
  EXPECT_TRUE(challenger.filter.get_new_flows().empty()) << "a replayed answer must not cause hints without limit";
}

TEST(Challenge, AdmitsAClientWhoseAddressTheFloodSpoofs) {
  TestFilter test("[limits.default]\nflows_per_second = 37");
  test.add_session(make_tcp(kPlayer, 2, kTcpAck));
  test.send_traffic(50'000, 1s, [](uint32_t number) { return make_tcp(kPlayer, 1024 + number, kTcpSyn); });
  const PacketSpec syn = make_tcp(kPlayer, 1, kTcpSyn);
  EXPECT_EQ(test.get_reason(answer_challenge(test, syn)), Reason::kChallengeAnswer);
  EXPECT_EQ(test.get_reason(syn), Reason::kAdmittedVerified);
}

TEST(Challenge, AdmitsAnAddressAboveItsAllowanceBeforeTheFlood) {
  TestFilter test("[limits.default]\nflows_per_second = 100");
  for (uint16_t port = 1; port <= 200; ++port) {
    test.send_traffic(5000, port == 1 ? 1s : 50ms, make_spoofed_syn);
    const PacketSpec syn = make_tcp(kPlayer, port, kTcpSyn);
    if (test.is_forwarded(syn)) continue;
    ASSERT_EQ(test.get_reason(answer_challenge(test, syn)), Reason::kChallengeAnswer);
    ASSERT_TRUE(test.is_forwarded(syn)) << "port " << port;
  }
}

TEST(Challenge, AnswersOfOneAddressKeepOutNoClientThatRetries) {
  TestFilter test("[limits.default]\nflows_per_second = 100");
  uint16_t next_port = 1;
  const auto flood_with_answers = [&] {
    for (int count = 0; count < 300; ++count) {
      test.context.now += 1ms;
      const PacketSpec syn = make_tcp(make_spoofed_address(0), next_port++, kTcpSyn);
      if (test.is_forwarded(syn) || test.is_forwarded(syn)) continue;
      test.get_reason(answer_challenge(test, syn));
      test.get_reason(syn);
    }
  };
  for (uint32_t number = 0; number < 50; ++number) {
    const PacketSpec syn = make_tcp(Address::from_ipv4(kPlayer.to_ipv4() + number), 1, kTcpSyn);
    flood_with_answers();
    test.get_reason(syn);
    flood_with_answers();
    ASSERT_TRUE(test.is_forwarded(syn)) << "client " << number;
  }
}

TEST(Challenge, AnswersAboveTheAllowanceGoBetweenRetriesAndFirstAttemptsAtAnyService) {
  for (const std::string service : {"tcp/27015", "tcp/27000-28000"}) {
    TestFilter test("[limits.default]\nflows_per_second = 200\n[[server]]\naddress = '203.0.113.10'\nservices = '" +
                    service + "'");
    const auto make_client_syn = [](uint32_t step) {
      return make_tcp(make_spoofed_address(1'000'000 + step), 1, kTcpSyn);
    };
    int retry_count = 0;
    int answered_count = 0;
    for (uint16_t step = 1; step <= 6000; ++step) {
      test.send_traffic(2000, 1ms, make_spoofed_syn);
      const bool is_counted = step > 2000;
      const PacketSpec syn = make_tcp(kPlayer, step, kTcpSyn);
      if (!test.is_forwarded(syn)) {
        test.get_reason(answer_challenge(test, syn));
        answered_count += test.is_forwarded(syn) && is_counted ? 1 : 0;
      }
      // 50 clients per second are more than the reserve of their rank admits.
      if (step % 20 != 0) continue;
      test.get_reason(make_client_syn(step));
      if (step > 1000) retry_count += test.is_forwarded(make_client_syn(step - 1000)) && is_counted ? 1 : 0;
    }
    EXPECT_EQ(retry_count, 200) << service;
    EXPECT_GT(answered_count, 400) << service;
  }
}

constexpr std::string_view kPortRangeServer = "[[server]]\naddress = '203.0.113.10'\nservices = 'tcp/27000-28000'";

/// The quarter of the budget that quiet ports keep can take the token just before an answered SYN.
constexpr int kRefusedAnswerCountMax = 10;

PacketSpec make_spread_syn(Address source, uint32_t number) {
  PacketSpec syn = make_tcp(source, 1024 + number % 60'000, kTcpSyn);
  syn.destination_port = 27'000 + number * 7 % 1001;
  return syn;
}

/// Returns how many of 200 SYNs of one address are refused after their challenge, during a flood at all ports.
int count_refused_answers(bool has_flooded_port) {
  TestFilter test("[limits.default]\nflows_per_second = 20\n" + std::string(kPortRangeServer));
  int refused_count = 0;
  for (uint32_t step = 1; step <= 63'400; ++step) {
    test.context.now += 1ms;
    test.get_reason(make_spread_syn(make_spoofed_address(step), step));
    if (has_flooded_port) {
      PacketSpec syn = make_tcp(make_spoofed_address(1'000'000 + step), 1, kTcpSyn);
      syn.destination_port = 27'500;
      test.get_reason(syn);
      syn.source = make_spoofed_address(1'000'000 + step - 1000);
      if (step % 500 == 0) test.get_reason(syn);
    }
    if (step % 317 != 0) continue;
    const PacketSpec syn = make_tcp(kPlayer, step, kTcpSyn);
    if (test.is_forwarded(syn)) continue;
    test.get_reason(answer_challenge(test, syn));
    refused_count += test.is_forwarded(syn) ? 0 : 1;
  }
  return refused_count;
}

TEST(Challenge, AnswersAboveTheAllowanceGoBeforeAFloodAtAllPorts) {
  EXPECT_LE(count_refused_answers(false), kRefusedAnswerCountMax);
}

TEST(Challenge, AnswersGoBeforeAFloodAtAllPortsBesideRetriesAtAFloodedPort) {
  EXPECT_LE(count_refused_answers(true), kRefusedAnswerCountMax);
}

TEST(Challenge, AnswersAtOtherPortsKeepOutNoRetryAtAFloodedPort) {
  TestFilter test("[limits.default]\nflows_per_second = 200\n" + std::string(kPortRangeServer));
  int retry_count = 0;
  for (uint32_t step = 1; step <= 6000; ++step) {
    test.send_traffic(2000, 1ms, make_spoofed_syn);
    const PacketSpec syn = make_spread_syn(kPlayer, step);
    if (!test.is_forwarded(syn)) {
      test.get_reason(answer_challenge(test, syn));
      test.get_reason(syn);
    }
    if (step % 20 != 0) continue;
    test.get_reason(make_tcp(make_spoofed_address(1'000'000 + step), 1, kTcpSyn));
    if (step <= 1000) continue;
    const bool is_forwarded = test.is_forwarded(make_tcp(make_spoofed_address(999'000 + step), 1, kTcpSyn));
    retry_count += is_forwarded && step > 2000 ? 1 : 0;
  }
  EXPECT_EQ(retry_count, 200);
}

TEST(Challenge, RefusesAWrongReusedOrOldCookie) {
  TestFilter test("[limits.default]\nflows_per_second = 37");
  flood_with_syns(test);
  const PacketSpec answer = answer_challenge(test, make_tcp(kPlayer, 1, kTcpSyn));
  for (int bit = 0; bit < 32; ++bit) {
    PacketSpec wrong = answer;
    wrong.tcp_sequence ^= 1U << bit;
    EXPECT_NE(test.get_reason(wrong), Reason::kChallengeAnswer);
  }
  PacketSpec reused = answer;
  reused.source_port = 2;
  EXPECT_NE(test.get_reason(reused), Reason::kChallengeAnswer);
  for (uint32_t age = 0; age < 200; ++age) {
    test.table.set_clock({Tick{1000 + age}});
    if (age <= 15 || age >= 32) {
      EXPECT_EQ(test.get_reason(answer) == Reason::kChallengeAnswer, age <= 15) << age;
    }
  }
}

}  // namespace
}  // namespace seawall::filter
