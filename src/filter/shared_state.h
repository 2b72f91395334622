#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/huge_array.h"
#include "filter/admission/allowance_table.h"
#include "filter/admission/attempt_sketch.h"
#include "filter/admission/budget_demand.h"
#include "filter/admission/budget_table.h"
#include "filter/admission/challenge.h"
#include "filter/admission/entry_prefilter.h"
#include "filter/admission/flow_cache.h"
#include "filter/admission/join_credit_table.h"
#include "filter/admission/pair_cache.h"
#include "filter/admission/source_gate.h"
#include "filter/admission/traffic_class.h"
#include "filter/fragments/fragment_buffer.h"
#include "filter/limits/rate_meter.h"
#include "filter/limits/site_limit.h"
#include "filter/limits/token_bucket.h"
#include "filter/overload/overload_detector.h"
#include "filter/queries/query_cache.h"
#include "rules/lookup/rule_set.h"
#include "session/address_index.h"
#include "session/hint.h"
#include "session/table.h"

namespace seawall::filter {

struct SharedStateOptions {
  HashKey cache_key{};
  RotatingKey challenge_key;  ///< The same on every filter of a cluster.
  /// Below the default, the other tables of admission shrink in proportion.
  size_t flow_cache_line_count = FlowCache::kDefaultLineCount;

  size_t scale_table_size(size_t default_size) const {
    return std::clamp<size_t>(default_size * flow_cache_line_count / FlowCache::kDefaultLineCount, 64, default_size);
  }
};

/// The state that all workers of one filter share. Its size is bounded, whatever the traffic and the rule set.
struct SharedState {
  SharedState(SessionTable& session_table, const AddressIndex& pair_index, const SharedStateOptions& options)
      : table(session_table),
        address_index(pair_index),
        flow_hash(options.cache_key),
        challenge(options.challenge_key),
        query_cache(flow_hash, options.challenge_key),
        flow_cache(options.flow_cache_line_count),
        sketch_lines(options.scale_table_size(size_t{3} << 18)),
        attempt_sketch({sketch_lines.data(), sketch_lines.size()}),
        entry_prefilter({sketch_lines.data(), sketch_lines.size()}),
        budgets(options.scale_table_size(size_t{1} << 19), flow_hash),
        join_credits(options.scale_table_size(size_t{1} << 13)),
        allowances(options.scale_table_size(size_t{1} << 17)) {}

  /// Makes the workers forward the hinted flows, within their budgets. Any thread may call it.
  void add_hints(std::span<const Hint> hints, Instant now);

  /// A tracker takes an answer for a request if the mirror loses or delays its cause. So the filter that admitted that
  /// cause ignores the hint.
  void add_expected_reply(const Hint& hint, FlowCache::Time now);

  /// Returns the hash that the workers compute for the flow's packets.
  uint64_t hash_flow(const SessionKey& key) const;
  void insert_entry(uint64_t hash, FlowCache::Entry entry, FlowCache::Time now) const {
    flow_cache.locate_flow(hash).insert_entry(entry, now);
    if (entry.kind == FlowCache::EntryKind::kProvisional) {
      entry_prefilter.insert_flow(hash, now, EntryPrefilter::kNewFlowLifetime);
    } else {
      entry_prefilter.insert_flow(hash, now);
      hint_prefilter.insert_flow(hash, now);
    }
  }

  /// Gives rank 1 to the flow's next SYN, or to one from another port of its address: a NAT may delete its mapping
  /// when the RST passes. Returns false if the address has no use for further answers, so other filters need no hint.
  bool record_challenge_answer(const SessionKey& key, FlowCache::Time now);
  /// An address that the server has recently contacted counts like one with a weak session, so that a reply which is
  /// faster than its hint goes before a flood.
  PairLevel find_pair_level(uint64_t pair_hash, FlowCache::Time now) const {
    const PairLevel level = address_index.find(pair_hash);
    if (level != PairLevel::kNone || contacted_pairs.is_empty(now)) return level;
    return contacted_pairs.find_value(pair_hash, now) ? PairLevel::kWeak : PairLevel::kNone;
  }
  /// Returns 0 unless `packet` is a SYN.
  uint32_t count_unused_answers(const Packet& packet, FlowCache::Time now) const {
    if (unused_answers.is_empty(now) || !is_initial_syn(packet)) return 0;
    return unused_answers.find_value(address_index.hash_pair(packet.source, packet.destination), now).value_or(0);
  }

  /// The first touch of a huge page can take a tenth of a second, which no packet may wait for.
  void prefault_memory() const {
    flow_cache.prefault_memory();
    query_cache.prefault_memory();
    sketch_lines.prefault();
    budgets.prefault_memory();
    join_credits.prefault_memory();
    allowances.prefault_memory();
    source_gate.prefault_memory();
    site_limits.prefault_memory();
    rate_meter.prefault_memory();
    unused_answers.prefault_memory();
    contacted_pairs.prefault_memory();
    admitted_queries.prefault_memory();
  }

  SiteBudgets site_budgets;
  SessionTable& table;
  const AddressIndex& address_index;
  KeyedHash flow_hash;
  Challenger challenge;
  QueryCache query_cache;
  FlowCache flow_cache;
  HugeArray<SketchLine> sketch_lines;
  AttemptSketch attempt_sketch;
  EntryPrefilter entry_prefilter;
  HugeArray<SketchLine> hint_lines{2048};
  /// Only for expected replies and active flows, and small enough for the processor's cache. It serves the packets that
  /// need a hint: those to closed ports, and those from reflector ports in an overload.
  EntryPrefilter hint_prefilter{{hint_lines.data(), hint_lines.size()}};
  BudgetTable budgets;
  BudgetDemand budget_demand;
  JoinCreditTable join_credits;
  AllowanceTable allowances;
  SourceGate source_gate{flow_hash};
  HugeArray<TokenBucket> rule_budgets{rules::kRuleCountMax};
  SiteLimitTable site_limits;
  /// By server index. Bounds the later fragments that pass only because their service is quiet.
  std::vector<TokenBucket> quiet_fragment_budgets = std::vector<TokenBucket>(16384);
  RateMeter rate_meter;
  FragmentBuffer fragment_buffer{address_index, flow_hash};
  /// The number of TCP challenges that an address has answered, less its SYNs that this filter has admitted since.
  PairCache unused_answers{size_t{1} << 15, FlowCache::kRetryAgeMax};
  /// By flow hash. A query starts no flow, and trackers do not record it.
  PairCache admitted_queries{size_t{1} << 14, FlowCache::to_time(std::chrono::seconds(1))};
  /// The address pairs of the hints of expected replies.
  PairCache contacted_pairs{size_t{1} << 15, FlowCache::to_time(std::chrono::minutes(15))};
};

/// The cluster state under which one batch of packets is classified.
struct BatchContext {
  Instant now;
  const rules::RuleSet* rules = nullptr;  ///< Null while the filter may run no rule set.
  /// Empty for packets that are only explained: their look-ups do not count as a session's traffic.
  std::optional<ObserverMode> observer_mode = ObserverMode{};
  uint32_t filters_in_use = 1;
  bool has_quorum = true;
  bool local_bypass = false;
  OverloadLevel overload_level = OverloadLevel::kNone;
  Endpoint next_hop;            ///< Of the batch. A held fragment keeps it.
  bool holds_fragments = true;  ///< False for packets that are only explained.
  Instant share_start;          ///< Since when this filter has had its share of the budgets.
};

/// Returns what becomes of `verdict` for a destination in `prefix`, which is null if the destination is unprotected.
inline Verdict apply_mode(Verdict verdict, const rules::CompiledPrefix* prefix) {
  if (prefix == nullptr || prefix->mode == rules::Mode::kEnforce) return verdict;
  if (prefix->mode == rules::Mode::kBypass) return {Reason::kBypassMode};
  verdict.is_observed = get_disposition(verdict.reason) != Disposition::kForward;
  return verdict;
}

/// Returns the key of an inbound TCP or UDP packet.
inline SessionKey make_inbound_key(const Packet& packet) {
  // Word by word, so that a packet in registers needs no 16-byte load of two fresh stores, which would stall.
  return {{packet.source.high, packet.source.low},
          {packet.destination.high, packet.destination.low},
          packet.source_port,
          packet.destination_port,
          static_cast<Transport>(packet.protocol)};
}

}  // namespace seawall::filter
