#pragma once

#include <sodium.h>

#include <algorithm>
#include <chrono>

namespace seawall {

/// Paces the handshakes with one peer, so that overloaded nodes do not repeat key exchanges that none can finish.
///
/// A silent peer gets a longer timeout and not a longer delay: a pending handshake completes as soon as the peer
/// answers, whereas a peer that resumes during a delay is unreachable until its end.
class PeerBackoff {
 public:
  static constexpr std::chrono::milliseconds kRetryDelayMin{50};
  static constexpr std::chrono::milliseconds kHandshakeTimeoutMin{2000};
  static constexpr std::chrono::milliseconds kHandshakeTimeoutMax{8000};

  /// Records the end of a connection. `failed_handshake_duration` is zero if the handshake succeeded or never began.
  /// A peer that is down or cut off costs no key exchange, so that ends the back-off as a success does.
  void record_attempt(bool is_refused, std::chrono::nanoseconds failed_handshake_duration) {
    const bool is_costly = is_refused || failed_handshake_duration >= kHandshakeTimeoutMin / 2;
    failure_count_ = is_costly ? std::min(failure_count_ + 1, kDoublingCountMax) : 0;
    is_refused_ = is_refused;
  }

  std::chrono::milliseconds get_handshake_timeout() const {
    return std::min(kHandshakeTimeoutMin * (1 << failure_count_), kHandshakeTimeoutMax);
  }

  /// After a refusal the delay doubles, up to a random 400 to 800 ms. Otherwise it is at most kRetryDelayMin.
  std::chrono::milliseconds draw_retry_delay() const {
    if (failure_count_ == 0) return kRetryDelayMin;
    const std::chrono::milliseconds delay_min =
        is_refused_ ? kRetryDelayMin * (1 << (failure_count_ - 1)) : kRetryDelayMin / 2;
    return delay_min + std::chrono::milliseconds(randombytes_uniform(delay_min.count()));
  }

 private:
  static constexpr int kDoublingCountMax = 4;

  int failure_count_ = 0;
  bool is_refused_ = false;
};

}  // namespace seawall
