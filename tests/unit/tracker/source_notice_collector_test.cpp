#include "tracker/source_notice_collector.h"

#include <gtest/gtest-spi.h>

#include "tracker/status_request.h"
#include "tracker_fixture.h"

namespace seawall::tracker {
namespace {

TEST(SourceNoticeCollector, SamplesOnlyLenientServicesAndOnlyInABacklog) {
  const rules::RuleSet rule_set(rules::parse_rules(
      "version = 1\n[[protected]]\nprefix = '203.0.113.0/24'\nservices = ['tcp/80', 'tcp/25565:minecraft']",
      "test.toml"));
  const auto count_notices = [&](uint16_t server_port, bool has_backlog) {
    SourceNoticeCollector collector;
    collector.set_backlog(has_backlog);
    for (uint16_t remote_port = 1; remote_port <= 80; ++remote_port) {
      collector.add_notice({{kRemote, kServer, remote_port, server_port, Transport::kTcp}, SourceEvent::kFlowProved},
                           rule_set);
    }
    return collector.get_notices().size();
  };
  EXPECT_EQ(count_notices(80, false), 80);
  EXPECT_EQ(count_notices(80, true), 80 / SourceNoticeCollector::kBacklogSamplePeriod);
  EXPECT_EQ(count_notices(25565, true), 80);
}

constexpr std::string_view kStatusRequest = "10 00 8706 09 'localhost' 63dd 01 0100";
constexpr std::string_view kLogin = "10 00 8706 09 'localhost' 63dd 02 08 00 06 'player'";

class SourceNoticeTest : public testing::Test {
 protected:
  /// Returns the event that the segment causes.
  std::optional<SourceEvent> mirror_segment(bool is_outbound, uint8_t flags, std::string_view payload_text = "",
                                            uint32_t sequence = 500) {
    const Bytes payload = payload_text.empty() ? Bytes() : parse_payload(payload_text);
    PacketSpec spec = make_packet(key_, is_outbound, payload);
    spec.tcp_flags = flags;
    spec.tcp_sequence = sequence;
    spec.tcp_acknowledgement = 501;
    tracker_.mirror_packet(spec);
    const auto notices = tracker_.confirmer.get_source_notices().get_notices();
    return notices.empty() ? std::nullopt : std::optional(notices.front().event);
  }

  TestTracker tracker_{make_spec("minecraft")};
  SessionKey key_{kRemote, kServer, kRemotePort, kServerPort, Transport::kTcp};
};

TEST_F(SourceNoticeTest, TellsAStatusRequestFromALogin) {
  for (const auto& [payload, event] :
       {std::pair{kStatusRequest, SourceEvent::kStatusRequest}, {kLogin, SourceEvent::kFlowProved}}) {
    ++key_.remote_port;
    mirror_segment(true, kTcpSyn | kTcpAck);
    EXPECT_EQ(mirror_segment(false, kTcpAck), SourceEvent::kFlowProved);
    EXPECT_EQ(mirror_segment(false, kTcpAck, payload), event);
    ++key_.remote_port;
    mirror_segment(false, kTcpAck, payload);
    EXPECT_EQ(mirror_segment(true, kTcpSyn | kTcpAck), event) << "the server's copy arrives last";
    EXPECT_EQ(tracker_.get_level(key_), ProofLevel::kStrong);
  }
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST_F(SourceNoticeTest, AStatusRequestOutsideTheServersWindowRefundsNoLogin) {
  mirror_segment(true, kTcpSyn | kTcpAck);
  ASSERT_EQ(mirror_segment(false, kTcpAck, "", /*sequence=*/501), SourceEvent::kFlowProved);
  const std::optional<SourceEvent> event = mirror_segment(false, kTcpAck, kStatusRequest, /*sequence=*/0x7000'0000);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(event, SourceEvent::kStatusRequest), "kStatusRequest");
}

TEST_F(SourceNoticeTest, AServersOwnConnectionIsNotCountedAndNeedsNoClientHandshake) {
  mirror_segment(true, kTcpSyn);
  EXPECT_EQ(mirror_segment(false, kTcpSyn | kTcpAck), std::nullopt);
  EXPECT_EQ(tracker_.get_level(key_), ProofLevel::kStrong);
}

TEST_F(SourceNoticeTest, ALateProofIsNotCounted) {
  tracker_.is_late = true;
  mirror_segment(true, kTcpSyn | kTcpAck);
  EXPECT_EQ(mirror_segment(false, kTcpAck, kLogin), std::nullopt);
  EXPECT_EQ(tracker_.get_level(key_), ProofLevel::kStrong);
}

TEST_F(SourceNoticeTest, AKeepaliveOfAConnectionWithoutASessionIsNotCounted) {
  tracker_.establishes = false;
  mirror_segment(true, kTcpSyn | kTcpAck);
  EXPECT_EQ(mirror_segment(false, kTcpAck, kLogin), SourceEvent::kFlowProved);
  tracker_.now += 10s;
  mirror_segment(true, kTcpAck);
  EXPECT_EQ(mirror_segment(false, kTcpAck), std::nullopt);
  EXPECT_EQ(tracker_.confirmations.size(), 2);
}

TEST(StatusRequest, NeedsAWholeHandshakeWithNextStateOne) {
  const Bytes request = parse_payload(kStatusRequest);
  for (size_t size = 0; size <= request.size(); ++size) {
    EXPECT_EQ(is_minecraft_status_request(ByteView(request).first(size)), size >= 17) << size;
  }
  EXPECT_TRUE(is_minecraft_status_request(parse_payload("0a 00 ffffffff0f 00 63dd 01"))) << "protocol version -1";
  for (const char* payload : {"07 00 d402 00 63dd 03", "08 00 d402 00 63dd 02 01", "07 01 d402 00 63dd 01",
                              "ffffffffffff 01", "0a 00 00 ffffffff7f 63dd 01"}) {
    EXPECT_FALSE(is_minecraft_status_request(parse_payload(payload))) << payload;
  }
}

}  // namespace
}  // namespace seawall::tracker
