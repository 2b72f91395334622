#pragma once

#include <cstdint>
#include <vector>

#include "base/prefetch.h"
#include "filter/limits/token_bucket.h"

namespace seawall::filter {

/// Limits the incomplete datagrams per second that enter one part of the FragmentBuffer. Any thread may call it.
///
/// A datagram of a higher rank may incur more debt, so a flood of a lower rank leaves it tokens. A flood can earn a
/// Priority, but cannot make its target quiet, so a quiet server or port adds more to the rank than any Priority.
class DatagramBudget {
 public:
  struct Rates {
    uint64_t total;
    uint64_t per_server;
  };

  /// The hashes of a datagram's destination address, and of that address with the port.
  struct Target {
    uint32_t server_hash = 0;
    uint32_t port_hash = 0;
  };

  enum Priority : uint8_t { kFirstAttempt, kKnownFlow, kAllowedOrExpected, kPriorityCount };

  explicit DatagramBudget(Rates rates)
      : total_cost_(compute_cost(rates.total, 1)), server_cost_(compute_cost(rates.per_server, 1)) {}

  void prefetch_target(Target target) const {
    prefetch_memory(&servers_[target.server_hash % kBucketCount]);
    prefetch_memory(&port_demands_[target.port_hash % kBucketCount]);
  }

  bool try_charge_datagram(Target target, Priority priority, BucketTime now) {
    Server& server = servers_[target.server_hash % kBucketCount];
    BucketTime tolerance = kBurst + priority * kBurstPerRank;
    for (TokenBucket* demand : {&server.demand, &port_demands_[target.port_hash % kBucketCount]}) {
      if (demand->get_debt(now) < kBucketSecond / 2) tolerance += kPriorityCount * kBurstPerRank;
      demand->try_take(now, kQuietCost, kBucketSecond);
    }
    return server.budget.try_take(now, server_cost_, tolerance) && total_.try_take(now, total_cost_, tolerance);
  }

  void refund_datagram(Target target) {
    Server& server = servers_[target.server_hash % kBucketCount];
    server.demand.refund(kQuietCost);
    port_demands_[target.port_hash % kBucketCount].refund(kQuietCost);
    server.budget.refund(server_cost_);
    total_.refund(total_cost_);
  }

 private:
  /// Servers, and ports, share this many buckets by their hash.
  static constexpr size_t kBucketCount = 16384;
  static constexpr BucketTime kBurst = kBucketSecond / 8;
  static constexpr BucketTime kBurstPerRank = kBucketSecond / 32;
  /// A server or port is quiet while it is offered under 10 incomplete datagrams per second.
  static constexpr BucketTime kQuietCost = kBucketSecond / 10;

  struct Server {
    TokenBucket demand;
    TokenBucket budget;
  };

  BucketTime total_cost_;
  BucketTime server_cost_;
  TokenBucket total_{};
  std::vector<Server> servers_ = std::vector<Server>(kBucketCount);
  std::vector<TokenBucket> port_demands_ = std::vector<TokenBucket>(kBucketCount);
};

}  // namespace seawall::filter
