#include "filter/limits/usage_exchange.h"

namespace seawall::filter {
namespace {

/// Every filter reports to every other, so this keeps the messages per filter independent of their number.
constexpr Duration kReportIntervalPerFilter = std::chrono::milliseconds(1);
constexpr Duration kReportedIntervalMax = std::chrono::milliseconds(100);
constexpr BucketTime kReportBacklogMax = kBucketSecond / 8;
/// Four fifths of a microsecond, because the sender's clock may be faster.
constexpr BucketTime kReportedMicrosecondCost = kBucketSecond / 1'250'000;

}  // namespace

void UsageExchange::send_report(const soft_state::Context& context) {
  const Duration interval = context.now - report_time_;
  if (interval < kReportIntervalPerFilter * static_cast<int>(context.other_filters.count())) return;
  soft_state::UsageReport report{
      static_cast<uint32_t>(std::min(interval, kReportedIntervalMax) / std::chrono::microseconds(1)),
      meter_.take_usage()};
  if (report.flows.empty()) return;
  report_time_ = context.now;
  context.send_message(context.other_filters, std::move(report));
}

void UsageExchange::handle_report(NodeId source, const soft_state::UsageReport& report, Instant now) {
  // After a stall, the reports of many intervals arrive at once, and would make a steady flow look like a burst.
  const BucketTime time = to_bucket_time(now);
  if (!reported_intervals_.at(source).try_take(time, report.interval_microseconds * kReportedMicrosecondCost,
                                               kReportBacklogMax)) {
    return;
  }
  for (const soft_state::FlowUsage& usage : report.flows) meter_.add_remote_usage(usage, time);
}

}  // namespace seawall::filter
