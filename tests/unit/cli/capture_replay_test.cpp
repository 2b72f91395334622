// Replays captures through a filter and a tracker that share one table:
//
//   remote --> filter --> server
//      ^          | clean side and replies
//      +----------+--> tracker --> table
//
// Each is replayed from its start, and from the middle of its flow in observe and in enforce mode. Third-party captures
// are not in the repository; they are replayed if SEAWALL_PUBLIC_CAPTURES names their directory.
#include <fmt/format.h>

#include "cli/inspect/capture_file.h"
#include "filter/filter.h"
#include "packet/parser.h"
#include "tests/unit/tracker/tracker_fixture.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;
using enum ProofLevel;

struct Case {
  const char* file_name;
  const char* profile;
  uint16_t server_port;  ///< Zero selects every packet to the first packet's destination.
  uint16_t remote_port;
  const char* expected_reasons;  ///< For the flow's inbound packets from the start, without repetitions.
  ProofLevel expected_level;
  ProofLevel expected_observed_level;  ///< From the middle, in observe mode.
  ProofLevel expected_enforced_level;  ///< From the middle, in enforce mode.
  /// The capture shows the replies to `remote_port` after the client's NAT has changed them to this port.
  uint16_t translated_port = 0;
};

constexpr const char* kJoin = "admitted provisional established";

// clang-format off
const std::vector<Case> kOwnCases{
    {"ddnet.pcap", "ddnet", 8303, 24928, kJoin, kStrong, kMature, kNone},
    {"ddnet.pcap", "ddnet", 8303, 63315, "query", kNone, kNone, kNone},
    {"dtls.pcap", "dtls", 4433, 34371, kJoin, kStrong, kMature, kNone},
    {"enet.pcap", "enet", 30120, 43819, kJoin, kWeak, kMature, kWeak},
    {"minecraft.pcap", "minecraft", 25565, 39826, kJoin, kStrong, kStrong, kStrong},  // node-minecraft-protocol
    {"minetest.pcap", "minetest", 30000, 48992, kJoin, kWeak, kMature, kWeak},
    {"mumble.pcap", "mumble", 64738, 58164, kJoin, kStrong, kStrong, kStrong},
    {"mumble.pcap", "mumble", 64738, 53580, "admitted established", kStrong, kStrong, kStrong},
    {"openarena.pcap", "quake3", 27960, 27999, kJoin, kStrong, kMature, kNone},
    {"openarena.pcap", "quake3", 27960, 59014, "query", kNone, kNone, kNone},
    {"openarena.pcap", "generic", 27960, 59014, "query", kNone, kNone, kNone},
    {"openarena-rebind.pcap", "quake3", 27960, 28111, kJoin, kWeak, kMature, kNone, 27999},
    {"quic.pcap", "quic", 4433, 41360, kJoin, kStrong, kMature, kNone},
    {"quic-retry.pcap", "quic", 4433, 49636, kJoin, kStrong, kMature, kNone},
    {"teeworlds.pcap", "teeworlds", 8303, 52335, kJoin, kStrong, kMature, kWeak},
    {"teeworlds-outage.pcap", "teeworlds", 8303, 55568, kJoin, kStrong, kMature, kWeak},
    {"turn.pcap", "turn", 3478, 52522, "query", kNone, kNone, kNone},
    {"turn.pcap", "turn", 3478, 52506, kJoin, kStrong, kMature, kNone},
    {"turn.pcap", "turn", 3478, 56329, kJoin, kStrong, kMature, kNone},
    {"webrtc.pcap", "nethernet", 45352, 48293, kJoin, kStrong, kStrong, kStrong},  // Chromium
};

const std::vector<Case> kPublicCases{
    {"ndpi-discord.pcap", "generic", 50004, 57955, kJoin, kWeak, kMature, kWeak},
    {"ndpi-dtls2.pcap", "dtls", 61457, 53045, kJoin, kStrong, kMature, kNone},
    {"ndpi-mumble.pcapng", "mumble", 64738, 50085, "query", kNone, kNone, kNone},
    {"ndpi-raknet.pcap", "raknet", 60030, 44501, kJoin, kWeak, kMature, kWeak},
    {"ndpi-source_engine.pcap", "source", 27015, 20595, "query", kNone, kNone, kNone},
    {"ndpi-steam.pcapng", "generic", 443, 54243, kJoin, kStrong, kStrong, kStrong},
    {"ndpi-teamspeak3.pcap", "teamspeak3", 9987, 53187, "admitted provisional", kNone, kNone, kNone},
    {"zeek-missing-syn.pcap", "generic", 80, 56730, "out_of_state established", kStrong, kStrong, kStrong},
    {"zeek-tcp-fast-open.pcap", "generic", 80, 55534, kJoin, kStrong, kStrong, kStrong},
    {"ndpi-bfd.pcap", "generic", 0, 0, "admitted provisional admitted provisional", kNone, kNone, kNone},
    {"zeek-erspanII.pcap", "generic", 0, 0, "other_protocol", kNone, kNone, kNone},
    {"zeek-icmp-destunreach-udp.pcap", "generic", 0, 0, "unrelated_icmp", kNone, kNone, kNone},
    {"zeek-icmp6-toobig.pcap", "generic", 0, 0, "unrelated_icmp", kNone, kNone, kNone},
    {"zeek-icmp_dot1q.pcap", "generic", 0, 0, "icmp", kNone, kNone, kNone},
    {"zeek-ip6-hoa-udp-good-chksum.pcap", "generic", 0, 0, "admitted", kNone, kNone, kNone},
    {"zeek-ipv6-fragmented-dns.pcap", "generic", 0, 0, "admitted provisional", kNone, kNone, kNone},
    {"zeek-mixed-vlan-mpls.pcap", "generic", 0, 0, kJoin, kStrong, kStrong, kStrong},
};
// clang-format on

struct CapturedPacket {
  Duration gap;  ///< Since the previous packet.
  Bytes datagram;
  bool is_inbound = false;
  bool is_selected = false;
};

struct Capture {
  std::vector<CapturedPacket> packets;
  std::optional<SessionKey> key;  ///< Of the selected flow.
};

/// Loopback captures have one address at both ends, so the end that lacks `server_port` gets another.
void separate_addresses(Bytes& datagram, Packet& packet, uint16_t server_port) {
  if (packet.source != packet.destination) return;
  uint8_t* remote = &datagram[packet.ip_header - datagram.data() + (packet.source_port == server_port ? 16 : 12)];
  store_big_endian_32(remote, tracker::kRemote.to_ipv4());
  parse_datagram(datagram, packet);
}

Capture load_capture(const std::filesystem::path& directory, const Case& test_case) {
  Capture capture;
  std::vector<Packet> headers;
  Duration previous_time{};
  read_capture(directory / test_case.file_name, [&](Duration time, ByteView frame) {
    Bytes datagram{kVxlanValidFlag, 0, 0, 0, 0, 0, 1, 0};
    std::ranges::copy(frame, std::back_inserter(datagram));
    Packet packet{};
    if (parse_datagram(datagram, packet) != ParseResult::kOk) return;
    separate_addresses(datagram, packet, test_case.server_port);
    const bool has_ports =
        packet.destination_port == test_case.server_port && packet.source_port == test_case.remote_port;
    if (!capture.key && (has_ports || test_case.server_port == 0)) capture.key = filter::make_inbound_key(packet);
    if (capture.key && test_case.translated_port != 0 && packet.destination_port == test_case.translated_port) {
      store_big_endian_16(&datagram[packet.transport_header + 2 - datagram.data()], test_case.remote_port);
    }
    // Some captures jump by years, in either direction.
    capture.packets.push_back({std::clamp<Duration>(time - std::exchange(previous_time, time), 0s, 5s), datagram});
    headers.push_back(packet);
  });
  for (size_t index = 0; index < headers.size(); ++index) {
    CapturedPacket& packet = capture.packets[index];
    packet.is_inbound = headers[index].destination == capture.key.value().server;
    packet.is_selected =
        packet.is_inbound && (test_case.server_port == 0 || filter::make_inbound_key(headers[index]) == capture.key);
  }
  return capture;
}

struct ReplayResult {
  std::string reasons;
  ProofLevel level;
};

ReplayResult replay_capture(const Capture& capture, size_t first_index, const char* profile, const char* mode) {
  tracker::TestTracker tracker(rules::parse_rules(
      fmt::format("version = 1\nprotected = [{{ prefix = '{}', mode = '{}', services = ['tcp/*:{}', 'udp/*:{}'] }}]",
                  to_string(capture.key->server), mode, profile, profile),
      "replay.toml"));
  filter::SharedState state(tracker.table, tracker.address_index, {.flow_cache_line_count = 1024});
  filter::Filter filter(state);
  std::vector<std::string_view> reasons;
  for (const CapturedPacket& packet : std::span(capture.packets).subspan(first_index)) {
    tracker.now += packet.gap;
    const std::array datagrams{ByteView(packet.datagram)};
    if (packet.is_inbound) {
      const filter::Verdict verdict = filter.classify_batch(datagrams, {tracker.now, &tracker.rule_set})[0];
      if (packet.is_selected) reasons.push_back(get_text(verdict.reason).name);
      if (verdict.get_disposition() != filter::Disposition::kForward) continue;
    }
    tracker.mirror_datagrams(datagrams);
  }
  reasons.erase(std::unique(reasons.begin(), reasons.end()), reasons.end());
  return {fmt::to_string(fmt::join(reasons, " ")), tracker.get_level(*capture.key)};
}

/// Returns the index of the middle one of the flow's inbound packets.
size_t find_middle(const Capture& capture) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < capture.packets.size(); ++index) {
    if (capture.packets[index].is_selected) indexes.push_back(index);
  }
  return indexes.at(indexes.size() / 2);
}

void check_cases(const std::filesystem::path& directory, std::span<const Case> cases) {
  for (const Case& test_case : cases) {
    SCOPED_TRACE(fmt::format("{} from port {}", test_case.file_name, test_case.remote_port));
    const Capture capture = load_capture(directory, test_case);
    const ReplayResult whole = replay_capture(capture, 0, test_case.profile, "enforce");
    EXPECT_EQ(whole.reasons, test_case.expected_reasons);
    EXPECT_EQ(whole.level, test_case.expected_level);
    const size_t middle = find_middle(capture);
    EXPECT_EQ(replay_capture(capture, middle, test_case.profile, "observe").level, test_case.expected_observed_level);
    EXPECT_EQ(replay_capture(capture, middle, test_case.profile, "enforce").level, test_case.expected_enforced_level);
  }
  for (const auto& file : std::filesystem::directory_iterator(directory)) {
    if (file.path().filename() == "admission") continue;  // test_admission_captures.py replays those.
    const auto names_file = [&](const Case& test_case) { return file.path().filename() == test_case.file_name; };
    EXPECT_TRUE(file.path().extension() == ".md" || std::ranges::any_of(cases, names_file)) << file.path();
  }
}

TEST(CaptureReplay, OwnCaptures) { check_cases("tests/captures", kOwnCases); }

TEST(CaptureReplay, PublicCaptures) {
  const char* directory = std::getenv("SEAWALL_PUBLIC_CAPTURES");  // NOLINT(concurrency-mt-unsafe)
  if (directory == nullptr) GTEST_SKIP() << "SEAWALL_PUBLIC_CAPTURES is not set";
  check_cases(directory, kPublicCases);
}

}  // namespace
}  // namespace seawall
