#pragma once

#include "lab/traffic/site/budget_monitor.h"
#include "lab/traffic/site/site.h"

namespace seawall::lab {

/// Combines what the lab's threads have published, for the checks and figures that concern the whole site. Thread-safe.
class Monitor {
 public:
  explicit Monitor(Site& site) : site_(site) {}

  /// Checks the servers' budgets, and updates the peak session count. Call a few times per second.
  void take_sample();
  /// Returns the sum of all threads' statistics, with the findings of the budget and status checks.
  Statistics merge_statistics() const;
  uint64_t get_peak_session_count() const { return peak_session_count_; }

 private:
  Site& site_;
  std::atomic<uint64_t> peak_session_count_{0};
  mutable std::mutex mutex_;
  BudgetMonitor budgets_{site_};
  Findings findings_;
};

}  // namespace seawall::lab
