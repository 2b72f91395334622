#pragma once

#include <array>

#include "filter/limits/rate_meter.h"
#include "soft_state/context.h"

namespace seawall::filter {

/// Connects this filter's RateMeter with those of the other filters. The soft-state thread calls it.
class UsageExchange {
 public:
  explicit UsageExchange(RateMeter& meter) : meter_(meter) {}

  /// Sends this filter's report if it is due and not empty.
  void send_report(const soft_state::Context& context);
  void handle_report(NodeId source, const soft_state::UsageReport& report, Instant now);

 private:
  RateMeter& meter_;
  Instant report_time_;
  std::array<TokenBucket, kNodeCountMax> reported_intervals_{};  ///< By sender.
};

}  // namespace seawall::filter
