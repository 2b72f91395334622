#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace seawall {

/// The totals of a thinner since it was attached.
struct ThinnerStatus {
  uint64_t flow_count_max = 0;
  uint64_t packet_count = 0;
  uint64_t copy_count = 0;
  /// The copies of flows for which the cache had no room.
  uint64_t uncached_count = 0;
};

// A thinner is a tc filter at the egress of the Ethernet interface `device`, into which a host mirrors. It outlives
// this process. These functions throw an Error if the interface does not exist or the kernel refuses.

/// Atomically replaces any earlier thinner of `device`.
void attach_thinner(const std::string& device, uint64_t flow_count_max);
/// Does nothing if `device` has no thinner.
void detach_thinner(const std::string& device);
/// Returns nothing if `device` has no thinner.
std::optional<ThinnerStatus> read_thinner_status(const std::string& device);

}  // namespace seawall
