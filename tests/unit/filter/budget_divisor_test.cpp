#include "filter/admission/budget_divisor.h"

#include <gtest/gtest.h>

#include <functional>
#include <vector>

#include "base/huge_array.h"
#include "filter/admission/limiter.h"

namespace seawall::filter {
namespace {

constexpr int kRate = 10'000;
constexpr int kChangeMillisecond = 3000;
constexpr int kEndMillisecond = 9000;

struct FilterInput {
  bool is_flooded;
  int filters_in_use;
  bool is_in_use = true;
};

/// Returns a filter's input at a time in milliseconds since the change.
using Schedule = std::function<FilterInput(int filter_index, int millisecond)>;

struct Outcome {
  int burst_max = 0;   ///< The most by which the tokens taken in any interval exceed kRate.
  int final_rate = 0;  ///< In the last second.
};

Outcome run_site(int filter_count, const Schedule& get_input) {
  HugeArray<RankedBucket> buckets(filter_count);
  std::vector<BudgetDivisor> divisors(filter_count);
  std::vector<Limiter> limiters(filter_count);
  Outcome outcome;
  int burst = 0;
  for (int millisecond = 0; millisecond < kEndMillisecond; ++millisecond) {
    const Instant now{std::chrono::hours(1) + std::chrono::milliseconds(millisecond)};
    int token_count = 0;
    for (int index = 0; index < filter_count; ++index) {
      const FilterInput input = get_input(index, millisecond - kChangeMillisecond);
      limiters[index].begin_batch(now, divisors[index].update_divisor(now, input.filters_in_use),
                                  divisors[index].update_share_start(now, input.is_in_use));
      for (const Rank rank :
           {Rank::kVerified, Rank::kKnownAddress, Rank::kRetry, Rank::kFirstAttempt, Rank::kInvalid}) {
        for (; input.is_flooded && limiters[index].add_charge(buckets[index], kRate, {rank}); ++token_count) {
          limiters[index].commit_charges();
        }
      }
    }
    burst = std::max(burst + token_count - kRate / 1000, 0);
    outcome.burst_max = std::max(outcome.burst_max, burst);
    if (millisecond >= kEndMillisecond - 1000) outcome.final_rate += token_count;
  }
  return outcome;
}

void expect_budget_is_kept_and_used(int filter_count, const Schedule& get_input) {
  const Outcome outcome = run_site(filter_count, get_input);
  EXPECT_LE(outcome.burst_max, kRate) << filter_count << " filters";
  EXPECT_NEAR(outcome.final_rate, kRate, kRate * 0.01) << filter_count << " filters";
}

TEST(BudgetDivisor, KeepsTheBudgetWhenFiltersLeaveAfterSpendingTheirBurst) {
  for (const int filter_count : {2, 3, 5, 16}) {
    expect_budget_is_kept_and_used(filter_count, [&](int index, int millisecond) -> FilterInput {
      // Every 10 ms one more filter has spent its burst and left, and the flood moves to the next.
      const int left_count = std::clamp(millisecond / 10, 0, filter_count - 1);
      return {millisecond >= 0 && index == left_count, filter_count - left_count};
    });
  }
}

TEST(BudgetDivisor, KeepsTheBudgetWhileOneFilterDoesNotKnowThatOthersJoined) {
  for (const int filter_count : {2, 3, 16}) {
    expect_budget_is_kept_and_used(filter_count, [&](int index, int millisecond) -> FilterInput {
      return {millisecond >= 0, index != 0 || millisecond >= 120 ? filter_count : 1, index == 0 || millisecond >= 0};
    });
  }
}

TEST(BudgetDivisor, KeepsTheBudgetWhenRoutersBeginToUseDegradedFilters) {
  for (const int filter_count : {2, 3, 16}) {
    expect_budget_is_kept_and_used(filter_count, [&](int index, int millisecond) -> FilterInput {
      if (index == 0 && millisecond < 0) return {millisecond >= -10, 1};
      return {millisecond >= 0, filter_count, millisecond >= 0};
    });
  }
}

TEST(BudgetDivisor, FiltersThatComeIntoUseAddNoBurst) {
  const Outcome outcome = run_site(16, [](int index, int millisecond) -> FilterInput {
    if (index == 0 && millisecond < 0) return {millisecond >= -10, 1};
    return {millisecond >= 0, 16, millisecond >= 0};
  });
  EXPECT_LE(outcome.burst_max, kRate);
}

}  // namespace
}  // namespace seawall::filter
