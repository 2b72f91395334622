#include "soft_state/demand_exchange.h"

#include <algorithm>
#include <numeric>

namespace seawall::soft_state {
namespace {

/// Per measurement. A peak lasts for seconds, so that a pulsed flood does not find the other filters idle each time.
constexpr double kDemandDecay = 0.95;
/// The site's demand, in limits, above which it is a flood. A session that moves briefly counts at two filters.
constexpr double kFloodDemand = 2;
/// The report of a busy limit without traffic. It keeps many idle filters from each holding the whole limit.
constexpr double kIdleDemand = 1.0 / 32;
/// A filter holds at least this multiple of its demand, if the other filters leave as much.
constexpr double kDemandMargin = 1.5;
/// The debt at a reduced share from which a limit is reported at once, like a new one.
constexpr Duration kGrowthDebt = std::chrono::milliseconds(50);
/// Every filter reports to every other. These intervals, for repeated reports and for one with a new limit, grow with
/// the number of filters, so that the messages per filter do not.
constexpr Duration kReportIntervalPerFilter = std::chrono::milliseconds(6);
constexpr Duration kEarlyReportIntervalPerFilter = std::chrono::milliseconds(5);
constexpr int kEarlyReportBurst = 4;
constexpr Duration kReportDelayMax = std::chrono::milliseconds(400);

Duration compute_report_interval(const Context& context) {
  return std::max(DemandExchange::kMeasurementInterval,
                  kReportIntervalPerFilter * static_cast<int>(context.other_filters.count()));
}

}  // namespace

void DemandExchange::add_sample(const DemandSample& sample, const Context& context) {
  auto position = busy_limits_.find(sample.key);
  if (position == busy_limits_.end()) {
    if (busy_limits_.size() == kBusyLimitCountMax) return;
    const double demand = std::min(1.0, 2.0 / context.filters_in_use);
    position = busy_limits_.emplace(sample.key, BusyLimit{.demand = demand, .peak = demand}).first;
    has_unreported_limit_ = true;
  }
  BusyLimit& limit = position->second;
  limit.limit_seconds += sample.limit_seconds;
  if (limit.reduced_share == 0) return;
  // Traffic that grows must not wait for the end of the measurement. One sample alone shows no growth.
  const std::chrono::duration<double> cost(std::min(sample.limit_seconds / limit.reduced_share, 1.0));
  if (limit.spent_until > context.now + kGrowthDebt) has_unreported_limit_ = limit.has_grown = true;
  limit.spent_until = std::max(limit.spent_until, context.now) + std::chrono::duration_cast<Duration>(cost);
}

void DemandExchange::handle_report(NodeId source, const DemandReport& report, Instant now) {
  PeerReport& stored = peer_reports_[source] = {now};
  for (const Demand& demand : report.demands) {
    stored.demands[demand.key] = static_cast<double>(demand.amount) / Demand::kWholeLimit;
  }
  are_shares_outdated_ = true;
}

void DemandExchange::update_shares(const Context& context) {
  const bool is_reporting =
      context.is_serving && (!busy_limits_.empty() || std::ranges::any_of(peer_reports_, [](const auto& entry) {
        return !entry.second.demands.empty();
      }));
  // A shorter measurement aligns the following ones with the reports, which then add no delay.
  const bool is_aligning = is_reporting && is_report_due(context);
  if (context.now - measurement_time_ >= kMeasurementInterval / (is_aligning ? 2 : 1)) {
    measure_demands(context);
    const Duration lifetime = compute_report_interval(context) + kReportDelayMax;
    std::erase_if(peer_reports_, [&](const auto& entry) { return context.now - entry.second.time > lifetime; });
    are_shares_outdated_ = true;
  }
  if (is_reporting && try_start_report(context)) send_report(context);
  // Routers now move this filter's sessions, so its last report must not keep their shares from the other filters.
  if (std::exchange(was_serving_, context.is_serving) && !context.is_serving) {
    context.send_message(context.other_filters, DemandReport{});
  }
  if (!std::exchange(are_shares_outdated_, false)) return;
  for (auto& [key, limit] : busy_limits_) {
    if (limit.is_reported) update_share(key, limit, context.filters_in_use);
  }
}

void DemandExchange::update_share(const LimitKey& key, BusyLimit& limit, uint32_t filters_in_use) {
  const double available = compute_share(key, filters_in_use);
  // The busy filters must not each hold the same unused rest, or a flood would get a burst of it at each.
  const auto busy_filter_count = static_cast<double>(list_peer_demands(key).size() + 1);
  const double needed = std::max({kDemandMargin * limit.demand, available / busy_filter_count, 1.0 / filters_in_use});
  limit.reduced_share = limit.is_measured && needed < available ? needed : 0;
  set_share_(key, limit.reduced_share != 0 ? needed : available);
}

bool DemandExchange::is_report_due(const Context& context) const {
  return context.now >= report_time_ + compute_report_interval(context);
}

void DemandExchange::measure_demands(const Context& context) {
  const std::chrono::duration<double> elapsed = context.now - std::exchange(measurement_time_, context.now);
  for (auto position = busy_limits_.begin(); position != busy_limits_.end();) {
    const auto current = position++;
    auto& [key, limit] = *current;
    const double offered = std::exchange(limit.limit_seconds, 0) / elapsed.count();
    limit.demand = std::min(offered, 1.0);
    limit.peak = std::max(limit.demand, limit.peak * kDemandDecay);
    const std::vector<double> peer_demands = list_peer_demands(key);
    const bool is_flood = std::reduce(peer_demands.begin(), peer_demands.end(), offered) > kFloodDemand;
    limit.flood_peak = is_flood ? limit.peak : limit.flood_peak * kDemandDecay;
    if (limit.peak >= 0.5 / context.filters_in_use) continue;
    set_share_(key, 0);
    busy_limits_.erase(current);
  }
}

bool DemandExchange::try_start_report(const Context& context) {
  if (is_report_due(context)) return true;
  if (!has_unreported_limit_ || context.now < early_report_clock_) return false;
  const Duration interval = kEarlyReportIntervalPerFilter * static_cast<int>(context.other_filters.count());
  early_report_clock_ = std::max(early_report_clock_, context.now - (kEarlyReportBurst - 1) * interval) + interval;
  return true;
}

void DemandExchange::send_report(const Context& context) {
  DemandReport report;
  for (auto& [key, limit] : busy_limits_) {
    limit.is_measured = limit.is_reported && !limit.has_grown;
    if (std::exchange(limit.has_grown, false)) {
      const double demand_so_far = limit.limit_seconds / std::chrono::duration<double>(kMeasurementInterval).count();
      limit.demand = std::min(std::max({limit.demand, limit.reduced_share, demand_so_far}), 1.0);
      limit.spent_until = context.now;
    }
    // No measurement covers the traffic of a new limit yet.
    const double demand = std::exchange(limit.is_reported, true)
                              ? std::max({limit.demand, limit.flood_peak, std::min(limit.peak, kIdleDemand)})
                              : limit.peak;
    report.demands.push_back({key, static_cast<uint16_t>(demand * Demand::kWholeLimit)});
  }
  context.send_message(context.other_filters, report);
  report_time_ = context.now;
  has_unreported_limit_ = false;
  are_shares_outdated_ = true;
}

std::vector<double> DemandExchange::list_peer_demands(const LimitKey& key) const {
  std::vector<double> demands;
  for (const auto& [id, report] : peer_reports_) {
    if (const auto position = report.demands.find(key); position != report.demands.end()) {
      demands.push_back(position->second);
    }
  }
  return demands;
}

double DemandExchange::compute_share(const LimitKey& key, uint32_t filters_in_use) const {
  std::vector<double> demands = list_peer_demands(key);
  std::ranges::sort(demands, std::greater{});
  double available = std::min(1.0, static_cast<double>(peer_reports_.size() + 1) / filters_in_use);
  // From the smallest, each demand takes at most an equal part of the rest. This filter gets what remains.
  for (; !demands.empty(); demands.pop_back()) {
    available -= std::min(demands.back(), available / static_cast<double>(demands.size() + 1));
  }
  return std::max(available, 1.0 / filters_in_use);
}

}  // namespace seawall::soft_state
