#include "rules/changes/diff.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <utility>

#include "rules/changes/feed_redaction.h"
#include "rules/formats/formatter.h"

namespace seawall::rules {
namespace {

/// A line's text, preceded by the key of its list if it is one element of a long list.
using Line = std::pair<std::string_view, std::string_view>;

/// Returns the lines of a section without its header and without the brackets of long lists.
std::vector<Line> split_body(std::string_view text) {
  std::vector<Line> lines;
  std::string_view list_key;
  for (const std::string_view line : split_words(text.substr(text.find('\n') + 1), "\n")) {
    if (line.ends_with(" = [")) {
      list_key = line.substr(0, line.find(' '));
    } else if (line == "]") {
      list_key = {};
    } else {
      lines.emplace_back(list_key, trim_spaces(line));
    }
  }
  return lines;
}

std::vector<std::string> subtract_lines(const std::vector<Line>& lines, const std::vector<Line>& excluded) {
  const absl::flat_hash_set<Line> excluded_set(excluded.begin(), excluded.end());
  std::vector<std::string> remaining;
  for (const Line& line : lines) {
    if (excluded_set.contains(line)) continue;
    const auto& [list_key, text] = line;
    remaining.push_back(list_key.empty() ? std::string(text) : fmt::format("{} = [{} ...]", list_key, text));
  }
  return remaining;
}

Change make_change(ChangeType type, const Section& section, std::string_view old_text, std::string_view new_text) {
  const auto old_lines = split_body(old_text);
  const auto new_lines = split_body(new_text);
  Change change{type, std::string(section.kind), section.name, subtract_lines(old_lines, new_lines),
                subtract_lines(new_lines, old_lines)};
  if (change.removed_lines.empty() && change.added_lines.empty()) {  // Lines only moved.
    change.removed_lines = subtract_lines(old_lines, {});
    change.added_lines = subtract_lines(new_lines, {});
  }
  return change;
}

/// Returns the names of the rules of `spec` that `other` also has, in order.
std::vector<std::string_view> get_common_rule_names(const Spec& spec, const Spec& other) {
  absl::flat_hash_set<std::string_view> other_names;
  for (const Rule& rule : other.rules) other_names.insert(rule.name);
  std::vector<std::string_view> names;
  for (const Rule& rule : spec.rules) {
    if (other_names.contains(rule.name)) names.push_back(rule.name);
  }
  return names;
}

/// Returns the sections of `spec` without the servers, tenants and lists that are equal in `other`, which are nearly
/// all of a large set and slow to format.
std::vector<Section> format_candidate_sections(const Spec& spec, const Spec& other) {
  Spec reduced{spec.version, spec.timeouts,           spec.site, spec.limits, spec.profiles,
               {},           spec.protected_prefixes, {},        spec.rules,  spec.modes};
  for (const auto& [name, prefixes] : spec.lists) {
    // A feed's prefixes are no part of the policy.
    const bool is_equal = other.lists.contains(name) && other.lists.at(name) == prefixes && !other.feeds.contains(name);
    if (spec.feeds.contains(name)) {
      reduced.lists[name] = {};
    } else if (!is_equal) {
      reduced.lists[name] = prefixes;
    }
  }
  reduced.feeds = spec.feeds;
  redact_feed_urls(reduced);
  std::vector<Section> sections = format_sections(reduced);
  for (const Server& server : spec.servers) {
    const std::span<const Server> counterparts = find_servers(other, server.address);
    if (std::ranges::find(counterparts, server) != counterparts.end()) continue;
    const bool is_shared = counterparts.size() > 1 || find_servers(spec, server.address).size() > 1;
    sections.push_back(format_server_section(server, is_shared));
  }
  for (const Customer& customer : spec.customers) {
    if (customer.tenant.empty() || customer.tenant == get_tenant(other, customer.server_name)) continue;
    sections.push_back({"customer", format_toml_string(customer.server_name),
                        fmt::format("[[customer]]\ntenant = {}\n", format_toml_string(customer.tenant))});
  }
  return sections;
}

}  // namespace

std::string describe_change(const Change& change) {
  return fmt::format("{} {}{}{}", format_enum(change.type, kChangeTypeNames), change.kind,
                     change.name.empty() ? "" : " ", change.name);
}

std::vector<Change> diff_specs(const Spec& old_spec, const Spec& new_spec) {
  const std::vector<Section> old_sections = format_candidate_sections(old_spec, new_spec);
  absl::flat_hash_map<std::pair<std::string_view, std::string_view>, std::string_view> unmatched;
  for (const Section& section : old_sections) unmatched[{section.kind, section.name}] = section.text;

  std::vector<Change> changes;
  for (const Section& section : format_candidate_sections(new_spec, old_spec)) {
    const auto old_entry = unmatched.extract({section.kind, section.name});
    if (!old_entry) {
      changes.push_back(make_change(ChangeType::kAdded, section, "", section.text));
    } else if (old_entry.mapped() != section.text) {
      changes.push_back(make_change(ChangeType::kChanged, section, old_entry.mapped(), section.text));
    }
  }
  for (const Section& section : old_sections) {
    if (unmatched.contains({section.kind, section.name})) {
      changes.push_back(make_change(ChangeType::kRemoved, section, section.text, ""));
    }
  }
  const auto old_order = get_common_rule_names(old_spec, new_spec);
  const auto new_order = get_common_rule_names(new_spec, old_spec);
  if (old_order != new_order) {
    changes.push_back({ChangeType::kChanged,
                       "rule order",
                       "",
                       {fmt::format("{}", fmt::join(old_order, ", "))},
                       {fmt::format("{}", fmt::join(new_order, ", "))}});
  }
  return changes;
}

}  // namespace seawall::rules
