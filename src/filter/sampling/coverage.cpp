#include "filter/sampling/coverage.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <boost/math/distributions/binomial.hpp>

#include "filter/admission/traffic_class.h"
#include "filter/sampling/flow_selector.h"
#include "filter/shared_state.h"
#include "packet/parser.h"
#include "rules/formats/syntax.h"

namespace seawall::filter {
namespace {

struct SampledFlow {
  Packet packet{};
  Duration first_time = Duration::max();
  Duration last_time = Duration::min();
  uint32_t packet_count = 0;
  std::string_view reason;
  bool has_session = false;
};

bool is_reason(std::string_view name, Reason reason) { return name == get_text(reason).name; }

/// Returns true if the verdict is what the rule set intends, whether or not the flow ever gets a session.
bool is_intended(std::string_view reason) {
  return std::ranges::any_of(std::array{Reason::kDenyRule, Reason::kBlockRule, Reason::kCustomerRule,
                                        Reason::kRateLimit, Reason::kQuery, Reason::kQueryBudget},
                             [&](Reason intended) { return is_reason(reason, intended); });
}

absl::flat_hash_map<SessionKey, SampledFlow> group_by_flow(std::span<const Sample> samples, uint32_t period) {
  absl::flat_hash_map<SessionKey, SampledFlow> flows;
  for (const Sample& sample : samples) {
    Packet packet{};
    if (sample.flow_bits % period != 0 || is_intended(sample.verdict.reason)) continue;
    if (parse_frame(sample.frame, packet, Truncation::kAllow) != ParseResult::kOk) continue;
    if (!packet.has_ports()) packet.source_port = packet.destination_port = 0;
    SampledFlow& flow = flows[make_inbound_key(packet)];
    flow = {packet,
            std::min(flow.first_time, sample.time),
            std::max(flow.last_time, sample.time),
            flow.packet_count + 1,
            sample.verdict.reason,
            flow.has_session || is_reason(sample.verdict.reason, Reason::kEstablished)};
  }
  return flows;
}

std::string format_service(const SessionKey& key) {
  return fmt::format("{} {}", key.transport == Transport::kTcp ? "tcp" : "udp",
                     to_string(Endpoint{key.server, key.server_port}));
}

std::string format_destination(const Packet& packet) {
  if (packet.has_ports()) return format_service(make_inbound_key(packet));
  return fmt::format("{} {}", rules::format_protocol({packet.protocol, packet.protocol}),
                     to_string(packet.destination));
}

}  // namespace

bool PrefixCoverage::is_safe_to_enforce() const {
  constexpr double kErrorProbabilityMax = 0.05;
  if (covered_flow_count == 0 || has_problem()) return false;
  if (period == 1) return true;
  // If just too many flows were uncovered, the sample would have to be this lucky to hold so few of them.
  const uint64_t unsafe_count = covered_flow_count / kCoveredPerUncoveredMin + 1;
  const boost::math::binomial sampled_count(static_cast<double>(unsafe_count), 1.0 / period);
  return cdf(sampled_count, static_cast<double>(sampled_uncovered_count)) <= kErrorProbabilityMax;
}

CoverageReport::CoverageReport(const rules::RuleSet& rules) : rules_(rules) {
  for (const rules::ProtectedPrefix& entry : rules.get_spec().protected_prefixes)
    prefixes_[entry.prefix].mode = entry.mode;
  for (const rules::ServerMode& entry : rules.get_spec().modes)
    prefixes_[rules::make_host_prefix(entry.address)].mode = entry.mode;
}

PrefixCoverage* CoverageReport::find_coverage(const Address& address) {
  const rules::CompiledPrefix* prefix = rules_.find_prefix(address);
  if (prefix == nullptr || prefix->mode == rules::Mode::kBypass) return nullptr;
  // Prefixes sort by address and then by length, so the last one that contains the address is the longest.
  auto position = prefixes_.upper_bound({address, UINT8_MAX});
  while (!std::prev(position)->first.contains(address)) --position;
  return &std::prev(position)->second;
}

bool CoverageReport::admits_new_flows(const Packet& packet) const {
  const rules::CompiledPolicy& policy = *rules_.find_server(packet.destination).policy;
  if (policy.find_service(static_cast<Transport>(packet.protocol), packet.destination_port).is_open) return true;
  return rules_.visit_rules(
      packet, [&](uint32_t rule_index) { return rules_.get_rules()[rule_index].action == rules::Action::kAllow; });
}

void CoverageReport::count_closed_port_flow(const SessionKey& key, uint32_t period, PrefixCoverage& coverage) {
  // A server's own socket talks to a few well-known ports, but each client of a service has a port of its own.
  constexpr size_t kServiceRemotePortCountMin = 4;
  const std::string service = format_service(key);
  ClosedPortFlows& flows = closed_port_flows_[service];
  flows.remote_ports.insert(key.remote_port);
  flows.estimated_count += period;
  if (key.server_port < kEphemeralPortMin || flows.remote_ports.size() >= kServiceRemotePortCountMin) {
    coverage.unlisted_services[service] = flows.estimated_count;
  }
}

void CoverageReport::count_weak_flow(const SessionKey& key, uint32_t period, PrefixCoverage& coverage) {
  const auto [service_id, service] = rules_.find_service(key);
  if (key.transport != Transport::kUdp || !service->profile->exchange) return;
  WeakFlowCounts& counts = weak_flow_counts_[service_id];
  ++counts.sampled_count;
  counts.estimated_count += period;
  if (counts.sampled_count >= kServerSampleCountMin && counts.estimated_count > service->limits->max_weak_sessions) {
    uint64_t& count = coverage.full_servers[to_string(key.server)];
    count = std::max<uint64_t>(count, counts.estimated_count);
  }
}

void CoverageReport::add_samples(std::span<const Sample> samples) {
  if (samples.empty()) return;
  const uint32_t period = std::ranges::max(samples, {}, &Sample::period).period;
  for (auto& [prefix, coverage] : prefixes_) coverage.period = std::max(coverage.period, period);
  for (const auto& [key, flow] : group_by_flow(samples, period)) {
    const bool is_covered = flow.has_session || is_reason(flow.reason, Reason::kAllowRule);
    const bool is_running = flow.packet_count >= kRunningPacketCountMin &&
                            flow.last_time - flow.first_time >= kRunningDurationMin - FlowSelector::kSlotDuration;
    PrefixCoverage* coverage = is_covered || is_running ? find_coverage(key.server) : nullptr;
    if (coverage == nullptr) continue;
    ++coverage->sampled_flow_count;
    if (is_covered) {
      coverage->covered_flow_count += period;
      if (flow.has_session) count_weak_flow(key, period, *coverage);
      if (!admits_new_flows(flow.packet)) count_closed_port_flow(key, period, *coverage);
    } else {
      ++coverage->sampled_uncovered_count;
      coverage->uncovered_flow_count += period;
      coverage->uncovered_services[fmt::format("{} {}", format_destination(flow.packet), flow.reason)] += period;
    }
  }
}

}  // namespace seawall::filter
