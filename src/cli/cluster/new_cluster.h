// The steps that `init` and `restore` share. Both create the directory of a cluster that has never run.
#pragma once

#include <string_view>

#include "config/cluster_config.h"

namespace seawall {

/// Throws an Error if `directory` has a file of another cluster.
void require_unused_directory(const ClusterDirectory& directory);
/// Adds the remaining files to a `directory` that has its secrets.
void write_cluster_files(const ClusterDirectory& directory, const ClusterConfig& config, std::string_view config_text,
                         std::string_view rule_text);
/// Writes one bundle per machine if `needs_bundles`, and prints the next step.
void prepare_first_start(const ClusterDirectory& directory, const ClusterConfig& config, bool needs_bundles);

}  // namespace seawall
