#include "filter/counters.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

namespace seawall::filter {

void RuleCounters::add_to(std::map<std::string, uint64_t>& totals) const {
  const std::scoped_lock lock(mutex_);
  for (size_t index = 0; index < names_.size(); ++index) totals[names_[index]] += counts_[index].get();
}

void RuleCounters::move_counts(const rules::RuleSet& rules) {
  version_ = rules.get_version();
  if (std::ranges::equal(names_, rules.get_rules(), {}, {}, &rules::Rule::name)) return;
  const std::scoped_lock lock(mutex_);
  const std::vector<std::string> old_names = std::exchange(names_, {});
  absl::flat_hash_map<std::string_view, uint64_t> old_counts;
  for (size_t index = 0; index < old_names.size(); ++index) {
    if (const uint64_t count = counts_[index].get(); count > 0) old_counts[old_names[index]] = count;
  }
  names_.reserve(rules.get_rules().size());
  for (const rules::Rule& rule : rules.get_rules()) {
    const auto old_count = old_counts.find(rule.name);
    counts_[names_.size()].set(old_count == old_counts.end() ? 0 : old_count->second);
    names_.push_back(rule.name);
  }
}

}  // namespace seawall::filter
