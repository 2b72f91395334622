#pragma once

#include <array>
#include <functional>
#include <span>

#include "base/huge_array.h"
#include "base/keyed_hash.h"
#include "base/prefetch.h"
#include "tracker/counters.h"
#include "tracker/decaying_counters.h"
#include "tracker/flow_bucket.h"

namespace seawall::tracker {

/// The evidence of one worker's half-open flows, in fixed memory.
///
/// Flows that the server has answered have their own ways, so a flood that nothing answers cannot evict them.
class FlowCache {
 public:
  static constexpr size_t kBatchSizeMax = 128;

  /// Half of `answered_capacity` is added for unanswered flows.
  FlowCache(size_t answered_capacity, const HashKey& hash_key, Counters& counters)
      : hash_(hash_key), counters_(counters), buckets_(answered_capacity / kAnsweredWayCount) {}

  void prefault_memory() const { buckets_.prefault(); }

  /// Calls `visitor(key, evidence)` in order for those of `keys` that the cache holds as answered.
  template <typename Visitor>
  void visit_answered_flows(std::span<const SessionKey> keys, Visitor visitor) {
    while (!keys.empty()) {
      const auto batch = keys.first(std::min(kBatchSizeMax, keys.size()));
      keys = keys.subspan(batch.size());
      find_answered_ways(batch);
      for (size_t index = 0; index < batch.size(); ++index) {
        if (FlowEvidence* evidence = assignments_[index].evidence) visitor(batch[index], *evidence);
      }
    }
  }

  /// Calls `visitor(summary, evidence, silence)` for each of `summaries` in order, with its flow's evidence advanced
  /// to `now`. `silence` is the FlowTime since the flow's previous summary, or 0 for its first. Some visits earlier, it
  /// calls `prefetcher(summary)` if the flow has had an exchange.
  template <typename Visitor, typename Prefetcher = std::identity>
  void visit_flows(std::span<const FlowSummary> summaries, FlowTime now, Visitor visitor, Prefetcher prefetcher = {}) {
    while (!summaries.empty()) {
      const auto batch = summaries.first(std::min(kBatchSizeMax, summaries.size()));
      summaries = summaries.subspan(batch.size());
      assign_ways(batch, now);
      for (size_t index = 0; index < batch.size(); ++index) {
        const FlowEvidence* evidence = assignments_[index].previous_evidence;
        if (evidence != nullptr && evidence->has_exchange()) static_cast<void>(prefetcher(batch[index]));
      }
      for (size_t index = 0; index < batch.size(); ++index) {
        const Assignment& assignment = assignments_[index];
        FlowEvidence& evidence = *assignment.evidence;
        uint32_t silence = 0;
        if (assignment.previous_evidence == nullptr ||
            assignment.previous_evidence->has_other_flow_tag(assignment.flow_tag)) {
          evidence = {};
        } else {
          evidence = *assignment.previous_evidence;
          evidence.advance_time(assignment.previous_time, now);
          silence = now - assignment.previous_time;
        }
        const bool was_confirmed = evidence.is_confirmed();
        visitor(batch[index], evidence, silence);
        if (!evidence.is_confirmed()) continue;
        evidence.set_flow_tag(assignment.flow_tag);
        if (!was_confirmed) {
          for (DecayingCounters& counts : unconfirmed_flow_counts_) counts.remove_event(assignment.server_index);
        }
        if (*assignment.stored_fingerprint == assignment.identity.fingerprint) {
          *assignment.stored_fingerprint &= ~FlowIdentity::kPendingFlag;
        }
      }
    }
  }

 private:
  static constexpr size_t kAnsweredWayCount = 16;
  /// A first packet waits here while the tracker that sees the answer lags. Four ways overflow within 100 ms at times.
  static constexpr size_t kUnansweredWayCount = 8;

  /// The two caches are interleaved, so that a flow costs one TLB miss, not two.
  struct BucketPair {
    FlowBucket<kUnansweredWayCount> unanswered;
    FlowBucket<kAnsweredWayCount> answered;
  };

  struct Assignment {
    BucketPair* buckets;
    FlowIdentity identity;
    uint32_t flow_tag;  ///< The bits of the flow's hash above the fingerprint.
    DecayingCounters::Index server_index;
    FlowEvidence* evidence;
    uint32_t* stored_fingerprint;
    const FlowEvidence* previous_evidence;  ///< Null for a new flow; not `evidence` if it has just been answered.
    FlowTime previous_time;
  };

  /// Updates the tags for all of `summaries`, fills assignments_ and starts loading the evidence. A later summary may
  /// take the way of an earlier one, so the assignments must be used in order.
  void assign_ways(std::span<const FlowSummary> summaries, FlowTime now);
  void assign_way(Assignment& assignment, const FlowSummary& summary, FlowTime now);
  /// Sets the evidence of assignments_, to null for a flow that is not answered, and starts loading it.
  void find_answered_ways(std::span<const SessionKey> keys);

  KeyedHash hash_;
  Counters& counters_;
  /// Each server's flows in the unanswered cache, and in the answered one. Confirmed flows are subtracted, so that a
  /// popular server does not rank as a flooded one.
  std::array<DecayingCounters, 2> unconfirmed_flow_counts_;
  HugeArray<BucketPair> buckets_;
  std::array<Assignment, kBatchSizeMax> assignments_{};
};

}  // namespace seawall::tracker
