#include "cli/common/server_lookup.h"

#include <nlohmann/json.hpp>

#include "io/http/http_target.h"

namespace seawall {

std::string resolve_server_name(const AdminClient& client, const std::string& identifier) {
  try {
    return client.get_json("/v1/servers/" + encode_path_segment(identifier)).at("name");
  } catch (const HttpError& error) {
    if (error.get_status() != kHttpNotFound) throw;
  }
  const nlohmann::json servers = client.get_json("/v1/rules/servers", {{"server", identifier}}).at("servers");
  if (servers.size() > 1) throw Error("{} servers share {}; give a name or ADDRESS:PORT", servers.size(), identifier);
  std::string name = servers.at(0).at("name");
  if (name.empty()) throw Error("the server at {} has no name; add one with `seawall rules add-server`", identifier);
  return name;
}

}  // namespace seawall
