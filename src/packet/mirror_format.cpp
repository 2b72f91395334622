#include "packet/mirror_format.h"

#include <bit>

namespace seawall {
namespace {

// RFC 2784 and RFC 2890. Each of the three flags adds a 4-byte field.
constexpr size_t kGreHeaderSize = 4;
constexpr unsigned kGreChecksumFlag = 0x8000;
constexpr unsigned kGreKeyFlag = 0x2000;
constexpr unsigned kGreSequenceFlag = 0x1000;
/// The version, and the flags of RFC 1701 with which a receiver must discard the packet.
constexpr unsigned kGreUnsupportedBits = 0x4c07;

constexpr uint16_t kGreTypeEthernet = 0x6558;
constexpr uint16_t kGreTypeErspan = 0x88be;
constexpr uint16_t kGreTypeErspan3 = 0x22eb;
constexpr uint16_t kGreTypeMellanox = 0x8949;

constexpr size_t kErspan2HeaderSize = 8;
constexpr size_t kMellanoxHeaderSize = 22;

/// See draft-foschiano-erspan, section 4.3.
std::optional<MirroredContent> parse_erspan3(ByteView copy, size_t offset) {
  constexpr size_t kHeaderSize = 12;
  constexpr size_t kPlatformHeaderSize = 8;
  constexpr unsigned kEthernetFrameType = 0;
  constexpr unsigned kIpFrameType = 2;
  offset += kHeaderSize;
  if (offset > copy.size()) return std::nullopt;
  const unsigned flags = load_big_endian_16(&copy[offset - 2]);
  const unsigned frame_type = flags >> 10U & 0x1fU;
  if (frame_type != kEthernetFrameType && frame_type != kIpFrameType) return std::nullopt;
  return MirroredContent{offset + (flags & 1U) * kPlatformHeaderSize, frame_type == kEthernetFrameType};
}

std::optional<MirroredContent> parse_gre(ByteView copy, size_t offset) {
  if (offset + kGreHeaderSize > copy.size()) return std::nullopt;
  const unsigned flags = load_big_endian_16(&copy[offset]);
  const uint16_t type = load_big_endian_16(&copy[offset + 2]);
  if ((flags & kGreUnsupportedBits) != 0) return std::nullopt;
  offset += kGreHeaderSize * (1 + std::popcount(flags & (kGreChecksumFlag | kGreKeyFlag | kGreSequenceFlag)));
  switch (type) {
    case kGreTypeErspan:  // Only the sequence number tells type II from type I, which has no header.
      return MirroredContent{offset + ((flags & kGreSequenceFlag) != 0 ? kErspan2HeaderSize : 0)};
    case kGreTypeErspan3:
      return parse_erspan3(copy, offset);
    case kGreTypeMellanox:
      return MirroredContent{offset + kMellanoxHeaderSize};
    case kGreTypeEthernet:
      return MirroredContent{offset};
    case kEtherTypeIpv4:
    case kEtherTypeIpv6:
      return MirroredContent{offset, false};
    default:
      return std::nullopt;
  }
}

std::optional<MirroredContent> parse_encapsulation(ByteView copy, MirrorFormat format) {
  switch (format) {
    case MirrorFormat::kVxlan:
      if ((copy[0] & kVxlanValidFlag) == 0) break;
      return MirroredContent{kVxlanHeaderSize};
    case MirrorFormat::kEthernet:
      return MirroredContent{};
    case MirrorFormat::kGre:
      return parse_gre(copy, 0);
    case MirrorFormat::kGreInIpv4:
      return parse_gre(copy, size_t{copy[0] & 0x0fU} * 4);
  }
  return std::nullopt;
}

}  // namespace

std::optional<MirroredContent> find_mirrored_content(ByteView copy, MirrorFormat format) {
  if (copy.empty()) return std::nullopt;
  const std::optional<MirroredContent> content = parse_encapsulation(copy, format);
  return content && content->offset < copy.size() ? content : std::nullopt;
}

std::span<uint8_t> convert_to_vxlan(std::span<uint8_t> copy, MirrorFormat format) {
  const std::optional<MirroredContent> content = find_mirrored_content(copy, format);
  if (!content) return copy.first(0);
  uint8_t* start = &copy[content->offset];
  if (!content->has_ethernet_header) {
    store_big_endian_16(start - 2, *start >> 4U == 4 ? kEtherTypeIpv4 : kEtherTypeIpv6);
    start -= kEthernetHeaderSize;
    std::memset(start, 0, kEthernetHeaderSize - 2);
  }
  return prepend_vxlan_header({start, copy.data() + copy.size()});
}

}  // namespace seawall
