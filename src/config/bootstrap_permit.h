#pragma once

#include <chrono>
#include <optional>

#include "config/cluster_config.h"

// A site without stored data looks the same at its first start as after the loss of its data volumes, so it starts only
// with a permit. The commands that draw a cluster_id write one. It lies among the secrets, which reach every machine.
namespace seawall {

/// Bounds the effect of a copy that no node and no command removes, as in a read-only secret store.
inline constexpr std::chrono::hours kBootstrapPermitLifetime{24};

void write_bootstrap_permit(const ClusterDirectory& directory, uint64_t cluster_id);
/// Returns the remaining lifetime, which is negative after the expiry, or no value without a permit for `cluster_id`.
std::optional<std::chrono::seconds> read_bootstrap_permit(const ClusterDirectory& directory, uint64_t cluster_id);
/// Removes the permit for `cluster_id` from `directory` and its bundles. Throws an Error on failure.
void remove_bootstrap_permits(const ClusterDirectory& directory, uint64_t cluster_id);

}  // namespace seawall
