#include "lab/checker/history.h"

#include <fmt/core.h>
#include <optional>
#include <ranges>
#include <utility>

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;

/// Packets sent this long before a fault may still be in the node's socket.
constexpr Duration kQueueingMargin = 100ms;
/// The same, for a node whose queue is overflowing anyway, or that keeps running.
constexpr Duration kOverloadedQueueingMargin = 20ms;
/// A tracker has synced a session to its disk after this time.
constexpr Duration kDiskSyncTime = 1500ms;
/// After a node is ready again, its peers may need this long to resend what it missed.
constexpr Duration kRecoveryMargin = 1s;
/// Status is polled, so pressure begins earlier and may end later than the samples show.
constexpr Duration kPressureMargin = 1s;
/// The time after which the primary declares a silent member lost.
constexpr Duration kDetectionTime = 3s;
/// A filter that can reach a newer rule set has fetched and compiled it, or has withdrawn, after this time.
constexpr Duration kRuleLoadTime = 1s;
/// A filter that reaches a holder over a slow link has caught up or withdrawn after two round trips and this time.
constexpr Duration kSlowLinkMargin = 1s;

/// The lab's BFD thread can be this late without a recorded stall.
constexpr Duration kDetectionMargin = 40ms;
/// A new primary and new owners of flows take over within this time of a tracker's failure.
constexpr Duration kFailoverTime = 500ms;
/// A node that cannot keep up may lose packets for this long before it withdraws.
constexpr Duration kSlowNodeLossMax = 100ms;
/// The kernel's timeout of an interruption is rounded up to its tick.
constexpr Duration kTimerMargin = 10ms;

Duration compute_crossing_time(const Fault& slow_link) { return kSlowLinkMargin + 4 * slow_link.latency; }

}  // namespace

History::History(const ClusterConfig& cluster, Instant origin_time)
    : origin(origin_time),
      timeline_begin(origin_time),
      detection_time(cluster.bfd_interval * cluster.bfd_multiplier),
      nodes(kNodeCountMax) {
  for (const NodeConfig& node : cluster.nodes) {
    nodes[node.id].name = node.name;
    nodes[node.id].is_filter = node.role == Role::kFilter;
    (node.role == Role::kFilter ? filters_ : trackers_).set(node.id);
    voters_[node.id] = node.is_voter;
  }
}

std::string History::describe(Instant time) const {
  const bool is_ramp = timeline_begin == origin || time < timeline_begin;
  const std::chrono::duration<double> elapsed = time - (is_ramp ? origin : timeline_begin);
  return fmt::format("{:.3f} s{}", elapsed.count(), is_ramp ? " of setup" : "");
}

std::string History::describe(Instant time, NodeId node) const {
  return fmt::format("{}, {}", describe(time), node < nodes.size() ? nodes[node].name : "no route");
}

bool History::is_out_of_use(NodeId filter, const Interval& sent) const {
  const Interval* use = nodes[filter].used.find_latest(sent.end);
  return use == nullptr || sent.end > use->end + kRouteChangeMargin;
}

bool History::is_sent_to_stopped_node(NodeId node, const Interval& sent) const {
  const Interval* use = nodes[node].used.find_latest(sent.begin);
  return std::ranges::any_of(faults, [&](const FaultRecord& record) {
    if (!record.fault.hits_node(node)) return false;
    if (record.fault.kind == FaultKind::kRouterLink) {
      return Interval{record.interval.begin - kOverloadedQueueingMargin, record.interval.end + kTimerMargin}.overlaps(
          sent);
    }
    Interval stop = record.interval.widen(kQueueingMargin);
    if (record.fault.kind == FaultKind::kSlowNode) {
      return stop.overlaps(sent) && use != nullptr && use->end <= sent.end + kSlowNodeLossMax + convergence_time;
    }
    if (!record.fault.stops_packets()) return false;
    const Duration reaction_time = detection_time + kDetectionMargin + convergence_time;
    if (record.fault.kind == FaultKind::kUnknown) {
      // Only the router's reaction shows when a filter stopped, if it comes before the packet is evaluated.
      const bool is_decided = filters_[node] && use != nullptr && reaction_time + kQueueingMargin < kLossTimeout;
      return stop.overlaps(sent) && (!is_decided || use->end <= sent.end + kQueueingMargin + reaction_time);
    }
    if (nodes[node].overflows.overlaps(sent)) stop.begin = record.interval.begin - kOverloadedQueueingMargin;
    const Instant reaction = record.interval.begin + record.injection_time + reaction_time;
    // The router's use of the next process is not excused. Only a BFD session that comes up shows that process: the
    // router can also fall back to the `usable` session of the dead one, before that times out.
    const auto has_come_up = [&](const IntervalSet& session) {
      const Interval* up = session.find_latest(sent.begin - convergence_time);
      return up != nullptr && up->begin > record.interval.end;
    };
    if (record.fault.kind == FaultKind::kKill && (has_come_up(nodes[node].ready) || has_come_up(nodes[node].usable)))
      return false;
    stop.end = record.fault.kind == FaultKind::kKill ? reaction : std::min(stop.end, reaction);
    return stop.overlaps(sent);
  });
}

bool History::is_router_reconnecting(const Interval& sent) const {
  return std::ranges::any_of(faults, [&](const FaultRecord& record) {
    const Instant end = record.interval.end + detection_time + kDetectionMargin + convergence_time;
    return record.fault.kind == FaultKind::kRouterLink && sent.overlaps({record.interval.begin, end});
  });
}

Interval History::get_impact(const FaultRecord& record) const {
  // A short fault ends before BFD shows it.
  const Instant visible =
      std::max(record.interval.end, record.interval.begin + record.injection_time + detection_time + kPropagationBound);
  Instant end = record.interval.end;
  for (const std::vector<NodeId>* ids : {&record.fault.nodes, &record.fault.peers}) {
    for (const NodeId node : *ids) end = std::max(end, nodes[node].ready.find_next_begin(visible));
  }
  return {record.interval.begin - kQueueingMargin, end + kRecoveryMargin};
}

Topology History::get_topology(const Interval& interval) const {
  Topology topology(filters_ | trackers_);
  for (const FaultRecord& record : faults) {
    if (get_impact(record).overlaps(interval)) topology.add_fault(record.fault);
  }
  return topology;
}

bool History::has_lost_all_filters(const Interval& interval) const {
  return (get_topology(interval).get_running_nodes() & filters_).none() &&
         std::ranges::any_of(faults, [&](const FaultRecord& record) {
           return record.fault.stops_packets() && get_impact(record).overlaps(interval) &&
                  std::ranges::any_of(record.fault.nodes, [&](NodeId node) { return filters_[node]; });
         });
}

bool History::restores_from_disk(const FaultRecord& restart, Instant committed) const {
  const Interval held{committed, restart.interval.begin};
  return restart.fault.keeps_disk &&
         (restart.fault.kind == FaultKind::kDrain || held.end - held.begin >= kDiskSyncTime) &&
         std::ranges::none_of(faults, [&](const FaultRecord& record) {
           return record.fault.kind == FaultKind::kDisk && record.interval.overlaps(held);
         });
}

bool History::has_node_fault(NodeId node, const Interval& interval) const {
  const Topology topology = get_topology(interval);
  return !topology.get_running_nodes()[node] ||
         (topology.get_running_nodes() & trackers_ & ~topology.get_neighbours(node)).any();
}

bool History::has_tracker(const std::vector<NodeId>& ids) const {
  return std::ranges::any_of(ids, [&](NodeId node) { return trackers_[node]; });
}

bool History::may_lack_quorum(const Interval& interval) const {
  Topology topology(filters_ | trackers_);
  bool has_fault = false;
  for (const auto& record : faults) {
    const Interval impact = get_impact(record);
    const Fault& fault = record.fault;
    if (!impact.overlaps(interval) || fault.kind == FaultKind::kDisk) continue;
    const bool is_settled =
        (fault.kind == FaultKind::kKill || fault.kind == FaultKind::kPause || fault.is_link_fault()) &&
        Interval{record.interval.begin + record.injection_time + kFailoverTime + detection_time + convergence_time,
                 record.interval.end}
            .contains(interval);
    if (!is_settled && has_tracker(fault.nodes) && (!fault.is_link_fault() || has_tracker(fault.peers))) return true;
    topology.add_fault(fault);
    // Filters that stop in order delay no session, however quickly one follows another.
    has_fault = has_fault || fault.kind != FaultKind::kDrain;
  }
  return has_fault && !topology.has_quorum(voters_, filters_);
}

bool History::has_ready_filter(const Interval& interval) const {
  return std::ranges::any_of(nodes,
                             [&](const NodeRecord& node) { return node.is_filter && node.ready.contains(interval); });
}

NodeSet History::find_holders(Instant committed, Instant time) const {
  // BFD shows a node as ready for up to kPropagationBound longer than it is current. The search starts at the last
  // moment at which a filter was surely current.
  Instant begin = committed;
  for (const NodeRecord& node : nodes) {
    const Interval* ready = node.is_filter ? node.ready.find_latest(time - kPropagationBound) : nullptr;
    if (ready == nullptr || ready->end - ready->begin < kPropagationBound) continue;
    begin = std::max(begin, std::min(ready->end, time) - kPropagationBound);
  }
  const auto spread_from_ready_nodes = [&](Instant start) {
    NodeSet holders;
    for (size_t node = 0; node < nodes.size(); ++node)
      holders[node] = nodes[node].ready.contains({start, start + kPropagationBound});
    return holders.any() ? std::optional(spread_holders(holders, committed, start, time)) : std::nullopt;
  };
  if (std::optional<NodeSet> holders = spread_from_ready_nodes(begin)) {
    // The data may have crossed a slow link before that moment.
    for (const FaultRecord& record : faults) {
      if (record.fault.kind != FaultKind::kSlowLink || !record.interval.contains({begin, begin})) continue;
      const Instant start = std::max(committed, begin - compute_crossing_time(record.fault));
      *holders |= spread_from_ready_nodes(start).value_or(NodeSet());
    }
    return *holders;
  }

  // No node stayed ready, but one of the filters in use has shown that it holds the data.
  std::optional<NodeSet> common_holders;
  for (size_t node = 0; node < nodes.size(); ++node) {
    if (!filters_[node] || !nodes[node].used.overlaps({begin - kQueueingMargin, begin})) continue;
    common_holders = common_holders.value_or(~NodeSet()) & spread_holders(NodeSet().set(node), committed, begin, time);
  }
  return common_holders.value_or(NodeSet());
}

NodeSet History::spread_holders(NodeSet holders, Instant committed, Instant begin, Instant time) const {
  NodeSet disk_holders = holders & voters_;
  NodeSet restarted_nodes;
  std::vector<Instant> changes{time};
  for (const FaultRecord& record : faults) {
    for (const Instant change : {record.interval.begin, record.interval.end}) {
      if (change > begin && change < time) changes.push_back(change);
    }
  }
  std::ranges::sort(changes);
  for (const Instant end : changes) {
    const Interval period{std::exchange(begin, end), end};
    // A node that is still loading its table passes nothing on.
    NodeSet loaded_nodes = filters_ | trackers_;
    for (const FaultRecord& record : faults) {
      const bool restarts = record.fault.kind == FaultKind::kKill || record.fault.kind == FaultKind::kDrain;
      if (!restarts || record.interval.begin > period.begin) continue;
      for (const NodeId node : record.fault.nodes) {
        const Interval* use = nodes[node].used.find_latest(period.end);
        if (use == nullptr || use->begin < record.interval.end) loaded_nodes.reset(node);
        if (disk_holders[node] && record.interval.end > committed && !restores_from_disk(record, committed))
          disk_holders.reset(node);
      }
    }
    Topology topology(loaded_nodes);
    for (const FaultRecord& record : faults) {
      const bool is_crossed =
          record.fault.kind == FaultKind::kSlowLink && period.end - period.begin >= compute_crossing_time(record.fault);
      if (record.interval.contains(period) && !is_crossed) topology.add_fault(record.fault);
    }
    holders &= loaded_nodes | disk_holders;
    // A restarted node must have caught up before it is used, however short the period is.
    const NodeSet due_nodes = period.end - period.begin >= kPropagationBound ? loaded_nodes : restarted_nodes;
    holders |= topology.find_reachable_nodes(holders) & due_nodes;
    restarted_nodes = ~loaded_nodes;
  }
  return holders;
}

bool History::has_pressure(const Interval& interval) const {
  return std::ranges::any_of(
      nodes, [&](const NodeRecord& node) { return node.pressure.overlaps(interval.widen(kPressureMargin)); });
}

bool History::has_real_pressure(const Interval& interval, JoinLimits limits) const {
  const Interval polled = interval.widen(kPressureMargin);
  return std::ranges::any_of(nodes, [&](const NodeRecord& node) {
    return node.pressure.overlaps(polled) && node.refusals.overlaps(polled) &&
           (limits.may_exceed_quota || node.table_limit.overlaps(polled) ||
            (limits.is_weak && node.weak_limit.overlaps(polled)));
  });
}

bool History::is_near_stall(const Interval& interval) const { return stalls.overlaps(interval.widen(kRecoveryMargin)); }

Instant History::get_expiry_deadline(Instant last_packet, Duration idle_timeout, Instant now) const {
  Instant base = std::max(last_packet, timeouts_begin);
  for (const FaultRecord& record : faults) {
    const FaultKind kind = record.fault.kind;
    if (record.interval.begin > now || kind == FaultKind::kDrain || kind == FaultKind::kDisk) continue;
    const bool has_ended = record.interval.end <= now;
    // A node with a faulty link can be lost again and again, and each time restarts the hold.
    const bool may_recur = record.fault.is_link_fault() || kind == FaultKind::kUnknown || kind == FaultKind::kSlowNode;
    if (!has_ended && (may_recur || may_lack_quorum({now, now}))) return kNever;
    base = std::max(base, record.interval.begin + kDetectionTime);
    if (has_ended) base = std::max(base, get_impact(record).end - kRecoveryMargin);
  }
  return base >= kNever ? kNever : base + 2 * idle_timeout + 2s;
}

uint64_t History::get_acknowledged_rule_version(NodeId filter, Instant time) const {
  uint64_t version = 0;
  for (const Acknowledgement& acknowledgement : nodes[filter].acknowledgements) {
    if (acknowledgement.time + kQueueingMargin <= time) version = acknowledgement.version;
  }
  for (const PushRecord& push : pushes | std::views::reverse) {
    if (push.outcome != PushOutcome::kAccepted || push.version <= version || push.interval.end > time) continue;
    // A push waits only for ready filters, and the router's view of readiness lags by up to kPropagationBound.
    const Instant ready_since = time >= push.interval.end + kPropagationBound ? time : push.interval.begin;
    const Instant fetch_deadline = time - kRuleLoadTime;
    if (nodes[filter].ready.contains({ready_since, time + kPropagationBound}) ||
        (fetch_deadline > push.interval.end && nodes[filter].used.contains({time, time + kPropagationBound}) &&
         find_holders(push.interval.end, fetch_deadline)[filter])) {
      version = push.version;
    }
  }
  return version;
}

}  // namespace seawall::lab
