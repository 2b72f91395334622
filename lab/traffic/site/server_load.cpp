#include "lab/traffic/site/server_load.h"

#include <cmath>

#include "lab/traffic/model/address_plan.h"
#include "lab/traffic/model/pacing.h"

namespace seawall::lab {
namespace {

/// Each filter has a share of a budget and sees a random part of the flood, so it can refuse flows below the full rate.
constexpr double kFloodedBudgetFraction = 0.5;
/// Players alone flood a server only when they are this far ahead of this part of its budget.
constexpr Duration kBacklogMin = std::chrono::milliseconds(500);
constexpr double kPlayerBudgetFraction = 0.9;

constexpr double kRetryWindowSeconds = 10;
/// Allows for packets that are lost in a failover, and for collisions in the filters' tables.
constexpr double kJoinChanceMax = 0.95;

bool is_weak(const Flow& flow) { return !flow.is_tcp && flow.server_port != get_server_port(Handshake::kUdpEcho); }

}  // namespace

ServerLoad::ServerLoad(const TrafficSettings& settings, const AttackPlan& attacks, const ClusterConfig& cluster)
    : settings_(settings),
      attacks_(attacks),
      remembered_flows_per_second_(
          static_cast<double>(cluster.max_sessions *
                              std::ranges::count(cluster.nodes, Role::kFilter, &NodeConfig::role)) /
          kRetryWindowSeconds),
      counts_(settings.population.server_count) {}

double ServerLoad::get_flow_budget(uint32_t server) const {
  return settings_.checker.server_limits[server].get_flow_rate();
}

ServerLoad::Snapshot ServerLoad::count_join(const Flow& flow, Instant now) {
  Counts& counts = counts_[flow.server];
  if (is_weak(flow)) counts.weak.fetch_add(1, std::memory_order_relaxed);
  const Duration cost(static_cast<int64_t>(1e9 / std::max(kPlayerBudgetFraction * get_flow_budget(flow.server), 1.0)));
  Instant busy_until = counts.busy_until.load(std::memory_order_relaxed);
  while (!counts.busy_until.compare_exchange_weak(busy_until, std::max(busy_until, now) + cost,
                                                  std::memory_order_relaxed)) {
  }
  return {counts.total.fetch_add(1, std::memory_order_relaxed), busy_until > now + kBacklogMin};
}

JoinLimits ServerLoad::get_join_limits(const Flow& flow, Duration time) const {
  const rules::ServerLimits& limits = settings_.checker.server_limits[flow.server];
  const Counts& counts = counts_[flow.server];
  const uint64_t unreserved_weak_quota =
      uint64_t{limits.max_weak_sessions} * (100 - settings_.checker.site_limits.weak_reserved_percent) / 100;
  bool may_exceed_quota = counts.total.load(std::memory_order_relaxed) > limits.max_sessions ||
                          (is_weak(flow) && counts.weak.load(std::memory_order_relaxed) > unreserved_weak_quota);
  for (size_t index = 0; !attacks_.is_control_phase(index); ++index) {
    const AttackTraits& traits = attacks_.get_traits(index);
    const bool shares_quota = traits.may_be_strong || (traits.may_establish && is_weak(flow));
    may_exceed_quota |= shares_quota && attacks_.is_aimed_at(index, flow.server, {}, time);
  }
  return {is_weak(flow), may_exceed_quota};
}

ServerLoad::FloodRates ServerLoad::get_flood_rates(const Flow& flow, const Interval& join,
                                                   Instant timeline_begin) const {
  FloodRates rates;
  const rules::SiteLimits& site = settings_.checker.site_limits;
  for (size_t index = 0; !attacks_.is_control_phase(index); ++index) {
    const AttackPhase& attack = settings_.attacks[index];
    if (!attacks_.is_aimed_at(index, attack.servers.first, join.begin - timeline_begin, join.end - timeline_begin))
      continue;
    const double retry_fraction = attacks_.get_traits(index).repeats_tuples ? 1 : 0;
    // A large packet uses as much of the site's bytes as several flows do of its flows.
    const double weight =
        std::max(1.0, 1.0 * attack.packet_size * site.flows_per_second / std::max(site.bytes_per_second, 1U));
    const double admitted_rate =
        weight * std::min(attack.packets_per_second, attack.servers.count * get_flow_budget(attack.servers.first));
    rates.total += attack.packets_per_second;
    rates.site += admitted_rate;
    rates.site_retries += admitted_rate * retry_fraction;
    if (!attacks_.hits_service(index, flow)) continue;
    const bool is_even = attack.sources == AttackSources::kRandom || attack.sources == AttackSources::kReal;
    const double service_rate = attack.packets_per_second / (is_even ? attack.servers.count : 1);
    rates.service += service_rate;
    rates.service_retries += service_rate * retry_fraction;
  }
  return rates;
}

bool ServerLoad::is_flooded(const Flow& flow, const Snapshot& snapshot, const Interval& join,
                            Instant timeline_begin) const {
  const Counts& counts = counts_[flow.server];
  if (snapshot.has_backlog || counts.busy_until.load(std::memory_order_relaxed) > join.end + kBacklogMin) return true;
  FloodRates rates = get_flood_rates(flow, join, timeline_begin);
  if (rates.service > 0) {
    rates.service += (counts.total.load(std::memory_order_relaxed) - snapshot.join_count) /
                     to_seconds(std::max<Duration>(join.end - join.begin, kBacklogMin));
  }
  return rates.service >= kFloodedBudgetFraction * get_flow_budget(flow.server) ||
         rates.site >= kPlayerBudgetFraction * settings_.checker.site_limits.flows_per_second;
}

double ServerLoad::compute_join_chance(const Flow& flow, const Snapshot& snapshot, const Interval& join,
                                       Instant timeline_begin, unsigned retry_count) const {
  const FloodRates rates = get_flood_rates(flow, join, timeline_begin);
  if (snapshot.has_backlog || rates.total == 0) return 0;
  const auto get_share = [](double supply, double demand) { return demand > supply ? supply / demand : 1; };
  const double chance =
      get_share(kFloodedBudgetFraction * get_flow_budget(flow.server), rates.service_retries + 1) *
      get_share(kFloodedBudgetFraction * settings_.checker.site_limits.flows_per_second, rates.site_retries) *
      get_share(remembered_flows_per_second_, rates.total);
  return kJoinChanceMax * (1 - std::pow(1 - chance, retry_count));
}

}  // namespace seawall::lab
