#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "io/thread/wakeup.h"
#include "node/workers/worker_context.h"

namespace seawall {

/// What a worker has lately used of a core.
enum class WorkerLoad : uint8_t {
  kLow,
  kModerate,  ///< Over an eighth.
  kHigh,      ///< Over half, or it had a backlog.
};

/// What the replication thread publishes to the workers. A published value never changes.
struct WorkerState {
  uint64_t generation = 1;
  replication::Lease lease;
  std::shared_ptr<const rules::RuleSet> rules;
  uint64_t rule_version = 0;
  std::shared_ptr<const ClusterConfig> cluster;
  uint64_t cluster_generation = 1;
};

/// Runs the packet workers, and exchanges state with them without a lock.
///
/// A worker loads one pointer per batch and announces the generation that it now uses. Older states, and the rule sets
/// that they hold, are released once every worker has announced a newer one.
class WorkerPool {
 public:
  /// A worker that has not begun a batch for this long takes the node down.
  static constexpr std::chrono::milliseconds kHeartbeatTimeout{150};

  /// `replication_wakeup` is notified when a worker submits sessions.
  WorkerPool(const ClusterConfig& cluster, NodeConfig node, Wakeup& replication_wakeup);
  ~WorkerPool();

  // ---- The main thread ----

  void start_workers(const std::function<void(WorkerHandle&)>& run_worker);
  /// Returns when every worker has. Stopped workers have passed every instant and released every state.
  /// Ends the process with exit code 1 if a worker has not returned after 5 s.
  void stop_workers();

  // ---- The replication thread ----

  /// Publishes a copy of the current state after `modify` has changed it, and returns its generation.
  uint64_t publish_state(const std::function<void(WorkerState&)>& modify);
  /// Frees the states that no worker uses, and returns the oldest generation that one may still use.
  uint64_t release_states();
  /// Returns an instant such that every packet received before it has been processed.
  Instant get_passed_instant(Instant now) const;
  /// Returns the highest backlog age that a worker has reported since the previous call.
  Duration take_backlog_age();
  void record_replication_heartbeat(Instant now) { replication_heartbeat_ = now; }
  /// Appends the sessions that the workers have submitted.
  void take_sessions(std::vector<ConfirmedSession>& output);

  // ---- Any thread ----

  std::shared_ptr<const WorkerState> get_state() const;
  /// Takes no lock. It combines the lease, the heartbeats and the operator's settings.
  Health get_health(Instant now) const;
  /// Takes no lock. Returns when the health falls below `health_min` unless the lease and the heartbeats are renewed.
  Instant get_health_deadline(Health health_min) const;
  bool has_stalled_worker(Instant now) const;
  /// Returns whether the replication thread has not run for so long that the node may lack sessions without noticing.
  bool is_replication_stalled(Instant now) const;
  /// Takes the node down until the replication thread runs again, unless it is bypassed.
  void withdraw_during_stall(Instant now) { stall_withdrawal_time_ = now; }
  /// Returns whether a worker's receive queue is filling.
  bool has_backlog(Instant now) const;
  WorkerLoad get_highest_load() const;
  /// Returns when a worker last received a packet.
  Instant get_last_packet_instant() const;
  /// See WorkerHandle::report_unspread_copy.
  Instant get_last_unspread_copy_instant() const;
  /// A bypassed node is at least `degraded`, so that routers use it even if it has never reached a tracker.
  void set_bypassed(bool is_bypassed) { is_bypassed_ = is_bypassed; }
  bool is_bypassed() const { return is_bypassed_; }
  /// A withdrawn node is `down`, even if it is bypassed.
  void set_withdrawn(bool is_withdrawn) { is_withdrawn_ = is_withdrawn; }
  /// So is one that cannot send, or has lost its packet address. Returns the previous value.
  bool set_output_failed(bool has_failed) { return has_output_failed_.exchange(has_failed); }
  /// A filter that is loading hints is at most `degraded`.
  void set_loading_hints(bool is_loading) { is_loading_hints_ = is_loading; }
  bool is_loading_hints() const { return is_loading_hints_; }

 private:
  class Worker;

  NodeConfig node_;
  Wakeup& replication_wakeup_;
  mutable std::mutex mutex_;                               ///< Guards states_. Workers never take it.
  std::deque<std::shared_ptr<const WorkerState>> states_;  ///< In ascending order of generation; never empty.
  std::atomic<const WorkerState*> current_state_;
  std::atomic<bool> is_serving_ = false;
  std::atomic<Instant> ready_until_ = Instant::min();
  std::atomic<Instant> replication_heartbeat_ = Instant::max();
  std::atomic<Instant> stall_withdrawal_time_ = Instant::min();
  std::atomic<bool> is_bypassed_ = false;
  std::atomic<bool> is_withdrawn_ = false;
  std::atomic<bool> is_loading_hints_ = false;
  std::atomic<bool> has_output_failed_ = false;
  std::atomic<bool> is_running_ = true;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace seawall
