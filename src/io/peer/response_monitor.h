#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace seawall {

/// A connection is closed after this long without an acknowledgement, or with a zero window.
inline constexpr std::chrono::milliseconds kUnacknowledgedTimeout{2000};

/// Detects that TCP is backing off because the peer's kernel does not answer. A short TCP_USER_TIMEOUT would do that
/// too, but would also close the connection to a slow receiver with a zero window.
///
/// It also enforces kUnacknowledgedTimeout. The kernel does so only after a retransmission, and on a link with a deep
/// queue the first one can take up to 120 s.
class ResponseMonitor {
 public:
  /// Call it before each write to `socket`. Without `has_deadline`, only kUnacknowledgedTimeout applies.
  bool detect_unresponsive_peer(int socket, Instant now, bool has_deadline);

 private:
  Instant next_check_time_;
  std::optional<Instant> response_deadline_;
  uint64_t acknowledged_bytes_ = 0;
  /// When data after acknowledged_bytes_ was first seen waiting for its acknowledgement.
  std::optional<Instant> unacknowledged_since_;
};

}  // namespace seawall
