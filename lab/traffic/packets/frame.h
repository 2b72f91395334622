#pragma once

#include <cstdint>
#include <optional>

#include "base/address.h"
#include "base/bytes.h"
#include "lab/traffic/model/address_plan.h"
#include "packet/builder.h"

namespace seawall::lab {

/// A 5-tuple in the lab's address plan.
struct Flow {
  uint64_t secret = 0;  ///< A hash of the tuple, from which the routes, sequence numbers and token derive.
  uint32_t remote = 0;  ///< The remote IPv4 address, or the number that determines the IPv6 one.
  uint32_t server = 0;  ///< The server index.
  uint16_t remote_port = 0;
  uint16_t server_port = 0;
  bool is_ipv6 = false;
  bool is_tcp = false;
};

enum class Message : uint8_t {
  kOpen,     ///< SYN, or kHelloPrefix.
  kAccept,   ///< SYN-ACK, or kChallengePrefix with the token.
  kConfirm,  ///< ACK, or kResponsePrefix with the token.
  kData,
  kProbe,
  kFin,
  kReset,
  kBlocked,
  kQuery,  ///< A2S_INFO, or its reply. Only UDP.
};

/// What is unusual about an IPv4 packet. The values from kShortIpHeader on make it malformed.
enum class Defect : uint8_t {
  kNone,
  kFirstFragment,
  kLaterFragment,
  kShortIpHeader,
  kExcessiveIpLength,
  kWrongIpVersion,
  kShortTransportHeader,
};

/// All that determines one datagram.
struct Frame {
  Flow flow;
  Direction direction = Direction::kInbound;
  Message message = Message::kData;
  uint16_t requested_size = 0;  ///< Of the IP packet.
  uint64_t tag = 0;             ///< Travels in the UDP payload or in the TCP timestamp option.
  uint32_t number_error = 0;    ///< Added to the acknowledgement number or the token; in a RST, to the sequence number.
  Defect defect = Defect::kNone;
};

/// Every byte that is not zero lies in this many bytes at the start of a datagram.
inline constexpr size_t kFrameHeadSize = 128;

inline constexpr size_t kTcpHeaderSizeWithTag = kTcpHeaderSize + 12;
inline constexpr size_t kTcpTagOffset = kTcpHeaderSize + 4;
inline constexpr size_t kUdpTagOffset = kUdpHeaderSize + 4;
/// A query's tag is in the padding that follows its text.
inline constexpr size_t kQueryTagOffset = kUdpHeaderSize + 28;

inline bool has_tcp_payload(Message message) {
  return message == Message::kData || message == Message::kProbe || message == Message::kBlocked;
}
inline size_t get_ip_header_size(bool is_ipv6) { return is_ipv6 ? kIpv6HeaderSize : kIpv4HeaderSize; }

inline size_t get_ip_size(const Frame& frame) {
  const size_t header_size = get_ip_header_size(frame.flow.is_ipv6);
  if (frame.flow.is_tcp && !has_tcp_payload(frame.message)) return header_size + kTcpHeaderSizeWithTag;
  if (frame.message == Message::kQuery) return header_size + kQueryTagOffset + sizeof(frame.tag);
  const size_t segment_size_min =
      frame.flow.is_tcp ? kTcpHeaderSizeWithTag + kProbePrefix.size() : kUdpHeaderSize + kTokenOffset + kTokenSize;
  return std::max<size_t>(frame.requested_size, header_size + segment_size_min);
}

inline size_t get_datagram_size(const Frame& frame) { return kDatagramIpOffset + get_ip_size(frame); }

inline uint32_t get_initial_sequence_number(const Flow& flow, Direction direction) {
  return static_cast<uint32_t>(direction == Direction::kInbound ? flow.secret : flow.secret >> 32);
}

/// Writes the first kFrameHeadSize bytes of the VXLAN datagram, with valid checksums. The rest of it must be zero.
///
/// It is several times cheaper than the general builder, because it computes checksums from the fields.
void write_frame(const Frame& frame, uint8_t* datagram);

/// Returns the tag of a datagram that write_frame() wrote, whatever its defect.
std::optional<uint64_t> read_tag(ByteView datagram);
/// Returns the IP packet, without padding, in a datagram of at least the size of its headers.
ByteView get_ip_packet(ByteView datagram);
uint32_t hash_ip_packet(ByteView datagram);

/// A TCP segment that a filter sent to a client in a server's name.
struct Challenge {
  uint32_t remote = 0;
  uint16_t remote_port = 0;
  uint32_t acknowledgement = 0;
  uint32_t server = 0;
  uint16_t server_port = 0;
};

/// Returns a value if `datagram` is a TCP segment from a protected address.
std::optional<Challenge> read_challenge(ByteView datagram);

}  // namespace seawall::lab
