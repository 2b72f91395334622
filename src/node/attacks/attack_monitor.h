#pragma once

#include <memory>
#include <vector>

#include "attacks/join_counter.h"
#include "node/admin/admin_api.h"
#include "node/workers/packet_plane.h"

namespace seawall {

namespace upstream {
class Controller;
}

/// A voter's part in recording attacks. It uses only the admin API, so it never delays replication or needs a quorum.
///
/// Every second, each voter fetches the changed events of the others. The one with the lowest id that reaches a filter
/// is the collector: it also adds up the filters' reports and updates the events. In a partition each side has a
/// collector, and their events are merged afterwards. The lowest id among the voters that have the webhook's URL calls
/// it. Notifications are discarded while every voter says that it has none.
class AttackMonitor {
 public:
  /// Adds the routes under /v1/attacks. The collector passes each measurement to `upstream`.
  AttackMonitor(AdminApi& api, attacks::JoinCounters& joins, upstream::Controller& upstream);
  ~AttackMonitor();

  void start();
  /// Returns once the events are on disk.
  void stop();

  // Any thread may call these.
  uint64_t get_disk_error_count() const;
  std::vector<NamedValue> get_counters() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace seawall
