/// What a rollback does to rules and modes. It matches overrides by their owner, because their addresses, and the
/// names of blocks, change when a server moves.
#pragma once

#include "rules/changes/change_log.h"
#include "rules/changes/change_request.h"

namespace seawall::rules {

/// Returns the identity of an override of `spec` that stays the same while its server keeps its name.
uint64_t hash_override_key(const Spec& spec, const Rule& rule);
uint64_t hash_override_key(const Spec& spec, const ServerMode& mode);

/// Sets the rules and the modes of `merged`, which has the servers after a rollback from `current` to `restored`. They
/// are those of `restored`, except where a later edit is in effect. With `may_lack_removals`, `log` may not have all
/// of those. Appends to the notes and the hazards of `result`.
void roll_back_overrides(const Spec& current, const ChangeLog& log, const Spec& restored, bool may_lack_removals,
                         Spec& merged, ChangeResult& result);

}  // namespace seawall::rules
