#pragma once

#include <cstdint>

#include "session/key.h"

namespace seawall::tracker {

/// The token of a server packet that refuses the remote, or whose token is missing or copied from the client. It shows
/// that the remote is not connected, but no echo matches it.
inline constexpr uint64_t kUnusableToken = 0;

/// What one packet of an unconfirmed flow contributes to a proof. It travels to the flow's owner, because the two
/// directions of a flow may be mirrored to different trackers and threads.
struct FlowSummary {
  SessionKey key;
  /// TCP: the end of the server's segment, or the remote's acknowledgement number. UDP: the profile's token.
  uint64_t token = 0;
  /// Of a UDP packet; it tells a second packet from a duplicate. That of an outbound packet has one bit.
  uint32_t payload_hash = 0;
  bool is_outbound = false;
  bool has_token = false;
  /// TCP: the server's SYN, or the remote's segment that matches `tcp_handshakes`. UDP: the server's verdict.
  bool is_handshake = false;
  /// The profile has the companion proof, and the remote address has a strong TCP session with the server.
  bool is_companion = false;
  /// The flow already has a weak session, so only a strong proof is of use.
  bool is_upgrade = false;
  /// An outbound TCP segment without data, SYN or FIN, which may be a keepalive probe.
  bool is_bare_acknowledgement = false;
  /// Qualifies a TCP handshake. Outbound: a SYN without ACK, by which the server connects. Inbound: a status request.
  bool is_no_login = false;

  bool operator==(const FlowSummary&) const = default;
};

}  // namespace seawall::tracker
