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
  /// Makes later changes of the table count for the services of `limits`. Other limits need another `limits_id`.
  void set_limits(const SessionLimits& limits, uint64_t limits_id);
  /// Prefetches what the decisions on `entries` will read.
  void prefetch_entries(std::span<const SessionEntry> entries);

  /// Returns the index of a capacity that refuses the new session `entry`. Otherwise the caller must insert it.
  /// `count_sessions` returns the sessions of the entry's service.
  std::optional<size_t> admit_session(const SessionEntry& entry,
                                      absl::FunctionRef<uint64_t(const ServiceQuota&)> count_sessions);
  /// Accounts for a new session. The table reports all later changes.
  void count_session(const SessionEntry& entry) {
    if (is_active()) add_growth(entry, 1, false);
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
    std::vector<Growth> growths;  ///< By find_service_index.

    Growth& get_growth(size_t service_index) {
      if (service_index >= growths.size()) growths.resize(2 * service_index + 1);
      return growths[service_index];
    }
  };

  struct CachedService {
    uint64_t port_hash = 0;  ///< Of the server, transport, port and cache_generation_.
    size_t index = 0;
  };

  [[nodiscard]] bool is_active() const { return static_cast<bool>(find_quota_); }
  [[nodiscard]] uint64_t hash_port(const SessionKey& key) const;
  /// Numbers the services in the order of their first use. A cache saves most look-ups in the rule set.
  size_t find_service_index(const SessionKey& key);
  void add_growth(const SessionEntry& entry, int32_t change, bool is_removal);
  void handle_table_change(const SessionEntry& entry, int32_t change);
  bool try_admit_by_source(const SessionEntry& entry);

  SessionTable& table_;
  Usages usages_;
  std::array<std::optional<Episode>, 3> episodes_;
  QuotaFinder find_quota_;  ///< Set, and the table observed, only during an episode.
  uint64_t limits_id_ = 0;
  uint64_t cache_generation_ = 0;
  absl::flat_hash_map<uint64_t, size_t> service_indexes_;  ///< By service id.
  std::vector<CachedService> service_cache_;               ///< Direct-mapped.
  absl::flat_hash_map<Address, uint8_t> extra_counts_by_source_;
};

}  // namespace seawall::replication
