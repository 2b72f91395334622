/// The effects for which a change needs explicit confirmation. A truncated file is usually still valid, and has one.
/// Each hazard is a phrase that follows "it would".
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "rules/changes/impact.h"

namespace seawall::rules {

/// Returns whether `count` of `total_count` sessions or servers are many: 100, or 10 and a tenth of all.
bool is_large_share(uint64_t count, uint64_t total_count);

std::optional<std::string> find_removal_hazard(size_t removed_count, size_t server_count);
/// Reports a rule that decides for nearly all the TCP or UDP traffic of a protected prefix of `spec`.
std::optional<std::string> find_rule_hazard(const Spec& spec, const Rule& rule);

/// Returns the number of servers of `old_spec` that nothing in `new_spec` replaces.
size_t count_removed_servers(const Spec& old_spec, const Spec& new_spec);
/// Returns the hazards that do not depend on the sessions.
std::vector<std::string> find_hazards(const Spec& old_spec, const Spec& new_spec);

/// Returns false if find_session_hazards is certain to find none, so that the session table need not be scanned.
bool can_have_session_hazards(const Spec& old_spec, const Spec& new_spec);
/// Returns whether `sample`, a uniform `fraction` of the sessions, shows if the change has a hazard. It does with many
/// affected sessions, or with none in a large fraction. A count between these needs the whole table.
bool is_conclusive_sample(const Spec& old_spec, const Spec& new_spec, const Impact& sample, double fraction);
std::vector<std::string> find_session_hazards(const Spec& old_spec, const Spec& new_spec, const Impact& impact,
                                              double share_min = 0);

/// Returns the message of the refusal.
std::string describe_hazards(std::span<const std::string> hazards);

}  // namespace seawall::rules
