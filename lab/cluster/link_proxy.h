#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <memory>

namespace seawall::lab {

/// The delay and the faults of one direction between two nodes. Counts and sums let overlapping faults end
/// independently.
struct LinkCondition {
  std::chrono::nanoseconds base_delay{};  ///< Without any fault. Set before the link is used.
  std::atomic<int> cut_count = 0;
  std::atomic<std::int64_t> delay_ns = 0;
  std::atomic<std::int64_t> picoseconds_per_byte = 0;  ///< Inverse bandwidth, shared by the link's connections.
  std::atomic<std::uint64_t> delayed_count = 0;      ///< The chunks and the new connections that a fault has held back.
  std::chrono::steady_clock::time_point busy_until;  ///< Used only by the proxy's thread.
};

/// Relays TCP connections and UDP datagrams on loopback, so that links can be cut or slowed without privileges.
///
/// A cut link delivers nothing, not even a close, and delivers what it held when it heals, as TCP's retransmissions
/// do after a real partition.
class LinkProxy {
 public:
  LinkProxy();
  ~LinkProxy();
  LinkProxy(const LinkProxy&) = delete;
  LinkProxy& operator=(const LinkProxy&) = delete;

  /// Returns a new port whose connections are relayed to `target_port`. The conditions must outlive the proxy.
  std::uint16_t add_listener(std::uint16_t target_port, LinkCondition& to_target, LinkCondition& from_target);

  /// Sends each datagram that arrives at the IPv4 `address` and `port` to that port of 127.0.0.1, after `delay`.
  void add_datagram_relay(std::uint32_t address, std::uint16_t port, std::chrono::nanoseconds delay);

 private:
  struct EventLoop;
  std::unique_ptr<EventLoop> event_loop_;
};

}  // namespace seawall::lab
