#include "tracker_fixture.h"

namespace seawall::tracker {
namespace {

size_t count_replies(TestTracker& tracker) {
  size_t count = 0;
  tracker.intake.get_probe_reply_collector().take_replies(tracker.now, [&count](const ProbeReply&) { ++count; });
  return count;
}

TEST(ProbeReplies, AreReportedOnlyWholeAndAreNoEvidence) {
  for (const auto& [probe_address, server] :
       {std::pair{"192.0.0.200", "203.0.113.10"}, {"100::ffff:c000:ff", "2001:db8:1::1"}}) {
    TestTracker tracker;
    const SessionKey key{parse_address(probe_address), parse_address(server), 20'000, 27'015};
    tracker.mirror_exchange(key);
    EXPECT_EQ(count_replies(tracker), 0);
    const Bytes payload = parse_payload("'reply'");
    const Bytes datagram = build_datagram(make_packet(key, true, payload));
    tracker.mirror_datagrams(std::array{ByteView(datagram), ByteView(datagram).first(datagram.size() - 1)});
    std::vector<ProbeReply> replies;
    tracker.intake.get_probe_reply_collector().take_replies(tracker.now,
                                                            [&](const ProbeReply& reply) { replies.push_back(reply); });
    EXPECT_EQ(replies, (std::vector<ProbeReply>{{key, payload}, {key, {}}}));
    EXPECT_EQ(tracker.count_hints(), 0);
    EXPECT_EQ(tracker.get_level(key), ProofLevel::kNone);
  }
}

TEST(ProbeReplies, OfOneServerDoNotDisplaceThoseOfAnother) {
  TestTracker tracker;
  const auto mirror_reply = [&tracker](const char* server) {
    tracker.mirror_udp({kFirstIpv4ProbeAddress, parse_address(server), 20'000, 27'015}, true, "01");
    return count_replies(tracker);
  };
  size_t count = 0;
  for (int index = 0; index < 10'000; ++index) count += mirror_reply("203.0.113.10");
  EXPECT_LT(count, 300);
  EXPECT_EQ(mirror_reply("203.0.113.11"), 1);
}

}  // namespace
}  // namespace seawall::tracker
