#include "cli/sync/panel_inventory.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "rules/changes/server_edit.h"
#include "rules/model/customer.h"

namespace seawall {
namespace {

using rules::Server;
using rules::Service;

constexpr std::string_view kNodeLabelPrefix = "node-";

/// Returns the LABEL of a name `LABEL.PANEL` that the panel owns, or else an empty text.
std::string_view find_panel_label(std::string_view name, const std::string& panel_name) {
  const size_t dot = name.find('.');
  if (dot == std::string_view::npos || name.substr(dot + 1) != panel_name) return {};
  const std::string_view label = name.substr(0, dot);
  return label.starts_with(kNodeLabelPrefix) || is_panel_identifier(label) ? label : std::string_view{};
}

bool contains_port(const Service& service, Transport transport, uint16_t port) {
  return service.transport == transport && service.ports.first <= port && port <= service.ports.last;
}

/// Joins consecutive ports, because an address has room for a limited number of services.
std::vector<Service> merge_services(std::vector<Service> services) {
  rules::sort_unique(services);
  std::vector<Service> merged;
  for (Service& service : services) {
    if (!merged.empty() && merged.back().ports.last + 1 == service.ports.first) {
      Service joined = service;
      joined.ports = merged.back().ports;
      if (joined == merged.back()) {
        merged.back().ports.last = service.ports.last;
        continue;
      }
    }
    merged.push_back(std::move(service));
  }
  return merged;
}

class PanelPlanner {
 public:
  PanelPlanner(const rules::Spec& spec, const PanelMapping& mapping) : spec_(spec), mapping_(mapping) {
    for (const Server& server : spec.servers) {
      const bool is_owned = !find_panel_label(server.name, mapping.panel_name).empty();
      (is_owned ? listed_by_name_[server.name] : servers_by_address_[server.address]).push_back(server);
    }
  }

  void add_panel_server(const PanelServer& server) {
    const std::string name = make_name(server.identifier);
    ServicesByAddress services;
    for (const PanelAllocation& allocation : server.allocations) {
      const std::optional<Address> address = find_protected_address(allocation, server.node_id);
      if (!address) continue;
      for (const Transport transport : {Transport::kTcp, Transport::kUdp}) {
        Service& service = services[*address].emplace_back(make_service(name, transport, allocation.port));
        const auto profile = mapping_.egg_profiles.find({server.egg_id, transport});
        if (allocation.is_primary && profile != mapping_.egg_profiles.end()) service.profile_name = profile->second;
      }
    }
    if (services.empty()) result_.unprotected_identifiers.push_back(server.identifier);
    const std::set<std::string> holders =
        add_server(name, make_name(fmt::format("user-{}", server.user_id)), std::move(services));
    if (!holders.empty())
      result_.conflicts.push_back(fmt::format("{} lacks the ports that stay with {}", name, fmt::join(holders, ", ")));
  }

  /// An address with a listed server admits only listed ports, so without these the panel would lose its nodes.
  /// Call this first: a customer who got one of these ports could block it for the whole node.
  void add_nodes(std::span<const PanelServer> servers, const PanelNodePorts& node_ports) {
    std::map<uint64_t, std::set<Address>> addresses_by_node;
    for (const PanelServer& server : servers) {
      for (const PanelAllocation& allocation : server.allocations) {
        if (const auto address = find_protected_address(allocation, server.node_id))
          addresses_by_node[server.node_id].insert(*address);
      }
    }
    for (const auto& [node_id, addresses] : addresses_by_node) {
      const auto ports = node_ports.find(node_id);
      if (ports == node_ports.end()) throw Error("the panel has servers on node {}, but does not list it", node_id);
      const std::string name = make_name(fmt::format("{}{}", kNodeLabelPrefix, node_id));
      ServicesByAddress services;
      for (const Address& address : addresses) {
        services[address] = mapping_.host_services;
        for (const uint16_t port : ports->second)
          services[address].push_back(make_service(name, Transport::kTcp, port));
      }
      add_server(name, "", std::move(services));
    }
  }

  PanelEdit finish_plan() {
    for (const auto& [name, entries] : listed_by_name_) {
      if (!kept_names_.contains(name)) result_.deleted_names.push_back(name);
    }
    return std::move(result_);
  }

 private:
  using ServicesByAddress = std::map<Address, std::vector<Service>>;

  std::optional<Address> find_protected_address(const PanelAllocation& allocation, uint64_t node_id) const {
    const auto declared = mapping_.node_addresses.find(node_id);
    for (const std::optional<Address>& address :
         {rules::try_parse_address(allocation.ip), rules::try_parse_address(allocation.alias),
          declared == mapping_.node_addresses.end() ? std::nullopt : std::optional(declared->second)}) {
      if (address && rules::find_prefix_mode(spec_, rules::make_host_prefix(*address))) return address;
    }
    return std::nullopt;
  }

  std::string make_name(std::string_view label) const { return fmt::format("{}.{}", label, mapping_.panel_name); }

  std::span<const Server> get_listed_entries(const std::string& name) const {
    const auto entries = listed_by_name_.find(name);
    return entries == listed_by_name_.end() ? std::span<const Server>{} : entries->second;
  }

  /// Keeps the profile and the timeout that the listed server `name` has for the port.
  Service make_service(const std::string& name, Transport transport, uint16_t port) const {
    Service service{transport};
    for (const Server& entry : get_listed_entries(name)) {
      for (const Service& listed : entry.policy->services) {
        if (contains_port(listed, transport, port)) service = listed;
      }
    }
    service.ports = {port, port};
    return service;
  }

  /// A port stays with the server that has it first, and the operator's own servers come before the panel's. Returns
  /// the servers that so keep some of `services_by_address`.
  std::set<std::string> add_server(const std::string& name, std::string tenant, ServicesByAddress services_by_address) {
    std::set<std::string> holders;
    const std::span<const Server> listed = get_listed_entries(name);
    PanelEdit::Put put{name, std::move(tenant)};
    for (auto& [address, services] : services_by_address) {
      std::vector<Server>& neighbours = servers_by_address_[address];
      std::erase_if(services, [&](const Service& service) {
        const rules::Policy policy{.services = {service}};
        const auto holder = std::ranges::find_if(neighbours, [&](const Server& other) {
          return !other.can_share_address() || rules::find_overlapping_service(other.policy, policy) != nullptr;
        });
        if (holder != neighbours.end()) holders.insert(rules::describe_server(*holder));
        return holder != neighbours.end();
      });
      if (services.empty()) continue;
      const rules::Policy policy{listed.empty() ? rules::kDefaultLimitsName : listed[0].policy->limits_name,
                                 merge_services(std::move(services))};
      put.entries.push_back(neighbours.emplace_back(Server{address, name, rules::normalize_policy(policy)}));
    }
    if (put.entries.empty()) return holders;
    kept_names_.insert(name);
    if (!std::ranges::equal(put.entries, listed) || put.tenant != rules::get_tenant(spec_, name))
      result_.puts.push_back(std::move(put));
    return holders;
  }

  const rules::Spec& spec_;
  const PanelMapping& mapping_;
  std::map<std::string, std::vector<Server>> listed_by_name_;  ///< Those that the panel owns.
  std::set<std::string> kept_names_;
  std::map<Address, std::vector<Server>> servers_by_address_;  ///< As they will be after the edit.
  PanelEdit result_;
};

}  // namespace

std::set<std::string> list_panel_identifiers(const rules::Spec& spec, const std::string& panel_name) {
  std::set<std::string> identifiers;
  for (const Server& server : spec.servers) {
    const std::string_view label = find_panel_label(server.name, panel_name);
    if (is_panel_identifier(label)) identifiers.emplace(label);
  }
  return identifiers;
}

PanelEdit plan_panel_edit(const rules::Spec& spec, const PanelMapping& mapping, std::span<const PanelServer> servers,
                          const PanelNodePorts& node_ports) {
  PanelPlanner planner(spec, mapping);
  planner.add_nodes(servers, node_ports);
  for (const PanelServer& server : servers) planner.add_panel_server(server);
  return planner.finish_plan();
}

}  // namespace seawall
