#pragma once

#include <boost/lockfree/queue.hpp>
#include <optional>
#include <vector>

#include "filter/admission/pair_cache.h"
#include "filter/limits/source_rate_table.h"
#include "filter/verdict.h"
#include "rules/lookup/rule_set.h"
#include "rules/lookup/source_limits.h"
#include "session/source_notice.h"

namespace seawall::filter {

/// A filter's part of the limits per source, which all its threads share. The trackers decide which sources to refuse;
/// see soft_state::SourceLimiter.
class SourceGate {
 public:
  /// What the gate needs to know of a batch.
  struct Batch {
    const rules::RuleSet* rules = nullptr;
    Instant now;
    uint32_t filters_in_use = 1;
    bool has_refusals = false;
  };

  static constexpr std::chrono::milliseconds kBurst{500};

  explicit SourceGate(const KeyedHash& hash) : hash_(hash) {}

  void add_notices(std::span<const SourceNotice> notices, Instant now);

  /// Returns a SourceEvent::kFlowRefused for the flows of paused sources since the last call.
  std::vector<SourceNotice> take_refused_flows();

  Batch begin_batch(const rules::RuleSet& rules, Instant now, uint32_t filters_in_use) const {
    return {&rules, now, filters_in_use, !refusals_.is_empty(FlowCache::to_time(now))};
  }

  /// A quick test: if it is false, find_refusal finds none.
  static bool may_refuse(const rules::CompiledService& service, const Batch& batch) {
    return batch.has_refusals || rules::has_small_source_burst(service);
  }
  /// Returns why the new flow of `packet` is refused. While `is_contended`, the allowances pace its source instead.
  std::optional<Reason> find_refusal(const Packet& packet, const rules::CompiledService& service, const Batch& batch,
                                     bool is_contended);

  /// Takes `count` tokens of a rule's rate per source. `budget_index` identifies the rule.
  bool try_take_tokens(const Address& source, uint32_t budget_index, uint32_t rate, Instant now, uint32_t count = 1,
                       std::chrono::milliseconds burst = kBurst) {
    return try_take_tokens(prefetch_tokens(source, budget_index), rate, now, count, burst);
  }
  /// The same in two steps, so that the cache misses of a batch overlap. This one returns the `hash` for the next.
  [[gnu::always_inline]] uint64_t prefetch_tokens(const Address& address, uint32_t budget_index) const {
    const Address source = rules::to_source(address);
    // The lower half of a source is at most 48 bits.
    const uint64_t hash = hash_(source.high, source.low | uint64_t{budget_index} << 48);
    rates_.prefetch_source(hash);
    return hash;
  }
  [[gnu::always_inline]] bool try_take_tokens(uint64_t hash, uint32_t rate, Instant now, uint32_t count = 1,
                                              std::chrono::milliseconds burst = kBurst) {
    const SourceRateTable::Microseconds cost((uint64_t{count} * 1'000'000 + rate - 1) / std::max(rate, 1U));
    return rate != 0 && rates_.charge_source(hash, now, cost, burst) <= burst;
  }

  void prefault_memory() const {
    refusals_.prefault_memory();
    rates_.prefault_memory();
  }

 private:
  /// Covers two lost renewals. Without a tracker, nobody stays refused.
  static constexpr std::chrono::seconds kRefusalLifetime{7};
  static constexpr size_t kRefusedFlowCountMax = 256;

  /// Returns false while the source must wait for the trackers to count the flows that it has just started.
  bool try_pace_flow(uint64_t source_hash, const rules::CompiledService& service, const Batch& batch);

  void record_refused_flow(const SessionKey& flow, uint64_t source_hash, const rules::CompiledService& service,
                           Instant now);

  const KeyedHash& hash_;
  PairCache refusals_{size_t{1} << 16, FlowCache::to_time(kRefusalLifetime)};
  SourceRateTable rates_;
  boost::lockfree::queue<SessionKey, boost::lockfree::capacity<kRefusedFlowCountMax>> refused_flows_;
};

}  // namespace seawall::filter
