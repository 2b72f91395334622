#pragma once

#include <algorithm>
#include <cstring>
#include <optional>

#include "base/bytes.h"
#include "packet/mirror_thinning.h"
#include "packet/wire.h"

namespace seawall {

/// Is cheaper than find_thinning_marker, whose result GCC assembles on the stack. `datagram` is as there.
inline bool has_thinning_marker(ByteView datagram) {
  constexpr thinning::Marker kMarker;
  return std::memcmp(&datagram[kVxlanHeaderSize + thinning::kMarkerOffset], kMarker.prefix, sizeof(kMarker.prefix)) ==
         0;
}

/// Returns the marker of a VXLAN `datagram` with a whole Ethernet header, if it comes from a thinned mirror.
inline std::optional<thinning::Marker> find_thinning_marker(ByteView datagram) {
  if (!has_thinning_marker(datagram)) return std::nullopt;
  thinning::Marker marker;
  const uint8_t* address = &datagram[kVxlanHeaderSize + thinning::kMarkerOffset];
  marker.omitted_count = std::min(address[offsetof(thinning::Marker, omitted_count)], thinning::kOmittedCountMax);
  marker.weight = std::min(address[offsetof(thinning::Marker, weight)], thinning::kSamplePeriod);
  return marker;
}

}  // namespace seawall
