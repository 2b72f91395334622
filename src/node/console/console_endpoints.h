#pragma once

#include "node/admin/admin_api.h"

namespace seawall {

/// Adds the console's page at `/` and its files below `/console`. They hold no data, so they need no token.
void add_console_endpoints(AdminApi& api);

/// Adds `GET /v1/servers/{name}/explain` and `GET /v1/servers/{name}/trace`, which say why a client is refused.
void add_player_endpoints(AdminApi& api);

}  // namespace seawall
