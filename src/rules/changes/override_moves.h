/// A mode or a timed block belongs to its server: it moves with it, and ends with it.
#pragma once

#include "rules/changes/server_edit.h"

namespace seawall::rules {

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
