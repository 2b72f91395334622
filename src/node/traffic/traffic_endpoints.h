#pragma once

#include "node/admin/admin_api.h"

namespace seawall::traffic {

/// Adds `GET /v1/traffic` and `GET /v1/servers/{name}/traffic`, which any node answers by asking the voters.
void add_traffic_endpoints(AdminApi& api);

}  // namespace seawall::traffic
