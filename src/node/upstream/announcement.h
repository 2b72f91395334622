#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <memory>
#include <span>

#include "attacks/event.h"
#include "node/upstream/flow_match.h"
#include "node/upstream/rule_diversions.h"

namespace seawall::upstream {

using attacks::WallTime;

enum class Kind : uint8_t { kFlowSpec, kBlackhole, kDiversion };

inline constexpr std::array<EnumName<Kind>, 3> kKindNames{
    {{"flowspec", Kind::kFlowSpec}, {"blackhole", Kind::kBlackhole}, {"diversion", Kind::kDiversion}}};

/// A route that the trackers announce until `end_time`. It is remembered for a while afterwards.
struct Announcement {
  Kind kind = Kind::kFlowSpec;
  FlowMatch match;             ///< Has only a destination, except for FlowSpec.
  double bits_per_second = 0;  ///< What a FlowSpec rule, or a blackhole during its probe, still passes.
  bool is_manual = false;      ///< It is not renewed.
  std::string attack_id;       ///< May be empty.
  std::string block_name;      ///< Of the block that a diversion enforces; otherwise empty.
  /// A FlowSpec rule may match a service's port, and so a future player.
  bool includes_services = false;
  uint64_t rule_version = 0;  ///< Of the rule set that permitted it. An older rule set is no reason to end it.
  WallTime start_time = 0;
  WallTime end_time = 0;
  WallTime hold = 0;            ///< A renewal moves `end_time` this far ahead.
  WallTime suspension_end = 0;  ///< After a withdrawal by command, the policy does not announce it before this.
  WallTime command_time = 0;  ///< Of the last command. It orders copies before `change_time`, so no renewal undoes one.
  WallTime change_time = 0;
  WallTime retention_end = 0;  ///< Later than every `end_time` that it had, so that an outdated copy cannot revive it.
  std::string end_reason;      ///< Empty if its time has run out, or will.
  /// The FlowSpec rules from which this one was narrowed, the original first.
  std::vector<std::string> ancestor_ids;

  bool is_active(WallTime now) const { return now < end_time; }
  /// A blackhole hides its flood. So one with a rate ends with a probe, in which a FlowSpec rule alone limits all
  /// traffic for its address.
  bool is_probing(WallTime now) const;
  /// Returns a hash of the kind and the match.
  std::string get_id() const;
};

// The form on disk and between trackers.
void to_json(nlohmann::json& encoded, const Announcement& announcement);
void from_json(const nlohmann::json& encoded, Announcement& announcement);
/// Returns the form that the admin API shows.
nlohmann::json describe_announcement(const Announcement& announcement, WallTime now);
/// Returns a text such as "diversion to 198.51.100.10/32".
std::string to_string(const Announcement& announcement);

/// One tracker's announcements. Merging is commutative and idempotent, so trackers converge without a quorum.
class AnnouncementSet {
 public:
  /// Keeps the newer of `announcement` and a known copy, and returns it.
  const Announcement& merge_announcement(const Announcement& announcement);
  /// Stores `announcement` as the successor of any known copy, and returns it with its times of change and retention.
  const Announcement& store_change(Announcement announcement, WallTime now, bool is_command = false);
  void forget_old_entries(WallTime now);

  const Announcement* find_announcement(const std::string& id) const;
  /// Returns the oldest first.
  std::vector<Announcement> list_active(Kind kind, WallTime now) const;
  size_t count_active(Kind kind, WallTime now) const;
  std::vector<Announcement> list_all() const;
  /// Differs between sets with different content.
  uint64_t compute_digest() const;

 private:
  std::map<std::string, Announcement> entries_;  ///< By id.
};

/// The destinations of some diversions.
class DivertedAddresses {
 public:
  DivertedAddresses() = default;
  /// Takes the diversions of `set` that have been active for `age_min` at `now`, and `rule_diversions`.
  DivertedAddresses(const AnnouncementSet& set, WallTime now, WallTime age_min,
                    std::shared_ptr<const RuleDiversions> rule_diversions = nullptr);

  bool contains(const Address& address) const;

 private:
  absl::flat_hash_set<Address> hosts_;
  std::vector<Prefix> prefixes_;
  std::shared_ptr<const RuleDiversions> rule_diversions_;  ///< May be null.
};

}  // namespace seawall::upstream
