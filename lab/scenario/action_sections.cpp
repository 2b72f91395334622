#include <fmt/format.h>

#include <algorithm>

#include "lab/scenario/node_selector.h"
#include "lab/scenario/section.h"

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;

constexpr auto kBuildNames = std::to_array<EnumName<Build>>({{"old", Build::kOld}, {"new", Build::kNew}});
constexpr auto kRejoinGoalNames = std::to_array<EnumName<RejoinGoal>>(
    {{"ready", RejoinGoal::kReady}, {"serving", RejoinGoal::kServing}, {"none", RejoinGoal::kNone}});

/// Reads faults and pushes, whose triggers and selectors refer to the nodes and to the names of the faults.
class ActionReader {
 public:
  ActionReader(const Section& root, const std::vector<NodeConfig>& nodes) : nodes_(nodes) {
    for (const NodeConfig& node : nodes) subjects_.push_back(node.name);
    for (const Section& fault : root.get_sections("fault")) {
      if (const auto name = fault.table.find("name")) subjects_.push_back(name->as_string());
    }
  }

  Trigger read_trigger(const Section& section) const {
    Trigger trigger;
    section.read("at", trigger.start);
    if (const auto event = section.table.find("on")) {
      event->parse_with([&](std::string_view text) { parse_event(text, trigger); });
      section.read("delay", trigger.delay);
    }
    section.read("repeat", trigger.repeat_count, 1, 10'000);
    section.read("interval", trigger.interval);
    return trigger;
  }

  FaultAction read_fault(const Section& section) const {
    FaultAction fault{.type = section.table.get_enum("kind", kFaultTypeNames), .trigger = read_trigger(section)};
    fault.name = section.table.get_string("name", format_enum(fault.type, kFaultTypeNames));
    if (fault.type == FaultType::kLinkLoss || fault.type == FaultType::kRouterLink) {
      fault.nodes = {"all"};
    } else {
      fault.nodes = read_selectors(section, "nodes");
      if (fault.nodes.empty()) section.table.require("nodes").fail("name at least one node");
      fault.is_between_sites = std::ranges::all_of(
          fault.nodes, [&](const std::string& selector) { return is_site_selector(selector, nodes_); });
    }
    if (fault.type == FaultType::kClockStep) {
      fault.clock_step =
          std::chrono::seconds(section.table.require("step_seconds").as_integer(-1'000'000'000, 1'000'000'000));
      fault.duration = 0s;
      return fault;
    }
    if (const auto duration = section.table.find("duration")) {
      fault.duration = duration->as_duration({}, kScenarioDurationMax);
    }
    read_parameters(section, fault);
    return fault;
  }

 private:
  void parse_event(std::string_view text, Trigger& trigger) const {
    const size_t separator = text.find(':');
    trigger.event = parse_enum(text.substr(0, separator), kEventKindNames);
    if (separator == std::string_view::npos) return;
    const std::vector<std::string_view> names(subjects_.begin(), subjects_.end());
    trigger.event_subject = subjects_[parse_choice(text.substr(separator + 1), names)];
  }

  std::vector<std::string> read_selectors(const Section& section, std::string_view key) const {
    std::vector<std::string> selectors;
    for (const TomlValue& value : section.table.get_list(key)) {
      selectors.push_back(value.as_string());
      std::mt19937_64 random;  // NOLINT(cert-msc32-c,cert-msc51-cpp): the result is discarded.
      value.parse_with([&](std::string_view) { select_nodes(selectors, nodes_, std::nullopt, random); });
    }
    return selectors;
  }

  void read_parameters(const Section& section, FaultAction& fault) const {
    switch (fault.type) {
      case FaultType::kUpgrade:
        section.read("build", fault.build, kBuildNames);
        [[fallthrough]];
      case FaultType::kKill:
      case FaultType::kDrain:
        section.read("disk", fault.disk, kDiskStateNames);
        section.read("wait_for", fault.rejoin_goal, kRejoinGoalNames);
        fault.duration = fault.duration.value_or(0s);
        break;
      case FaultType::kDiskSlow:
        fault.latency = section.table.get_duration("latency", 1ms, 60s);
        break;
      case FaultType::kSlowLink:
        section.read("latency", fault.latency);
        section.read("bytes_per_second", fault.bytes_per_second, 1000, 1e11);
        if (fault.latency == 0s && fault.bytes_per_second == 0) section.table.fail("add latency or bytes_per_second");
        [[fallthrough]];
      case FaultType::kPartition:
        fault.peers = read_selectors(section, "peers");
        section.read("direction", fault.direction, kLinkDirectionNames);
        break;
      case FaultType::kExternal:
        section.read("withdraws_node", fault.needs_effect);
        break;
      case FaultType::kClockDrift:
        fault.clock_rate = section.table.get_number("rate", 0.1, 10);
        break;
      case FaultType::kCpuLimit:
        fault.cpu_fraction = section.table.get_number("cpu_fraction", 0.01, 0.99);
        fault.cpu_period = section.table.get_duration("period", 1ms, 1s, fault.cpu_period);
        break;
      case FaultType::kLinkLoss:
        fault.loss_fraction = section.table.get_number("loss_fraction", 1e-6, 1);
        break;
      default:
        break;
    }
  }

  const std::vector<NodeConfig>& nodes_;
  std::vector<std::string> subjects_;
};

void read_chaos(const Section& section, const ClusterSettings& cluster, ChaosSettings& chaos) {
  // The promises need one surviving node of each role.
  const unsigned concurrency_max = std::min({cluster.trackers.node_count, cluster.filters.node_count, 3U}) - 1;
  if (concurrency_max == 0) section.table.fail("random faults need at least 2 trackers and 2 filters");
  chaos.concurrency = concurrency_max;
  section.read("concurrency", chaos.concurrency, 1, concurrency_max);
  section.read("at", chaos.start);
  section.read("gap_max", chaos.gap_max);
  section.read("fault_duration_max", chaos.fault_duration_max, 100ms);
  for (const TomlValue& kind : section.table.get_list("kinds"))
    chaos.types.push_back(kind.as_enum(kRandomFaultTypeNames));
  if (chaos.types.empty()) {
    for (const auto& entry : kRandomFaultTypeNames) chaos.types.push_back(entry.value);
  }
}

}  // namespace

void read_actions(const Section& root, const std::vector<NodeConfig>& nodes, bool is_external, Scenario& scenario) {
  constexpr std::string_view kExternalProblem =
      R"(the lab cannot inject faults with --cluster; inject them yourself during a fault of kind "external")";
  const ActionReader reader(root, nodes);
  for (const Section& entry : root.get_sections("push")) {
    scenario.pushes.push_back(
        {entry.table.get_enum("kind", kPushKindNames, PushKind::kValid), reader.read_trigger(entry)});
  }
  for (const Section& entry : root.get_sections("fault")) {
    scenario.faults.push_back(reader.read_fault(entry));
    if (is_external && scenario.faults.back().type != FaultType::kExternal) {
      entry.table.require("kind").fail(kExternalProblem);
    }
    if (scenario.traffic.link_type == LinkType::kXdp && scenario.faults.back().type == FaultType::kRouterLink) {
      entry.table.require("kind").fail(R"(AF_XDP bypasses this fault; set cluster.links to "loopback" or "veth")");
    }
  }
  if (const auto chaos = root.table.find("chaos")) {
    if (is_external) chaos->fail(kExternalProblem);
    read_chaos(root.get_section("chaos"), scenario.cluster, scenario.chaos);
  }
}

}  // namespace seawall::lab
