#include "filter/limits/site_limit.h"

#include <algorithm>

namespace seawall::filter {
namespace {

using soft_state::LimitUnit;
using soft_state::LimitUsage;

constexpr auto kRelaxed = std::memory_order_relaxed;
constexpr std::array kUnits{LimitUnit::kPackets, LimitUnit::kBytes};

// Debts of the site's bucket, at which a filter may use the whole rate, no longer borrows, starts to yield its equal
// share, and has yielded all but kShareFractionMin of it.
constexpr BucketTime kWholeRateDebt = kBucketSecond / 6;
constexpr BucketTime kNoBorrowingDebt = kBucketSecond * 3 / 8;
constexpr BucketTime kWholeShareDebt = kBucketSecond * 7 / 8;
constexpr BucketTime kNoShareDebt = kBucketSecond * 9 / 8;
constexpr double kShareFractionMin = 1.0 / 32;
/// The site repays up to this much per filter, which is what each borrows before it hears of a flood at the others.
constexpr BucketTime kRepaidDebtPerFilter = kBucketSecond / 32;

constexpr BucketTime kReportedDebtUnit = kBucketSecond / 256;
/// Filters disagree by up to this much only because of reports in flight.
constexpr BucketTime kReportedDebtMargin = kBucketSecond / 8;

/// A filter reports whenever it has used this much of its equal share, unless that took over a second. So a flood that
/// is spread thinly over many services causes no reports.
constexpr uint32_t kReportedShareNanoseconds = 125'000'000;
constexpr int kUnreportedAgeMillisecondsMax = 1000;
constexpr uint32_t kUnreportedNanosecondsMax = 1'000'000'000;
constexpr uint32_t kQueuedBit = 1U << 31;
/// Account::local_fraction is a moving average over this much usage.
constexpr double kLocalFractionSeconds = 0.5;
/// Every filter reaches this fraction before the others' reports arrive, so it earns no burst.
constexpr double kInFlightFraction = 1.0 * kRepaidDebtPerFilter / kBucketSecond / kLocalFractionSeconds;

BucketTime convert_seconds(double seconds) {
  return static_cast<BucketTime>(std::min(seconds, 1.0) * kBucketSecond) + 1;
}
/// Returns the part of the burst that a filter may borrow without earlier usage: two equal shares in a small site, and
/// one in a large site, where more passes while the reports travel.
double compute_initial_burst_fraction(uint32_t filter_count) {
  return std::clamp(2.0 / filter_count - 1.0 / 64, 1.0 / filter_count, 1.0);
}
uint16_t to_millisecond(BucketTime time) { return static_cast<uint16_t>(time / (kBucketSecond / 1000)); }

}  // namespace

// Services with equal ports never collide. Others share a limit with probability 2^-20 per pair.
SiteLimitTable::Accounts& SiteLimitTable::find_accounts(uint32_t server_index, uint64_t service_code) const {
  return accounts_[(server_index + (service_code * 0x9e37'79b9'7f4a'7c15 >> 32)) % rules::kServerIndexLimit];
}

void SiteLimitTable::add_site_usage(Account& account, uint16_t amount, bool is_local, BucketTime now) const {
  const double seconds = amount * LimitUsage::kSecondsPerAmount;
  const double fraction = account.local_fraction.load(kRelaxed);
  const double change = ((is_local ? UINT16_MAX : 0) - fraction) * seconds / kLocalFractionSeconds;
  account.local_fraction.store(static_cast<uint16_t>(fraction + change), kRelaxed);
  // Silent filters may be cut off, so they count as using as much as the others.
  BucketTime cost = convert_seconds(seconds * filter_count_.load(kRelaxed) / reporting_count_.load(kRelaxed));
  const BucketTime debt = account.site_bucket.get_debt(now);
  // The debt jumps when borrowing ends, so that it does not resume while a flood uses all equal shares.
  if (debt < kNoBorrowingDebt && debt + cost >= kNoBorrowingDebt) cost = kWholeShareDebt - debt;
  const BucketTime debt_max = kNoShareDebt + kRepaidDebtPerFilter * filter_count_.load(kRelaxed);
  account.site_bucket.take(now, std::min(cost, debt_max - debt));
}

void SiteLimitTable::set_filter_counts(uint32_t filter_count, uint32_t reporting_count) {
  filter_count_.store(filter_count, kRelaxed);
  reporting_count_.store(std::min(reporting_count, filter_count), kRelaxed);
}

std::vector<LimitUsage> SiteLimitTable::take_usage(BucketTime now) {
  std::vector<LimitUsage> limits;
  for (QueuedAccount queued; limits.size() < kQueueCapacity && queue_.pop(queued);) {
    Account& account = *queued.account;
    const double seconds = (account.unreported_nanoseconds.exchange(0, kRelaxed) & ~kQueuedBit) * 1e-9;
    account.unreported_since_millisecond.store(to_millisecond(now), kRelaxed);
    const auto amount = static_cast<uint16_t>(std::min<double>(seconds / LimitUsage::kSecondsPerAmount, UINT16_MAX));
    add_site_usage(account, amount, /*is_local=*/true, now);
    const BucketTime debt = std::min(account.site_bucket.get_debt(now), kWholeShareDebt);
    limits.push_back({queued.key, queued.unit, amount, static_cast<uint8_t>(debt / kReportedDebtUnit)});
  }
  return limits;
}

void SiteLimitTable::add_remote_usage(const LimitUsage& usage, const rules::RuleSet& rules, BucketTime now) {
  const rules::ServerRef server = rules.find_server(usage.key.server);
  if (server.policy == nullptr) return;
  Accounts& accounts = find_accounts(server.index, usage.key.service_code);
  if (usage.unit != LimitUnit::kBytes) add_site_usage(accounts[0], usage.amount, /*is_local=*/false, now);
  if (usage.unit != LimitUnit::kPackets) add_site_usage(accounts[1], usage.amount, /*is_local=*/false, now);
  // A filter that starts during a flood has missed the usage that ended borrowing.
  for (size_t index = 0; index < kUnits.size(); ++index) {
    const BucketTime debt = std::min(usage.site_debt * kReportedDebtUnit, kWholeShareDebt) - kReportedDebtMargin;
    if (usage.unit == kUnits[index]) accounts[index].site_bucket.spend_until(now + debt);
  }
}

SiteLimit::SiteLimit(SiteLimitTable& table, const soft_state::LimitKey& key, uint32_t server_index,
                     rules::TrafficRate rate, BucketTime now, uint32_t filters_in_use)
    : table_(table),
      accounts_(table.find_accounts(server_index, key.service_code)),
      key_(key),
      rates_{rate.packets_per_second, rate.bytes_per_second},
      filters_in_use_(filters_in_use),
      now_(now) {
  if (rates_[0] == 0 || rates_[1] == 0) equal_share_debt_ = debt_ = kDebtMax;
  for (const SiteLimitTable::Account& account : accounts_) {
    BucketTime debt = account.equal_share_bucket.get_debt(now);
    equal_share_debt_ = std::max(equal_share_debt_, debt);
    if (debt > kBurstDebt && compute_borrowing_divisor(account) != 0) {
      const double burst_fraction =
          std::max(account.local_fraction.load(kRelaxed) * 1.0 / UINT16_MAX - kInFlightFraction,
                   compute_initial_burst_fraction(filters_in_use));
      const auto borrowing_debt = static_cast<double>(account.borrowing_bucket.get_debt(now));
      debt = std::min(debt, static_cast<BucketTime>(borrowing_debt / burst_fraction));
    }
    debt_ = std::max(debt_, debt);
  }
}

double SiteLimit::compute_borrowing_divisor(const SiteLimitTable::Account& account) const {
  // Usage counts before it is reported, so a filter that cannot report falls back to its equal share.
  const BucketTime site_debt =
      account.site_bucket.get_debt(now_) +
      (account.unreported_nanoseconds.load(kRelaxed) & ~kQueuedBit) * (kBucketSecond / 1'000'000'000);
  if (site_debt >= kNoBorrowingDebt) return 0;
  if (site_debt <= kWholeRateDebt) return 1;
  const double excess = static_cast<double>(site_debt - kWholeRateDebt) / (kNoBorrowingDebt - kWholeRateDebt);
  return 1 + (filters_in_use_ - 1) * excess * excess;
}

double SiteLimit::compute_share_divisor(const SiteLimitTable::Account& account) const {
  const BucketTime site_debt = account.site_bucket.get_debt(now_);
  if (site_debt <= kWholeShareDebt) return filters_in_use_;
  const double fraction = static_cast<double>(kNoShareDebt - site_debt) / (kNoShareDebt - kWholeShareDebt);
  return filters_in_use_ / std::max(fraction, kShareFractionMin);
}

void SiteLimit::add_usage(uint32_t packet_count, uint32_t byte_count, bool is_estimate) const {
  if (rates_[0] == 0 || rates_[1] == 0) return;
  const std::array counts{packet_count, byte_count};
  for (size_t index = 0; index < kUnits.size(); ++index) {
    SiteLimitTable::Account& account = accounts_[index];
    const double seconds = static_cast<double>(counts[index]) / rates_[index];
    account.equal_share_bucket.try_take(now_, convert_seconds(seconds * compute_share_divisor(account)), kDebtMax);
    // At a low limit one sample can exceed the burst of borrowing. It lowers that rate through the site's bucket
    // instead.
    if (!is_estimate) {
      account.borrowing_bucket.try_take(now_, convert_seconds(seconds * compute_borrowing_divisor(account)), kDebtMax);
    }
    add_unreported_usage(index, seconds);
  }
}

void SiteLimit::add_unreported_usage(size_t unit_index, double seconds) const {
  SiteLimitTable::Account& account = accounts_[unit_index];
  std::atomic<uint32_t>& unreported = account.unreported_nanoseconds;
  const auto is_due = [this](uint64_t word) {
    return word * std::max(filters_in_use_, 8U) >= kReportedShareNanoseconds;
  };
  uint32_t word = unreported.load(kRelaxed);
  // The age is signed, because another thread may have read the clock later.
  const auto age = static_cast<int16_t>(to_millisecond(now_) - account.unreported_since_millisecond.load(kRelaxed));
  if (!is_due(word) && std::abs(age) > kUnreportedAgeMillisecondsMax) {
    unreported.store(0, kRelaxed);
    account.unreported_since_millisecond.store(to_millisecond(now_), kRelaxed);
  }
  if ((word & ~kQueuedBit) < kUnreportedNanosecondsMax) {
    const auto cost = static_cast<uint32_t>(std::min(seconds, 0.1) * 1e9);
    word = unreported.fetch_add(cost, kRelaxed) + cost;
  }
  if (!is_due(word) || (word & kQueuedBit) != 0 || (unreported.fetch_or(kQueuedBit, kRelaxed) & kQueuedBit) != 0)
    return;
  if (!table_.queue_.bounded_push({&account, key_, kUnits[unit_index]})) unreported.fetch_and(~kQueuedBit, kRelaxed);
}

}  // namespace seawall::filter
