#include "lab/checker/filter_use.h"

#include <map>

namespace seawall::lab {

FilterUse measure_filter_use(const Interval& run, const History& history) {
  constexpr double kShortageFraction = 0.75;
  FilterUse use;
  std::map<Instant, int> count_changes{{run.begin, 0}, {run.end, 0}};
  for (const History::NodeRecord& node : history.nodes) {
    for (const Interval& used : node.used.get_intervals()) {
      if (!node.is_filter || !used.overlaps(run)) continue;
      ++count_changes[std::max(used.begin, run.begin)];
      if (used.end > run.end) continue;
      --count_changes[used.end];
      ++use.removal_count;
    }
  }
  int used_count = 0;
  Instant shortage_begin = kNever;
  for (const auto& [time, change] : count_changes) {
    use.longest_shortage = std::max(use.longest_shortage, time - shortage_begin);
    used_count += change;
    const double fraction = used_count / static_cast<double>(history.get_filters().count());
    use.fraction_min = std::min(use.fraction_min, fraction);
    shortage_begin = fraction < kShortageFraction ? std::min(shortage_begin, time) : kNever;
  }
  return use;
}

}  // namespace seawall::lab
