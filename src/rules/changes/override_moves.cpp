#include "rules/changes/override_moves.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>

#include "rules/changes/change_log.h"
#include "rules/changes/item_counter.h"
#include "rules/changes/overrides.h"
#include "rules/changes/push_merge.h"

namespace seawall::rules {
namespace {

bool has_name(std::span<const Server> servers, const std::string& name) {
  return std::ranges::count(servers, name, &Server::name) != 0;
}

/// A moved override counts as an edit, of the version of `origin`. No rollback keeps one that only a file had set.
Origin make_moved_origin(Origin origin) {
  return {.is_edit = true, .restored_version = origin.is_edit ? origin.restored_version : 1};
}

/// Returns the rules that continue `block`: none if it ends, and no value if it stays as it is.
std::optional<std::vector<Rule>> move_block(const Rule& block, const Succession& succession) {
  const Address& address = block.match.destination.prefixes[0].address;
  const std::span<const Server> previous = succession.list_previous_servers(address);
  if (previous.empty() || (is_address_block(block) && succession.count_staying_servers(address) > 0))
    return std::nullopt;
  const Server* owner = find_block_owner(block, previous);
  if (owner == nullptr && !is_address_block(block)) return std::nullopt;
  const Server* next = owner == nullptr ? nullptr : succession.find_next_state(*owner);
  if (next == nullptr && owner != nullptr) next = succession.find_remaining_entry(*owner);
  if (next == nullptr) return std::vector<Rule>();
  const bool is_shared = succession.list_servers(next->address).size() > 1;
  std::vector<Rule> rules =
      make_block_rules(block.match.source.prefixes[0], make_server_target(*next, is_shared), get_blocked_port(block));
  for (Rule& rule : rules) {
    rule.expiry_time = block.expiry_time;
    rule.origin = make_moved_origin(block.origin);
  }
  return rules;
}

void plan_block_moves(std::span<const Rule* const> blocks, std::span<const Rule> all_rules,
                      const Succession& succession, OverrideMoves& moves) {
  std::map<std::string, Rule> added_by_name;
  std::vector<const Rule*> moved_blocks;
  ItemCounter ended;
  for (const Rule* block : blocks) {
    const std::optional<std::vector<Rule>> rules = move_block(*block, succession);
    if (!rules) continue;
    if (rules->empty()) {
      moves.blocks.ended.push_back(*block);
      ended.add_item(*block);
      continue;
    }
    moved_blocks.push_back(block);
    for (const Rule& rule : *rules) {
      Rule& added = added_by_name.try_emplace(rule.name, rule).first->second;
      if (added.expiry_time < rule.expiry_time) added = rule;
    }
  }
  // A moved block replaces one that stays only if it lasts longer.
  const absl::flat_hash_set<const Rule*> affected_blocks(blocks.begin(), blocks.end());
  for (const Rule& rule : all_rules) {
    const auto added = added_by_name.find(rule.name);
    if (added != added_by_name.end() && !affected_blocks.contains(&rule) &&
        added->second.expiry_time <= rule.expiry_time)
      added_by_name.erase(added);
  }
  for (const Rule* block : moved_blocks) {
    const auto added = added_by_name.find(block->name);
    if (added != added_by_name.end() && added->second == *block) {
      added_by_name.erase(added);
    } else {
      moves.blocks.outdated.push_back(*block);
    }
  }
  for (auto& [name, rule] : added_by_name) moves.blocks.added.push_back(std::move(rule));
  ended.append_note("Timed blocks that end with their server", moves.notes);
}

void plan_mode_moves(std::span<const ServerMode* const> modes, const Succession& succession, OverrideMoves& moves) {
  ItemCounter ended;
  ItemCounter inherited;
  ItemCounter lost;
  for (const ServerMode* mode : modes) {
    const std::span<const Server> previous = succession.list_previous_servers(mode->address);
    if (previous.empty() || succession.count_staying_servers(mode->address) > 0) {
      if (previous.size() > 1) continue;  // It can only have been set for the whole address.
      for (const Server& server : succession.list_servers(mode->address)) {
        if (!has_name(previous, server.name)) inherited.add_item(server);
      }
      continue;
    }
    const Server* next = previous.size() == 1 ? succession.find_next_state(previous[0]) : nullptr;
    if (next != nullptr && succession.list_servers(next->address).size() == 1) {
      moves.modes.outdated.push_back(*mode);
      moves.modes.added.push_back({next->address, mode->mode, make_moved_origin(mode->origin)});
      continue;
    }
    if (next != nullptr) lost.add_item(*next);
    moves.modes.ended.push_back(*mode);
    ended.add_item(*mode);
  }
  ItemCounter moved;
  for (const ServerMode& mode : moves.modes.added) moved.add_item(mode);
  moved.append_note("Modes that move with their server, to", moves.notes);
  ended.append_note("Modes that end with their server", moves.notes);
  inherited.append_note(
      "give servers a mode that their address had before them (`seawall rules mode ADDRESS default` ends it)",
      moves.hazards);
  lost.append_note("end the mode of servers that move to a shared address", moves.hazards);
}

/// An added item also replaces another one of its key.
template <typename Item, typename Key>
void apply_moves(const ItemMoves<Item>& moves, Key Item::* key, std::vector<Item>& items) {
  absl::flat_hash_set<Key> removed_keys;
  for (const std::vector<Item>* list : {&moves.ended, &moves.outdated, &moves.added}) {
    for (const Item& item : *list) removed_keys.insert(item.*key);
  }
  if (removed_keys.empty()) return;
  std::erase_if(items, [&](const Item& item) { return removed_keys.contains(item.*key); });
  items.insert(items.end(), moves.added.begin(), moves.added.end());
}

}  // namespace

Succession::Succession(const Spec& previous, const ServerEditPlan& plan) : previous_(previous), plan_(plan) {
  for (const auto& [address, servers] : plan.servers_by_address) {
    const std::span<const Server> listed = find_servers(previous, address);
    for (const Server& server : servers) {
      if (!has_name(listed, server.name)) differences_[get_transfer_key(server)].arrivals.push_back(&server);
    }
    for (const Server& server : listed) {
      if (!has_name(servers, server.name)) ++differences_[get_transfer_key(server)].departure_count;
    }
  }
  if (plan.removed_keys.empty()) return;
  for (const Server& server : previous.servers) {
    const auto difference = differences_.find(get_transfer_key(server));
    if (server.name.empty() || difference == differences_.end()) continue;
    for (const Server& entry : list_servers(server.address)) {
      if (entry.name == server.name) difference->second.remaining_entry = &entry;
    }
  }
}

const Server* Succession::find_remaining_entry(const Server& server) const {
  const auto difference = differences_.find(get_transfer_key(server));
  const bool is_removed = plan_.removed_keys.contains({server.address, server.name});
  return is_removed && difference != differences_.end() ? difference->second.remaining_entry : nullptr;
}

const Server* Succession::find_next_state(const Server& server) const {
  const bool is_removed = plan_.removed_keys.contains({server.address, server.name});
  if (is_removed && server.name.empty()) return nullptr;
  const Server* successor = find_successor(server, list_previous_servers(server.address), list_servers(server.address));
  if (successor != nullptr && successor->name == server.name) return successor;
  if (const Server* transferred = find_transfer(server)) return transferred;
  const bool is_renamed = successor != nullptr && find_transfer(*successor) == nullptr && !is_removed;
  return is_renamed ? successor : nullptr;
}

size_t Succession::count_staying_servers(const Address& address) const {
  return std::ranges::count_if(list_previous_servers(address), [&](const Server& server) {
    const Server* next = find_next_state(server);
    return next != nullptr && next->address == address;
  });
}

std::vector<Rule> Succession::move_item(const Rule& rule) const {
  if (!is_server_block(rule) || !plan_.servers_by_address.contains(rule.match.destination.prefixes[0].address))
    return {rule};
  return move_block(rule, *this).value_or(std::vector{rule});
}

std::vector<ServerMode> Succession::move_item(const ServerMode& mode) const {
  if (!plan_.servers_by_address.contains(mode.address)) return {mode};
  OverrideMoves moves;
  plan_mode_moves(std::array{&mode}, *this, moves);
  return moves.modes.ended.empty() && moves.modes.added.empty() ? std::vector{mode} : moves.modes.added;
}

const Server* Succession::find_transfer(const Server& server) const {
  const Difference& difference = differences_.at(get_transfer_key(server));
  const bool is_unique = !server.name.empty() && difference.arrivals.size() == 1 && difference.departure_count == 1;
  return is_unique ? difference.arrivals[0] : nullptr;
}

ServerEditPlan compare_servers(const Spec& previous, const Spec& next) {
  ServerEditPlan plan;
  for (const auto& [spec, other] : {std::pair{&previous, &next}, {&next, &previous}}) {
    for (const Server& server : list_missing_servers(spec->servers, *other)) {
      const std::span<const Server> servers = find_servers(next, server.address);
      plan.servers_by_address.try_emplace(server.address, servers.begin(), servers.end());
    }
  }
  return plan;
}

void OverrideMoves::apply_to(Spec& spec) const {
  apply_moves(blocks, &Rule::name, spec.rules);
  apply_moves(modes, &ServerMode::address, spec.modes);
  if (!modes.added.empty()) std::ranges::sort(spec.modes, {}, &ServerMode::address);
}

OverrideMoves plan_override_moves(const Spec& previous, const ServerEditPlan& plan, std::span<const Rule> rules,
                                  std::span<const ServerMode> modes) {
  std::vector<const Rule*> affected_blocks;
  for (const Rule& rule : rules) {
    if (is_server_block(rule) && plan.servers_by_address.contains(rule.match.destination.prefixes[0].address))
      affected_blocks.push_back(&rule);
  }
  std::vector<const ServerMode*> affected_modes;
  for (const ServerMode& mode : modes) {
    if (plan.servers_by_address.contains(mode.address)) affected_modes.push_back(&mode);
  }
  OverrideMoves moves;
  if (affected_blocks.empty() && affected_modes.empty()) return moves;
  const Succession succession(previous, plan);
  plan_block_moves(affected_blocks, rules, succession, moves);
  plan_mode_moves(affected_modes, succession, moves);
  return moves;
}

std::vector<ServerRename> list_transfers(const Spec& previous, const ServerEditPlan& plan) {
  const Succession succession(previous, plan);
  std::vector<ServerRename> transfers;
  for (const auto& [address, servers] : plan.servers_by_address) {
    for (const Server& server : find_servers(previous, address)) {
      const Server* next = succession.find_next_state(server);
      if (next != nullptr && next->address != address)
        transfers.push_back({hash_identity(server), hash_identity(*next)});
    }
  }
  return transfers;
}

}  // namespace seawall::rules
