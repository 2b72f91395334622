#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "replication/model/rule_set.h"
#include "session/table.h"

namespace seawall::replication {

/// The state of one of the site's capacities for sessions.
struct CapacityUsage {
  uint64_t used_count = 0;
  uint64_t capacity = 0;

  [[nodiscard]] uint64_t get_free_count() const { return capacity - std::min(capacity, used_count); }
  [[nodiscard]] bool is_90_percent_full() const { return get_free_count() <= capacity / 10; }
  [[nodiscard]] bool is_95_percent_full() const { return get_free_count() <= capacity / 20; }
};

/// Shares the last tenth of each of the site's capacities, so that floods at some services cannot fill it.
///
/// Sessions are never evicted, so fairness can only limit growth. From the moment that a capacity is 90% full, each
/// service may replace its expired sessions, and grow by 1/1024 of what is free or to 4 sessions. Until the table is
/// 95% full, a remote address also gets 8 strong sessions beyond that. A new primary starts the count again.
class FairGrowth {
 public:
  /// The capacity at index i counts the sessions whose ProofLevel is at most i + 1: the unreserved part of the weak
  /// quota, the whole weak quota, and the table.
  using Usages = std::array<CapacityUsage, 3>;
  static constexpr size_t kTableIndex = 2;
  /// Returns the index of the first capacity that counts a session with `proof`. All later ones count it too.
  static size_t get_first_index(ProofLevel proof) { return static_cast<size_t>(proof) - 1; }

  explicit FairGrowth(SessionTable& table) : table_(table) {}
  FairGrowth(const FairGrowth&) = delete;
  FairGrowth& operator=(const FairGrowth&) = delete;
  ~FairGrowth();

  /// Call it before each decision.
  void set_usages(const Usages& usages, const SessionLimits& limits);
  /// Sets the group of entries that the following calls name by index. It must outlive those calls. Later changes
  /// of the table count for the services of `limits`.
  void set_entries(std::span<const SessionEntry> entries, const SessionLimits& limits);

  /// Returns the index of a capacity that refuses the new session at `entry_index`. Otherwise the caller must insert
  /// it. `count_sessions` returns the sessions of the entry's service.
  std::optional<size_t> admit_session(size_t entry_index,
                                      absl::FunctionRef<uint64_t(const ServiceQuota&)> count_sessions);
  /// Accounts for a new session. The table reports all later changes.
  void count_session(size_t entry_index) {
    if (is_active()) add_growth(entries_[entry_index], service_ids_[entry_index], 1, false);
  }

 private:
  struct Growth {
    int32_t live_change = 0;
    /// The table removes a session seconds after it expired. Crediting those that expired before the episode makes up
    /// for that delay, but frees nothing, so it applies only below 95%.
    int32_t stale_change = 0;
  };

  /// The time for which one capacity has been 90% full.
  struct Episode {
    ExpiryClock start_clock;
    absl::flat_hash_map<uint64_t, Growth> growths;  ///< By service id.
  };

  [[nodiscard]] bool is_active() const { return static_cast<bool>(find_quota_); }
  /// Fills service_ids_, and prefetches what the decisions on entries_ will read.
  void find_services(const SessionLimits& limits);
  void add_growth(const SessionEntry& entry, uint64_t service_id, int32_t change, bool is_removal);
  void handle_table_change(const SessionEntry& entry, int32_t change);
  bool try_admit_by_source(const SessionEntry& entry);

  SessionTable& table_;
  Usages usages_;
  std::array<std::optional<Episode>, 3> episodes_;
  QuotaFinder find_quota_;  ///< Set, and the table observed, only during an episode.
  std::span<const SessionEntry> entries_;
  std::vector<uint64_t> service_ids_;  ///< Parallel to entries_ during an episode.
  absl::flat_hash_map<Address, uint8_t> extra_counts_by_source_;
};

}  // namespace seawall::replication
