#pragma once

#include <optional>
#include <string>

#include "base/time.h"
#include "cli/cluster/upgrade_plan.h"
#include "config/cluster_config.h"
#include "rules/model/spec.h"

namespace seawall {

/// Returns the rule set in a node's data directory, if that is on this machine.
std::optional<rules::Spec> load_stored_rules(const ClusterDirectory& directory, uint64_t cluster_id,
                                             const std::string& node_name);

/// If the step's program cannot read the rule set in its node's local data directory, names a format 2 feature of that
/// set. The node may be running, hung or dead.
std::optional<std::string> find_unreadable_feature(const ClusterDirectory& directory, uint64_t cluster_id,
                                                   const UpgradeStep& step, Duration timeout);

}  // namespace seawall
