#include "tests/simulation/scenario.h"

#include <fmt/core.h>

#include <algorithm>

namespace seawall::simulation {
namespace {

constexpr std::array kFaultNames = {
    "kill",          "power-loss",   "pause",           "pause-with-clock", "stall-replication",
    "stall-workers", "partition",    "one-way",         "stall-links",      "slow-links",
    "lossy-links",   "random-links", "cut-router",      "full-disk",        "slow-disk",
    "corrupt-table", "flip-bits",    "rolling-restart", "cancelled-drain",  "stop",
    "add-node",      "remove-node",  "force-recovery",  "hide-volume"};
constexpr std::array kDiskNames = {"", " old-disk", " empty-disk", " damaged-disk", " foreign-disk"};
constexpr std::array kTriggerNames = {"", " at-fence", " at-view", " at-snapshot", " at-activation", " at-witness"};
constexpr std::array kTargetNames = {"", "+primary", "+trigger-node", "+donor"};
constexpr std::array kKindNames = {"voter", "tracker", "filter"};

/// A trigger can delay a fault by at most this time.
constexpr Duration kTriggerWindow = 8s;

}  // namespace

NodeMask Scenario::get_nodes(replication::NodeKind kind) const {
  NodeMask mask;
  for (size_t id = 0; id < nodes.size(); ++id) mask[id] = nodes[id].kind == kind;
  return mask & get_nodes();
}

NodeMask Scenario::get_nodes() const {
  NodeMask mask;
  for (size_t id = 0; id < nodes.size(); ++id) mask[id] = !nodes[id].is_spare;
  return mask;
}

NodeMask Scenario::get_site_nodes(size_t site) const {
  NodeMask mask;
  for (size_t id = 0; id < nodes.size(); ++id) mask[id] = nodes[id].site == site;
  return mask;
}

Duration Scenario::get_site_delay(size_t first, size_t second) const {
  if (!site_delays || nodes.at(first).site == nodes.at(second).site) return {};
  return site_delays->at(kSiteCapacity - nodes[first].site - nodes[second].site);
}

Duration Scenario::get_fault_window() const {
  Duration window = 2s;
  for (const Fault& fault : faults) {
    window = std::max(window, fault.start + (fault.trigger == Trigger::kNone ? 0s : kTriggerWindow));
  }
  return window;
}

std::string format_nodes(NodeMask nodes) {
  std::string text;
  for_each_index(nodes, [&](size_t id) { text += fmt::format("{}{}", text.empty() ? "" : ",", id); });
  return "{" + text + "}";
}

std::string format_fault(const Fault& fault) {
  return fmt::format("{} {}{}{} start={} duration={}{}{}{}", kFaultNames.at(size_t(fault.kind)),
                     format_nodes(fault.nodes), kTargetNames.at(size_t(fault.target)),
                     fault.peers.all() ? "" : "|" + format_nodes(fault.peers), to_milliseconds(fault.start),
                     fault.duration == kForever ? "forever" : std::to_string(to_milliseconds(fault.duration)),
                     kDiskNames.at(size_t(fault.disk)), kTriggerNames.at(size_t(fault.trigger)),
                     fault.routers.all() ? "" : " routers=" + fault.routers.to_string());
}

std::string format_scenario(const Scenario& scenario) {
  std::string text = fmt::format("seed {} pattern={} nodes:", scenario.seed, scenario.pattern);
  for (size_t id = 0; id < scenario.nodes.size(); ++id) {
    const NodePlan& node = scenario.nodes[id];
    text += fmt::format(" {}={}{}@{}%", id, node.is_spare ? "spare-" : "", kKindNames.at(size_t(node.kind)),
                        node.clock_rate_percent);
    if (scenario.site_delays) text += fmt::format("/site-{}", node.site);
  }
  for (size_t site = 0; scenario.site_delays && site < kSiteCapacity; ++site) {
    text += fmt::format(" delay-without-{}={}", site, to_milliseconds(scenario.site_delays->at(site)));
  }
  text += fmt::format(
      "\n  timeouts={},{} changes_timeouts={:d} pressure={:d} skips_warm_up={:d} mirror_loss={}% adopts={:d} "
      "link_delay={} bulk_delay={} ring={} chunk={} warm={:d} routers={} restores={:d} queries={:d}\n",
      to_milliseconds(scenario.timeouts[0]), to_milliseconds(scenario.timeouts[1]), scenario.changes_timeouts,
      scenario.has_pressure, scenario.skips_warm_up, scenario.mirror_loss_percent, scenario.adopts_sessions,
      to_milliseconds(scenario.link_delay_max), to_milliseconds(scenario.bulk_message_duration), scenario.ring_bytes,
      scenario.chunk_bytes, scenario.retains_memory, scenario.router_count, scenario.ends_with_restore,
      scenario.forwards_queries);
  if (scenario.tap_trackers.any()) text += fmt::format("  tap_trackers={}\n", format_nodes(scenario.tap_trackers));
  if (scenario.has_static_mirror) text += "  static_mirror=1\n";
  if (scenario.submits_stale_classes) text += "  stale_classes=1\n";
  for (const Fault& fault : scenario.faults) text += "  " + format_fault(fault) + "\n";
  return text;
}

}  // namespace seawall::simulation
