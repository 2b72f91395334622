#include "tests/simulation/fault_injector.h"

#include <algorithm>

namespace seawall::simulation {
namespace {

constexpr Duration kPostponementDelay = 100ms;
constexpr int kPostponementCountMax = 150;

bool is_link_fault(FaultKind kind) { return kind >= FaultKind::kPartition && kind <= FaultKind::kRandomLinks; }

/// Returns the longest delay between a trigger and its fault.
Duration get_trigger_delay_max(Trigger trigger) {
  if (trigger == Trigger::kSoleWitness) return 0ms;
  return trigger == Trigger::kRuleActivation ? 300ms : 12ms;
}

}  // namespace

void FaultInjector::start_faults() {
  window_end_ = world_.get_time() + world_.scenario.get_fault_window();
  last_fault_end_ = world_.get_time() + 2s;
  for (const Fault& fault : world_.scenario.faults) {
    ++pending_count_;
    world_.schedule_call(fault.start + 1ms, [this, &fault] {
      --pending_count_;
      if (fault.trigger == Trigger::kNone) return apply_fault(fault, 0);
      armed_faults_.push_back(fault);
      for (const Node& node : world_.nodes) {
        if (node.is_alive()) fences_.at(node.get_id()) = node.get_status().fence;
      }
    });
  }
}

bool FaultInjector::is_finished() const {
  return window_end_ != kForever && pending_count_ == 0 && armed_faults_.empty() &&
         world_.get_time() >= last_fault_end_;
}

std::vector<Fault> FaultInjector::list_ineffective_faults() const {
  std::vector<Fault> faults = world_.scenario.faults;
  std::erase_if(faults,
                [this](const Fault& fault) { return effects_.contains(fault.seed) && effects_.at(fault.seed); });
  return faults;
}

void FaultInjector::on_step() {
  if (armed_faults_.empty() || world_.get_time() % 4ms != 0ms) return;
  if (world_.get_time() > window_end_) {
    for (Fault fault : std::exchange(armed_faults_, {})) {
      if (fault.target != Target::kNone) fault.target = Target::kPrimary;
      if (world_.scenario.postpones_faults) schedule_fault(fault, 0ms);
    }
  }
  if (std::ranges::count(armed_faults_, Trigger::kFence, &Fault::trigger) == 0) return;
  for (const Node& node : world_.nodes) {
    if (!node.is_voter() || !node.is_alive()) continue;
    if (node.get_status().fence > std::ranges::max(fences_)) return fire_trigger(Trigger::kFence, node.get_id());
  }
}

void FaultInjector::on_event(const Node& node, const replication::Event& event) {
  if (event.kind == replication::EventKind::kDiverged && world_.fault_history.has_corruption) {
    world_.fault_history.record_detection(world_.get_time());
    // A starting voter discards an image that it wrote from its corrupted table.
    if (!node.has_served() && world_.fault_history.corrupted_nodes[node.get_id()]) {
      world_.fault_history.lost_disk_nodes[node.get_id()] = true;
    }
  }
  // A dead node is detected when it is declared lost, or when a recovery view stops waiting for it.
  const NodeMask dead_nodes = world_.scenario.get_nodes() & ~world_.select_nodes(&Node::is_alive);
  if ((event.kind == replication::EventKind::kMemberLost && dead_nodes[event.node]) ||
      (event.kind == replication::EventKind::kViewStarted && event.value == 1 && dead_nodes.any())) {
    world_.fault_history.record_detection(world_.get_time());
  }
  if (event.kind == replication::EventKind::kViewStarted) fire_trigger(Trigger::kViewStart, event.node);
  if (event.kind == replication::EventKind::kSnapshotStarted) {
    fire_trigger(Trigger::kSnapshotStart, node.get_id(), event.node);
  }
}

void FaultInjector::on_rules_acknowledged(const Node& node, uint64_t /*version*/) {
  if (node.is_filter()) fire_trigger(Trigger::kRuleActivation, node.get_id());
}

void FaultInjector::on_packet_seen(const Node& node, size_t index) {
  if (armed_faults_.empty() || !node.get_sample().live[index]) return;
  // The packet comes long after the entry's active_until, so only this node's dirty bit keeps the session alive.
  const SessionValue& value = node.get_sample().values[index];
  const Duration idle_time = (node.get_sample().tick - value.active_until) * kTickDuration;
  if (idle_time >= world_.scenario.timeouts.at(value.timeout_class) / 4)
    fire_trigger(Trigger::kSoleWitness, node.get_id());
}

void FaultInjector::fire_trigger(Trigger trigger, NodeId node, NodeId donor) {
  std::erase_if(armed_faults_, [&](Fault fault) {
    if (fault.trigger != trigger) return false;
    if (fault.target == Target::kTriggerNode) fault.nodes[node] = true;
    if (fault.target == Target::kDonor) fault.nodes[donor] = true;
    schedule_fault(fault, Random(~fault.seed).draw_between(0ms, get_trigger_delay_max(trigger)));
    return true;
  });
}

void FaultInjector::schedule_fault(const Fault& fault, Duration delay, int postponement_count) {
  ++pending_count_;
  world_.schedule_call(delay, [this, fault, postponement_count] {
    --pending_count_;
    apply_fault(fault, postponement_count);
  });
}

bool FaultInjector::is_applicable(const Fault& fault) const {
  if (fault.kind == FaultKind::kRandomLinks || fault.kind >= FaultKind::kAddNode) return true;
  const bool is_drain = fault.kind == FaultKind::kRollingRestart || fault.kind == FaultKind::kCancelledDrain;
  const NodeMask running = world_.select_nodes(
      [&](const Node& node) { return is_drain ? node.get_health() == replication::Health::kReady : node.is_alive(); });
  if (is_link_fault(fault.kind) && (running & fault.peers & ~fault.nodes).none()) return false;
  return (running & fault.nodes).any() || (fault.nodes.any() && fault.disk != DiskState::kIntact);
}

void FaultInjector::apply_fault(Fault fault, int postponement_count) {
  if (fault.target == Target::kPrimary) {
    fault.nodes |= world_.select_nodes(
        [](const Node& node) { return node.is_alive() && node.get_status().primary == node.get_id(); });
  }
  if (world_.scenario.postpones_faults && postponement_count < kPostponementCountMax && !is_applicable(fault)) {
    return schedule_fault(fault, kPostponementDelay, postponement_count + 1);
  }
  fault.start = world_.get_time();
  world_.write_trace(-1, "fault: {}", format_fault(fault));
  world_.fault_history.record_fault(fault.start, fault.duration);
  world_.fault_history.targeted_nodes |= fault.nodes;
  last_fault_end_ = std::max(last_fault_end_, fault.start + (fault.duration == kForever ? 0ms : fault.duration));

  Random random(fault.seed);
  if (is_link_fault(fault.kind)) return apply_link_fault(fault, random);
  bool& has_effect = effects_[fault.seed];
  if (fault.kind == FaultKind::kRollingRestart) return administrator_.restart_gracefully(fault.nodes, has_effect);
  if (fault.kind == FaultKind::kForceRecovery) return administrator_.force_recovery(has_effect);
  for_each_index(fault.nodes, [&](size_t id) { has_effect |= apply_node_fault(fault, world_.nodes.at(id), random); });
}

void FaultInjector::apply_link_fault(const Fault& fault, Random& random) {
  LinkFault link{.sources = fault.nodes,
                 .targets = fault.peers & ~fault.nodes,
                 .end = fault.start + fault.duration,
                 .has_effect = &effects_[fault.seed]};
  if (fault.kind == FaultKind::kRandomLinks) {
    const auto percent = static_cast<int>(random.draw_between(15, 55));
    for (size_t source = 0; source < world_.nodes.size(); ++source) {
      const NodeMask targets = world_.select_nodes([&](const Node&) { return random.draw_percent(percent); });
      world_.network.add_fault({.sources = make_mask(source),
                                .targets = targets,
                                .end = link.end,
                                .loss_percent = 100,
                                .has_effect = link.has_effect});
    }
    return;
  }
  if (fault.kind == FaultKind::kPartition || fault.kind == FaultKind::kOneWayPartition) link.loss_percent = 100;
  if (fault.kind == FaultKind::kLossyLinks) link.loss_percent = random.draw_one({2, 10, 40});
  if (fault.kind == FaultKind::kSlowLinks) link.extra_delay = random.draw_between(20ms, 650ms);
  link.holds_messages = fault.kind == FaultKind::kStallLinks;
  world_.network.add_fault(link);
  std::swap(link.sources, link.targets);
  if (fault.kind != FaultKind::kOneWayPartition) world_.network.add_fault(link);
}

bool FaultInjector::apply_node_fault(const Fault& fault, Node& node, Random& random) {
  const Duration end = fault.start + fault.duration;
  const auto extend = [&](Duration& deadline) {
    return std::exchange(deadline, std::max(deadline, end)) < end && node.is_alive();
  };
  switch (fault.kind) {
    case FaultKind::kPause:
    case FaultKind::kPauseWithClock:
      node.pause_process(end, fault.kind == FaultKind::kPauseWithClock);
      return node.is_alive();
    case FaultKind::kStallReplication:
      return extend(node.replication_stalled_until);
    case FaultKind::kStallWorkers:
      return extend(node.workers_stalled_until);
    case FaultKind::kCutRouterLink: {
      bool has_effect = false;
      for_each_index(fault.routers, [&](size_t router) { has_effect |= extend(node.router_cut_until.at(router)); });
      return has_effect;
    }
    case FaultKind::kHideVolume:
      administrator_.hide_volume(node, fault.duration);
      return true;
    case FaultKind::kFullDisk:
    case FaultKind::kSlowDisk:
      world_.fault_history.disk_fault_nodes[node.get_id()] = true;
      return extend(fault.kind == FaultKind::kFullDisk ? node.disk.full_until : node.disk.stalled_until);
    case FaultKind::kCorruptTable:
      return corrupt_table(node, random);
    case FaultKind::kFlipBits:
      return flip_bits(node, random);
    case FaultKind::kCancelledDrain:
      administrator_.drain_temporarily(node, fault.duration, effects_[fault.seed]);
      return false;
    case FaultKind::kStop:
      administrator_.stop_until(node, end);
      return node.is_alive();
    case FaultKind::kAddNode:
      administrator_.add_node(node);
      return true;
    case FaultKind::kRemoveNode:
      kill_node(fault, node, random);
      administrator_.remove_node(node);
      return true;
    default:
      return kill_node(fault, node, random);
  }
}

bool FaultInjector::kill_node(const Fault& fault, Node& node, Random& random) {
  if (!world_.configured_nodes[node.get_id()]) return false;
  const bool was_alive = node.is_alive();
  node.stop_process(fault.kind == FaultKind::kPowerLoss);
  administrator_.schedule_restart(node, fault.duration);
  if (fault.disk == DiskState::kIntact) return was_alive;
  const uint64_t previous_rule_version = node.disk.read_rule_version();
  node.disk.replace_content(fault.disk, random);
  if (random.draw_percent(50)) node.memory.discard_checkpoint();
  world_.fault_history.disk_fault_nodes[node.get_id()] = true;
  world_.fault_history.lost_disk_nodes[node.get_id()] = true;
  world_.notify_observers(&Observer::on_disk_lost, node, previous_rule_version);
  return true;
}

bool FaultInjector::corrupt_table(Node& node, Random& random) {
  if (!node.has_served()) return false;
  world_.fault_history.has_corruption = true;
  SessionMask candidates = node.get_sample().live;
  for_each_index(candidates, [&](size_t index) { candidates[index] = registry_.is_protected(index); });
  for (size_t attempt = 0; attempt < kSessionCount; ++attempt) {
    if (const size_t index = random.draw_index(kSessionCount); candidates[index]) {
      node.corrupt_entry(index);
      world_.fault_history.corrupted_nodes[node.get_id()] = true;
      return true;
    }
  }
  return false;
}

bool FaultInjector::flip_bits(Node& node, Random& random) {
  if (!node.has_served()) return false;
  world_.fault_history.has_corruption = true;
  bool has_effect = false;
  for_each_index(node.get_sample().live & SessionMask(random.draw_bits()),
                 [&](size_t index) { has_effect |= node.flip_address_bit(index, random.draw_index(64)); });
  if (has_effect) world_.fault_history.corrupted_nodes[node.get_id()] = true;
  return has_effect;
}

}  // namespace seawall::simulation
