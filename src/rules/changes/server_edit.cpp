#include "rules/changes/server_edit.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/error.h"
#include "rules/changes/change_log.h"
#include "rules/formats/path_segment.h"
#include "rules/formats/syntax.h"
#include "rules/model/validation.h"

namespace seawall::rules {
namespace {

/// Returns the server that has a service at `endpoint`, if any. Throws an Error if TCP and UDP belong to different
/// ones.
std::span<const Server> find_port_owner(const Spec& spec, const Endpoint& endpoint) {
  std::span<const Server> owner;
  for (const Server& server : find_servers(spec, endpoint.address)) {
    const auto has_port = [&](const Service& service) { return service.ports.contains(endpoint.port); };
    if (std::ranges::none_of(server.policy->services, has_port)) continue;
    if (!owner.empty()) {
      throw Error("{} belongs to {} and, in the other protocol, to {}; give the name", to_string(endpoint),
                  quote_value(owner[0].name), quote_value(server.name));
    }
    owner = {&server, 1};
  }
  return owner;
}

/// Returns, for each of `identifiers`, its servers in `spec`. One pass over the servers resolves all names.
std::vector<std::span<const Server>> resolve_identifiers(const Spec& spec, std::span<const std::string> identifiers) {
  std::vector<std::span<const Server>> results(identifiers.size());
  absl::flat_hash_map<std::string_view, std::vector<size_t>> indexes_by_name;
  for (size_t index = 0; index < identifiers.size(); ++index) {
    if (const std::optional<Address> address = try_parse_address(identifiers[index])) {
      results[index] = find_servers(spec, *address);
    } else if (!identifiers[index].empty()) {
      indexes_by_name[identifiers[index]].push_back(index);
    }
  }
  if (indexes_by_name.empty()) return results;
  for (const Server& server : spec.servers) {
    const auto entry = indexes_by_name.find(server.name);
    if (entry == indexes_by_name.end()) continue;
    for (const size_t index : entry->second) {
      if (!results[index].empty())
        throw Error(
            "the servers at {} and {} are both named {}; rename one, or give an address, which stands for all servers "
            "at it",
            to_string(results[index][0].address), to_string(server.address), quote_value(server.name));
      results[index] = {&server, 1};
    }
  }
  // A name takes precedence, because it is free text and may look like ADDRESS:PORT.
  for (size_t index = 0; index < identifiers.size(); ++index) {
    if (!results[index].empty()) continue;
    if (const auto endpoint = try_parse_endpoint(identifiers[index])) results[index] = find_port_owner(spec, *endpoint);
  }
  return results;
}

/// Returns the narrowest service of `listed` that contains all ports of `service`, or null.
const Service* find_listed_service(std::span<const Server> listed, const Service& service) {
  const auto get_width = [](const Service& other) { return other.ports.last - other.ports.first; };
  const Service* best = nullptr;
  for (const Server& server : listed) {
    for (const Service& other : server.policy->services) {
      const bool is_match = other.transport == service.transport && other.ports.contains(service.ports.first) &&
                            other.ports.contains(service.ports.last);
      if (is_match && (best == nullptr || get_width(other) < get_width(*best))) best = &other;
    }
  }
  return best;
}

/// Sets `member` of each service of `policy` that `omitted_services` has to its value in `listed`.
void keep_service_settings(std::span<const Server> listed, std::vector<Service> omitted_services, auto member,
                           Policy& policy) {
  const auto get_key = [](const Service& service) { return std::pair(service.transport, service.ports); };
  std::ranges::sort(omitted_services, {}, get_key);
  for (Service& service : policy.services) {
    if (!std::ranges::binary_search(omitted_services, get_key(service), {}, get_key)) continue;
    if (const Service* other = find_listed_service(listed, service)) service.*member = other->*member;
  }
}

class Planner {
 public:
  Planner(const Spec& spec, const ServerEdit& edit) : spec_(spec), edit_(edit), validator_(spec) {}

  ServerEditPlan make_plan() {
    remove_servers();
    if (edit_.replaces_existing || edit_.removes_all_others) remove_transferred_servers();
    for (size_t index = 0; index < edit_.added_servers.size(); ++index) {
      add_server(complete_server(edit_.added_servers[index], edit_.get_omitted_settings(index)));
    }
    for (auto entry = plan_.servers_by_address.begin(); entry != plan_.servers_by_address.end();) {
      entry = count_changes(entry->first, entry->second) ? std::next(entry) : plan_.servers_by_address.erase(entry);
    }
    validate_totals();
    return std::move(plan_);
  }

 private:
  std::vector<Server>& get_planned_servers(const Address& address) {
    const std::span<const Server> listed = find_servers(spec_, address);
    return plan_.servers_by_address.try_emplace(address, listed.begin(), listed.end()).first->second;
  }

  void remove_server(const Server& server) {
    std::erase(get_planned_servers(server.address), server);
    removed_servers_.insert(&server);
    plan_.removed_keys.emplace(server.address, server.name);
  }

  void remove_servers() {
    const auto resolved = resolve_identifiers(spec_, edit_.removed_servers);
    for (size_t index = 0; index < resolved.size(); ++index) {
      if (resolved[index].empty()) {
        throw Error("no listed server has the address or name {}; see `seawall rules show`",
                    quote_value(edit_.removed_servers[index]));
      }
      for (const Server& server : resolved[index]) remove_server(server);
    }
    const absl::flat_hash_set<std::string_view> replaced_names(edit_.replaced_names.begin(),
                                                               edit_.replaced_names.end());
    for (const Server& server : std::span(spec_.servers).first(replaced_names.empty() ? 0 : spec_.servers.size())) {
      if (!server.name.empty() && replaced_names.contains(server.name)) remove_server(server);
    }
    if (!edit_.removes_all_others) return;
    for (const Server& server : spec_.servers) plan_.servers_by_address[server.address].clear();
  }

  void remove_transferred_servers() {
    struct Occurrences {
      size_t added_count = 0;
      bool has_new_address = false;
      std::vector<const Server*> listed;
    };
    absl::flat_hash_map<TransferKey, Occurrences> occurrences_by_key;
    bool may_transfer = false;
    for (const Server& server : edit_.added_servers) {
      if (server.name.empty()) continue;
      Occurrences& occurrences = occurrences_by_key[get_transfer_key(server)];
      ++occurrences.added_count;
      occurrences.has_new_address =
          std::ranges::count(find_servers(spec_, server.address), server.name, &Server::name) == 0;
      may_transfer |= occurrences.has_new_address;
    }
    if (!may_transfer) return;
    for (const Server& server : spec_.servers) {
      const auto entry = occurrences_by_key.find(get_transfer_key(server));
      if (entry != occurrences_by_key.end() && !removed_servers_.contains(&server))
        entry->second.listed.push_back(&server);
    }
    for (const Server& added : edit_.added_servers) {
      if (added.name.empty()) continue;
      const auto& [added_count, has_new_address, listed] = occurrences_by_key.at(get_transfer_key(added));
      if (added_count != 1 || !has_new_address || listed.size() != 1) continue;
      std::erase(get_planned_servers(listed[0]->address), *listed[0]);
      removed_servers_.insert(listed[0]);
      transfer_sources_[get_transfer_key(*listed[0])] = listed[0];
      plan_.transferred_servers.push_back(*listed[0]);
    }
  }

  /// Takes the omitted settings from the listed server that `server` replaces, if there is one.
  Server complete_server(Server server, const OmittedSettings& omitted) const {
    if (!edit_.replaces_existing && !edit_.removes_all_others) return server;
    const auto source = transfer_sources_.find(get_transfer_key(server));
    const std::span<const Server> listed =
        source == transfer_sources_.end() ? find_servers(spec_, server.address) : std::span(source->second, 1);
    const auto is_replaced = [&](const Server& other) {
      if (source != transfer_sources_.end()) return true;
      return !removed_servers_.contains(&other) && (omitted.is_name_omitted || other.name == server.name ||
                                                    (listed.size() == 1 && is_conflicting(other, server)));
    };
    Policy policy = server.policy;
    keep_service_settings(listed, omitted.services_without_profile, &Service::profile_name, policy);
    keep_service_settings(listed, omitted.services_without_timeout, &Service::timeout_class, policy);
    server.policy = normalize_policy(std::move(policy));
    if (std::ranges::count_if(listed, is_replaced) > 1)
      throw Error("several servers share {}; give the name of the one to replace", to_string(server.address));
    const auto replaced = std::ranges::find_if(listed, is_replaced);
    if (replaced == listed.end()) return server;
    if (omitted.is_name_omitted) server.name = replaced->name;
    if (omitted.are_limits_omitted) server.policy = Policy{replaced->policy->limits_name, server.policy->services};
    return server;
  }

  void add_server(Server server) {
    server.policy = normalize_policy(server.policy);
    // Joined ports share their budgets, so they stay separate below the limit.
    if (server.policy->services.size() > kServiceCountMax)
      server.policy = Policy{server.policy->limits_name, merge_services(server.policy->services)};
    server.origin = {.is_edit = true};
    validator_.validate_server_address(server.address);
    // Rule files may have such a name, and their servers stay editable.
    if (is_dot_segment(server.name) && std::ranges::count(spec_.servers, server.name, &Server::name) == 0)
      validate_path_segment(server.name);
    if (!added_keys_.emplace(server.address, parse_free_text(server.name)).second)
      throw Error("the server {} is added twice; remove one", describe_server(server));
    std::vector<Server>& servers = get_planned_servers(server.address);
    auto existing = std::ranges::find(servers, server.name, &Server::name);
    // The only server at an address may be renamed. Among several, a conflict with another name is an error.
    const bool is_renamed = existing == servers.end() && servers.size() == 1 && is_conflicting(servers[0], server) &&
                            edit_.replaced_names.empty() && find_servers(spec_, server.address).size() == 1 &&
                            !added_keys_.contains({server.address, servers[0].name});
    if (is_renamed) existing = servers.begin();
    if (existing == servers.end()) {
      servers.push_back(std::move(server));
      if (servers.size() > kServiceCountMax) validate_shared_address(servers);
    } else if (*existing != server) {
      if (!edit_.replaces_existing) {
        throw Error(
            "the server {} is already listed with other settings; use --replace to overwrite them, or different "
            "names and ports to share the address",
            describe_server(*existing));
      }
      *existing = std::move(server);
    } else {
      existing->origin = {.is_edit = true};  // Otherwise a push without this server would undo the edit.
    }
  }

  /// Returns whether the address changes.
  bool count_changes(const Address& address, std::vector<Server>& servers) {
    std::ranges::sort(servers, {}, &Server::name);
    for (const Server& server : servers) validator_.validate_policy(server.policy);
    validate_shared_address(servers);
    const std::span<const Server> listed = find_servers(spec_, address);
    size_t kept_count = 0;
    size_t changed_count = 0;
    for (const Server& server : listed) {
      const auto counterpart = std::ranges::find(servers, server.name, &Server::name);
      if (counterpart != servers.end() && *counterpart == server &&
          counterpart->origin.is_edit == server.origin.is_edit &&
          counterpart->origin.is_set_by_push == server.origin.is_set_by_push &&
          counterpart->origin.restored_version == server.origin.restored_version) {
        ++kept_count;
        continue;
      }
      plan_.replaced_servers.push_back(server);
      if (counterpart != servers.end() || (listed.size() == 1 && servers.size() == 1)) ++changed_count;
    }
    plan_.added_count += servers.size() - kept_count - changed_count;
    plan_.changed_count += changed_count;
    plan_.removed_count += listed.size() - kept_count - changed_count;
    return kept_count != listed.size() || kept_count != servers.size();
  }

  void validate_totals() const {
    const auto count_services = [](std::span<const Server> servers) {
      size_t count = 0;
      for (const Server& server : servers) count += server.policy->services.size();
      return count;
    };
    size_t service_total = count_all_services(spec_);
    for (const auto& [address, servers] : plan_.servers_by_address) {
      service_total += count_services(servers) - count_services(find_servers(spec_, address));
    }
    validate_server_totals(spec_.servers.size() + plan_.added_count - plan_.removed_count, service_total);
  }

  const Spec& spec_;
  const ServerEdit& edit_;
  ItemValidator validator_;
  absl::flat_hash_set<std::pair<Address, std::string>> added_keys_;
  absl::flat_hash_set<const Server*> removed_servers_;  ///< Named by ServerEdit::removed_servers, or transferred.
  absl::flat_hash_map<TransferKey, const Server*> transfer_sources_;
  ServerEditPlan plan_;
};

}  // namespace

void set_tenant(ServerEdit& edit, const std::string& name, const std::string& tenant) {
  if (name.empty() && tenant.empty()) return;
  if (name.empty()) throw Error("a server needs a name to have the tenant {}; add one", quote_value(tenant));
  const std::string& stated = edit.tenants.try_emplace(name, tenant.empty() ? "" : parse_name(tenant)).first->second;
  if (stated != tenant) {
    throw Error("the servers named {} have the tenants {} and {}; give them different names", quote_value(name),
                quote_value(stated), quote_value(tenant));
  }
}

uint64_t hash_named_servers(const Spec& spec, std::span<const std::string> names) {
  const absl::flat_hash_set<std::string_view> selected_names(names.begin(), names.end());
  uint64_t hash = 0;
  for (const Server& server : spec.servers) {
    if (!selected_names.contains(server.name)) continue;
    hash += hash_item(
        Server{server.address, fmt::format("{}\n{}", server.name, get_tenant(spec, server.name)), server.policy});
  }
  return hash >> 11;
}

ServerEditPlan plan_server_edit(const Spec& spec, const ServerEdit& edit) { return Planner(spec, edit).make_plan(); }

void apply_server_plan(Spec& spec, ServerEditPlan plan) {
  if (plan.servers_by_address.empty()) return;
  // Rebuilds the range from the first to the last touched address, and then moves the later servers once.
  std::vector<Server>& listed = spec.servers;
  const auto first = std::ranges::lower_bound(listed, plan.servers_by_address.begin()->first, {}, &Server::address);
  auto last = first;
  std::vector<Server> rebuilt;
  for (auto& [address, servers] : plan.servers_by_address) {
    for (; last != listed.end() && last->address <= address; ++last) {
      if (last->address != address) rebuilt.push_back(std::move(*last));
    }
    for (const Server& server : servers) copy_shipped_profiles(spec, server.policy);
    std::ranges::move(servers, std::back_inserter(rebuilt));
  }
  const auto surplus = rebuilt.begin() + std::min(std::ssize(rebuilt), last - first);
  const auto position = listed.erase(std::move(rebuilt.begin(), surplus, first), last);
  listed.insert(position, std::make_move_iterator(surplus), std::make_move_iterator(rebuilt.end()));
}

Spec apply_server_edit(Spec spec, const ServerEdit& edit) {
  apply_server_plan(spec, plan_server_edit(spec, edit));
  return spec;
}

std::vector<Service> merge_services(std::vector<Service> services) {
  sort_unique(services);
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

bool is_conflicting(const Server& left, const Server& right) {
  return left.address == right.address &&
         (left.name == right.name || !left.can_share_address() || !right.can_share_address() ||
          find_overlapping_service(left.policy, right.policy) != nullptr);
}

const Server* find_successor(const Server& server, std::span<const Server> previous_servers,
                             std::span<const Server> servers) {
  auto successor = std::ranges::find(servers, server.name, &Server::name);
  if (successor == servers.end()) {
    successor = std::ranges::find_if(servers, [&](const Server& renamed) {
      return is_conflicting(renamed, server) && std::ranges::count(previous_servers, renamed.name, &Server::name) == 0;
    });
  }
  return successor == servers.end() ? nullptr : &*successor;
}

std::optional<Address> try_parse_address(std::string_view identifier) {
  try {
    return parse_address(identifier);
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::optional<Endpoint> try_parse_endpoint(std::string_view identifier) {
  try {
    return parse_endpoint(identifier);
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::span<const Server> find_identified_servers(const Spec& spec, std::string_view identifier) {
  return resolve_identifiers(spec, std::array{std::string(identifier)}).front();
}

}  // namespace seawall::rules
