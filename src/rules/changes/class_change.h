#pragma once

#include "rules/lookup/rule_set.h"

namespace seawall::rules {

/// Returns false only if every flow has the same timeout class under both rule sets.
bool may_change_timeout_classes(const RuleSet& old_rules, const RuleSet& new_rules);

/// Returns the new class of the service of `session`, if that has changed and the session should follow it.
/// A null `old_rules` stands for an unknown set: any class may have changed, and no timeout is shortened.
std::optional<TimeoutClass> find_new_timeout_class(const RuleSet* old_rules, const RuleSet& new_rules,
                                                   const SessionEntry& session);

}  // namespace seawall::rules
