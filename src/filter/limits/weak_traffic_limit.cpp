#include "filter/limits/weak_traffic_limit.h"

#include <algorithm>

namespace seawall::filter {
namespace {

/// Services with equal ports never collide. Others share a budget with probability 2^-20 per pair.
size_t compute_budget_index(uint32_t server_index, const rules::CompiledService& service) {
  return (server_index + (service.get_code() * 0x9e37'79b9'7f4a'7c15 >> 32)) % rules::kServerIndexLimit;
}

}  // namespace

WeakTrafficLimit::WeakTrafficLimit(SharedState& state, const Packet& packet, uint32_t server_index,
                                   const rules::CompiledService& service, BucketTime now, uint32_t filters_in_use)
    : shares_(state.limit_shares),
      budgets_(state.weak_traffic_budgets[compute_budget_index(server_index, service)]),
      key_{packet.destination, service.get_code()},
      rate_{service.limits->weak_packets_per_second, service.limits->weak_bytes_per_second},
      packet_size_(packet.ip_length),
      filters_in_use_(filters_in_use),
      now_(now),
      debt_(is_zero() ? kDebtMax : std::max(budgets_.packets.get_debt(now), budgets_.bytes.get_debt(now))) {}

void WeakTrafficLimit::sample_demand() const {
  if (filters_in_use_ == 1 || is_zero()) return;
  if (debt_ <= LimitShares::kNearLimitDebt && shares_.get_share(key_) == 0) return;
  shares_.add_sample({key_, SampleCountdown::kPeriod * std::max(compute_packet_seconds(), compute_byte_seconds())});
}

void WeakTrafficLimit::add_packets(uint32_t count) const {
  if (is_zero() || debt_ > kDebtMax) return;
  const double share = filters_in_use_ == 1 ? 1 : std::max(shares_.get_share(key_), 1.0 / filters_in_use_);
  const auto add_cost = [&](TokenBucket& bucket, double seconds) {
    bucket.try_take(now_, static_cast<BucketTime>(std::min(count * seconds / share, 1.0) * kBucketSecond) + 1,
                    kDebtMax);
  };
  add_cost(budgets_.packets, compute_packet_seconds());
  add_cost(budgets_.bytes, compute_byte_seconds());
}

}  // namespace seawall::filter
