#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "replication/model/roster.h"
#include "replication/model/routing.h"
#include "replication/model/stage_delays.h"
#include "replication/model/version.h"
#include "session/table.h"

namespace seawall::replication {

enum class Health : uint8_t { kDown, kDegraded, kReady };

std::string_view to_string(Health health);

inline constexpr std::string_view kStalledWorkerReason = "a packet worker is not running";
inline constexpr std::string_view kSilentMirrorReason =
    "no mirror traffic arrives while other trackers get some; repair the mirror link, then run `seawall drain "
    "--resume`";

/// What the packet path needs. The instants are deadlines on this node's clock, so the values stay safe when the
/// replication thread stalls.
struct Lease {
  /// False while the node is starting, draining or catching up.
  bool is_serving = false;
  /// The node is ready before this instant.
  Instant ready_until = Instant::min();
  /// From this instant, workers must observe with ObserverMode::mark_all.
  Instant member_until = Instant::min();
  /// No reachable peer was ahead of this node at this instant. It stands still while the node is ready.
  Instant caught_up_time = Instant::max();
  /// The value of ObserverMode::margin_ticks.
  int32_t margin_ticks = 2;
  /// The trackers that can own flow summaries. It is never empty on a tracker.
  NodeSet usable_trackers;
  /// The other trackers whose messages are overdue, so that summaries may not reach them. It is empty on a filter.
  NodeSet silent_trackers;
  /// The number of filters among which a site-wide budget is divided; at least 1.
  uint32_t filters_in_use = 1;
  /// The filters that routers may use. It has every node unless this one is ready and a voter has named them.
  NodeSet used_filters = ~NodeSet();
  /// The routers that have a session with this node.
  uint32_t router_count = 0;
  /// False after 650 ms, longer than a view change, in which no session could have been established.
  bool has_tracker_quorum = false;
  /// The node is ready only by the grace period for swapping to the active rule set.
  bool is_swapping_rules = false;
  /// The tracker gets no mirror traffic while others do. Routers must see it as degraded; it keeps its other duties.
  bool is_mirror_silent = false;
  /// The filter stays out of use for being behind. It needs Routing::routers_with_other_filter.
  bool is_displaced = false;
  /// Some node has an earlier wire version. It is false on a filter.
  bool is_cluster_mixed = false;

  [[nodiscard]] Health get_health(Instant now) const {
    if (!is_serving) return Health::kDown;
    return now < ready_until ? Health::kReady : Health::kDegraded;
  }
  [[nodiscard]] ObserverMode get_observer_mode(Instant now) const {
    return {.margin_ticks = margin_ticks, .mark_all = now >= member_until, .second = to_hit_second(now)};
  }
  /// A router's BFD session, which last failed at `failure_time`, comes up only while this returns true. The node may
  /// have been paused, so it must have caught up since then, and recently. If its clock stopped too, an older lease
  /// must first be renewed or lapse.
  [[nodiscard]] bool is_accurate_after(Instant failure_time, Instant now) const;
  bool operator==(const Lease&) const = default;
};

enum class EventKind : uint8_t {
  kViewStarted,      ///< `node` is the new primary; `value` is 1 for a recovery view.
  kPrimaryResigned,  ///< This node is no longer the primary.
  kMemberJoined,
  kMemberLeft,
  kMemberLost,
  kHoldStarted,
  kHoldEnded,
  kRulesStored,     ///< `value` is the version.
  kRulesActivated,  ///< `value` is the version.
  kRosterChanged,
  kSnapshotStarted,  ///< `node` is the donor.
  kVerified,
  kDiverged,  ///< The table left the winning chain or failed a digest check.
  kHealthChanged,
  kPressureStarted,
  kPressureEnded,
  kMessageRejected,  ///< `node` sent a malformed message.
  kSnapshotFailed,   ///< `node` is the donor.
  kStillUnready,     ///< `value` is the number of seconds.
};

std::string_view to_string(EventKind kind);

/// Something for the log and the site's history.
struct Event {
  EventKind kind = EventKind::kViewStarted;
  NodeId node = 0;
  uint64_t value = 0;
  std::string description;
};

/// Totals since the process started. The refusals are counted on the primary.
struct Counters {
  uint64_t changes_applied = 0;
  uint64_t batches_applied = 0;
  uint64_t live_bytes_sent = 0;
  uint64_t live_bytes_received = 0;
  uint64_t bulk_bytes_sent = 0;
  uint64_t bulk_bytes_received = 0;
  uint64_t inserts_submitted = 0;
  uint64_t inserts_dropped = 0;  ///< The local queue was full, or the primary did not accept them in time.
  uint64_t refreshes_reported = 0;
  uint64_t inserts_sequenced = 0;
  uint64_t refreshes_sequenced = 0;
  uint64_t refused_table_full = 0;
  uint64_t refused_server_quota = 0;
  uint64_t refused_weak_quota = 0;
  uint64_t refused_weak_cap = 0;
  uint64_t refused_weak_rate = 0;
  uint64_t refused_queue_full = 0;
  uint64_t refused_paused = 0;  ///< Too few nodes were current.
  uint64_t views_started = 0;
  uint64_t recoveries = 0;
  uint64_t holds_started = 0;
  uint64_t snapshots_started = 0;
  uint64_t snapshots_served = 0;
  uint64_t upstream_changes = 0;
  uint64_t divergences = 0;
  uint64_t digest_mismatches = 0;
  uint64_t messages_rejected = 0;
  StageDelays delays;
};

/// Another node as this one last heard it. Voters hear every node; other nodes hear the voters.
struct PeerStatus {
  NodeId id = 0;
  std::string name;
  NodeKind kind = NodeKind::kFilter;
  bool is_member = false;
  bool is_lost = false;
  bool is_reachable = false;
  Health health = Health::kDown;
  Version version;
  uint64_t stored_rule_version = 0;
  uint64_t running_rule_version = 0;
  std::string site;
  std::optional<Duration> site_round_trip;  ///< See SiteMap::find_round_trip.
};

struct Status {
  Health health = Health::kDown;
  std::string unready_reason;  ///< The step that is waiting, and the peers that it waits for; empty when ready.
  Version version;             ///< Unset during a snapshot. Otherwise `digest` and `counts` belong to it.
  uint64_t digest = 0;
  SessionCounts counts;
  uint64_t max_sessions = 0;
  Tick tick;
  View fence;
  std::optional<NodeId> primary;
  std::optional<NodeId> upstream;
  bool is_verified = false;
  bool is_intact = false;
  bool is_member = false;
  bool is_current = false;
  bool is_draining = false;
  bool has_tracker_quorum = false;
  /// Within the last second, the primary refused an insert for lack of capacity, or this node's inserts queued up.
  bool is_under_pressure = false;
  std::optional<double> snapshot_fraction;
  uint64_t lag_batches = 0;
  Duration lag{};             ///< The age of the newest poll that proves this node current.
  Duration hold_remaining{};  ///< Nominal time until the last class's horizon moves again; zero without a hold.
  uint64_t dirty_count = 0;   ///< Refreshes that were reported and are not yet covered.
  uint64_t pending_insert_count = 0;
  /// Each adopted flow that was submitted here between these instants was refused, or has reached this node's table.
  Instant adoptions_decided_after;
  Instant adoptions_decided_before;
  uint64_t disk_rule_version = 0;
  uint64_t stored_rule_version = 0;  ///< The newest accepted version; the next push needs a higher one.
  uint64_t active_rule_version = 0;
  uint64_t running_rule_version = 0;
  uint64_t site_rule_version = 0;  ///< See PeerTable::find_site_rule_version.
  /// The lowest wire version of any node, as far as this node and the voters have heard from it.
  uint8_t cluster_wire_version = 0;
  std::optional<uint8_t> primary_wire_version;
  Routing routing;
  bool is_mirror_silent = false;
  Counters counters;
  std::vector<PeerStatus> nodes;  ///< The whole roster, this node included.
};

}  // namespace seawall::replication
