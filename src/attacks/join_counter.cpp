#include "attacks/join_counter.h"

#include "attacks/prefix_namer.h"
#include "attacks/service_key.h"

namespace seawall::attacks {

std::map<std::string, double> JoinCounter::take_counts(const rules::RuleSet& rules) {
  std::vector<Join> joins;
  const uint64_t first_index = std::exchange(next_index_, ring_.read_values(next_index_, joins));
  absl::flat_hash_map<ServiceKey, double> service_counts;
  for (const Join& join : joins) {
    service_counts[find_service_key(rules, join)] += static_cast<double>(next_index_ - first_index) / joins.size();
  }
  PrefixNamer prefix_namer(rules);
  std::map<std::string, double> counts;
  for (const auto& [key, count] : service_counts) {
    counts[format_service_key(key)] = count;
    counts[prefix_namer.find_name(key.address)] += count;
  }
  return counts;
}

bool JoinCounter::read_sessions(uint64_t& next_index, std::vector<SessionKey>* keys) const {
  std::vector<Join> joins;
  const uint64_t first_index =
      std::exchange(next_index, ring_.read_values(keys == nullptr ? UINT64_MAX : next_index, joins));
  if (keys == nullptr) return true;
  for (const Join& join : joins) {
    keys->push_back({join.source, join.destination, join.source_port, join.destination_port,
                     static_cast<Transport>(join.protocol)});
  }
  return joins.size() == next_index - first_index;
}

}  // namespace seawall::attacks
