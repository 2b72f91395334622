#pragma once

#include <random>

#include "lab/run/node_monitor.h"

namespace seawall::lab {

/// Injects faults and declares each to the checker first. Any number of threads may inject at once.
class FaultInjector {
 public:
  FaultInjector(const RunContext& context, const NodeMonitor& monitor, Instant timeline_end)
      : context_(context), monitor_(monitor), timeline_end_(timeline_end) {}

  /// Returns when the fault has been undone and its nodes have rejoined, and whether it had an effect.
  bool inject_fault(const FaultAction& fault, std::mt19937_64& random) const;

 private:
  using NodeList = std::vector<NodeId>;

  void restart_nodes(const FaultAction& fault, const NodeList& nodes) const;
  void wait_for_exit(const FaultAction& fault, NodeProcess& node) const;
  void wait_for_rejoin(const FaultAction& fault, const NodeList& nodes) const;
  // These return whether the fault had an effect.
  bool declare_external_fault(const FaultAction& fault, const NodeList& nodes) const;
  bool pause_nodes(const FaultAction& fault, const NodeList& nodes) const;
  bool limit_cpu(const FaultAction& fault, const NodeList& nodes) const;
  bool drop_packets(const FaultAction& fault, const NodeList& nodes) const;
  bool impair_links(const FaultAction& fault, const NodeList& nodes, const NodeList& peers) const;
  bool impair_machines(const FaultAction& fault, const NodeList& nodes) const;
  /// Calls `set_active(true)`, waits for the fault's duration and calls `set_active(false)`.
  void hold_fault(const FaultAction& fault, const std::optional<Fault>& declaration,
                  const std::function<void(bool)>& set_active) const;
  void wait_for_duration(const FaultAction& fault) const;
  std::vector<std::unique_lock<std::mutex>> lock_nodes(NodeList nodes) const;
  std::string describe_fault(const FaultAction& fault, const NodeList& nodes, const NodeList& peers) const;

  const RunContext& context_;
  const NodeMonitor& monitor_;
  const Instant timeline_end_;
};

}  // namespace seawall::lab
