#pragma once

#include <algorithm>
#include <cstring>
#include <optional>

#include "base/bytes.h"
#include "packet/mirror_thinning.h"
#include "packet/wire.h"

namespace seawall {

/// Returns the marker of a VXLAN `datagram` with a whole Ethernet header, if it comes from a thinned mirror.
inline std::optional<thinning::Marker> find_thinning_marker(ByteView datagram) {
  thinning::Marker marker;
  const uint8_t* address = &datagram[kVxlanHeaderSize + thinning::kMarkerOffset];
  if (std::memcmp(address, marker.prefix, sizeof(marker.prefix)) != 0) return std::nullopt;
  marker.omitted_count = std::min(address[offsetof(thinning::Marker, omitted_count)], thinning::kOmittedCountMax);
  marker.weight = std::min(address[offsetof(thinning::Marker, weight)], thinning::kSamplePeriod);
  return marker;
}

}  // namespace seawall
