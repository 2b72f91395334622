#pragma once

#include <cstdint>

#include "base/time.h"

namespace seawall::soft_state {

/// The rate of new flows of one source at one service. All amounts are in flows, so they stay valid if the limit
/// changes.
class SourceRate {
 public:
  struct Limit {
    Duration interval;  ///< Between two flows at the permitted rate.
    uint32_t burst = 0;
    bool has_blocks = true;  ///< Otherwise refused flows are not charged, so a gap may be that of a pause.

    /// Returns the excess that random arrivals below the rate do not reach.
    double get_blocking_excess() const { return 2.5 * burst; }
  };

  /// Returns whether the flow has earned a credit.
  bool charge_flow(const Limit& limit, Instant now);
  /// Reverts a call of charge_flow that returned `has_earned_credit`, except for `remaining_cost` flows.
  void refund_flow(double remaining_cost, bool has_earned_credit);
  void forgive_debt() { debt_ = 0; }
  /// Leaves the source without a credit and without a token, as of its last flow.
  void reset_to_empty(const Limit& limit);

  /// Returns by how many flows the source exceeded its burst at its last flow. It is not positive within the burst.
  double get_excess(const Limit& limit) const { return debt_ - get_burst(limit); }
  bool has_debt(Instant now) const { return now < repaid_time_; }
  /// Returns whether a flow after the first one has earned a credit.
  bool has_kept_pace(Instant now) const { return get_credit(now) > 1.5; }
  double get_credit(Instant now) const;

 private:
  double get_burst(const Limit& limit) const;

  Instant last_flow_time_;
  Instant repaid_time_;
  float debt_ = 0;  ///< As of `last_flow_time_`.
  /// A decaying count of the flows that came at the permitted pace. It raises the burst, so that the players behind one
  /// address can arrive at random, and can all return after a restart of their server.
  float credit_ = 0;
};

}  // namespace seawall::soft_state
