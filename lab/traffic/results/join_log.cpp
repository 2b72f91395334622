#include "lab/traffic/results/join_log.h"

namespace seawall::lab {

uint64_t JoinLog::begin_join(size_t class_index) {
  ClassCounts& counts = statistics_.classes[class_index].counts;
  outcomes_[class_index].emplace_back();
  return counts.joins.attempt_count + counts.uncounted_join_count++;
}

void JoinLog::finish_join(size_t class_index, uint64_t number, const JoinOutcome& outcome) {
  ClassStatistics& statistics = statistics_.classes[class_index];
  auto& outcomes = outcomes_[class_index];
  outcomes[number - statistics.counts.joins.attempt_count] = outcome;
  for (; !outcomes.empty() && outcomes.front(); outcomes.pop_front()) count_outcome(*outcomes.front(), statistics);
}

void JoinLog::count_outcome(const JoinOutcome& outcome, ClassStatistics& statistics) {
  ClassCounts& counts = statistics.counts;
  --counts.uncounted_join_count;
  counts.joins.add_join(outcome.is_success);
  if (outcome.join_time) {
    ++counts.connected_count;
    statistics.join_time.add(*outcome.join_time);
  }
  if (outcome.chance_min > 0) counts.flooded_joins.add_join(outcome.chance_min, outcome.join_time.has_value());
  JoinResults& results = statistics_.joins;
  (outcome.is_targeted ? results.targeted : results.untargeted).add_join(outcome.is_success);
  if (outcome.is_targeted) (outcome.is_tcp ? results.targeted_tcp : results.targeted_udp).add_join(outcome.is_success);
}

}  // namespace seawall::lab
