#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "filter/verdict.h"
#include "rules/lookup/rule_set.h"

namespace seawall::filter {

/// A total that one thread increases and any thread reads. It guards no other data, so accesses are relaxed.
class Counter {
 public:
  void add(uint64_t amount) { set(get() + amount); }
  void set(uint64_t value) { value_.store(value, std::memory_order_relaxed); }
  uint64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

/// One worker's packets and IP bytes for each verdict.
class VerdictCounters {
 public:
  void add(Verdict verdict, uint64_t packet_count, uint64_t byte_count) {
    Totals& totals = totals_[get_index(verdict)];
    totals.packets.add(packet_count);
    totals.bytes.add(byte_count);
  }
  uint64_t get_packet_count(Verdict verdict) const { return totals_[get_index(verdict)].packets.get(); }
  uint64_t get_byte_count(Verdict verdict) const { return totals_[get_index(verdict)].bytes.get(); }

 private:
  struct Totals {
    Counter packets;
    Counter bytes;
  };

  static size_t get_index(Verdict verdict) {
    return static_cast<size_t>(verdict.reason) * 2 + static_cast<size_t>(verdict.is_observed);
  }

  std::array<Totals, 2 * kReasons.size()> totals_;
};

/// One worker's count of the packets that each rule matched. A count follows its rule's name across versions.
class RuleCounters {
 public:
  /// Called by the worker before it counts under `rules`. It locks and allocates only when the version has changed.
  void select_rules(const rules::RuleSet& rules) {
    if (rules.get_version() != version_) move_counts(rules);
  }
  void count_match(uint32_t rule_index, uint64_t packet_count = 1) { counts_[rule_index].add(packet_count); }

  /// Adds the counts to `totals`, by rule name. Any thread may call it.
  void add_to(std::map<std::string, uint64_t>& totals) const;

 private:
  void move_counts(const rules::RuleSet& rules);

  uint64_t version_ = 0;
  mutable std::mutex mutex_;  ///< Guards names_, and which rule each count belongs to.
  std::vector<std::string> names_;
  std::array<Counter, rules::kRuleCountMax + rules::kTimedBlockCountMax> counts_;
};

}  // namespace seawall::filter
