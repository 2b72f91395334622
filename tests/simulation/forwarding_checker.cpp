#include "tests/simulation/forwarding_checker.h"

namespace seawall::simulation {
namespace {

using replication::Health;

constexpr Duration kPropagationDelayMax = 250ms;
/// The scan and the reload of a simulated table end within this time.
constexpr Duration kRepairDelayMax = 3s;
/// The primary has noticed within this time that the filters in use have no links to two voters.
constexpr Duration kInsertPauseDelayMax = 400ms;

}  // namespace

void ForwardingChecker::on_step() {
  for (const Node& node : world_.nodes) {
    if (node.is_filter()) record_isolation(node);
    if (usage_.takes_traffic(node)) check_sessions(node);
  }
  check_inserts();
  if (world_.get_time() >= healthy_since_) check_health();
}

void ForwardingChecker::on_packet_routed(const Node& filter, size_t index) {
  if (!is_due(index)) return;
  if (filter.are_workers_stopped) {
    world_.report_finding(Finding::kSessionMissing, "the drain of filter {} loses a packet", filter.get_id());
  } else if (!filter.has_served() || !filter.are_workers_running()) {
    world_.report_finding(Finding::kLimitUndetectedFailure, "filter {} takes no packets", filter.get_id());
    ++lost_packet_counts_[Finding::kLimitUndetectedFailure];
  } else if (!filter.has_session(index)) {
    ++lost_packet_counts_[report_loss(filter, index)];
  }
}

bool ForwardingChecker::is_due(size_t index) const {
  return registry_.is_protected(index) &&
         world_.get_time() > registry_.get_record(index).establishment_time + kPropagationDelayMax;
}

void ForwardingChecker::on_event(const Node& node, const replication::Event& event) {
  if (event.kind != replication::EventKind::kHealthChanged || static_cast<Health>(event.value) != Health::kDown ||
      !usage_.takes_traffic(node)) {
    return;
  }
  world_.schedule_call(0ms, [this, &node] {
    const Duration start = world_.get_time() - kPropagationDelayMax;
    const auto seems_usable = [&](const Node& filter) {
      return filter.is_filter() && (filter.get_health() != Health::kDown || filter.get_silence_end() > start);
    };
    if (world_.fault_history.last_start_time > start || std::ranges::any_of(world_.nodes, seems_usable)) return;
    if (!node.is_alive() || node.get_status().is_draining) return;
    // It cannot know yet that a router has begun to use it.
    if (usage_.get_down_time(node) + 2ms >= world_.get_time()) return;
    world_.report_finding(Finding::kNeedlessWithdrawal, "the last filter, {}, withdraws", node.get_id());
  });
}

void ForwardingChecker::record_isolation(const Node& filter) {
  Isolation& isolation = isolations_.at(filter.get_id());
  if (!filter.is_loading()) isolation.load_start_time = world_.get_time();
  // Limit 2: the last filter returns with the sessions that it has, even while it loads a snapshot.
  if (filter.is_loading() && usage_.returns_as_last_filter(filter)) isolation.times.fill(world_.get_time());
  const auto has_no_ready_filter = [&](size_t router) {
    return router_.get_known_health(router, filter.get_id()) == Health::kDegraded &&
           std::ranges::none_of(world_.nodes, [&](const Node& node) {
             return usage_.get_state(node) == FilterUsage::State::kReady &&
                    world_.get_time() >= node.router_cut_until.at(router);
           });
  };
  if (!has_no_ready_filter(0) && !has_no_ready_filter(1)) return;
  SessionMask live;
  for (const Node& node : world_.nodes) live |= node.get_sample().live;
  for_each_index(live & ~filter.get_sample().visible, [&](size_t index) {
    // A session that has only just appeared on a reachable node is no case of isolation.
    const auto is_holder = [&, start = world_.get_time() - kPropagationDelayMax](const Node& node) {
      const bool is_reachable = world_.get_reachable_time(filter, node) <= start;
      return registry_.get_holding_time(node, index) < (is_reachable ? start : kForever);
    };
    if (std::ranges::none_of(world_.nodes, is_holder) || find_holder(filter, index) != nullptr) return;
    isolation.times.at(index) = world_.get_time();
  });
}

const Node* ForwardingChecker::find_holder(const Node& filter, size_t index) const {
  return usage_.find_reachable_holder(filter, kPropagationDelayMax,
                                      [&](const Node& node) { return registry_.get_holding_time(node, index); });
}

bool ForwardingChecker::is_loading_after_isolation(const Node& filter, size_t index) const {
  // A filter replaces another only at the routers with which it has a session.
  const auto get_forwarding_time = [&](const Node& node) {
    Duration time = std::max(registry_.get_holding_time(node, index), usage_.get_down_time(node));
    for (size_t router = 0; router < world_.scenario.router_count; ++router) {
      const bool uses_filter = router_.get_nodes_in_use(router, true)[filter.get_id()];
      if (uses_filter) time = std::max(time, usage_.get_down_time(node, router));
    }
    return usage_.takes_traffic(node) ? time : kForever;
  };
  const Isolation& isolation = isolations_.at(filter.get_id());
  return filter.is_loading() &&
         isolation.times.at(index) >
             std::max(isolation.load_start_time - kPropagationDelayMax, usage_.get_down_time(filter)) &&
         usage_.find_reachable_holder(filter, kPropagationDelayMax, get_forwarding_time) == nullptr;
}

Finding ForwardingChecker::report_loss(const Node& filter, size_t index) {
  const SessionRecord& record = registry_.get_record(index);
  const FilterUsage::State state = usage_.get_state(filter);
  const Node* holder = find_holder(filter, index);
  Finding finding = Finding::kSessionMissing;
  if (state == FilterUsage::State::kFailed) {
    finding = Finding::kLimitUndetectedFailure;
  } else if (state == FilterUsage::State::kDegraded && holder == nullptr) {
    finding = Finding::kLimitNoHolderReachable;
  } else if (state == FilterUsage::State::kDegraded && is_loading_after_isolation(filter, index)) {
    finding = Finding::kLimitStillLoading;
  } else if (const std::optional<Finding> limit = registry_.find_known_limit(index)) {
    finding = *limit;
  } else if (const std::optional<Finding> clock_stop = usage_.classify_clock_stop(filter)) {
    finding = *clock_stop;
  } else if (filter.get_damaged_sessions()[index] &&
             world_.get_time() < world_.fault_history.quiet_time + kRepairDelayMax) {
    finding = Finding::kExceptionDamagedMemory;
  }
  world_.report_finding(finding, "{} filter {} lacks session {}, established at {} ms; reachable holder: {}",
                        state == FilterUsage::State::kReady ? "ready" : "degraded", filter.get_id(), index,
                        to_milliseconds(record.establishment_time), holder != nullptr ? holder->get_id() : -1);
  if (finding == Finding::kLimitStateLost) registry_.abandon_session(index);
  return finding;
}

/// Every millisecond counts as a packet of every session, whichever filter the router's hash selects.
void ForwardingChecker::check_sessions(const Node& filter) {
  for_each_index(registry_.get_candidates() & ~filter.get_sample().visible, [&](size_t index) {
    if (!registry_.is_protected(index)) return registry_.abandon_session(index);
    if (is_due(index) && !filter.has_session(index)) report_loss(filter, index);
  });
}

void ForwardingChecker::check_inserts() {
  const Duration now = world_.get_time();
  const auto is_cut_off = [&](const Node& node) {
    const auto is_linked_voter = [&](const Node& other) {
      return other.is_voter() && !world_.network.is_cut(node.get_id(), other.get_id(), now);
    };
    return std::ranges::count_if(world_.nodes, is_linked_voter) < 2;
  };
  const NodeMask cut_off_filters = world_.select_nodes([&](const Node& filter) {
    return usage_.get_state(filter) == FilterUsage::State::kDegraded && is_cut_off(filter);
  });
  const Duration fault_time = world_.fault_history.last_start_time;  // Messages may have passed between faults.
  ready_time_ = std::max(cut_off_filters.none() ? now : ready_time_, fault_time);
  if (now % 20ms != 0ms) return;
  for (const Node& node : world_.nodes) {
    std::optional<uint64_t>& count = insert_counts_.at(node.get_id());
    const std::optional<uint64_t> previous = std::exchange(count, std::nullopt);
    if (now < ready_time_ + kInsertPauseDelayMax || !node.is_voter() || !node.is_alive()) continue;
    count = node.get_status().counters.inserts_sequenced;
    if (!previous || count <= previous) continue;
    world_.report_finding(node.has_recent_clock_stop() ? Finding::kExceptionStoppedClock : Finding::kUnreachableInsert,
                          "node {} inserts although a filter in use is cut off since {} ms", node.get_id(),
                          to_milliseconds(ready_time_));
  }
}

void ForwardingChecker::check_health() {
  const FaultHistory& faults = world_.fault_history;
  const bool has_new_fault = faults.last_start_time > healthy_since_;
  if (has_new_fault && !world_.scenario.establishment_delay_max) return;

  for (const Node& node : world_.nodes) {
    if (!node.is_filter() || !node.is_alive() || (has_new_fault && faults.targeted_nodes[node.get_id()])) continue;
    if (router_.get_signalled_health(0, node.get_id()) == Health::kReady) continue;
    world_.report_finding(Finding::kNeedlessWithdrawal, "filter {} is not ready{}", node.get_id(),
                          world_.format_cluster());
  }

  if (world_.scenario.has_pressure || world_.get_time() % 10ms != 0ms) return;
  // The bound is for the default BFD timing. The mirror sends to a dead tracker until it notices.
  const Duration extra_detection_time = world_.scenario.detection_time - Scenario().detection_time;
  const Duration delay_max =
      has_new_fault ? *world_.scenario.establishment_delay_max + extra_detection_time : kPropagationDelayMax;
  for_each_index(~registry_.get_candidates(), [&](size_t index) {
    const SessionRecord& record = registry_.get_record(index);
    // A tracker can submit a lapsed session that is still live elsewhere, which establishes nothing.
    if (record.highest_active_until || record.submission_time.value_or(0ms) < healthy_since_) return;
    if (world_.get_time() <= record.submission_time.value_or(kForever) + delay_max) return;
    // No node can establish a flow that only a tracker which has since failed has seen.
    const bool is_unknown = has_new_fault && record.last_submission_time <= faults.last_start_time &&
                            (record.submitters & ~faults.targeted_nodes).none() &&
                            world_.scenario.pattern == "primary-failure";
    world_.report_finding(is_unknown ? Finding::kLimitSoleMirrorCopy : Finding::kEstablishmentSlow,
                          "session {} is not established {} ms after its submission", index,
                          to_milliseconds(delay_max));
  });
}

}  // namespace seawall::simulation
