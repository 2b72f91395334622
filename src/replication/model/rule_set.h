#pragma once

#include <array>
#include <chrono>
#include <compare>
#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <string>

#include "base/address.h"
#include "base/bytes.h"
#include "replication/model/version.h"
#include "session/entry.h"

namespace seawall::replication {

using SharedBytes = std::shared_ptr<const Bytes>;

/// Names one rule set. Version 0 means "none". `view`, in which the set was accepted, decides between two contents
/// or change logs of one number, of which at most one was activated.
struct RuleSetId {
  uint64_t version = 0;
  View view;
  uint64_t content_hash = 0;
  uint64_t content_size = 0;

  [[nodiscard]] bool has_same_content(const RuleSetId& other) const {
    return version == other.version && content_hash == other.content_hash && content_size == other.content_size;
  }
  auto operator<=>(const RuleSetId&) const = default;
};

/// Returns the id of `content` before any view has accepted it.
RuleSetId make_rule_set_id(uint64_t version, ByteView content);

/// Identifies an initial set in every release.
inline constexpr const char* kInitialRulesAuthor = "rules.toml";

/// A rule set as it travels and is stored. Replication never interprets `content` or `change_log`.
struct RuleSet {
  RuleSetId id;
  std::string author;
  int64_t push_time = 0;  ///< Seconds since 1970 by the pusher's clock.
  SharedBytes content;
  SharedBytes change_log;  ///< May be null. The hash in `id` omits it.

  /// Returns whether this is the rule file that a voter read at a cluster's first start.
  [[nodiscard]] bool is_initial() const { return author == kInitialRulesAuthor; }
  [[nodiscard]] ByteView get_change_log() const { return change_log ? ByteView(*change_log) : ByteView(); }
};

inline constexpr uint64_t kUnlimited = std::numeric_limits<uint64_t>::max();

struct ServiceQuota {
  uint64_t service_id = 0;  ///< The same under the next rule set.
  uint16_t first_port = 0;
  uint16_t last_port = UINT16_MAX;  ///< Narrower services may have some of the ports in between.
  /// Every port from this one up to the one that was looked up belongs to the service.
  uint16_t first_contiguous_port = 0;
  uint64_t session_count_max = kUnlimited;
  uint64_t weak_count_max = kUnlimited;  ///< Counts ProofLevel::kWeak and kMature.
};

using QuotaFinder = std::function<ServiceQuota(const SessionKey&)>;

/// The part of a rule set that the primary enforces.
struct SessionLimits {
  /// Idle timeout by class. Zero marks an unused class, which gets the longest timeout of the others.
  std::array<std::chrono::milliseconds, kTimeoutClassCount> timeouts{};
  uint64_t max_sessions = kUnlimited;  ///< The lower of this and ReplicaOptions::max_sessions applies.
  uint64_t weak_count_max = kUnlimited;
  uint64_t weak_inserts_per_second = kUnlimited;
  /// The share of each weak limit that only ProofLevel::kMature may use.
  uint32_t mature_reserve_percent = 25;
  /// Returns the quota of a flow's service. Without it, services have no quota and no limit on their growth.
  QuotaFinder find_quota;
  /// Optional. Starts the memory reads of `find_quota` for a group of entries.
  std::function<void(std::span<const SessionEntry>)> prefetch_quotas;
  /// False promises that every ServiceQuota::session_count_max is kUnlimited, which saves strong inserts the look-up.
  bool has_session_quotas = true;
  /// Gives a session the timeout class of its service, if that is longer. Without it, a submitted class stands.
  std::function<void(SessionEntry&)> raise_timeout_class;

  [[nodiscard]] SessionEntry apply_timeout_class(SessionEntry entry) const {
    if (raise_timeout_class) raise_timeout_class(entry);
    return entry;
  }
};

}  // namespace seawall::replication
