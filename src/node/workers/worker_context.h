#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "base/time.h"
#include "config/cluster_config.h"
#include "config/secrets.h"
#include "replication/model/status.h"
#include "session/address_index.h"
#include "session/table.h"

namespace seawall {

namespace rules {
class RuleSet;
}

/// The node's health, as routers see it.
using Health = replication::Health;

/// A flow that a tracker has confirmed and that should become a session.
struct ConfirmedSession {
  SessionKey key;
  ProofLevel proof = ProofLevel::kWeak;
  uint8_t timeout_class = 0;
  /// Confirmed in mid-stream, without its handshake.
  bool is_adopted = false;
  /// Confirmed by a summary that was resent or delayed by a stall.
  bool is_late = false;
};

/// The cluster state that one batch of packets is processed under. It is copied once per batch, so that no packet
/// reads a shared variable.
struct BatchView {
  Instant now;
  /// Null while the node may run no rule set: a filter then forwards nothing. Valid until the
  /// worker's next begin_batch(). Compare `rule_version`, not this pointer, to detect a change.
  const rules::RuleSet* rules = nullptr;
  uint64_t rule_version = 0;
  /// The argument for SessionTable::observe.
  ObserverMode observer_mode;
  /// The number of filters that share each site-wide budget; at least 1.
  uint32_t filters_in_use = 1;
  /// False while no session can be established; filters then use the larger provisional budget.
  bool has_quorum = false;
  /// The trackers that may own half-open flows, by node id.
  std::bitset<kNodeCountMax> usable_trackers;
  /// The trackers that summaries may currently not reach, by node id.
  std::bitset<kNodeCountMax> silent_trackers;
  /// Some node has the previous wire version, whose trackers answer no SummaryBarrier.
  bool is_cluster_mixed = false;
  /// The current nodes, which can differ from the cluster file's. Valid until the next begin_batch().
  const ClusterConfig* cluster = nullptr;
  /// Changes whenever `*cluster` does.
  uint64_t cluster_generation = 0;
  /// The operator asked this node to forward every packet, whatever the rules say.
  bool local_bypass = false;
  Health health = Health::kDown;
  /// False if this node is a ready filter, and the trackers report that no router uses it.
  bool may_be_routed = true;
};

/// One worker thread's access to the node. Only that thread calls it:
///
///     while (worker.is_running()) {
///       auto packets = port.receive(WorkerHandle::kReceiveTimeoutMax);
///       const BatchView& view = worker.begin_batch(packets.size());  // Also when no packet arrived.
///       ...
///     }
class WorkerHandle {
 public:
  /// A worker never blocks for longer than this between two calls of begin_batch().
  static constexpr std::chrono::milliseconds kReceiveTimeoutMax{10};

  virtual ~WorkerHandle() = default;
  virtual size_t get_index() const = 0;
  virtual bool is_running() const = 0;

  /// Declares that the previous batch is complete, releases its rule set, publishes the worker's heartbeat and
  /// returns the current state. A worker that stops calling this takes the node down and stops the expiry clock.
  virtual const BatchView& begin_batch(size_t packet_count) = 0;

  /// Reports DatagramPort::get_backlog_age, so that background work can yield the core.
  virtual void report_backlog_age(Duration /*age*/) {}

  /// Reports that this batch has a mirror copy in GRE or from a tap.
  virtual void report_unspread_copy() {}

  /// Queues sessions for the replication thread, which resends them until they are established or refused. Call it
  /// once per batch. Returns how many were queued: fewer than `sessions.size()` when the queue is full.
  virtual size_t submit_sessions(std::span<const ConfirmedSession> sessions) = 0;
};

/// Everything that a filter's or tracker's workers share with the rest of the node. It outlives the PacketPlane.
/// Any thread may call it, but workers take what changes from their BatchView.
class WorkerContext {
 public:
  virtual ~WorkerContext() = default;

  virtual const ClusterDirectory& get_directory() const = 0;
  /// The cluster file, as it was when the node started.
  virtual const ClusterConfig& get_cluster() const = 0;
  virtual const NodeConfig& get_node() const = 0;
  virtual const Secrets& get_secrets() const = 0;
  virtual SessionTable& get_table() = 0;
  virtual const AddressIndex& get_address_index() const = 0;

  /// The rule set that the workers run, or null.
  virtual std::shared_ptr<const rules::RuleSet> get_rules() const = 0;
  virtual Health get_health(Instant now) const = 0;
  virtual bool is_bypassed() const = 0;
};

}  // namespace seawall
