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

const rules::Server* find_listed_server(const rules::Spec& spec, const ServiceKey& key) {
  const std::span<const rules::Server> servers = rules::find_servers(spec, key.address);
  if (servers.empty()) return nullptr;
  if (key.service != nullptr) return &servers[servers.size() == 1 ? 0 : key.service->entry_index];
  if (std::ranges::binary_search(spec.once_shared_addresses, key.address)) return nullptr;
  const rules::Customer* customer = rules::find_customer(spec, servers.front().name);
  return servers.size() > 1 || (customer != nullptr && customer->had_neighbours) ? nullptr : servers.data();
}

ServerOwner find_server_owner(const rules::Spec& spec, const ServiceKey& key) {
  const rules::Server* server = find_listed_server(spec, key);
  return server == nullptr ? ServerOwner{}
                           : ServerOwner{server->name, std::string(rules::get_tenant(spec, server->name))};
}

}  // namespace seawall::attacks
