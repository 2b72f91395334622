#pragma once

#include <array>
#include <bit>
#include <bitset>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "replication/model/roster.h"
#include "session/tick.h"

namespace seawall::simulation {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace): every file here is full of durations

inline constexpr size_t kSessionCount = 64;
/// The last sessions have no plan: they start after the faults, to show that the cluster establishes again.
inline constexpr size_t kProbeCount = 2;
inline constexpr size_t kUsedClassCount = 2;
inline constexpr size_t kNodeCapacity = 12;
inline constexpr size_t kRouterCapacity = 2;
inline constexpr size_t kSiteCapacity = 3;
inline constexpr Duration kForever = 1000h;

using NodeMask = std::bitset<kNodeCapacity>;
using RouterMask = std::bitset<kRouterCapacity>;
using SessionMask = std::bitset<kSessionCount>;
using Timeouts = std::array<Duration, kUsedClassCount>;

inline NodeMask make_mask(size_t id) { return NodeMask().set(id); }

template <size_t Size, typename Visitor>
void for_each_index(const std::bitset<Size>& mask, Visitor visit) {
  for (uint64_t bits = mask.to_ullong(); bits != 0; bits &= bits - 1) visit(size_t(std::countr_zero(bits)));
}

enum class FaultKind : uint8_t {
  kKill,              ///< The process dies; written data survives.
  kPowerLoss,         ///< Unsynced data is torn, and peers see no disconnection.
  kPause,             ///< Every thread stops.
  kPauseWithClock,    ///< Every thread and the clock stop.
  kStallReplication,  ///< Only the replication thread stops.
  kStallWorkers,      ///< The packet workers stop in the middle of a batch.
  kPartition,         ///< Messages between `nodes` and `peers` are lost.
  kOneWayPartition,   ///< Messages from `nodes` to `peers` are lost.
  kStallLinks,        ///< Messages between `nodes` and `peers` arrive when the fault ends.
  kSlowLinks,
  kLossyLinks,
  kRandomLinks,    ///< A random set of directed links is cut.
  kCutRouterLink,  ///< The `routers` lose BFD to `nodes` and send them nothing.
  kFullDisk,
  kSlowDisk,
  kCorruptTable,    ///< One entry changes in memory.
  kFlipBits,        ///< A bit flips in the addresses of a few entries.
  kRollingRestart,  ///< Each of `nodes` in turn is drained and restarted.
  kCancelledDrain,
  kStop,  ///< All of `nodes` get SIGTERM at once. Those that may stop stay stopped until the fault ends.
  kAddNode,
  kRemoveNode,  ///< The node is killed, then removed from the roster.
  kForceRecovery,
  kHideVolume,  ///< After a power loss the node runs without its data directory, which returns when the fault ends.
};

/// What a killed node finds when it restarts. A foreign disk is the one that it had before the last restore.
enum class DiskState : uint8_t { kIntact, kOld, kEmpty, kDamaged, kForeign };

/// A fault with a trigger starts shortly after the first such event at or after its start time.
enum class Trigger : uint8_t { kNone, kFence, kViewStart, kSnapshotStart, kRuleActivation, kSoleWitness };

/// Nodes that are chosen when the fault starts, and added to Fault::nodes.
enum class Target : uint8_t { kNone, kPrimary, kTriggerNode, kDonor };

struct Fault {
  FaultKind kind = FaultKind::kKill;
  Duration start{};
  Duration duration{};
  NodeMask nodes;
  /// For link faults; it excludes `nodes`.
  NodeMask peers = ~NodeMask();
  DiskState disk = DiskState::kIntact;
  Trigger trigger = Trigger::kNone;
  Target target = Target::kNone;
  /// Seeds the fault's remaining parameters, so that removing another fault does not change them.
  uint64_t seed = 0;
  RouterMask routers = ~RouterMask();
};

struct NodePlan {
  replication::NodeKind kind = replication::NodeKind::kFilter;
  int clock_rate_percent = 100;
  /// Not in the first roster; a kAddNode fault starts it.
  bool is_spare = false;
  /// A process that starts from a disk image is silent for this long, while its peers' messages queue.
  Duration image_read_duration{};
  size_t site = 0;
};

struct SessionPlan {
  Duration start{};
  Duration stop = kForever;
  Duration interval_min{};
  Duration interval_max{};
  /// Only the server sends, so only the mirror shows it.
  bool is_outbound = false;
};

/// Everything that decides a run. Times count from the cluster's first convergence, unless `skips_warm_up`.
struct Scenario {
  /// The BFD detection time that the router negotiates.
  Duration detection_time = std::chrono::milliseconds(60);
  uint64_t seed = 0;
  std::string pattern;
  std::vector<NodePlan> nodes;
  std::vector<Fault> faults;
  std::vector<SessionPlan> sessions;
  bool skips_warm_up = false;
  size_t router_count = 1;
  /// The routers forward the queries of a displaced filter to a filter in use.
  bool forwards_queries = false;
  /// A fault waits until its nodes run, and starts without a trigger that does not occur, instead of having no effect.
  bool postpones_faults = false;
  /// After the faults, the operator restores the site even if it could recover.
  bool ends_with_restore = false;
  /// The restores that precede this run. Each has changed the cluster id.
  uint64_t restore_count = 0;
  /// How long sessions keep sending after the cluster has recovered.
  Duration steady_duration = 500ms;

  Timeouts timeouts{4s, 4s};
  bool changes_timeouts = false;
  /// Session limits that the traffic exceeds.
  bool has_pressure = false;
  /// Sessions without traffic that are replaced as they expire. They fill 90% of the table.
  size_t background_session_count = 0;
  Duration rule_push_interval = 2s;

  Duration link_delay_max = 2ms;
  /// If set, the nodes are at sites. Element i is the one-way delay between the two sites other than i.
  std::optional<std::array<Duration, kSiteCapacity>> site_delays;
  Duration bulk_message_duration = 1ms;
  size_t socket_buffer_bytes = 4096;
  int mirror_loss_percent = 0;
  bool mirrors_to_all = false;
  /// If any is set, these trackers read the whole mirror from a tap, and the others get no copies.
  NodeMask tap_trackers;
  /// The routers have no BFD with the trackers, and spread the mirror over all of them.
  bool has_static_mirror = false;
  /// Trackers submit every flow with the shortest class, as under an earlier rule set, and some with a higher proof.
  bool submits_stale_classes = false;
  /// Trackers submit every flow that they lack. This can hide a lost session, so most runs leave it off.
  bool adopts_sessions = false;

  /// A restarted process adopts the table that its predecessor left in memory.
  bool retains_memory = false;
  /// Every image counts as large; see Replica::defer_image.
  bool defers_images = false;
  size_t ring_bytes = size_t{1} << 20;
  size_t chunk_bytes = 512;
  size_t image_log_bytes = 8192;
  size_t slots_per_partition = 128;
  Tick first_tick{1000};

  /// If set, the faults are mild enough that filters that they do not target must stay ready, and every flow must be
  /// established within this time of its submission.
  std::optional<Duration> establishment_delay_max;
  /// Limit 3 excuses only a session that lost its last holder within this time of its establishment.
  Duration lost_session_age_max = kForever;
  /// If false, P5's late bound counts from a restart, and not from the end of the load that follows it.
  bool excuses_load_duration = true;

  [[nodiscard]] size_t get_max_sessions() const {
    return has_pressure ? 20 : 2 * kSessionCount + background_session_count * 11 / 10;
  }
  /// Every push after a restore has a higher serial than those before.
  [[nodiscard]] uint64_t get_first_serial() const { return restore_count * 1'000'000; }
  /// Returns the nodes of `kind` in the first roster.
  [[nodiscard]] NodeMask get_nodes(replication::NodeKind kind) const;
  [[nodiscard]] NodeMask get_nodes() const;
  [[nodiscard]] NodeMask get_site_nodes(size_t site) const;
  /// Returns the one-way delay between the sites of two nodes.
  [[nodiscard]] Duration get_site_delay(size_t first, size_t second) const;
  /// Returns the time after which no fault starts.
  [[nodiscard]] Duration get_fault_window() const;
};

std::string format_nodes(NodeMask nodes);
std::string format_fault(const Fault& fault);
std::string format_scenario(const Scenario& scenario);

inline int64_t to_milliseconds(Duration duration) { return duration / 1ms; }

}  // namespace seawall::simulation
