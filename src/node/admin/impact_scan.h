#pragma once

#include <chrono>
#include <functional>
#include <mutex>

#include "rules/changes/impact.h"
#include "session/table.h"

namespace seawall {

/// Returns true if a scan may stop at `sample`, which is `fraction` of the table, and extrapolate its counts.
using ScanStopCondition = std::function<bool(const rules::Impact& sample, double fraction)>;

/// Runs one scan of the session table at a time. On a busy node a scan can outlast its client's timeout, so without a
/// bound the repeated requests would slow each other down until they used every request slot of the admin API.
class ImpactScanner {
 public:
  explicit ImpactScanner(std::chrono::seconds queue_timeout) : queue_timeout_(queue_timeout) {}

  /// Passes the sessions of `table` to `analyzer`, on several threads of low priority, so that neither the
  /// packet workers nor replication wait. Calls `report_progress(fraction)` five times a second; if that throws, the
  /// scan stops. Throws HttpError if other scans keep this one from starting within `queue_timeout`.
  /// With an empty `may_stop` it reads every session.
  rules::Impact scan_table(const SessionTable& table, const rules::ImpactAnalyzer& analyzer,
                           const ScanStopCondition& may_stop,
                           const std::function<void(double fraction)>& report_progress);

 private:
  const std::chrono::seconds queue_timeout_;
  std::timed_mutex mutex_;
};

}  // namespace seawall
