#pragma once

#include <optional>
#include <span>

#include "io/datagram/datagram_port.h"
#include "node/workers/worker_context.h"

namespace seawall {

/// Finds the datagrams that have waited in a port for an idle timeout while their worker was stalled.
class InputAgeMonitor {
 public:
  /// Call this after each WorkerHandle::begin_batch.
  void begin_batch(Instant now, size_t datagram_count);
  /// Removes the longest prefix with one value of ObserverMode::outdated_classes from `datagrams`, returns it, and sets
  /// that value in `mode`. `datagrams` must be a non-empty part of the last batch of `port`.
  std::span<const Datagram> take_run(std::span<const Datagram>& datagrams, const DatagramPort& port,
                                     const rules::RuleSet* rules, ObserverMode& mode) const;

 private:
  std::optional<Instant> batch_time_;
  /// Set while the port may hold input from a stall.
  std::optional<Instant> stall_start_;
  Instant stall_end_;
};

}  // namespace seawall
