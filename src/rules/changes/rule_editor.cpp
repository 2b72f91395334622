#include "rules/changes/rule_editor.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "rules/changes/customer_changes.h"
#include "rules/changes/diff.h"
#include "rules/changes/feed_changes.h"
#include "rules/changes/hazards.h"
#include "rules/changes/impact.h"
#include "rules/changes/item_counter.h"
#include "rules/changes/override_moves.h"
#include "rules/changes/override_rollback.h"
#include "rules/changes/overrides.h"
#include "rules/changes/push_merge.h"
#include "rules/formats/codec.h"
#include "rules/formats/syntax.h"
#include "rules/lookup/block_matcher.h"
#include "rules/model/customer_rule.h"
#include "rules/model/validation.h"

namespace seawall::rules {
namespace {

/// The request is valid, but not for the current version or not without confirmation.
class Refusal : public Error {
 public:
  using Error::Error;
};

class OutdatedCheck : public Error {
 public:
  using Error::Error;
};

/// Each change makes every node compile and store the set, and displaces a record of the history.
constexpr int kTenantChangesPerMinuteMax = 60;
constexpr std::string_view kRollbackSummaryPrefix = "rollback to ";
constexpr std::string_view kMultiServerSummaryPrefix = "servers: ";

uint64_t hash_servers(std::span<const Server> servers) {
  uint64_t hash = 0;
  for (const Server& server : servers) hash += hash_item(server);
  return hash;
}

/// Returns the sorted names of the limit sets or profiles whose change may restrict sessions.
std::vector<std::string> list_restricted_names(const auto& old_items, const auto& new_items) {
  std::vector<std::string> names;
  for (const auto& [name, old_item] : old_items) {
    const auto new_item = new_items.find(name);
    if (new_item != new_items.end() && may_restrict_sessions(old_item, new_item->second)) names.push_back(name);
  }
  return names;
}

/// A prefix in which the listed servers determine how a push affects sessions.
struct Dependency {
  Prefix prefix;
  bool needs_only_addresses = false;  ///< The push changes only what applies to unlisted addresses.

  auto operator<=>(const Dependency&) const = default;
};

std::vector<Dependency> list_push_dependencies(const Spec& current, const Spec& merged) {
  const auto limits_names = list_restricted_names(current.limits, merged.limits);
  const auto profile_names = list_restricted_names(current.profiles, merged.profiles);
  const auto is_restricted = [&](const Policy& policy) {
    return std::ranges::binary_search(limits_names, policy.limits_name) ||
           std::ranges::any_of(policy.services, [&](const Service& service) {
             return std::ranges::binary_search(profile_names, service.profile_name);
           });
  };
  std::vector<Dependency> dependencies;
  for (const Server& server : current.servers) {
    if (is_restricted(server.policy)) dependencies.push_back({make_host_prefix(server.address)});
  }
  const auto add_differences = [&](const Spec& spec, const Spec& other) {
    for (const ProtectedPrefix& entry : spec.protected_prefixes) {
      const auto match = std::ranges::lower_bound(other.protected_prefixes, entry.prefix, {}, &ProtectedPrefix::prefix);
      const bool keeps_mode =
          match != other.protected_prefixes.end() && match->prefix == entry.prefix && match->mode == entry.mode;
      if (!keeps_mode || match->policy != entry.policy || is_restricted(entry.policy))
        dependencies.push_back({entry.prefix, /*needs_only_addresses=*/keeps_mode});
    }
    for (const ServerMode& mode : spec.modes) {
      const auto match = std::ranges::lower_bound(other.modes, mode.address, {}, &ServerMode::address);
      if (match == other.modes.end() || *match != mode) dependencies.push_back({make_host_prefix(mode.address)});
    }
    for (const Server& server : list_missing_servers(spec.servers, other))
      dependencies.push_back({make_host_prefix(server.address)});
  };
  add_differences(current, merged);
  add_differences(merged, current);
  return dependencies;
}

/// Returns the hash of the servers of `current` that determine how a push of `merged` affects sessions.
uint64_t hash_push_dependencies(const Spec& current, const Spec& merged) {
  const auto is_changed_list = [&](const std::string& name) {
    return !merged.lists.contains(name) || merged.lists.at(name) != current.lists.at(name);
  };
  std::vector<Dependency> dependencies = list_push_dependencies(current, merged);
  for (const Rule& rule : current.rules) {
    // An allow rule overrides the closed ports of the servers at its destination.
    if (rule.action != Action::kAllow) continue;
    const AddressMatch& destination = rule.match.destination;
    if (std::ranges::find(merged.rules, rule) != merged.rules.end() &&
        std::ranges::none_of(rule.match.source.list_names, is_changed_list) &&
        std::ranges::none_of(destination.list_names, is_changed_list)) {
      continue;
    }
    if (destination.prefixes.empty() || !destination.list_names.empty()) return hash_servers(current.servers);
    for (const Prefix& prefix : destination.prefixes) dependencies.push_back({prefix});
  }
  sort_unique(dependencies);
  uint64_t hash = 0;
  for (const auto& [prefix, needs_only_addresses] : dependencies) {
    const auto first = std::ranges::lower_bound(current.servers, prefix.address, {}, &Server::address);
    for (const Server& server : std::span(first, current.servers.end())) {
      if (prefix.contains(server.address)) {
        hash += hash_item(needs_only_addresses ? Server{server.address} : server);
      } else if (prefix.address.is_ipv4() || !server.address.is_ipv4()) {  // IPv4 sorts between IPv6 addresses.
        break;
      }
    }
  }
  return hash;
}

std::optional<uint64_t> find_restored_version(std::string_view summary) {
  if (!summary.starts_with(kRollbackSummaryPrefix)) return std::nullopt;
  uint64_t version = 0;
  std::from_chars(summary.begin() + kRollbackSummaryPrefix.size(), summary.end(), version);
  return version;
}

bool has_expired(const Rule& rule, int64_t now) { return rule.expiry_time && *rule.expiry_time <= now; }

/// Returns whether `merged` lacks an item that an edit set in `current`.
bool has_overwritten_edit(const Spec& current, const Spec& merged) {
  const auto is_overwritten = [](const auto& item, const auto& candidates) {
    return item.origin.is_edit && std::ranges::find(candidates, item) == candidates.end();
  };
  return std::ranges::any_of(
             current.servers,
             [&](const Server& server) { return is_overwritten(server, find_servers(merged, server.address)); }) ||
         std::ranges::any_of(current.rules, [&](const Rule& rule) { return is_overwritten(rule, merged.rules); }) ||
         std::ranges::any_of(current.modes, [&](const ServerMode& mode) { return is_overwritten(mode, merged.modes); });
}

/// Returns whether `merged` lacks the source, and so the updates, of a feed of `current`.
bool has_replaced_feed(const Spec& current, const Spec& merged) {
  return std::ranges::any_of(
      current.feeds, [&](const auto& entry) { return !has_feed_source(merged, entry.first, entry.second.source); });
}

/// Records that the edit `version` replaced or removed `item`. Its identity stops a rollback from restoring an older
/// state of it.
void record_replaced_item(const auto& item, bool is_removed, uint64_t version, ChangeLog& log) {
  log.add_replaced_item(hash_item(item), item.origin);
  if (is_removed || !item.origin.is_edit) log.add_replaced_item(hash_identity(item), item.origin, version);
}

/// Records that the edit `version` was the last to decide on an override, even once that no longer exists.
void record_override_key(const OverrideKeys& keys, const auto& item, uint64_t version, ChangeLog& log) {
  log.add_replaced_item(keys.get_key(item), item.origin, version);
}

/// Records that the edit `version` removed an override.
void record_removed_override(const OverrideKeys& keys, const auto& item, uint64_t version, ChangeLog& log) {
  record_replaced_item(item, /*is_removed=*/true, version, log);
  if (keys.get_key(item) != hash_identity(item)) record_override_key(keys, item, version, log);
}

/// Records what the edit `version` did to the servers of `spec`.
void record_replaced_servers(const Spec& spec, const ServerEditPlan& plan, uint64_t version, ChangeLog& log) {
  const std::vector<ServerRename> transfers = list_transfers(spec, plan);
  absl::flat_hash_set<uint64_t> transferred_identities;
  for (const ServerRename& transfer : transfers) transferred_identities.insert(transfer.former_identity);
  std::vector<const Server*> removed_servers;
  absl::flat_hash_set<TransferKey> absent_keys;
  for (const Server& server : plan.replaced_servers) {
    const std::vector<Server>& successors = plan.servers_by_address.at(server.address);
    const auto successor = std::ranges::find(successors, server.name, &Server::name);
    if (successor != successors.end() && *successor == server) continue;  // Only its origin changes.
    record_replaced_item(server, /*is_removed=*/successor == successors.end(), version, log);
    if (successor != successors.end() || server.name.empty() || transferred_identities.contains(hash_identity(server)))
      continue;
    removed_servers.push_back(&server);
    absent_keys.insert(get_transfer_key(server));
  }
  std::vector<Server> previous_servers;
  std::vector<Server> planned_servers;
  for (const auto& [address, servers] : plan.servers_by_address) {
    std::ranges::copy(find_servers(spec, address), std::back_inserter(previous_servers));
    std::ranges::copy(servers, std::back_inserter(planned_servers));
  }
  log.record_renames(previous_servers, planned_servers, transfers);

  for (const Server& server : planned_servers) absent_keys.erase(get_transfer_key(server));
  for (const Server& server : std::span(spec.servers).first(absent_keys.empty() ? 0 : spec.servers.size())) {
    if (absent_keys.contains(get_transfer_key(server)) && !plan.servers_by_address.contains(server.address))
      absent_keys.erase(get_transfer_key(server));
  }
  for (const Server* server : removed_servers) {
    log.add_replaced_item(
        absent_keys.contains(get_transfer_key(*server)) ? hash_server_name(*server) : hash_partial_removal(*server),
        server->origin, version);
  }
}

template <typename Item>
void record_item_moves(const ItemMoves<Item>& moves, uint64_t version, ChangeLog& log) {
  absl::flat_hash_set<uint64_t> added_identities;
  for (const Item& item : moves.added) added_identities.insert(hash_identity(item));
  for (const std::vector<Item>* items : {&moves.ended, &moves.outdated}) {
    for (const Item& item : *items)
      record_replaced_item(item, !added_identities.contains(hash_identity(item)), version, log);
  }
}

/// Makes the `moves` of the overrides of `spec` a part of the edit `version`, which no rollback undoes.
template <typename Item>
void record_edited_moves(const Spec& spec, ItemMoves<Item>& moves, uint64_t version, ChangeLog& log) {
  record_item_moves(moves, version, log);
  const OverrideKeys keys(spec);
  for (const std::vector<Item>* items : {&moves.ended, &moves.outdated}) {
    for (const Item& item : *items) {
      if (keys.get_key(item) != hash_identity(item)) record_override_key(keys, item, version, log);
    }
  }
  for (Item& item : moves.added) item.origin.restored_version = version;
}

/// Returns the moves of the overrides that a push keeps. A mode that only files have set, or that this push sets, is
/// declared for its address.
OverrideMoves plan_push_moves(const Spec& current, const Spec& merged) {
  std::vector<ServerMode> modes;
  std::ranges::copy_if(merged.modes, std::back_inserter(modes), [&](const ServerMode& mode) {
    return mode.origin.is_edit && std::ranges::binary_search(current.modes, mode.address, {}, &ServerMode::address);
  });
  return plan_override_moves(current, compare_servers(current, merged), merged.rules, modes);
}

void append_texts(const std::vector<std::string>& texts, std::vector<std::string>& destination) {
  destination.insert(destination.end(), texts.begin(), texts.end());
}

/// Returns all hashes of each item of `current` that `merged` lacks.
std::vector<uint64_t> hash_displaced_items(const Spec& current, const Spec& merged) {
  std::vector<uint64_t> hashes;
  const auto add_item = [&](const auto& item) { hashes.insert(hashes.end(), {hash_item(item), hash_identity(item)}); };
  const OverrideKeys keys(current);
  const auto add_missing_items = [&](const auto& items, const auto& candidates) {
    for (const auto& item : items) {
      if (std::ranges::find(candidates, item) != candidates.end()) continue;
      add_item(item);
      hashes.push_back(keys.get_key(item));
    }
  };
  for (const Server& server : list_missing_servers(current.servers, merged)) {
    add_item(server);
    hashes.insert(hashes.end(), {hash_server_name(server), hash_partial_removal(server)});
  }
  add_missing_items(current.rules, merged.rules);
  add_missing_items(current.modes, merged.modes);
  return hashes;
}

/// Returns the identities of those of `servers` that `spec` lists in no form.
std::vector<uint64_t> hash_absent_identities(std::span<const Server> servers, const Spec& spec) {
  std::vector<uint64_t> identities;
  for (const Server& server : servers) {
    if (std::ranges::count(find_servers(spec, server.address), server.name, &Server::name) == 0)
      identities.push_back(hash_identity(server));
  }
  return identities;
}

/// Returns whether `merged` adds an item to `current` that an edit had replaced or removed.
bool has_restored_item(const Spec& current, const Spec& merged, const ChangeLog& log) {
  const std::vector<uint64_t> recorded = log.expand_identities(log.list_replaced_items());
  // NOLINTNEXTLINE(readability-suspicious-call-argument): the reverse change displaces the added items
  return std::ranges::any_of(hash_displaced_items(merged, current),
                             [&](uint64_t hash) { return std::ranges::binary_search(recorded, hash); });
}

/// Adds the shipped profiles of `current` to `merged`. An edit leaves one behind when it removes its last server.
void keep_shipped_profiles(const Spec& current, Spec& merged) {
  for (const auto& entry : current.profiles) {
    if (std::ranges::count(get_shipped_profiles(), entry.second) != 0) merged.profiles.insert(entry);
  }
}

/// Returns `rules` with the timed blocks of edits last, sorted by name. No file determines their indexes.
std::vector<Rule> sort_edited_blocks(std::vector<Rule> rules) {
  const auto is_from_file = [](const Rule& rule) { return !rule.origin.is_edit || !is_timed_block(rule); };
  std::ranges::sort(std::ranges::stable_partition(rules, is_from_file), {}, &Rule::name);
  return rules;
}

/// Joins the first few of `phrases`, which stand for `total_count`.
std::string summarize_phrases(std::span<const std::string> phrases, size_t total_count) {
  const auto listed = phrases.first(std::min<size_t>(phrases.size(), 3));
  const size_t omitted_count = total_count - listed.size();
  return fmt::format("{}{}", fmt::join(listed, ", "),
                     omitted_count > 0 ? fmt::format(" and {} more", omitted_count) : "");
}

std::string summarize_changes(const std::vector<Change>& changes) {
  std::vector<std::string> phrases;
  for (const Change& change : std::span(changes).first(std::min<size_t>(changes.size(), 3))) {
    phrases.push_back(describe_change(change));
  }
  return changes.empty() ? "no change" : summarize_phrases(phrases, changes.size());
}

std::string summarize_customers(const CustomerPlan& plan) {
  std::vector<std::string> names;
  names.reserve(plan.customers.size());
  for (const Customer& customer : plan.customers) names.push_back(quote_value(customer.server_name));
  return summarize_phrases(names, names.size());
}

/// With `is_checked`, the summary starts with kMultiServerSummaryPrefix even if only one server changes.
std::string summarize_plan(const ServerEditPlan& plan, bool is_checked) {
  if (plan.added_count + plan.changed_count + plan.removed_count > 1) {
    return fmt::format("{}{} added, {} changed, {} removed", kMultiServerSummaryPrefix, plan.added_count,
                       plan.changed_count, plan.removed_count);
  }
  const char* verb = plan.added_count != 0 ? "added" : (plan.changed_count != 0 ? "changed" : "removed");
  return fmt::format("{}{} server {}", is_checked ? kMultiServerSummaryPrefix : "", verb,
                     to_string(plan.servers_by_address.begin()->first));
}

}  // namespace

RuleEditor::RuleEditor(Spec spec, ByteView encoded_log)
    : spec_(std::move(spec)), log_(decode_change_log(encoded_log, spec_)) {}

ChangeResult RuleEditor::apply_request(const ChangeRequest& request, int64_t now) {
  if (const auto record = std::ranges::find(log_.records, request.id, &ChangeRecord::request_id);
      record != log_.records.end()) {
    return {.status = ChangeStatus::kApplied,
            .version = record->version,
            .server_count = spec_.servers.size(),
            .is_repeated = true,
            .restored_version = find_restored_version(record->summary)};
  }
  if (request.known_version < log_.complete_after_version) {
    return {ChangeStatus::kUnknown,
            "the request is older than the record of changes, and may have taken effect; check `seawall rules "
            "history`, and repeat it at a node that is ready"};
  }
  const bool had_customers_or_tokens = has_customers_or_tokens(spec_);
  Attempt attempt{request, {.version = spec_.version + 1, .request_id = request.id, .time = now}};
  try {
    attempt.record.author = parse_free_text(request.author);
    if (request.expected_version.value_or(spec_.version) != spec_.version) {
      throw Refusal("version {} was expected, but version {} is the newest; see `seawall rules history`",
                    request.expected_version.value_or(0), spec_.version);
    }
    if (request.session_check && !request.session_check->hazards.empty()) {
      throw Refusal("{}", describe_hazards(request.session_check->hazards));
    }
    if (spec_.version >= kVersionMax) throw Error("version {} is the highest possible", spec_.version);
    std::visit([&](const auto& operation) { this->apply_operation(operation, attempt); }, request.operation);
  } catch (const OutdatedCheck& error) {
    return {ChangeStatus::kCheckOutdated, error.what()};
  } catch (const Refusal& refusal) {
    return {ChangeStatus::kRefused, refusal.what()};
  } catch (const Error& error) {
    return {ChangeStatus::kInvalid, error.what()};
  }
  if (!attempt.record.summary.empty()) {
    attempt.result.status = ChangeStatus::kApplied;
    if (!had_customers_or_tokens && has_customers_or_tokens(spec_)) load_once_shared_addresses(spec_, log_);
    move_unused_shared_addresses(spec_, log_);
    spec_.version = attempt.record.version;
    log_.add_record(std::move(attempt.record));
  }
  attempt.result.version = spec_.version;
  attempt.result.server_count = spec_.servers.size();
  return std::move(attempt.result);
}

void RuleEditor::Attempt::require_confirmation() const {
  if (!request.is_confirmed && !result.hazards.empty()) throw Refusal("{}", describe_hazards(result.hazards));
}

void RuleEditor::require_current_check(Attempt& attempt, uint64_t dependency_hash) const {
  dependency_hash >>= 1;  // The codec accepts numbers below 2^63.
  attempt.result.dependency_hash = dependency_hash;
  const std::optional<SessionCheck>& check = attempt.request.session_check;
  if (!check || check->version == spec_.version) return;
  // The sessions of an edit of one server are not counted, so a stream of such edits outdates no check.
  const auto is_later_multi_server_edit = [version = check->version](const ChangeRecord& record) {
    return record.version > version && record.summary.starts_with(kMultiServerSummaryPrefix);
  };
  if (!check->dependency_hash || log_.policy_version > check->version ||
      (check->dependency_hash != dependency_hash && (log_.complete_after_version > check->version ||
                                                     std::ranges::any_of(log_.records, is_later_multi_server_edit)))) {
    throw OutdatedCheck("the sessions were checked against version {}, but version {} is the newest", check->version,
                        spec_.version);
  }
}

void RuleEditor::apply_operation(const Push& push, Attempt& attempt) {
  if (push.undone_policy_version.value_or(log_.policy_version) != log_.policy_version) {
    throw Refusal("version {} changed the policy during the rollback; see `seawall rules history`",
                  log_.policy_version);
  }
  Spec file = decode(push.encoded_spec);
  const ChangeLog restored_log = push.is_rollback ? decode_change_log(push.encoded_log, file) : ChangeLog{};
  const uint64_t file_version = std::exchange(file.version, spec_.version);
  require_spare_versions(file_version, spec_.version);
  for (const Rule& rule : file.rules) {
    if (has_expired(rule, attempt.record.time)) attempt.result.notes.push_back("Rule already expired: " + rule.name);
  }
  std::erase_if(file.rules, [&](const Rule& rule) { return has_expired(rule, attempt.record.time); });
  keep_feed_prefixes(spec_, file);
  keep_customers(spec_, file, attempt.result.notes);
  const std::vector<Server> unlisted_servers = list_missing_servers(file.servers, spec_);
  const Spec file_items{.rules = file.rules, .modes = file.modes};
  Spec merged = merge_push(spec_, log_, std::move(file), push, attempt.result);
  require_same_customer_servers(spec_, merged);
  append_undiverted_notes(merged, file_items.rules, attempt.result.notes);
  OverrideMoves moves = push.is_rollback ? OverrideMoves{} : plan_push_moves(spec_, merged);
  moves.apply_to(merged);
  append_texts(moves.notes, attempt.result.notes);
  const bool is_stale = !push.is_rollback && file_version <= log_.policy_version;
  if (is_stale) keep_shipped_profiles(spec_, merged);
  if (is_stale && sort_edited_blocks(merged.rules) == sort_edited_blocks(spec_.rules)) merged.rules = spec_.rules;
  if (is_stale && file_version == log_.file_version && merged == spec_) {
    const auto is_edited = [](const Server& server) { return server.origin.is_edit; };
    if (std::ranges::equal(merged.servers, spec_.servers, {}, is_edited, is_edited)) return;
  } else if (is_stale) {
    const std::string cause = file_version == log_.policy_version
                                  ? "that number is already in use for other content"
                                  : fmt::format("version {} has changed the policy since", log_.policy_version);
    throw Refusal(
        "version {} is refused, because {}. Check with `seawall rules diff` that the file undoes nobody's change, then "
        "set version = {}",
        file_version, cause, spec_.version + 1);
  }
  if (merged.rules != spec_.rules || merged.lists != spec_.lists) {
    validate_blocks(merged);
    validate_rule_overlap(merged);
  }
  if (const auto feature = find_unreadable_feature(merged, format_max_)) require_format(format_max_ + 1, *feature);
  append_texts(find_hazards(spec_, merged), attempt.result.hazards);
  append_texts(moves.hazards, attempt.result.hazards);
  if (may_undo_unrecorded_edits(log_, push)) {
    add_unrecorded_edit_hazard("overwrite", list_missing_servers(spec_.servers, merged), attempt.result.hazards);
  }
  attempt.require_confirmation();
  require_current_check(attempt, hash_push_dependencies(spec_, merged));

  const bool undoes_edit =
      has_overwritten_edit(spec_, merged) || has_restored_item(spec_, merged, log_) || has_replaced_feed(spec_, merged);
  // The edits that the restored version had recorded are in effect again.
  const std::vector<uint64_t> restored_hashes = log_.expand_identities(restored_log.list_replaced_items());
  std::vector<uint64_t> displaced_hashes = hash_displaced_items(spec_, merged);
  if (push.is_rollback) log_.record_restored_edits(displaced_hashes, file_version, restored_log);
  std::erase_if(displaced_hashes, [&](uint64_t hash) { return std::ranges::binary_search(restored_hashes, hash); });
  log_.remove_replaced_items(std::move(displaced_hashes));
  if (push.is_rollback && push.server_choice != ServerChoice::kKeep)
    log_.restore_replaced_items(file_version, restored_log);
  log_.record_renames(spec_.servers, merged.servers, list_transfers(spec_, compare_servers(spec_, merged)));
  if (push.server_choice == ServerChoice::kKeep && may_lack_unrecorded_edits(log_, push)) {
    // No later push may take these for new entries, because they may be the states that unrecorded edits replaced.
    for (const Server& server : unlisted_servers) log_.add_replaced_item(hash_item(server), {});
    for (const uint64_t hash : hash_absent_identities(unlisted_servers, merged)) log_.add_replaced_item(hash, {});
  } else if (push.server_choice == ServerChoice::kMerge && !push.is_rollback) {
    // A repetition must ignore the same servers, even if this push has changed the one that replaced them.
    log_.ensure_removals_recorded(hash_absent_identities(unlisted_servers, merged));
  }
  // An ended override is recorded only to keep a repetition of the file from adding it, so a rollback restores the
  // others.
  std::erase_if(moves.blocks.ended, [&](const Rule& rule) { return std::ranges::count(file_items.rules, rule) == 0; });
  std::erase_if(moves.modes.ended,
                [&](const ServerMode& mode) { return std::ranges::count(file_items.modes, mode) == 0; });
  record_item_moves(moves.blocks, /*version=*/1, log_);  // They are no edits, so every rollback ignores them.
  record_item_moves(moves.modes, /*version=*/1, log_);
  update_unknown_origins(push, restored_log, log_);
  ChangeRecord& record = attempt.record;
  const std::vector<Change> changes = diff_specs(spec_, merged);
  record.version = std::max(record.version, file_version);
  record.summary = (push.is_rollback ? fmt::format("{}{}: ", kRollbackSummaryPrefix, file_version) : "push: ") +
                   summarize_changes(changes);
  const auto replaced_count = std::ranges::count_if(
      changes, [](const Change& change) { return change.kind == "server" && change.type != ChangeType::kAdded; });
  if (is_large_share(replaced_count, spec_.servers.size()) || undoes_edit) {
    log_.bulk_version = record.version;
  }
  record_removed_neighbours(spec_, merged);
  record_feed_parts(spec_, merged, push, log_);
  log_.start_policy(record.version);
  log_.file_version = push.is_rollback ? record.version : file_version;
  spec_ = std::move(merged);
}

void RuleEditor::apply_operation(const ServerEdit& edit, Attempt& attempt) {
  if (edit.expected_hash && *edit.expected_hash != hash_named_servers(spec_, edit.replaced_names))
    throw Refusal("another change has edited one of these servers since they were read; repeat this change");
  ServerEditPlan plan = plan_server_edit(spec_, edit);
  const bool records_scan = !edit.former_flows.empty();
  if (records_scan && !plan.servers_by_address.empty())
    throw Error("an edit cannot both change servers and record a scan");
  const CustomerPlan customer_plan =
      records_scan ? plan_scan_completion(spec_, edit, log_)
                   : plan_customer_changes(spec_, edit, plan, attempt.record.version, attempt.record.time);
  if (plan.servers_by_address.empty() && customer_plan.customers.empty()) return;
  if (customer_plan.tenant_change_count > 0) require_format(4, "tenants");
  if (auto hazard = find_removal_hazard(plan.removed_count, spec_.servers.size())) attempt.result.hazards = {*hazard};
  append_texts(customer_plan.hazards, attempt.result.hazards);
  OverrideMoves moves = plan_override_moves(spec_, plan, spec_.rules, spec_.modes);
  if (!moves.blocks.added.empty()) {
    Spec moved{.lists = spec_.lists, .rules = spec_.rules};
    moves.apply_to(moved);
    validate_blocks(moved);
  }
  append_texts(moves.hazards, attempt.result.hazards);
  attempt.require_confirmation();
  uint64_t dependency_hash = 0;
  for (const auto& [address, servers] : plan.servers_by_address)
    dependency_hash += hash_servers(find_servers(spec_, address));
  require_current_check(attempt, dependency_hash);

  const auto newly_shared_count = std::ranges::count_if(plan.servers_by_address, [&](const auto& entry) {
    return entry.second.size() > 1 && find_servers(spec_, entry.first).size() == 1;
  });
  if (edit.replaces_existing && newly_shared_count > 0) {
    attempt.result.notes.push_back(
        fmt::format("Addresses that are now shared, because the names and ports differ: {}", newly_shared_count));
  }
  ItemCounter transferred;
  for (const Server& server : plan.transferred_servers) transferred.add_item(server);
  transferred.append_note("Servers that move to a new address", attempt.result.notes);
  append_texts(moves.notes, attempt.result.notes);
  attempt.record.kind = ChangeKind::kServers;
  append_texts(customer_plan.notes, attempt.result.notes);
  attempt.record.summary = plan.servers_by_address.empty()
                               ? (records_scan || !edit.imported_flows.empty() ? "recorded earlier sessions of "
                                                                               : "changed the tenant of ") +
                                     summarize_customers(customer_plan)
                               : summarize_plan(plan, needs_session_check(attempt.request.operation, spec_));
  if (is_large_share(plan.replaced_servers.size(), spec_.servers.size())) log_.bulk_version = attempt.record.version;
  record_replaced_servers(spec_, plan, attempt.record.version, log_);
  record_edited_moves(spec_, moves.blocks, attempt.record.version, log_);
  record_edited_moves(spec_, moves.modes, attempt.record.version, log_);
  moves.apply_to(spec_);
  record_pending_scans(customer_plan, attempt.record.version, log_);
  record_once_shared_addresses(spec_, plan);
  apply_server_plan(spec_, std::move(plan));
  customer_plan.apply_to(spec_);
}

void RuleEditor::apply_operation(const Block& block, Attempt& attempt, uint16_t source_port) {
  if (block.duration_seconds == 0 || block.duration_seconds > kBlockSecondsMax) {
    throw Error("a block lasts from 1 s to 366 days; put a permanent one into the rule file");
  }
  const std::optional<OverrideTarget> target = find_override_target(spec_, block.server);
  const int64_t expiry_time = attempt.record.time + block.duration_seconds + 1;  // `time` is rounded down.
  std::vector<Rule> rules = make_block_rules(block.source, target, source_port);
  for (Rule& rule : rules) {
    rule.expiry_time = expiry_time;
    rule.origin.restored_version = attempt.record.version;
    ItemValidator(spec_).validate_rule(rule);
    if (auto hazard = find_rule_hazard(spec_, rule)) attempt.result.hazards.push_back(*hazard);
  }
  attempt.require_confirmation();
  require_current_check(attempt, target ? hash_servers(find_servers(spec_, target->address)) : 0);
  put_timed_blocks(rules);
  record_override_key(OverrideKeys(spec_), rules[0], attempt.record.version, log_);
  // The name and the address of an unshared server give the same block under two rule names.
  remove_rules(attempt, [&](const Rule& rule) {
    return is_timed_block(rule) && rule.origin.is_edit && rule.name != rules[0].name && rule.match == rules[0].match;
  });
  attempt.record.kind = ChangeKind::kOverride;
  attempt.record.summary =
      fmt::format("blocked {} at {} until {}",
                  source_port == 0 ? to_string(block.source) : to_string(Endpoint{block.source.address, source_port}),
                  target ? target->description : "every server", format_utc_time(expiry_time));
  if (auto note = find_unenforced_note(spec_, target)) attempt.result.notes.push_back(std::move(*note));
  append_undiverted_notes(spec_, rules, attempt.result.notes);
}

void RuleEditor::put_timed_blocks(std::span<const Rule> blocks) {
  const size_t old_count = spec_.rules.size();
  try {
    for (const Rule& block : blocks) {
      const auto existing = std::ranges::find(spec_.rules, block.name, &Rule::name);
      if (existing == spec_.rules.end()) {
        spec_.rules.push_back(block);
      } else if (!is_timed_block(*existing) || existing->match.source != block.match.source ||
                 existing->match.destination != block.match.destination) {
        throw Error("the rule {} is permanent or has other conditions; remove it first", block.name);
      }
    }
    if (spec_.rules.size() > old_count) validate_blocks(spec_);
  } catch (const Error&) {
    spec_.rules.resize(old_count);
    throw;
  }
  for (Rule& existing : std::span(spec_.rules).first(old_count)) {
    const auto block = std::ranges::find(blocks, existing.name, &Rule::name);
    if (block == blocks.end()) continue;
    log_.add_replaced_item(hash_item(existing), existing.origin);
    existing = *block;
  }
}

void RuleEditor::validate_blocks(const Spec& spec) const {
  validate_rule_totals(spec);
  if (format_max_ < 3 && spec.rules.size() > kRuleCountMax) {
    throw Error("a node of commit 6a3d1eb reads at most {} rules, timed blocks included; finish the upgrade first",
                kRuleCountMax);
  }
  validate_block_overlap(spec);
}

void RuleEditor::apply_operation(const Unblock& unblock, Attempt& attempt) {
  const std::optional<OverrideTarget> target = find_override_target(spec_, unblock.server);
  const std::optional<std::string> names =
      remove_rules(attempt, [&](const Rule& rule) { return is_timed_block_of(rule, unblock.source, target); });
  if (!names) {
    throw Error("no timed block has exactly the source {}{}; see `seawall rules blocks`", to_string(unblock.source),
                target ? " and the server " + target->description : "");
  }
  attempt.record.kind = ChangeKind::kOverride;
  attempt.record.summary = "removed " + *names;
  for (const Rule& rule : spec_.rules) {
    const auto contains_source = [&](const Prefix& prefix) { return prefix.contains(unblock.source.address); };
    if (rule.action == Action::kBlock && std::ranges::any_of(rule.match.source.prefixes, contains_source)) {
      attempt.result.notes.push_back(fmt::format("The rule {} still blocks this source", rule.name));
    }
  }
}

void RuleEditor::apply_operation(const SetMode& setting, Attempt& attempt) {
  const std::optional<OverrideTarget> target = find_override_target(spec_, setting.server);
  if (!target) throw Error("the server is empty; give an address or a name");
  if (target->services) {
    throw Error("{} shares its address, and a mode applies to a whole address; give {} to change all its servers",
                target->description, to_string(target->address));
  }
  auto position = std::ranges::lower_bound(spec_.modes, target->address, {}, &ServerMode::address);
  const bool is_listed = position != spec_.modes.end() && position->address == target->address;
  // A rollback may have restored an older edit.
  const bool is_edit_last =
      is_listed && position->origin.is_edit &&
      (position->origin.restored_version == 0 || position->origin.restored_version > log_.policy_version);
  if (is_listed ? position->mode == setting.mode && is_edit_last : !setting.mode) return;
  if (is_listed) {
    setting.mode ? record_replaced_item(*position, /*is_removed=*/false, attempt.record.version, log_)
                 : record_removed_override(OverrideKeys(spec_), *position, attempt.record.version, log_);
    position = spec_.modes.erase(position);
  } else if (spec_.modes.size() == kNamedItemCountMax) {
    throw Error("{} servers have a mode of their own, which is the limit; change their prefix", kNamedItemCountMax);
  }
  if (setting.mode)
    spec_.modes.insert(position,
                       {target->address, *setting.mode, {.is_edit = true, .restored_version = attempt.record.version}});
  attempt.record.kind = ChangeKind::kOverride;
  attempt.record.summary = fmt::format("set the mode of {} to {}", to_string(target->address),
                                       setting.mode ? format_enum(*setting.mode, kModeNames) : "that of its prefix");
}

void RuleEditor::apply_operation(const RemoveExpiredRules& /*operation*/, Attempt& attempt) {
  const auto names = remove_rules(attempt, [&](const Rule& rule) { return has_expired(rule, attempt.record.time); });
  attempt.record.kind = ChangeKind::kOverride;
  if (names) attempt.record.summary = kExpirySummaryPrefix + *names;
  const CustomerPlan plan = plan_customer_expiry(spec_, attempt.record.version, attempt.record.time);
  plan.apply_to(spec_);
  if (names || plan.customers.empty()) return;
  attempt.record.kind = ChangeKind::kServers;
  attempt.record.summary = kCustomerSummaryPrefix + summarize_customers(plan) + " expired";
}

void RuleEditor::apply_operation(const SetCustomerRules& setting, Attempt& attempt) {
  CustomerPlan plan{{make_customer_record(spec_, setting, attempt.record.time)}};
  Customer& record = plan.customers[0];
  const Customer* listed = find_customer(spec_, setting.server_name);
  if (record.encoded_rules != setting.encoded_rules)
    attempt.result.notes.emplace_back("Rules whose `until` has passed are left out");
  if (listed == nullptr ? record.encoded_rules.empty() : record == *listed) return;
  // A server without a tenant loses its record, and so its rules_version, with its last rule.
  const bool may_have_lost_rules = listed == nullptr && setting.rules_version > 0 &&
                                   log_.may_have_change_after(setting.rules_version.value_or(0), ChangeKind::kServers);
  if (setting.rules_version && (*setting.rules_version < record.rules_version || may_have_lost_rules)) {
    throw Refusal("the rules have changed since rules_version {}; read them again, and repeat the change",
                  *setting.rules_version);
  }
  const auto is_recent_change = [&](const ChangeRecord& earlier) {
    return earlier.author == attempt.record.author && std::abs(attempt.record.time - earlier.time) < 60;
  };
  if (!setting.tenant.empty() && std::ranges::count_if(log_.records, is_recent_change) >= kTenantChangesPerMinuteMax)
    throw Refusal("a tenant's token may make {} changes per minute; repeat this one later", kTenantChangesPerMinuteMax);
  require_format(4, "customer rules");
  record.rules_version = attempt.record.version;
  plan.apply_to(spec_);
  attempt.record.kind = ChangeKind::kServers;
  attempt.record.summary = kCustomerSummaryPrefix + summarize_customers(plan) + " changed";
}

void RuleEditor::apply_operation(const CreateToken& creation, Attempt& attempt) {
  ApiToken token = creation.token;
  token.creation_time = attempt.record.time;
  validate_token(token);
  require_format(4, "tokens");
  if (find_token(spec_, token.name) != nullptr)
    throw Refusal("a token is already named {0}; choose another name, or run `seawall tokens revoke {0}`", token.name);
  if (spec_.tokens.size() >= kTokenCountMax) throw Error("{} tokens are the limit; revoke some", kTokenCountMax);
  attempt.record.kind = ChangeKind::kOverride;
  attempt.record.summary = kTokenSummaryPrefix + token.name + " created";
  const auto position = std::ranges::lower_bound(spec_.tokens, token.name, {}, &ApiToken::name);
  spec_.tokens.insert(position, std::move(token));
}

void RuleEditor::apply_operation(const RevokeToken& revocation, Attempt& attempt) {
  if (std::erase_if(spec_.tokens, [&](const ApiToken& token) { return token.name == revocation.name; }) == 0) return;
  attempt.record.kind = ChangeKind::kOverride;
  attempt.record.summary = kTokenSummaryPrefix + revocation.name + " revoked";
}

void RuleEditor::set_format_max(uint32_t format_max, std::vector<std::string> nodes_of_unknown_release) {
  if (format_max < kRuleFormatVersion) nodes_of_unknown_release.clear();
  nodes_of_unknown_release_ = std::move(nodes_of_unknown_release);
  format_max_ = nodes_of_unknown_release_.empty() ? format_max : kRuleFormatVersion - 1;
  if (format_max_ < kRuleFormatVersion) format_max_ = std::max(format_max_, choose_format(spec_));
}

void RuleEditor::require_format(uint32_t format, std::string_view feature) const {
  if (format <= format_max_) return;
  if (!nodes_of_unknown_release_.empty()) {
    throw Refusal(
        "{} may return with {}, which cannot read {}; repeat this when every node runs, or after `seawall cluster "
        "remove`",
        fmt::join(nodes_of_unknown_release_, ", "), get_release_name(format_max_), feature);
  }
  throw Refusal("a node of {} cannot read {}; finish the upgrade first", get_release_name(format_max_), feature);
}

void RuleEditor::apply_operation(const FeedUpdate& update, Attempt& attempt) {
  if (!has_feed_source(spec_, update.name, update.source))
    throw Refusal("a push has changed the source of the list {} during its update", quote_value(update.name));
  const FeedSource source = spec_.feeds.at(update.name).source;
  const AnnotationKey retry_key = make_feed_retry_key(update.name, source);
  if (update.retry_time != 0) {
    if (std::cmp_greater(update.retry_time, kExpiryTimeMax))
      throw Error("retry_time {} is too late", update.retry_time);
    attempt.record.kind = ChangeKind::kOverride;
    attempt.record.summary = fmt::format("postponed the update of the list {} until {}", update.name,
                                         format_utc_time(static_cast<int64_t>(update.retry_time)));
    log_.annotations[retry_key] = update.retry_time;
    return;
  }
  if (update.prefixes.empty()) throw Error("the update of the list {} has no prefix", update.name);
  const std::vector<Prefix>& old_prefixes = spec_.lists.at(update.name);
  const bool is_changed = update.prefixes != old_prefixes;
  if (!is_changed && std::cmp_less_equal(log_.find_annotation(retry_key).value_or(0), attempt.record.time)) return;
  if (is_changed && update.expected_hash && *update.expected_hash != hash_feed_prefixes(old_prefixes))
    throw Refusal("another update has changed the list {} during this download; repeat the update", update.name);
  Spec updated = spec_;
  updated.lists.at(update.name) = update.prefixes;
  validate_spec(updated);
  validate_rule_overlap(updated);
  attempt.result.hazards = find_feed_hazards(update.name, spec_.feeds.at(update.name), old_prefixes, update.prefixes);
  append_texts(find_hazards(spec_, updated), attempt.result.hazards);
  attempt.require_confirmation();
  attempt.record.kind = ChangeKind::kOverride;
  attempt.record.summary = fmt::format("updated the list {} from {} to {} prefixes", update.name, old_prefixes.size(),
                                       update.prefixes.size());
  log_.annotations.erase(retry_key);
  store_part_sizes(update.name, source, update.source == source ? update.part_sizes : FeedPartSizes{}, log_);
  spec_ = std::move(updated);
}

std::optional<std::string> RuleEditor::remove_rules(const Attempt& attempt,
                                                    const std::function<bool(const Rule&)>& is_removed) {
  std::vector<std::string> names;
  const OverrideKeys keys(spec_);
  for (const Rule& rule : spec_.rules) {
    if (!is_removed(rule)) continue;
    names.push_back(rule.name);
    if (!has_expired(rule, attempt.record.time)) {
      record_removed_override(keys, rule, attempt.record.version, log_);
    } else if (rule.origin.is_edit) {  // An expiry is no edit, but completes the one that set the end.
      record_override_key(keys, rule, rule.origin.restored_version, log_);
      if (keys.get_key(rule) != hash_identity(rule))
        log_.add_replaced_item(hash_identity(rule), rule.origin, rule.origin.restored_version);
    }
  }
  std::erase_if(spec_.rules, is_removed);
  return names.empty() ? std::nullopt : std::optional(summarize_phrases(names, names.size()));
}

bool removes_shared_address(const Operation& operation, const Spec& spec) {
  const auto is_shared_address = [&](const std::string& identifier) {
    const std::optional<Address> address = try_parse_address(identifier);
    return address && find_servers(spec, *address).size() > 1;
  };
  const auto* edit = std::get_if<ServerEdit>(&operation);
  return edit != nullptr && std::ranges::any_of(edit->removed_servers, is_shared_address);
}

bool needs_session_check(const Operation& operation, const Spec& spec) {
  if (const auto* edit = std::get_if<ServerEdit>(&operation)) {
    if (!edit->replaced_names.empty()) return edit->replaced_names.size() > 1;
    const bool replaces_one_server =
        edit->added_servers.size() == 1 &&
        edit->removed_servers == std::vector{to_string(edit->added_servers.front().address)};
    return edit->removes_all_others || removes_shared_address(operation, spec) ||
           (edit->added_servers.size() + edit->removed_servers.size() > 1 && !replaces_one_server);
  }
  const auto* block = std::get_if<Block>(&operation);
  return std::holds_alternative<Push>(operation) || std::holds_alternative<FeedUpdate>(operation) ||
         (block != nullptr && block->source != make_host_prefix(block->source.address));
}

void require_spare_versions(uint64_t file_version, uint64_t newest_version) {
  if (file_version <= std::max(uint64_t{1} << 52, newest_version + 1)) return;
  throw Error("version {} would leave too few numbers for later changes; set version = {}", file_version,
              newest_version + 1);
}

std::optional<int64_t> find_next_expiry_time(const Spec& spec) {
  std::optional<int64_t> earliest;
  const auto add_times = [&](const auto& items) {
    for (const auto& item : items) {
      if (item.expiry_time) earliest = std::min(*item.expiry_time, earliest.value_or(INT64_MAX));
    }
  };
  add_times(spec.rules);
  add_times(spec.customers);
  return earliest;
}

}  // namespace seawall::rules
