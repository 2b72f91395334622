#include "rules/changes/customer_changes.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/error.h"
#include "rules/changes/hazards.h"
#include "rules/changes/item_counter.h"
#include "rules/formats/customer_format.h"
#include "rules/formats/syntax.h"
#include "rules/model/flow_filter.h"

namespace seawall::rules {
namespace {

/// The servers of one name before and after an edit.
struct NameHistory {
  std::vector<const Server*> old_servers;
  std::vector<const Server*> new_servers;
  size_t added_count = 0;  ///< In ServerEdit::added_servers.
  bool is_replaced = false;
};

using NameHistories = absl::flat_hash_map<std::string_view, NameHistory>;

/// Returns the names that have or get a record, and whose servers `plan` may change.
NameHistories collect_histories(const Spec& spec, const ServerEdit& edit, const ServerEditPlan& plan) {
  NameHistories histories;
  for (const auto& [name, tenant] : edit.tenants) histories.try_emplace(name);
  for (const auto& [address, servers] : plan.servers_by_address) {
    for (const std::span<const Server> list : {find_servers(spec, address), std::span(servers)}) {
      for (const Server& server : list) {
        if (find_customer(spec, server.name) != nullptr) histories.try_emplace(server.name);
      }
    }
  }
  for (const auto& [address, name] : plan.removed_keys) {
    if (find_customer(spec, name) != nullptr) histories.try_emplace(name);
  }
  if (histories.empty()) return histories;
  const auto update_history = [&](const std::string& name, auto update) {
    if (const auto entry = histories.find(name); entry != histories.end()) update(entry->second);
  };
  for (const Server& server : spec.servers) {
    update_history(server.name, [&](NameHistory& history) {
      history.old_servers.push_back(&server);
      if (!plan.servers_by_address.contains(server.address)) history.new_servers.push_back(&server);
    });
  }
  for (const auto& [address, servers] : plan.servers_by_address) {
    for (const Server& server : servers)
      update_history(server.name, [&](NameHistory& history) { history.new_servers.push_back(&server); });
  }
  for (const Server& server : edit.added_servers)
    update_history(server.name, [](NameHistory& history) { ++history.added_count; });
  for (const std::string& name : edit.replaced_names)
    update_history(name, [](NameHistory& history) { history.is_replaced = true; });
  return histories;
}

std::vector<ServerPorts> list_ports(std::span<const Server* const> servers) {
  std::vector<ServerPorts> ports;
  for (const Server* server : servers) {
    for (const Service& service : server->policy->services)
      ports.push_back({server->address, service.transport, service.ports.first, service.ports.last});
  }
  return ports;
}

std::vector<ServerPorts> list_gained_ports(const NameHistory& history) {
  std::vector<ServerPorts> gained = list_ports(history.new_servers);
  for (const ServerPorts& old : list_ports(history.old_servers)) {
    for (const ServerPorts& range : std::exchange(gained, {})) {
      if (range.address != old.address || range.transport != old.transport || range.last < old.first ||
          old.last < range.first) {
        gained.push_back(range);
        continue;
      }
      if (range.first < old.first)
        gained.push_back({range.address, range.transport, range.first, static_cast<uint16_t>(old.first - 1)});
      if (old.last < range.last)
        gained.push_back({range.address, range.transport, static_cast<uint16_t>(old.last + 1), range.last});
    }
  }
  return gained;
}

/// Beyond this many additions of ports, one record for all ports replaces them, and hides more sessions.
constexpr ptrdiff_t kLaterAssignmentCountMax = 32;
/// Limits the growth of the rule set by the filters of imported flows, for all servers together.
constexpr size_t kImportedFlowBytesMax = size_t{32} << 20;

bool has_ports(const LaterAssignment& later) { return !later.ports.empty(); }

size_t count_imported_flow_bytes(const Spec& spec) {
  size_t byte_count = 0;
  for (const Customer& customer : spec.customers) {
    for (const LaterAssignment& later : customer.later_assignments)
      byte_count += has_ports(later) ? 0 : later.former_flows.size();
  }
  return byte_count;
}

/// Each new filter has at least twice the size of the previous one, so the number of filters is logarithmic in that of
/// the flows. `byte_count` is the result of count_imported_flow_bytes, which this updates.
void record_imported_flows(Customer& record, std::span<const uint64_t> flow_hashes, size_t& byte_count) {
  Bytes* last_filter = nullptr;
  for (LaterAssignment& later : record.later_assignments) {
    if (!has_ports(later)) last_filter = &later.former_flows;
  }
  if (last_filter != nullptr && extend_flow_filter(*last_filter, flow_hashes)) return;
  Bytes filter = make_extensible_flow_filter(flow_hashes, last_filter == nullptr ? 0 : 2 * last_filter->size());
  if (byte_count + filter.size() > kImportedFlowBytesMax) {
    record.former_flows = make_full_flow_filter();
    return;
  }
  byte_count += filter.size();
  record.later_assignments.push_back({.former_flows = std::move(filter)});
}

void add_once_shared_addresses(Spec& spec, const std::vector<Address>& sorted_addresses) {
  if (sorted_addresses.empty()) return;
  std::vector<Address> merged;
  std::ranges::set_union(spec.once_shared_addresses, sorted_addresses, std::back_inserter(merged));
  spec.once_shared_addresses = std::move(merged);
}

bool are_removed_by_name(const NameHistory& history, const ServerEditPlan& plan) {
  return std::ranges::all_of(history.old_servers, [&](const Server* server) {
    return plan.removed_keys.contains({server->address, server->name});
  });
}

/// Returns true if `server` shares its address in `spec`, and `new_server_count` leaves it alone there.
bool loses_neighbours(const Spec& spec, const Server& server, size_t new_server_count) {
  return new_server_count == 1 && find_servers(spec, server.address).size() > 1;
}

bool has_had_neighbours(const Spec& spec, const Customer& old_record, const NameHistory& history,
                        const ServerEditPlan& plan) {
  return std::ranges::any_of(history.new_servers, [&](const Server* server) {
    const auto changed = plan.servers_by_address.find(server->address);
    return (changed != plan.servers_by_address.end() && loses_neighbours(spec, *server, changed->second.size())) ||
           (old_record.had_neighbours &&
            std::ranges::count(history.old_servers, server->address, &Server::address) != 0);
  });
}

/// Returns an entry of the name that another name replaces, or null.
const Server* find_overwritten_server(const NameHistory& history, const ServerEdit& edit, const ServerEditPlan& plan) {
  if (edit.removes_all_others || history.is_replaced) return nullptr;
  const auto server = std::ranges::find_if(history.old_servers, [&](const Server* old_server) {
    const auto is_successor = [&](const Server* other) {
      return other->address == old_server->address ||
             (get_transfer_key(*other) == get_transfer_key(*old_server) &&
              std::ranges::count(history.old_servers, other->address, &Server::address) == 0);
    };
    return std::ranges::none_of(history.new_servers, is_successor) &&
           !plan.removed_keys.contains({old_server->address, old_server->name});
  });
  return server == history.old_servers.end() ? nullptr : *server;
}

/// Returns the tenant of the servers `name`, of which some remain after `edit`.
std::string choose_tenant(const std::string& name, const std::string& old_tenant, const NameHistory& history,
                          const ServerEdit& edit, const ServerEditPlan& plan) {
  const auto stated = edit.tenants.find(name);
  if (stated == edit.tenants.end()) {
    if (!history.is_replaced &&
        (history.new_servers.size() > history.old_servers.size() || are_removed_by_name(history, plan))) {
      throw Error("the name {} belongs to a customer; state the tenant of the added server, or choose another name",
                  quote_value(name));
    }
    return old_tenant;
  }
  if (!stated->second.empty()) parse_name(stated->second);
  if (stated->second == old_tenant || history.is_replaced) return stated->second;
  if (history.added_count < history.new_servers.size()) {
    throw Error("a server named {} at another address has a different tenant; list both, or choose another name",
                quote_value(name));
  }
  if (!edit.replaces_existing && !are_removed_by_name(history, plan))
    throw Error("the server {} is already listed with another tenant; use --replace to change it", quote_value(name));
  return stated->second;
}

std::vector<Server> select_customer_servers(const Spec& current, const std::vector<Server>& servers) {
  std::vector<Server> selected;
  std::ranges::copy_if(servers, std::back_inserter(selected),
                       [&](const Server& server) { return find_customer(current, server.name) != nullptr; });
  return selected;
}

void remove_expired_rules(std::vector<CustomerRule>& rules, int64_t now) {
  std::erase_if(rules, [now](const CustomerRule& rule) { return rule.expiry_time && *rule.expiry_time <= now; });
}

}  // namespace

void CustomerPlan::apply_to(Spec& spec) const {
  if (customers.empty()) return;
  std::vector<Customer>& listed = spec.customers;
  const auto old_count = std::ssize(listed);
  for (const Customer& customer : customers) {
    const auto old_end = listed.begin() + old_count;
    const auto position =
        std::ranges::lower_bound(listed.begin(), old_end, customer.server_name, {}, &Customer::server_name);
    if (position != old_end && position->server_name == customer.server_name) {
      *position = customer;
    } else {
      listed.push_back(customer);
    }
  }
  std::ranges::sort(listed.begin() + old_count, listed.end(), {}, &Customer::server_name);
  std::ranges::inplace_merge(listed, listed.begin() + old_count, {}, &Customer::server_name);
  std::erase_if(listed,
                [](const Customer& customer) { return customer.tenant.empty() && customer.encoded_rules.empty(); });
}

CustomerPlan plan_customer_changes(const Spec& spec, const ServerEdit& edit, const ServerEditPlan& plan,
                                   uint64_t version, int64_t now) {
  const NameHistories histories = collect_histories(spec, edit, plan);
  std::vector<std::string> names;
  for (const auto& [name, history] : histories) names.emplace_back(name);
  std::ranges::sort(names);
  CustomerPlan result;
  ItemCounter cleared;
  ItemCounter overwritten;
  for (const std::string& name : names) {
    const NameHistory& history = histories.at(name);
    if (edit.tenants.contains(name) && (name.empty() || history.added_count == 0))
      throw Error("a server needs a name to have a tenant; add one");
    const Customer* listed = history.old_servers.empty() ? nullptr : find_customer(spec, name);
    const Customer old_record = listed == nullptr ? Customer{name} : *listed;
    if (const Server* server = find_overwritten_server(history, edit, plan); server != nullptr && listed != nullptr)
      overwritten.add_item(*server);
    if (history.new_servers.empty()) {
      result.customers.push_back({name});
      continue;
    }
    std::string tenant = choose_tenant(name, old_record.tenant, history, edit, plan);
    const bool has_new_tenant = tenant != old_record.tenant;
    if (!has_new_tenant && listed == nullptr) continue;
    if (has_new_tenant && !old_record.encoded_rules.empty()) cleared.add_item(*history.new_servers[0]);
    result.tenant_change_count += has_new_tenant ? 1 : 0;
    Customer record = has_new_tenant ? Customer{name, std::move(tenant), now, version} : old_record;
    record.had_neighbours = has_had_neighbours(spec, old_record, history, plan);
    if (std::vector<ServerPorts> gained_ports = list_gained_ports(history); has_new_tenant || !gained_ports.empty()) {
      Bytes former_flows;
      if (!record.tenant.empty()) {
        former_flows = make_pending_flow_filter();
        for (const Server* server : history.new_servers) result.assigned_servers.push_back(*server);
      }
      if (has_new_tenant || record.tenant.empty() || gained_ports == list_ports(history.new_servers) ||
          std::ranges::count_if(record.later_assignments, has_ports) >= kLaterAssignmentCountMax) {
        record.assignment_time = now;
        record.former_flows = std::move(former_flows);
        record.later_assignments.clear();
      } else {
        record.later_assignments.push_back({std::move(gained_ports), now, std::move(former_flows)});
      }
    }
    if (record != old_record) result.customers.push_back(std::move(record));
  }
  size_t imported_byte_count = edit.imported_flows.empty() ? 0 : count_imported_flow_bytes(spec);
  for (const auto& [name, flows] : edit.imported_flows) {
    if (histories.contains(name))
      throw Error("an edit cannot both change {} and import its sessions", quote_value(name));
    if (const Customer* listed = find_customer(spec, name))
      record_imported_flows(result.customers.emplace_back(*listed), flows, imported_byte_count);
  }
  // An empty or shifted column of an inventory changes tenants by mistake, and no rollback restores the rules.
  if (edit.replaced_names.empty() || is_large_share(cleared.get_count(), spec.customers.size()))
    cleared.append_note("end the customer rules of servers whose tenant changes", result.hazards);
  cleared.append_note("Servers whose customer rules end, because their tenant changes", result.notes);
  overwritten.append_note("end the tenant and the customer rules of servers that get another name", result.hazards);
  return result;
}

bool has_pending_scan(const Customer& customer) {
  const Bytes pending = make_pending_flow_filter();
  return customer.former_flows == pending ||
         std::ranges::count(customer.later_assignments, pending, &LaterAssignment::former_flows) != 0;
}

CustomerPlan plan_scan_completion(const Spec& spec, const ServerEdit& edit, const ChangeLog& log) {
  const Bytes pending = make_pending_flow_filter();
  CustomerPlan plan;
  for (const auto& [name, flows] : edit.former_flows) {
    const Customer* listed = find_customer(spec, name);
    // The request of a later assignment makes its own scan, which covers all ports of the server.
    if (listed == nullptr || !has_pending_scan(*listed) ||
        log.find_annotation(make_assignment_version_key(name)).value_or(0) > edit.scan_version) {
      continue;
    }
    Customer& record = plan.customers.emplace_back(*listed);
    if (record.former_flows == pending) record.former_flows = flows;
    for (LaterAssignment& later : record.later_assignments) {
      if (later.former_flows == pending) later.former_flows = flows;
    }
  }
  return plan;
}

void record_pending_scans(const CustomerPlan& plan, uint64_t version, ChangeLog& log) {
  for (const Server& server : plan.assigned_servers)
    log.annotations[make_assignment_version_key(server.name)] = version;
  for (const Customer& customer : plan.customers) {
    if (!has_pending_scan(customer)) log.annotations.erase(make_assignment_version_key(customer.server_name));
  }
}

Customer make_customer_record(const Spec& spec, const SetCustomerRules& setting, int64_t now) {
  const std::string& name = setting.server_name;
  const Customer* listed = find_customer(spec, name);
  Customer record = listed == nullptr ? Customer{.server_name = name, .assignment_time = now} : *listed;
  if (name.empty() || (!setting.tenant.empty() && setting.tenant != record.tenant) ||
      std::ranges::find(spec.servers, name, &Server::name) == spec.servers.end()) {
    throw Error("no server is named {}", quote_value(name));
  }
  const size_t old_size = record.encoded_rules.size();
  std::vector<CustomerRule> rules = decode_customer_rules(setting.encoded_rules);
  remove_expired_rules(rules, now);
  set_customer_rules(record, rules);
  size_t total_size = record.encoded_rules.size();
  for (const Customer& customer : spec.customers) total_size += customer.encoded_rules.size();
  if (record.encoded_rules.size() > old_size && total_size - old_size > kCustomerBytesMax)
    throw Error("the customer rules of all servers would exceed the site's limit of {} MiB", kCustomerBytesMax >> 20);
  return record;
}

CustomerPlan plan_customer_expiry(const Spec& spec, uint64_t version, int64_t now) {
  CustomerPlan plan;
  for (const Customer& customer : spec.customers) {
    if (!customer.expiry_time || *customer.expiry_time > now) continue;
    std::vector<CustomerRule> rules = decode_customer_rules(customer.encoded_rules);
    remove_expired_rules(rules, now);
    set_customer_rules(plan.customers.emplace_back(customer), rules);
    plan.customers.back().rules_version = version;
  }
  return plan;
}

void keep_customers(const Spec& current, Spec& file, std::vector<std::string>& notes) {
  if ((!file.customers.empty() && file.customers != current.customers) ||
      (!file.tokens.empty() && file.tokens != current.tokens)) {
    notes.emplace_back("Tenants, customer rules and tokens stay as they are, because only the API changes them");
  }
  file.customers = current.customers;
  file.tokens = current.tokens;
  file.once_shared_addresses = current.once_shared_addresses;
  if (current.customers.empty()) return;
  ItemCounter ignored;
  std::erase_if(file.servers, [&](const Server& server) {
    if (find_customer(current, server.name) == nullptr) return false;
    if (std::ranges::count(find_servers(current, server.address), server) == 0) ignored.add_item(server);
    return true;
  });
  ignored.append_note("Servers that are ignored, because only edits change a customer's server", notes);
  for (Server& server : select_customer_servers(current, current.servers)) {
    server.origin = {};
    file.servers.push_back(std::move(server));
  }
  std::ranges::sort(file.servers, {}, &Server::get_key);
}

void record_once_shared_addresses(Spec& spec, const ServerEditPlan& plan) {
  std::vector<Address> addresses;
  for (const auto& [address, servers] : plan.servers_by_address) {
    if (servers.size() < 2 && find_servers(spec, address).size() > 1) addresses.push_back(address);
  }
  add_once_shared_addresses(spec, addresses);
}

void load_once_shared_addresses(Spec& spec, const ChangeLog& log) {
  std::vector<Address> addresses;
  for (const Server& server : spec.servers) {
    if ((addresses.empty() || addresses.back() != server.address) &&
        log.find_annotation(make_shared_address_key(server.address))) {
      addresses.push_back(server.address);
    }
  }
  add_once_shared_addresses(spec, addresses);
}

void move_unused_shared_addresses(Spec& spec, ChangeLog& log) {
  if (has_customers_or_tokens(spec)) return;
  for (const Address& address : std::exchange(spec.once_shared_addresses, {}))
    log.annotations[make_shared_address_key(address)] = 1;
}

void record_removed_neighbours(const Spec& current, Spec& merged) {
  std::vector<Address> addresses;
  for (size_t index = 1; index < current.servers.size(); ++index) {
    const Address& address = current.servers[index].address;
    if (address != current.servers[index - 1].address || (!addresses.empty() && addresses.back() == address)) continue;
    if (find_servers(merged, address).size() < 2) addresses.push_back(address);
  }
  add_once_shared_addresses(merged, addresses);
  for (const Server& server : select_customer_servers(current, merged.servers)) {
    if (!loses_neighbours(current, server, find_servers(merged, server.address).size())) continue;
    std::ranges::lower_bound(merged.customers, server.name, {}, &Customer::server_name)->had_neighbours = true;
  }
}

void require_same_customer_servers(const Spec& current, const Spec& merged) {
  for (const Server& server : select_customer_servers(current, current.servers)) {
    if (std::ranges::count(find_servers(merged, server.address), server) != 0) continue;
    throw Error("the file overwrites {}, which is a customer's server; change it with `seawall rules add-server`",
                describe_server(server));
  }
}

}  // namespace seawall::rules
