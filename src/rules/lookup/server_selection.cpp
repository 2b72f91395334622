#include "rules/lookup/server_selection.h"

#include <algorithm>

#include "base/error.h"

namespace seawall::rules {

bool is_server_name(std::string_view text) {
  // No address has four dots, but a server of a panel at an IPv4 address does.
  return !text.empty() && (text.find_first_of(".:") == std::string_view::npos || std::ranges::count(text, '.') > 3 ||
                           text.find_first_not_of("0123456789abcdefABCDEF.:/[] \t") != std::string_view::npos);
}

std::vector<const Server*> get_named_servers(const Spec& spec, std::string_view name) {
  std::vector<const Server*> servers;
  for (const Server& server : spec.servers) {
    if (server.name == name) servers.push_back(&server);
  }
  if (servers.empty())
    throw Error("{} is neither an address nor the name of a listed server; see `seawall rules show`",
                quote_value(name));
  return servers;
}

ServiceSelector select_named_servers(const Spec& spec, std::string_view name) {
  ServiceSelector selector;
  for (const Server* server : get_named_servers(spec, name)) {
    if (find_servers(spec, server->address).size() == 1) {
      selector.items.push_back({server->address});
      continue;
    }
    for (const Service& service : server->policy->services)
      selector.items.push_back({server->address, service.transport, service.ports.first, service.ports.last});
  }
  return selector;
}

}  // namespace seawall::rules
