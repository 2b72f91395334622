#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "rules/changes/change_log.h"
#include "rules/changes/change_request.h"

namespace seawall::rules {

/// Returns the valid spec that a push of `file` makes of `current`, or throws an Error.
///
/// A push does not undo edits. It keeps the servers, timed rules and modes that an edit set, and ignores the file's
/// copies of those that an edit replaced or removed. Any other item of the file was written for this push, and applies.
/// A rollback changes no item that an edit set last, and restores an edited item only where a push has overwritten it.
/// An edit that a rollback restored stays only in a rollback to a version before that edit.
/// Appends to the notes of `result` where that spec differs from the file, and what it removes. Only for a rollback,
/// the overrides have already moved with their servers.
Spec merge_push(Spec current, const ChangeLog& log, Spec file, const Push& push, ChangeResult& result);

/// Returns whether the file or the restored version of `push` may lack edits that commit 1fad856 made.
bool may_lack_unrecorded_edits(const ChangeLog& log, const Push& push);
/// Sets ChangeLog::has_unknown_origins and was_copy_pushed of `log` to their values after `push`.
void update_unknown_origins(const Push& push, const ChangeLog& restored_log, ChangeLog& log);
/// Returns whether merge_push cannot tell a server that the file changes from one that an edit has changed.
bool may_undo_unrecorded_edits(const ChangeLog& log, const Push& push);
/// Returns those of `servers` that `spec` does not list with the same settings.
std::vector<Server> list_missing_servers(std::span<const Server> servers, const Spec& spec);
/// Appends the hazard that such a push would `verb` the `servers`, unless there are none.
void add_unrecorded_edit_hazard(std::string_view verb, std::span<const Server> servers,
                                std::vector<std::string>& hazards);

}  // namespace seawall::rules
