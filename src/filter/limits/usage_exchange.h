#pragma once

#include <array>

#include "filter/limits/rate_meter.h"
#include "filter/limits/site_limit.h"
#include "soft_state/context.h"

namespace seawall::filter {

/// Tells the other filters what this one has used of the sessions' caps and of the site-wide limits, and charges what
/// they have used. The soft-state thread calls it.
class UsageExchange {
 public:
  UsageExchange(RateMeter& meter, SiteLimitTable& limits) : meter_(meter), limits_(limits) {}

  /// Sends this filter's reports if they are due. An empty one shows that this filter is neither dead nor cut off.
  void send_reports(const soft_state::Context& context);
  void handle_report(NodeId source, const soft_state::FlowUsageReport& report, const soft_state::Context& context);
  void handle_report(NodeId source, const soft_state::LimitUsageReport& report, const soft_state::Context& context);

 private:
  struct Peer {
    TokenBucket reported_intervals;
    Instant report_time = Instant::min();
  };

  RateMeter& meter_;
  SiteLimitTable& limits_;
  Instant report_time_;
  TokenBucket sent_reports_{};
  std::array<Peer, kNodeCountMax> peers_{};
};

}  // namespace seawall::filter
