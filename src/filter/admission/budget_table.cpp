#include "filter/admission/budget_table.h"

#include <algorithm>
#include <span>
#include <utility>

namespace seawall::filter {

Budget* BudgetTable::find_budget(Budget* first_slot, uint64_t key) {
  for (Budget& slot : std::span(first_slot, kProbeCount)) {
    const uint64_t stored_key = slot.key.load(std::memory_order_relaxed);
    if (stored_key == key) return &slot;
    if (stored_key == 0) break;
  }
  return nullptr;
}

Budget& BudgetTable::probe_slots(Budget* first_slot, uint64_t key, BucketTime now, uint32_t load_epoch) {
  const std::span slots(first_slot, kProbeCount);
  for (Budget& slot : slots) {
    uint64_t stored_key = slot.key.load(std::memory_order_relaxed);
    if (stored_key == 0 && slot.key.compare_exchange_strong(stored_key, key, std::memory_order_relaxed)) return slot;
    if (stored_key == key) return slot;
  }
  const auto get_usage = [&](const Budget& slot) {
    return std::pair{std::max(slot.bucket.total.get_debt(now), slot.bucket.reserves.back().get_debt(now)),
                     slot.load.get_count(load_epoch)};
  };
  Budget& victim = *std::ranges::min_element(slots, {}, get_usage);
  // A forgotten debt would be a second burst, so in a full table two budgets share a slot.
  if (get_usage(victim).first != 0) return victim;
  victim.key.store(key, std::memory_order_relaxed);
  for (TokenBucket& reserve : victim.bucket.reserves) reserve.reset();
  victim.load.reset();
  return victim;
}

}  // namespace seawall::filter
