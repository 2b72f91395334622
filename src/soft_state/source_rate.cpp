#include "soft_state/source_rate.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace seawall::soft_state {
namespace {

constexpr Duration kCreditHalfLife = std::chrono::hours(2);
/// All who joined within a half-life can return at once.
constexpr double kBurstPerCredit = 2;
/// Covers the fluctuation of Poisson arrivals at 80% of the rate. Up to this burst, a source earns credits in debt too.
constexpr double kRandomArrivalBurst = 60;

}  // namespace

bool SourceRate::charge_flow(const Limit& limit, Instant now) {
  credit_ = static_cast<float>(get_credit(now));
  const double gap = std::chrono::duration<double>(now - std::exchange(last_flow_time_, now)) / limit.interval;
  // A gap below the permitted one repays less than its length, so a source at twice the rate gets little more than its
  // burst, while jitter around the rate costs nearly nothing.
  const double debt = std::max(debt_ - gap * std::min(gap, 1.0), 0.0);
  const bool earns_credit = debt == 0 || (gap >= 1 && limit.has_blocks && get_burst(limit) < kRandomArrivalBurst);
  credit_ += earns_credit ? 1 : 0;
  debt_ = static_cast<float>(std::min(debt, get_burst(limit) + limit.get_blocking_excess()) + 1);
  repaid_time_ = now + std::chrono::duration_cast<Duration>(limit.interval * double{debt_});
  return earns_credit;
}

void SourceRate::refund_flow(double remaining_cost, bool has_earned_credit) {
  debt_ = static_cast<float>(std::max(debt_ - 1.0, 0.0) + remaining_cost);
  if (has_earned_credit) credit_ = std::max(credit_ - 1, 0.0F);
}

void SourceRate::reset_to_empty(const Limit& limit) {
  debt_ = static_cast<float>(limit.burst);
  credit_ = 0;
}

double SourceRate::get_credit(Instant now) const {
  if (credit_ == 0 || now <= repaid_time_) return credit_;
  return credit_ * std::exp2(std::chrono::duration<double>(repaid_time_ - now) / kCreditHalfLife);
}

// Every source's first flow earns a credit, so that one does not count.
double SourceRate::get_burst(const Limit& limit) const {
  return limit.burst + kBurstPerCredit * std::max(credit_ - 1.0, 0.0);
}

}  // namespace seawall::soft_state
