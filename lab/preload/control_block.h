#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

namespace seawall::lab {

/// Environment variable that gives the preloaded library the path of its control block.
inline constexpr const char* kControlBlockVariable = "SEAWALL_LAB_CONTROL_BLOCK";

/// A node's clock error as a continuous, piecewise linear function of CLOCK_MONOTONIC.
///
/// The lab puts `knee_ns` slightly in the future, so a reader gets the same error from the old and the new function
/// while they are exchanged, and the node's monotonic clocks never step back.
struct ClockSkew {
  std::int64_t knee_ns = 0;
  std::int64_t error_at_knee_ns = 0;
  double slope_before_knee = 0;
  double slope_after_knee = 0;

  [[nodiscard]] std::int64_t get_error_ns(std::int64_t monotonic_ns) const {
    const std::int64_t distance_ns = monotonic_ns - knee_ns;
    const double slope = distance_ns < 0 ? slope_before_knee : slope_after_knee;
    return error_at_knee_ns + static_cast<std::int64_t>(static_cast<double>(distance_ns) * slope);
  }
};

/// How one node reaches another. Ports are in host byte order; every node of a local cluster is on 127.0.0.1.
struct PeerRoute {
  std::uint16_t peer_port = 0;
  std::uint16_t proxy_port = 0;    ///< Connections to `peer_port` go here instead.
  std::uint16_t summary_port = 0;  ///< Datagrams to the ports from this one are dropped while `is_cut`.
  std::uint16_t summary_port_count = 0;
  std::uint32_t summary_relay_address = 0;  ///< If not 0, those datagrams go to the same port of this address.
  std::atomic<bool> is_cut = false;
};

/// The faults of one node, in a file that the lab and the preloaded library both map. Only the lab writes,
/// except the mutable members, with which the node shows that a fault reached it.
/// Each atomic is an independent setting, except `skew_index`, whose release store publishes an element of `skews`.
struct ControlBlock {
  static constexpr std::size_t kRouteCountMax = 256;

  std::array<ClockSkew, 16> skews;  ///< A ring, so that a paused reader does not see its element rewritten.
  std::atomic<std::uint32_t> skew_index = 0;
  std::int64_t boottime_offset_ns = 0;  ///< CLOCK_BOOTTIME minus CLOCK_MONOTONIC.
  std::atomic<std::int64_t> wall_clock_step_ns = 0;

  std::atomic<bool> is_disk_full = false;
  std::atomic<std::int64_t> disk_delay_ns = 0;

  mutable std::atomic<std::uint64_t> refused_write_count = 0;
  mutable std::atomic<std::uint64_t> delayed_sync_count = 0;
  std::atomic<std::uint64_t> clock_change_count = 0;
  mutable std::atomic<std::uint64_t> seen_clock_change_count = 0;  ///< Its value at the node's last reading of a clock.

  std::uint32_t route_count = 0;  ///< Set before the node starts; only links with a delay or a fault have a route.
  std::array<PeerRoute, kRouteCountMax> routes;
};

}  // namespace seawall::lab
