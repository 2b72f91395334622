#include "lab/traffic/site/budget_monitor.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "lab/traffic/model/address_plan.h"

namespace seawall::lab {
namespace {

bool is_new_flow(const AttackPhase& /*phase*/, const AttackTraits& traits) { return traits.is_flow_per_packet; }

/// Returns the rate at which packets without a session or a hint may reach an open port.
BudgetRate get_unconfirmed_rate(const rules::ServerLimits& limits, bool is_tcp, bool has_fragments) {
  double rate = limits.packets_per_second;
  if (is_tcp) rate += 1.0 * limits.out_of_state_packets_per_second + limits.syn_ack_packets_per_second;
  if (has_fragments) rate += limits.fragment_packets_per_second;
  return {rate, 1.0 * limits.no_quorum_packets_per_second};
}

}  // namespace

BudgetMonitor::BudgetMonitor(const Site& site) : site_(site) {
  add_service_budgets(Handshake::kTcp);
  add_service_budgets(Handshake::kUdp);
  if (site.settings.checker.lists_servers) {
    add_service_budgets(Handshake::kUdpEcho);
    add_closed_port_budget();
  }
  add_site_budgets();
}

std::vector<size_t> BudgetMonitor::select_phases(std::optional<Handshake> service,
                                                 const PhasePredicate& is_selected) const {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < site_.settings.attacks.size(); ++index) {
    const AttackTraits& traits = site_.attacks.get_traits(index);
    if (traits.is_forbidden || traits.may_be_strong || !is_selected(site_.settings.attacks[index], traits)) continue;
    if (service && traits.is_tcp != (service == Handshake::kTcp)) continue;
    if (service && site_.settings.checker.lists_servers &&
        (traits.ports.count > 1 || traits.ports.first != get_server_port(*service))) {
      continue;
    }
    indexes.push_back(index);
  }
  return indexes;
}

void BudgetMonitor::add_service_budgets(Handshake service) {
  const bool is_tcp = service == Handshake::kTcp;
  const std::string name =
      fmt::format(" at {}/{}", is_tcp ? "tcp" : "udp",
                  site_.settings.checker.lists_servers ? std::to_string(get_server_port(service)) : "*");
  const auto select_kind = [&](AttackKind kind) {
    return select_phases(service, [&](const AttackPhase& phase, const AttackTraits&) { return phase.kind == kind; });
  };
  const auto select_packets = [&](bool may_establish) {
    return select_phases(service, [&](const AttackPhase& phase, const AttackTraits& traits) {
      return phase.kind != AttackKind::kQuery && traits.may_establish == may_establish;
    });
  };
  const bool has_fragments = !select_kind(AttackKind::kFragment).empty();
  add_server_budget("new flows" + name, select_phases(service, is_new_flow),
                    [](const auto& limits) { return BudgetRate{1.0 * limits.get_flow_rate()}; });
  add_server_budget("queries" + name, select_kind(AttackKind::kQuery),
                    [](const auto& limits) { return BudgetRate{1.0 * limits.query_packets_per_second}; });
  add_server_budget("unconfirmed packets" + name, select_packets(false),
                    [&](const auto& limits) { return get_unconfirmed_rate(limits, is_tcp, has_fragments); });
  add_server_budget(
      "packets of forged sessions and active flows" + name, select_packets(true), [&](const auto& limits) {
        BudgetRate rate = get_unconfirmed_rate(limits, is_tcp, has_fragments);
        // Filters share the limit on weak traffic by demand, which keeps the total below twice that limit.
        const double weak_rate =
            limits.session_cap == rules::SessionCap::kOff ? rules::kNoWeakLimit : limits.weak_packets_per_second;
        rate.normal += 2 * weak_rate;
        return rate;
      });
}

void BudgetMonitor::add_closed_port_budget() {
  const auto hits_closed_ports = [](const AttackPhase& /*phase*/, const AttackTraits& traits) {
    return !traits.repeats_tuples && (traits.ports.count > 1 || !is_service_port(traits.is_tcp, traits.ports.first));
  };
  add_server_budget("packets at other ports", select_phases(std::nullopt, hits_closed_ports), [](const auto& limits) {
    // A range of ports can include the three open ones.
    return BudgetRate{3.0 * limits.get_flow_rate() + limits.reply_packets_per_second +
                      limits.syn_ack_packets_per_second + limits.out_of_state_packets_per_second};
  });
}

void BudgetMonitor::add_site_budgets() {
  const rules::SiteLimits& limits = site_.settings.checker.site_limits;
  const auto add_budget = [&](const char* unit, const std::vector<size_t>& indexes, BudgetRate rate, Measure measure) {
    const auto describe = [](size_t) { return "the site"; };
    const double packet_cost = measure == Measure::kBytes ? kPacketSizeMax : 1;
    budgets_.push_back({indexes, {}, measure, BudgetCheck(unit, {&rate, 1}, describe, read_clock(), packet_cost)});
  };
  const std::vector<size_t> unconfirmed =
      select_phases(std::nullopt, [](const AttackPhase&, const AttackTraits& traits) { return !traits.may_establish; });
  // Without a quorum, the site's budgets do not apply to flows that keep sending.
  const bool has_lasting_flows =
      std::ranges::any_of(unconfirmed, [&](size_t index) { return site_.attacks.get_traits(index).repeats_tuples; });
  const double extra_rate = has_lasting_flows ? 1e12 : 0;
  add_budget("new flows", {}, {1.0 * limits.flows_per_second}, Measure::kNewFlows);
  add_budget("unconfirmed packets", unconfirmed, {1.0 * limits.packets_per_second, extra_rate}, Measure::kPackets);
  add_budget("unconfirmed bytes", unconfirmed, {1.0 * limits.bytes_per_second, extra_rate}, Measure::kBytes);
}

void BudgetMonitor::add_server_budget(const std::string& unit, std::vector<size_t> phase_indexes,
                                      const RateFunction& get_rate) {
  if (phase_indexes.empty()) return;
  uint32_t first = kServerCountMax;
  uint32_t end = 0;
  for (const size_t index : phase_indexes) {
    const ServerRange& servers = site_.settings.attacks[index].servers;
    first = std::min(first, servers.first);
    end = std::max(end, servers.first + servers.count);
  }
  std::vector<BudgetRate> rates;
  for (uint32_t server = first; server < end; ++server) {
    rates.insert(rates.end(), 2, get_rate(site_.settings.checker.server_limits[server]));
  }
  const auto describe = [first](size_t index) {
    return fmt::format("the IPv{} address of server {}", index % 2 == 0 ? 4 : 6, first + index / 2);
  };
  budgets_.push_back({std::move(phase_indexes),
                      {first, end - first},
                      Measure::kPackets,
                      BudgetCheck(unit, rates, describe, read_clock())});
}

void BudgetMonitor::collect_arrivals() {
  arrivals_.resize(site_.settings.attacks.size());
  for (size_t phase_index = 0; phase_index < arrivals_.size(); ++phase_index) {
    if (site_.attacks.get_traits(phase_index).is_forbidden) continue;
    std::vector<uint64_t>& sums = arrivals_[phase_index];
    sums.assign(size_t{2} * site_.settings.attacks[phase_index].servers.count, 0);
    for (const ShardExchange& exchange : site_.exchanges) {
      for (size_t index = 0; const std::atomic<uint64_t>& count : exchange.attack_arrivals[phase_index]) {
        sums[index++] += count.load(std::memory_order_relaxed);  // Ordered by received_until.
      }
    }
  }
  new_flow_count_ = 0;
  for (const ShardExchange& exchange : site_.exchanges) new_flow_count_ += exchange.new_flow_arrivals;
}

std::vector<uint64_t> BudgetMonitor::count_arrivals(const Budget& budget) const {
  if (budget.measure == Measure::kNewFlows) return {new_flow_count_};
  const bool is_site = budget.servers.count == 0;
  std::vector<uint64_t> counts(is_site ? 1 : 2 * budget.servers.count);
  for (const size_t phase_index : budget.phase_indexes) {
    const std::vector<uint64_t>& sums = arrivals_[phase_index];
    if (is_site) {
      Frame frame = site_.attacks.make_frame({true, static_cast<uint8_t>(phase_index)});
      frame.flow.is_ipv6 = false;
      counts[0] += (budget.measure == Measure::kBytes ? get_ip_size(frame) : 1) * std::reduce(sums.begin(), sums.end());
    } else {
      uint64_t* first = &counts[size_t{2} * (site_.settings.attacks[phase_index].servers.first - budget.servers.first)];
      std::transform(sums.begin(), sums.end(), first, first, std::plus());
    }
  }
  return counts;
}

void BudgetMonitor::check_budgets(Findings& findings) {
  const Instant received_until = site_.get_received_until();
  if (received_until == Instant()) return;
  collect_arrivals();
  const Interval counted{received_until, read_clock()};
  std::shared_ptr<const History> history;
  site_.checker.refresh_snapshot(history);
  for (Budget& budget : budgets_) budget.check.check_counts(count_arrivals(budget), counted, *history, findings);
}

}  // namespace seawall::lab
