#pragma once

#include "rules/lookup/rule_set.h"

namespace seawall::rules {

/// Returns false only if every flow has the same timeout class, and every class the same timeout, under both rule sets.
bool may_change_timeout_classes(const RuleSet& old_rules, const RuleSet& new_rules);

/// Gives `session` the class of its service if that has a longer timeout. Returns true if the class has changed.
bool raise_timeout_class(const RuleSet& rules, SessionEntry& session);

}  // namespace seawall::rules
