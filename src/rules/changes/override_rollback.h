/// What a rollback does to rules and modes. It matches overrides by their owner, because their addresses, and the
/// names of blocks, change when a server moves.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "rules/changes/change_log.h"
#include "rules/changes/change_request.h"

namespace seawall::rules {

/// Computes the keys of the overrides of one set, whose servers must stay unchanged. Not thread-safe.
class OverrideKeys {
 public:
  explicit OverrideKeys(const Spec& spec) : spec_(spec) {}

  /// Returns the identity of an override that stays the same while its server keeps its name. It includes the address
  /// if the name is shared.
  uint64_t get_key(const Rule& rule) const;
  uint64_t get_key(const ServerMode& mode) const;
  /// Returns whether another server has the TransferKey of `server`, which must be listed.
  bool has_shared_name(const Server& server) const;

 private:
  uint64_t hash_key(const auto& item) const;

  const Spec& spec_;
  mutable size_t lookup_count_ = 0;
  mutable absl::flat_hash_map<TransferKey, size_t> server_counts_;  ///< Empty during the first lookups.
};

/// Sets the rules and the modes of `merged`, which has the servers after a rollback from `current` to `restored`. They
/// are those of `restored`, except where a later edit is in effect. With `may_lack_removals`, `log` may not have all
/// of those. Appends to the notes and the hazards of `result`.
void roll_back_overrides(const Spec& current, const ChangeLog& log, const Spec& restored, bool may_lack_removals,
                         Spec& merged, ChangeResult& result);

}  // namespace seawall::rules
