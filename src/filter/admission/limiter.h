#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <span>

#include "base/error.h"
#include "filter/admission/rank.h"
#include "filter/admission/ranked_bucket.h"

namespace seawall::filter {

/// How far a charge may raise the debt of a total of several buckets.
enum class TotalPrecedence : uint8_t {
  kByPriority,   ///< As far as its priority permits.
  kLowLoad,      ///< Beyond every priority, so that heavy floods at other buckets cannot refuse it.
  kWithinShare,  ///< Beyond the light floods too.
  kPromoted,
  kVerified,
};

/// One worker's way of taking tokens.
///
/// A better priority tolerates more debt than a worse one, so each gets only what the better ones leave, and all
/// together stay within the one rate. A burst is 0.3 s of the rate without a rank, and 0.5625 s with one. The promised
/// bound is 1 s. The rest covers a filter that comes into use, which adds only the 0.2625 s that separate the ranks,
/// and the 120 ms for which the others may not know of it. Below 100 tokens per second, the ranks are further apart.
///
/// A packet may need tokens of several buckets. add_charge only reads, and commit_charges takes them all, so a refusal
/// writes nothing and wastes no token, except at the ceiling of share_last_charge.
class Limiter {
 public:
  /// Tokens that would have accrued before `share_start` count as spent, because another process may have spent them.
  void begin_batch(Instant now, uint32_t filters_in_use, Instant share_start = {}) {
    if (filters_in_use != filters_in_use_ || step_scale_ > 1) [[unlikely]] {
      const double decay = std::exp2(static_cast<double>(now_ - to_bucket_time(now)) / kStepScaleHalfLife);
      step_scale_ = std::max(step_scale_ * decay * filters_in_use_ / filters_in_use, 1.0);
    }
    now_ = to_bucket_time(now);
    filters_in_use_ = filters_in_use;
    initial_debt_end_ = to_bucket_time(share_start) + kBaseTolerance;
  }

  /// Extends the debt with which `bucket` starts, so that a flood of first attempts gets no burst at all. It would
  /// delay admitted flows, so it suits only budgets of new flows.
  void withhold_initial_burst(RankedBucket& bucket) const {
    const BucketTime end = initial_debt_end_ + get_level({Rank::kFirstAttempt}) * kLevelStepMin;
    if (now_ < end) [[unlikely]] {
      bucket.total.spend_until(end);
    }
  }

  BucketTime get_time() const { return now_; }

  /// Returns whether `bucket` has no token for Rank::kUnranked, whatever its rate.
  bool is_contended(const RankedBucket& bucket) const { return bucket.total.get_debt(now_) > kBaseTolerance; }

  /// Adds `token_count` tokens of the site-wide `rate` to the pending charges. If `bucket` has none for `priority`, it
  /// discards all pending charges and returns false.
  [[gnu::always_inline]] bool add_charge(RankedBucket& bucket, uint32_t rate, Priority priority,
                                         uint32_t token_count = 1) {
    if (rate == 0) return discard_charges();
    const BucketTime token_cost = compute_cost(rate, filters_in_use_);
    const BucketTime cost_max = token_count == 1 ? token_cost : std::min(token_cost, kBucketSecond) * UINT16_MAX;
    const BucketTime debt = read_debt(bucket, cost_max);
    const BucketTime headroom =
        priority.rank == Rank::kInvalid ? -1 : compute_tolerance(token_cost, get_level(priority)) - debt;
    if (headroom < 0 && priority.yields_to_promoted &&
        debt <= compute_tolerance(token_cost, get_level({.is_promoted = true}))) {
      return discard_charges();
    }
    TokenBucket* reserve = nullptr;
    BucketTime reserve_headroom = 0;
    if (priority.rank != Rank::kVerified && priority.rank != Rank::kUnranked &&
        (headroom < 0 || token_cost >= kSlowTokenCost)) {
      reserve = &bucket.reserves[static_cast<size_t>(std::min(priority.rank, Rank::kOverAllowance)) - 1];
      reserve_headroom =
          compute_tolerance(token_cost * kReserveDivisor, get_reserve_level(priority, debt, token_cost)) -
          read_debt(*reserve, cost_max * kReserveDivisor);
      if (reserve_headroom < 0) reserve = nullptr;
    }
    if (headroom < 0 && (reserve == nullptr || debt > compute_tolerance(token_cost, kReserveLevel))) {
      return discard_charges();
    }
    SEAWALL_ASSERT(charge_count_ < charges_.size());
    charges_[charge_count_++] = {&bucket.total, reserve,
                                 token_count == 1 ? token_cost : compute_cost(rate, filters_in_use_, token_count),
                                 headroom, headroom < 0 ? 0 : reserve_headroom};
    return true;
  }

  /// Returns whether other buckets exceed `total` together with `bucket`, which has the last pending charge.
  bool is_total_exceeded(const RankedBucket& bucket, const TokenBucket& total) const {
    return total.get_debt(now_) > compute_total_tolerance(charges_[charge_count_ - 1], bucket.get_debt(now_));
  }

  /// Records the last pending charge in `meter`, even if it is discarded later. Returns whether such charges come at
  /// under `fraction` of their rate. A flood above that gets false for all of its packets, not only for its excess. It
  /// does not affect those with `has_priority`, unless it has that too.
  bool measure_demand(TokenBucket& meter, double fraction, bool has_priority = false) const {
    const auto cost = static_cast<BucketTime>(static_cast<double>(charges_[charge_count_ - 1].cost) / fraction);
    const BucketTime burst = 4 * cost + kBucketSecond / 10;
    const BucketTime tolerance = (has_priority ? 3 : 1) * burst;
    const BucketTime debt = read_debt(meter, cost);
    meter.try_take(now_, cost, tolerance + burst);
    return debt <= tolerance;
  }

  /// Counts the last pending charge, which is for `bucket`, towards `shared` too, a total of several buckets. While
  /// that total is exceeded, the charge costs `bucket` `cost_factor` times as much. That lowers the bucket's rate and
  /// keeps the order of its ranks. With `is_quiet`, the total may be exceeded a little more.
  ///
  /// Each bucket has a burst of its own, so the total also has a ceiling: the burst of one bucket, kTotalBurstMargin
  /// and 8 tokens. If the charge does not fit below that, it discards all pending charges and returns false.
  bool share_last_charge(RankedBucket& bucket, TokenBucket& shared, uint32_t cost_factor, bool is_quiet,
                         TotalPrecedence precedence) {
    Charge& last = charges_[charge_count_ - 1];
    const BucketTime debt = read_debt(shared, last.cost);
    const BucketTime bucket_debt = bucket.get_debt(now_);
    if (debt > compute_total_ceiling(last, bucket_debt, precedence)) {
      // The priority loses its burst and this token, so that `bucket` refuses the next ones, by its ranks and reserves.
      if (precedence == TotalPrecedence::kByPriority && last.headroom >= 0) {
        bucket.total.take(now_, last.headroom + last.cost);
      }
      return discard_charges();
    }
    SEAWALL_ASSERT(charge_count_ < charges_.size());
    charges_[charge_count_++] = {&shared, nullptr, last.cost};
    const BucketTime tolerance = compute_total_tolerance(last, bucket_debt);
    if (debt <= tolerance + (is_quiet ? kQuietTokenCount * last.cost : 0) || cost_factor == 1) return true;
    last.cost_factor = cost_factor;
    // In full the token uses up the burst sooner, but beyond its own tolerance it would block better ranks.
    if (last.cost * cost_factor > last.headroom) last.discount = &bucket.discount;
    return true;
  }

  void commit_charges() {
    for (const Charge& charge : std::span(charges_.data(), charge_count_)) {
      const BucketTime cost = charge.cost * charge.cost_factor;
      take_tokens(*charge.total, cost);
      if (charge.reserve != nullptr) charge.reserve->take(now_, cost * kReserveDivisor + charge.reserve_burst);
      // A leased token is far below the step between two ranks.
      if (charge.discount != nullptr && !is_leased(cost))
        charge.discount->add_token(now_, charge.cost, charge.cost_factor);
    }
    charge_count_ = 0;
  }

  /// Takes a token of a rule's `rate`, which has no ranks and which `sharer_count` filters divide.
  bool try_take(TokenBucket& bucket, uint32_t rate, uint32_t sharer_count) {
    if (rate == 0) return false;
    const BucketTime cost = compute_cost(rate, sharer_count);
    if (read_debt(bucket, cost) > kBucketSecond / 2) return false;
    take_tokens(bucket, cost);
    return true;
  }

 private:
  static constexpr BucketTime kBaseTolerance = kBucketSecond * 3 / 10;
  static constexpr BucketTime kLevelStepMin = kBucketSecond / 80;
  static constexpr int kLevelsPerRank = Priority::kSublevelMax + 1;
  static constexpr int kReserveLevel = 5 * kLevelsPerRank + 1;
  /// A filter that comes into use adds this to a total too, so twice of it must fit into the promised bound.
  static constexpr BucketTime kTotalBurstMargin = kBucketSecond / 40;
  /// The tolerances then fall more slowly than the debt of tokens with DebtDiscount::kFactorMax drains.
  static constexpr BucketTime kStepScaleHalfLife = 4 * kBucketSecond;
  static constexpr BucketTime kQuietTokenCount = DebtDiscount::kFactorMax + 1;
  static constexpr BucketTime kReserveDivisor = 16;
  /// From this cost on, the reserves' bursts would be a large part of the budget's.
  static constexpr BucketTime kSlowTokenCost = kBucketSecond / 2;
  static constexpr BucketTime kLeaseDuration = kBucketSecond / 1000;
  static constexpr BucketTime kLeasedTokenCountMax = 64;

  struct Charge {
    TokenBucket* total;
    TokenBucket* reserve;  ///< Null if the rank's reserve is not charged.
    BucketTime cost;
    BucketTime headroom = 0;  ///< The tolerance of its priority, less the debt.
    /// From kSlowTokenCost on, a token that its rank gets anyway also uses up this rest of its reserve.
    BucketTime reserve_burst = 0;
    DebtDiscount* discount = nullptr;  ///< Null if the cost counts in full towards the tolerances.
    uint32_t cost_factor = 1;
  };

  struct Lease {
    TokenBucket* bucket = nullptr;
    BucketTime credit = 0;
  };

  static int get_level(Priority priority) {
    if (priority.is_promoted) {
      // Where sublevels occupy the levels between the two ranks, a retry of any sublevel must still go first.
      priority = priority.has_loaded_competitors ? Priority{Rank::kFirstAttempt, 0}
                                                 : Priority{Rank::kRetry, Priority::kSublevelMax - 1};
    }
    return std::max(kReserveLevel - 1 - static_cast<int>(priority.rank) * kLevelsPerRank - priority.sublevel, 0);
  }

  /// Rank::kOverAllowance shares its reserve with Rank::kInvalid, and leads it by a token of equal sublevel.
  /// The lead needs a `total_debt` at which its token leaves another for Rank::kVerified, which has no reserve.
  int get_reserve_level(Priority priority, BucketTime total_debt, BucketTime token_cost) const {
    // At Priority::kSublevelMax the invalid packet moves down instead, so that those of lower sublevels still precede
    // both.
    if (priority.rank == Rank::kInvalid && priority.sublevel == Priority::kSublevelMax) return -Priority::kSublevelMax;
    const bool has_lead = priority.rank == Rank::kOverAllowance && priority.sublevel != Priority::kSublevelMax &&
                          total_debt <= compute_tolerance(token_cost, get_level({Rank::kKnownAddress, 0}));
    return Priority::kSublevelMax - priority.sublevel + (has_lead ? Priority::kSublevelMax : 0);
  }

  /// A level is worth over a token down to 50 tokens per second. At any rate, the lowest sublevel leads the highest by
  /// a whole token.
  BucketTime compute_tolerance(BucketTime token_cost, int level) const {
    BucketTime step = kLevelStepMin;
    if (token_cost > kLevelStepMin * 4 / 5 || step_scale_ > 1) {
      const double scaled_step = static_cast<double>(token_cost) * 5 / 4 * step_scale_;
      step = std::max(static_cast<BucketTime>(std::clamp<double>(scaled_step, kLevelStepMin, 2 * kLevelStepMin)),
                      token_cost / Priority::kSublevelMax + 1);
    }
    return std::max<BucketTime>(kBaseTolerance + level * step, 0);
  }

  /// It is above `bucket_debt`, so that a bucket without competitors keeps its rate.
  static BucketTime compute_total_tolerance(const Charge& charge, BucketTime bucket_debt) {
    return std::max(kBaseTolerance, bucket_debt) + charge.cost;
  }

  /// Returns the debt of a total above which it refuses `charge`, whose own bucket has `bucket_debt`.
  BucketTime compute_total_ceiling(const Charge& charge, BucketTime bucket_debt, TotalPrecedence precedence) const {
    const BucketTime tolerance_max = compute_tolerance(charge.cost, kReserveLevel);
    const BucketTime burst = std::min(tolerance_max + kTotalBurstMargin, kBucketSecond);
    const BucketTime ceiling_max = burst + 7 * charge.cost;
    const BucketTime ceiling = std::max(burst + 2 * charge.cost, tolerance_max);
    if (precedence == TotalPrecedence::kVerified) return ceiling_max;
    if (precedence == TotalPrecedence::kPromoted) return std::max(ceiling_max - charge.cost, ceiling);
    const BucketTime low_load_ceiling = std::min(ceiling + charge.cost, ceiling_max);
    if (precedence == TotalPrecedence::kWithinShare) return std::max(ceiling_max - 2 * charge.cost, low_load_ceiling);
    if (precedence == TotalPrecedence::kLowLoad) return low_load_ceiling;
    // A token of a reserve goes before the retries, but leaves three for the services within their share.
    const BucketTime reserve_distance = 3 * charge.cost;
    if (charge.headroom < 0) return ceiling - reserve_distance;
    // The priorities keep their order at a quarter of their distance. A flood holds the total at its own tolerance, so
    // at the full distance it would take the shares of services with worse ranks.
    const BucketTime tolerance = bucket_debt + charge.headroom;
    const BucketTime distance = tolerance_max - tolerance;
    const bool follows_reserves = tolerance <= compute_tolerance(charge.cost, get_level({Rank::kRetry, 0}));
    return ceiling - std::min(distance, distance / 4 + (follows_reserves ? reserve_distance : 0));
  }

  static bool is_leased(BucketTime cost) { return cost <= kLeaseDuration / 8; }

  bool discard_charges() {
    charge_count_ = 0;
    return false;
  }

  BucketTime read_debt(auto& bucket, BucketTime cost_max) const {
    if (now_ < initial_debt_end_) [[unlikely]] {
      bucket.spend_until(initial_debt_end_);
    }
    const BucketTime debt = bucket.get_debt(now_);
    if (debt <= 3 * kBucketSecond + 2 * DebtDiscount::kFactorMax * cost_max) [[likely]] {
      return debt;
    }
    // Only a lower rate can have left such a debt. It must not outlast the rule set that raised the rate.
    bucket.reset();
    return 0;
  }

  /// From a fast bucket that it uses repeatedly, the worker leases up to a millisecond of tokens at once, so that
  /// admitted packets do not make the workers contend for the bucket's cache line.
  void take_tokens(TokenBucket& bucket, BucketTime cost) {
    if (!is_leased(cost)) return bucket.take(now_, cost);
    Lease& lease = leases_[reinterpret_cast<uintptr_t>(&bucket) / sizeof(bucket) % leases_.size()];
    if (lease.bucket != &bucket) {
      if (lease.credit != 0) lease.bucket->refund(lease.credit);
      lease = {&bucket, 0};
      return bucket.take(now_, cost);
    }
    if (lease.credit < cost) {
      const BucketTime credit = std::min(kLeaseDuration, kLeasedTokenCountMax * cost);
      bucket.take(now_, credit);
      lease.credit += credit;
    }
    lease.credit -= cost;
  }

  BucketTime now_ = 0;
  BucketTime initial_debt_end_ = 0;
  uint32_t filters_in_use_ = 1;
  /// When filters leave, the token cost falls, and with it the step between levels, but a flood's debt does not. This
  /// factor cancels that change of the step and decays to 1, so that the debt does not refuse better ranks.
  double step_scale_ = 1;
  size_t charge_count_ = 0;
  /// A new flow needs the most: three of its service, two of its server and three of the site.
  std::array<Charge, 8> charges_{};
  std::array<Lease, 127> leases_{};
};

}  // namespace seawall::filter
