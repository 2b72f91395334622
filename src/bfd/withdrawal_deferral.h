#pragma once

#include <cstdint>

#include "base/time.h"

namespace seawall::bfd {

/// After a stall of the whole process, the BFD thread runs first, and finds the leases and heartbeats of the other
/// threads expired. It then stays silent until those have had time to run.
///
/// Invariant: the peer gets no packet from an unhealthy endpoint, and cannot tell the deferral from a stall that is
/// kDurationMax longer. So its detection time still bounds how long it uses the endpoint.
class WithdrawalDeferral {
 public:
  enum class Action : uint8_t { kSendUp, kStaySilent, kSendDown };

  static constexpr Duration kDurationMax = std::chrono::milliseconds(10);

  /// Reports that the thread, which was due at `begin`, did not run until `end`.
  void record_stall(Instant begin, Instant end) {
    if (action_ == Action::kSendUp && end - begin >= kDurationMax) deadline_ = end + kDurationMax;
  }

  /// `may_recover` returns whether a session that had gone down could come up now. A deferral ends only then.
  template <typename Predicate>
  Action choose_action(bool is_healthy, const Predicate& may_recover, Instant now) {
    if (is_healthy && (action_ != Action::kStaySilent || may_recover())) return action_ = Action::kSendUp;
    return action_ = now < deadline_ ? Action::kStaySilent : Action::kSendDown;
  }

  [[nodiscard]] Instant get_deadline() const { return deadline_; }

 private:
  Action action_ = Action::kSendDown;
  Instant deadline_ = Instant::min();
};

}  // namespace seawall::bfd
