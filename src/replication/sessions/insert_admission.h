#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/circular_buffer.hpp>
#include <span>
#include <vector>

#include "replication/core/core.h"
#include "replication/model/token_bucket.h"
#include "replication/sessions/fair_growth.h"
#include "replication/sessions/quota_headroom_cache.h"

namespace seawall::replication {

/// The primary's decision on each confirmed flow: it drops duplicates, enforces the limits, and chooses the timeout
/// class and active_until.
class InsertAdmission {
 public:
  explicit InsertAdmission(Core& core);

  /// Appends to `accepted` what the batch `batch_index` must carry for `submitted`.
  void admit_inserts(std::span<const SessionEntry> submitted, SubmitKind kind, const SessionLimits& limits,
                     uint64_t batch_index, std::vector<SessionEntry>& accepted);
  /// Stops counting the inserts that the table now counts.
  void release_committed();
  /// Returns when an insert was last refused for lack of capacity.
  [[nodiscard]] Instant get_refusal_time() const { return refusal_time_; }
  /// Returns when an insert last found the table 90% full.
  [[nodiscard]] Instant get_pressure_time() const { return pressure_time_; }

 private:
  using HeadroomPosition = QuotaHeadroomCache::Position;

  /// A new session that is appended but not yet committed.
  struct Reservation {
    uint64_t batch_index = 0;
    SessionEntry entry;
    uint64_t service_id = 0;  ///< Set by count_service_reservations.
  };

  void look_up(std::span<const SessionEntry> submitted);
  [[nodiscard]] FairGrowth::Usages compute_usages() const;
  void set_capacities(const SessionLimits& limits);
  /// Counts the table's sessions of the service that has `quota`, to which `key` belongs.
  SessionCounts count_service_sessions(SessionKey key, const ServiceQuota& quota, const SessionLimits& limits) const;
  /// Each returns the counter of the limit that refuses `entry`, or null.
  uint64_t* find_quota_refusal(const SessionEntry& entry, HeadroomPosition headroom, const SessionLimits& limits);
  uint64_t* find_refusal(const SessionEntry& entry, size_t entry_index, SubmitKind kind, const SessionLimits& limits);
  /// `entry_index` is that of `submitted` in the group of admit_inserts.
  void admit_new(const SessionEntry& submitted, size_t entry_index, SubmitKind kind, const SessionLimits& limits,
                 uint64_t batch_index, std::vector<SessionEntry>& accepted);
  /// Finds the service of each reservation first, so it is too slow to call for every insert.
  SessionCounts count_service_reservations(const ServiceQuota& quota, const SessionLimits& limits);
  void count_for_site(const SessionEntry& entry, int32_t change);
  void count_for_service(const Reservation& reservation, int32_t change);

  const SessionTable& table_;
  Counters& counters_;
  const Clock& clock_;
  const Store& store_;
  std::vector<SessionKey> keys_;
  std::vector<StoredSession> stored_;
  std::vector<HeadroomPosition> headroom_positions_;
  boost::circular_buffer<Reservation> reservations_;
  /// This many reservations, from the front, count in reserved_service_counts_.
  size_t assigned_count_ = 0;
  /// Reservations are numbered in order, modulo 2^32.
  uint32_t first_reservation_number_ = 0;
  /// A direct-mapped index by key. A collision only lets a duplicate through, which merges harmlessly.
  std::vector<uint32_t> reservation_numbers_;
  SessionCounts site_counts_;
  SessionCounts reserved_counts_;
  /// Only the services that have a reservation.
  absl::flat_hash_map<uint64_t, SessionCounts> reserved_service_counts_;
  std::array<uint64_t, 3> capacities_{};  ///< As in FairGrowth::Usages.
  uint64_t unproven_count_max_ = 0;
  QuotaHeadroomCache headrooms_;
  FairGrowth fair_growth_;
  TokenBucket weak_rate_;
  double weak_burst_ = 0;
  Instant refusal_time_ = kNever;
  Instant pressure_time_ = kNever;
};

}  // namespace seawall::replication
