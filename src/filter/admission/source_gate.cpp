#include "filter/admission/source_gate.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;
using Microseconds = SourceRateTable::Microseconds;

/// A flow is usually counted within this time of its first packet.
constexpr Microseconds kPacingInterval = 100ms;
/// A pause ends before TCP repeats its SYN, and is rare. So spoofed packets cost a player at most one retry.
constexpr Microseconds kPauseDuration = 750ms;
constexpr Microseconds kPauseInterval = 10s;

bool is_exempt(const Packet& packet, const rules::RuleSet& rules) {
  return rules.visit_rules(packet,
                           [&](uint32_t index) { return rules.get_rules()[index].action == rules::Action::kExempt; });
}

}  // namespace

void SourceGate::add_notices(std::span<const SourceNotice> notices, Instant now) {
  for (const auto& [source, event] : notices) {
    refusals_.insert_pair(hash_session_key(hash_, source), FlowCache::to_time(now), static_cast<uint32_t>(event));
  }
}

std::optional<Reason> SourceGate::find_refusal(const Packet& packet, const rules::CompiledService& service,
                                               const Batch& batch, bool is_contended) {
  const bool is_paced = !is_contended && rules::has_small_source_burst(service);
  if (!is_paced && !batch.has_refusals) return std::nullopt;
  const SessionKey flow{packet.source, packet.destination, 0, 0, Transport{packet.protocol}};
  const uint64_t source_hash = hash_session_key(hash_, rules::make_source_key(flow, service));
  const std::optional<uint32_t> event = refusals_.find_value(source_hash, FlowCache::to_time(batch.now));
  std::optional<Reason> reason;
  if (event == static_cast<uint32_t>(SourceEvent::kBlocked)) {
    reason = Reason::kSourceBlocked;
  } else if (event == static_cast<uint32_t>(SourceEvent::kAtConnectionLimit)) {
    reason = Reason::kSourceConnections;
  } else if (is_paced && !try_pace_flow(source_hash, service, batch)) {
    reason = Reason::kSourceBurst;
  }
  return reason && !is_exempt(packet, *batch.rules) ? reason : std::nullopt;
}

bool SourceGate::try_pace_flow(uint64_t source_hash, const rules::CompiledService& service, const Batch& batch) {
  // All filters together pass more than the burst, so that the trackers can block the source during its pause.
  const uint32_t flow_count = std::max((rules::get_source_burst(service) + 1) / batch.filters_in_use + 1, 2U);
  const Microseconds cost = kPacingInterval / flow_count;
  const Microseconds tolerance = cost * (flow_count - 1);
  if (rates_.charge_source(source_hash, batch.now, cost, tolerance) <= tolerance) return true;
  const Microseconds time_to_next_pause = rates_.charge_source(~source_hash, batch.now, kPauseInterval, 0us);
  return time_to_next_pause != 0us && time_to_next_pause < kPauseInterval - kPauseDuration;
}

}  // namespace seawall::filter
