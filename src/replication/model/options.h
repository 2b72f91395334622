#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/bytes.h"
#include "base/time.h"
#include "replication/model/roster.h"
#include "replication/model/rule_set.h"
#include "session/tick.h"

namespace seawall::replication {

/// The first byte of every peer message and disk record is the lowest version in this range that represents it.
inline constexpr uint8_t kOldestWireFormatVersion = 2;
inline constexpr uint8_t kWireFormatVersion = 4;
/// Earlier releases mark batches and the records of a disk image with this version. Their fields are the same in all.
inline constexpr uint8_t kFirstWireFormatVersion = 1;

struct ReplicaOptions {
  NodeId id = 0;
  Roster roster;  ///< From the cluster file; it must contain `id`.
  /// The capacity of this node's table. A node with less than the cluster's does not join.
  size_t max_sessions = 0;
  /// The memory for recent batches. A subscriber that falls further behind needs a snapshot.
  size_t ring_bytes_max = size_t{48} << 20;
  /// The higher limit that applies while the ring is too short for a restart.
  size_t busy_ring_bytes_max = 0;
  /// Optional memory that outlives the process, for a copy of the newest batches.
  std::span<uint8_t> retained_log;
  /// Serving a snapshot takes no CPU time from the workers, so their backlog does not slow it.
  bool has_spare_cores = false;
  /// The size at which a batch, or a part of a snapshot or rule set, is sent.
  size_t chunk_bytes = size_t{128} << 10;
  /// A part of the extra sessions ends once this many slots were read for it, which takes about 2 ms.
  size_t extra_part_slot_count = size_t{1} << 19;
  /// A disk image is rewritten when its log is 1 to 2 times the greater of its snapshot and this size.
  size_t image_log_bytes_min = size_t{16} << 20;
  /// The tick at which a new cluster starts.
  Tick first_tick{1000};
  /// The rule set on this node's disk.
  std::optional<RuleSet> stored_rules;
  /// The last argument of Environment::store_last_insert that reached this filter's disk.
  Version stored_last_insert;
  /// The nodes of the cluster file that this node's stored roster lacks, and that it has not seen being removed.
  NodeSet unlisted_nodes;
  /// Validated content that this node pushes as the primary of a cluster that has no rule set. Of the id, only the
  /// version is read.
  std::optional<RuleSet> initial_rules;
  /// The expiry of this node's bootstrap permit; see SiteData.
  Instant bootstrap_deadline = Instant::min();

  /// Refreshes are never refused, so a table can hold somewhat more than max_sessions.
  [[nodiscard]] bool can_hold(uint64_t session_count) const { return session_count <= max_sessions * 3 / 2 + 128; }
};

/// Why a flow is submitted, which decides the limits that apply.
enum class InsertKind : uint8_t {
  kConfirmed,  ///< All limits apply. A higher proof level upgrades an existing session.
  kAdopted,    ///< Observe mode or an import: outside the weak limits, but within max_sessions.
  kLate,       ///< As kConfirmed, but from earlier packets, so it is no evidence of current mirror traffic.
};

struct RulePush {
  uint64_t version = 0;
  /// If set, the push is refused unless this is the newest version. 0 also matches if every set is lost.
  std::optional<uint64_t> expected_version;
  std::string author;
  int64_t push_time = 0;
  /// The caller has validated and compiled it. A set that does not load is never activated.
  SharedBytes content;
  SharedBytes change_log;  ///< May be null.
};

}  // namespace seawall::replication
