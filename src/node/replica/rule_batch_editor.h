#pragma once

#include <optional>

#include "replication/model/environment.h"
#include "rules/changes/rule_editor.h"

namespace seawall {

/// Returns an editor for `rule_set`, or throws an Error if it cannot be decoded.
rules::RuleEditor open_rule_editor(const replication::RuleSet& rule_set);
/// Returns the editor's set as it travels, with the author and time of its last change.
replication::RuleSet encode_edited_rules(const rules::RuleEditor& editor);

/// Returns the free memory that a push of `encoded_size` bytes has left in the calling thread's arena. That takes many
/// system calls, so it does nothing for a small set.
void release_push_memory(size_t encoded_size);

/// Implements replication::Environment::edit_rules. It keeps its last result decoded, because that is nearly always
/// the base of the next batch.
class RuleBatchEditor {
 public:
  /// The message of each result is an encoded rules::ChangeResult. `now` is in seconds since 1970.
  replication::RuleEditOutcome apply_batch(const replication::RuleEditBatch& batch, int64_t now);

 private:
  std::optional<rules::RuleEditor> editor_;
  replication::RuleSet edited_rules_;
};

}  // namespace seawall
