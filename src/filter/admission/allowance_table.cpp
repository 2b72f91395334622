#include "filter/admission/allowance_table.h"

#include <algorithm>

namespace seawall::filter {
namespace {

constexpr int kRankShift = 32;
constexpr int kFingerprintShift = 34;

bool is_entry_of(uint64_t entry, uint64_t source_hash) {
  return (entry ^ source_hash << kFingerprintShift) >> kFingerprintShift == 0;
}

uint32_t get_debt(uint64_t entry, uint32_t second) { return std::max(static_cast<uint32_t>(entry), second) - second; }

bool is_within_allowance(uint32_t debt, uint32_t seconds_per_attempt) {
  return debt <= (AllowanceTable::kAttemptCountMax - 1) * seconds_per_attempt;
}

}  // namespace

bool AllowanceTable::has_allowance(uint64_t source_hash, uint32_t second) const {
  for (const auto& slot : get_line(source_hash).entries) {
    const uint64_t entry = slot.load(std::memory_order_relaxed);
    if (is_entry_of(entry, source_hash)) return is_within_allowance(get_debt(entry, second), kSecondsPerAttempt);
  }
  return true;
}

bool AllowanceTable::charge_attempt(uint64_t source_hash, Rank rank, uint32_t second, uint32_t seconds_per_attempt) {
  auto& slots = get_line(source_hash).entries;
  const auto pack_entry = [&](uint32_t old_debt) {
    return source_hash << kFingerprintShift | uint64_t{static_cast<uint8_t>(rank)} << kRankShift |
           (second + std::min(old_debt + seconds_per_attempt, kAttemptCountMax * seconds_per_attempt));
  };
  uint64_t victim = UINT64_MAX;  // The entry's value, and its index in the low bits.
  for (size_t index = 0; index < slots.size(); ++index) {
    const uint64_t entry = slots[index].load(std::memory_order_relaxed);
    const uint32_t debt = get_debt(entry, second);
    if (is_entry_of(entry, source_hash)) {
      if (pack_entry(debt) != entry) slots[index].store(pack_entry(debt), std::memory_order_relaxed);
      return is_within_allowance(debt, seconds_per_attempt);
    }
    const uint64_t rank_value = debt == 0 ? 0 : ~entry & uint64_t{3} << kRankShift;
    victim = std::min(victim, (rank_value | debt) * slots.size() + index);
  }
  slots[victim % slots.size()].store(pack_entry(0), std::memory_order_relaxed);
  return true;
}

}  // namespace seawall::filter
