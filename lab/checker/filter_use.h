#pragma once

#include "lab/checker/history.h"

namespace seawall::lab {

/// How many filters the router used during a part of a run.
struct FilterUse {
  double fraction_min = 1;
  Duration longest_shortage{};  ///< The longest period with fewer than three quarters of the filters in use.
  uint64_t removal_count = 0;   ///< Times that the router stopped using a filter, for any reason.
};

FilterUse measure_filter_use(const Interval& run, const History& history);

}  // namespace seawall::lab
