#include "filter/admission/budget_exchange.h"

#include <algorithm>

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;
using soft_state::BudgetAmount;

// The values of BudgetAmount::bucket_index: each TrafficClass, and then these.
constexpr uint8_t kRaisedIndex = 11;
constexpr uint8_t kFirstServerIndex = 12;
constexpr uint8_t kFirstSiteIndex = 17;
constexpr uint8_t kBucketCount = 24;
static_assert(kTrafficClasses.size() == kRaisedIndex);
static_assert(std::tuple_size_v<decltype(ServerTotals::buckets)> == kFirstSiteIndex - kFirstServerIndex);

constexpr BucketTime kBucketMicrosecond = kBucketSecond / 1'000'000;
constexpr Duration kRequestInterval = 15ms;
/// Workers queue a service twice per second while it is in debt.
constexpr Duration kServiceTimeout = 1200ms;
/// Tokens in flight add to the burst of a budget, so older ones are discarded.
constexpr Duration kGrantTimeout = 150ms;
/// Half of the debt at which a budget is contended. A lender's own traffic keeps the rest, and its whole rate.
constexpr BucketTime kLenderDebtMax = kBucketSecond * 3 / 20;
/// A grant is this part of the difference in debt, because up to four requests are in flight.
constexpr BucketTime kDifferenceDivisor = 3;
/// A filter that comes into use starts with a debt, which only the workers apply.
constexpr Duration kInitialDebtDuration = 500ms;

}  // namespace

std::optional<BudgetExchange::Bucket> BudgetExchange::find_bucket(const BudgetAmount& amount,
                                                                  const soft_state::Context& context,
                                                                  bool inserts_budget) const {
  const BucketTime now = to_bucket_time(context.now);
  const uint8_t index = amount.bucket_index;
  if (index >= kBucketCount) return std::nullopt;
  if (index >= kFirstSiteIndex) {
    SiteBudgets& site = state_.site_budgets;
    const std::array<RankedBucket*, kBucketCount - kFirstSiteIndex> buckets{
        &site.flows,         &site.unconfirmed.packets, &site.unconfirmed.bytes, &site.running.packets,
        &site.running.bytes, &site.challenges,          &site.active_packets};
    RankedBucket& bucket = *buckets.at(index - kFirstSiteIndex);
    return Bucket{&bucket.total, bucket.get_debt(now), &bucket.discount};
  }
  const rules::ServerRef server = context.rules->find_server(amount.server);
  if (server.policy == nullptr) return std::nullopt;
  const rules::CompiledService& service = server.policy->find_service(amount.transport, amount.port);
  if (index >= kFirstServerIndex) {
    TokenBucket& total =
        state_.budgets.find_server_totals(server.index, service.entry_index).buckets.at(index - kFirstServerIndex);
    return Bucket{&total, total.get_debt(now)};
  }
  const TrafficClass traffic_class = index == kRaisedIndex ? TrafficClass::kProvisional : TrafficClass{index};
  const uint64_t key = BudgetTable::make_key(server.index, &service, traffic_class, index == kRaisedIndex);
  Budget* first_slot = state_.budgets.locate_budget(server.index, &service, traffic_class);
  Budget* budget = inserts_budget ? &BudgetTable::find_or_insert(first_slot, key, now, LoadMeter::to_epoch(context.now))
                                  : BudgetTable::find_budget(first_slot, key);
  if (budget == nullptr) return std::nullopt;
  return Bucket{&budget->bucket.total, budget->bucket.get_debt(now), &budget->bucket.discount};
}

void BudgetExchange::update_services(const soft_state::Context& context) {
  std::erase_if(services_, [&](const auto& item) { return context.now > item.second.queue_time + kServiceTimeout; });
  for (BudgetDemand::Service service{}; state_.budget_demand.take_service(service);) {
    const rules::ServerRef server = context.rules->find_server(service.server);
    if (server.policy == nullptr) continue;
    const std::pair key(service.server, server.policy->find_service(service.transport, service.port).get_code());
    if (services_.size() < BudgetDemand::kServiceCountMax || services_.contains(key)) {
      services_[key] = {service, context.now};
    }
  }
}

void BudgetExchange::send_request(const soft_state::Context& context) {
  divisor_.update_divisor(context.now, context.filters_in_use);
  divisor_.update_share_start(context.now, context.is_ready_and_used);
  const soft_state::NodeSet lenders = context.remote_filters & context.used_filters;
  state_.budget_demand.set_enabled(lenders.any());
  if (lenders.none() || context.rules == nullptr || context.now < request_time_ + kRequestInterval) return;
  request_time_ = context.now;
  update_services(context);

  soft_state::BudgetRequest request{context.now};
  const auto add_debts = [&](const BudgetDemand::Service& service, uint8_t first_index, uint8_t end_index) {
    for (uint8_t index = first_index; index < end_index; ++index) {
      BudgetAmount amount{service.server, service.port, service.transport, index};
      const std::optional<Bucket> bucket = find_bucket(amount, context, /*inserts_budget=*/false);
      if (!bucket || bucket->debt <= BudgetDemand::kDebtMin) continue;
      amount.microseconds = std::min(bucket->debt, kBucketSecond) / kBucketMicrosecond;
      request.debts.push_back(amount);
    }
  };
  add_debts({.transport = Transport::kUdp}, kFirstSiteIndex, kBucketCount);
  for (const auto& [key, indebted] : services_) add_debts(indebted.service, 0, kFirstSiteIndex);
  if (request.debts.empty()) return;
  do {
    lender_id_ = (lender_id_ + 1) % lenders.size();
  } while (!lenders[lender_id_]);
  context.send_message(soft_state::NodeSet().set(lender_id_), request);
}

void BudgetExchange::handle_request(NodeId source, const soft_state::BudgetRequest& request,
                                    const soft_state::Context& context) {
  const Instant share_start = divisor_.update_share_start(context.now, context.is_ready_and_used);
  if (!context.is_ready_and_used || context.rules == nullptr || context.now < share_start + kInitialDebtDuration)
    return;
  const uint32_t divisor = divisor_.update_divisor(context.now, context.filters_in_use);
  soft_state::BudgetGrant grant{request.send_time};
  for (BudgetAmount amount : request.debts) {
    const std::optional<Bucket> bucket = find_bucket(amount, context, /*inserts_budget=*/true);
    if (!bucket) continue;
    const BucketTime cost = std::min((amount.microseconds * kBucketMicrosecond - bucket->debt) / kDifferenceDivisor,
                                     kLenderDebtMax - bucket->debt);
    if (cost < divisor * kBucketMicrosecond) continue;
    bucket->total->take(to_bucket_time(context.now), cost);
    amount.microseconds = cost / divisor / kBucketMicrosecond;
    grant.amounts.push_back(amount);
  }
  if (!grant.amounts.empty()) context.send_message(soft_state::NodeSet().set(source), grant);
}

void BudgetExchange::handle_grant(const soft_state::BudgetGrant& grant, const soft_state::Context& context) {
  if (context.rules == nullptr || grant.request_time < context.now - kGrantTimeout) return;
  const uint32_t divisor = divisor_.update_divisor(context.now, context.filters_in_use);
  for (const BudgetAmount& amount : grant.amounts) {
    const std::optional<Bucket> bucket = find_bucket(amount, context, /*inserts_budget=*/false);
    if (!bucket) continue;
    BucketTime cost = std::clamp<BucketTime>(bucket->debt, 0, amount.microseconds * kBucketMicrosecond * divisor);
    // Otherwise slow tokens accumulate, and the bucket keeps their lower rate long after the flood.
    if (bucket->discount != nullptr) cost += bucket->discount->remove_tokens(to_bucket_time(context.now), cost);
    bucket->total->refund(cost);
  }
}

}  // namespace seawall::filter
