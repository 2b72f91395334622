#include "cli/sync/panel_inventory.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "cli/sync/listed_settings.h"
#include "rules/changes/server_edit.h"
#include "rules/model/customer.h"

namespace seawall {
namespace {

using rules::Server;
using rules::Service;
using ServicesByAddress = std::map<Address, std::vector<Service>>;

constexpr std::string_view kNodeLabelPrefix = "node-";

/// Returns the LABEL of a name `LABEL.PANEL` that the panel owns, or else an empty text.
std::string_view find_panel_label(std::string_view name, const std::string& panel_name) {
  const size_t dot = name.find('.');
  if (dot == std::string_view::npos || name.substr(dot + 1) != panel_name) return {};
  const std::string_view label = name.substr(0, dot);
  return label.starts_with(kNodeLabelPrefix) || is_panel_identifier(label) ? label : std::string_view{};
}

bool overlaps_service(std::span<const Service> services, const Service& service) {
  return std::ranges::any_of(services, [&](const Service& other) {
    return other.transport == service.transport && other.ports.first <= service.ports.last &&
           service.ports.first <= other.ports.last;
  });
}

/// A server or a node that the panel has. It gets its ports in the order of the members.
struct Claim {
  std::string name;
  std::string tenant;
  std::span<const Server> listed;
  ServicesByAddress held_services;      ///< The panel states them, and `listed` has them.
  ServicesByAddress new_services;       ///< The panel states them, and `listed` lacks them.
  ServicesByAddress retained_services;  ///< `listed` has them, and the panel states no protected address for them.
  std::set<Address> granted_addresses;
  std::set<std::string> holders;  ///< The servers that keep some of its stated ports.
  std::set<Address> full_addresses;

  /// The profile and the timeout of a listed port take precedence over those of `stated`.
  void add_stated_service(const Address& address, const Service& stated) {
    for (const auto& [service, is_listed] : split_at_listed_services(find_entry(listed, address), stated))
      (is_listed ? held_services : new_services)[address].push_back(service);
  }
};

class PanelPlanner {
 public:
  PanelPlanner(const rules::Spec& spec, const PanelMapping& mapping) : spec_(spec), mapping_(mapping) {
    for (const Server& server : spec.servers) {
      if (is_owned(server)) listed_by_name_[server.name].push_back(server);
    }
  }

  void add_panel_server(const PanelServer& server) {
    Claim& claim = server_claims_.emplace_back(make_claim(server.identifier));
    claim.tenant = make_name(fmt::format("user-{}", server.user_id));
    std::optional<uint16_t> former_primary_port;
    for (const auto& [key, profile_name] : mapping_.egg_profiles) {
      if (key.first == server.egg_id && !former_primary_port)
        former_primary_port = find_port_with_profile(claim.listed, key.second, profile_name);
    }
    for (const PanelAllocation& allocation : server.allocations) {
      const std::optional<Address> address = find_protected_address(allocation, server.node_id);
      if (address) addresses_by_node_[server.node_id].insert(*address);
      for (const Transport transport : {Transport::kTcp, Transport::kUdp}) {
        Service service{transport, {allocation.port, allocation.port}};
        if (!address) {
          for (const Server& entry : claim.listed) {
            const Service* listed = find_service(entry, transport, allocation.port);
            if (listed != nullptr) claim.retained_services[entry.address].push_back(inherit_settings(service, listed));
          }
          continue;
        }
        const auto profile = mapping_.egg_profiles.find({server.egg_id, transport});
        if (allocation.is_primary && profile != mapping_.egg_profiles.end()) service.profile_name = profile->second;
        const Service* former =
            find_former_service(claim.listed, server, *address, transport, allocation.port, former_primary_port);
        claim.add_stated_service(*address, inherit_settings(service, former));
      }
    }
    if (claim.held_services.empty() && claim.new_services.empty())
      result_.unprotected_identifiers.push_back(server.identifier);
  }

  /// An address with a listed server admits only listed ports, so without these the panel would lose its nodes.
  /// Call this after add_panel_server.
  void add_nodes(const PanelNodePorts& node_ports) {
    for (const auto& [node_id, addresses] : addresses_by_node_) {
      if (!node_ports.contains(node_id)) throw Error("the panel has servers on node {}, but does not list it", node_id);
    }
    for (const auto& [node_id, ports] : node_ports) {
      Claim& claim = node_claims_.emplace_back(make_claim(fmt::format("{}{}", kNodeLabelPrefix, node_id)));
      std::vector<Service> services = mapping_.host_services;
      for (const uint16_t port : ports) {
        const Service service{Transport::kTcp, {port, port}};
        if (!overlaps_service(services, service)) services.push_back(service);
      }
      for (const Address& address : addresses_by_node_[node_id]) {
        for (const Service& service : services) {
          const Service* former = find_listed_service(claim.listed, address, service.transport, service.ports.first);
          const bool is_new_address = find_entry(claim.listed, address) == nullptr;
          claim.add_stated_service(address, inherit_settings(service, is_new_address ? former : nullptr));
        }
      }
    }
  }

  PanelEdit finish_plan() {
    reserve_listed_services();
    for (Claim& claim : node_claims_) grant_stated_services(claim, claim.held_services);
    for (Claim& claim : server_claims_) grant_stated_services(claim, claim.held_services);
    // Nodes come first: a customer who got one of their ports could block it for the whole node.
    for (Claim& claim : node_claims_) grant_stated_services(claim, claim.new_services);
    for (Claim& claim : server_claims_) grant_stated_services(claim, claim.new_services);
    for (Claim& claim : server_claims_) retain_listed_services(claim);
    retain_node_services();
    for (const Claim& claim : node_claims_) add_result(claim);
    for (const Claim& claim : server_claims_) add_result(claim);
    for (const auto& [name, entries] : listed_by_name_) {
      if (!kept_names_.contains(name)) result_.deleted_names.push_back(name);
    }
    return std::move(result_);
  }

 private:
  /// What one server has at one address after the edit.
  struct Grant {
    std::vector<Service> services;
    size_t reserved_count = 0;  ///< Of its listed services, which always fit.
    bool is_exclusive = false;  ///< It is the operator's, and cannot share the address.

    size_t count_slots() const { return std::max(services.size(), reserved_count); }
  };

  bool is_owned(const Server& server) const { return !find_panel_label(server.name, mapping_.panel_name).empty(); }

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

  Claim make_claim(std::string_view label) {
    Claim claim{make_name(label)};
    if (const auto entries = listed_by_name_.find(claim.name); entries != listed_by_name_.end())
      claim.listed = entries->second;
    claimed_names_.insert(claim.name);
    return claim;
  }

  void reserve_listed_services() {
    for (const Server& server : spec_.servers) {
      if (!is_owned(server)) {
        grants_[server.address][server.name] = {server.policy->services, 0, !server.can_share_address()};
      } else if (claimed_names_.contains(server.name)) {
        grants_[server.address][server.name].reserved_count = server.policy->services.size();
      }
    }
  }

  /// Grants those of `services` that no server has yet, or none if they exceed the limit of `address`. Returns the
  /// other servers that have some.
  std::set<std::string> grant_services(Claim& claim, const Address& address, std::span<const Service> services) {
    std::map<std::string, Grant>& grants = grants_[address];
    Grant& own = grants[claim.name];
    Grant extended = own;
    std::set<std::string> holders;
    for (const Service& service : services) {
      const auto holder = std::ranges::find_if(grants, [&](const auto& grant) {
        return grant.second.is_exclusive || overlaps_service(grant.second.services, service);
      });
      if (holder == grants.end()) {
        extended.services.push_back(service);
      } else if (holder->first != claim.name) {
        holders.insert(rules::describe_server(Server{address, holder->first}));
      }
    }
    extended.services = rules::merge_services(std::move(extended.services));
    size_t slot_count = extended.count_slots() - own.count_slots();
    for (const auto& [name, grant] : grants) slot_count += grant.count_slots();
    if (slot_count > rules::kServiceCountMax) {
      claim.full_addresses.insert(address);
    } else if (!extended.services.empty()) {
      own = std::move(extended);
      claim.granted_addresses.insert(address);
    }
    return holders;
  }

  void grant_stated_services(Claim& claim, const ServicesByAddress& services_by_address) {
    for (const auto& [address, services] : services_by_address)
      claim.holders.merge(grant_services(claim, address, services));
  }

  /// A server without a port would be deleted with its customer rules, so it keeps its former ports.
  void retain_listed_services(Claim& claim) {
    for (const auto& [address, services] : claim.retained_services) grant_services(claim, address, services);
    const bool has_no_port = claim.granted_addresses.empty();
    for (const Server& entry : claim.listed) {
      if (has_no_port ||
          (claim.full_addresses.contains(entry.address) && !claim.granted_addresses.contains(entry.address)))
        grant_services(claim, entry.address, entry.policy->services);
    }
  }

  /// A node stays at an address that only retained ports keep listed.
  void retain_node_services() {
    std::set<Address> addresses;
    for (const Claim& claim : server_claims_)
      addresses.insert(claim.granted_addresses.begin(), claim.granted_addresses.end());
    for (const auto& [node_id, stated_addresses] : addresses_by_node_) {
      for (const Address& address : stated_addresses) addresses.erase(address);
    }
    for (Claim& claim : node_claims_) {
      for (const Server& entry : claim.listed) {
        if (addresses.contains(entry.address)) claim.retained_services[entry.address] = entry.policy->services;
      }
      retain_listed_services(claim);
    }
  }

  void add_result(const Claim& claim) {
    std::vector<std::string>& conflicts = result_.conflicts;
    if (!claim.holders.empty())
      conflicts.push_back(
          fmt::format("{} lacks the ports that stay with {}", claim.name, fmt::join(claim.holders, ", ")));
    for (const Address& address : claim.full_addresses) {
      conflicts.push_back(fmt::format("{} lacks ports at {}, which has room for {} services", claim.name,
                                      to_string(address), rules::kServiceCountMax));
    }
    if (claim.granted_addresses.empty()) {
      if (!claim.listed.empty())
        conflicts.push_back(fmt::format("Removing {}, whose ports the panel has all given to others", claim.name));
      return;
    }
    PanelEdit::Put put{claim.name, claim.tenant};
    for (const Address& address : claim.granted_addresses) {
      const rules::Policy policy{find_limits_name(claim.listed, claim.granted_addresses, address),
                                 grants_.at(address).at(claim.name).services};
      put.entries.push_back({address, claim.name, rules::normalize_policy(policy)});
    }
    kept_names_.insert(claim.name);
    if (!std::ranges::equal(put.entries, claim.listed) || put.tenant != rules::get_tenant(spec_, claim.name))
      result_.puts.push_back(std::move(put));
  }

  const rules::Spec& spec_;
  const PanelMapping& mapping_;
  std::map<std::string, std::vector<Server>> listed_by_name_;  ///< Those that the panel owns.
  std::map<uint64_t, std::set<Address>> addresses_by_node_;    ///< As the panel states them.
  std::vector<Claim> node_claims_;
  std::vector<Claim> server_claims_;
  std::set<std::string> claimed_names_;
  std::set<std::string> kept_names_;
  std::map<Address, std::map<std::string, Grant>> grants_;  ///< By address and name.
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
  for (const PanelServer& server : servers) planner.add_panel_server(server);
  planner.add_nodes(node_ports);
  return planner.finish_plan();
}

}  // namespace seawall
