/// A mode or a timed block belongs to its server: it moves with it, and ends with it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "rules/changes/server_edit.h"

namespace seawall::rules {

/// Finds what becomes of each server, and of its overrides, in a change. Both arguments must outlive it.
class Succession {
 public:
  Succession(const Spec& previous, const ServerEditPlan& plan);

  std::span<const Server> list_previous_servers(const Address& address) const {
    return find_servers(previous_, address);
  }
  std::span<const Server> list_servers(const Address& address) const {
    const auto planned = plan_.servers_by_address.find(address);
    return planned == plan_.servers_by_address.end() ? list_previous_servers(address) : planned->second;
  }
  /// Returns the server that has the name of `server` at its address or at a new one, or else that renames it, or null.
  const Server* find_next_state(const Server& server) const;
  /// If an edit removes `server`, returns an entry of its name and family that stays at another address; else null.
  const Server* find_remaining_entry(const Server& server) const;
  /// Returns the servers at `address` that were there before, under any name.
  size_t count_staying_servers(const Address& address) const;

  // Each returns the items that continue its argument, or none if that ends.
  std::vector<Rule> move_item(const Rule& rule) const;
  std::vector<ServerMode> move_item(const ServerMode& mode) const;

 private:
  struct Difference {
    std::vector<const Server*> arrivals;
    size_t departure_count = 0;
    const Server* remaining_entry = nullptr;
  };

  const Server* find_transfer(const Server& server) const;

  const Spec& previous_;
  const ServerEditPlan& plan_;
  absl::flat_hash_map<TransferKey, Difference> differences_;
};

/// Returns a plan with only the `servers_by_address` that turn the servers of `previous` into those of `next`.
ServerEditPlan compare_servers(const Spec& previous, const Spec& next);

/// What a change of servers does to the items of one kind.
template <typename Item>
struct ItemMoves {
  std::vector<Item> ended;
  std::vector<Item> outdated;  ///< Each is replaced by some of `added`.
  std::vector<Item> added;
};

struct OverrideMoves {
  ItemMoves<Rule> blocks;
  ItemMoves<ServerMode> modes;
  std::vector<std::string> notes;
  /// A server would get a mode that may have been meant for another one, or would lose its own.
  std::vector<std::string> hazards;

  /// Changes the rules and the modes of `spec`.
  void apply_to(Spec& spec) const;
};

/// Returns the moves of `rules` and `modes` when the servers of `previous` change by `plan`, of which it reads only
/// `servers_by_address` and `removed_keys`.
OverrideMoves plan_override_moves(const Spec& previous, const ServerEditPlan& plan, std::span<const Rule> rules,
                                  std::span<const ServerMode> modes);

/// Returns the former and the new identity of each server that `plan` moves to another address.
std::vector<ServerRename> list_transfers(const Spec& previous, const ServerEditPlan& plan);

}  // namespace seawall::rules
