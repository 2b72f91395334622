#pragma once

#include <optional>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "config/cluster_config.h"

namespace seawall::lab {

/// Returns the nodes that `selectors` name, in order and without repetition. A selector is a node's name, a group
/// ("all", "filters", "trackers", "primary", "backups") or a random member of one ("any", "any-filter", "any-tracker",
/// "any-backup"), which differs from the nodes selected before it. A site's name selects its nodes, and "primary-site"
/// those of the primary's. Throws an Error for any other text.
std::vector<NodeId> select_nodes(std::span<const std::string> selectors, std::span<const NodeConfig> nodes,
                                 std::optional<NodeId> primary, std::mt19937_64& random);

/// Returns whether `selector` names all nodes of a site.
bool is_site_selector(std::string_view selector, std::span<const NodeConfig> nodes);

/// Returns whether `name` is a group, or can be the name of a node that the lab starts.
bool is_reserved_selector(std::string_view name);

}  // namespace seawall::lab
