// Each case is a packet sequence and the proof level that it must reach, in every arrival order and with duplicates.
#include <algorithm>
#include <numeric>

#include "tracker_fixture.h"

namespace seawall::tracker {
namespace {

constexpr bool kIn = false;
constexpr bool kOut = true;
constexpr uint8_t kSynAck = kTcpSyn | kTcpAck;
constexpr ProofLevel kNone = ProofLevel::kNone;
constexpr ProofLevel kWeak = ProofLevel::kWeak;
constexpr ProofLevel kStrong = ProofLevel::kStrong;

struct Step {
  bool is_outbound;
  Bytes payload;
  Transport transport = Transport::kUdp;
  uint8_t flags = 0;
  uint32_t sequence = 0;
  uint32_t acknowledgement = 0;
};

Step make_tcp(bool is_outbound, uint8_t flags, uint32_t sequence, uint32_t acknowledgement, size_t size = 0) {
  return {is_outbound, Bytes(size), Transport::kTcp, flags, sequence, acknowledgement};
}

Step make_udp(bool is_outbound, std::string_view payload, size_t size_min = 0) {
  Step step{is_outbound, parse_payload(payload)};
  step.payload.resize(std::max(step.payload.size(), size_min));
  return step;
}

Step make_tcp_data(uint32_t acknowledgement, std::string_view payload) {
  return {kIn, parse_payload(payload), Transport::kTcp, kTcpAck, 11, acknowledgement};
}

struct Case {
  const char* description;
  const char* profile;
  ProofLevel expected_level;
  std::vector<Step> steps;
};

const std::string kMagic = " 00ffff00fefefefefdfdfdfd12345678 ";
const std::string kTransaction = " 2112a442 0102030405060708090a0b0c ";
// Initial packets with an ACK frame. Their keys derive from the ids 'original' and 'retry-id'.
const std::string kQuicNewId = "cb 00000001 02 'me' 08 'serverid' 0017f8a9 f0bfe527d4b3c6a8a784c24c716af50f8babe720e8";
const std::string kQuicKeptId = "c9 00000001 02 'me' 08 'original' 00178c71 f0bfe527d488d22dbeb0772cae1695cbdf914cf6a3";
const std::string kQuic2NewId = "d8 6b3343cf 02 'me' 08 'serverid' 00179552 1718d8c1e4f5ec834e814fc3b1874897762845e1d0";
const std::string kQuic2KeptId =
    "d1 6b3343cf 02 'me' 08 'original' 0017633e 1718d8c1e46cc499635b82625095a8cfb850ee09dc";
const std::string kQuicRetryId =
    "c6 00000001 02 'me' 08 'retry-id' 0017f2d3 707080a2f6dd6e2ab68be74e1fb56a080397a4159f";

// clang-format off
const std::vector<Case> kCases{
    {"TCP handshake", "generic", kStrong,
     {make_tcp(kIn, kTcpSyn, 10, 0), make_tcp(kOut, kSynAck, 500, 11), make_tcp(kIn, kTcpAck, 11, 501)}},
    {"TCP with ECN and a wrapping sequence number", "generic", kStrong,
     {make_tcp(kOut, kSynAck | kTcpEce, UINT32_MAX, 11), make_tcp(kIn, kTcpAck, 11, 0)}},
    {"TCP that the server initiates", "generic", kStrong, {make_tcp(kOut, kTcpSyn, 500, 0), make_tcp(kIn, kSynAck, 10, 501)}},
    {"TCP Fast Open with early server data", "generic", kStrong,
     {make_tcp(kIn, kTcpSyn, 10, 0, 50), make_tcp(kOut, kSynAck, 500, 61), make_tcp(kOut, kTcpAck, 501, 61, 99),
      make_tcp(kIn, kTcpAck, 61, 501)}},
    {"TCP in mid-stream", "generic", kStrong, {make_tcp(kOut, kTcpAck, 500, 11, 40), make_tcp(kIn, kTcpAck, 11, 540)}},
    {"TCP upload in mid-stream", "generic", kStrong, {make_tcp(kIn, kTcpAck, 11, 500, 40), make_tcp(kOut, kTcpAck, 500, 51)}},
    {"TCP keepalive of one byte", "generic", kStrong, {make_tcp(kOut, kTcpAck, 499, 11, 1), make_tcp(kIn, kTcpAck, 11, 500)}},
    {"TCP keepalive without data", "generic", kStrong, {make_tcp(kOut, kTcpAck, 499, 11), make_tcp(kIn, kTcpAck, 11, 500)}},
    {"acknowledgement beyond TCP data", "generic", kNone, {make_tcp(kOut, kTcpAck, 499, 11, 1), make_tcp(kIn, kTcpAck, 11, 501)}},
    {"TCP half-close", "generic", kStrong, {make_tcp(kOut, kTcpFin | kTcpAck, 500, 11), make_tcp(kIn, kTcpAck, 11, 501)}},
    {"answered SYN", "generic", kNone, {make_tcp(kIn, kTcpSyn, 10, 501), make_tcp(kOut, kSynAck, 500, 11)}},
    {"acknowledgements off by one", "generic", kNone,
     {make_tcp(kOut, kSynAck, 500, 11), make_tcp(kIn, kTcpAck, 11, 500), make_tcp(kIn, kTcpAck, 11, 502)}},
    {"server RST that copies the acknowledgement", "generic", kNone,
     {make_tcp(kIn, kTcpAck, 10, 777), make_tcp(kOut, kTcpRst, 777, 0)}},
    {"remote RST", "generic", kNone, {make_tcp(kOut, kTcpSyn, 500, 0), make_tcp(kIn, kTcpRst | kTcpAck, 0, 501)}},
    {"remote that acknowledges itself", "generic", kNone, {make_tcp(kIn, kSynAck, 500, 501), make_tcp(kIn, kTcpAck, 501, 501)}},

    {"Minecraft login", "minecraft", kStrong,
     {make_tcp(kOut, kSynAck, 500, 11), make_tcp(kIn, kTcpAck, 11, 501), make_tcp_data(501, "10 00 8706 09 'localhost' 63dd 02")}},
    {"Minecraft login through a proxy", "minecraft", kStrong, {make_tcp(kOut, kSynAck, 500, 11), make_tcp_data(501, "8c04 00 8706 8404")}},
    {"Minecraft in mid-stream", "minecraft", kStrong, {make_tcp(kOut, kTcpAck, 500, 11, 40), make_tcp(kIn, kTcpAck, 11, 540)}},
    {"blind Minecraft handshake", "minecraft", kNone, {make_tcp(kOut, kSynAck, 500, 11), make_tcp_data(777, "10 00 8706")}},
    {"idle connection to Minecraft", "minecraft", kNone, {make_tcp(kOut, kSynAck, 500, 11), make_tcp(kIn, kTcpAck, 11, 501)}},

    {"exchange", "generic", kWeak, {make_udp(kIn, "01"), make_udp(kOut, "02"), make_udp(kIn, "03")}},
    {"answered UDP packet", "generic", kNone, {make_udp(kIn, "01"), make_udp(kOut, "02"), make_udp(kOut, "03")}},
    {"unanswered UDP packets", "generic", kNone, {make_udp(kIn, "01"), make_udp(kIn, "02"), make_udp(kIn, "03")}},
    {"A2S query with a challenge on a generic port", "generic", kNone,
     {make_udp(kIn, "ffffffff 'U' ffffffff"), make_udp(kOut, "ffffffff 'A' 01020304"), make_udp(kIn, "ffffffff 'U' 01020304")}},
    {"RakNet pong on a generic port", "generic", kNone,
     {make_udp(kOut, "1c 'sendtime' 'serverid'" + kMagic), make_udp(kIn, "90"), make_udp(kIn, "91")}},
    {"A2S reply on a generic port", "generic", kNone, {make_udp(kOut, "ffffffff 'I' 11"), make_udp(kIn, "90"), make_udp(kIn, "91")}},
    {"exchange on a query port", "a2s", kNone, {make_udp(kIn, "01"), make_udp(kOut, "02"), make_udp(kIn, "03")}},
    {"exchange under a strong profile", "source", kNone, {make_udp(kIn, "01"), make_udp(kOut, "02"), make_udp(kIn, "03")}},

    {"Source join", "source", kStrong,
     {make_udp(kIn, "ffffffff 'q'"), make_udp(kOut, "ffffffff 'A' a1a2a3a4 03000000"),
      make_udp(kIn, "ffffffff 'k' 18000000 03000000 a1a2a3a4")}},
    {"Source join with the magic word", "source", kStrong,
     {make_udp(kIn, "ffffffff 'q'"), make_udp(kOut, "ffffffff 'A' 33494f5a a1a2a3a4"),
      make_udp(kIn, "ffffffff 'k' 18000000 03000000 a1a2a3a4")}},
    {"Source echo of the magic word", "source", kNone,
     {make_udp(kIn, "ffffffff 'q'"), make_udp(kOut, "ffffffff 'A' 33494f5a a1a2a3a4"),
      make_udp(kIn, "ffffffff 'k' 18000000 03000000 33494f5a")}},
    {"Source echo of GoldSrc's zeros", "source", kNone,
     {make_udp(kIn, "ffffffff 'getchallenge'"), make_udp(kOut, "ffffffff 'A00000000 12345678 2'"),
      make_udp(kIn, "ffffffff 'k' 18000000 03000000 '0000'")}},
    {"Source query", "source", kNone,
     {make_udp(kIn, "ffffffff 'V' ffffffff"), make_udp(kOut, "ffffffff 'A' a1a2a3a4"), make_udp(kIn, "ffffffff 'V' a1a2a3a4")}},
    {"TeamSpeak 3 join", "teamspeak3", kStrong,
     {make_udp(kIn, "'TS3INIT1' 0065 0000 88 0dd05766 00", 34), make_udp(kOut, "'TS3INIT1' 0065 88 01 '0123456789abcdef' 00000000"),
      make_udp(kIn, "'TS3INIT1' 0065 0000 88 0dd05766 02 '0123456789abcdef' 00000000")}},
    {"TeamSpeak 3 with a wrong last byte", "teamspeak3", kNone,
     {make_udp(kIn, "'TS3INIT1' 0065 0000 88 0dd05766 00", 34), make_udp(kOut, "'TS3INIT1' 0065 88 01 '0123456789abcdef' 00000000"),
      make_udp(kIn, "'TS3INIT1' 0065 0000 88 0dd05766 02 '0123456789abcdeX' 00000000")}},
    {"RakNet with a cookie", "raknet", kStrong,
     {make_udp(kIn, "05" + kMagic), make_udp(kOut, "06" + kMagic + "'serverid' 01 a1a2a3a4"), make_udp(kIn, "07" + kMagic + "a1a2a3a4")}},
    {"RakNet without a cookie", "raknet", kWeak,
     {make_udp(kIn, "05" + kMagic), make_udp(kOut, "06" + kMagic + "'serverid' 00 05d40000"), make_udp(kIn, "07" + kMagic + "05d40000")}},
    {"RakNet without the required cookie", "raknet-cookie", kNone,
     {make_udp(kIn, "05" + kMagic), make_udp(kOut, "06" + kMagic + "'serverid' 00 05d40000"), make_udp(kIn, "07" + kMagic + "05d40000")}},
    {"NetherNet join", "nethernet", kStrong,
     {make_udp(kIn, "0001 0000 2112a442 'client check'"), make_udp(kOut, "0001 0000 2112a442 'server check'"),
      make_udp(kIn, "0101 0000 2112a442 'server check'")}},
    {"NetherNet echo of the client's own id", "nethernet", kWeak,
     {make_udp(kIn, "0001 0000 2112a442 'client check'"), make_udp(kOut, "0101 0000 2112a442 'client check'"),
      make_udp(kIn, "0101 0000 2112a442 'client check'")}},
    {"Rust with -swnet", "rust", kStrong,
     {make_udp(kIn, "20", 512), make_udp(kOut, "21 0d 01020304 11 'thetoken'"), make_udp(kIn, "22 0d 01020304 11 'thetoken'")}},
    {"CS2 join", "cs2", kStrong,
     {make_udp(kIn, "20", 512), make_udp(kOut, "21 0d 01020304 11 'thetoken'"), make_udp(kIn, "22 0d 01020304 11 'thetoken'")}},
    {"Quake 3 verdict", "quake3", kStrong, {make_udp(kIn, "ffffffff 'connect x'"), make_udp(kOut, "ffffffff 'connectResponse'")}},
    {"Quake 3 verdict from the remote", "quake3", kNone,
     {make_udp(kIn, "ffffffff 'getchallenge'"), make_udp(kOut, "ffffffff 'challengeResponse'"), make_udp(kIn, "ffffffff 'connectResponse'")}},
    {"QUIC handshake", "quic", kStrong,
     {make_udp(kIn, "c0 00000001 08 'original' 02 'me'", 1200), make_udp(kOut, kQuicNewId, 1200),
      make_udp(kIn, "e0 00000001 08 'serverid' 02 'me'")}},
    {"QUIC 2 handshake", "quic", kStrong,
     {make_udp(kIn, "d0 6b3343cf 08 'original' 02 'me'", 1200), make_udp(kOut, kQuic2NewId, 1200),
      make_udp(kIn, "f0 6b3343cf 08 'serverid' 02 'me'")}},
    {"QUIC server that keeps the id of its Retry", "quic", kStrong,
     {make_udp(kIn, "c0 00000001 08 'original' 02 'me'", 1200), make_udp(kOut, "f0 00000001 02 'me' 08 'retry-id' 'token'", 50),
      make_udp(kIn, "c0 00000001 08 'retry-id' 02 'me' 05 'token'", 1200), make_udp(kOut, kQuicRetryId, 1200)}},
    {"blind packets to a QUIC server that keeps the client's id", "quic", kNone,
     {make_udp(kIn, "c0 00000001 08 'original' 02 'me'", 1200), make_udp(kOut, kQuicKeptId, 1200),
      make_udp(kIn, "c0 00000001 08 'anything' 02 'me'", 1200), make_udp(kIn, "e0 00000001 08 'original' 02 'me'")}},
    {"blind packets to a QUIC 2 server that keeps the client's id", "quic", kNone,
     {make_udp(kIn, "d0 6b3343cf 08 'original' 02 'me'", 1200), make_udp(kOut, kQuic2KeptId, 1200),
      make_udp(kIn, "f0 6b3343cf 08 'original' 02 'me'")}},
    {"QUIC Version Negotiation", "quic", kNone,
     {make_udp(kIn, "c0 0a0a0a0a 08 'original' 02 'me'", 1200), make_udp(kOut, "c0 00000000 02 'me' 08 'original'", 1200),
      make_udp(kIn, "e0 00000001 08 'original' 02 'me'")}},
    {"QUIC stateless close", "quic", kNone,
     {make_udp(kIn, "c0 00000001 08 'original' 02 'me'", 1200), make_udp(kOut, "c0 00000001 02 'me' 08 'original'", 60),
      make_udp(kIn, "e0 00000001 08 'original' 02 'me'")}},
    {"one packet to a QUIC server that keeps the client's id", "quic", kNone,
     {make_udp(kIn, "c0 00000001 08 'original' 02 'me'", 1200), make_udp(kOut, "c0 00000001 02 'me' 08 'original'", 1200)}},
    {"QUIC with an empty connection id", "quic", kNone,
     {make_udp(kIn, "c0 00000001 08 'original' 02 'me'", 1200), make_udp(kOut, "c0 00000001 02 'me' 00", 1200),
      make_udp(kIn, "e0 00000001 00 02 'me'")}},
    {"TURN nonce inside another attribute", "turn", kNone,
     {make_udp(kIn, "0003 0000" + kTransaction), make_udp(kOut, "0113 0014" + kTransaction + "0006 0008 00150004 'fake' 0015 0004 'real'"),
      make_udp(kIn, "0003 0008" + kTransaction + "0015 0004 'fake'")}},
    {"Teeworlds 0.7 client of a DDNet server", "ddnet", kStrong,
     {make_udp(kIn, "04 0000 ffffffff 05 'mine'", 520), make_udp(kOut, "04 0000 'mine' 05 a1a2a3a4"), make_udp(kIn, "04 0000 a1a2a3a4 01 'mine'")}},
    {"Mumble without TCP", "mumble", kNone, {make_udp(kIn, "01"), make_udp(kOut, "02"), make_udp(kIn, "03")}},
    {"user profile with a marker", "custom", kStrong,
     {make_udp(kIn, "'hello'"), make_udp(kOut, "'welcome id=7 key=abcdef'"), make_udp(kIn, "'join name=somebody key=abcdef'")}},
    {"user profile without the marker", "custom", kNone,
     {make_udp(kIn, "'hello'"), make_udp(kOut, "'welcome'"), make_udp(kIn, "'join'")}},
};
// clang-format on

constexpr const char* kCustomProfile = R"(
[profiles.custom]
server_tokens = [{ prefix = "'welcome'", offset = 7, after = "'key='", length = 6 }]
remote_tokens = [{ prefix = "'join'", offset = 4, after = "'key='", length = 6 }]
)";

void mirror_step(TestTracker& tracker, const SessionKey& key, const Step& step) {
  PacketSpec spec = make_packet(key, step.is_outbound, step.payload);
  spec.tcp_flags = step.flags;
  spec.tcp_sequence = step.sequence;
  spec.tcp_acknowledgement = step.acknowledgement;
  tracker.mirror_packet(spec);
}

/// Mirrors the steps in `order`. With `is_duplicated`, each arrives twice, and all of them again 300 ms later.
ProofLevel run_case(TestTracker& tracker, const SessionKey& key, const Case& test_case, std::span<const size_t> order,
                    bool is_duplicated) {
  for (int pass = 0; pass < (is_duplicated ? 2 : 1); ++pass, tracker.now += 300ms) {
    for (const size_t index : order) {
      mirror_step(tracker, key, test_case.steps[index]);
      if (is_duplicated) mirror_step(tracker, key, test_case.steps[index]);
    }
  }
  return tracker.get_level(key);
}

TEST(Proof, ReachesTheSameLevelInEveryOrder) {
  for (const Case& test_case : kCases) {
    TestTracker tracker(make_spec(test_case.profile, "enforce", kCustomProfile));
    std::vector<size_t> order(test_case.steps.size());
    std::iota(order.begin(), order.end(), 0);
    SessionKey ipv4{kRemote, kServer, kRemotePort, kServerPort, test_case.steps[0].transport};
    SessionKey ipv6{kRemoteIpv6, kServerIpv6, kRemotePort, kServerPort, ipv4.transport};
    do {
      for (const bool is_duplicated : {false, true}) {
        ++ipv4.remote.low;
        ++ipv6.remote.high;
        for (const SessionKey& key : {ipv4, ipv6}) {
          EXPECT_EQ(run_case(tracker, key, test_case, order, is_duplicated), test_case.expected_level)
              << test_case.description << ", order " << testing::PrintToString(order) << ", " << to_string(key);
        }
      }
    } while (std::ranges::next_permutation(order).found);
  }
}

TEST(Proof, AdoptsABulkDownloadWithDelayedAcknowledgements) {
  constexpr uint32_t kSegmentsInFlight = 41;
  for (const auto& [parity, interval] :
       {std::pair{0U, 1ms}, {1U, 1ms}, {0U, 30ms}, {1U, 30ms}, {0U, 100ms}, {1U, 100ms}}) {
    TestTracker tracker;
    const SessionKey key{kRemote, kServer, static_cast<uint16_t>(kRemotePort + parity), 80, Transport::kTcp};
    for (uint32_t segment = 100; segment < 100 + 4 * kSegmentsInFlight; ++segment, tracker.now += interval) {
      mirror_step(tracker, key, make_tcp(kOut, kTcpAck, segment * 1000, 1, 1000));
      if (segment % 2 == parity)
        mirror_step(tracker, key, make_tcp(kIn, kTcpAck, 1, (segment - kSegmentsInFlight) * 1000));
    }
    EXPECT_EQ(tracker.get_level(key), kStrong) << parity << ", " << interval.count() << " ms per segment";
  }
}

TEST(Proof, AnyExchangeSufficesForGamesWithoutAPublishedProtocol) {
  for (const char* profile : {"ark", "cs2", "dayz", "minecraft", "nethernet", "rust"}) {
    TestTracker tracker(make_spec(profile));
    const SessionKey key{kRemote, kServer, kRemotePort, kServerPort};
    tracker.mirror_exchange(key);
    EXPECT_EQ(tracker.get_level(key), kWeak) << profile;
  }
}

TEST(Proof, AnUnknownMinecraftHandshakeGetsItsSessionOnlyIfTheServerAcceptsIt) {
  for (const bool is_accepted : {false, true}) {
    TestTracker tracker(make_spec("minecraft"));
    const SessionKey key{kRemote, kServer, kRemotePort, kServerPort, Transport::kTcp};
    mirror_step(tracker, key, make_tcp(kOut, kSynAck, 500, 11));
    mirror_step(tracker, key, make_tcp(kIn, kTcpAck, 11, 501, 64));
    for (uint32_t segment = 0; segment < 6; ++segment, tracker.now += 300ms) {
      const uint32_t sequence = 501 + 40 * (is_accepted ? segment : 0);  // A refusal is only retransmitted.
      mirror_step(tracker, key, make_tcp(kOut, kTcpAck, sequence, 75, 40));
      mirror_step(tracker, key, make_tcp(kIn, kTcpAck, 75, sequence + 40));
    }
    mirror_step(tracker, key, make_tcp(kOut, kTcpFin | kTcpAck, 541, 75));
    mirror_step(tracker, key, make_tcp(kIn, kTcpAck, 75, 542));
    EXPECT_EQ(tracker.get_level(key), is_accepted ? kStrong : kNone);
  }
}

TEST(Proof, LimitsTheTriesAgainstOneToken) {
  TestTracker tracker(make_spec("ddnet"));
  const SessionKey key{kRemote, kServer, kRemotePort, kServerPort};
  tracker.mirror_udp(key, kOut, "10 0000 02 'TKEN' 00000050");
  for (int guess = 0; guess < 0x100; ++guess) tracker.mirror_udp(key, kIn, fmt::format("10 0000 03 {:08x}", guess));
  EXPECT_EQ(tracker.get_level(key), kNone);
  tracker.mirror_udp(key, kOut, "10 0000 02 'TKEN' a1a2a3a4");
  tracker.mirror_udp(key, kIn, "10 0000 03 a1a2a3a4");
  EXPECT_EQ(tracker.get_level(key), kStrong);
}

TEST(Proof, LimitsTheTriesAgainstOneInitialSequenceNumberUntilTheServerSendsData) {
  for (const uint32_t wrong_count : {7, 8}) {
    TestTracker tracker;
    const SessionKey key{kRemote, kServer, kRemotePort, kServerPort, Transport::kTcp};
    for (uint32_t guess = 501 - wrong_count; guess <= 501; ++guess, tracker.now += 500ms) {
      mirror_step(tracker, key, make_tcp(kOut, kSynAck, 500, 11));
      mirror_step(tracker, key, make_tcp(kIn, kTcpAck, 11, guess));
    }
    EXPECT_EQ(tracker.get_level(key), wrong_count < 8 ? kStrong : kNone);
    mirror_step(tracker, key, make_tcp(kOut, kTcpAck, 501, 11, 40));
    mirror_step(tracker, key, make_tcp(kIn, kTcpAck, 11, 541));
    EXPECT_EQ(tracker.get_level(key), kStrong);
  }
}

}  // namespace
}  // namespace seawall::tracker
