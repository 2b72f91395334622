#pragma once

#include "filter/shared_state.h"

namespace seawall::filter {

/// This filter's share of one service's limit on weak traffic, at one moment. Weak sessions and active flows both count
/// towards it, because a blind attacker can forge either.
class WeakTrafficLimit {
 public:
  /// Up to this debt, flows above their guaranteed rate get tokens.
  static constexpr BucketTime kExcessDebtMax = kBucketSecond / 4;
  /// Up to this debt, active flows within that rate do.
  static constexpr BucketTime kActiveFlowDebtMax = kBucketSecond * 3 / 8;
  /// Sessions within that rate pass at any debt, and are counted up to this one.
  static constexpr BucketTime kDebtMax = kBucketSecond / 2;

  WeakTrafficLimit(SharedState& state, const Packet& packet, uint32_t server_index,
                   const rules::CompiledService& service, BucketTime now, uint32_t filters_in_use);

  /// Returns the debt at construction.
  BucketTime get_debt() const { return debt_; }
  /// Counts the packet, which a SampleCountdown selected, towards this filter's demand, whether it passes or not.
  void sample_demand() const;
  /// Charges the packet `count` times.
  void add_packets(uint32_t count) const;

 private:
  bool is_zero() const { return rate_.packets_per_second == 0 || rate_.bytes_per_second == 0; }
  double compute_packet_seconds() const { return 1.0 / rate_.packets_per_second; }
  double compute_byte_seconds() const { return static_cast<double>(packet_size_) / rate_.bytes_per_second; }

  LimitShares& shares_;
  WeakTrafficBudgets& budgets_;
  soft_state::LimitKey key_;
  rules::TrafficRate rate_;
  uint32_t packet_size_;
  uint32_t filters_in_use_;
  BucketTime now_;
  BucketTime debt_;
};

}  // namespace seawall::filter
