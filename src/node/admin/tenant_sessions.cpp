#include "node/admin/tenant_sessions.h"

#include <map>

#include "node/admin/rules_endpoints.h"
#include "node/admin/server_endpoints.h"
#include "node/admin/session_queries.h"
#include "node/traffic/traffic_collector.h"
#include "rules/changes/customer_changes.h"
#include "rules/model/flow_filter.h"

namespace seawall {
namespace {

/// One edit adds about 4 MiB to the rule set at most.
constexpr size_t kFlowCountMax = size_t{1} << 21;

std::vector<rules::Server> list_assigned_servers(const rules::Spec& spec, const rules::ServerEdit& edit) {
  if (spec.customers.empty() && edit.tenants.empty()) return {};
  try {
    return plan_customer_changes(spec, edit, plan_server_edit(spec, edit), spec.version + 1, 0).assigned_servers;
  } catch (const Error&) {
    return {};  // The primary decides, because its set may be newer.
  }
}

}  // namespace

void record_former_flows(AdminApi& api, rules::ServerEdit& edit) {
  const std::vector<rules::Server> servers = list_assigned_servers(api.get_context().get_rules()->get_spec(), edit);
  edit.former_flows.clear();
  if (servers.empty()) return;
  // The table then has every session that was established before the call, also after a pause or a partition.
  wait_for_current_rules(api, /*ignores_pending_set=*/true);
  std::multimap<Address, SelectedServer> servers_by_address;
  std::map<std::string, std::vector<uint64_t>> hashes_by_name;
  for (const rules::Server& server : servers) {
    servers_by_address.emplace(server.address, SelectedServer{.name = server.name, .entries = {&server}});
    hashes_by_name[server.name];
  }
  size_t flow_count = 0;
  const SessionSelector selector{.server = {servers_by_address.begin()->first, servers_by_address.rbegin()->first}};
  scan_sessions(api, selector, [&](std::span<const SessionEntry> entries, double /*fraction*/) {
    for (const SessionEntry& entry : entries) {
      for (auto [item, end] = servers_by_address.equal_range(entry.key.server); item != end; ++item) {
        if (!item->second.has_flow(entry.key)) continue;
        if (++flow_count > kFlowCountMax) {
          hashes_by_name.erase(item->second.name);
        } else {
          hashes_by_name[item->second.name].push_back(rules::hash_flow(entry.key));
        }
      }
    }
  });
  for (const auto& [name, hashes] : hashes_by_name) edit.former_flows[name] = rules::make_flow_filter(hashes);
}

std::function<bool(const SessionKey&)> make_ownership_test(AdminApi& api, const rules::Customer& customer) {
  return [&api, &customer, continued = std::optional<traffic::FlowHashes>()](const SessionKey& key) mutable {
    const uint64_t flow_hash = rules::hash_flow(key);
    if (!rules::may_contain_flow(customer.former_flows, flow_hash)) return true;
    if (!continued) continued = traffic::fetch_continued_flows(api, customer);
    return continued->contains(flow_hash);
  };
}

}  // namespace seawall
