#include "filter/admission/source_gate.h"

#include "soft_state/source_limiter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;
using Microseconds = SourceRateTable::Microseconds;

/// A flow is usually counted within this time of its first packet.
constexpr Microseconds kPacingInterval = 100ms;
/// A pause ends before TCP repeats its SYN, and is rare. So spoofed packets cost a player at most one retry.
constexpr Microseconds kPauseDuration = 750ms;
constexpr Microseconds kPauseInterval = 10s;

/// A cached value is a SourceEvent, and above it the low bits of the FlowCache::Time of its notice.
constexpr uint32_t kEventLimit = 8;
constexpr uint32_t kTimeLimit = PairCache::kValueLimit / kEventLimit;

uint32_t encode_event(SourceEvent event, FlowCache::Time now) {
  return now % kTimeLimit * kEventLimit + static_cast<uint32_t>(event);
}

SourceEvent decode_event(std::optional<uint32_t> value, FlowCache::Time now) {
  if (!value) return SourceEvent::kReleased;
  const auto event = static_cast<SourceEvent>(*value % kEventLimit);
  // The thread that stored the value may have read the clock one unit later.
  const bool is_stale =
      (now + 1 - *value / kEventLimit) % kTimeLimit > FlowCache::to_time(soft_state::SourceLimiter::kPauseLifetime);
  return event == SourceEvent::kPaused && is_stale ? SourceEvent::kReleased : event;
}

bool is_exempt(const Packet& packet, const rules::RuleSet& rules) {
  return rules.visit_rules(packet,
                           [&](uint32_t index) { return rules.get_rules()[index].action == rules::Action::kExempt; });
}

}  // namespace

void SourceGate::add_notices(std::span<const SourceNotice> notices, Instant now) {
  const FlowCache::Time time = FlowCache::to_time(now);
  for (const auto& [source, event] : notices) {
    refusals_.insert_pair(hash_session_key(hash_, source), time, encode_event(event, time));
  }
}

std::optional<Reason> SourceGate::find_refusal(const Packet& packet, const rules::CompiledService& service,
                                               const Batch& batch, bool is_contended) {
  const bool is_paced = !is_contended && rules::has_small_source_burst(service);
  if (!is_paced && !batch.has_refusals) return std::nullopt;
  const SessionKey flow{packet.source, packet.destination, packet.source_port, packet.destination_port,
                        Transport{packet.protocol}};
  const uint64_t source_hash = hash_session_key(hash_, rules::make_source_key(flow, service));
  const FlowCache::Time time = FlowCache::to_time(batch.now);
  const SourceEvent event = decode_event(refusals_.find_value(source_hash, time), time);
  std::optional<Reason> reason;
  if (event == SourceEvent::kBlocked) {
    reason = Reason::kSourceBlocked;
  } else if (event == SourceEvent::kAtConnectionLimit) {
    reason = Reason::kSourceConnections;
  } else if (event == SourceEvent::kPaused) {
    if (is_exempt(packet, *batch.rules)) return std::nullopt;
    record_refused_flow(flow, source_hash, service, batch.now);
    return Reason::kSourceBurst;
  } else if (is_paced && !try_pace_flow(source_hash, service, batch)) {
    reason = Reason::kSourceBurst;
  }
  return reason && !is_exempt(packet, *batch.rules) ? reason : std::nullopt;
}

void SourceGate::record_refused_flow(const SessionKey& flow, uint64_t source_hash,
                                     const rules::CompiledService& service, Instant now) {
  // This rate suffices for a block, and keeps one source from filling the queue.
  constexpr uint32_t kReportedBurstsPerSecond = 16;
  if (try_take_tokens(hash_(source_hash, 0), kReportedBurstsPerSecond * rules::get_source_burst(service), now)) {
    refused_flows_.push(flow);
  }
}

std::vector<SourceNotice> SourceGate::take_refused_flows() {
  std::vector<SourceNotice> notices;
  for (SessionKey flow; notices.size() < kRefusedFlowCountMax && refused_flows_.pop(flow);) {
    notices.push_back({flow, SourceEvent::kFlowRefused});
  }
  return notices;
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
