#pragma once

#include <poll.h>

#include <array>
#include <string>

#include "base/address.h"
#include "base/file_descriptor.h"
#include "base/time.h"

namespace seawall::bgp {

/// Copies a session's bytes between a TCP connection to the router and one to BIRD, without reading them. BIRD never
/// connects to a router itself, so a hung node can neither keep a session alive nor open one.
class Relay {
 public:
  struct Connection {
    Address source;
    Endpoint destination;
  };

  /// Starts to connect to the router. Throws an Error if that fails at once.
  Relay(const Connection& router, const Connection& bird, Instant now);

  /// Does not block. Throws an Error once either connection has failed or ended.
  void transfer_bytes(Instant now);
  /// Returns the events that transfer_bytes waits for.
  std::array<pollfd, 2> list_events() const;
  bool is_connected() const { return static_cast<bool>(sides_[kBird].socket); }

 private:
  enum SideIndex : uint8_t { kRouter, kBird };
  struct Side {
    FileDescriptor socket;
    std::string output;  ///< Received from the other side, and not sent yet.
  };

  Connection bird_;
  Instant connect_deadline_;
  std::array<Side, 2> sides_;
};

}  // namespace seawall::bgp
