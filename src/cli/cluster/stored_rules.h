#pragma once

#include <optional>
#include <string>

#include "config/cluster_config.h"
#include "rules/model/spec.h"

namespace seawall {

/// Returns the rule set in a node's data directory, if that is on this machine.
std::optional<rules::Spec> load_stored_rules(const ClusterDirectory& directory, uint64_t cluster_id,
                                             const std::string& node_name);

}  // namespace seawall
