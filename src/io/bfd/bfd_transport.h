#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/address.h"
#include "bfd/session.h"

namespace seawall {

/// A local address with one BFD session to each peer. A packet without a Your Discriminator selects its session by its
/// source IP address; peers that share one must use ports other than 3784, and are told apart by those.
struct BfdEndpoint {
  Endpoint local_address;
  std::vector<Endpoint> peer_addresses;
  /// The sessions are held down while this returns false. It is called before every transmission and at least
  /// every 2 ms, or as `get_health_deadline` allows. If empty, the endpoint is always healthy, as a router's is.
  std::function<bool()> is_healthy;
  /// Optional. While it returns false, the session with `peer_addresses[peer_index]` is held down too.
  std::function<bool(size_t peer_index)> is_healthy_for_peer;
  /// Optional; called when the session with `peer_addresses[peer_index]` enters or leaves the Up state.
  std::function<void(size_t peer_index, bool is_up)> on_session_change;
  /// Optional. A session enters the Up state only while this returns true. `failure_time` is when any session of
  /// the endpoint last left that state although the endpoint was healthy, or Instant::min().
  std::function<bool(Instant failure_time)> may_recover;
  /// Optional. While the endpoint is healthy, returns when that ends unless it is renewed. The thread then sleeps
  /// until that instant at most, instead of polling; an earlier end needs `notify_health_change`.
  std::function<Instant()> get_health_deadline;
  /// See bfd::WithdrawalDeferral. Set it only if the endpoint's health can be renewed within that time.
  bool defers_withdrawal = false;
};

/// The state of one endpoint's sessions.
struct BfdEndpointState {
  /// Bit i is set while the session with `peer_addresses[i]` is Up. Only the first 64 peers have a bit.
  uint64_t up_peers = 0;
  /// The longest time that a peer whose session is Up takes to notice this side's silence.
  Duration detection_time{};
  /// See bfd::Session::may_have_stale_peer.
  bool may_have_stale_peer = true;
};

/// Runs single-hop BFD (RFC 5881) on its own thread, so that neither packet load nor replication delays it.
/// Callbacks run on that thread; they must not block or call `is_withdrawal_seen`.
class BfdTransport {
 public:
  /// Binds the sockets and starts the thread. Throws an Error if an address cannot be bound.
  BfdTransport(std::vector<BfdEndpoint> endpoints, bfd::Timing timing);
  /// Signals Down on every session and stops the thread.
  ~BfdTransport();

  /// Makes the thread evaluate the health callbacks now. It costs one system call; any thread may call it.
  void notify_health_change();

  /// True if every session of every endpoint is down, and its peer has confirmed that or has timed out.
  bool is_withdrawal_seen() const;

  /// Takes no lock, so the caller cannot delay the BFD thread. The fields may come from successive instants.
  BfdEndpointState get_state(size_t endpoint_index) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace seawall
