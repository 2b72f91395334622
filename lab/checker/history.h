#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "lab/checker/fault.h"
#include "lab/checker/intervals.h"
#include "lab/checker/topology.h"

namespace seawall::lab {

/// P1's bound on establishment and on propagation.
inline constexpr Duration kPropagationBound = std::chrono::milliseconds(250);
/// A packet that has not arrived after this time is lost.
inline constexpr Duration kLossTimeout = std::chrono::seconds(1);
/// The lab's threads follow a route change within this time, unless they are late.
inline constexpr Duration kRouteChangeMargin = std::chrono::milliseconds(5);

/// Milliseconds since History::origin: an Instant in the four bytes that a session or a packet record can spare.
using Timestamp = uint32_t;

/// The limits that can apply to one join, besides the table's capacity.
struct JoinLimits {
  bool is_weak = false;
  bool may_exceed_quota = false;  ///< By the lab's own count of the flows to its server.
};

/// What happened to the cluster, on the checker's clock: the ground truth that decides which outcomes are excused.
class History {
 public:
  struct FaultRecord {
    Fault fault;
    Interval interval;
    Duration injection_time{};  ///< From `interval.begin` until the lab had sent its signals.
  };
  struct PushRecord {
    uint64_t version = 0;
    uint16_t marker = 0;
    Interval interval;
    PushOutcome outcome = PushOutcome::kUnknown;
  };
  struct Acknowledgement {
    Instant time;
    uint64_t version = 0;
  };
  struct NodeRecord {
    std::string name;
    bool is_filter = false;
    IntervalSet ready;        ///< By BFD.
    IntervalSet usable;       ///< By BFD.
    IntervalSet used;         ///< By the router or the mirror, after the convergence time.
    IntervalSet pressure;     ///< As the node reported it.
    IntervalSet refusals;     ///< It reported that it had refused sessions at a limit.
    IntervalSet table_limit;  ///< Its table was nearly full.
    IntervalSet weak_limit;   ///< Its weak sessions were near their cap, or weak flows began at near the site's rate.
    IntervalSet overflows;    ///< It reported that its receive queue had dropped packets.
    IntervalSet shedding;     ///< It reported that it had dropped packets without a session because of overload.
    IntervalSet loading;      ///< It reported that it was loading a snapshot.
    std::vector<Acknowledgement> acknowledgements;  ///< Of rule versions, ascending.
  };

  History(const ClusterConfig& cluster, Instant origin_time);

  /// Rounds down.
  Timestamp to_timestamp(Instant time) const {
    return static_cast<Timestamp>((time - origin) / std::chrono::milliseconds(1));
  }
  Instant to_instant(Timestamp timestamp) const { return origin + std::chrono::milliseconds(timestamp); }
  /// Returns text such as "12.345 s, filter-2", with the time counted from `timeline_begin`.
  std::string describe(Instant time, NodeId node) const;
  std::string describe(Instant time) const;

  /// Returns whether the router had stopped using `filter` when the packet was sent.
  bool is_out_of_use(NodeId filter, const Interval& sent) const;
  /// Accepted limit 1: returns whether a packet was sent to a dead, paused, slow or disconnected node before the router
  /// could react.
  bool is_sent_to_stopped_node(NodeId node, const Interval& sent) const;
  /// Returns whether the router's link was down, or BFD had no time to come up since.
  bool is_router_reconnecting(const Interval& sent) const;
  /// Returns whether every filter was stopped or rejoining, and not all of them by a drain.
  bool has_lost_all_filters(const Interval& interval) const;
  /// Returns the running nodes and the links, with each fault lasting until its nodes were ready again.
  Topology get_topology(const Interval& interval) const;
  /// Returns whether a fault hit the node, or one of its links with a tracker.
  bool has_node_fault(NodeId node, const Interval& interval) const;
  /// Returns whether the faults left no Topology::has_quorum(), or a tracker or a link between trackers was failing or
  /// recovering.
  bool may_lack_quorum(const Interval& interval) const;
  /// Returns the nodes that must hold, at `time`, what the cluster had committed at `committed`: those that were ready
  /// afterwards, and those that they could reach since, unless they have restarted.
  NodeSet find_holders(Instant committed, Instant time) const;
  bool has_ready_filter(const Interval& interval) const;
  const NodeSet& get_filters() const { return filters_; }
  bool has_pressure(const Interval& interval) const;
  /// Returns whether a node reported pressure and refused sessions while a limit that applies to the join could be
  /// reached.
  bool has_real_pressure(const Interval& interval, JoinLimits limits) const;
  bool is_establishment_disturbed(const Interval& interval, JoinLimits limits) const {
    return may_lack_quorum(interval) || has_real_pressure(interval, limits);
  }
  bool is_near_stall(const Interval& interval) const;
  /// Returns the stalls in order of time. Those that overlap, as when the whole machine freezes, count as one.
  std::vector<Interval> merge_stalls() const { return merge_intervals(stalls.get_intervals()); }
  /// Returns P5's bound on expiry, given the faults that began before `now`. It is kNever while one may hold expiry.
  Instant get_expiry_deadline(Instant last_packet, Duration idle_timeout, Instant now) const;
  /// Returns the highest rule version that `filter` had acknowledged or could have fetched at `time`, or 0.
  uint64_t get_acknowledged_rule_version(NodeId filter, Instant time) const;

  Instant origin;
  Instant timeline_begin;
  Duration detection_time;  ///< Of BFD.
  Duration convergence_time{};
  Instant timeouts_begin;         ///< Until then, the longer idle timeouts of an earlier rule set may apply.
  std::vector<NodeRecord> nodes;  ///< By NodeId; unused ids have no name.
  std::vector<FaultRecord> faults;
  std::vector<PushRecord> pushes;
  IntervalSet stalls;        ///< The lab's BFD thread, or a whole CPU of its machine, did not run.
  IntervalSet socket_drops;  ///< The lab's own sockets overflowed.

 private:
  /// Returns the time from a fault's injection until all of its nodes were ready again.
  Interval get_impact(const FaultRecord& record) const;
  bool has_tracker(const std::vector<NodeId>& ids) const;
  /// Returns whether the trackers of a restart return with what they have held since `committed`.
  bool restores_from_disk(const FaultRecord& restart, Instant committed) const;
  /// Returns the nodes that must hold at `time` what `holders` held at `begin`.
  NodeSet spread_holders(NodeSet holders, Instant committed, Instant begin, Instant time) const;

  NodeSet filters_;
  NodeSet trackers_;
  NodeSet voters_;
};

}  // namespace seawall::lab
