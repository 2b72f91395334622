#pragma once

#include <boost/circular_buffer.hpp>

#include "filter/shared_state.h"

namespace seawall::filter {

/// Looks up some of one worker's admitted flows a little later, and credits the ports of those that have become
/// sessions.
class JoinSampler {
 public:
  /// A flood only lowers the share of the flows that are sampled.
  void add_flow(const SessionKey& key, uint64_t port_hash, uint32_t join_count) {
    if (!flows_.full()) flows_.push_back({key, port_hash, now_ + kDelay, join_count});
  }

  void credit_joins(const SharedState& state, const BatchContext& context) {
    now_ = context.now;
    if (now_ >= next_look_up_time_ && has_due_flow()) credit_due_joins(state, context.filters_in_use);
  }

 private:
  static constexpr Duration kDelay = std::chrono::milliseconds(500);
  /// Due flows accumulate for this long, so that the cache misses of their look-ups overlap.
  static constexpr Duration kLookUpInterval = std::chrono::milliseconds(10);
  static constexpr size_t kLookUpsPerBatch = 64;

  struct AdmittedFlow {
    SessionKey key;
    uint64_t port_hash;
    Instant due_time;
    uint32_t join_count;
  };

  bool has_due_flow() const { return !flows_.empty() && flows_.front().due_time <= now_; }

  [[gnu::noinline]] void credit_due_joins(const SharedState& state, uint32_t filters_in_use) {
    std::array<SessionKey, kLookUpsPerBatch> keys;
    size_t count = 0;
    for (; count < std::min(keys.size(), flows_.size()) && flows_[count].due_time <= now_; ++count)
      keys[count] = flows_[count].key;
    std::array<StoredSession, kLookUpsPerBatch> sessions;
    state.table.find_batch(std::span(keys).first(count), sessions);
    for (size_t index = 0; index < count; ++index) {
      if (sessions[index].entry.value.proof == ProofLevel::kNone) continue;
      state.join_credits.add_join(flows_[index].port_hash, flows_[index].join_count * filters_in_use,
                                  JoinCreditTable::to_epoch(now_));
    }
    flows_.erase_begin(count);
    if (!has_due_flow()) next_look_up_time_ = now_ + kLookUpInterval;
  }

  boost::circular_buffer<AdmittedFlow> flows_{8192};
  Instant now_;
  Instant next_look_up_time_;
};

}  // namespace seawall::filter
