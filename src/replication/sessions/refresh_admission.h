#pragma once

#include <vector>

#include "replication/core/core.h"

namespace seawall::replication {

/// A refresh restores a session that the table lacks, even above max_sessions. So that the slots suffice, a node drops
/// such sessions once its table has this many. The primary's limit is higher, so no node waits for it forever.
inline uint64_t compute_resubmission_limit(const ReplicatedState& state) { return state.max_sessions * 7 / 5 + 64; }

/// What the primary knows of the node that has submitted refreshes.
enum class ReporterState : uint8_t {
  kUnknown,
  /// A member since before the last tick, which encoded them from a recent table.
  kContinuous,
  /// It was lost until after the last tick. Its hits may be of any age, so a live session gets no extension for them,
  /// which would count from now. A session that still has traffic gets it in the next tick.
  kRejoined,
};

/// The primary's handling of reported hits: it drops duplicates and stamps active_until. It refuses none of a session
/// in the table.
///
/// No later value can raise the proof of a strong session, so its refresh is stamped in its encoded form, without a
/// look-up. A weak one is looked up, because its reporter may not have applied an upgrade yet. So is every
/// refresh of a reporter that may have missed a change of the session's timeout class.
class RefreshAdmission {
 public:
  explicit RefreshAdmission(Core& core)
      : table_(core.table), counters_(core.counters), store_(core.store), recent_terms_(core.options.chunk_bytes / 2) {}

  /// Appends to `accepted` the encoded entries that the log needs for `submitted`, and returns their count. `limits`
  /// is null until this node has loaded a rule set.
  size_t admit_refreshes(ByteView submitted, ReporterState reporter, const SessionLimits* limits, Bytes& accepted);

 private:
  /// Returns `submitted` without the absent sessions that the table has no room for.
  ByteView remove_excess_sessions(ByteView submitted, size_t accepted_bytes);
  /// Takes one group from the front of `submitted`, and leaves the entries that need a look-up in `weak_entries_`.
  size_t admit_strong_refreshes(ByteView& submitted, bool may_have_stale_classes, Bytes& accepted);
  size_t admit_weak_refreshes(ReporterState reporter, const SessionLimits* limits, Bytes& accepted);

  const SessionTable& table_;
  Counters& counters_;
  const Store& store_;
  /// A two-way cache of the keyed hashes of admitted entries, with their stamps. A miss only lets a duplicate
  /// through, which merges harmlessly.
  std::vector<std::array<uint64_t, 2>> recent_terms_;
  Bytes fitting_entries_;
  std::vector<SessionEntry> weak_entries_;
  std::vector<SessionEntry> stamped_entries_;
  std::vector<SessionKey> keys_;
  std::vector<StoredSession> stored_;
};

}  // namespace seawall::replication
