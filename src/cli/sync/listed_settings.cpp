#include "cli/sync/listed_settings.h"

#include <algorithm>
#include <map>

namespace seawall {

using rules::Server;
using rules::Service;

const Server* find_entry(std::span<const Server> listed, const Address& address) {
  const auto entry = std::ranges::find(listed, address, &Server::address);
  return entry == listed.end() ? nullptr : &*entry;
}

const Service* find_service(const Server& entry, Transport transport, uint16_t port) {
  for (const Service& service : entry.policy->services) {
    if (service.transport == transport && service.ports.contains(port)) return &service;
  }
  return nullptr;
}

const Service* find_listed_service(std::span<const Server> listed, const Address& address, Transport transport,
                                   uint16_t port) {
  const Service* result = nullptr;
  for (const Server& entry : listed) {
    const Service* service = find_service(entry, transport, port);
    if (service != nullptr && (result == nullptr || entry.address == address)) result = service;
  }
  return result;
}

std::optional<uint16_t> find_port_with_profile(std::span<const Server> listed, Transport transport,
                                               std::string_view profile_name) {
  for (const Server& entry : listed) {
    for (const Service& service : entry.policy->services) {
      if (service.transport == transport && service.profile_name == profile_name) return service.ports.first;
    }
  }
  return std::nullopt;
}

const Service* find_former_service(std::span<const Server> listed, const PanelServer& server, const Address& address,
                                   Transport transport, uint16_t port, std::optional<uint16_t> former_primary_port) {
  const Service* same_port = find_listed_service(listed, address, transport, port);
  if (same_port != nullptr || listed.empty()) return same_port;
  std::map<unsigned, const Service*> vacated_services;  // By port.
  for (const Server& entry : listed) {
    for (const Service& service : entry.policy->services) {
      if (service.transport != transport) continue;
      for (unsigned vacated = service.ports.first; vacated <= service.ports.last; ++vacated)
        vacated_services.emplace(vacated, &service);
    }
  }
  const auto primary = std::ranges::find_if(server.allocations, &PanelAllocation::is_primary);
  if (primary == server.allocations.end() || vacated_services.contains(primary->port)) return nullptr;
  std::set<uint16_t> new_ports;
  for (const PanelAllocation& allocation : server.allocations) {
    if (!vacated_services.contains(allocation.port)) new_ports.insert(allocation.port);
  }
  for (const PanelAllocation& allocation : server.allocations) vacated_services.erase(allocation.port);
  if (vacated_services.empty()) return nullptr;
  const auto former_primary = vacated_services.extract(former_primary_port.value_or(vacated_services.begin()->first));
  if (port == primary->port) return former_primary ? former_primary.mapped() : nullptr;
  new_ports.erase(primary->port);
  const auto index = std::distance(new_ports.begin(), new_ports.lower_bound(port));
  return index < std::ssize(vacated_services) ? std::next(vacated_services.begin(), index)->second : nullptr;
}

Service inherit_settings(Service stated, const Service* former) {
  if (former == nullptr) return stated;
  if (former->profile_name != rules::kDefaultProfileName) stated.profile_name = former->profile_name;
  if (former->timeout_class) stated.timeout_class = former->timeout_class;
  return stated;
}

std::vector<std::pair<Service, bool>> split_at_listed_services(const Server* entry, const Service& stated) {
  std::vector<std::pair<Service, bool>> parts;
  unsigned next_port = stated.ports.first;
  const auto add_part = [&](unsigned end_port, const Service* listed) {
    end_port = std::min(end_port, stated.ports.last + 1U);
    if (next_port >= end_port) return;
    parts.emplace_back(inherit_settings(stated, listed), listed != nullptr).first.ports = {
        static_cast<uint16_t>(next_port), static_cast<uint16_t>(end_port - 1)};
    next_port = end_port;
  };
  // The services of a policy are in ascending order.
  for (const Service& listed : entry == nullptr ? std::span<const Service>() : entry->policy->services) {
    if (listed.transport != stated.transport) continue;
    add_part(listed.ports.first, nullptr);
    add_part(listed.ports.last + 1U, &listed);
  }
  add_part(stated.ports.last + 1U, nullptr);
  return parts;
}

std::string find_limits_name(std::span<const Server> listed, const std::set<Address>& addresses,
                             const Address& address) {
  if (listed.empty()) return rules::kDefaultLimitsName;
  if (const Server* entry = find_entry(listed, address)) return entry->policy->limits_name;
  const auto vacated =
      std::ranges::find_if(listed, [&](const Server& entry) { return !addresses.contains(entry.address); });
  return (vacated == listed.end() ? listed.front() : *vacated).policy->limits_name;
}

}  // namespace seawall
