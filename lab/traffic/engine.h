#pragma once

#include <memory>

#include "config/cluster_config.h"
#include "lab/checker/checker.h"
#include "lab/traffic/model/settings.h"
#include "lab/traffic/results/results.h"

namespace seawall::lab {

/// The network around a cluster: router, mirror, players, servers, attacks and probes, on threads of its own.
///
/// Call in this order: construct, start the nodes, wait until get_progress() shows them ready, begin_ramp(), wait for
/// is_ramp_complete(), begin_timeline(), and finish() before the nodes stop. Any thread may call any method.
class Engine {
 public:
  /// Binds the next hop and the first router's BFD address, and starts BFD. Throws an Error on invalid settings.
  Engine(TrafficSettings settings, const ClusterConfig& cluster);
  ~Engine();

  /// Starts the probes, and opens the initial sessions by handshakes. Failed ones are replaced.
  void begin_ramp();
  bool is_ramp_complete() const;
  /// Starts arrivals, departures, attacks, mirror impairments and reseeding.
  void begin_timeline();
  /// Stops sending, waits for the packets in flight (about 1 s) and evaluates the run.
  TrafficResults finish();

  Progress get_progress();
  /// Returns whether the node's `ready` BFD session is up.
  bool is_node_ready(NodeId node) const;
  /// Takes the record of faults, rule pushes and node status.
  Checker& get_checker();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace seawall::lab
