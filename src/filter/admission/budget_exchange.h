#pragma once

#include <map>
#include <optional>
#include <utility>

#include "filter/admission/budget_divisor.h"
#include "filter/shared_state.h"
#include "soft_state/context.h"

namespace seawall::filter {

/// Moves the tokens of admission budgets to the site that has the traffic. The soft-state thread calls it.
///
/// A filter whose share is in debt asks the filters at the other sites in turn. One with less debt charges tokens to
/// its own share, and the borrower cancels as much of its debt. Every token is thus spent once, so a lost message or a
/// network partition can waste tokens but never exceed a budget.
class BudgetExchange {
 public:
  explicit BudgetExchange(SharedState& state) : state_(state) {}

  /// Call it at least every 20 ms.
  void send_request(const soft_state::Context& context);
  void handle_request(NodeId source, const soft_state::BudgetRequest& request, const soft_state::Context& context);
  void handle_grant(const soft_state::BudgetGrant& grant, const soft_state::Context& context);

 private:
  struct Bucket {
    TokenBucket* total;
    BucketTime debt;
    DebtDiscount* discount = nullptr;  ///< Null for a server's total.
  };
  struct IndebtedService {
    BudgetDemand::Service service;
    Instant queue_time;
  };

  void update_services(const soft_state::Context& context);
  /// Without `inserts_budget`, it finds no budget that has not been used.
  std::optional<Bucket> find_bucket(const soft_state::BudgetAmount& amount, const soft_state::Context& context,
                                    bool inserts_budget) const;

  SharedState& state_;
  BudgetDivisor divisor_;
  /// By address and service code.
  std::map<std::pair<Address, uint64_t>, IndebtedService> services_;
  Instant request_time_ = Instant::min();
  size_t lender_id_ = 0;
};

}  // namespace seawall::filter
