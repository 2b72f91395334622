#include "attacks/service_key.h"

#include <fmt/core.h>

#include "rules/formats/syntax.h"

namespace seawall::attacks {
namespace {

Transport get_transport(const rules::CompiledService& service) {
  return service.first_key >= rules::CompiledService::get_key(Transport::kUdp, 0) ? Transport::kUdp : Transport::kTcp;
}

}  // namespace

std::string format_service_key(const ServiceKey& key) {
  if (key.service == nullptr) return to_string(key.address) + " other";
  return fmt::format("{} {}", to_string(key.address),
                     rules::format_service({get_transport(*key.service), key.service->ports}));
}

std::string find_server_name(const rules::Spec& spec, const ServiceKey& key) {
  const std::span<const rules::Server> servers = rules::find_servers(spec, key.address);
  if (key.service == nullptr) return servers.size() == 1 ? servers.front().name : "";
  for (const rules::Server& server : servers) {
    for (const rules::Service& service : server.policy->services) {
      if (service.transport == get_transport(*key.service) && service.ports == key.service->ports) return server.name;
    }
  }
  return "";
}

}  // namespace seawall::attacks
