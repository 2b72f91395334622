/// What is known about how a rule set came about. It travels and is stored beside the set, so whichever node is the
/// primary continues it. It is no part of the set's content, which therefore stays readable after a downgrade.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "rules/model/spec.h"

namespace seawall::rules {

inline constexpr uint8_t kChangeLogFormatVersion = 1;

enum class ChangeKind : uint8_t { kPolicy, kServers, kOverride };

inline constexpr std::array<EnumName<ChangeKind>, 3> kChangeKindNames{
    {{"policy", ChangeKind::kPolicy}, {"servers", ChangeKind::kServers}, {"override", ChangeKind::kOverride}}};

inline constexpr const char* kExpirySummaryPrefix = "expired ";
/// These changes have no ChangeKind of their own, because commit 6a3d1eb could not read a log that has one.
inline constexpr const char* kCustomerSummaryPrefix = "customer rules of ";
inline constexpr const char* kTokenSummaryPrefix = "token ";

struct ChangeRecord {
  uint64_t version = 0;
  uint64_t request_id = 0;
  int64_t time = 0;  ///< Seconds since 1970, by the primary's clock.
  ChangeKind kind = ChangeKind::kPolicy;
  std::string author;
  std::string summary;  ///< Empty in the record of the policy with which the log began.

  bool operator==(const ChangeRecord&) const = default;
};

/// The key of a number that the log stores for one subject, such as an address or a feed.
enum class AnnotationKey : uint64_t {};

struct ChangeLog {
  /// By ChangeKind, and then for customer rules and for tokens, so that frequent changes of one group displace no
  /// record of another.
  static constexpr std::array<size_t, 5> kRecordCountsMax{128, 1024, 256, 1024, 256};
  static constexpr size_t kReplacedItemCountMax = 32'768;
  /// Of each list. A replaced item can have two more hashes: of its identity, and of its own or its owner's name.
  static constexpr size_t kReplacedHashCountMax = 3 * kReplacedItemCountMax;

  uint64_t policy_version = 0;  ///< Made by the last push or rollback. A file must have a higher number.
  uint64_t file_version = 0;    ///< The number that the file of that push stated.
  uint64_t bulk_version = 0;    ///< The last version that replaced or removed many servers, or a push over an edit.
  /// Every change after this version has a record.
  uint64_t complete_after_version = 0;
  std::vector<ChangeRecord> records;  ///< In ascending order of version.
  /// The 8-byte hashes of the last items that edits replaced or removed, by their origin. A file that has such an item
  /// predates the edit. The identity of an absent item is listed if an edit, and not a push, removed it.
  Bytes replaced_file_items;
  Bytes replaced_edit_items;
  /// The servers come from a set without a log, so an unrecorded edit may have added, changed or removed any.
  bool has_unknown_origins = false;
  /// The origins are unknown although there were pushes, because each of those files was a copy of such a set.
  bool was_copy_pushed = false;
  std::vector<ServerRename> renames;  ///< The last kReplacedItemCountMax, oldest first.
  uint64_t added_hash_count = 0;      ///< Of both lists, including the hashes that they no longer have.
  /// The last version that was stored without a log, and so may be an unrecorded edit. No edit makes version 1.
  uint64_t unrecorded_version = 1;
  /// For a listed hash, a version that had its edit, which so has no precedence in a rollback to that version or a
  /// later one. An edit sets it for identities and names, and a rollback for the hashes that it restores.
  std::map<uint64_t, uint64_t> restored_versions_by_hash;
  /// Numbers below 2^63 that the set's content cannot hold. A backup omits them, and an earlier primary may drop them.
  std::map<AnnotationKey, uint64_t> annotations;

  void add_record(ChangeRecord record);
  /// `version` is that of the edit, or 0 to record none.
  void add_replaced_item(uint64_t hash, Origin origin, uint64_t version = 0);
  /// Forgets `hashes`, of items that a push has replaced or removed after any edit.
  void remove_replaced_items(std::vector<uint64_t> hashes);
  /// Records that a rollback to `version`, whose log was `earlier`, has restored the edits of `hashes`, and of the
  /// hashes that earlier rollbacks restored from that version or an older one.
  void record_restored_edits(std::vector<uint64_t> hashes, uint64_t version, const ChangeLog& earlier);
  /// Completes a rollback to `version`, whose log was `earlier`. Records again the hashes of `earlier` that pushes have
  /// removed since, and removes those that only a rollback to an older version had recorded again.
  void restore_replaced_items(uint64_t version, const ChangeLog& earlier);
  /// Returns the version that is known to have had the edit of `hash`, or else `default_version`.
  uint64_t get_restored_version(uint64_t hash, uint64_t default_version) const;
  /// Returns whether `version` or an older one is known to have had the edit of `hash`.
  bool is_restored_edit_before(uint64_t hash, uint64_t version) const;
  /// Records each of the unlisted `identities` as removed by an edit, unless it already counts as such.
  void ensure_removals_recorded(std::span<const uint64_t> identities);
  /// Records the renames of a change. Both lists are sorted, and have all servers at the addresses that it touches.
  /// `transfers` link the identities of servers that a push gives another address.
  void record_renames(std::span<const Server> previous_servers, std::span<const Server> servers,
                      std::span<const ServerRename> transfers = {});
  /// Returns `hashes`, sorted, with all identities of each renamed server that has one among them.
  std::vector<uint64_t> expand_identities(std::vector<uint64_t> hashes) const;
  std::optional<uint64_t> find_annotation(AnnotationKey key) const;
  bool has_policy_record() const;
  /// Returns the record of `version`, or null.
  const ChangeRecord* find_record(uint64_t version) const;
  /// Returns whether `earlier`, the log of a lower version, records a change that never took effect by this log.
  bool has_abandoned_change(const ChangeLog& earlier) const;
  bool may_have_change_after(uint64_t version, ChangeKind kind) const;
  /// Returns whether the lists still have every removal since `version`, whose log was `earlier`.
  bool has_all_removals_after(uint64_t version, const ChangeLog& earlier) const;
  /// Sets policy_version, and keeps a record of the previous one.
  void start_policy(uint64_t version);
  /// Returns the lowest version that certainly has the policy and the edits that policy_version replaced, and with
  /// `includes_servers` all servers.
  uint64_t find_rollback_version_min(bool includes_servers) const;
  /// Returns the hashes of both lists, sorted.
  std::vector<uint64_t> list_replaced_items() const;
  /// Returns what a backup needs of this log.
  ReplacedItems export_replaced_items() const;

  bool operator==(const ChangeLog&) const = default;
};

uint64_t hash_item(const Server& server);
uint64_t hash_item(const Rule& rule);
uint64_t hash_item(const ServerMode& mode);

// These are the same for every state of an item.
uint64_t hash_identity(const Server& server);
uint64_t hash_identity(const Rule& rule);
uint64_t hash_identity(const ServerMode& mode);

/// Is the same at every address of one IP version, if the server has a name.
uint64_t hash_server_name(const Server& server);
/// Is recorded instead of that if a removal leaves the name at another address.
inline uint64_t hash_partial_removal(const Server& server) { return ~hash_identity(server); }

/// Is present if `address` belongs in Spec::once_shared_addresses, but the set had neither customers nor tokens.
AnnotationKey make_shared_address_key(const Address& address);
/// Of the version of the last assignment of `server_name`, until its scan is recorded.
AnnotationKey make_assignment_version_key(const std::string& server_name);
/// Of the number of prefixes that the part `index` of a feed had at its last update.
AnnotationKey make_feed_part_key(const std::string& name, const FeedSource& source, size_t index);
/// Of the end of a feed's Retry-After, in seconds since 1970.
AnnotationKey make_feed_retry_key(const std::string& name, const FeedSource& source);

/// Returns whether the `[edited]` table of `file` states anything.
bool has_edit_records(const Spec& file);
/// Returns the log of a cluster's first rule set, with what the `[edited]` table of that file states.
ChangeLog make_initial_log(const Spec& file);

/// Includes the origins of the items of `spec`.
Bytes encode_change_log(const ChangeLog& log, const Spec& spec);
/// Without a log, or with one of another format, the whole set counts as pushed under `version`. Throws DecodeError.
ChangeLog decode_change_log(ByteView encoded, uint64_t version);
/// The same, and sets the origins of the items of `spec` and its `replaced_items`.
ChangeLog decode_change_log(ByteView encoded, Spec& spec);

}  // namespace seawall::rules
