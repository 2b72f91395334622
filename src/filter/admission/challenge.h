#pragma once

#include <cstdint>
#include <span>

#include "config/secrets.h"
#include "packet/packet.h"
#include "session/tick.h"

namespace seawall::filter {

/// Returns whether `packet` is exactly an A2S_INFO, A2S_PLAYER or A2S_RULES request of Valve's server query protocol.
bool is_a2s_request(const Packet& packet);
/// Returns the cookie of the A2S request `packet`, or 0 if it has none or the placeholder -1.
uint32_t read_a2s_cookie(const Packet& packet);

/// Tells a real client from a spoofed SYN or A2S request, with no state and no proxy.
///
/// The reply to a SYN is a bare ACK whose acknowledgement number is a cookie. A client in SYN-SENT answers such an
/// unacceptable ACK with a RST whose sequence number is that cookie, and retransmits its SYN (RFC 9293, section
/// 3.10.7.3). The reply to an A2S request is an S2C_CHALLENGE, and the client repeats the request with its cookie.
/// The cookie is a MAC of the flow and of the cluster's tick, so any filter can verify it for 4 to 8 s.
class Challenger {
 public:
  explicit Challenger(RotatingKey key) : key_(std::move(key)) {}

  /// Writes the IP packet that challenges `request` and returns its size, which is at most `request.ip_length`.
  /// `output` may be the memory of `request`.
  size_t write_challenge(const Packet& request, Tick tick, std::span<uint8_t> output) const;
  /// The same in place, for a valid VXLAN `datagram`. Returns the part to send.
  std::span<uint8_t> rewrite_datagram(std::span<uint8_t> datagram, Tick tick) const;

  /// Returns whether the RST or A2S request `packet` answers a recent challenge.
  bool verify_answer(const Packet& packet, Tick tick) const;

  /// The same cookie without its sign bit, for a protocol that writes it as a decimal number.
  uint32_t compute_positive_cookie(const Packet& request, Tick tick) const;
  bool verify_positive_cookie(const Packet& packet, uint32_t cookie, Tick tick) const {
    return verify_cookie(packet, cookie, INT32_MAX, tick, kReusedCookieAgeMax);
  }
  /// As verify_answer, for an A2S request to the query cache.
  bool verify_reused_cookie(const Packet& packet, Tick tick) const {
    return verify_cookie(packet, read_a2s_cookie(packet), UINT32_MAX, tick, kReusedCookieAgeMax);
  }

 private:
  /// In epochs of 4 s. Browsers reuse a cookie for as long as a server accepts it, which is 30 s for Minecraft.
  static constexpr uint32_t kReusedCookieAgeMax = 8;

  /// Compares the bits of `mask`. `age_max` is in epochs.
  bool verify_cookie(const Packet& packet, uint32_t cookie, uint32_t mask, Tick tick, uint32_t age_max) const;

  RotatingKey key_;
};

}  // namespace seawall::filter
