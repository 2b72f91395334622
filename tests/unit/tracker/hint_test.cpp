// Which mirrored packets lead to hints. Half-open flows must lead to none.
#include <gtest/gtest-spi.h>

#include "tracker/request_limiter.h"
#include "tracker_fixture.h"

namespace seawall::tracker {
namespace {

const SessionKey kKey{kRemote, kServer, kRemotePort, kServerPort};

TEST(ExpectedReply, FollowsOnlyARequestOfTheServer) {
  struct Case {
    const char* description;
    uint16_t server_port;
    uint16_t remote_port;
    uint8_t tcp_flags;  ///< Zero for UDP.
    bool is_answer;     ///< The server's packet follows one of the remote.
    bool is_request;
  };
  for (const Case& test_case :
       std::vector<Case>{{"a SYN from a closed port", 1000, 443, kTcpSyn, false, true},
                         {"a SYN from an open port", 80, 443, kTcpSyn, false, true},
                         {"a SYN-ACK", 80, 443, kTcpSyn | kTcpAck, false, false},
                         {"a RST", 1000, 443, kTcpRst | kTcpAck, false, false},
                         {"data from an open port", 80, 443, kTcpAck, false, true},
                         {"data that answers a segment", 80, 443, kTcpAck, true, false},
                         {"UDP from a closed port", 1000, 9999, 0, false, true},
                         {"DNS from a wide range", 20000, 53, 0, false, true},
                         {"DNS from a narrow range", 5001, 53, 0, false, true},
                         {"a heartbeat from a game port", 34197, 27010, 0, false, true},
                         {"a heartbeat from a port without proofs", 7000, 27010, 0, false, true},
                         {"an answer from a wide range", 27015, 50000, 0, true, false},
                         {"an answer from a port without proofs", 7000, 50000, 0, true, false},
                         {"a wide range's answer to a reflector", 20000, 53, 0, true, false},
                         {"a narrow range's answer to a reflector", 5001, 53, 0, true, false},
                         {"a listed port's answer to a reflector", 34197, 53, 0, true, false}}) {
    TestTracker tracker(
        rules::parse_rules("version = 1\n[[protected]]\nprefix = '203.0.113.0/24'\n"
                           "services = ['tcp/80', 'udp/5000-5100', 'udp/7000:a2s', 'udp/20000-65535', 'udp/34197']",
                           "test.toml"));
    const SessionKey key{kRemote, kServer, test_case.remote_port, test_case.server_port,
                         test_case.tcp_flags == 0 ? Transport::kUdp : Transport::kTcp};
    const auto mirror_packet = [&](bool is_outbound) {
      PacketSpec packet = make_packet(key, is_outbound, to_byte_view("data"));
      packet.tcp_flags = test_case.tcp_flags;
      tracker.mirror_packet(packet);
      return tracker.count_hints();
    };
    EXPECT_EQ(test_case.is_answer ? mirror_packet(false) : 0, 0) << test_case.description;
    EXPECT_EQ(mirror_packet(true), test_case.is_request ? 1 : 0) << test_case.description;
    EXPECT_EQ(mirror_packet(false), 0) << test_case.description;
  }
}

TEST(ExpectedReply, FollowsNoAnswerThatOvertakesItsCauseOrIsLate) {
  TestTracker tracker;
  tracker.mirror_udp(kKey, true, "02");
  tracker.now += InitiatorDetector::kReorderingMax - 1ms;
  EXPECT_TRUE(tracker.confirmer.take_requests(tracker.now).empty());
  tracker.mirror_udp(kKey, false, "01");
  EXPECT_EQ(tracker.count_hints(), 0);
  tracker.is_late = true;
  tracker.mirror_udp({kRemote, kServer, kRemotePort + 1, kServerPort}, true, "02");
  EXPECT_EQ(tracker.count_hints(), 0);
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST(ExpectedReply, FollowsNoAnswerWhoseCauseTheMirrorLost) {
  TestTracker tracker;
  tracker.mirror_udp(kKey, true, "02");
  const auto hint_count = tracker.count_hints();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(hint_count, 0), "hint_count");
}

TEST(ExpectedReply, FloodWhoseCausesLagMakesFewHintsInFewBatchesAndSparesALightServer) {
  TestTracker tracker(rules::parse_rules(
      "version = 1\n[[protected]]\nprefix = '203.0.113.0/24'\nservices = ['udp/7000']", "test.toml"));
  auto make_key = [flow_index = 0U](uint32_t host) mutable {
    return SessionKey{Address::from_ipv4(0x0a00'0000 + ++flow_index), Address::from_ipv4(0xcb00'7100 + host), 9, 7000};
  };
  const Address light_server = Address::from_ipv4(0xcb00'71ff);
  size_t hint_count = 0;
  size_t light_hint_count = 0;
  size_t batch_count = 0;
  for (uint32_t millisecond = 0; millisecond < 1000; ++millisecond, tracker.now += 1ms) {
    for (uint32_t host = 0; host < 50; ++host) tracker.mirror_udp(make_key(host), true, "02");
    if (millisecond % 100 == 0) tracker.mirror_udp(make_key(255), true, "02");
    const auto requests = tracker.confirmer.take_requests(tracker.now);
    hint_count += requests.size();
    light_hint_count += std::ranges::count(requests, light_server, &SessionKey::server);
    batch_count += requests.empty() ? 0 : 1;
  }
  EXPECT_LE(hint_count, 1.5 * InitiatorDetector::kFlowsPerSecond);
  EXPECT_LE(batch_count, 1s / InitiatorDetector::kPauseMax + 1);
  EXPECT_EQ(light_hint_count, 10);
}

TEST(ExpectedReply, FollowsNoRetransmittedAnswerButARequestAfterALongSilence) {
  TestTracker tracker(make_spec("quake3"));
  tracker.mirror_udp(kKey, false, "01");
  for (const Duration silence : {0s, 1s, 2s, 4s, 8s, 16s, 21s}) {
    tracker.now += silence;
    tracker.mirror_udp(kKey, true, "02");
    EXPECT_EQ(tracker.count_hints(), silence == 21s ? 1 : 0);
  }
  tracker.mirror_udp(kKey, false, "03");
  tracker.mirror_udp(kKey, true, "04");
  EXPECT_EQ(tracker.confirmer.take_requests(tracker.now).size(), 1) << "the flow stays the server's";
}

TEST(ExpectedReply, FollowsNoEchoOfASpoofedDnsQuery) {
  for (const char* flags : {"8180", "0100"}) {
    TestTracker tracker(rules::parse_rules(
        "version = 1\n[[protected]]\nprefix = '203.0.113.0/24'\nservices = ['udp/50000-52000']", "test.toml"));
    for (const bool is_outbound : {false, true}) {
      tracker.mirror_udp({kRemote, kServer, 53, 51'000}, is_outbound,
                         fmt::format("abcd {} 0001 0000 0000 0000 016100 0001 0001", flags));
    }
    EXPECT_EQ(tracker.count_hints(), 0) << flags;
  }
}

rules::Spec make_spec_with_closed_ports() {
  return rules::parse_rules("version = 1\nprotected = [{ prefix = '203.0.113.0/24', services = ['tcp/80'] }]",
                            "test.toml");
}

TEST(ExpectedReply, FollowsARunningConnectionAtAClosedPortUntilItIsAdopted) {
  for (const uint16_t server_port : {20000, 40000}) {
    for (const uint8_t flags : std::array<uint8_t, 2>{kTcpAck, kTcpAck | kTcpFin}) {
      for (const std::string_view payload : {"request", ""}) {
        TestTracker tracker(make_spec_with_closed_ports());
        const SessionKey key{kRemote, kServer, 3306, server_port, Transport::kTcp};
        PacketSpec segment = make_packet(key, true, to_byte_view(payload));
        segment.tcp_flags = flags;
        tracker.mirror_packet(segment);
        EXPECT_EQ(std::ranges::count(tracker.intake.get_requests(), key), 1) << server_port;
        tracker.add_session(key, ProofLevel::kStrong);
        tracker.mirror_packet(segment);
        EXPECT_TRUE(tracker.intake.get_requests().empty());
      }
    }
  }
}

TEST(ExpectedReply, FollowsNoAnswerToASpoofedSegment) {
  TestTracker tracker(make_spec_with_closed_ports());
  // A bare ACK from an open port may be a filter's challenge.
  for (const auto& [server_port, flags] : std::vector<std::pair<uint16_t, uint8_t>>{
           {80, kTcpAck}, {20000, kTcpSyn | kTcpAck}, {40000, kTcpRst}, {40000, kTcpRst | kTcpAck}}) {
    PacketSpec answer = make_packet({kRemote, kServer, kRemotePort, server_port, Transport::kTcp}, true);
    answer.tcp_flags = flags;
    tracker.mirror_packet(answer);
    EXPECT_EQ(tracker.count_hints(), 0) << server_port << " " << int{flags};
  }
}

/// Mirrors one packet of kKey under `rules`. Returns the number of hints.
size_t mirror_flow_packet(TestTracker& tracker, const rules::RuleSet& rules, bool is_outbound) {
  const Bytes datagram = build_datagram(make_packet(kKey, is_outbound));
  tracker.intake.set_time(tracker.now);
  const auto summaries = tracker.intake.process_datagrams(std::array{ByteView(datagram)}, &rules, {});
  tracker.confirmer.add_summaries(summaries, rules, tracker.now, false, tracker.confirmations);
  return tracker.intake.get_requests().size();
}

/// Mirrors a request of the server's client socket and its reply under `rules`. Returns the number of hints.
size_t mirror_request(TestTracker& tracker, const rules::RuleSet& rules, bool is_request_lost = false) {
  tracker.now += 1100ms;
  const size_t hint_count = is_request_lost ? 0 : mirror_flow_packet(tracker, rules, true);
  return hint_count + mirror_flow_packet(tracker, rules, false);
}

// The tracker receives the packets of a flow that the remote started, until the server sends after a silence.
TEST(ExpectedReply, ClientSocketGetsASessionIfTheMirrorLostItsFirstRequest) {
  const rules::RuleSet closed_rules(make_spec_with_closed_ports());
  for (const bool was_port_listed : {false, true}) {
    TestTracker tracker(was_port_listed ? make_spec("quake3") : make_spec_with_closed_ports());
    mirror_request(tracker, tracker.rule_set, true);
    mirror_request(tracker, tracker.rule_set);
    EXPECT_EQ(mirror_request(tracker, closed_rules), 1) << was_port_listed;
    EXPECT_FALSE(tracker.confirmations.empty()) << was_port_listed;
  }
}

TEST(ClosedPort, UdpFlowThatTheRemoteStartsAtAClosedPortGetsNoSession) {
  TestTracker tracker(make_spec_with_closed_ports());
  const SessionKey key{kRemote, kServer, kRemotePort, 34197};
  tracker.mirror_exchange(key);
  EXPECT_EQ(tracker.get_level(key), ProofLevel::kNone);
  for (int step = 0; step < 300; ++step, tracker.now += 50ms) tracker.mirror_exchange(key);
  EXPECT_TRUE(tracker.confirmations.empty());
  EXPECT_TRUE(tracker.confirmer.get_active_flows().empty());
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST(ClosedPort, UdpFlowThatTheRemoteStartsAtAClosedPortGetsNoHint) {
  TestTracker tracker(make_spec_with_closed_ports());
  const SessionKey key{kRemote, kServer, kRemotePort, 34197};
  tracker.mirror_udp(key, false, "01");
  tracker.mirror_udp(key, true, "02");
  const auto hint_count = tracker.count_hints();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(hint_count, 0), "hint_count");
}

TEST(ClosedPort, UdpFlowThatTheServerStartsGetsASession) {
  TestTracker tracker(make_spec_with_closed_ports());
  const SessionKey key{kRemote, kServer, kRemotePort, 34197};
  tracker.mirror_udp(key, true, "00");
  tracker.mirror_exchange(key);
  EXPECT_EQ(tracker.get_level(key), ProofLevel::kWeak);
}

TEST(ClosedPort, UdpFlowThatTheServerStartsGetsASessionWheneverTheSummaryOfItsRequestArrives) {
  constexpr int kReplyCount = 3;
  for (const uint16_t remote_port : {uint16_t{123}, kRemotePort}) {
    for (int earlier_reply_count = 0; earlier_reply_count <= kReplyCount; ++earlier_reply_count) {
      TestTracker tracker(make_spec_with_closed_ports());
      const SessionKey key{kRemote, kServer, remote_port, 40000};
      MirrorIntake other_intake(tracker.table, tracker.address_index, tracker.counters);
      const Bytes request = build_datagram(make_packet(key, true));
      const auto summaries = other_intake.process_datagrams(std::array{ByteView(request)}, &tracker.rule_set, {});
      for (int index = 0; index <= kReplyCount; ++index, tracker.now += 20ms) {
        if (index == earlier_reply_count) {
          tracker.confirmer.add_summaries(summaries, tracker.rule_set, tracker.now, false, tracker.confirmations);
        }
        if (index < kReplyCount) tracker.mirror_udp(key, false, fmt::format("{:02x}", index));
      }
      EXPECT_EQ(tracker.confirmations.size(), 1) << remote_port << " " << earlier_reply_count;
    }
  }
}

TEST(ClosedPort, AnswerToASpoofedPacketMakesNoSessionIfAnotherWorkerReceivesIt) {
  for (const bool is_answer_first : {false, true}) {
    TestTracker tracker(make_spec_with_closed_ports());
    const SessionKey key{kRemote, kServer, kRemotePort, 40000};
    MirrorIntake other_intake(tracker.table, tracker.address_index, tracker.counters);
    const Bytes answer = build_datagram(make_packet(key, true));
    for (int index = 0; index < 100; ++index, tracker.now += 100ms) {
      if (index == (is_answer_first ? 1 : 0)) tracker.mirror_udp(key, false, "01");
      tracker.confirmer.add_summaries(
          other_intake.process_datagrams(std::array{ByteView(answer)}, &tracker.rule_set, {}), tracker.rule_set,
          tracker.now, false, tracker.confirmations);
    }
    EXPECT_TRUE(tracker.confirmations.empty()) << is_answer_first;
  }
}

// A known issue of the README: the mirror shows the same packets for a flow that the server starts, which the rules
// allow. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST(ClosedPort, UnprovenFlowGetsNoSessionAfterAPushClosesItsPort) {
  TestTracker tracker(make_spec("quake3"));
  tracker.mirror_exchange(kKey);
  ASSERT_TRUE(tracker.confirmations.empty());
  const rules::RuleSet closed_rules(make_spec_with_closed_ports());
  for (const bool is_outbound : {true, false, true, false}) {
    tracker.now += 1100ms;
    mirror_flow_packet(tracker, closed_rules, is_outbound);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(tracker.confirmations.empty()), "confirmations");
  for (const auto& confirmation : tracker.confirmations) EXPECT_EQ(confirmation.level, ProofLevel::kWeak);
}

TEST(ExpectedReply, IsRepeatedTwicePerSecondForAStream) {
  Counters counters;
  RequestLimiter limiter(1, {}, counters);
  size_t hint_count = 0;
  for (Instant now(100s); now < Instant(103s); now += 1ms) hint_count += limiter.select_hints({&kKey, 1}, now).size();
  EXPECT_EQ(hint_count, 6);
}

TEST(ExpectedReply, OfALightServerSurvivesScansByOthers) {
  for (const uint32_t scanner_count : {1, 30, 3000}) {
    Counters counters;
    RequestLimiter limiter(1, {}, counters);
    uint32_t flow_index = 0;
    const auto make_request = [&](uint32_t server) {
      return SessionKey{Address::from_ipv4(++flow_index), Address::from_ipv4(server)};
    };
    size_t scan_count = 0;
    size_t light_count = 0;
    for (Instant now(100s); now < Instant(104s); now += 1ms) {
      std::vector<SessionKey> requests(500);
      for (SessionKey& request : requests) request = make_request(100 + flow_index % scanner_count);
      scan_count += limiter.select_hints(requests, now).size();
      light_count += limiter.select_hints(std::array{make_request(flow_index % 100)}, now).size();
    }
    EXPECT_LE(scan_count, 4.5 * RequestLimiter::kHintsPerSecond / (scanner_count == 1 ? 20 : 1));
    EXPECT_EQ(light_count, 4000) << scanner_count;
    EXPECT_EQ(counters[Counter::kExpectedRepliesRefused], 2'000'000 - scan_count);
  }
}

/// Mirrors 20 packets per second each way for 4.5 s, and returns the reports.
std::vector<ActiveFlowReport> play_game(TestTracker& tracker, bool is_answered = true) {
  std::vector<ActiveFlowReport> reports;
  for (int index = 0; index < 90; ++index, tracker.now += 50ms) {
    for (const bool is_outbound : {false, true}) {
      if (is_outbound && !is_answered) continue;
      tracker.mirror_udp(kKey, is_outbound, fmt::format("ffffffff {:02x}", index % 2));
      std::ranges::copy(tracker.confirmer.get_active_flows(), std::back_inserter(reports));
    }
  }
  return reports;
}

TEST(ActiveFlow, IsReportedRepeatedlyWithItsRateWhileItsSessionIsRefused) {
  TestTracker tracker;
  tracker.establishes = false;
  const std::vector<ActiveFlowReport> reports = play_game(tracker);
  ASSERT_EQ(reports.size(), 6);
  for (const ActiveFlowReport& report : reports) {
    EXPECT_EQ(report.key, kKey);
    EXPECT_NEAR(report.packets_per_second, 20, 3);
  }
}

TEST(ActiveFlow, IsReportedWithin200MillisecondsEvenIfAFloodStopsTheClientsPackets) {
  TestTracker tracker;
  tracker.establishes = false;
  for (int count = 0; count < 3; ++count) tracker.mirror_exchange(kKey);
  size_t report_count = 0;
  for (int step = 1; step <= 20; ++step) {
    tracker.now += 10ms;
    tracker.mirror_udp(kKey, true, "02");
    report_count += tracker.confirmer.get_active_flows().size();
    EXPECT_TRUE(step > 8 || report_count == 0) << "the session may still be on its way";
  }
  EXPECT_EQ(report_count, 1);
}

TEST(ActiveFlow, NeedsAConfirmationAndNoSession) {
  TestTracker establishing_tracker;
  EXPECT_TRUE(play_game(establishing_tracker).empty());
  for (const auto& [profile, is_answered] : {std::pair{"generic", false}, {"source", true}}) {
    TestTracker tracker(make_spec(profile));
    tracker.establishes = false;
    EXPECT_TRUE(play_game(tracker, is_answered).empty()) << profile;
  }
}

TEST(ActiveFlow, DoesNotFollowFromTheServersRetransmissions) {
  TestTracker tracker;
  tracker.establishes = false;
  tracker.mirror_exchange(kKey);
  for (int count = 0; count < 5; ++count) {
    tracker.now += 1s;
    tracker.mirror_udp(kKey, true, "02");
    EXPECT_TRUE(tracker.confirmer.get_active_flows().empty());
  }
}

}  // namespace
}  // namespace seawall::tracker
