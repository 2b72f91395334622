#pragma once

#include <string>

namespace seawall {

/// Returns the `text` of cluster.toml as load_cluster_config reads it: the same lines, without kNewKeyPrefix.
std::string remove_new_key_prefixes(const std::string& text);

}  // namespace seawall
