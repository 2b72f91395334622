#include "rules/changes/customer_changes.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/error.h"
#include "rules/changes/hazards.h"
#include "rules/changes/item_counter.h"
#include "rules/formats/customer_format.h"
#include "rules/formats/syntax.h"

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

bool gains_port(const NameHistory& history) {
  return std::ranges::any_of(history.new_servers, [&](const Server* server) {
    const auto old_server = std::ranges::find(history.old_servers, server->address, &Server::address);
    if (old_server == history.old_servers.end()) return true;
    return std::ranges::any_of(server->policy->services, [&](const Service& service) {
      return std::ranges::none_of((*old_server)->policy->services, [&](const Service& old_service) {
        return old_service.transport == service.transport && old_service.ports.contains(service.ports.first) &&
               old_service.ports.contains(service.ports.last);
      });
    });
  });
}

bool are_removed_by_name(const NameHistory& history, const ServerEditPlan& plan) {
  return std::ranges::all_of(history.old_servers, [&](const Server* server) {
    return plan.removed_keys.contains({server->address, server->name});
  });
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
    if (history.new_servers.empty()) {
      if (!edit.removes_all_others && !are_removed_by_name(history, plan))
        overwritten.add_item(*history.old_servers[0]);
      result.customers.push_back({name});
    } else if (std::string tenant = choose_tenant(name, old_record.tenant, history, edit, plan);
               tenant != old_record.tenant) {
      if (!old_record.encoded_rules.empty()) cleared.add_item(*history.new_servers[0]);
      result.customers.push_back({name, std::move(tenant), now, version});
      ++result.tenant_change_count;
    } else if (listed != nullptr && gains_port(history)) {
      result.customers.emplace_back(old_record).assignment_time = now;
    }
  }
  // An empty or shifted column of an inventory changes tenants by mistake, and no rollback restores the rules.
  if (edit.replaced_names.empty() || is_large_share(cleared.get_count(), spec.customers.size()))
    cleared.append_note("end the customer rules of servers whose tenant changes", result.hazards);
  cleared.append_note("Servers whose customer rules end, because their tenant changes", result.notes);
  overwritten.append_note("end the tenant and the customer rules of servers that get another name", result.hazards);
  return result;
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

void require_same_customer_servers(const Spec& current, const Spec& merged) {
  for (const Server& server : select_customer_servers(current, current.servers)) {
    if (std::ranges::count(find_servers(merged, server.address), server) != 0) continue;
    throw Error("the file overwrites {}, which is a customer's server; change it with `seawall rules add-server`",
                describe_server(server));
  }
}

}  // namespace seawall::rules
