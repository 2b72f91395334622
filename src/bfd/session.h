#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <random>

#include "base/time.h"
#include "bfd/packet.h"

namespace seawall::bfd {

/// Timing that one side offers. The peer declares this side dead after `detect_multiplier` intervals without a packet.
struct Timing {
  std::chrono::microseconds interval = std::chrono::milliseconds(20);
  uint8_t detect_multiplier = 3;
};

/// One side of an RFC 5880 session in asynchronous mode and the active role, without sockets or a clock.
///
/// Routers send only one packet per second while a session is down. To avoid waiting for it, every state change is
/// transmitted at once and starts a Poll Sequence, which the peer must answer immediately with its own state.
///
/// The link failure that ends a session also loses that packet. A Poll is therefore repeated until it is answered, at
/// first at the interval of an Up session. This departs from the one second of RFC 5880 section 6.8.3, but not from the
/// peer's Required Min RX Interval.
class Session {
 public:
  /// The session starts disabled. `local_discriminator` must not be zero; it also seeds the transmit jitter.
  Session(Timing timing, uint32_t local_discriminator);

  /// While `is_enabled` is false the session is held in Down (RFC 5880 section 6.8.18). AdminDown would not do:
  /// RFC 5882 lets a router keep its routes when it receives that state.
  void set_enabled(bool is_enabled, Instant now);

  void receive_packet(const ControlPacket& packet, Instant now);

  /// Reports that this side did not run from `begin` to `end`. The stall may also have stopped the peer or the kernel's
  /// receive path, so the detection timeout is deferred until one interval after `end`. The total deferral does not
  /// exceed the longest stall since the last packet.
  void exclude_stall(Instant begin, Instant end);

  /// Applies the detection timeout and returns the next packet that is due. Call until it returns no value.
  std::optional<ControlPacket> take_due_packet(Instant now);

  /// The time at which `take_due_packet` must be called again, unless another method is called earlier.
  Instant get_next_deadline() const;

  State get_state() const { return state_; }
  uint32_t get_local_discriminator() const { return local_discriminator_; }

  /// True if the session is down and the peer has reported that it is not Up, or its detection time has passed.
  bool is_withdrawal_seen(Instant now) const;
  /// True until the peer has answered this session, or a session with an earlier process at this address must have
  /// timed out there. Without an answer the peer's interval is unknown, and is taken to be at most one second.
  bool may_have_stale_peer(Instant now) const { return now < stale_peer_deadline_; }
  /// Returns how long the peer takes to notice this side's silence (RFC 5880 section 6.8.4).
  Duration get_peer_detection_time() const { return timing_.detect_multiplier * get_tx_interval(); }

 private:
  void change_state(State state, Diagnostic diagnostic);
  void follow_remote_state();
  void apply_detection_timeout(Instant now);
  std::chrono::microseconds get_desired_tx_interval() const;
  std::chrono::microseconds get_tx_interval() const;
  std::optional<Instant> get_periodic_deadline() const;
  ControlPacket build_packet(Instant now);

  Timing timing_;
  uint32_t local_discriminator_;
  std::minstd_rand jitter_generator_;

  bool is_enabled_ = false;
  State state_ = State::kDown;
  Diagnostic diagnostic_ = Diagnostic::kNone;

  /// The last packet received, until `detection_deadline_`.
  std::optional<ControlPacket> remote_;
  Instant last_receive_time_{};
  Duration detection_time_{};
  Instant detection_deadline_{};
  std::chrono::microseconds remote_min_rx_interval_{1};

  bool is_polling_ = false;
  bool is_final_due_ = false;
  bool is_change_due_ = true;
  Instant change_transmit_time_{};  ///< When the current state was first transmitted.
  Instant last_transmit_time_{};
  int interval_percent_ = 100;

  /// The time until which a packet already sent can keep the peer Up.
  Instant peer_up_deadline_{};
  Instant stale_peer_deadline_ = Instant::max();
};

}  // namespace seawall::bfd
