#pragma once

#include <optional>
#include <string_view>

#include "io/http/http_router.h"
#include "node/admin/rules_endpoints.h"

namespace seawall {

/// Returns the principal of a token of the rule set, if there is one with `text`. Throws HttpError 401 if it has
/// expired, and 503 if this node cannot tell that it was not revoked over a second ago.
std::optional<Principal> find_token_principal(AdminApi& api, std::string_view text);

void add_token_endpoints(AdminApi& api, const ChangeRouteAdder& add_change_route);
/// Adds the route that lists those of `router`.
void add_route_list_endpoint(AdminApi& api, const HttpRouter& router);

}  // namespace seawall
