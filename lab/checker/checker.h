#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/time.h"
#include "lab/checker/fault.h"
#include "lab/checker/findings.h"
#include "lab/checker/history.h"
#include "rules/model/limits.h"

namespace seawall::lab {

/// What a node's admin API reported. It can prove a violation, never compliance.
struct StatusSample {
  NodeId node = 0;
  bool is_ready = false;
  std::string table_version;  ///< Empty if the node names none.
  std::string table_digest;
  uint64_t session_count = 0;
  uint64_t weak_session_count = 0;
  uint64_t rule_version = 0;  ///< 0 while it runs none.
  bool is_under_pressure = false;
  uint64_t socket_drop_count = 0;
  uint64_t shed_count = 0;
  bool is_loading = false;
  uint64_t refusal_count = 0;  ///< Of sessions, at the table's capacity, a quota or a limit on weak sessions.
};

/// Records what was done to the cluster and what its nodes reported, and checks the reports. Thread-safe.
///
/// Packet threads evaluate their own packets against a snapshot of the history, so they share no write with it.
class Checker {
 public:
  Checker(const ClusterConfig& cluster, const rules::SiteLimits& site_limits, std::function<Instant()> read_time);

  /// Call before injecting the fault. An unplanned exit of a node is no fault.
  FaultId begin_fault(Fault fault);
  /// Call after injecting it.
  void confirm_fault(FaultId fault);
  /// Call after resuming or healing, but just before starting the process that follows a kill or a drain.
  void end_fault(FaultId fault);

  /// Call before each push, also of the first and of invalid rule sets. `marker` is the port of kRuleProbeAddress that
  /// the set allows; sets of different content need different markers.
  PushId begin_rule_push(uint64_t version, uint16_t marker);
  void end_rule_push(PushId push, PushOutcome outcome);
  /// The cluster reported that it gave the set the next free number, `version`. Call it before end_rule_push.
  /// That violates P3 unless a failover since the previous accepted push can have used the number.
  void renumber_rule_push(PushId push, uint64_t version);

  /// Call a few times per second for each node, one request at a time.
  void record_status(const StatusSample& sample);

  /// Returns the violations that the status samples and the pushes prove.
  Findings get_findings() const;

  // For the data plane.

  /// Raises the ground truth's upper bound on the number of sessions. Call before they can be established.
  void add_possible_sessions(uint64_t count, bool is_weak) {
    (is_weak ? weak_session_bound_ : strong_session_bound_).fetch_add(count);
  }
  void update_history(const std::function<void(History&)>& update);
  /// Replaces `snapshot` if the history has changed since it was taken.
  void refresh_snapshot(std::shared_ptr<const History>& snapshot) const;

 private:
  struct TimedCount {
    Instant time;
    uint64_t count = 0;
  };

  /// Records the pressure that the node reports, and which limits can justify it.
  void record_pressure(const StatusSample& sample, Instant now);
  /// Records in `periods` whether a counter of `node` has risen since `last_count`, which it updates.
  void record_increase(NodeId node, const TimedCount& count, TimedCount& last_count,
                       IntervalSet History::NodeRecord::* periods);
  void check_table_version(const StatusSample& sample, const std::string& context);
  void check_rule_version(const StatusSample& sample, const std::string& context);
  void check_session_counts(const StatusSample& sample, const std::string& context);

  const uint64_t session_count_max_;
  const rules::SiteLimits site_limits_;
  const std::function<Instant()> read_time_;
  std::atomic<uint64_t> strong_session_bound_{0};
  std::atomic<uint64_t> weak_session_bound_{0};
  std::atomic<const History*> current_history_{nullptr};  ///< Only compared, to skip the mutex.

  mutable std::recursive_mutex mutex_;
  std::shared_ptr<const History> history_;
  std::map<std::string, std::string> digests_by_version_;
  std::map<NodeId, TimedCount> weak_flow_counts_;    ///< At each node's last status.
  std::map<NodeId, TimedCount> socket_drop_counts_;  ///< Likewise.
  std::map<NodeId, TimedCount> shed_counts_;
  std::map<NodeId, TimedCount> refusal_counts_;
  Findings findings_;
};

}  // namespace seawall::lab
