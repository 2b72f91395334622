#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "config/text_input.h"
#include "lab/scenario/site_layout.h"
#include "lab/traffic/model/settings.h"
#include "rules/model/limits.h"

// The content of a scenario file. docs/scenarios.md describes each key.
namespace seawall::lab {

struct RoleSettings {
  unsigned node_count = 0;
  unsigned worker_count = 1;
  std::vector<unsigned> cores;  ///< The CPUs that the role's nodes share; empty means all.
};

struct ClusterSettings {
  RoleSettings trackers{3};
  RoleSettings filters{4};
  SiteLayout sites;
  bool pins_workers = false;
  bool uses_warm_restarts = false;
  uint64_t max_sessions = 1'000'000;
  uint64_t history_mebibytes = ClusterConfig{}.history_mebibytes;
  Duration bfd_interval = std::chrono::milliseconds(20);
  unsigned bfd_multiplier = 3;
  Duration ready_timeout = std::chrono::seconds(60);  ///< For a node to start, rejoin or drain.
  std::filesystem::path old_binary;
  std::filesystem::path new_binary;
};

struct ServerTier {
  ServerRange servers;
  rules::ServerLimits limits;
  std::string limit_lines;
};

enum class RuleTemplate : uint8_t {
  kGenerated,
  kInit,  ///< The file that `seawall init` writes.
};

struct RuleSettings {
  RuleTemplate rule_template = RuleTemplate::kGenerated;
  bool lists_servers = true;
  bool checks_first_packets = false;  ///< The echo profile states its first packet, as the shipped game profiles do.
  bool has_all_defences = false;      ///< Adds the rules and the service that turn on each optional stage of a filter.
  bool has_customer_rules = false;    ///< Gives each server a tenant and five customer rules.
  uint32_t prefix_count = 1000;
  Duration udp_timeout = std::chrono::seconds(120);
  Duration tcp_timeout = std::chrono::minutes(15);
  rules::SiteLimits site;
  rules::ServerLimits default_limits;
  /// The limits that the scenario states, as TOML. The rest stay the defaults of the build under test.
  std::string site_lines;
  std::string default_limit_lines;
  std::vector<ServerTier> tiers;

  /// Returns the index of the first tier that has the server.
  std::optional<size_t> find_tier(uint32_t server_index) const;
};

enum class EventKind : uint8_t {
  kFaultStarted,
  kFaultEnded,     ///< The fault is undone; its nodes may still be rejoining.
  kFaultFinished,  ///< Its nodes have rejoined.
  kNodeStopped,
  kNodeStarted,
  kNodeReady,
  kPrimaryChanged,
  kPushStarted,
  kPushFinished,
};

inline constexpr auto kEventKindNames = std::to_array<EnumName<EventKind>>({
    {"fault_started", EventKind::kFaultStarted},
    {"fault_ended", EventKind::kFaultEnded},
    {"fault_finished", EventKind::kFaultFinished},
    {"node_stopped", EventKind::kNodeStopped},
    {"node_started", EventKind::kNodeStarted},
    {"node_ready", EventKind::kNodeReady},
    {"primary_changed", EventKind::kPrimaryChanged},
    {"push_started", EventKind::kPushStarted},
    {"push_finished", EventKind::kPushFinished},
});

/// When a fault or a push runs: at `start`, or `delay` after the first matching event from then on.
struct Trigger {
  Duration start{};
  std::optional<EventKind> event;
  std::string event_subject;  ///< The name of a node or a fault; empty matches any.
  Duration delay{};
  unsigned repeat_count = 1;
  Duration interval{};  ///< From the end of one repetition to the start of the next.
};

enum class PushKind : uint8_t { kValid, kInvalid, kStale, kConcurrent };

inline constexpr auto kPushKindNames = std::to_array<EnumName<PushKind>>({{"valid", PushKind::kValid},
                                                                          {"invalid", PushKind::kInvalid},
                                                                          {"stale", PushKind::kStale},
                                                                          {"concurrent", PushKind::kConcurrent}});

struct PushAction {
  PushKind kind = PushKind::kValid;
  Trigger trigger;
};

enum class FaultType : uint8_t {
  kKill,
  kPause,
  kDrain,
  kUpgrade,
  kDiskFull,
  kDiskSlow,
  kPartition,
  kSlowLink,
  kClockDrift,
  kClockStep,
  kCpuLimit,
  kLinkLoss,
  kRouterLink,
  kExternal,  ///< A period in which something other than the lab may inject any fault.
};

inline constexpr auto kFaultTypeNames = std::to_array<EnumName<FaultType>>({
    {"kill", FaultType::kKill},
    {"pause", FaultType::kPause},
    {"drain", FaultType::kDrain},
    {"upgrade", FaultType::kUpgrade},
    {"disk_full", FaultType::kDiskFull},
    {"disk_slow", FaultType::kDiskSlow},
    {"partition", FaultType::kPartition},
    {"slow_link", FaultType::kSlowLink},
    {"clock_drift", FaultType::kClockDrift},
    {"clock_step", FaultType::kClockStep},
    {"cpu_limit", FaultType::kCpuLimit},
    {"link_loss", FaultType::kLinkLoss},
    {"router_link", FaultType::kRouterLink},
    {"external", FaultType::kExternal},
});

/// The kinds that [chaos] can draw.
inline constexpr auto kRandomFaultTypeNames =
    std::span(kFaultTypeNames).first(static_cast<size_t>(FaultType::kCpuLimit));

enum class DiskState : uint8_t { kIntact, kOld, kEmpty };

inline constexpr auto kDiskStateNames = std::to_array<EnumName<DiskState>>(
    {{"intact", DiskState::kIntact}, {"old", DiskState::kOld}, {"empty", DiskState::kEmpty}});

/// The traffic that a link fault affects, as its nodes see it.
enum class LinkDirection : uint8_t { kBoth, kOutbound, kInbound };

inline constexpr auto kLinkDirectionNames = std::to_array<EnumName<LinkDirection>>(
    {{"both", LinkDirection::kBoth}, {"outbound", LinkDirection::kOutbound}, {"inbound", LinkDirection::kInbound}});

enum class Build : uint8_t { kOld, kNew };

/// The state that a restarted node must reach before its fault counts as finished.
enum class RejoinGoal : uint8_t { kReady, kServing, kNone };

struct FaultAction {
  std::string name;
  FaultType type = FaultType::kKill;
  Trigger trigger;
  std::vector<std::string> nodes;    ///< Node selectors.
  std::vector<std::string> peers;    ///< The other end of the affected links; empty means every other node.
  bool is_between_sites = false;     ///< `nodes` are whole sites, so it affects no link within a site.
  std::optional<Duration> duration;  ///< Empty lasts until the scenario's duration has passed.
  DiskState disk = DiskState::kIntact;
  RejoinGoal rejoin_goal = RejoinGoal::kReady;
  Build build = Build::kNew;
  LinkDirection direction = LinkDirection::kBoth;
  Duration latency{};  ///< Of each disk sync, or added to a link.
  double bytes_per_second = 0;
  double clock_rate = 1;
  Duration clock_step{};
  double cpu_fraction = 1;
  Duration cpu_period = std::chrono::milliseconds(10);
  double loss_fraction = 1;
  bool needs_effect = true;  ///< The run is invalid unless the fault is seen to act.
};

/// `concurrency` independent sequences of random faults.
struct ChaosSettings {
  unsigned concurrency = 0;
  Duration start{};
  std::vector<FaultType> types;
  Duration gap_max = std::chrono::seconds(4);
  Duration fault_duration_max = std::chrono::seconds(5);
};

/// A part of the timeline whose statistics go into the report.
struct Window {
  std::string name;
  Duration start{};
  Duration duration{};
};

/// Bounds on a number in the report, or on its ratio to another.
struct Expectation {
  std::string field;
  std::string relative_to;
  std::optional<double> minimum;
  std::optional<double> maximum;
  std::string location;  ///< FILE:LINE
};

struct Scenario {
  std::string name;
  double scale = 1;
  ClusterSettings cluster;
  TrafficSettings traffic;
  RuleSettings rules;
  std::vector<PushAction> pushes;
  std::vector<FaultAction> faults;
  ChaosSettings chaos;
  std::vector<Window> windows;
  std::vector<Expectation> expectations;

  /// Returns whether a listed or a random fault can be of this type.
  bool has_fault(FaultType type) const;
  /// Returns whether a fault can cut or slow a link between two nodes of one site.
  bool impairs_local_links() const;
  bool uses_old_disks() const;
};

struct ScenarioOptions {
  double scale = 1;
  std::optional<uint64_t> seed;
  /// The nodes that selectors may name, if the lab does not create the cluster.
  std::vector<NodeConfig> external_nodes;
};

/// Throws an Error that names the file, the line and the value.
Scenario load_scenario(const std::filesystem::path& path, const ScenarioOptions& options);
Scenario parse_scenario(std::string_view text, const std::filesystem::path& path, const ScenarioOptions& options);

}  // namespace seawall::lab
