#include "cli/rules/rules_report.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/common/text_table.h"
#include "rules/changes/impact.h"
#include "rules/formats/codec.h"

namespace seawall {
namespace {

using nlohmann::json;

void print_lines(char marker, const std::vector<std::string>& lines, size_t count_max) {
  for (size_t index = 0; index < std::min(lines.size(), count_max); ++index)
    fmt::print("  {} {}\n", marker, trim_spaces(lines[index]));
  if (lines.size() > count_max) fmt::print("  {} ({} more lines)\n", marker, lines.size() - count_max);
}

/// Unless `lists_all`, shows only the newest few of consecutive server edits.
std::string format_versions(const json& versions, bool lists_all) {
  constexpr size_t kListedEditCountMax = 5;
  std::vector<TextRow> rows{{"VERSION", "TIME", "AUTHOR", "CONTENT", "CHANGE"}};
  size_t edit_count = 0;
  for (const json& entry : versions) {
    edit_count = entry.value("kind", "") == "servers" && !lists_all ? edit_count + 1 : 0;
    if (edit_count > kListedEditCountMax + 1) rows.pop_back();
    if (edit_count > kListedEditCountMax) {
      rows.push_back(
          {"", "", "", "", fmt::format("({} more server edits; --all lists them)", edit_count - kListedEditCountMax)});
    } else {
      rows.push_back({entry.at("version").dump(), entry.at("time").is_null() ? "-" : entry.at("time"),
                      entry.at("author"), entry.value("has_content", true) ? "stored" : "-",
                      entry.value("summary", "")});
    }
  }
  return format_text_table(rows);
}

}  // namespace

void print_json(const json& value) { fmt::print("{}\n", value.dump(2, ' ', false, json::error_handler_t::replace)); }

json summarize_spec(const rules::Spec& spec) {
  size_t list_prefix_count = 0;
  for (const auto& [name, prefixes] : spec.lists) list_prefix_count += prefixes.size();
  return {{"version", spec.version},
          {"format", rules::choose_format(spec)},
          {"protected_prefix_count", spec.protected_prefixes.size()},
          {"server_count", spec.servers.size()},
          {"rule_count", spec.rules.size()},
          {"list_prefix_count", list_prefix_count}};
}

void print_changes(const json& changes, size_t count_max) {
  for (size_t index = 0; index < std::min(changes.size(), count_max); ++index) {
    const json& change = changes[index];
    const auto type = parse_enum(change.at("type").get<std::string>(), rules::kChangeTypeNames);
    fmt::print("{}\n", rules::describe_change({type, change.at("kind"), change.at("name")}));
    print_lines('-', change.at("removed_lines"), count_max);
    print_lines('+', change.at("added_lines"), count_max);
  }
  if (changes.size() > count_max) fmt::print("({} more; --json lists all)\n", changes.size() - count_max);
  const auto count_changes = [&](const char* type) {
    return std::ranges::count_if(changes, [type](const json& change) { return change.at("type") == type; });
  };
  fmt::print("{} added, {} removed, {} changed\n", count_changes("added"), count_changes("removed"),
             count_changes("changed"));
}

void print_notes(const json& reply) {
  for (const std::string& note : reply.value("notes", std::vector<std::string>())) fmt::print("{}\n", note);
}

void print_blocks(const json& blocks) {
  std::vector<TextRow> rows{{"SOURCE", "SERVER", "PORTS", "UNTIL", "RULE"}};
  for (const json& block : blocks) {
    const auto join_values = [&](const char* key) {
      return block.at(key).empty() ? "all" : fmt::to_string(fmt::join(block.at(key).get<TextRow>(), ","));
    };
    const std::string source_ports = block.contains("source_port") ? " port " + join_values("source_port") : "";
    rows.push_back({join_values("source") + source_ports, join_values("destination"), join_values("destination_port"),
                    block.at("until"), block.at("name")});
  }
  fmt::print("{}", blocks.empty() ? "No timed block is active\n" : format_text_table(rows));
}

void print_lists(const json& lists) {
  std::vector<TextRow> rows{{"LIST", "PREFIXES", "NEXT UPDATE"}};
  std::string errors;
  for (const json& list : lists) {
    const std::string name = list.at("name");
    const json delay = list.value("next_update_seconds", json());
    const char* placeholder = list.at("is_feed") ? "not scheduled yet" : "by a push";
    rows.push_back({name, list.at("prefix_count").dump(), delay.is_null() ? placeholder : "in " + delay.dump() + " s"});
    if (const json error = list.value("error", json()); !error.is_null()) {
      errors += fmt::format("\nThe last update of {0} failed; `seawall rules update-list {0}` repeats it:\n{1}\n", name,
                            error.get<std::string>());
    }
  }
  fmt::print("{}{}", lists.empty() ? "The rules have no list\n" : format_text_table(rows), errors);
}

void print_servers(const json& servers) {
  std::vector<TextRow> rows{{"ADDRESS", "NAME", "MODE", "LIMITS", "SERVICES"}};
  const bool has_tenants = std::ranges::any_of(servers, [](const json& server) { return server.contains("tenant"); });
  if (has_tenants) rows[0].insert(rows[0].begin() + 2, "TENANT");
  for (const json& server : servers) {
    rows.push_back({server.at("address"), server.at("name"), server.at("mode"), server.at("limits"),
                    fmt::to_string(fmt::join(server.at("services").get<TextRow>(), " "))});
    if (has_tenants) rows.back().insert(rows.back().begin() + 2, server.value("tenant", "-"));
  }
  fmt::print("{}", format_text_table(rows));
}

void print_impact(const json& impact) {
  fmt::print("{} of {} established sessions would be affected\n", impact.at("affected_count").get<uint64_t>(),
             impact.at("session_count").get<uint64_t>());
  for (const auto& [key, description] : rules::kEffectNames) {
    const json& effect = impact.at("effects").at(key);
    if (effect.at("count") == 0) continue;
    fmt::print("{:>10} {}\n{:>10} such as {}\n", effect.at("count").get<uint64_t>(), description, "",
               effect.at("example").get<std::string>());
  }
}

void print_history(const RuleHistory& history, const std::vector<NodeConfig>& nodes, bool as_json, bool lists_all) {
  json output{{"versions", json::array()}, {"nodes", json::array()}};
  std::map<std::optional<uint64_t>, std::vector<std::string>, std::greater<>> names_by_version;
  for (const auto& [number, version] : history.versions) output["versions"].push_back(version.description);
  for (size_t index = 0; index < nodes.size(); ++index) {
    const std::optional<uint64_t> version = history.running_versions[index];
    output["nodes"].push_back({{"name", nodes[index].name},
                               {"role", to_string(nodes[index].role)},
                               {"rule_version", version ? json(*version) : json()}});
    names_by_version[version].push_back(nodes[index].name);
  }
  if (as_json) {
    print_json(output);
    return;
  }
  fmt::print("{}\n", format_versions(output["versions"], lists_all));
  for (const auto& [version, names] : names_by_version) {
    const std::string state = !version        ? "Unreachable"
                              : *version == 0 ? "Without a rule set"
                                              : fmt::format("Running version {}", *version);
    fmt::print("{}: {}\n", state, fmt::join(names, ", "));
  }
}

}  // namespace seawall
