#pragma once

#include <array>
#include <atomic>
#include <boost/lockfree/queue.hpp>

#include "base/huge_array.h"
#include "filter/limits/token_bucket.h"
#include "rules/lookup/rule_set.h"
#include "soft_state/messages.h"

namespace seawall::filter {

/// The state of the limits that hold for the whole site, although any one filter may use all of one.
///
/// A filter has its equal share, and borrows beyond it. Filters report their usage to each other, and each
/// charges the sum to a bucket of the whole limit. While that has little debt, a filter may borrow up to the whole
/// rate. As the debt grows, all filters lower that rate alike, and finally their equal shares, so that the site repays
/// whatever passed above the limit. Usage and debt are times: a packet costs the time in which a rate admits it.
///
/// Workers use SiteLimit, and the soft-state thread calls the methods here. Accesses are relaxed: a race misplaces at
/// most one report's usage.
class SiteLimitTable {
 public:
  /// Adds the usage that is due for a report to the site's buckets, and returns it.
  std::vector<soft_state::LimitUsage> take_usage(BucketTime now);
  void add_remote_usage(const soft_state::LimitUsage& usage, const rules::RuleSet& rules, BucketTime now);
  /// Of `filter_count` filters in use, the reports of `reporting_count` arrive. Both include this one.
  void set_filter_counts(uint32_t filter_count, uint32_t reporting_count);

  void prefault_memory() const { accounts_.prefault(); }

 private:
  friend class SiteLimit;

  static constexpr size_t kQueueCapacity = 256;  ///< Bounds the size of a report.

  /// One limit's packets or bytes.
  struct alignas(32) Account {
    TokenBucket equal_share_bucket;
    TokenBucket borrowing_bucket;                  ///< Has the rate up to which this filter may borrow.
    TokenBucket site_bucket;                       ///< The reported usage of all filters.
    std::atomic<uint32_t> unreported_nanoseconds;  ///< Its highest bit says that the account is in the queue.
    std::atomic<uint16_t> unreported_since_millisecond;
    /// This filter's part of the latest usage, in units of 1 / UINT16_MAX. It may borrow that part of the burst.
    std::atomic<uint16_t> local_fraction;
  };
  using Accounts = std::array<Account, 2>;  ///< Packets, then bytes.

  struct QueuedAccount {
    Account* account;
    soft_state::LimitKey key;
    soft_state::LimitUnit unit;
  };

  Accounts& find_accounts(uint32_t server_index, uint64_t service_code) const;
  void add_site_usage(Account& account, uint16_t amount, bool is_local, BucketTime now) const;

  HugeArray<Accounts> accounts_{rules::kServerIndexLimit};
  boost::lockfree::queue<QueuedAccount> queue_{kQueueCapacity};
  std::atomic<uint32_t> filter_count_ = 1;
  std::atomic<uint32_t> reporting_count_ = 1;
};

/// One worker's view of one limit of a SiteLimitTable, at one moment.
class SiteLimit {
 public:
  /// Up to this debt, traffic is within the limit and its burst.
  static constexpr BucketTime kBurstDebt = kBucketSecond / 4;
  /// Traffic that passes at any debt is counted up to this one.
  static constexpr BucketTime kDebtMax = kBucketSecond / 2;

  SiteLimit(SiteLimitTable& table, const soft_state::LimitKey& key, uint32_t server_index, rules::TrafficRate rate,
            BucketTime now, uint32_t filters_in_use);

  /// Returns the debt at construction: that of the equal share or that of borrowing, whichever is lower.
  BucketTime get_debt() const { return debt_; }
  BucketTime get_equal_share_debt() const { return equal_share_debt_; }
  bool exceeds_equal_share() const { return equal_share_debt_ > kBurstDebt / 5; }
  /// Charges traffic that passes. `is_estimate` says that the counts are extrapolated from a sampled packet.
  void add_usage(uint32_t packet_count, uint32_t byte_count, bool is_estimate = false) const;

 private:
  /// Returns the divisor of the rate up to which this filter may borrow, or 0 if it may not.
  double compute_borrowing_divisor(const SiteLimitTable::Account& account) const;
  /// Returns the divisor of the rate that this filter has without borrowing.
  double compute_share_divisor(const SiteLimitTable::Account& account) const;
  void add_unreported_usage(size_t unit_index, double seconds) const;

  SiteLimitTable& table_;
  SiteLimitTable::Accounts& accounts_;
  soft_state::LimitKey key_;
  std::array<uint32_t, 2> rates_;
  uint32_t filters_in_use_;
  BucketTime now_;
  BucketTime equal_share_debt_ = 0;
  BucketTime debt_ = 0;
};

/// Returns the limit on the weak traffic of `service` at `address`. Weak sessions and active flows both count towards
/// it, because a blind attacker can forge either.
inline SiteLimit find_weak_limit(SiteLimitTable& table, const Address& address, uint32_t server_index,
                                 const rules::CompiledService& service, BucketTime now, uint32_t filters_in_use) {
  const rules::TrafficRate rate{service.limits->weak_packets_per_second, service.limits->weak_bytes_per_second};
  return {table, {address, service.get_code()}, server_index, rate, now, filters_in_use};
}

}  // namespace seawall::filter
