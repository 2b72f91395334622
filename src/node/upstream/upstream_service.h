#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "node/admin/admin_api.h"
#include "node/workers/packet_plane.h"

namespace seawall::attacks {
struct JoinCounters;
}
namespace seawall::bgp {
class Speaker;
}

namespace seawall::upstream {

class AnnouncementReplica;
class Controller;
class DivertedAddresses;

/// One node's part in diverting addresses and in asking the upstream for help; see docs/upstream.md.
///
///   every node             the collector of attacks     every tracker
///   InboundReport    ->    Controller, Planner    ->    AnnouncementReplica -> Controller -> bgp::Speaker
class UpstreamService {
 public:
  /// Adds the routes below /v1/upstream.
  UpstreamService(AdminApi& api, std::vector<const AddressSampler*> samplers, attacks::JoinCounters& joins,
                  bgp::Speaker& speaker);
  ~UpstreamService();

  void start();
  void stop();

  /// Null on a filter.
  Controller* get_controller() { return controller_.get(); }

  // Any thread may call these.
  /// Returns a test of whether an address has been diverted on demand for so long that the routers must have followed.
  std::function<bool(const Address&)> make_diversion_test() const;
  std::vector<NamedValue> get_counters() const;
  uint64_t get_disk_error_count() const;

 private:
  void add_report_route(std::vector<const AddressSampler*> samplers);
  void record_undiverted_traffic(std::span<const AddressSampler* const> samplers);
  /// Omits the announcements that are younger than `age_min_ms`.
  DivertedAddresses list_diverted_addresses(int64_t age_min_ms) const;

  AdminApi& api_;
  std::unique_ptr<AnnouncementReplica> replica_;  ///< This and the next exist on trackers.
  std::unique_ptr<Controller> controller_;
  std::jthread traffic_thread_;
};

}  // namespace seawall::upstream
