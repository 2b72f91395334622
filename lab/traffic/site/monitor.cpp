#include "lab/traffic/site/monitor.h"

namespace seawall::lab {

void Monitor::take_sample() {
  const uint64_t session_count = merge_statistics().session_count;
  const std::scoped_lock lock(mutex_);
  peak_session_count_ = std::max(peak_session_count_.load(), session_count);
  budgets_.check_budgets(findings_);
}

Statistics Monitor::merge_statistics() const {
  Statistics total;
  total.findings = site_.checker.get_findings();
  for (ShardExchange& exchange : site_.exchanges) {
    const std::scoped_lock lock(exchange.mutex);
    total.merge(exchange.statistics);
  }
  const std::scoped_lock lock(mutex_);
  total.findings.merge(findings_);
  return total;
}

}  // namespace seawall::lab
