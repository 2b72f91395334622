/// The output of the rule commands, as text or as JSON.
#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "cli/rules/rules_client.h"
#include "rules/changes/diff.h"

namespace seawall {

void print_json(const nlohmann::json& value);

nlohmann::json summarize_spec(const rules::Spec& spec);

/// Prints at most `count_max` changes, and as many lines of each.
void print_changes(const nlohmann::json& changes, size_t count_max = SIZE_MAX);
void print_notes(const nlohmann::json& reply);
void print_blocks(const nlohmann::json& blocks);
void print_lists(const nlohmann::json& lists);
void print_servers(const nlohmann::json& servers);
/// `impact` is the reply of `POST /v1/rules/dry-run`.
void print_impact(const nlohmann::json& impact);
void print_history(const RuleHistory& history, const std::vector<NodeConfig>& nodes, bool as_json, bool lists_all);

}  // namespace seawall
