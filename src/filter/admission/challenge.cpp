#include "filter/admission/challenge.h"

#include <sodium/crypto_shorthash.h>

#include <array>

#include "packet/ip_builder.h"
#include "packet/parser.h"

namespace seawall::filter {
namespace {

constexpr int kTicksPerEpochLog2 = 4;
constexpr uint32_t kEpochMask = UINT32_MAX >> kTicksPerEpochLog2;
/// These bits of a cookie hold the low bits of its epoch, so that verification computes one MAC.
constexpr uint32_t kEpochHintMask = 3;
constexpr size_t kA2sChallengeSize = 9;
constexpr std::string_view kInfoRequest{"\xff\xff\xff\xffTSource Engine Query\0", 25};

uint32_t make_cookie(uint64_t mac, uint32_t epoch) {
  return (static_cast<uint32_t>(mac) & ~kEpochHintMask) | (epoch & kEpochHintMask);
}

uint64_t compute_mac(const SecretKey& key, const Packet& packet, uint32_t epoch) {
  static_assert(crypto_shorthash_KEYBYTES <= sizeof(key) && crypto_shorthash_BYTES == sizeof(uint64_t));
  const uint64_t ports =
      uint64_t{epoch & kEpochMask} << 32 | uint64_t{packet.source_port} << 16 | packet.destination_port;
  std::array<uint64_t, 5> input{ports, packet.source.low, packet.destination.low, packet.source.high,
                                packet.destination.high};
  if (packet.is_ipv4()) input[1] = packet.source.low << 32 | packet.destination.to_ipv4();
  uint64_t mac = 0;
  crypto_shorthash(reinterpret_cast<uint8_t*>(&mac), reinterpret_cast<const uint8_t*>(input.data()),
                   packet.is_ipv4() ? 2 * sizeof(uint64_t) : sizeof(input), key.data());
  return mac;
}

[[gnu::always_inline]] inline size_t write_challenge_packet(const SecretKey& key, const Packet& request, Tick tick,
                                                            std::span<uint8_t> output) {
  const uint32_t epoch = tick.value >> kTicksPerEpochLog2;
  const uint64_t mac = compute_mac(key, request, epoch);
  if (request.protocol == kProtocolUdp) [[unlikely]] {
    std::array<uint8_t, kA2sChallengeSize> payload{0xff, 0xff, 0xff, 0xff, 'A'};
    store_big_endian_32(&payload[5], make_cookie(mac, epoch));
    return write_ip_packet({.source = request.destination,
                            .destination = request.source,
                            .source_port = request.destination_port,
                            .destination_port = request.source_port,
                            .payload = payload},
                           output);
  }
  // The sequence number is secret too: a tracker that sees the challenge takes its acknowledgement as proof.
  return write_ip_packet({.source = request.destination,
                          .destination = request.source,
                          .protocol = kProtocolTcp,
                          .source_port = request.destination_port,
                          .destination_port = request.source_port,
                          .tcp_flags = kTcpAck,
                          .tcp_sequence = static_cast<uint32_t>(mac >> 32),
                          .tcp_acknowledgement = make_cookie(mac, epoch)},
                         output);
}

}  // namespace

bool is_a2s_request(const Packet& packet) {
  if (packet.protocol != kProtocolUdp || packet.fragment != Fragment::kNone) return false;
  const std::string_view payload = to_string_view(packet.get_payload());
  if (payload.size() == kA2sChallengeSize)
    return payload.starts_with("\xff\xff\xff\xffU") || payload.starts_with("\xff\xff\xff\xffV");
  return (payload.size() == kInfoRequest.size() || payload.size() == kInfoRequest.size() + sizeof(uint32_t)) &&
         payload.starts_with(kInfoRequest);
}

uint32_t read_a2s_cookie(const Packet& packet) {
  const ByteView payload = packet.get_payload();
  const uint32_t cookie = load_big_endian_32(payload.last<4>().data());
  return payload.size() == kInfoRequest.size() || cookie == UINT32_MAX ? 0 : cookie;
}

[[gnu::flatten, gnu::noinline]] size_t Challenger::write_challenge(const Packet& request, Tick tick,
                                                                   std::span<uint8_t> output) const {
  return write_challenge_packet(key_.get_keys().current, request, tick, output);
}

[[gnu::flatten]] std::span<uint8_t> Challenger::rewrite_datagram(std::span<uint8_t> datagram, Tick tick) const {
  // A flood's usual packet stays in registers, and its family and protocol are constants for the builder.
  size_t size = 0;
  const auto write_plain = [&](const Packet& request) __attribute__((always_inline)) {
    size = write_challenge_packet(key_.get_keys().current, request, tick, datagram.subspan(kPlainIpOffset));
  };
  if (visit_plain_datagram<true>(datagram, Truncation::kRefuse, write_plain)) [[likely]] {
    return datagram.first(kPlainIpOffset + size);
  }
  Packet request;  // NOLINT(*-member-init): the parser sets every member
  parse_datagram(datagram, request);
  const auto ip_offset = static_cast<size_t>(request.ip_header - datagram.data());
  return datagram.first(ip_offset + write_challenge(request, tick, datagram.subspan(ip_offset)));
}

bool Challenger::verify_answer(const Packet& packet, Tick tick) const {
  const uint32_t cookie = packet.protocol == kProtocolTcp ? packet.get_tcp_sequence()
                                                          : load_big_endian_32(packet.get_payload().last<4>().data());
  return verify_cookie(packet, cookie, UINT32_MAX, tick, /*age_max=*/1);
}

uint32_t Challenger::compute_positive_cookie(const Packet& request, Tick tick) const {
  const uint32_t epoch = tick.value >> kTicksPerEpochLog2;
  return make_cookie(compute_mac(key_.get_keys().current, request, epoch), epoch) & INT32_MAX;
}

bool Challenger::verify_cookie(const Packet& packet, uint32_t cookie, uint32_t mask, Tick tick,
                               uint32_t age_max) const {
  // The filter that sent the challenge may have been a tick ahead of this one.
  const uint32_t newest_epoch = (tick + 1).value >> kTicksPerEpochLog2;
  for (uint32_t age = (newest_epoch - cookie) & kEpochHintMask; age <= age_max; age += kEpochHintMask + 1) {
    const auto is_made_with = [&, epoch = newest_epoch - age](const SecretKey& key) {
      return cookie == (make_cookie(compute_mac(key, packet, epoch), epoch) & mask);
    };
    const AcceptedKeys& keys = key_.get_keys();
    if (is_made_with(keys.current) || (keys.alternate && is_made_with(*keys.alternate))) return true;
  }
  return false;
}

}  // namespace seawall::filter
