#include "filter/limits/usage_exchange.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

/// Every filter reports to every other, so these keep the messages per filter independent of their number.
constexpr BucketTime kReportCostPerFilter = kBucketSecond / 1000;
constexpr Duration kIdleIntervalPerFilter = 6ms;
constexpr Duration kIdleIntervalMin = 100ms;
/// Lets the first reports of a flood go out without delay.
constexpr int kReportBurst = 3;

constexpr Duration kReportedIntervalMax = 100ms;
constexpr BucketTime kReportBacklogMax = kBucketSecond / 8;
/// Four fifths of a microsecond, because the sender's clock may be faster.
constexpr BucketTime kReportedMicrosecondCost = kBucketSecond / 1'250'000;

}  // namespace

void UsageExchange::send_reports(const soft_state::Context& context) {
  const auto peer_count = static_cast<int>(context.other_filters.count());
  const Duration idle_interval = std::max(kIdleIntervalMin, kIdleIntervalPerFilter * peer_count);
  // The trackers notice a crash seconds before `filters_in_use` falls.
  const soft_state::NodeSet used_peers = context.other_filters & context.used_filters;
  uint32_t reporting_count = 1;
  for (size_t id = 0; id < peers_.size(); ++id) {
    reporting_count += used_peers[id] && peers_[id].report_time > context.now - 3 * idle_interval ? 1 : 0;
  }
  limits_.set_filter_counts(std::min<uint32_t>(context.filters_in_use, 1 + used_peers.count()), reporting_count);

  const BucketTime now = to_bucket_time(context.now);
  const BucketTime cost = kReportCostPerFilter * peer_count;
  if (sent_reports_.get_debt(now) > (kReportBurst - 1) * cost) return;
  const Duration interval = context.now - report_time_;
  const soft_state::FlowUsageReport flow_report{static_cast<uint32_t>(std::min(interval, kReportedIntervalMax) / 1us),
                                                meter_.take_usage()};
  const soft_state::LimitUsageReport limit_report{limits_.take_usage(now)};
  if (flow_report.flows.empty() && limit_report.limits.empty() && interval < idle_interval) return;
  report_time_ = context.now;
  sent_reports_.take(now, cost);
  context.send_message(context.other_filters, flow_report);
  context.send_message(context.other_filters, limit_report);
}

// After a stall, the reports of many intervals arrive at once, and would make steady traffic look like a burst.
void UsageExchange::handle_report(NodeId source, const soft_state::FlowUsageReport& report,
                                  const soft_state::Context& context) {
  const BucketTime now = to_bucket_time(context.now);
  if (!peers_.at(source).reported_intervals.try_take(now, report.interval_microseconds * kReportedMicrosecondCost,
                                                     kReportBacklogMax)) {
    return;
  }
  for (const soft_state::FlowUsage& usage : report.flows) meter_.add_remote_usage(usage, now);
}

void UsageExchange::handle_report(NodeId source, const soft_state::LimitUsageReport& report,
                                  const soft_state::Context& context) {
  Peer& peer = peers_.at(source);
  peer.report_time = context.now;
  const BucketTime now = to_bucket_time(context.now);
  if (context.rules == nullptr || peer.reported_intervals.get_debt(now) > kReportBacklogMax) return;
  for (const soft_state::LimitUsage& usage : report.limits) limits_.add_remote_usage(usage, *context.rules, now);
}

}  // namespace seawall::filter
