#include "lab/scenario/node_selector.h"

#include <algorithm>
#include <array>

#include "config/text_input.h"

namespace seawall::lab {
namespace {

enum class Group : uint8_t { kAll, kFilters, kTrackers, kPrimary, kBackups, kPrimarySite };

struct GroupSelector {
  std::string_view name;
  Group group;
  bool selects_one;
};

constexpr auto kGroupSelectors = std::to_array<GroupSelector>({
    {"all", Group::kAll, false},
    {"any", Group::kAll, true},
    {"filters", Group::kFilters, false},
    {"any-filter", Group::kFilters, true},
    {"trackers", Group::kTrackers, false},
    {"any-tracker", Group::kTrackers, true},
    {"primary", Group::kPrimary, false},
    {"backups", Group::kBackups, false},
    {"any-backup", Group::kBackups, true},
    {"primary-site", Group::kPrimarySite, false},
});

bool is_in_group(const NodeConfig& node, Group group, const NodeConfig* primary) {
  switch (group) {
    case Group::kFilters:
      return node.role == Role::kFilter;
    case Group::kTrackers:
      return node.role == Role::kTracker;
    case Group::kPrimary:
      return &node == primary;
    case Group::kBackups:
      return node.is_voter && &node != primary;
    case Group::kPrimarySite:
      return primary != nullptr && node.site == primary->site;
    default:
      return true;
  }
}

}  // namespace

std::vector<NodeId> select_nodes(std::span<const std::string> selectors, std::span<const NodeConfig> nodes,
                                 std::optional<NodeId> primary, std::mt19937_64& random) {
  std::vector<std::string_view> names;
  for (const NodeConfig& node : nodes) names.push_back(node.name);
  for (const GroupSelector& selector : kGroupSelectors) names.push_back(selector.name);
  const size_t first_site_index = names.size();
  const NodeConfig* primary_node = nullptr;
  for (const NodeConfig& node : nodes) {
    if (!node.site.empty() && std::ranges::count(names, node.site) == 0) names.push_back(node.site);
    if (node.id == primary) primary_node = &node;
  }

  std::vector<NodeId> selected;
  for (const std::string& text : selectors) {
    const size_t index = parse_choice(text, names);
    const GroupSelector* selector =
        index < nodes.size() || index >= first_site_index ? nullptr : &kGroupSelectors.at(index - nodes.size());
    std::vector<NodeId> matches;
    for (const NodeConfig& node : nodes) {
      const bool is_match = selector ? is_in_group(node, selector->group, primary_node)
                                     : names[index] == (index < nodes.size() ? node.name : node.site);
      if (is_match && std::ranges::count(selected, node.id) == 0) matches.push_back(node.id);
    }
    const size_t count = selector != nullptr && selector->selects_one ? 1 : matches.size();
    std::sample(matches.begin(), matches.end(), std::back_inserter(selected), count, random);
  }
  return selected;
}

bool is_site_selector(std::string_view selector, std::span<const NodeConfig> nodes) {
  return selector == "primary-site" || std::ranges::count(nodes, selector, &NodeConfig::site) > 0;
}

bool is_reserved_selector(std::string_view name) {
  return std::ranges::count(kGroupSelectors, name, &GroupSelector::name) > 0 || name.starts_with("filter-") ||
         name.starts_with("tracker-");
}

}  // namespace seawall::lab
