#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "node/workers/worker_context.h"

namespace seawall {

class AddressSampler;
class AdminApi;
class SoftStateHandler;

/// One value for `status` and for the metrics. Without a label it is `counters[name]` in the status and
/// `seawall_NAME` in the metrics; with one, `counters[name][label_value]` and `seawall_NAME{LABEL_NAME="LABEL_VALUE"}`.
/// The metric of a cumulative value gets the suffix `_total`. Label values come from a small fixed set.
struct NamedValue {
  std::string name;
  std::string help;
  uint64_t value = 0;
  std::string label_name;
  std::string label_value;
  bool is_gauge = false;
};

/// The role-specific half of a node: its packet sockets and what its workers do with each packet. The constructor
/// binds the sockets. The node owns the worker threads.
class PacketPlane {
 public:
  virtual ~PacketPlane() = default;

  /// Called once before the workers start, and once after they have returned: for any further thread of the plane.
  virtual void start() {}
  virtual void stop() {}

  /// The body of one of the node's `worker_count` worker threads. Returns when `worker.is_running()` is false.
  virtual void run_worker(WorkerHandle& worker) = 0;

  /// Callable from any thread. Both roles report `packets_received` and `socket_drops`; a tracker also reports
  /// `mirror_packets` with the label `direction` (`inbound`, `outbound`).
  virtual std::vector<NamedValue> get_counters() const = 0;

  /// Adds the stages that the workers measure. Callable from any thread.
  virtual void add_stage_delays(replication::StageDelays& /*delays*/) const {}

  /// Returns how many packets of established sessions the workers have seen. Callable from any thread.
  virtual uint64_t count_session_packets() const = 0;

  /// Returns the samplers of all workers.
  virtual std::vector<const AddressSampler*> list_address_samplers() const = 0;

  /// Returns how many kernel packets were dropped at a full receive queue. Callable from any thread.
  virtual uint64_t count_queue_drops() const = 0;

  /// Returns how many datagrams to the next hop could not be sent. Callable from any thread.
  virtual uint64_t count_send_failures() const { return 0; }

  /// Returns the OutputMonitor::FailureFinder of a routed filter.
  virtual std::function<std::string(const Endpoint&)> get_failure_finder() const { return {}; }

  /// Returns whether a worker has just shed unconfirmed traffic for lack of CPU time. Callable from any thread.
  virtual bool is_under_pressure(Instant /*now*/) const { return false; }

  virtual SoftStateHandler& get_soft_state_handler() = 0;
  /// Called before a drain. Returns when the other nodes can continue this one's handshakes, or after a short timeout.
  virtual void hand_over_flows() {}

  /// Trackers only: the table's listener, or null. Called once, before the table changes.
  virtual SessionListener* get_session_listener() { return nullptr; }
  /// Called on the replication thread for each of the site's events. It must not block.
  virtual void on_event(const replication::Event& /*event*/) {}

  /// Registers the plane's own endpoints. Called once, before start().
  virtual void add_endpoints(AdminApi& /*api*/) {}
};

std::unique_ptr<PacketPlane> make_filter_plane(WorkerContext& context);
std::unique_ptr<PacketPlane> make_tracker_plane(WorkerContext& context);

}  // namespace seawall
