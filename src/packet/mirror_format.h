#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "packet/wire.h"

namespace seawall {

/// What the bytes of a mirror copy start with.
enum class MirrorFormat : uint8_t {
  kVxlan,
  kEthernet,   ///< The frame itself, from a tap or a local mirror port.
  kGre,        ///< A GRE header: ERSPAN I, II or III, or Ethernet or IP in GRE.
  kGreInIpv4,  ///< The same after its outer IPv4 header.
};

/// Where a mirror copy holds the original packet.
struct MirroredContent {
  size_t offset = 0;
  bool has_ethernet_header = true;  ///< Otherwise it starts with the IP header.

  bool operator==(const MirroredContent&) const = default;
};

/// Parses the encapsulation of `copy`. Returns nothing if it is unknown, truncated or followed by no content.
std::optional<MirroredContent> find_mirrored_content(ByteView copy, MirrorFormat format);

/// Overwrites the bytes before an Ethernet `frame`, and returns the VXLAN datagram.
inline std::span<uint8_t> prepend_vxlan_header(std::span<uint8_t> frame) {
  uint8_t* start = frame.data() - kVxlanHeaderSize;
  std::memset(start, 0, kVxlanHeaderSize);
  *start = kVxlanValidFlag;
  return {start, kVxlanHeaderSize + frame.size()};
}

/// convert_to_vxlan may overwrite this many bytes before its input.
inline constexpr size_t kMirrorHeadroom = kVxlanHeaderSize + kEthernetHeaderSize;

/// Replaces the encapsulation of `copy` in place, so that the packet path parses one format only. Returns the VXLAN
/// datagram, which is empty, and thus malformed, if find_mirrored_content fails.
std::span<uint8_t> convert_to_vxlan(std::span<uint8_t> copy, MirrorFormat format);

}  // namespace seawall
