#pragma once

#include <absl/container/flat_hash_map.h>

#include "filter/counters.h"
#include "filter/queries/reply_assembler.h"
#include "filter/shared_state.h"

namespace seawall::filter {

/// Verifies the replies that trackers report, and stores them in the ReplyCache, whose only writer it is.
class ProbeReplyReceiver {
 public:
  explicit ProbeReplyReceiver(SharedState& state) : state_(state) { state_.query_cache.has_receiver = true; }

  /// Ignores `reply` unless it answers a recent probe of any filter. `delay` is how long its message waited in queues.
  void receive_reply(const ProbeReply& reply, const rules::RuleSet& rules, Instant now, Duration delay = {});

  /// Removes the replies of each port that `rules` close, give to another server or describe differently.
  void apply_rules(const rules::RuleSet& rules);

  /// Returns what a returning filter needs to answer at once.
  std::vector<ProbeReply> list_recent_replies(Instant now) const;

  // Any thread may call these.
  uint64_t get_accepted_count() const { return accepted_count_.get(); }
  uint64_t get_rejected_count() const { return rejected_count_.get(); }

 private:
  /// What a slot was written for.
  struct Origin {
    QueryKey key;
    std::string server_name;
    rules::CachedQuery query;
    TimedProbeReply challenge{.time = Instant::min()};
    TimedProbeReply uncacheable_datagram{.time = Instant::min()};  ///< The last one with an empty payload.
    ReplyAssembler assembler;
  };

  /// Returns false if `datagram`, which was sent to the probe with `token`, is not as the query of `origin` describes.
  bool try_store_reply(const TimedProbeReply& datagram, ProbeToken token, const Origin& new_origin);

  SharedState& state_;
  uint64_t rule_version_ = 0;
  absl::flat_hash_map<ReplyCache::Slot*, Origin> origins_;
  /// By the hash of a server. They bound the rate at which a forger can guess a probe's source.
  HugeArray<TokenBucket> guess_buckets_{16384};
  Counter accepted_count_;
  Counter rejected_count_;
};

}  // namespace seawall::filter
