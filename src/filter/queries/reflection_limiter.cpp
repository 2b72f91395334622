#include "filter/queries/reflection_limiter.h"

namespace seawall::filter {
namespace {

constexpr uint64_t kAddressesPerNetwork = 16;
/// A browser sends several queries at once, and they may all reach one filter.
constexpr BucketTime kDestinationTolerance = 4 * kBucketSecond;

/// A browser sends one port a query per second, after a burst of seven.
constexpr BucketTime kPairQueryCost = kBucketSecond;
constexpr BucketTime kPairTolerance = 6 * kPairQueryCost;

/// A port keeps its part of the site's limit beside heavier floods while it needs less than this fraction.
constexpr uint64_t kPortShareDivisor = 3;

// The debts of the site's bucket up to which each kind of reply is sent, so that the later kinds go first.
constexpr BucketTime kHeavyPortTolerance = kBucketSecond / 2;
constexpr BucketTime kLightPortTolerance = kBucketSecond * 3 / 4;
constexpr BucketTime kVerifiedTolerance = kBucketSecond;

}  // namespace

TokenBucket& ReflectionLimiter::find_bucket(const Address& address, int ipv4_length, int ipv6_length,
                                            bool is_verified) const {
  const uint64_t prefix =
      address.is_ipv4() ? address.to_ipv4() >> (32 - ipv4_length) : address.high >> (64 - ipv6_length);
  const uint64_t kind = (address.is_ipv4() ? ipv4_length : ipv6_length) * 2 + static_cast<int>(is_verified);
  return buckets_[reduce_to_range(hash_(prefix, kind), buckets_.size())];
}

bool ReflectionLimiter::add_pair_query(const TokenBucket& destination, const Endpoint& server, BucketTime now) {
  if (destination.get_debt(now) <= kDestinationTolerance / 2) return false;
  const auto destination_index = static_cast<uint64_t>(&destination - &buckets_[0]);
  const uint64_t hash =
      hash_(std::array{server.address.high, server.address.low, destination_index << 16 | server.port});
  TokenBucket& bucket = pair_buckets_[reduce_to_range(hash, pair_buckets_.size())];
  const bool exceeds_rate = bucket.get_debt(now) > kPairTolerance;
  // Refused queries count too, so a flood stays above the tolerance.
  bucket.try_take(now, kPairQueryCost, kPairTolerance + kPairQueryCost);
  return exceeds_rate;
}

ReflectionLimiter::Result ReflectionLimiter::charge_reply(const Reply& reply, TokenBucket& port_share,
                                                          const rules::SiteLimits& limits, uint32_t filters_in_use,
                                                          BucketTime now) {
  // Spoofed queries cannot spend the buckets of verified ones.
  TokenBucket& address_bucket = find_bucket(reply.destination, 32, 64, reply.is_verified);
  TokenBucket& network_bucket = find_bucket(reply.destination, 24, 48, reply.is_verified);
  const bool exceeds_address_rate = add_pair_query(address_bucket, reply.server, now);
  const bool exceeds_network_rate = add_pair_query(network_bucket, reply.server, now);
  if (std::max(address_bucket.get_debt(now), network_bucket.get_debt(now)) > kDestinationTolerance) {
    return exceeds_address_rate || exceeds_network_rate ? Result::kDestinationLimit
                                                        : Result::kDestinationLimitByOtherPorts;
  }
  const BucketTime site_cost = compute_cost(limits.query_reply_bytes_per_second, filters_in_use, reply.size);
  // A heavy port keeps its bucket in debt, also while its replies are refused.
  port_share.try_take(now, site_cost * kPortShareDivisor, kBucketSecond / 2);
  const BucketTime tolerance = reply.is_verified                              ? kVerifiedTolerance
                               : port_share.get_debt(now) < kBucketSecond / 4 ? kLightPortTolerance
                                                                              : kHeavyPortTolerance;
  if (!site_bucket_.try_take(now, site_cost, tolerance)) return Result::kSiteLimit;
  // One browser's queries may all reach this filter, so a verified address has the whole rate here.
  const BucketTime address_cost =
      compute_cost(limits.query_reply_address_bytes_per_second, reply.is_verified ? 1 : filters_in_use, reply.size);
  address_bucket.take(now, address_cost);
  network_bucket.take(now, address_cost / kAddressesPerNetwork + 1);
  return Result::kAllowed;
}

}  // namespace seawall::filter
