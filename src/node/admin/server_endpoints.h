/// The routes below /v1/servers and /v1/tokens; docs/tenants.md describes them.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "node/admin/rules_endpoints.h"
#include "rules/lookup/rule_set.h"

namespace seawall {

/// The listed servers that have one name.
struct SelectedServer {
  std::shared_ptr<const rules::RuleSet> rules;  ///< Owns what the pointers refer to.
  std::string name;
  std::vector<const rules::Server*> entries;  ///< One for each address, and at least one.
  const rules::Customer* customer = nullptr;  ///< Null if the server has neither a tenant nor customer rules.

  std::string_view get_tenant() const { return customer == nullptr ? std::string_view() : customer->tenant; }
  /// Returns whether a service of the server has the protected end of `key`.
  bool has_flow(const SessionKey& key) const;
};

/// Returns the server in the path parameter `name`, from the active rule set. Throws the same HttpError 404 for an
/// unknown one and for another tenant's.
SelectedServer select_server(AdminApi& api, const HttpRequest& request);

void add_server_endpoints(AdminApi& api, const ChangeRouteAdder& add_change_route);

}  // namespace seawall
