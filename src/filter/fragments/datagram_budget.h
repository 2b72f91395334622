#pragma once

#include <cstdint>
#include <vector>

#include "filter/limits/token_bucket.h"

namespace seawall::filter {

/// Limits the incomplete datagrams per second that enter one part of the FragmentBuffer. Any thread may call it.
///
/// Preferred datagrams, and then those of servers without a flood, may incur more debt, so a flood leaves them tokens.
class DatagramBudget {
 public:
  struct Rates {
    uint64_t total;
    uint64_t per_server;
  };

  explicit DatagramBudget(Rates rates)
      : total_cost_(compute_cost(rates.total, 1)), server_cost_(compute_cost(rates.per_server, 1)) {}

  bool try_charge_datagram(uint64_t server_hash, bool is_preferred, BucketTime now) {
    Server& server = servers_[server_hash % kServerCount];
    const bool is_quiet = server.demand.get_debt(now) < kBucketSecond / 2;
    server.demand.try_take(now, kQuietCost, kBucketSecond);
    const BucketTime tolerance = kBurst * (1 + (is_quiet ? 1 : 0) + (is_preferred ? 2 : 0));
    return server.budget.try_take(now, server_cost_, tolerance) && total_.try_take(now, total_cost_, tolerance);
  }

  void refund_datagram(uint64_t server_hash) {
    Server& server = servers_[server_hash % kServerCount];
    server.demand.refund(kQuietCost);
    server.budget.refund(server_cost_);
    total_.refund(total_cost_);
  }

 private:
  /// Servers share these buckets by their hash.
  static constexpr size_t kServerCount = 16384;
  static constexpr BucketTime kBurst = kBucketSecond / 8;
  /// A server is quiet while it is offered under 10 incomplete datagrams per second.
  static constexpr BucketTime kQuietCost = kBucketSecond / 10;

  struct Server {
    TokenBucket demand;
    TokenBucket budget;
  };

  BucketTime total_cost_;
  BucketTime server_cost_;
  TokenBucket total_{};
  std::vector<Server> servers_ = std::vector<Server>(kServerCount);
};

}  // namespace seawall::filter
