// Sequences of packets of a few flows, as a filter classifies them and as a tracker confirms them from the mirror. The
// seeds are the first packets of the generated captures.
#include "cli/inspect/capture_file.h"
#include "packet/mirror_format.h"
#include "packet/parser.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/unit/filter/test_filter.h"
#include "tests/unit/tracker/tracker_fixture.h"

namespace seawall::fuzz {
namespace {

using namespace std::chrono_literals;

/// The port of the first shipped profile. Each further profile has the next port.
constexpr uint16_t kFirstPort = 3000;
constexpr size_t kPacketCountMax = 32;

enum Flag : uint8_t { kOutbound = 1, kIpv6 = 2, kHasSession = 4, kMoreFragments = 8, kEndsBatch = 16, kIsCut = 32 };

/// Precedes each packet's payload in the input.
struct PacketHeader {
  uint32_t tcp_sequence = 0;
  uint32_t tcp_acknowledgement = 0;
  uint8_t flags = 0;
  uint8_t protocol = 0;
  uint8_t profile_index = 0;
  uint8_t tcp_flags = 0;  ///< Also the ICMP type.
  uint8_t fragment_index = 0;
  uint8_t delay_centiseconds = 0;
  uint8_t overload_level = 0;
  uint8_t patch_offset = 0;  ///< In the built datagram. With kIsCut, also its size.
  uint8_t patch_bits = 0;    ///< Inverted at patch_offset.
  uint8_t remote_port_offset = 0;
  uint16_t payload_size = 0;
};

std::string format_profile_rules() {
  std::string services;
  uint16_t port = kFirstPort;
  for (const rules::Profile& profile : rules::get_shipped_profiles()) {
    services += fmt::format("'udp/{0}:{1}', 'tcp/{0}{2}', ", port++, profile.name,
                            profile.name == "minecraft" ? ":minecraft" : "");
  }
  return fmt::format(
      "[[protected]]\nprefix = '198.18.0.0/24'\nservices = [{0}]\n"
      "[[protected]]\nprefix = '2001:db8:1::/48'\nservices = [{0}]\n"
      "[[rule]]\naction = 'block'\npayload = \"'bad' ?? 80/c0\"\npayload_offset = 4\n",
      services);
}

/// Flows without kHasSession have another remote address in each `input_number`, so no earlier input has changed them.
SessionKey make_key(const PacketHeader& header, uint32_t input_number) {
  const uint32_t remote_number = (header.flags & kHasSession) != 0 ? 0 : 1 + input_number % 0xff'fffe;
  const bool is_ipv6 = (header.flags & kIpv6) != 0;
  return {is_ipv6 ? Address{0x3fffULL << 48 | remote_number, 1} : filter::make_spoofed_address(remote_number),
          is_ipv6 ? tracker::kServerIpv6 : Address::from_ipv4(0xc612'000a),
          static_cast<uint16_t>(50'000 + header.remote_port_offset % 2),
          static_cast<uint16_t>(kFirstPort + header.profile_index % 32),
          header.protocol == kProtocolTcp ? Transport::kTcp : Transport::kUdp};
}

Bytes build_patched_datagram(const PacketHeader& header, const SessionKey& key, ByteView payload) {
  PacketSpec spec = tracker::make_packet(key, (header.flags & kOutbound) != 0, payload);
  spec.protocol = header.protocol;
  spec.tcp_flags = spec.icmp_type = header.tcp_flags;
  spec.tcp_sequence = header.tcp_sequence;
  spec.tcp_acknowledgement = header.tcp_acknowledgement;
  spec.fragment_offset = header.fragment_index * 8;
  spec.has_more_fragments = (header.flags & kMoreFragments) != 0;
  Bytes datagram = build_datagram(spec);
  if (header.patch_offset < datagram.size()) {
    datagram[header.patch_offset] ^= header.patch_bits;
    if ((header.flags & kIsCut) != 0) datagram.resize(header.patch_offset);
  }
  return {datagram.begin(), datagram.end()};  // Without spare capacity, so that ASan sees a read past the end.
}

class Site {
 public:
  Site() {
    filter_.context.holds_fragments = true;
    filter_.filter.enable_shedding();
    tracker_.establishes = false;
  }

  void add_session(const SessionKey& key) {
    filter_.table.merge(std::array{SessionEntry{key, {Tick{1100}, ProofLevel::kWeak}}}, true);
    tracker_.add_session(key, ProofLevel::kWeak);
  }

  void process_batch(std::vector<Bytes>& datagrams, const PacketHeader& last_header) {
    tracker_.now = filter_.context.now += last_header.delay_centiseconds * 10ms;
    const std::vector<ByteView> views(datagrams.begin(), datagrams.end());
    tracker_.mirror_datagrams(views);
    tracker_.intake.get_probe_reply_collector().take_replies(tracker_.now, [](const ProbeReply&) {});
    tracker_.count_hints();
    tracker_.confirmations.clear();

    filter_.context.overload_level = static_cast<filter::OverloadLevel>(
        last_header.overload_level % (static_cast<int>(filter::OverloadLevel::kOverflowing) + 1));
    filter_.filter.classify_batch(views, filter_.context);
    check_output();
    std::vector<filter::FragmentGroup> groups;
    filter_.state.fragment_buffer.sweep_datagrams(filter_.context.now, 1, groups);
    if (!groups.empty()) {
      filter_.filter.classify_fragment_groups(groups, filter_.context);
      check_output();
    }
    datagrams.clear();
  }

 private:
  /// A challenge is a valid packet, and no larger than its request.
  void check_output() {
    filter::Filter& filter = filter_.filter;
    Packet packet;
    for (const size_t index : filter.get_challenged_indexes()) {
      Bytes request(filter.get_datagrams()[index].begin(), filter.get_datagrams()[index].end());
      const ByteView challenge = filter.rewrite_as_challenge(request);
      SEAWALL_ASSERT(challenge.size() <= request.size() && parse_datagram(challenge, packet) == ParseResult::kOk);
    }
    filter.get_query_responder().take_packets([&](const filter::GeneratedPacket& generated) {
      SEAWALL_ASSERT(parse_datagram(generated.datagram, packet) == ParseResult::kOk);
    });
    filter.free_fragments();
  }

  filter::TestFilter filter_{format_profile_rules()};
  tracker::TestTracker tracker_{rules::parse_rules("version = 1\n" + format_profile_rules(), "rules.toml")};
};

Bytes convert_capture(const std::string& name, std::string_view profile_name) {
  const std::vector<rules::Profile>& profiles = rules::get_shipped_profiles();
  const auto profile_index = std::ranges::find(profiles, profile_name, &rules::Profile::name) - profiles.begin();
  Bytes seed;
  size_t packet_count = 0;
  std::optional<Endpoint> client;
  read_capture(fmt::format("tests/fixtures/generated-captures/{}.pcap", name), [&](Duration, ByteView frame) {
    Bytes buffer(kMirrorHeadroom);
    ByteWriter(buffer).write_raw(frame);
    Packet packet;
    const ByteView datagram = convert_to_vxlan(std::span(buffer).subspan(kMirrorHeadroom), MirrorFormat::kEthernet);
    if (++packet_count > 10 || parse_datagram(datagram, packet) != ParseResult::kOk) return;
    const Endpoint source{packet.source, packet.source_port};
    if (!client) client = source;
    ByteWriter(seed).write(PacketHeader{.flags = static_cast<uint8_t>(kEndsBatch | (source == client ? 0 : kOutbound)),
                                        .protocol = packet.protocol,
                                        .profile_index = static_cast<uint8_t>(profile_index),
                                        .delay_centiseconds = 2,
                                        .payload_size = static_cast<uint16_t>(packet.get_payload().size())});
    ByteWriter(seed).write_raw(packet.get_payload());
  });
  return seed;
}

}  // namespace

std::vector<Bytes> make_seed_inputs() {
  std::vector<Bytes> seeds{convert_capture("dtls-pre-standard", "dtls"), convert_capture("quic-id-switch", "quic"),
                           convert_capture("gamespy4", "minecraft")};
  for (const char* name : {"factorio", "fivem", "gns", "goldsrc"}) seeds.push_back(convert_capture(name, name));
  ByteWriter handshake(seeds.emplace_back());
  handshake.write(PacketHeader{10, 0, kEndsBatch, kProtocolTcp, 0, kTcpSyn});
  handshake.write(PacketHeader{20, 11, kEndsBatch | kOutbound, kProtocolTcp, 0, kTcpSyn | kTcpAck});
  handshake.write(PacketHeader{11, 21, kEndsBatch, kProtocolTcp, 0, kTcpAck});
  ByteWriter fragments(seeds.emplace_back());
  fragments.write(PacketHeader{.flags = kHasSession, .protocol = kProtocolUdp, .fragment_index = 151});
  fragments.write(PacketHeader{.flags = kHasSession | kMoreFragments, .protocol = kProtocolUdp, .payload_size = 1200});
  fragments.write_raw(Bytes(1200));
  return seeds;
}

bool test_input(ByteView input) {
  static Site site;
  static uint32_t input_number = 0;
  ++input_number;
  std::vector<Bytes> datagrams;
  PacketHeader header;
  ByteReader reader(input);
  for (size_t count = 0; count < kPacketCountMax && reader.get_remaining_size() >= sizeof(header); ++count) {
    header = reader.read<PacketHeader>();
    const ByteView payload = reader.read_raw(std::min<size_t>(header.payload_size % 2048, reader.get_remaining_size()));
    const SessionKey key = make_key(header, input_number);
    if ((header.flags & kHasSession) != 0) site.add_session(key);
    datagrams.push_back(build_patched_datagram(header, key, payload));
    if ((header.flags & kEndsBatch) != 0) site.process_batch(datagrams, header);
  }
  if (!datagrams.empty()) site.process_batch(datagrams, header);
  return input.size() >= sizeof(header);
}

}  // namespace seawall::fuzz
