#pragma once

#include "node/admin/admin_api.h"

namespace seawall::upstream {

class Controller;

/// Adds a voter's routes below /v1/upstream/voter, which node/upstream/upstream_client.h calls.
void add_command_routes(AdminApi& api, Controller& controller);

}  // namespace seawall::upstream
