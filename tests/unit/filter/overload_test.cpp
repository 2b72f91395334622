#include <gtest/gtest-spi.h>

#include <functional>
#include <set>

#include "filter/overload/overload_detector.h"
#include "filter/sampling/sampler.h"
#include "packet/parser.h"
#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

constexpr Instant kStart{1h};
constexpr std::array kLevels{OverloadLevel::kModerate, OverloadLevel::kSevere, OverloadLevel::kCritical};

TEST(OverloadDetector, StartsAtABacklogAndEndsSoonAfterIt) {
  OverloadDetector detector;
  EXPECT_EQ(detector.update_level(kStart, 3ms, 100'000), OverloadLevel::kNone);
  EXPECT_EQ(detector.update_level(kStart, 5ms, 1), OverloadLevel::kModerate);
  EXPECT_EQ(detector.update_level(kStart + 1999ms, {}, 1), OverloadLevel::kModerate);
  EXPECT_EQ(detector.update_level(kStart + 2s, 3ms, 1), OverloadLevel::kNone);
}

TEST(OverloadDetector, FollowsTheUtilizationAtAHighRate) {
  OverloadDetector detector;
  Instant now = kStart;
  Duration cpu_time{};
  const auto run_for = [&](Duration duration, int percent, uint64_t packets_per_millisecond) {
    for (const Instant end = now + duration; now < end; now += 1ms, cpu_time += percent * 10us) {
      detector.measure_utilization(now, packets_per_millisecond, [&] { return cpu_time; });
    }
    return detector.update_level(now, {}, 0);
  };
  EXPECT_EQ(run_for(5s, 100, 400), OverloadLevel::kNone);
  EXPECT_EQ(run_for(5s, 80, 5000), OverloadLevel::kNone);
  EXPECT_EQ(run_for(30ms, 90, 5000), OverloadLevel::kModerate);
  EXPECT_EQ(run_for(1s, 60, 5000), OverloadLevel::kModerate);
  EXPECT_EQ(run_for(1100ms, 60, 5000), OverloadLevel::kNone);
  EXPECT_EQ(run_for(5s, 90, 5000), OverloadLevel::kModerate);
  EXPECT_EQ(run_for(200ms, 10, 10), OverloadLevel::kNone);
}

TEST(OverloadDetector, IgnoresTheOldPacketsOfAStallAtALowRate) {
  OverloadDetector detector;
  Instant now = kStart;
  for (int stall = 0; stall < 100; ++stall, now += 1500ms) {
    for (Duration age = 1500ms; age >= 0ms; age -= 2ms, now += 200us) {
      ASSERT_EQ(detector.update_level(now, age, 64), OverloadLevel::kNone);
      ASSERT_EQ(detector.get_expected_wait(), age);
    }
  }
}

TEST(OverloadDetector, ShedsAfterFewPacketsIfTheAgeGrowsWhileTheWorkerReads) {
  for (const auto& [read_size, expected_level] :
       {std::pair{2000, OverloadLevel::kSessionsOnly}, std::pair{64, OverloadLevel::kNone}}) {
    OverloadDetector detector;
    for (int read = 1; read < 5; ++read) {
      ASSERT_EQ(detector.update_level(kStart + read * 10ms, read * 9ms, read_size), OverloadLevel::kNone);
    }
    for (int read = 5; read <= 11; ++read) {
      EXPECT_EQ(detector.update_level(kStart + read * 10ms, read * 9ms, read_size), expected_level);
    }
    EXPECT_EQ(detector.update_level(kStart + 120ms, 108ms, read_size),
              expected_level == OverloadLevel::kNone ? OverloadLevel::kNone : OverloadLevel::kOverflowing);
  }
}

TEST(OverloadDetector, ShedsCostlyPacketsBeforeTheyWaitTenMilliseconds) {
  // The worker reads 320,000 of 400,000 packets per second.
  OverloadDetector detector;
  Duration elapsed{};
  while (detector.update_level(kStart + elapsed, elapsed / 5, 320) == OverloadLevel::kNone) elapsed += 1ms;
  EXPECT_LT(elapsed / 5, 10ms);
}

TEST(OverloadDetector, ExpectsTheWaitOfANewPacketFromTheDrainRatio) {
  // The worker reads 1 ms of arrivals in each period of 10 ms.
  OverloadDetector detector;
  for (int period = 1; period <= 3; ++period) detector.update_level(kStart + period * 10ms, period * 9ms, 3000);
  EXPECT_EQ(detector.get_expected_wait(), 270ms);
  detector.update_level(kStart + 40ms, 20ms, 3000);
  EXPECT_EQ(detector.get_expected_wait(), 20ms);
}

TEST(OverloadDetector, ExpectsNoLongerWaitOfAWorkerThatReadsHalfOfItsPackets) {
  OverloadDetector detector;
  for (int period = 1; period <= 16; ++period) {
    detector.update_level(kStart + period * 10ms, period * 5ms, 10'000);
    EXPECT_EQ(detector.get_expected_wait(), period * 5ms);
  }
}

TEST(OverloadDetector, ExpectsNoLongerWaitAfterOneStallWithinABacklog) {
  OverloadDetector detector;
  Instant now = kStart;
  for (int stall = 0; stall < 2; ++stall, now += 70ms) {
    for (Duration age = 60ms + stall * 30ms; age > 20ms; age -= 2ms, now += 1ms) {
      ASSERT_EQ(detector.update_level(now, age, 1000), OverloadLevel::kNone);
      ASSERT_EQ(detector.get_expected_wait(), age);
    }
  }
}

TEST(OverloadDetector, RaisesTheLevelWithTheAge) {
  OverloadDetector detector;
  EXPECT_EQ(detector.update_level(kStart, 500ms, 150'000), OverloadLevel::kCritical);
  EXPECT_EQ(detector.update_level(kStart, 41ms, 150'000), OverloadLevel::kSessionsOnly);
  EXPECT_EQ(detector.update_level(kStart, 30ms, 1), OverloadLevel::kQuietServicesOnly);
  EXPECT_EQ(detector.update_level(kStart, 20ms, 1), OverloadLevel::kCritical);
  EXPECT_EQ(detector.update_level(kStart, 15ms, 1), OverloadLevel::kSevere);
  EXPECT_EQ(detector.update_level(kStart, 5ms, 1), OverloadLevel::kModerate);
}

TEST(OverloadDetector, IsOverflowingOnlyIfCheapPacketsLetTheBacklogGrowToTheOverflowingAge) {
  const auto find_level = [](Duration initial_age, Duration final_age, Duration packet_time) {
    OverloadDetector detector;
    OverloadLevel level{};
    for (int step = 0; step <= 1000; ++step) {
      const Duration elapsed = step * 1000 * packet_time;
      detector.measure_utilization(kStart + elapsed, 1000, [&] { return elapsed; });
      level = detector.update_level(kStart + elapsed, initial_age + (final_age - initial_age) * step / 1000, 1000);
    }
    return level;
  };
  EXPECT_EQ(find_level(40ms, 99ms, 100ns), OverloadLevel::kSessionsOnly);
  EXPECT_EQ(find_level(40ms, 100ms, 100ns), OverloadLevel::kOverflowing);
  EXPECT_EQ(find_level(150ms, 100ms, 100ns), OverloadLevel::kSessionsOnly) << "it drains the backlog of a stall";
  EXPECT_EQ(find_level(40ms, 100ms, 2500ns), OverloadLevel::kCritical);
}

TEST(OverloadDetector, KeepsServingQuietServicesIfTheKernelTakesMostOfTheTime) {
  for (const auto& [packet_time, expected_level] :
       {std::pair{2500ns, OverloadLevel::kCritical}, std::pair{100ns, OverloadLevel::kSessionsOnly}}) {
    OverloadDetector detector;
    Duration elapsed{};
    for (; elapsed < 1s; elapsed += 1000 * packet_time) {
      detector.measure_utilization(kStart + elapsed, 1000, [&] { return elapsed; });
    }
    EXPECT_EQ(detector.update_level(kStart + elapsed, 50ms, 400'000), expected_level);
  }
}

/// Returns an address of 198.18.0.0/16.
Address make_carpet_server(uint32_t number) { return Address::from_ipv4(0xc612'0000 + number % 20'000); }

PacketSpec make_flood_packet(uint32_t number) { return make_udp(make_spoofed_address(number), 1024); }

PacketSpec make_carpet_packet(uint32_t number) {
  return make_udp(make_spoofed_address(number), 1, make_carpet_server(number));
}

class OverloadTest : public testing::Test, public TestFilter {
 protected:
  OverloadTest()
      : TestFilter(R"([[protected]]
                      prefix = '198.18.0.0/16'
                      services = ['udp/27015']
                      [[protected]]
                      prefix = '2001:db8::/48'
                      services = ['udp/*']
                      [[rule]]
                      action = 'allow'
                      protocol = 'udp'
                      destination_port = 30000)") {
    filter.enable_shedding();
    context.overload_level = OverloadLevel::kModerate;
    flood_udp(2s);
    send_flood(20ms);
  }

  /// Sends 2 million packets per second in full batches. Returns the count of each reason.
  std::map<Reason, int> send_flood(Duration duration,
                                   const std::function<PacketSpec(uint32_t)>& make_packet = make_flood_packet) {
    constexpr int kBatchSize = 250;
    std::array<std::array<uint8_t, 128>, kBatchSize> buffers{};
    std::array<ByteView, kBatchSize> datagrams;
    std::map<Reason, int> counts;
    for (const Instant end = context.now + duration; context.now < end; context.now += kBatchSize * 500ns) {
      for (int index = 0; index < kBatchSize; ++index) {
        datagrams[index] = {buffers[index].data(), write_datagram(make_packet(flood_number_++), {}, buffers[index])};
      }
      for (const Verdict verdict : filter.classify_batch(datagrams, context)) ++counts[verdict.reason];
    }
    return counts;
  }

 private:
  uint32_t flood_number_ = 1'000'000;
};

TEST_F(OverloadTest, ShedsMostOfAFloodAndStillSpendsExactlyTheBudget) {
  auto counts = send_flood(1s);
  EXPECT_NEAR(counts[Reason::kAdmitted], 1000, 2);
  EXPECT_NEAR(counts[Reason::kOverload], 1'928'000, 10'000);
}

TEST_F(OverloadTest, SendsNoChallengeForAShedSyn) {
  const auto make_syn = [](uint32_t number) { return make_tcp(make_spoofed_address(number), 1024, kTcpSyn); };
  send_flood(1s, make_syn);
  auto counts = send_flood(1s, make_syn);
  EXPECT_NEAR(counts[Reason::kChallenged], 70'000, 3);
  EXPECT_NEAR(counts[Reason::kOverload], 1'929'000, 3);
}

TEST_F(OverloadTest, CountsThePacketsAndBytesThatItSheds) {
  const VerdictCounters& counters = filter.get_verdict_counters();
  const uint64_t expected_count = counters.get_packet_count({Reason::kOverload});
  const int shed_count = send_flood(10ms)[Reason::kOverload];
  EXPECT_EQ(counters.get_packet_count({Reason::kOverload}), expected_count + shed_count);
  EXPECT_EQ(counters.get_byte_count({Reason::kOverload}),
            (expected_count + shed_count) * get_ip_packet_size(make_flood_packet(0)));
}

TEST_F(OverloadTest, ShedsMostOfAFloodAtAllServersOrAllPortsOrOfOneFlow) {
  using MakePacket = PacketSpec (*)(uint32_t);
  for (const MakePacket make_packet : std::to_array<MakePacket>({
           [](uint32_t number) {
             return make_udp(make_spoofed_address(number), 1, Address::from_ipv4(kServer.to_ipv4() + number % 240));
           },
           [](uint32_t number) { return make_udp(make_spoofed_address(number), 1, kServer, number); },
           [](uint32_t) { return make_udp(kPlayer, 1, kServer, 80); },
       })) {
    send_traffic(5'000'000, 20ms, make_packet);
    EXPECT_GT(send_traffic(5'000'000, 20ms, make_packet)[Reason::kOverload], 90'000);
  }
}

TEST_F(OverloadTest, ForwardsTheSessionsAndAdmittedFlowsOfTheFloodedServer) {
  add_session(make_udp(kPlayer, 5000));
  state.add_hints(std::array{Hint{make_key(make_udp(kPlayer, 5002)), HintKind::kActiveFlow}}, context.now);
  context.overload_level = OverloadLevel::kNone;
  ASSERT_EQ(get_reason(make_udp(kPlayer, 5001)), Reason::kAdmittedVerified);
  for (int round = 0; round < 28; ++round) {
    context.overload_level = kLevels[round % kLevels.size()];
    context.now += 480ms;
    send_flood(20ms);
    EXPECT_EQ(get_reason(make_udp(kPlayer, 5000)), Reason::kEstablished);
    EXPECT_EQ(get_reason(make_udp(kPlayer, 5001)), Reason::kProvisional);
    EXPECT_EQ(get_reason(make_udp(kPlayer, 5002)), Reason::kActiveFlow);
    EXPECT_TRUE(is_forwarded({.source = kPlayer, .destination = kServer, .fragment_offset = 1480}));
  }
}

TEST_F(OverloadTest, ShedsNoAdmittedFlowAtAPlayersRateWhileItIsModerate) {
  constexpr uint32_t kFlowCount = 20'000;
  const auto make_packet = [](uint32_t number) { return make_udp(make_spoofed_address(number % kFlowCount), 5000); };
  context.now += 20s;  // The entries of the flood expire.
  for (uint32_t number = 0; number < kFlowCount; ++number) {
    state.add_hints(std::array{Hint{make_key(make_packet(number)), HintKind::kProvisionalFlow}}, context.now);
  }
  // A full line of the flow cache may have displaced a few flows.
  EXPECT_LT(send_flood(400ms, make_packet)[Reason::kOverload], 400);
}

TEST_F(OverloadTest, ForwardsAnExpectedReplyDuringAReflectedFlood) {
  const auto make_packet = [](uint32_t number) { return make_udp(make_spoofed_address(number), 53, kServer, number); };
  ASSERT_GT(send_flood(50ms, make_packet)[Reason::kOverload], 85'000);
  for (uint16_t port = 40'000; port < 40'020; ++port) {
    const PacketSpec reply = make_udp(kPlayer, 53, kServer, port);
    state.add_hints(std::array{Hint{make_key(reply), HintKind::kExpectedReply}}, context.now);
    EXPECT_EQ(get_reason(reply), Reason::kExpectedReply);
  }
}

TEST(LoadShedder, CountsEachDeniedPacketOfAReflectedFloodOnceAndForwardsItsSessions) {
  TestFilter test("[[rule]]\nname = 'ntp'\naction = 'deny'\nprotocol = 'udp'\nsource_port = 123");
  test.filter.enable_shedding();
  test.context.overload_level = OverloadLevel::kCritical;
  test.add_session(make_udp(kPlayer, 123));
  auto counts = test.send_traffic(
      100'000, 1s, [](uint32_t number) { return make_udp(make_spoofed_address(number), number % 2 == 0 ? 123 : 124); });
  EXPECT_EQ(counts[Reason::kDenyRule], 50'000);
  EXPECT_GT(counts[Reason::kOverload], 25'000);
  std::map<std::string, uint64_t> match_counts;
  test.filter.get_rule_counters().add_to(match_counts);
  EXPECT_EQ(match_counts["ntp"], 50'000);
  EXPECT_EQ(test.get_reason(make_udp(kPlayer, 123)), Reason::kEstablished);
}

TEST_F(OverloadTest, ShedsMostOfAFloodOfAdmittedFlows) {
  const Address server = parse_address("203.0.113.11");
  const auto make_packet = [&](uint32_t number) { return make_udp(make_spoofed_address(number % 200), 1, server); };
  for (const HintKind kind : {HintKind::kProvisionalFlow, HintKind::kActiveFlow}) {
    for (uint32_t number = 0; number < 200; ++number) {
      state.add_hints(std::array{Hint{make_key(make_packet(number)), kind}}, context.now);
    }
    send_flood(500ms, make_packet);
    EXPECT_GT(send_traffic(10'000'000, 10ms, make_packet)[Reason::kOverload], 85'000);
  }
}

TEST_F(OverloadTest, ShedsNothingAtOtherServersOrServicesBeforeTheLastLevel) {
  uint16_t port = 5000;
  for (const OverloadLevel level :
       {OverloadLevel::kModerate, OverloadLevel::kSevere, OverloadLevel::kQuietServicesOnly}) {
    context.overload_level = level;
    send_flood(20ms);
    for (uint32_t offset = 1; offset < 200; ++offset) {
      EXPECT_EQ(get_reason(make_udp(kPlayer, ++port, Address::from_ipv4(kServer.to_ipv4() + offset))),
                Reason::kAdmitted);
    }
    EXPECT_EQ(get_reason(make_tcp(kPlayer, port, kTcpSyn)), Reason::kAdmitted);
    EXPECT_EQ(get_reason(make_udp(kPlayer, 53, kServer, 40000)), Reason::kReply);
  }
}

TEST_F(OverloadTest, ShedsMoreWhenItIsCriticalAndStillAdmitsEveryJoinElsewhere) {
  context.overload_level = OverloadLevel::kCritical;
  send_flood(200ms, make_carpet_packet);
  int shed_count = 0;
  for (uint32_t offset = 30; offset < 230; ++offset) {
    shed_count += send_flood(1ms, make_carpet_packet)[Reason::kOverload];
    EXPECT_TRUE(is_forwarded(make_udp(kPlayer, 1, Address::from_ipv4(kServer.to_ipv4() + offset))));
  }
  EXPECT_GT(shed_count, 395'000);
}

TEST_F(OverloadTest, ShedsNoJoinAtAnAddressWhoseOtherPortsAreAllFlooded) {
  context.overload_level = OverloadLevel::kCritical;
  const Address server = make_carpet_server(1);
  for (uint16_t port = 5000; port < 5100; ++port) {
    send_flood(2ms, [&](uint32_t number) {
      // Reflection hits the open port too.
      return number % 2 == 0 ? make_udp(make_spoofed_address(number), 1024, server, number % 27'000)
                             : make_udp(make_spoofed_address(number), 123, server);
    });
    EXPECT_NE(get_reason(make_udp(kPlayer, port, server)), Reason::kOverload);
  }
}

TEST_F(OverloadTest, ShedsNoJoinAtAnotherPortOfAFloodedRange) {
  const Address server = parse_address("2001:db8::1");
  const auto make_packet = [&](uint32_t number) { return make_udp({0x2400ULL << 48 | number, 1}, 1024, server); };
  ASSERT_GT(send_flood(50ms, make_packet)[Reason::kOverload], 85'000);
  for (uint16_t port = kGamePort + 1; port < kGamePort + 100; ++port) {
    EXPECT_NE(get_reason(make_udp(parse_address("2600::1"), 5000, server, port)), Reason::kOverload);
  }
}

TEST_F(OverloadTest, ShedsNoJoinAtAPopularServerThatGetsMoreMissesThanEachFloodedOne) {
  context.overload_level = OverloadLevel::kCritical;
  const Address server = parse_address("203.0.113.11");
  add_session(make_udp(kPlayer, 1, server));
  add_session(make_tcp(kPlayer, 1, kTcpAck, server));
  const auto make_packet = [&](uint32_t number) {
    if (number % 1001 < 2)
      return number % 1001 == 0 ? make_udp(kPlayer, 1, server) : make_tcp(kPlayer, 1, kTcpAck, server);
    return make_udp(make_spoofed_address(number), 1, make_carpet_server(number));
  };
  send_flood(200ms, make_packet);
  for (uint16_t port = 5000; port < 5100; ++port) {
    send_flood(5ms, make_packet);
    EXPECT_EQ(get_reason(make_udp(kPlayer, port, server)), Reason::kAdmitted);
    EXPECT_EQ(get_reason(make_tcp(kPlayer, port, kTcpSyn, server)), Reason::kAdmitted);
  }
}

TEST_F(OverloadTest, ShedsNoAllowedPacketAtAServiceThatGetsMoreThanEachFloodedOne) {
  for (uint16_t port = 5000; port < 5300; ++port) {
    context.overload_level = kLevels[port % kLevels.size()];
    send_flood(1ms, make_carpet_packet);
    ASSERT_EQ(get_reason(make_udp(kPlayer, port, kServer, 30'000)), Reason::kAllowRule);
  }
  const auto make_allowed_packet = [](uint32_t number) {
    return make_udp(make_spoofed_address(number), 1, kServer, 30'000);
  };
  context.overload_level = OverloadLevel::kCritical;
  EXPECT_GT(send_flood(50ms, make_allowed_packet)[Reason::kOverload], 85'000);
}

TEST_F(OverloadTest, ShedsNoneOfAnAllowedFloodBeforeItIsCritical) {
  const auto make_packet = [](uint32_t number) { return make_udp(make_spoofed_address(number), 1, kServer, 30'000); };
  for (const OverloadLevel level : {OverloadLevel::kModerate, OverloadLevel::kSevere}) {
    context.overload_level = level;
    EXPECT_EQ(send_flood(50ms, make_packet)[Reason::kAllowRule], 100'000);
  }
}

TEST_F(OverloadTest, ShedsNoPacketOfAnAllowedSourceAtAFloodedService) {
  push_rules(R"([[rule]]
                action = 'deny'
                source = '99.0.0.0/8'
                [[rule]]
                action = 'allow'
                source = '98.0.0.1'
                [[rule]]
                action = 'allow'
                protocol = 'udp'
                destination_port = 30000)");
  const Address allowed = parse_address("98.0.0.1");
  // It comes from unlisted and from denied sources, and has allowed packets and packets without ports.
  const auto make_packet = [](uint32_t number) {
    const Address source = number % 4 == 0 ? Address::from_ipv4(99U << 24 | number) : make_spoofed_address(number);
    PacketSpec spec = make_udp(source, 1024, kServer, number % 4 == 1 ? 30'000 : kGamePort);
    if (number % 4 == 2) spec.fragment_offset = 1480;
    return spec;
  };
  PacketSpec first_fragment = make_udp(allowed, 5000);
  first_fragment.has_more_fragments = true;
  for (const OverloadLevel level :
       {OverloadLevel::kModerate, OverloadLevel::kCritical, OverloadLevel::kQuietServicesOnly,
        OverloadLevel::kSessionsOnly, OverloadLevel::kOverflowing}) {
    context.overload_level = level;
    for (uint16_t port = 5000; port < 5050; ++port) {
      send_flood(1ms, make_packet);
      ASSERT_EQ(get_reason(make_udp(allowed, port)), Reason::kAllowRule);
      ASSERT_EQ(get_reason({.source = allowed, .destination = kServer, .protocol = 47}), Reason::kAllowRule);
      ASSERT_EQ(get_reason(first_fragment), Reason::kAllowRule);
      ASSERT_TRUE(is_forwarded({.source = allowed, .destination = kServer, .fragment_offset = 1480}));
    }
  }
  EXPECT_GT(send_flood(50ms, make_packet)[Reason::kOverload], 85'000);
}

TEST_F(OverloadTest, ShedsNoPacketThatARuleAllowsForItsDestination) {
  push_rules("[[rule]]\naction = 'allow'\ndestination = '203.0.113.10'\nprotocol = 'udp'\ndestination_port = 22");
  context.overload_level = OverloadLevel::kSessionsOnly;
  for (uint16_t port = 5000; port < 5050; ++port) {
    EXPECT_GT(send_flood(1ms)[Reason::kOverload], 1900);
    ASSERT_EQ(get_reason(make_udp(kPlayer, port, kServer, 22)), Reason::kAllowRule);
  }
}

TEST_F(OverloadTest, ShedsAFloodThatOnlyResemblesAllowedPackets) {
  const Bytes allowed_payload{0xff, 0xff, 'i'};
  const Bytes other_payload{0xff, 0xff, 'T'};
  const Bytes long_payload(40, 'x');
  const auto make_packet = [](const Bytes& payload) {
    PacketSpec spec = make_udp(kPlayer, 5000);
    spec.payload = payload;
    return spec;
  };
  const PacketSpec gre{.source = kPlayer, .destination = kServer, .protocol = 47};
  const PacketSpec esp{.source = kPlayer, .destination = kServer, .protocol = 50};
  PacketSpec first_fragment = make_packet(long_payload);
  first_fragment.has_more_fragments = true;
  for (const auto& [condition, allowed, flood] : std::to_array<std::tuple<std::string, PacketSpec, PacketSpec>>({
           {"protocol = 'gre'", gre, esp},
           {"protocol = 'gre'", gre, first_fragment},
           {"protocol = 'udp'\nlength = '60-100'", make_packet(long_payload), make_packet(other_payload)},
           {"protocol = 'udp'\npayload = 'ff ff 69'", make_packet(allowed_payload), make_packet(other_payload)},
       })) {
    SCOPED_TRACE(condition);
    push_rules("[[rule]]\naction = 'allow'\n" + condition);
    const auto make_flood = [&flood](uint32_t number) {
      PacketSpec spec = flood;
      spec.source = make_spoofed_address(number);
      return spec;
    };
    for (const OverloadLevel level : kLevels) {
      context.overload_level = level;
      EXPECT_GT(send_flood(50ms, make_flood)[Reason::kOverload], 85'000);
      for (int count = 0; count < 10; ++count) EXPECT_EQ(get_reason(allowed), Reason::kAllowRule);
    }
  }
}

TEST_F(OverloadTest, ShedsNoLaterFragmentOfAnAllowedSourceBeforeItsFirstOne) {
  push_rules("[[rule]]\naction = 'allow'\nsource = '98.0.0.1'");
  const auto make_fragment = [](const Address& source) {
    return PacketSpec{.source = source, .destination = kServer, .fragment_offset = 1480};
  };
  int shed_count = 0;
  for (int count = 0; count < 20; ++count) {
    send_flood(2ms, [&](uint32_t number) { return make_fragment(make_spoofed_address(number)); });
    shed_count += get_reason(make_fragment(parse_address("98.0.0.1"))) == Reason::kOverload ? 1 : 0;
  }
  EXPECT_EQ(shed_count, 0);
}

TEST_F(OverloadTest, AdmitsUnknownClientsOfTheFloodedServiceByTheirRetries) {
  std::set<uint32_t> admitted_clients;
  for (int attempt = 0; attempt < 6; ++attempt) {
    for (uint32_t client = 0; client < 100; ++client) {
      send_flood(3ms);
      if (is_forwarded(make_udp(Address::from_ipv4(kPlayer.to_ipv4() + client), 5000))) admitted_clients.insert(client);
    }
  }
  EXPECT_GE(admitted_clients.size(), 95);
}

TEST_F(OverloadTest, AdmitsTheSynAfterAChallengeAnswerThatPrecededTheOverload) {
  const auto make_syn = [](uint32_t number) { return make_tcp(make_spoofed_address(number), 1, kTcpSyn); };
  context.overload_level = OverloadLevel::kNone;
  send_flood(20ms, make_syn);
  std::vector<PacketSpec> syns;
  for (uint32_t client = 0; client < 20; ++client) {
    const PacketSpec& syn = syns.emplace_back(make_tcp(Address::from_ipv4(kPlayer.to_ipv4() + client), 5000, kTcpSyn));
    if (client % 2 == 0) {  // It answered at another filter.
      state.add_hints(std::array{Hint{make_key(syn), HintKind::kChallengeAnswer}}, context.now);
      continue;
    }
    Bytes datagram = build_datagram(syn);
    ASSERT_EQ(filter.classify_batch(std::array{ByteView(datagram)}, context)[0].reason, Reason::kChallenged);
    Packet challenge{};
    ASSERT_EQ(parse_datagram(filter.rewrite_as_challenge(datagram), challenge), ParseResult::kOk);
    PacketSpec reset = syn;
    reset.tcp_flags = kTcpRst;
    reset.tcp_sequence = challenge.get_tcp_acknowledgement();
    ASSERT_EQ(get_reason(reset), Reason::kChallengeAnswer);
  }
  context.overload_level = OverloadLevel::kModerate;
  send_flood(50ms, make_syn);
  for (const PacketSpec& syn : syns) EXPECT_EQ(get_reason(syn), Reason::kAdmittedVerified);
}

TEST_F(OverloadTest, AdmitsASynFromAnotherPortAfterAChallengeAnswer) {
  send_flood(50ms, [](uint32_t number) { return make_tcp(make_spoofed_address(number), 1, kTcpSyn); });
  for (uint32_t client = 0; client < 20; ++client) {
    const Address address = Address::from_ipv4(kPlayer.to_ipv4() + client);
    state.add_hints(std::array{Hint{make_key(make_tcp(address, 5000, kTcpRst)), HintKind::kChallengeAnswer}},
                    context.now);
    EXPECT_EQ(get_reason(make_tcp(address, 5001, kTcpSyn)), Reason::kAdmittedVerified);
  }
}

TEST_F(OverloadTest, ForwardsEveryFormOfASessionsPackets) {
  context.overload_level = OverloadLevel::kCritical;
  const Address ipv6_server = parse_address("2001:db8::1");
  for (const PacketSpec& player : {make_udp(kPlayer, 5000), make_udp(kPlayer, 123), make_tcp(kPlayer, 5000, kTcpSyn),
                                   make_udp(parse_address("2600::1"), 5000, ipv6_server)}) {
    add_session(player);
    auto counts = send_flood(20ms, [&](uint32_t number) {
      PacketSpec spec = player;
      if (number % 10 != 0) spec.source.low += 1 + number % 1'000'000;
      return spec;
    });
    EXPECT_EQ(counts[Reason::kEstablished], 4000);
    EXPECT_GT(counts[Reason::kOverload], 30'000);
    Bytes tagged = build_datagram(player);
    tagged.insert(tagged.begin() + kDatagramIpOffset - 2, {0x81, 0, 0, 1});
    EXPECT_EQ(classify_datagram(tagged).reason, Reason::kEstablished);
  }
}

TEST_F(OverloadTest, ShedsAFloodOfFragmentsButNotThoseOfASession) {
  add_session(make_udp(kPlayer, 5000));
  const auto make_fragment = [](uint32_t number) {
    return PacketSpec{.source = make_spoofed_address(number), .destination = kServer, .fragment_offset = 1480};
  };
  EXPECT_GT(send_flood(50ms, make_fragment)[Reason::kOverload], 85'000);
  for (int count = 0; count < 20; ++count) {
    EXPECT_TRUE(is_forwarded({.source = kPlayer, .destination = kServer, .fragment_offset = 1480}));
  }
}

TEST_F(OverloadTest, ShedsPacketsWithoutPortsOnlyWhileTheirAddressIsFloodedAndEnforced) {
  const auto make_packet = [](uint32_t number, const Address& server = kServer) {
    constexpr uint8_t kProtocolGre = 47;
    return PacketSpec{.source = make_spoofed_address(number), .destination = server, .protocol = kProtocolGre};
  };
  const auto expect_no_shedding = [&](const Address& server) {
    for (uint32_t number = 0; number < 4; ++number) {
      EXPECT_EQ(get_reason(make_packet(number, server)), Reason::kOtherProtocol);
    }
  };
  EXPECT_GT(send_flood(200ms, make_packet)[Reason::kOverload], 370'000);
  expect_no_shedding(make_carpet_server(1));
  EXPECT_EQ(classify_datagram(Bytes(5)).reason, Reason::kMalformed);

  for (int step = 0; step < 70; ++step, context.now += 100ms) {
    send_flood(1ms, [&](uint32_t number) { return make_packet(number, make_carpet_server(1)); });
  }
  expect_no_shedding(kServer);

  EXPECT_GT(send_flood(200ms, make_packet)[Reason::kOverload], 370'000);
  push_rules("mode = 'observe'");
  EXPECT_EQ(send_flood(10ms, make_packet)[Reason::kOverload], 0);
}

TEST_F(OverloadTest, ForwardsOnlySessionsAtTheLastLevel) {
  context.overload_level = OverloadLevel::kSessionsOnly;
  add_session(make_udp(kPlayer, 5000));
  EXPECT_EQ(get_reason(make_udp(kPlayer, 5000)), Reason::kEstablished);
  EXPECT_TRUE(is_forwarded({.source = kPlayer, .destination = kServer, .fragment_offset = 1480}));
  EXPECT_EQ(get_reason(make_tcp(kPlayer, 5000, kTcpSyn)), Reason::kOverload);
}

TEST(LoadShedder, LastLevelAdmitsAJoinAtAnUnfloodedServer) {
  TestFilter test;
  test.filter.enable_shedding();
  test.context.overload_level = OverloadLevel::kSessionsOnly;
  test.flood_udp(100ms);
  EXPECT_TRUE(test.is_forwarded(make_udp(kPlayer, 5000, parse_address("203.0.113.11"))));
}

TEST_F(OverloadTest, AdmitsJoinsAtUnfloodedServersWhileTheQueueOverflows) {
  for (const uint32_t server_count : {10, 500}) {
    const auto make_packet = [&](uint32_t number) {
      return make_udp(make_spoofed_address(number), 1, make_carpet_server(number % server_count));
    };
    context.overload_level = OverloadLevel::kSessionsOnly;
    send_flood(50ms, make_packet);
    context.overload_level = OverloadLevel::kOverflowing;
    // For one second, in which the flood's counts decay.
    for (uint32_t number = 1000; number < 1250; ++number) {
      send_flood(4ms, make_packet);
      ASSERT_TRUE(is_forwarded(make_udp(kPlayer, server_count, make_carpet_server(number)))) << number;
    }
  }
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST_F(OverloadTest, AdmitsJoinsBesideAWideFloodWhileTheQueueOverflows) {
  context.overload_level = OverloadLevel::kOverflowing;
  int shed_count = 0;
  for (uint16_t port = 5000; port < 5020; ++port) {
    send_flood(2ms, make_carpet_packet);
    shed_count += is_forwarded(make_udp(kPlayer, port, parse_address("203.0.113.11"))) ? 0 : 1;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(shed_count, 0), "shed_count");
}

TEST(AddressMissCounters, HasAFloodUntilTheLastKindOfAnAddressIsQuiet) {
  using Kind = AddressMissCounters::Kind;
  AddressMissCounters counters;
  counters.begin_batch(kStart);
  for (const Kind kind : {Kind::kFirstPacket, Kind::kLaterTcpSegment, Kind::kLowSourcePort}) {
    counters.mark_flooded(AddressMissCounters::get_index(1, kind));
    counters.mark_flooded(AddressMissCounters::get_index(2, kind));
    EXPECT_TRUE(counters.has_any_flood(1));
    counters.cancel_misses(AddressMissCounters::get_index(1, kind), AddressMissCounters::kCountMax);
    EXPECT_FALSE(counters.has_any_flood(1));
  }
  counters.cancel_misses(AddressMissCounters::get_index(2, Kind::kFirstPacket), AddressMissCounters::kCountMax);
  counters.begin_batch(kStart + 500ms);
  EXPECT_TRUE(counters.has_any_flood(2));
  counters.begin_batch(kStart + 750ms);
  EXPECT_FALSE(counters.has_any_flood(2));
}

TEST_F(OverloadTest, ClassifiesLittleOfAWideFloodWhileTheQueueOverflows) {
  context.overload_level = OverloadLevel::kOverflowing;
  add_session(make_udp(kPlayer, 5000));
  EXPECT_EQ(get_reason(make_udp(kPlayer, 5000)), Reason::kEstablished);
  EXPECT_TRUE(is_forwarded({.source = kPlayer, .destination = kServer, .fragment_offset = 1480}));
  send_flood(5ms, make_carpet_packet);  // Spends the burst.
  // 10,000 packets per second, and one batch.
  EXPECT_GE(send_flood(200ms, make_carpet_packet)[Reason::kOverload], 400'000 - 2000 - 250);
}

TEST_F(OverloadTest, LastLevelAdmitsTheJoinsOfAPopularServer) {
  context.overload_level = OverloadLevel::kSessionsOnly;
  const Address server = make_carpet_server(7);
  add_session(make_udp(kPlayer, 5000, server));
  // The server gets 20,000 packets of a session and 200 joins per second.
  for (uint32_t number = 0; number < 100; ++number) {
    send_flood(5ms, [&](uint32_t packet_number) {
      return packet_number % 100 == 0 ? make_udp(kPlayer, 5000, server) : make_flood_packet(packet_number);
    });
    ASSERT_NE(get_reason(make_udp(make_spoofed_address(number), 5000, server)), Reason::kOverload) << number;
  }
}

TEST_F(OverloadTest, LastLevelAdmitsJoinsBesideAWideFloodAndBoundsItsWork) {
  const auto make_packet = [](uint32_t number) {
    return make_udp(make_spoofed_address(number), 1, make_carpet_server(number % 5000));
  };
  context.overload_level = OverloadLevel::kSessionsOnly;
  EXPECT_GT(send_flood(500ms, make_packet)[Reason::kOverload], 950'000);
  for (uint32_t number = 5000; number < 5050; ++number) {
    EXPECT_GT(send_flood(10ms, make_packet)[Reason::kOverload], 19'000);
    EXPECT_TRUE(is_forwarded(make_udp(kPlayer, 5000, make_carpet_server(number)))) << number;
  }
}

TEST_F(OverloadTest, LastLevelAdmitsJoinsAtTheTargetsOfAWideReflection) {
  const auto make_reflected_packet = [](uint32_t number) {
    return make_udp(make_spoofed_address(number), 123, make_carpet_server(number));
  };
  context.overload_level = OverloadLevel::kSessionsOnly;
  send_flood(500ms, make_reflected_packet);
  for (uint32_t number = 0; number < 50; ++number) {
    EXPECT_GT(send_flood(10ms, make_reflected_packet)[Reason::kOverload], 18'000);
    EXPECT_TRUE(is_forwarded(make_udp(kPlayer, 5000, make_carpet_server(number)))) << number;
  }
}

TEST_F(OverloadTest, LastLevelCompletesAHandshakeDuringASynFlood) {
  ASSERT_EQ(get_reason(make_tcp(kPlayer, 5000, kTcpSyn)), Reason::kAdmitted);
  context.overload_level = OverloadLevel::kSessionsOnly;
  const auto make_syn = [](uint32_t number) { return make_tcp(make_spoofed_address(number), 1024, kTcpSyn); };
  EXPECT_GT(send_flood(50ms, make_syn)[Reason::kOverload], 99'000);
  EXPECT_TRUE(is_forwarded(make_tcp(kPlayer, 5000, kTcpAck)));
}

TEST_F(OverloadTest, RemembersAWideFloodDuringTheLastLevel) {
  send_flood(200ms, make_carpet_packet);
  context.overload_level = OverloadLevel::kSessionsOnly;
  send_traffic(1000, 5s, make_carpet_packet);
  context.overload_level = OverloadLevel::kModerate;
  EXPECT_GT(send_flood(50ms, make_carpet_packet)[Reason::kOverload], 80'000);
}

TEST_F(OverloadTest, SamplesExactlyTheShedPacketsOfABatch) {
  add_session(make_udp(kPlayer, 5000));
  std::vector<Bytes> datagrams{build_datagram(make_udp(kPlayer, 5000)), build_datagram(make_flood_packet(0))};
  for (uint16_t port = 5001; port < 5050; ++port) datagrams.push_back(build_datagram(make_udp(kPlayer, port)));
  const std::vector<ByteView> views(datagrams.begin(), datagrams.end());
  context.overload_level = OverloadLevel::kSessionsOnly;
  const std::span<const Verdict> verdicts = filter.classify_batch(views, context);
  ASSERT_EQ(std::ranges::count(verdicts, Verdict{Reason::kOverload}), views.size() - 1);
  Sampler sampler({.prefix = Prefix{kPlayer, 32}, .is_drops_only = true}, context.now);
  sampler.sample_batch(filter, views, verdicts, context, 0);
  const std::vector<Sample> samples = decode_samples(sampler.take_samples());
  EXPECT_EQ(samples.size(), 49);
  for (const Sample& sample : samples) EXPECT_EQ(sample.verdict.reason, "overload");
}

TEST_F(OverloadTest, AdmitsASynDuringAnAckFlood) {
  auto counts = send_flood(25ms, [](uint32_t number) { return make_tcp(make_spoofed_address(number), 1, kTcpAck); });
  ASSERT_GT(counts[Reason::kOverload], 40'000);
  for (uint16_t port = 1; port < 100; ++port)
    EXPECT_EQ(get_reason(make_tcp(kPlayer, port, kTcpSyn)), Reason::kAdmitted);
}

TEST_F(OverloadTest, StopsSheddingWhenTheOverloadEnds) {
  context.overload_level = OverloadLevel::kNone;
  EXPECT_EQ(send_flood(20ms)[Reason::kOverload], 0);
}

TEST_F(OverloadTest, StopsSheddingWhenTheFloodEndsAlthoughSessionsOverloadTheWorker) {
  add_session(make_udp(kPlayer, 5000));
  const auto make_packet = [](uint32_t number) {
    return make_udp(number % 100 == 0 ? make_spoofed_address(number) : kPlayer, 5000);
  };
  send_traffic(5'000'000, 10ms, make_packet);
  EXPECT_EQ(send_traffic(5'000'000, 20ms, make_packet)[Reason::kOverload], 0);
}

TEST_F(OverloadTest, ShedsAFloodBelowHalfOfThePacketsOnlyWhenItIsCritical) {
  add_session(make_udp(kPlayer, 1024));
  const auto make_packet = [](uint32_t number) {
    return number % 3 == 0 ? make_flood_packet(number) : make_udp(kPlayer, 1024);
  };
  send_flood(50ms, make_packet);
  EXPECT_EQ(send_flood(50ms, make_packet)[Reason::kOverload], 0);
  context.overload_level = OverloadLevel::kCritical;
  send_flood(100ms, make_packet);
  EXPECT_GT(send_flood(50ms, make_packet)[Reason::kOverload], 30'000);
}

TEST_F(OverloadTest, ForgetsTheTargetsOfAnEarlierOverload) {
  context.now += 1s;
  EXPECT_EQ(flood_udp(5ms)[Reason::kAdmitted], 250);
}

TEST_F(OverloadTest, AdmitsAKnownPlayerOfTheFloodedServiceWhoKeepsSending) {
  add_session(make_udp(kPlayer, 5000));
  const auto make_packet = [](uint32_t number) {
    return make_udp(number % 500 == 0 ? kPlayer : make_spoofed_address(number), 5001);
  };
  EXPECT_EQ(send_flood(100ms, make_packet)[Reason::kAdmittedVerified], 1);
}

TEST_F(OverloadTest, ForwardsEverythingAfterAPushOfObserveMode) {
  for (const char* rules : {"mode = 'observe'", "[modes]\n'203.0.113.10' = 'observe'"}) {
    push_rules(rules);
    for (uint32_t number = 0; number < 5000; ++number)
      ASSERT_TRUE(is_forwarded(make_udp(make_spoofed_address(number), 2)));
  }
  EXPECT_FALSE(is_forwarded(make_udp(kPlayer, 1, parse_address("203.0.113.11"), 80)));
}

}  // namespace
}  // namespace seawall::filter
