#pragma once

#include <string>

#include "rules/lookup/rule_set.h"

namespace seawall::attacks {

/// An open service of a protected address or, with a null `service`, everything else that is sent to the address.
/// It is valid as long as its rule set.
struct ServiceKey {
  Address address;
  const rules::CompiledService* service = nullptr;

  uint64_t get_code() const { return service == nullptr ? UINT64_MAX : service->get_code(); }
  bool operator==(const ServiceKey& other) const { return address == other.address && get_code() == other.get_code(); }
  template <typename State>
  friend State AbslHashValue(State state, const ServiceKey& key) {
    return State::combine(std::move(state), key.address, key.get_code());
  }
};

/// `packet` is a Packet or a PacketSample.
template <typename Headers>
ServiceKey find_service_key(const rules::RuleSet& rules, const Headers& packet) {
  const rules::ServerRef server = rules.find_server(packet.destination);
  if (server.policy == nullptr || !packet.has_ports()) return {packet.destination};
  const auto& service = server.policy->find_service(static_cast<Transport>(packet.protocol), packet.destination_port);
  return {packet.destination, service.is_open ? &service : nullptr};
}

/// Returns a name that is the same on every node, such as "198.51.100.10 udp/27015" or "198.51.100.10 other".
std::string format_service_key(const ServiceKey& key);

/// Returns the only listed server that `key` can belong to, or null. `spec` is that of the key's rule set.
const rules::Server* find_listed_server(const rules::Spec& spec, const ServiceKey& key);

struct ServerOwner {
  std::string server_name;
  std::string tenant;

  bool operator==(const ServerOwner&) const = default;
};
/// Returns the name and the tenant of that server, or empty strings.
ServerOwner find_server_owner(const rules::Spec& spec, const ServiceKey& key);

}  // namespace seawall::attacks
