#pragma once

#include "attacks/traffic_sampler.h"
#include "node/admin/admin_api.h"

namespace seawall {

/// Adds a filter's `GET /v1/filter/traffic`, which summarizes `samplers`, one per worker.
void add_traffic_endpoint(AdminApi& api, std::vector<const attacks::TrafficSampler*> samplers);

/// Adds the routes that list attacks and show one, which any node answers by asking the voters.
void add_attack_endpoints(AdminApi& api);

/// Returns `attacks`, the ten largest active attacks or else the newest, and `active_attack_count`, for the monitor
/// port. Both are null if no voter answers.
nlohmann::json list_public_attacks(const ClusterConfig& cluster, const Secrets& secrets);

}  // namespace seawall
