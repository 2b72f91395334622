/// The changes that a node asks the primary to apply to the newest rule set.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "rules/changes/server_edit.h"

namespace seawall::rules {

/// Which servers a push leaves listed.
enum class ServerChoice : uint8_t {
  kMerge,    ///< The file's, except where an edit has added, changed or removed a server.
  kKeep,     ///< The current ones.
  kReplace,  ///< The file's.
};

inline constexpr std::array<EnumName<ServerChoice>, 3> kServerChoiceNames{
    {{"merge", ServerChoice::kMerge}, {"keep", ServerChoice::kKeep}, {"replace", ServerChoice::kReplace}}};

/// The number of prefixes of each URL of a feed, and then of its countries and of its ASNs. Empty for a single part.
using FeedPartSizes = std::vector<uint64_t>;

struct Push {
  Bytes encoded_spec;
  ServerChoice server_choice = ServerChoice::kMerge;
  bool is_rollback = false;  ///< The spec is an earlier version, so its number is not compared.
  /// Of a rollback to "the previous policy": the ChangeLog::policy_version for which the spec was chosen.
  std::optional<uint64_t> undone_policy_version;
  /// The change log of the spec, with the origins of its items. Only a rollback and a cluster's first push use it.
  Bytes encoded_log;
  /// The file derives from `rules show` of a set with unknown origins, so it also lists the servers of unrecorded
  /// edits.
  bool has_unknown_origins = false;
  /// Of any copy of `rules show`: the ChangeLog::unrecorded_version of its set, or 0 if it states none.
  uint64_t unrecorded_version = 0;
  std::map<std::string, FeedPartSizes> part_sizes_by_feed;  ///< Of the feeds that were fetched for this push.
};

/// A `server` is an address or the unique name of a listed server. In a block, empty means all servers.
struct Block {
  Prefix source;
  std::string server;
  uint32_t duration_seconds = 0;
};

struct Unblock {
  Prefix source;
  std::string server;
};

struct SetMode {
  std::string server;
  std::optional<Mode> mode;  ///< Unset restores the mode of the protected prefix.
};

struct RemoveExpiredRules {};

/// Replaces the prefixes of the feed `name` by those that were fetched from `source`.
struct FeedUpdate {
  std::string name;
  FeedSource source;
  std::vector<Prefix> prefixes;
  /// Compare-and-swap: the result of hash_feed_prefixes for the list before the fetch began.
  std::optional<uint64_t> expected_hash;
  FeedPartSizes part_sizes;
  /// If it is not 0, the fetch has failed, and this only records the end of its Retry-After, in seconds since 1970.
  uint64_t retry_time = 0;
};

/// A block of one port of a client.
struct Kick {
  Block block;
  uint16_t source_port = 0;
};

/// Replaces the customer rules of the servers named `server_name`.
struct SetCustomerRules {
  std::string server_name;
  std::string tenant;  ///< Unless it is empty, the servers must have this tenant.
  /// Compare-and-swap: no later version may have changed the rules.
  std::optional<uint64_t> rules_version;
  Bytes encoded_rules;
};

/// The primary sets the `creation_time`.
struct CreateToken {
  ApiToken token;
};

struct RevokeToken {
  std::string name;
};

using Operation = std::variant<Push, ServerEdit, Block, Unblock, SetMode, RemoveExpiredRules, FeedUpdate, Kick,
                               SetCustomerRules, CreateToken, RevokeToken>;

/// The result of a node's check of a request against its sessions.
struct SessionCheck {
  uint64_t version = 0;                     ///< The active set, to which the node applied the request.
  std::optional<uint64_t> dependency_hash;  ///< From the ChangeResult of that attempt.
  std::vector<std::string> hazards;         ///< They refuse the request, unless an earlier copy was applied.
};

struct ChangeRequest {
  /// A repeated request has the same id, and takes effect once. Below 2^63.
  uint64_t id = 0;
  /// A version that was active before the request was first sent.
  uint64_t known_version = 0;
  std::string author;
  std::optional<uint64_t> expected_version;
  bool is_confirmed = false;  ///< Apply it whatever its hazards.
  Operation operation;
  std::optional<SessionCheck> session_check;
};

enum class ChangeStatus : uint8_t {
  kApplied,
  kUnchanged,
  kInvalid,
  kRefused,        ///< Its version is stale or unexpected, or it has hazards and is not confirmed.
  kUnknown,        ///< The change log is too short to tell whether an earlier copy was applied.
  kCheckOutdated,  ///< Not applied, because a later change may have altered the result of its SessionCheck.
};

struct ChangeResult {
  ChangeStatus status = ChangeStatus::kUnchanged;
  std::string error;
  uint64_t version = 0;
  size_t server_count = 0;
  bool is_repeated = false;          ///< An earlier copy of the request made `version`.
  std::vector<std::string> notes;    ///< Effects that the author may not expect.
  std::vector<std::string> hazards;  ///< Effects that need confirmation.
  /// Of a repeated rollback: the version that its first copy restored.
  std::optional<uint64_t> restored_version;
  /// Of the servers that determine the effect on sessions. Set only by a change that is applied now, and not encoded.
  std::optional<uint64_t> dependency_hash;
};

uint64_t draw_request_id();
/// Returns the id for a key that a client chose.
uint64_t derive_request_id(std::string_view key);

/// Returns false if only a primary that reads the newest rule format can decode `operation`.
bool is_readable_by_previous_release(const Operation& operation);
Bytes encode_request(const ChangeRequest& request);
/// Throws DecodeError. The values are validated when the request is applied.
ChangeRequest decode_request(ByteView encoded);

Bytes encode_result(const ChangeResult& result);
ChangeResult decode_result(ByteView encoded);

}  // namespace seawall::rules
