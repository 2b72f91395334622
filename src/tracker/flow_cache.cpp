#include "tracker/flow_cache.h"

#include <bit>

namespace seawall::tracker {
namespace {

/// About 2 s. A power of two, so that epochs stay in order when FlowTime wraps.
constexpr uint32_t kCountHalfLife = 2048;

uint8_t compute_weight(uint32_t flow_count) {
  return (std::bit_cast<uint32_t>(static_cast<float>(flow_count)) - std::bit_cast<uint32_t>(1.0F)) >> 21U;
}

/// Returns true for the server's SYN, and for its packet with a token that the remote can echo.
bool is_server_challenge(const FlowSummary& summary) {
  if (summary.key.transport == Transport::kTcp) return summary.is_outbound && summary.is_handshake;
  return summary.is_outbound && summary.token != kUnusableToken;
}

uint32_t make_fingerprint(uint64_t flow_hash) {
  return std::max(static_cast<uint32_t>(flow_hash), 2U) | FlowIdentity::kPendingFlag;
}

}  // namespace

void FlowCache::find_answered_ways(std::span<const SessionKey> keys) {
  const std::span assignments = std::span(assignments_).first(keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    const uint64_t flow_hash = hash_session_key(hash_, keys[index]);
    assignments[index].buckets = &buckets_[reduce_to_range(flow_hash, buckets_.size())];
    assignments[index].identity.fingerprint = make_fingerprint(flow_hash);
  }
  for (const Assignment& assignment : assignments) prefetch_memory(&assignment.buckets->answered);
  for (Assignment& assignment : assignments) {
    auto& bucket = assignment.buckets->answered;
    const size_t way = bucket.find_way(assignment.identity);
    assignment.evidence = way == kAnsweredWayCount ? nullptr : &bucket.get_evidence(way);
    if (assignment.evidence != nullptr) prefetch_memory(reinterpret_cast<const uint8_t*>(assignment.evidence + 1) - 1);
  }
}

[[gnu::flatten]] void FlowCache::assign_ways(std::span<const FlowSummary> summaries, FlowTime now) {
  const std::span assignments = std::span(assignments_).first(summaries.size());
  for (DecayingCounters& counts : unconfirmed_flow_counts_) counts.set_epoch(now.value / kCountHalfLife);
  const KeyedHash hash = hash_;  // A copy, which the stores below cannot alias.
  for (size_t index = 0; index < summaries.size(); ++index) {
    const SessionKey& key = summaries[index].key;
    const uint64_t flow_hash = hash_session_key(hash, key);
    assignments[index].buckets = &buckets_[reduce_to_range(flow_hash, buckets_.size())];
    assignments[index].identity.fingerprint = make_fingerprint(flow_hash);
    assignments[index].flow_tag = static_cast<uint32_t>(flow_hash >> 32U);
    assignments[index].server_index = DecayingCounters::get_index(key.server);
    unconfirmed_flow_counts_[summaries[index].is_outbound ? 1 : 0].prefetch_count(assignments[index].server_index);
  }
  // A prefetch waits for its page walk, and only those of a loop that does nothing else are close enough to overlap.
  for (const Assignment& assignment : assignments) prefetch_memory(&assignment.buckets->unanswered);
  for (const Assignment& assignment : assignments) {
    const auto* tags = reinterpret_cast<const uint8_t*>(&assignment.buckets->answered);
    prefetch_memory(tags);
    prefetch_memory(tags + FlowBucket<kAnsweredWayCount>::kTagsSize / 2);
  }
  for (size_t index = 0; index < summaries.size(); ++index) {
    assign_way(assignments[index], summaries[index], now);
    prefetch_memory(assignments[index].evidence);
    prefetch_memory(reinterpret_cast<const uint8_t*>(assignments[index].evidence + 1) - 1);
  }
}

inline void FlowCache::assign_way(Assignment& assignment, const FlowSummary& summary, FlowTime now) {
  const bool is_outbound = summary.is_outbound;
  FlowIdentity identity = assignment.identity;
  const auto continue_flow = [&](auto& bucket, size_t way) {
    identity.eviction_class = bucket.get_eviction_class(way);
    assignment.previous_time = bucket.get_time(way);
    assignment.previous_evidence = &bucket.get_evidence(way);
  };
  const auto take_way = [&](auto& bucket, size_t way) {
    identity.eviction_class |= is_server_challenge(summary) ? FlowIdentity::kHandshakeFlag : 0;
    bucket.set_flow(way, identity, now);
    assignment.evidence = &bucket.get_evidence(way);
    assignment.stored_fingerprint = &bucket.get_fingerprint(way);
  };
  auto& [unanswered, answered] = *assignment.buckets;
  assignment.previous_evidence = nullptr;
  if (const size_t way = answered.find_way(identity); way != kAnsweredWayCount) {
    continue_flow(answered, way);
    return take_way(answered, way);
  }
  if (const size_t way = unanswered.find_way(identity); way != kUnansweredWayCount) {
    continue_flow(unanswered, way);
    if (!is_outbound) return take_way(unanswered, way);
    unanswered.remove_flow(way);
  }
  identity.eviction_class =
      compute_weight(unconfirmed_flow_counts_[is_outbound ? 1 : 0].add_event(assignment.server_index));
  if (!is_outbound) {
    ++counters_[Counter::kUnansweredFlows];
    return take_way(unanswered, unanswered.choose_victim(now).way);
  }
  const auto [way, is_early_eviction] = answered.choose_victim(now);
  ++counters_[Counter::kAnsweredFlows];
  counters_[Counter::kAnsweredFlowsEvicted] += is_early_eviction ? 1 : 0;
  take_way(answered, way);
}

}  // namespace seawall::tracker
