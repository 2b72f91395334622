#include "lab/checker/evaluation.h"

#include <fmt/core.h>
#include <cmath>
#include <optional>

namespace seawall::lab {
namespace {

using PushRecord = History::PushRecord;

/// A probe that is dropped later than this after the bound on expiry does not show that the bound held.
constexpr Duration kExpiryProbeLagMax = std::chrono::milliseconds(100);

void add_violation(Promise promise, const PacketRecord& record, const History& history, Findings& findings,
                   std::string_view text) {
  findings.add_violation(promise,
                         [&] { return fmt::format("{}: {}", history.describe(record.sent, record.filter), text); });
}

/// Returns kDropped unless something other than the cluster's own state explains that `record` did not arrive.
Loss classify_loss(const PacketRecord& record, const History& history) {
  const Interval sent = record.get_send_interval();
  if (record.filter == kNoRoute) return history.is_router_reconnecting(sent) ? Loss::kFailover : Loss::kDropped;
  if (history.is_sent_to_stopped_node(record.filter, sent)) return Loss::kFailover;
  if (history.is_out_of_use(record.filter, sent)) return Loss::kMisrouted;
  return history.socket_drops.overlaps({sent.begin, sent.end + kLossTimeout}) ? Loss::kUnattributed : Loss::kDropped;
}

/// Returns whether the filter was loading a snapshot that it began before any filter was due to have the session, and
/// no other filter in use had finished one since.
bool is_first_to_load(const PacketRecord& record, const History& history) {
  const Interval sent = record.get_send_interval();
  const Interval* load = history.nodes[record.filter].loading.find_latest(sent.end);
  if (load == nullptr || !load->overlaps(sent)) return false;
  const auto has_loaded = [&](const History::NodeRecord& node) {
    const Interval* other = node.is_filter && node.used.contains(sent) ? node.loading.find_latest(sent.end) : nullptr;
    return other != nullptr && other->end > load->begin && other->end + kPropagationBound < sent.begin;
  };
  const Instant established = history.to_instant(record.reference);
  const NodeSet earlier_holders =
      history.find_holders(established, std::max(established, load->begin - kPropagationBound));
  return (earlier_holders & history.get_filters()).none() && std::ranges::none_of(history.nodes, has_loaded);
}

/// Returns the limit that the history proves for a session's packet that the cluster dropped.
std::optional<AcceptedLimit> find_accepted_limit(const PacketRecord& record, const History& history) {
  const Interval sent = record.get_send_interval();
  const Interval decided{sent.begin - history.convergence_time, sent.end};
  if (record.filter == kNoRoute) {
    return history.has_lost_all_filters(decided) ? std::optional(AcceptedLimit::kNoHolder) : std::nullopt;
  }
  const bool is_stopped = std::ranges::any_of(history.faults, [&](const History::FaultRecord& entry) {
    const FaultKind kind = entry.fault.kind;
    return (kind == FaultKind::kKill || kind == FaultKind::kDrain) && entry.fault.hits_node(record.filter) &&
           entry.interval.overlaps(sent);
  });
  if (is_stopped || history.nodes[record.filter].ready.contains(sent)) return std::nullopt;
  const Instant established = history.to_instant(record.reference);
  if (!history.has_node_fault(record.filter, {established, sent.end}) &&
      !history.may_lack_quorum({established, sent.end})) {
    return std::nullopt;
  }
  const NodeSet holders = history.find_holders(established, sent.begin);
  if (holders[record.filter]) {
    if (history.has_ready_filter(decided.widen(kRouteChangeMargin)) || !is_first_to_load(record, history))
      return std::nullopt;
    return AcceptedLimit::kLoadingSnapshot;
  }
  if (history.nodes[record.filter].ready.overlaps(decided)) return AcceptedLimit::kFailedFilter;
  if (history.has_ready_filter({decided.begin - kRouteChangeMargin, decided.end})) return std::nullopt;
  return holders.any() ? AcceptedLimit::kUnreachableHolder : AcceptedLimit::kNoHolder;
}

void count_excused_loss(AcceptedLimit limit, const PacketRecord& record, Findings& findings) {
  ExcusedLosses& losses = findings.excused_losses[static_cast<size_t>(limit)];
  ++(record.purpose == Purpose::kData ? losses.packet_count : losses.probe_count);
}

/// Marks a violation that is a loss, if overload can be its cause. It stays a violation.
void note_overflow(Promise promise, const PacketRecord& record, const History& history, Findings& findings) {
  if (record.filter != kNoRoute && history.nodes[record.filter].overflows.overlaps(record.get_send_interval())) {
    ++findings[promise].overflow_loss_count;
  }
}

Loss evaluate_session_packet(Promise promise, const PacketRecord& record, const History& history, Findings& findings) {
  if (record.arrival_count > 0) {
    ++findings[promise].sample_count;
    return Loss::kNone;
  }
  const Interval sent = record.get_send_interval();
  if (sent.end >= history.to_instant(record.detail)) return Loss::kNone;
  if (const Loss loss = classify_loss(record, history); loss != Loss::kDropped) {
    if (loss == Loss::kFailover) count_excused_loss(AcceptedLimit::kFailedFilter, record, findings);
    if (loss == Loss::kMisrouted && record.purpose != Purpose::kData) ++findings.inconclusive_probe_count;
    return loss;
  }
  if (const std::optional<AcceptedLimit> limit = find_accepted_limit(record, history)) {
    count_excused_loss(*limit, record, findings);
    return limit == AcceptedLimit::kFailedFilter ? Loss::kFailover : Loss::kDropped;
  }
  if (promise == Promise::kP1 && history.has_pressure(sent)) promise = Promise::kP4;
  ++findings[promise].sample_count;
  // A stall can delay the router, or leave it without a ready filter. It does not explain a loss at a ready filter.
  const Instant established = history.to_instant(record.reference);
  const bool is_undecided = record.filter == kNoRoute || history.has_node_fault(record.filter, sent)
                                ? history.is_near_stall(sent)
                                : !history.nodes[record.filter].ready.overlaps(
                                      {std::min(established + kPropagationBound, sent.end), sent.end}) &&
                                      history.is_near_stall({established, sent.end});
  if (!is_undecided) note_overflow(promise, record, history, findings);
  findings.add_timing_violation(promise, is_undecided, [&] {
    using Seconds = std::chrono::duration<double>;
    return fmt::format(
        "{}: dropped a {} of a session established {:.3f} s earlier, {:.3f} s before its idle timeout",
        history.describe(record.sent, record.filter), record.purpose == Purpose::kData ? "player's packet" : "probe",
        Seconds(record.sent - established).count(), Seconds(history.to_instant(record.detail) - record.sent).count());
  });
  return Loss::kDropped;
}

/// Such a filter has the whole of kPropagationBound from the establishment, which the session probes check.
bool is_behind_faulty_link(NodeId filter, const Interval& interval, const History& history) {
  return history.get_topology(interval).get_running_nodes()[filter] && history.has_node_fault(filter, interval);
}

void evaluate_deadline_probe(const PacketRecord& record, const History& history, Findings& findings) {
  if (record.arrival_count == 0) {
    const Interval join{history.to_instant(record.reference), record.sent};
    if (classify_loss(record, history) != Loss::kDropped) return;
    LateSessions& late = findings.late_sessions;
    if (history.is_establishment_disturbed(join, record.get_join_limits()) ||
        is_behind_faulty_link(record.filter, join, history)) {
      ++late.excused_count;
      return;
    }
    ++late.count;
    late.longest_wait = std::max(late.longest_wait, join.end - join.begin);
    findings.add_timing_violation(Promise::kP1, history.is_near_stall(join), [&] {
      return history.describe(record.sent, record.filter) + ": did not forward a session 250 ms after its handshake";
    });
  }
  ++findings[Promise::kP1].sample_count;
}

void evaluate_forbidden_probe(Promise promise, const PacketRecord& record, const History& history, Findings& findings,
                              std::string_view text) {
  if (record.arrival_count > 0) {
    add_violation(promise, record, history, findings, text);
  } else if (classify_loss(record, history) != Loss::kDropped) {
    return;  // No live filter saw the probe, so it shows nothing.
  }
  ++findings[promise].sample_count;
}

void evaluate_expired_probe(const PacketRecord& record, const History& history, Findings& findings) {
  const Instant deadline = history.get_expiry_deadline(history.to_instant(record.reference),
                                                       std::chrono::milliseconds(record.detail), record.sent);
  if (record.sent < deadline) return;
  if (record.arrival_count == 0 &&
      (record.sent > deadline + kExpiryProbeLagMax || classify_loss(record, history) != Loss::kDropped)) {
    return;
  }
  ++findings.expiry_sample_count;
  evaluate_forbidden_probe(Promise::kP5, record, history, findings,
                           "forwarded a session that was idle for twice its timeout plus 2 s");
}

/// Returns whether a rule set with `marker` and at least `version_min` can have been running at `time`.
bool can_run_marker(const History& history, uint32_t marker, uint64_t version_min, Instant time) {
  return std::ranges::any_of(history.pushes, [&](const PushRecord& push) {
    return (push.marker == marker || marker == kCommonMarker) && push.version >= version_min &&
           push.outcome != PushOutcome::kRefused && push.interval.begin <= time;
  });
}

void evaluate_rule_probe(const PacketRecord& record, const History& history, Findings& findings) {
  const uint64_t acknowledged = history.get_acknowledged_rule_version(record.filter, record.sent);
  const Instant latest = record.arrival_count > 0 ? history.to_instant(record.reference) : record.sent + kLossTimeout;
  const bool may_pass = can_run_marker(history, record.detail, acknowledged, latest);
  const auto add_rule_violation = [&](std::string_view verdict) {
    add_violation(
        Promise::kP3, record, history, findings,
        fmt::format("{} rule marker {} after acknowledging version {}", verdict, record.detail, acknowledged));
  };
  if (record.arrival_count > 0) {
    if (!may_pass) add_rule_violation("passed the old or refused");
  } else {
    if (classify_loss(record, history) != Loss::kDropped) return;
    // An overloaded filter may drop any packet without a session, so the probe shows nothing about its rules. The
    // filter's own report does not prove the overload.
    if (record.has_backlog && history.nodes[record.filter].shedding.overlaps(record.get_send_interval())) {
      findings.inconclusive_probe_count += may_pass ? 1 : 0;
      return;
    }
    const bool may_drop = std::ranges::any_of(history.pushes, [&](const PushRecord& push) {
      return push.marker != record.detail && record.detail != kCommonMarker &&
             can_run_marker(history, push.marker, acknowledged, latest);
    });
    const bool has_rules = std::ranges::any_of(history.pushes, [&](const PushRecord& push) {
      return push.outcome == PushOutcome::kAccepted && push.interval.end <= record.sent;
    });
    if (may_pass && !may_drop && has_rules && history.nodes[record.filter].used.contains(record.get_send_interval())) {
      add_rule_violation(record.detail == kCommonMarker ? "dropped every rule set's" : "dropped the current");
      note_overflow(Promise::kP3, record, history, findings);
    }
  }
  ++findings[Promise::kP3].sample_count;
}

}  // namespace

Loss evaluate_packet(const PacketRecord& record, const History& history, Findings& findings) {
  if (record.arrival_count > 1) add_violation(Promise::kP1, record, history, findings, "duplicated a packet");
  if (record.is_changed) add_violation(Promise::kP1, record, history, findings, "changed an IP packet");
  switch (record.purpose) {
    case Purpose::kHandshake:
    case Purpose::kEarlyData:
    case Purpose::kDiscoveryProbe:
    case Purpose::kPropagationProbe:
      break;
    case Purpose::kData:
    case Purpose::kSessionProbe:
      return evaluate_session_packet(Promise::kP1, record, history, findings);
    case Purpose::kRejoinProbe:
      return evaluate_session_packet(Promise::kP2, record, history, findings);
    case Purpose::kIdleProbe:
      return evaluate_session_packet(Promise::kP5, record, history, findings);
    case Purpose::kDeadlineProbe:
      evaluate_deadline_probe(record, history, findings);
      break;
    case Purpose::kExpiredProbe:
      evaluate_expired_probe(record, history, findings);
      break;
    case Purpose::kControlProbe:
      evaluate_forbidden_probe(Promise::kP6, record, history, findings, "forwarded a denied packet of an unknown flow");
      break;
    case Purpose::kHalfOpenProbe:
      evaluate_forbidden_probe(Promise::kP7, record, history, findings, "has a session for a half-open flow");
      break;
    case Purpose::kBlockProbe:
      if (!history.nodes[record.filter].used.contains(record.get_send_interval())) break;
      evaluate_forbidden_probe(Promise::kP6, record, history, findings, "forwarded a packet that a block rule matches");
      break;
    case Purpose::kMixedRulesProbe:
      evaluate_forbidden_probe(Promise::kP3, record, history, findings, "runs a mixture of two rule sets");
      break;
    case Purpose::kRuleProbe:
      evaluate_rule_probe(record, history, findings);
      break;
  }
  return Loss::kNone;
}

void evaluate_join(const JoinRecord& join, const History& history, Findings& findings) {
  if (!join.is_established) {
    if (join.is_obstructed || history.is_establishment_disturbed(join.interval, join.limits) ||
        (history.socket_drops.overlaps(join.interval) && !history.is_near_stall(join.interval))) {
      return;
    }
    findings.add_timing_violation(Promise::kP4, history.is_near_stall(join.interval), [&] {
      return fmt::format("{}: a join to a server that was not flooded failed without a fault, and {}",
                         history.describe(join.interval.begin),
                         history.has_pressure(join.interval)
                             ? "the reported pressure was at no limit that applies to it"
                             : "no node reported pressure");
    });
  }
  ++findings[Promise::kP4].sample_count;
}

void evaluate_flooded_joins(std::string_view class_name, const FloodedJoins& joins, Findings& findings) {
  // A cluster that just meets the bound fails once in about a million runs.
  constexpr double kDeviationCountMax = 5;
  findings[Promise::kP4].sample_count += joins.count - joins.connected_count;  // evaluate_join() counted the others.
  const double count_min = joins.chance_sum - kDeviationCountMax * std::sqrt(joins.variance_sum) - 1;
  if (static_cast<double>(joins.connected_count) >= count_min) return;
  findings.add_violation(Promise::kP4, [&] {
    return fmt::format("class {}: {} of {} clients connected to flooded services; their retries entitle {:.0f}",
                       class_name, joins.connected_count, joins.count, joins.chance_sum);
  });
}

uint64_t evaluate_withdrawals(const Interval& run, const History& history, Findings& findings) {
  uint64_t count = 0;
  for (size_t index = 0; index < history.nodes.size(); ++index) {
    const auto node = static_cast<NodeId>(index);
    if (!history.nodes[node].is_filter) continue;
    for (const Interval& ready : history.nodes[node].ready.get_intervals()) {
      const Interval withdrawal{ready.end, ready.end};
      if (!run.contains(withdrawal) || history.has_node_fault(node, withdrawal)) continue;
      ++count;
      if (history.may_lack_quorum(withdrawal)) continue;
      findings.add_timing_violation(Promise::kP1, history.is_near_stall(withdrawal), [&] {
        return fmt::format("{}: left the ready state without a fault", history.describe(ready.end, node));
      });
    }
  }
  return count;
}

}  // namespace seawall::lab
