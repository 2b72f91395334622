#include "rules/changes/override_rollback.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include "rules/changes/item_counter.h"
#include "rules/changes/override_moves.h"
#include "rules/changes/overrides.h"

namespace seawall::rules {
namespace {

using HashSet = absl::flat_hash_set<uint64_t>;

Address get_address(const Rule& rule) {
  return is_server_block(rule) ? rule.match.destination.prefixes[0].address : Address{};
}
Address get_address(const ServerMode& mode) { return mode.address; }

/// Returns the listed server to which an override of `spec` belongs, or null.
const Server* find_owner(const Spec& spec, const Rule& rule) {
  return is_server_block(rule) ? find_block_owner(rule, find_servers(spec, get_address(rule))) : nullptr;
}

const Server* find_owner(const Spec& spec, const ServerMode& mode) {
  const std::span<const Server> servers = find_servers(spec, mode.address);
  return servers.size() == 1 ? servers.data() : nullptr;
}

/// Returns the key of an override whose owner has `name_hash`, a result of hash_server_name.
uint64_t hash_owned_key(uint64_t name_hash, const Rule& rule) {
  return name_hash + hash_item(Rule{.match = {.source = rule.match.source, .source_ports = rule.match.source_ports}});
}

uint64_t hash_owned_key(uint64_t name_hash, const ServerMode& /*mode*/) { return ~name_hash; }

/// The parser names such a rule by its index in the file.
bool has_generated_name(const Rule& rule) {
  constexpr std::string_view kPrefix = "rule-";
  return rule.name.starts_with(kPrefix) && std::ranges::all_of(rule.name.substr(kPrefix.size()), absl::ascii_isdigit);
}

/// Returns the key of an override whose owner has `address`, and shares the name of `name_hash` with another server.
uint64_t hash_qualified_key(uint64_t name_hash, const Address& address, const auto& item) {
  return hash_owned_key(name_hash + hash_identity(Server{address}), item);
}

uint64_t hash_unowned_key(const Rule& rule) {
  return has_generated_name(rule) ? hash_item(Rule{.match = rule.match}) : hash_identity(rule);
}

uint64_t hash_unowned_key(const ServerMode& mode) { return hash_identity(mode); }

// No edit sets or removes any other rule.
bool is_override(const Rule& rule) { return is_timed_block(rule); }
bool is_override(const ServerMode& /*mode*/) { return true; }

// A mode that only files have set belongs to its address.
bool follows_owner(const Rule& /*rule*/) { return true; }
bool follows_owner(const ServerMode& mode) { return mode.origin.is_edit; }

OverrideMoves plan_moves(const Spec& previous, const ServerEditPlan& plan, std::span<const Rule> rules) {
  return plan_override_moves(previous, plan, rules, {});
}

OverrideMoves plan_moves(const Spec& previous, const ServerEditPlan& plan, std::vector<ServerMode> modes) {
  std::erase_if(modes, [](const ServerMode& mode) { return !follows_owner(mode); });
  return plan_override_moves(previous, plan, {}, modes);
}

/// Returns the change from the servers of `restored` to those of `merged`. A server that a rollback does not restore
/// gives its overrides to no other name.
ServerEditPlan compare_without_renames(const Spec& restored, const Spec& merged) {
  ServerEditPlan plan = compare_servers(restored, merged);
  for (const auto& [address, servers] : plan.servers_by_address) {
    for (const Server& server : find_servers(restored, address)) {
      if (std::ranges::count(servers, server.name, &Server::name) == 0) plan.removed_keys.emplace(address, server.name);
    }
  }
  return plan;
}

class OverrideRollback {
 public:
  OverrideRollback(const Spec& current, const ChangeLog& log, const Spec& restored, bool may_lack_removals,
                   Spec& merged, ChangeResult& result)
      : current_(current),
        log_(log),
        restored_(restored),
        may_lack_removals_(may_lack_removals),
        merged_(merged),
        result_(result) {
    for (const Server& server : restored.servers) restored_names_.insert(hash_server_name(server));
    for (const ServerRename& rename : log.renames) {
      latest_names_[rename.former_identity] = rename.latest_identity;
      former_names_[rename.latest_identity].push_back(rename.former_identity);
    }
  }

  template <typename Item>
  void merge_items(std::vector<Item> Spec::* member, std::string_view kind) {
    absl::flat_hash_map<uint64_t, const Item*> restored_by_identity;
    for (const Item& item : restored_.*member) restored_by_identity[hash_identity(item)] = &item;
    Spec kept;
    std::vector<Item> unlisted_items;  // The rollback takes the servers from their address, where they were before.
    std::set<std::pair<uint64_t, Address>> older_items;  // With their addresses, because a name may have several.
    HashSet kept_keys;
    ItemCounter kept_counter;
    for (const Item& item : current_.*member) {
      if (!is_override(item)) continue;
      const auto entry = restored_by_identity.find(hash_identity(item));
      const Item* earlier = entry == restored_by_identity.end() ? nullptr : entry->second;
      if (!is_later_edit(item, earlier)) {
        older_items.emplace(current_keys_.get_key(item), get_address(item));
        continue;
      }
      kept_keys.insert(current_keys_.get_key(item));
      const bool is_unlisted = earlier != nullptr && to_merged_.move_item(item).empty() &&
                               find_servers(restored_, get_address(item)).empty();
      (is_unlisted ? unlisted_items : kept.*member).push_back(item);
      if (earlier == nullptr || *earlier != item) kept_counter.add_item(item);
    }
    apply_moves(plan_moves(current_, current_plan_, kept.*member), kept);
    std::ranges::move(unlisted_items, std::back_inserter(kept.*member));

    std::vector<Item>& items = merged_.*member;
    items.clear();
    ItemCounter omitted;
    for (Item item : restored_.*member) {
      std::vector<uint64_t> keys{restored_keys_.get_key(item)};  // Those that it had, and would have now.
      bool is_in_effect = false;
      for (const Item& moved : follows_owner(item) ? to_current_.move_item(item) : std::vector{item}) {
        keys.push_back(current_keys_.get_key(moved));
        is_in_effect |= older_items.contains({keys.back(), get_address(moved)});
      }
      if (is_override(item) && !is_in_effect) {
        if (std::ranges::any_of(keys, [&](uint64_t key) { return kept_keys.contains(key); })) continue;
        if (may_be_removed(item, keys)) {
          omitted.add_item(item);
          continue;
        }
      }
      if (item.origin.is_edit && item.origin.restored_version == 0) item.origin.restored_version = restored_.version;
      items.push_back(std::move(item));
    }
    apply_moves(plan_moves(restored_, restored_plan_, items), merged_);
    put_items(std::move(kept.*member), items);

    HashSet merged_keys;
    for (const Item& item : items) merged_keys.insert({hash_identity(item), merged_keys_.get_key(item)});
    ItemCounter removed;
    for (const Item& item : current_.*member) {
      if (!merged_keys.contains(hash_identity(item)) && !merged_keys.contains(current_keys_.get_key(item)))
        removed.add_item(item);
    }
    kept_counter.append_note(fmt::format("{} that stay as edits left them, unlike in the file", kind), result_.notes);
    omitted.append_note(fmt::format("{} not restored, because an edit may have removed them", kind), result_.notes);
    removed.append_note(fmt::format("{} removed", kind), result_.notes);
  }

 private:
  /// `earlier` is the restored item with the identity of the current `item`, or null.
  template <typename Item>
  bool is_later_edit(const Item& item, const Item* earlier) const {
    if (!item.origin.is_edit) return false;
    if (item.origin.restored_version == 0) return earlier == nullptr || *earlier != item;
    if (item.origin.restored_version > restored_.version) return true;
    // An older override stays with a server that the restored version does not know under that name.
    const Server* owner = find_owner(current_, item);
    return owner != nullptr && !restored_names_.contains(hash_server_name(*owner)) &&
           std::ranges::count(find_servers(merged_, owner->address), *owner) != 0;
  }

  /// Returns the results of hash_server_name for all names that `server` has had.
  std::vector<uint64_t> list_name_hashes(const Server& server) const {
    // The log links each former name of a server with its latest one.
    const auto latest = latest_names_.find(hash_server_name(server));
    if (latest == latest_names_.end()) return {hash_server_name(server)};
    std::vector<uint64_t> hashes = former_names_.at(latest->second);
    hashes.push_back(latest->second);
    return hashes;
  }

  bool may_be_removed(const auto& item, std::vector<uint64_t> keys) const {
    const auto is_recorded = [this](uint64_t hash) { return std::ranges::binary_search(recorded_hashes_, hash); };
    const auto is_later_removal = [&](uint64_t key) {
      return is_recorded(key) && !log_.is_restored_edit_before(key, restored_.version);
    };
    const uint64_t identity = hash_identity(item);
    if (const Server* owner = find_owner(restored_, item)) {
      // A key without an address may be that of another server of the name, unless the edit was at this address.
      const bool is_name_sufficient = !restored_keys_.has_shared_name(*owner) || is_later_removal(identity);
      for (const uint64_t name_hash : list_name_hashes(*owner)) {
        keys.push_back(hash_qualified_key(name_hash, owner->address, item));
        if (is_name_sufficient || owner->name.empty()) keys.push_back(hash_owned_key(name_hash, item));
      }
    }
    // An earlier release records only the identity, without a version.
    return (may_lack_removals_ && item.origin.is_edit) || std::ranges::any_of(keys, is_later_removal) ||
           (is_recorded(identity) && !log_.restored_versions_by_hash.contains(identity));
  }

  void apply_moves(const OverrideMoves& moves, Spec& spec) {
    moves.apply_to(spec);
    std::ranges::copy(moves.notes, std::back_inserter(result_.notes));
    std::ranges::copy(moves.hazards, std::back_inserter(result_.hazards));
  }

  /// Each of `added` replaces the item with its identity, or else is appended.
  template <typename Item>
  static void put_items(std::vector<Item> added, std::vector<Item>& items) {
    absl::flat_hash_map<uint64_t, size_t> indexes;
    for (size_t index = 0; index < items.size(); ++index) indexes[hash_identity(items[index])] = index;
    for (Item& item : added) {
      const auto [entry, is_new] = indexes.try_emplace(hash_identity(item), items.size());
      (is_new ? items.emplace_back() : items[entry->second]) = std::move(item);
    }
  }

  const Spec& current_;
  const ChangeLog& log_;
  const Spec& restored_;
  const bool may_lack_removals_;
  Spec& merged_;
  ChangeResult& result_;
  const std::vector<uint64_t> recorded_hashes_ = log_.list_replaced_items();
  const ServerEditPlan current_plan_ = compare_servers(current_, merged_);
  const ServerEditPlan restored_plan_ = compare_without_renames(restored_, merged_);
  const ServerEditPlan undone_plan_ = compare_servers(restored_, current_);
  const Succession to_merged_{current_, current_plan_};
  const Succession to_current_{restored_, undone_plan_};
  const OverrideKeys current_keys_{current_};
  const OverrideKeys restored_keys_{restored_};
  const OverrideKeys merged_keys_{merged_};
  HashSet restored_names_;
  absl::flat_hash_map<uint64_t, uint64_t> latest_names_;
  absl::flat_hash_map<uint64_t, std::vector<uint64_t>> former_names_;
};

}  // namespace

uint64_t OverrideKeys::hash_key(const auto& item) const {
  const Server* owner = find_owner(spec_, item);
  if (owner == nullptr || owner->name.empty()) return hash_unowned_key(item);
  const uint64_t name_hash = hash_server_name(*owner);
  return has_shared_name(*owner) ? hash_qualified_key(name_hash, owner->address, item)
                                 : hash_owned_key(name_hash, item);
}

uint64_t OverrideKeys::get_key(const Rule& rule) const { return hash_key(rule); }

uint64_t OverrideKeys::get_key(const ServerMode& mode) const { return hash_key(mode); }

bool OverrideKeys::has_shared_name(const Server& server) const {
  constexpr size_t kLinearSearchCountMax = 8;  // An edit of one override does not pay for the index.
  if (++lookup_count_ <= kLinearSearchCountMax)
    return std::ranges::count(spec_.servers, get_transfer_key(server), get_transfer_key) > 1;
  if (server_counts_.empty()) {
    for (const Server& listed : spec_.servers) ++server_counts_[get_transfer_key(listed)];
  }
  return server_counts_.at(get_transfer_key(server)) > 1;
}

void roll_back_overrides(const Spec& current, const ChangeLog& log, const Spec& restored, bool may_lack_removals,
                         Spec& merged, ChangeResult& result) {
  OverrideRollback rollback(current, log, restored, may_lack_removals, merged, result);
  rollback.merge_items(&Spec::rules, "Rules");
  rollback.merge_items(&Spec::modes, "Modes");
}

}  // namespace seawall::rules
