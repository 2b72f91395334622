#include "rules/changes/push_merge.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>

#include "rules/changes/item_counter.h"
#include "rules/changes/override_rollback.h"
#include "rules/formats/codec.h"
#include "rules/model/validation.h"

namespace seawall::rules {
namespace {

// Only items of one group can conflict.
Address get_group(const Server& server) { return server.address; }
std::string get_group(const Rule& rule) { return rule.name; }
Address get_group(const ServerMode& mode) { return mode.address; }

bool is_conflicting(const Rule& left, const Rule& right) { return left.name == right.name; }
bool is_conflicting(const ServerMode& left, const ServerMode& right) { return left.address == right.address; }

struct MergeContext {
  std::vector<uint64_t> replaced_hashes;
  bool is_rollback = false;
  bool may_have_later_edits = false;  ///< Without hashes, of this kind of item, after the restored version.
};

/// Returns the origin of an item that a file or a restored version has as it is now.
Origin merge_origins(Origin current, Origin file, bool is_rollback) {
  return current.is_edit && !(is_rollback && current.is_set_by_push) ? current : file;
}

/// Replaces `items`, which are the file's, by the merged ones. The file's order stays, and kept items follow.
template <typename Item>
void merge_items(const std::vector<Item>& current, const MergeContext& context, std::string_view kind,
                 std::vector<Item>& items, std::vector<std::string>& notes) {
  absl::flat_hash_map<decltype(get_group(current[0])), absl::InlinedVector<size_t, 1>> indexes_by_group;
  for (size_t index = 0; index < current.size(); ++index) indexes_by_group[get_group(current[index])].push_back(index);
  std::vector<bool> is_in_file(current.size());
  std::vector<bool> is_counted(current.size());
  std::vector<bool> is_replaced(current.size());  // By an item of the file with the same identity.
  ItemCounter kept;
  ItemCounter overwritten;
  ItemCounter removed;
  ItemCounter omitted;
  for (Item& item : std::exchange(items, {})) {
    absl::InlinedVector<size_t, 1> conflicts;
    std::ranges::copy_if(indexes_by_group[get_group(item)], std::back_inserter(conflicts),
                         [&](size_t index) { return is_conflicting(current[index], item); });
    const bool is_current = conflicts.size() == 1 && current[conflicts[0]] == item;
    const auto edited_count =
        std::ranges::count_if(conflicts, [&](size_t index) { return current[index].origin.is_edit; });
    const auto is_recorded = [&](const Item& other) {
      return std::ranges::binary_search(context.replaced_hashes, hash_identity(other));
    };
    // A rollback removes an unrelated server to which a push has given the ports of a removed one.
    const bool is_absent = std::ranges::all_of(conflicts, [&](size_t index) {
      return context.is_rollback && !current[index].origin.is_edit && !is_recorded(current[index]);
    });
    const bool is_removed_by_edit = is_absent && is_recorded(item);
    if ((context.is_rollback && is_removed_by_edit) || (item.origin.is_edit && edited_count == std::ssize(conflicts) &&
                                                        (edited_count > 0 || context.may_have_later_edits))) {
      if (is_absent) omitted.add_item(item);
      continue;
    }
    const bool is_edit_last = conflicts.empty() ? is_removed_by_edit : edited_count == std::ssize(conflicts);
    const bool is_replaced_copy = is_edit_last && std::ranges::binary_search(context.replaced_hashes, hash_item(item));
    const bool is_outdated = !is_current && (is_replaced_copy || (context.is_rollback && edited_count > 0));
    if (is_outdated) {
      kept.add_item(item);
      for (const size_t index : conflicts) is_counted[index] = true;
      continue;
    }
    for (const size_t index : conflicts) {
      // As in an edit, only the sole server at an address can be renamed. Any other edit stays, so validation fails.
      if (current[index].origin.is_edit && indexes_by_group[get_group(item)].size() > 1 &&
          hash_identity(current[index]) != hash_identity(item)) {
        continue;
      }
      if (!is_current && current[index].origin.is_edit) overwritten.add_item(current[index]);
      is_in_file[index] = true;
      if (hash_identity(current[index]) == hash_identity(item)) is_replaced[index] = true;
    }
    if (is_current) item.origin = merge_origins(current[conflicts[0]].origin, item.origin, context.is_rollback);
    items.push_back(std::move(item));
  }
  for (size_t index = 0; index < current.size(); ++index) {
    // The file's form of it was ignored. If it also conflicts with another item of the file, validation fails.
    if (is_counted[index] && !is_replaced[index]) items.push_back(current[index]);
    if (is_counted[index] || is_in_file[index]) continue;
    if (current[index].origin.is_edit) items.push_back(current[index]);
    (current[index].origin.is_edit ? kept : removed).add_item(current[index]);
  }
  kept.append_note(fmt::format("{} that stay as edits left them, unlike in the file", kind), notes);
  overwritten.append_note(fmt::format("{} whose edits the file overwrites", kind), notes);
  omitted.append_note(fmt::format("{} not restored, because an edit may have removed them", kind), notes);
  removed.append_note(fmt::format("{} removed", kind), notes);
}

/// Decides for each of `restored` that has a unique name, and has left its address, whether an edit moved or removed it
/// last. The record of its identity cannot tell, because a push may have listed it at any other address since.
void match_servers_by_name(std::span<const Server> current, std::span<const Server> restored, const ChangeLog& log,
                           MergeContext& context) {
  // An earlier release records no names, and no versions.
  std::vector<uint64_t> unversioned_hashes = log.list_replaced_items();
  std::erase_if(unversioned_hashes, [&](uint64_t hash) { return log.restored_versions_by_hash.contains(hash); });
  unversioned_hashes = log.expand_identities(std::move(unversioned_hashes));
  struct Occurrences {
    absl::InlinedVector<const Server*, 1> current;
    size_t restored_count = 0;
  };
  absl::flat_hash_map<TransferKey, Occurrences> occurrences_by_key;
  for (const Server& server : current) occurrences_by_key[get_transfer_key(server)].current.push_back(&server);
  for (const Server& server : restored) ++occurrences_by_key[get_transfer_key(server)].restored_count;
  std::vector<uint64_t> edited_names;  // Of the servers that `restored` does not know, with their former names.
  for (const Server& server : current) {
    if (server.origin.is_edit && occurrences_by_key.at(get_transfer_key(server)).restored_count == 0)
      edited_names.push_back(hash_server_name(server));
  }
  edited_names = log.expand_identities(std::move(edited_names));
  std::vector<uint64_t>& hashes = context.replaced_hashes;
  std::vector<uint64_t> removed_identities;
  absl::flat_hash_set<uint64_t> restored_identities;
  for (const Server& server : restored) {
    const auto& [listed, restored_count] = occurrences_by_key.at(get_transfer_key(server));
    if (server.name.empty() || restored_count > 1 || listed.size() > 1 ||
        (!listed.empty() && listed[0]->address == server.address))
      continue;
    const bool is_name_removed = std::ranges::binary_search(edited_names, hash_server_name(server)) ||
                                 std::ranges::binary_search(hashes, hash_server_name(server)) ||
                                 std::ranges::binary_search(unversioned_hashes, hash_identity(server));
    if (std::ranges::binary_search(hashes, hash_partial_removal(server)) ||
        (listed.empty() ? is_name_removed : listed[0]->origin.is_edit)) {
      removed_identities.push_back(hash_identity(server));
    } else {
      restored_identities.insert(hash_identity(server));
    }
  }
  std::erase_if(hashes, [&](uint64_t hash) { return restored_identities.contains(hash); });
  std::ranges::copy(removed_identities, std::back_inserter(hashes));
  sort_unique(hashes);
}

/// Returns `servers`, with those that conflict with no server of `file` marked as edited.
std::vector<Server> mark_unlisted_servers(std::vector<Server> servers, const Spec& file, bool is_temporary,
                                          std::vector<std::string>& notes) {
  ItemCounter marked;
  for (Server& server : servers) {
    const auto is_listed = [&](const Server& listed) { return rules::is_conflicting(server, listed); };
    if (server.origin.is_edit || std::ranges::any_of(find_servers(file, server.address), is_listed)) continue;
    server.origin.is_edit = true;
    marked.add_item(server);
  }
  marked.append_note(fmt::format("Servers of unknown origin that {} (`--servers replace` removes them)",
                                 is_temporary ? "stay" : "now count as edited"),
                     notes);
  return servers;
}

/// Clears the marks that mark_unlisted_servers() added to the servers of `current` from those of `merged`.
void unmark_unlisted_servers(const Spec& current, const std::vector<Server>& marked, Spec& merged) {
  std::vector<Server> unlisted;
  for (size_t index = 0; index < marked.size(); ++index) {
    if (marked[index].origin.is_edit && !current.servers[index].origin.is_edit) unlisted.push_back(marked[index]);
  }
  for (Server& server : merged.servers) {
    if (std::ranges::count(std::ranges::equal_range(unlisted, server.address, {}, &Server::address), server) != 0)
      server.origin = {};
  }
}

/// The last change before the log began counts as a push, which a rollback to its predecessor undoes entirely.
bool is_rollback_to_predecessor(const ChangeLog& log, const Push& push) {
  return push.is_rollback &&
         (push.undone_policy_version || decode_header(push.encoded_spec).version + 1 == log.policy_version);
}

/// Returns whether `push` is a copy of `rules show` that is not known to contain the last unrecorded edit.
bool is_outdated_copy(const ChangeLog& log, const Push& push) {
  const bool is_copy = push.has_unknown_origins || push.unrecorded_version != 0;
  return is_copy && log.unrecorded_version > 1 && push.unrecorded_version != log.unrecorded_version;
}

/// Returns whether the servers may differ from the file of `push` by unrecorded edits. An earlier version or an
/// outdated copy lacks them, whatever was pushed since. Any other file is compared once: the first copy, and the first
/// file that is no copy.
bool may_predate_unrecorded_edits(const ChangeLog& log, const Push& push) {
  if (push.is_rollback)
    return decode_header(push.encoded_spec).version < log.unrecorded_version && !is_rollback_to_predecessor(log, push);
  return is_outdated_copy(log, push) || (log.has_unknown_origins && !(push.has_unknown_origins && log.was_copy_pushed));
}

/// Prepares a rollback to `version`, whose items are `restored_items`. An edit that an earlier rollback restored, and
/// that is not newer than `version`, has no precedence over that version, so it counts as a file's item.
void prepare_rollback(uint64_t version, std::vector<Server>& current, std::vector<Server>& restored_items) {
  for (Server& item : current) {
    if (item.origin.restored_version != 0 && item.origin.restored_version <= version) item.origin = {};
  }
  for (Server& item : restored_items) {
    if (item.origin.is_edit && item.origin.restored_version == 0) item.origin.restored_version = version;
  }
}

}  // namespace

bool may_lack_unrecorded_edits(const ChangeLog& log, const Push& push) {
  return log.unrecorded_version > 1 && may_predate_unrecorded_edits(log, push);
}

void update_unknown_origins(const Push& push, const ChangeLog& restored_log, ChangeLog& log) {
  if (!push.is_rollback) {
    log.has_unknown_origins &= push.has_unknown_origins || is_outdated_copy(log, push);
    log.was_copy_pushed = log.has_unknown_origins;
  } else if (push.server_choice != ServerChoice::kKeep) {  // Otherwise it compares the servers with no file.
    // Such a rollback counts as an outdated copy, after which a new one can remove the servers that it kept.
    const bool has_unknown_origins = log.has_unknown_origins || restored_log.has_unknown_origins;
    const bool is_outdated = has_unknown_origins && may_undo_unrecorded_edits(log, push);
    log.was_copy_pushed = restored_log.was_copy_pushed || is_outdated;
    log.has_unknown_origins = restored_log.has_unknown_origins || is_outdated;
  }
}

bool may_undo_unrecorded_edits(const ChangeLog& log, const Push& push) {
  return push.server_choice == ServerChoice::kMerge && may_lack_unrecorded_edits(log, push);
}

std::vector<Server> list_missing_servers(std::span<const Server> servers, const Spec& spec) {
  std::vector<Server> missing_servers;
  std::ranges::copy_if(servers, std::back_inserter(missing_servers), [&](const Server& server) {
    return std::ranges::count(find_servers(spec, server.address), server) == 0;
  });
  return missing_servers;
}

void add_unrecorded_edit_hazard(std::string_view verb, std::span<const Server> servers,
                                std::vector<std::string>& hazards) {
  ItemCounter counter;
  for (const Server& server : servers) counter.add_item(server);
  counter.append_note(
      fmt::format("{} servers whose edits commit 1fad856 did not record (`--servers keep` leaves them as they are)",
                  verb),
      hazards);
}

Spec merge_push(Spec current, const ChangeLog& log, Spec file, const Push& push, ChangeResult& result) {
  std::vector<std::string>& notes = result.notes;
  const uint64_t file_version = decode_header(push.encoded_spec).version;
  const Spec restored =
      push.is_rollback
          ? Spec{.version = file_version, .servers = file.servers, .rules = file.rules, .modes = file.modes}
          : Spec{};
  const bool may_lack_removals =
      push.is_rollback && !log.has_all_removals_after(file_version, decode_change_log(push.encoded_log, file_version));
  std::vector<uint64_t> replaced_hashes = log.list_replaced_items();
  if (push.is_rollback) {
    std::erase_if(replaced_hashes, [&](uint64_t hash) { return log.is_restored_edit_before(hash, file_version); });
    if (push.server_choice != ServerChoice::kKeep) prepare_rollback(file_version, current.servers, file.servers);
    // The restored version has its own marks of `--servers keep`. If it is older than the last unrecorded edit, the
    // current marks may be the only protection of such edits.
    if (push.server_choice != ServerChoice::kKeep && file_version >= log.unrecorded_version) {
      for (Server& server : current.servers) {
        if (server.origin.is_set_by_push) server.origin = {};
      }
    }
  }
  MergeContext context{log.expand_identities(std::move(replaced_hashes)), push.is_rollback,
                       may_lack_removals && log.may_have_change_after(file_version, ChangeKind::kServers)};
  if (push.server_choice == ServerChoice::kMerge) {
    const bool may_remove_servers = !log.has_unknown_origins || !may_predate_unrecorded_edits(log, push);
    if (is_outdated_copy(log, push) && !file.servers.empty()) {
      notes.emplace_back(
          "The file is a copy that may lack edits made under commit 1fad856. To change its servers without "
          "`--confirm`, or to remove them, continue from a new `seawall rules show`");
    }
    // The origins stay unknown after these, so every later change that may predate the servers keeps them too.
    const bool is_mark_temporary = !may_remove_servers && (push.is_rollback || is_outdated_copy(log, push));
    const std::vector<Server> servers =
        may_remove_servers ? current.servers : mark_unlisted_servers(current.servers, file, is_mark_temporary, notes);
    if (push.is_rollback) match_servers_by_name(servers, file.servers, log, context);
    merge_items(servers, context, "Servers", file.servers, notes);
    if (is_mark_temporary) unmark_unlisted_servers(current, servers, file);
  } else if (push.server_choice == ServerChoice::kKeep) {
    file.servers = current.servers;
    for (Server& server : file.servers) {
      if (!server.origin.is_edit) server.origin = {.is_edit = true, .is_set_by_push = true};
    }
  } else {
    for (Server& server : file.servers) {
      for (const Server& listed : find_servers(current, server.address)) {
        if (listed == server) server.origin = merge_origins(listed.origin, server.origin, push.is_rollback);
      }
    }
  }
  if (push.is_rollback) {
    std::ranges::sort(file.servers, {}, &Server::get_key);
    roll_back_overrides(current, log, restored,
                        may_lack_removals && log.may_have_change_after(file_version, ChangeKind::kOverride), file,
                        result);
  } else {
    merge_items(current.rules, context, "Rules", file.rules, notes);
    merge_items(current.modes, context, "Modes", file.modes, notes);
  }
  normalize_spec(file);
  try {
    validate_spec(file);
  } catch (const Error& error) {
    throw Error("the file does not fit the servers, blocks or modes that edits have set: {}", error.what());
  }
  return file;
}

}  // namespace seawall::rules
