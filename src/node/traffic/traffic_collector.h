#pragma once

#include <memory>
#include <thread>

#include "node/admin/admin_api.h"
#include "node/traffic/traffic_recorder.h"

namespace seawall::traffic {

/// A voter's route for one series. Its parameters are `key`, `step`, `since` and `until`.
inline constexpr const char* kRecordsPath = "/v1/traffic/records";

/// Returns the thread of a node's TrafficRecorder, and adds the route from which the voters fetch its slices. When
/// the thread ends, it leaves its slices on disk for the next process.
std::jthread start_traffic_recorder(AdminApi& api, const std::vector<const attacks::TrafficSampler*>& samplers,
                                    std::vector<SampleReader> other_readers = {});

/// Returns the union of the ContinuedFlows of `customer` at the nodes that answer.
FlowHashes fetch_continued_flows(AdminApi& api, const rules::Customer& customer);

/// Fetches the slices of the filters, and of the trackers for undiverted addresses, into a voter's TrafficStore. Each
/// voter does that by itself through the admin API, so it needs no quorum and never delays replication.
class TrafficCollector {
 public:
  /// Adds the route kRecordsPath.
  explicit TrafficCollector(AdminApi& api);
  ~TrafficCollector();

  void start();
  void stop();
  /// Any thread may call it.
  uint64_t get_disk_error_count() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace seawall::traffic
