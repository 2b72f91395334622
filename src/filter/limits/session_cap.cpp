#include "filter/limits/session_cap.h"

#include <algorithm>

namespace seawall::filter {
namespace {

/// Returns the rate that no session of `service` may exceed, whatever the service's load.
std::optional<rules::TrafficRate> find_fixed_cap(const rules::CompiledService& service, const Packet& packet) {
  if (service.limits->session_cap == rules::SessionCap::kAll) return service.limits->get_session_rate_cap();
  const rules::Profile& profile = *service.profile;
  if (packet.protocol != kProtocolUdp || !profile.has_session_cap()) return std::nullopt;
  const auto to_cap = [](uint32_t stated_rate) { return stated_rate == 0 ? UINT32_MAX : stated_rate; };
  return rules::TrafficRate{to_cap(profile.session_packets_per_second), to_cap(profile.session_bytes_per_second)};
}

/// Returns whether one sample like `packet` stands for so much of an equal share of the limit on weak traffic that
/// sampling error could cost other sessions packets.
bool needs_exact_count(const rules::ServerLimits& limits, const Packet& packet, uint32_t filters_in_use) {
  constexpr uint64_t kSamplesPerSecondMin = 20;
  const uint64_t packet_rate_min = kSamplesPerSecondMin * SampleCountdown::kPeriod * filters_in_use;
  return limits.weak_packets_per_second < packet_rate_min ||
         limits.weak_bytes_per_second < packet_rate_min * packet.ip_length;
}

/// Returns whether routers may send `packet` to another filter than the other packets of its flow.
bool may_reach_another_filter(const Packet& packet) {
  constexpr uint32_t kFlowLabelMask = 0xfffff;
  if (packet.fragment != Fragment::kNone) return true;
  return !packet.is_ipv4() && ((load_big_endian_32(packet.ip_header) & kFlowLabelMask) != 0 ||
                               packet.transport_header != packet.ip_header + kIpv6HeaderSize);
}

}  // namespace

void SessionCap::begin_batch(const BatchContext& context) {
  rules_ = context.rules;
  now_ = to_bucket_time(context.now);
  filters_in_use_ = context.filters_in_use;
  has_suspects_ = state_.rate_meter.has_suspects(now_);
  if (rules_->get_version() == rule_version_) return;
  rule_version_ = rules_->get_version();
  const rules::Spec& spec = rules_->get_spec();
  caps_all_sessions_ = std::ranges::any_of(
      spec.limits, [](const auto& named) { return named.second.session_cap == rules::SessionCap::kAll; });
  has_profile_caps_ =
      std::ranges::any_of(spec.profiles, [](const auto& named) { return named.second.has_session_cap(); });
}

bool SessionCap::try_charge_packets(const Packet& packet, const SessionPackets& session, bool is_sampled) {
  const bool is_weak = session.proof != ProofLevel::kStrong;
  if (!is_weak && !caps_all_sessions_ && !(has_profile_caps_ && packet.protocol == kProtocolUdp)) return true;
  const rules::ServerRef server = rules_->find_server(packet.destination);
  if (server.policy == nullptr) return true;
  const rules::CompiledService& service = server.policy->find_service(Transport{packet.protocol}, session.server_port);
  const rules::ServerLimits& limits = *service.limits;
  const std::optional<rules::TrafficRate> fixed_cap = find_fixed_cap(service, packet);
  if (limits.session_cap == rules::SessionCap::kOff || (!is_weak && !fixed_cap)) return true;

  const rules::TrafficRate cap = fixed_cap.value_or(limits.get_session_rate_cap());
  const auto get_flow_limits = [&] {
    const rules::TrafficRate rate = is_weak ? limits.get_guaranteed_rate() : cap;
    return FlowLimits{{std::min(rate.packets_per_second, cap.packets_per_second),
                       std::min(rate.bytes_per_second, cap.bytes_per_second)},
                      cap,
                      rule_version_};
  };
  const auto find_limit = [&] {
    return find_weak_limit(state_.site_limits, packet.destination, server.index, service, now_, filters_in_use_);
  };
  RateMeter& meter = state_.rate_meter;
  if (is_sampled && may_reach_another_filter(packet)) meter.report_sample(session.flow_hash, rule_version_);
  if (has_suspects_ && meter.is_metered(session.flow_hash)) {
    const FlowRate rate = meter.measure(session.flow_hash, packet.ip_length, get_flow_limits(), now_, session.count);
    if (rate == FlowRate::kOverCap && fixed_cap) return false;
    if (is_weak && (rate != FlowRate::kNormal || needs_exact_count(limits, packet, filters_in_use_))) {
      const SiteLimit limit = find_limit();
      if (rate >= FlowRate::kExcess && limit.get_debt() > SiteLimit::kBurstDebt) return false;
      limit.add_usage(session.count, session.count * packet.ip_length);
      return true;
    }
  }
  if (!is_sampled) return true;
  if (is_weak) {
    const SiteLimit limit = find_limit();
    const uint32_t estimated_count = SampleCountdown::kPeriod * session.count;
    limit.add_usage(estimated_count, estimated_count * packet.ip_length, /*is_estimate=*/true);
    if (limit.exceeds_equal_share() || needs_exact_count(limits, packet, filters_in_use_)) {
      meter.add_sample(session.flow_hash, packet.ip_length, get_flow_limits(), now_, session.count);
      return true;
    }
  }
  if (fixed_cap) meter.add_sample(session.flow_hash, packet.ip_length, {cap, cap}, now_, session.count);
  return true;
}

}  // namespace seawall::filter
