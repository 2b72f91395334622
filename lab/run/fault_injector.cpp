#include "lab/run/fault_injector.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "base/error.h"
#include "io/clock.h"
#include "lab/checker/history.h"
#include "lab/cluster/cpu_limiter.h"
#include "lab/cluster/packet_loss.h"
#include "lab/scenario/node_selector.h"

namespace seawall::lab {
namespace {

/// A running process has obeyed a signal, and has read its clock, after this time.
constexpr Duration kEffectTimeout = std::chrono::milliseconds(500);

std::string format_node_names(const ClusterConfig& config, const std::vector<NodeId>& nodes) {
  std::vector<std::string_view> names;
  names.reserve(nodes.size());
  for (const NodeId id : nodes) names.push_back(std::ranges::find(config.nodes, id, &NodeConfig::id)->name);
  return fmt::format("{}", fmt::join(names, ", "));
}

/// Returns a count that rises when a fault of the node's disk or clock acts on its process.
uint64_t count_machine_effects(FaultType type, const ControlBlock& block) {
  if (type == FaultType::kDiskFull) return block.refused_write_count;
  return type == FaultType::kDiskSlow ? block.delayed_sync_count : block.seen_clock_change_count;
}

void set_machine_fault(const FaultAction& fault, bool is_active, FaultControl& control) {
  if (fault.type == FaultType::kDiskFull) control.set_disk_full(is_active);
  if (fault.type == FaultType::kDiskSlow) control.set_disk_delay(is_active ? fault.latency : Duration{});
  if (fault.type == FaultType::kClockDrift) control.set_clock_rate(is_active ? fault.clock_rate : 1);
  if (fault.type == FaultType::kClockStep && is_active) control.step_wall_clock(fault.clock_step);
}

}  // namespace

bool FaultInjector::inject_fault(const FaultAction& fault, std::mt19937_64& random) const {
  const std::optional<NodeId> primary = monitor_.get_observation().primary;
  const NodeList nodes = select_nodes(fault.nodes, context_.config.nodes, primary, random);
  NodeList peers = select_nodes(fault.peers.empty() ? std::vector<std::string>{"all"} : fault.peers,
                                context_.config.nodes, primary, random);
  std::erase_if(peers, [&](NodeId peer) { return std::ranges::count(nodes, peer) > 0; });
  const bool is_link_fault = fault.type == FaultType::kPartition || fault.type == FaultType::kSlowLink;
  if (nodes.empty() || (is_link_fault && peers.empty())) {
    context_.log.record_invalid_reason(fmt::format("the fault \"{}\" selected no node or no peer", fault.name));
    return false;
  }

  const Instant start = read_clock();
  bool has_effect = true;
  std::string description = describe_fault(fault, nodes, peers);
  context_.log.record_event(EventKind::kFaultStarted, fault.name, description);
  if (fault.type == FaultType::kUpgrade) {
    for (const NodeId node : nodes) restart_nodes(fault, {node});
  } else if (fault.type == FaultType::kKill || fault.type == FaultType::kDrain) {
    restart_nodes(fault, nodes);
  } else if (fault.type == FaultType::kPause) {
    has_effect = pause_nodes(fault, nodes);
  } else if (fault.type == FaultType::kExternal) {
    has_effect = declare_external_fault(fault, nodes);
  } else if (fault.type == FaultType::kCpuLimit) {
    has_effect = limit_cpu(fault, nodes);
  } else if (fault.type == FaultType::kLinkLoss || fault.type == FaultType::kRouterLink) {
    has_effect = drop_packets(fault, nodes);
  } else if (is_link_fault) {
    has_effect = impair_links(fault, nodes, peers);
  } else {
    has_effect = impair_machines(fault, nodes);
  }
  if (!has_effect) description += " had no effect";
  if (!has_effect && fault.needs_effect) context_.log.record_invalid_reason("the fault " + description);
  context_.log.record_period({start, read_clock(), std::string(format_enum(fault.type, kFaultTypeNames)), description});
  context_.log.record_event(EventKind::kFaultFinished, fault.name, "");
  return has_effect;
}

std::string FaultInjector::describe_fault(const FaultAction& fault, const NodeList& nodes,
                                          const NodeList& peers) const {
  const std::string_view kind = format_enum(fault.type, kFaultTypeNames);
  std::string text = fault.name == kind ? "" : fault.name + ": ";
  text += kind;
  if (nodes.size() < context_.config.nodes.size()) text += " " + format_node_names(context_.config, nodes);
  if (nodes.size() == context_.config.nodes.size()) text += " at all nodes";
  if (!fault.peers.empty()) text += " with " + format_node_names(context_.config, peers);
  if (fault.duration > Duration{}) text += fmt::format(" for {:.3g} s", to_seconds(*fault.duration));
  if (fault.direction != LinkDirection::kBoth)
    text += fmt::format(", {} only", format_enum(fault.direction, kLinkDirectionNames));
  if (fault.disk != DiskState::kIntact) text += fmt::format(", {} disk", format_enum(fault.disk, kDiskStateNames));
  if (fault.latency > Duration{}) text += fmt::format(", latency {:.0f} ms", to_seconds(fault.latency) * 1000);
  if (fault.bytes_per_second > 0) text += fmt::format(", {:.0f} bytes/s", fault.bytes_per_second);
  if (fault.type == FaultType::kCpuLimit) text += fmt::format(", {:g}% of the time", 100 * fault.cpu_fraction);
  if (fault.type == FaultType::kLinkLoss) text += fmt::format(", {:g}% loss", 100 * fault.loss_fraction);
  if (fault.type == FaultType::kClockDrift) text += fmt::format(", rate {:.3g}", fault.clock_rate);
  if (fault.type == FaultType::kClockStep) text += fmt::format(" by {:+.0f} s", to_seconds(fault.clock_step));
  if (fault.type == FaultType::kUpgrade) text += fault.build == Build::kNew ? " to the new build" : " to the old build";
  return text;
}

std::vector<std::unique_lock<std::mutex>> FaultInjector::lock_nodes(NodeList nodes) const {
  std::ranges::sort(nodes);
  std::vector<std::unique_lock<std::mutex>> locks;
  for (const NodeId node : nodes) locks.emplace_back(context_.local_cluster->get_node(node).lifecycle_mutex);
  return locks;
}

void FaultInjector::wait_for_duration(const FaultAction& fault) const {
  context_.log.sleep_until(fault.duration ? read_clock() + *fault.duration : timeline_end_);
}

void FaultInjector::restart_nodes(const FaultAction& fault, const NodeList& nodes) const {
  LocalCluster& cluster = *context_.local_cluster;
  const ClusterSettings& settings = context_.scenario.cluster;
  Checker& checker = context_.engine.get_checker();
  const bool is_kill = fault.type == FaultType::kKill;

  auto locks = lock_nodes(nodes);
  const FaultId id = checker.begin_fault(
      {is_kill ? FaultKind::kKill : FaultKind::kDrain, nodes, {}, fault.disk == DiskState::kIntact});
  for (const NodeId node : nodes) cluster.get_node(node).request_exit(is_kill ? SIGKILL : SIGTERM);
  checker.confirm_fault(id);
  for (const NodeId node : nodes) wait_for_exit(fault, cluster.get_node(node));
  wait_for_duration(fault);
  for (const NodeId node : nodes) cluster.get_node(node).replace_disk(fault.disk);
  checker.end_fault(id);
  for (const NodeId node : nodes) {
    NodeProcess& process = cluster.get_node(node);
    if (fault.type == FaultType::kUpgrade) {
      process.set_binary(fault.build == Build::kNew ? settings.new_binary : settings.old_binary);
    }
    process.start();
    context_.log.record_event(EventKind::kNodeStarted, process.get_config().name, "");
  }
  context_.log.record_event(EventKind::kFaultEnded, fault.name, "");
  locks.clear();  // Another fault may interrupt the rejoin.
  wait_for_rejoin(fault, nodes);
}

void FaultInjector::wait_for_exit(const FaultAction& fault, NodeProcess& node) const {
  const Duration timeout = context_.scenario.cluster.ready_timeout;
  const std::string& name = node.get_config().name;
  if (!context_.log.wait_until([&] { return node.wait_for_exit().has_value(); }, timeout)) {
    throw Error("{} did not stop within {}. The end of its log:\n{}", name, format_duration(timeout),
                read_last_lines(node.get_log_path(), 10));
  }
  // A process that has only just started has no handler yet, and nothing to drain.
  const int code = node.wait_for_exit().value_or(0);
  const int signal_code = kSignalExitCodeBase + (fault.type == FaultType::kKill ? SIGKILL : SIGTERM);
  if (node.get_unexpected_exit_code() || (code != 0 && code != signal_code)) {
    throw Error("{} exited with code {}. The end of its log:\n{}", name, code,
                read_last_lines(node.get_log_path(), 10));
  }
  context_.log.record_event(EventKind::kNodeStopped, name, "");
}

void FaultInjector::wait_for_rejoin(const FaultAction& fault, const NodeList& nodes) const {
  const Duration timeout = context_.scenario.cluster.ready_timeout;
  for (const NodeId node : nodes) {
    if (!context_.log.wait_until([&] { return monitor_.has_reached(node, fault.rejoin_goal); }, timeout)) {
      throw Error("{} did not rejoin within {}", monitor_.describe_node(node), format_duration(timeout));
    }
  }
}

void FaultInjector::hold_fault(const FaultAction& fault, const std::optional<Fault>& declaration,
                               const std::function<void(bool)>& set_active) const {
  Checker& checker = context_.engine.get_checker();
  const FaultId id = declaration ? checker.begin_fault(*declaration) : 0;
  set_active(true);
  if (declaration) checker.confirm_fault(id);
  wait_for_duration(fault);
  set_active(false);
  if (declaration) checker.end_fault(id);
  context_.log.record_event(EventKind::kFaultEnded, fault.name, "");
}

bool FaultInjector::declare_external_fault(const FaultAction& fault, const NodeList& nodes) const {
  const Instant begin = read_clock();
  hold_fault(fault, Fault{FaultKind::kUnknown, nodes}, [](bool) {});
  std::shared_ptr<const History> history;
  context_.engine.get_checker().refresh_snapshot(history);
  return std::ranges::any_of(nodes,
                             [&](NodeId node) { return !history->nodes[node].ready.contains({begin, read_clock()}); });
}

bool FaultInjector::pause_nodes(const FaultAction& fault, const NodeList& nodes) const {
  const auto locks = lock_nodes(nodes);
  const auto is_stopped = [&](NodeId node) {
    return is_process_stopped(context_.local_cluster->get_node(node).get_pid());
  };
  bool has_effect = false;
  hold_fault(fault, Fault{FaultKind::kPause, nodes}, [&](bool is_active) {
    if (!is_active)
      has_effect = context_.log.wait_until([&] { return std::ranges::all_of(nodes, is_stopped); }, kEffectTimeout);
    for (const NodeId node : nodes) context_.local_cluster->get_node(node).send_signal(is_active ? SIGSTOP : SIGCONT);
  });
  return has_effect;
}

bool FaultInjector::limit_cpu(const FaultAction& fault, const NodeList& nodes) const {
  const auto locks = lock_nodes(nodes);
  std::atomic<bool> has_effect = false;
  const auto send_signal = [&](int signal_number) {
    for (const NodeId id : nodes) {
      NodeProcess& node = context_.local_cluster->get_node(id);
      if (!has_effect) has_effect = is_process_stopped(node.get_pid());
      node.send_signal(signal_number);
    }
  };
  std::optional<CpuLimiter> limiter;
  hold_fault(fault, Fault{FaultKind::kSlowNode, nodes}, [&](bool is_active) {
    limiter.reset();
    if (is_active) limiter.emplace(fault.cpu_fraction, fault.cpu_period, send_signal);
  });
  return has_effect;
}

bool FaultInjector::drop_packets(const FaultAction& fault, const NodeList& nodes) const {
  const bool is_router = fault.type == FaultType::kRouterLink;
  const PacketLoss loss(context_.config, is_router ? LossScope::kRouterLink : LossScope::kNodeLinks,
                        fault.loss_fraction, context_.work_directory);
  hold_fault(fault, Fault{is_router ? FaultKind::kRouterLink : FaultKind::kLinkLoss, nodes}, [&](bool is_active) {
    if (is_active) loss.start_dropping(fault.duration.value_or(timeline_end_ - read_clock()));
  });
  return loss.has_dropped_packets();
}

bool FaultInjector::impair_links(const FaultAction& fault, const NodeList& nodes, const NodeList& peers) const {
  NodeLinks& links = context_.local_cluster->get_links();
  const auto change_link = [&](NodeId source, NodeId destination, int change) {
    if (fault.type == FaultType::kPartition) {
      links.change_cut(source, destination, change);
    } else {
      links.change_speed(source, destination, fault.latency, fault.bytes_per_second, change);
    }
  };
  const auto count_delayed = [&] {
    uint64_t count = 0;
    for (const NodeId node : nodes) {
      for (const NodeId peer : peers) {
        count += links.get_delayed_count(node, peer) + links.get_delayed_count(peer, node);
      }
    }
    return count;
  };
  const uint64_t earlier_count = count_delayed();
  const Fault declaration{fault.type == FaultType::kPartition ? FaultKind::kPartition : FaultKind::kSlowLink, nodes,
                          peers, /*keeps_disk=*/false, fault.latency};
  hold_fault(fault, declaration, [&](bool is_active) {
    for (const NodeId node : nodes) {
      for (const NodeId peer : peers) {
        if (fault.direction != LinkDirection::kInbound) change_link(node, peer, is_active ? 1 : -1);
        if (fault.direction != LinkDirection::kOutbound) change_link(peer, node, is_active ? 1 : -1);
      }
    }
  });
  return count_delayed() > earlier_count;
}

bool FaultInjector::impair_machines(const FaultAction& fault, const NodeList& nodes) const {
  std::optional<Fault> declaration;
  if (fault.type == FaultType::kDiskFull || fault.type == FaultType::kDiskSlow) declaration = {FaultKind::kDisk, nodes};
  const auto count_effects = [&] {
    uint64_t count = 0;
    for (const NodeId node : nodes) {
      count +=
          count_machine_effects(fault.type, context_.local_cluster->get_node(node).get_fault_control().get_block());
    }
    return count;
  };
  const uint64_t earlier_count = count_effects();
  hold_fault(fault, declaration, [&](bool is_active) {
    for (const NodeId node : nodes) {
      set_machine_fault(fault, is_active, context_.local_cluster->get_node(node).get_fault_control());
    }
  });
  return context_.log.wait_until([&] { return count_effects() > earlier_count; },
                                 declaration ? Duration() : kEffectTimeout);
}

}  // namespace seawall::lab
