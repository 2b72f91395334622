#pragma once

#include <deque>
#include <optional>
#include <vector>
#include "lab/traffic/results/statistics.h"

namespace seawall::lab {

struct JoinOutcome {
  std::optional<Duration> join_time;  ///< Empty if the handshake did not complete.
  double chance_min = 0;              ///< Of completing it, if the service was flooded; otherwise 0.
  bool is_success = false;
  bool is_targeted = false;
  bool is_tcp = false;
};

/// Counts the joins of each class in the order in which they began.
///
/// A success is known sooner than a failure, so counting each join when it ends would favour successes at the end of a
/// run. Here the joins that began after the oldest unfinished one stay uncounted, whatever their outcome.
class JoinLog {
 public:
  explicit JoinLog(Statistics& statistics) : statistics_(statistics), outcomes_(statistics.classes.size()) {}

  /// Returns the join's number within its class.
  uint64_t begin_join(size_t class_index);
  void finish_join(size_t class_index, uint64_t number, const JoinOutcome& outcome);

 private:
  void count_outcome(const JoinOutcome& outcome, ClassStatistics& statistics);

  Statistics& statistics_;
  std::vector<std::deque<std::optional<JoinOutcome>>> outcomes_;  ///< Of the uncounted joins, by class.
};

}  // namespace seawall::lab
