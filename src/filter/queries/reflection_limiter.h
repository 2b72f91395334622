#pragma once

#include "base/address.h"
#include "base/huge_array.h"
#include "base/keyed_hash.h"
#include "filter/limits/token_bucket.h"
#include "rules/model/limits.h"

namespace seawall::filter {

/// Bounds the bytes that a filter sends from its cache: to each address, to each network and for the site. All workers
/// share it. Addresses and networks are hashed to buckets without eviction, so a collision only tightens a limit.
class ReflectionLimiter {
 public:
  enum class Result : uint8_t {
    kAllowed,
    kDestinationLimit,
    kDestinationLimitByOtherPorts,  ///< The address or network sends this port no more queries than a browser does.
    kSiteLimit,
  };

  struct Reply {
    Address destination;
    size_t size = 0;           ///< Of the IP packet.
    bool is_verified = false;  ///< The query had the filters' cookie, so its source is not spoofed.
    Endpoint server;
  };

  explicit ReflectionLimiter(const KeyedHash& hash) : hash_(hash) {}

  /// Charges `reply` to all limits, or to none. `port_share` is the bucket of the replying port.
  Result charge_reply(const Reply& reply, TokenBucket& port_share, const rules::SiteLimits& limits,
                      uint32_t filters_in_use, BucketTime now);

  void prefault_memory() const {
    buckets_.prefault();
    pair_buckets_.prefault();
  }

 private:
  TokenBucket& find_bucket(const Address& address, int ipv4_length, int ipv6_length, bool is_verified) const;
  /// Counts a query if `destination`, the bucket of its address or network, is near its limit. Returns whether that
  /// destination then exceeds a browser's rate at the port of `server`.
  bool add_pair_query(const TokenBucket& destination, const Endpoint& server, BucketTime now);

  const KeyedHash& hash_;
  HugeArray<TokenBucket> buckets_{size_t{1} << 18};
  /// By destination and port. Only the queries of destinations that are near their limit count.
  HugeArray<TokenBucket> pair_buckets_{size_t{1} << 18};
  alignas(64) TokenBucket site_bucket_{};
};

}  // namespace seawall::filter
