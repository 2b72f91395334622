
#include <gtest/gtest-spi.h>

#include <random>

#include "tracker_fixture.h"

namespace seawall::tracker {
namespace {

const SessionKey kKey{kRemote, kServer, kRemotePort, kServerPort};
const SessionKey kTcpKey{kRemote, kServer, 40000, kServerPort, Transport::kTcp};

SessionKey make_key(uint32_t index, const Address& server = kServer) {
  return {Address::from_ipv4(0x0a00'0000 + index), server, kRemotePort, kServerPort};
}

TEST(Confirmer, CountsARepeatedPacketOnlyAfterOneSecondWithoutAStall) {
  TestTracker tracker;
  tracker.mirror_udp(kKey, false, "01");
  tracker.mirror_udp(kKey, true, "02");
  for (int count = 0; count < 950; ++count) {
    tracker.now += 1ms;
    tracker.mirror_udp(kKey, false, "01");
  }
  tracker.now += 50ms;
  tracker.is_late = true;
  tracker.mirror_udp(kKey, false, "01");
  EXPECT_EQ(tracker.get_level(kKey), ProofLevel::kNone);
  tracker.is_late = false;
  tracker.mirror_udp(kKey, false, "01");
  EXPECT_EQ(tracker.get_level(kKey), ProofLevel::kWeak);
}

TEST(Confirmer, ResubmitsARefusedFlowWithinASecondAndMaturesItAfterTen) {
  TestTracker tracker;
  tracker.establishes = false;
  const Instant start = tracker.now;
  for (; tracker.now < start + 12s; tracker.now += 20ms) {
    tracker.mirror_exchange(kKey);
    if (tracker.now < start + 9800ms) {
      ASSERT_EQ(tracker.confirmations.back().level, ProofLevel::kWeak);
    }
  }
  EXPECT_NEAR(static_cast<double>(tracker.confirmations.size()), 16, 1);
  EXPECT_EQ(tracker.confirmations.back().level, ProofLevel::kMature);
}

TEST(Confirmer, DoesNotMatureAFlowAcrossSilenceOrOneWayTraffic) {
  for (const bool remote_keeps_sending : {false, true}) {
    TestTracker tracker;
    tracker.establishes = false;
    tracker.mirror_exchange(kKey);
    for (int second = 0; second < 11; ++second) {
      tracker.now += 1s;
      if (remote_keeps_sending) tracker.mirror_udp(kKey, false, "04");
    }
    tracker.mirror_exchange(kKey);
    ASSERT_EQ(tracker.confirmations.size(), 2);
    EXPECT_EQ(tracker.confirmations.back().level, ProofLevel::kWeak) << remote_keeps_sending;
  }
}

TEST(Confirmer, GivesNoSessionToALookupWithTwoQueriesOnOneSocket) {
  for (const char* mode : {"enforce", "observe"}) {
    TestTracker tracker(make_spec("generic", mode));
    const SessionKey key{kRemote, kServer, 53, 40000, Transport::kUdp};
    for (const bool is_outbound : {true, false}) {
      tracker.mirror_udp(key, is_outbound, "01");
      tracker.mirror_udp(key, is_outbound, "02");
      tracker.now += 30ms;
    }
    EXPECT_TRUE(tracker.confirmations.empty()) << mode;
  }
}

TEST(Confirmer, GivesAClientAtAReflectorPortASessionAfterAShortHandshake) {
  TestTracker tracker;
  const SessionKey key{kRemote, kServer, 11211, kServerPort, Transport::kUdp};
  for (const char* payload : {"01", "02", "03", "04"}) {
    for (const bool is_outbound : {false, true}) tracker.mirror_udp(key, is_outbound, payload);
    tracker.now += 50ms;
  }
  EXPECT_EQ(tracker.get_level(key), ProofLevel::kWeak);
}

TEST(Confirmer, GivesAClientAtAReflectorPortASessionAfterOneSecond) {
  for (const Duration interval : {20ms, 1000ms, 25'000ms}) {
    TestTracker tracker;
    const SessionKey key{kRemote, kServer, 11211, kServerPort, Transport::kUdp};
    for (const Instant end = tracker.now + 1020ms + interval; tracker.now < end; tracker.now += interval) {
      tracker.mirror_exchange(key);
    }
    EXPECT_EQ(tracker.get_level(key), ProofLevel::kWeak) << interval.count();
  }
}

TEST(Confirmer, LookupsThatReuseAPortGetNoSession) {
  TestTracker tracker;
  const SessionKey key{kRemote, kServer, 53, 40000, Transport::kUdp};
  for (const char* payload : {"01", "02"}) {
    for (const bool is_outbound : {true, false}) tracker.mirror_udp(key, is_outbound, payload);
    tracker.now += 60s;
  }
  EXPECT_TRUE(tracker.confirmations.empty());
}

TEST(Confirmer, GivesAFlowWithADnsServerASessionAtItsThirdRemotePacket) {
  TestTracker tracker;
  const SessionKey key{kRemote, kServer, 53, 26900, Transport::kUdp};
  for (const char* payload : {"01", "02", "02", "03"}) {  // One is a duplicate.
    EXPECT_EQ(tracker.get_level(key), ProofLevel::kNone);
    for (const bool is_outbound : {true, false}) tracker.mirror_udp(key, is_outbound, payload);
  }
  EXPECT_EQ(tracker.get_level(key), ProofLevel::kWeak);
}

TEST(Confirmer, NeedsNewEvidenceAfterAConfirmation) {
  TestTracker tracker;
  tracker.establishes = false;
  tracker.mirror_exchange(kKey);
  tracker.mirror_exchange(kKey);
  tracker.now += 2s;
  tracker.mirror_udp(kKey, false, "04");
  tracker.mirror_udp(kKey, true, "05");
  EXPECT_EQ(tracker.confirmations.size(), 1);
}

TEST(Confirmer, RemembersAnEchoWhileItsRefusedFlowRuns) {
  TestTracker tracker(make_spec("ddnet"));
  tracker.establishes = false;
  tracker.mirror_udp(kKey, false, "10 0000 01 'TKEN'");
  tracker.mirror_udp(kKey, true, "10 0000 02 'TKEN' a1a2a3a4");
  tracker.mirror_udp(kKey, false, "10 0000 03 a1a2a3a4");
  for (int step = 0; step < 100; ++step) {
    tracker.now += 2s;
    tracker.mirror_exchange(kKey);
  }
  ASSERT_EQ(tracker.confirmations.size(), 101);
  EXPECT_EQ(tracker.confirmations.back().level, ProofLevel::kStrong);
  tracker.now += 7s;
  tracker.mirror_exchange(kKey);
  EXPECT_EQ(tracker.confirmations.size(), 101);
}

TEST(Confirmer, UpgradesAWeakSessionAndSummarizesOnlyItsTokens) {
  TestTracker tracker(make_spec("ddnet"));
  tracker.add_session(kKey, ProofLevel::kWeak);
  tracker.mirror_exchange(kKey);
  EXPECT_EQ(tracker.counters[Counter::kSummariesCreated], 0);
  tracker.mirror_udp(kKey, true, "10 0000 02 'TKEN' a1a2a3a4");
  tracker.mirror_udp(kKey, false, "10 0000 03 a1a2a3a4");
  EXPECT_EQ(tracker.get_level(kKey), ProofLevel::kStrong);
}

TEST(Confirmer, AdoptsByModeAndByTheAddressHistory) {
  struct Case {
    const char* mode;
    ProofLevel earlier_level;  ///< Of another session between the two addresses.
    ProofLevel expected_level;
  };
  for (const Case& test_case :
       {Case{"enforce", ProofLevel::kNone, ProofLevel::kNone}, Case{"enforce", ProofLevel::kMature, ProofLevel::kNone},
        Case{"enforce", ProofLevel::kStrong, ProofLevel::kWeak},
        Case{"observe", ProofLevel::kNone, ProofLevel::kMature},
        Case{"bypass", ProofLevel::kStrong, ProofLevel::kNone}}) {
    TestTracker tracker(make_spec("source", test_case.mode));
    if (test_case.earlier_level != ProofLevel::kNone) {
      tracker.add_session({kRemote, kServer, 1, kServerPort}, test_case.earlier_level);
    }
    tracker.mirror_exchange(kKey);
    EXPECT_EQ(tracker.get_level(kKey), test_case.expected_level) << test_case.mode;
    for (const Confirmation& confirmation : tracker.confirmations) {
      EXPECT_EQ(confirmation.is_adopted, test_case.expected_level == ProofLevel::kMature);
    }
  }
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST(Confirmer, KeepsABlindFloodWithinTheWeakQuotasInObserveMode) {
  TestTracker tracker(make_spec("generic", "observe"));
  for (uint32_t index = 0; index < 100; ++index) tracker.mirror_exchange(make_key(index));
  ASSERT_EQ(tracker.confirmations.size(), 100);
  const auto exempt_count = std::ranges::count(tracker.confirmations, true, &Confirmation::is_adopted);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(exempt_count, 0), "exempt_count");
}

TEST(Confirmer, ConfirmsARunningTcpFlowWithinTheQuotasInEveryMode) {
  for (const std::string_view mode : {"observe", "enforce"}) {
    TestTracker tracker(make_spec("generic", mode));
    for (const bool is_outbound : {true, false}) {
      PacketSpec segment = make_packet(kTcpKey, is_outbound);
      segment.tcp_flags = kTcpAck;
      tracker.mirror_packet(segment);
    }
    EXPECT_EQ(tracker.confirmations.at(0).level, ProofLevel::kStrong) << mode;
    EXPECT_FALSE(tracker.confirmations.at(0).is_adopted) << mode;
  }
}

void mirror_round_trip(TestTracker& tracker, uint8_t server_flags) {
  for (const bool is_outbound : {true, false}) {
    PacketSpec segment = make_packet(kTcpKey, is_outbound);
    segment.tcp_flags = is_outbound ? server_flags : kTcpAck;
    segment.tcp_sequence = (segment.tcp_flags & kTcpSyn) != 0 ? 0 : 1;
    segment.tcp_acknowledgement = 1;
    tracker.mirror_packet(segment);
  }
}

TEST(Confirmer, NeverAdoptsARefusedTcpFlowWhoseHandshakeItSaw) {
  TestTracker tracker(make_spec("generic", "observe"));
  tracker.establishes = false;
  mirror_round_trip(tracker, kTcpSyn | kTcpAck);
  for (const Duration idle_time : {1s, 1s, 30s, 30s}) {
    tracker.now += idle_time;
    mirror_round_trip(tracker, kTcpAck);
  }
  EXPECT_EQ(tracker.confirmations.size(), 5);
  EXPECT_EQ(std::ranges::count(tracker.confirmations, true, &Confirmation::is_adopted), 0);
}

TEST(Confirmer, KeepsARefusedTcpFlowWithinTheQuotasAfterALongSilence) {
  TestTracker tracker(make_spec("generic", "observe"));
  tracker.establishes = false;
  mirror_round_trip(tracker, kTcpSyn | kTcpAck);
  tracker.now += 200s;
  mirror_round_trip(tracker, kTcpAck);
  ASSERT_EQ(tracker.confirmations.size(), 2);
  EXPECT_FALSE(tracker.confirmations.back().is_adopted);
}

TEST(Confirmer, KeepsARefusedTcpFlowWithinTheQuotasAfterAnEviction) {
  constexpr uint32_t kCacheCapacity = 16;
  TestTracker tracker(make_spec("generic", "observe"), {kCacheCapacity, 200'000});
  tracker.establishes = false;
  mirror_round_trip(tracker, kTcpSyn | kTcpAck);
  tracker.now += 10s;
  for (uint32_t index = 0; index < kCacheCapacity; ++index) tracker.mirror_exchange(make_key(index));
  mirror_round_trip(tracker, kTcpAck);
  ASSERT_EQ(tracker.confirmations.back().key, kTcpKey);
  EXPECT_FALSE(tracker.confirmations.back().is_adopted);
}

TEST(Confirmer, DiscardsUnconfirmedEvidenceAfterItsLifetime) {
  for (const auto& [idle_time, expected_level] : {std::pair{149s, ProofLevel::kWeak}, {151s, ProofLevel::kNone}}) {
    TestTracker tracker;
    tracker.mirror_udp(kKey, false, "01");
    tracker.mirror_udp(kKey, true, "02");
    tracker.now += idle_time;
    tracker.mirror_udp(kKey, false, "03");
    EXPECT_EQ(tracker.get_level(kKey), expected_level) << idle_time.count();
  }
}

TEST(Confirmer, TakesCopiesOfDifferentLengthsForOnePacket) {
  TestTracker tracker;
  Bytes payload(512, 7);
  const Bytes datagram = build_datagram(make_packet(kKey, false, payload));
  tracker.mirror_udp(kKey, true, "02");
  for (const size_t size : {datagram.size(), size_t{256}, size_t{120}}) {
    tracker.mirror_datagrams(std::array{ByteView(datagram).first(size)});
  }
  EXPECT_EQ(tracker.get_level(kKey), ProofLevel::kNone);
  ++payload.back();
  tracker.mirror_packet(make_packet(kKey, false, payload));
  EXPECT_EQ(tracker.get_level(kKey), ProofLevel::kWeak);
}

TEST(Confirmer, PacesAdoptionAndFinishesIt) {
  TestTracker tracker(make_spec("generic", "observe"), {1U << 14U, 1000});
  for (uint32_t index = 0; index < 500; ++index) tracker.mirror_exchange(make_key(index));
  EXPECT_EQ(tracker.confirmations.size(), 101);
  for (int round = 0; round < 4; ++round) {
    tracker.now += 100ms;
    for (uint32_t index = 0; index < 500; ++index) tracker.mirror_udp(make_key(index), false, "04");
  }
  EXPECT_EQ(tracker.confirmations.size(), 500);
}

TEST(Confirmer, AdoptsMoreKeepaliveFlowsThanTheCacheHolds) {
  constexpr uint32_t kFlowCount = 5000;
  TestTracker tracker(make_spec("generic", "observe"), {4096, 200'000});
  for (int round = 0; round < 14; ++round) {
    for (uint32_t index = 0; index < kFlowCount; ++index, tracker.now += 6ms) {
      tracker.mirror_udp(make_key(index), false, "01");
      tracker.mirror_udp(make_key(index), true, "02");
    }
  }
  EXPECT_EQ(tracker.confirmations.size(), kFlowCount);
}

TEST(Confirmer, AdoptsTheLastKeepaliveFlowsWithoutALongTail) {
  constexpr uint32_t kFlowCount = 9000;  // Per way, as many as 25 million flows at three trackers.
  TestTracker tracker(make_spec("generic", "observe"), {4096, 200'000});
  int round_count = 0;
  for (; tracker.confirmations.size() < kFlowCount && round_count < 100; ++round_count) {
    for (uint32_t index = 0; index < kFlowCount; ++index, tracker.now += 3ms) {
      tracker.mirror_udp(make_key(index), false, "01");
      tracker.mirror_udp(make_key(index), true, "02");
    }
  }
  EXPECT_LE(round_count, 8);
}

TEST(Confirmer, GivesAnAddressFourLiveCompanions) {
  TestTracker tracker(make_spec("mumble"));
  tracker.add_session(kTcpKey, ProofLevel::kStrong, {1000});
  const auto count_companions = [&](uint16_t first_port) {
    int strong_count = 0;
    for (uint16_t port = first_port; port < first_port + 10; ++port) {
      const SessionKey key{kRemote, kServer, port, kServerPort};
      tracker.mirror_exchange(key);
      EXPECT_NE(tracker.get_level(key), ProofLevel::kNone);
      strong_count += tracker.get_level(key) == ProofLevel::kStrong ? 1 : 0;
    }
    tracker.now += 60s;
    return strong_count;
  };
  EXPECT_EQ(count_companions(100), 4);
  EXPECT_EQ(count_companions(200), 0);
  tracker.table.set_clock({{101}, {Tick{100}}});
  tracker.mirror_exchange({kRemote, kServer, 300, kServerPort});
  EXPECT_EQ(tracker.confirmations.back().proof, Proof::kCompanion);
}

TEST(Confirmer, UsesTheTimeoutClassOfTheProfile) {
  TestTracker tracker(make_spec("slow", "enforce", "[profiles.slow]\nexchange = true\ntimeout = 'long'"));
  tracker.mirror_exchange(kKey);
  EXPECT_EQ(tracker.confirmations.at(0).timeout_class, static_cast<uint8_t>(rules::TimeoutClass::kLong));
}

/// Starts 200 flows between two floods of 20 times the caches' size, and returns how many of the flows then complete.
size_t count_flood_survivors(const Address& flooded_server, bool is_answered) {
  TestTracker tracker;
  const auto mirror_flood = [&](uint32_t first_index) {
    for (uint32_t index = first_index; index < first_index + 329'000; ++index, tracker.now += 5us) {
      tracker.mirror_packet(make_packet(make_key(index, flooded_server), is_answered));
    }
  };
  mirror_flood(1'000'000);
  for (uint32_t index = 0; index < 200; ++index) {
    tracker.mirror_udp(make_key(index), false, "01");
    tracker.mirror_udp(make_key(index), true, "02");
  }
  mirror_flood(1000);
  for (uint32_t index = 0; index < 200; ++index) tracker.mirror_udp(make_key(index), false, "03");
  return tracker.confirmations.size();
}

TEST(Confirmer, KeepsAnsweredFlowsThroughFloods) {
  EXPECT_EQ(count_flood_survivors(kServer, false), 200);
  EXPECT_EQ(count_flood_survivors(parse_address("203.0.113.11"), true), 200);
  EXPECT_EQ(count_flood_survivors(kServer, true), 0);
}

TEST(Confirmer, KeepsAHandshakeForItsRetransmissionsWhileOtherServersAreFlooded) {
  constexpr uint32_t kHandshakeCount = 100;
  for (const auto& [flooded_count, flood_rate, delay] :
       {std::tuple{1U, 100'000U, 2s}, {1U, 10'000U, 15s}, {16U, 4000U, 4s}, {100U, 20'000U, 7s}}) {
    TestTracker tracker;  // A 64th of the smallest tracker's cache.
    const auto mirror_segment = [&](uint32_t index, uint32_t server_index, bool is_outbound) {
      SessionKey key = make_key(index, Address::from_ipv4(kServer.to_ipv4() + server_index));
      key.transport = Transport::kTcp;
      PacketSpec packet = make_packet(key, is_outbound);
      packet.tcp_flags = is_outbound ? kTcpSyn | kTcpAck : kTcpAck;
      packet.tcp_acknowledgement = 1;
      tracker.mirror_packet(packet);
    };
    for (uint32_t index = 0; index < kHandshakeCount; ++index) mirror_segment(index, index % 50, true);
    for (uint32_t index = 0; index < flood_rate * delay.count(); ++index, tracker.now += Duration(1s) / flood_rate) {
      mirror_segment(1000 + index, 50 + index % flooded_count, true);
    }
    for (uint32_t index = 0; index < kHandshakeCount; ++index) mirror_segment(index, index % 50, false);
    EXPECT_EQ(tracker.confirmations.size(), kHandshakeCount) << flooded_count << " servers at " << flood_rate;
  }
}

TEST(Confirmer, HoldsThreeSecondsOfTheFullSizeFlood) {
  // One of the 3 x 16 workers of three trackers receives its share of 2 million flows per second.
  TestTracker tracker(make_spec(), ConfirmerOptions::for_worker(25'000'000, 16, {}));
  constexpr uint32_t kFlowCount = 3 * 2'000'000 / 48;
  constexpr uint32_t kSampleCount = 5000;
  tracker.establishes = false;
  for (uint32_t index = 0; index < 3 * kFlowCount; ++index, tracker.now += 24us) {
    tracker.mirror_packet(make_packet(make_key(index), false));
    tracker.mirror_packet(make_packet(make_key(index), true));
  }
  for (uint32_t index = 0; index < kSampleCount; ++index)
    tracker.mirror_udp(make_key(2 * kFlowCount + index), false, "03");
  EXPECT_GT(tracker.confirmations.size(), kSampleCount * 98 / 100);
}

TEST(MirrorIntake, ReportsActivityInEitherDirectionEvenWithoutRules) {
  for (const bool has_rules : {true, false}) {
    for (const bool is_outbound : {true, false}) {
      TestTracker tracker;
      tracker.add_session(kKey, ProofLevel::kWeak, {3});
      Bytes datagram = build_datagram(make_packet(kKey, is_outbound, Bytes(1000)));
      datagram.resize(64);
      const rules::RuleSet* rule_set = has_rules ? &tracker.rule_set : nullptr;
      tracker.intake.process_datagrams(std::array{ByteView(datagram)}, rule_set, {.margin_ticks = 3});
      EXPECT_FALSE(tracker.table.find(kKey)->is_dirty);
      tracker.intake.process_datagrams(std::array{ByteView(datagram)}, rule_set, {.margin_ticks = 4});
      EXPECT_TRUE(tracker.table.find(kKey)->is_dirty);
    }
  }
}

TEST(MirrorIntake, IgnoresPacketsWithoutADirectionAndMalformedOnes) {
  TestTracker tracker;
  tracker.mirror_exchange({parse_address("203.0.113.11"), kServer, kRemotePort, kServerPort});
  tracker.mirror_exchange({kRemote, parse_address("192.0.2.1"), kRemotePort, kServerPort});
  tracker.mirror_datagrams(std::array{to_byte_view("short"), ByteView{}});
  EXPECT_EQ(tracker.counters[Counter::kUnprotectedPackets], 6);
  EXPECT_EQ(tracker.counters[Counter::kMalformedPackets], 2);
  EXPECT_EQ(tracker.counters[Counter::kSummariesCreated], 0);
}

}  // namespace
}  // namespace seawall::tracker
