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
    for (size_t count = 0; count < kLookUpsPerBatch && !flows_.empty() && flows_.front().due_time <= now_; ++count) {
      if (state.table.find(flows_.front().key)) {
        state.join_credits.add_join(flows_.front().port_hash, flows_.front().join_count * context.filters_in_use,
                                    JoinCreditTable::to_epoch(now_));
      }
      flows_.pop_front();
    }
  }

 private:
  static constexpr Duration kDelay = std::chrono::milliseconds(500);
  static constexpr size_t kLookUpsPerBatch = 32;

  struct AdmittedFlow {
    SessionKey key;
    uint64_t port_hash;
    Instant due_time;
    uint32_t join_count;
  };

  boost::circular_buffer<AdmittedFlow> flows_{8192};
  Instant now_;
};

}  // namespace seawall::filter
