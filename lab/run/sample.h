#pragma once

#include "lab/run/node_monitor.h"
#include "lab/traffic/results/results.h"

namespace seawall::lab {

/// The state of a run at one moment. Totals count from the start of the lab.
struct Sample {
  Instant time;
  Progress progress;
  SyncTotals sync;
  double table_session_count = 0;  ///< This and the next three are the highest that any node reports.
  double weak_session_count = 0;
  double under_pressure = 0;
  double is_holding = 0;
  double filter_cpu_seconds = 0;
  double tracker_cpu_seconds = 0;
  uint64_t node_rss_bytes = 0;  ///< Of the largest node.
  uint64_t node_disk_bytes = 0;
  uint64_t node_descriptor_count = 0;
};

Sample take_sample(const RunContext& context, const NodeMonitor& monitor);

/// Returns the named rates and levels of the period between two samples: one row of the report's timeline.
nlohmann::ordered_json measure_interval(const Sample& first, const Sample& last);

}  // namespace seawall::lab
