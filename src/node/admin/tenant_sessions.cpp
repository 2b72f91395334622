#include "node/admin/tenant_sessions.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <thread>

#include "io/clock.h"
#include "node/admin/rule_changer.h"
#include "node/admin/rules_endpoints.h"
#include "node/admin/server_endpoints.h"
#include "node/admin/session_queries.h"
#include "node/traffic/traffic_collector.h"
#include "replication/sessions/session_stamp.h"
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

bool is_flow_of(const rules::Spec& spec, const rules::Customer& customer, const SessionKey& key) {
  return std::ranges::any_of(find_servers(spec, key.server), [&](const rules::Server& server) {
    return server.name == customer.server_name && SelectedServer{.entries = {&server}}.has_flow(key);
  });
}

/// Returns a test of whether the primary has established or refreshed a session after `time`, in seconds since 1970.
std::function<bool(const SessionEntry&)> make_activity_test(WorkerContext& context, int64_t time) {
  replication::ReplicatedState state;
  const auto timeouts = get_timeout_ticks(context);
  for (size_t index = 0; index < timeouts.size(); ++index) state.timeouts.at(index).next_ticks = timeouts[index];
  const auto age = std::chrono::system_clock::now() - std::chrono::system_clock::from_time_t(time + 1);
  const int64_t tick_count = std::min<int64_t>(age / replication::kLocalTickDuration, kTickSpanMax);
  state.clock.tick = context.get_table().get_clock().tick - static_cast<int32_t>(tick_count);
  return [state](const SessionEntry& entry) {
    return entry.value.active_until > replication::compute_active_until(state, entry.key, entry.value.timeout_class);
  };
}

}  // namespace

void record_former_flows(AdminApi& api, rules::ServerEdit& edit) {
  edit.former_flows.clear();
  // This node's set may be outdated, so it cannot prove that a stated tenant is unchanged.
  const bool states_tenant = std::ranges::any_of(edit.tenants, [](const auto& item) { return !item.second.empty(); });
  if (!states_tenant && list_assigned_servers(api.get_context().get_rules()->get_spec(), edit).empty()) return;
  // The table then has every session that was established before the call, also after a pause or a partition.
  wait_for_current_rules(api, /*ignores_pending_set=*/true);
  const std::vector<rules::Server> servers = list_assigned_servers(api.get_context().get_rules()->get_spec(), edit);
  if (servers.empty()) return;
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

void record_imported_flows(AdminApi& api, std::span<const SessionEntry> entries, int64_t export_time,
                           MemoryReservation& memory) {
  wait_for_current_rules(api, /*ignores_pending_set=*/true);
  const auto rule_set = api.get_context().get_rules();
  std::map<std::string, std::vector<uint64_t>> hashes_by_name;
  for (const SessionEntry& entry : entries) {
    for (const rules::Server& server : find_servers(rule_set->get_spec(), entry.key.server)) {
      const rules::Customer* customer = find_customer(rule_set->get_spec(), server.name);
      if (customer != nullptr && !customer->tenant.empty() &&
          get_assignment_time(*customer, entry.key) >= export_time &&
          SelectedServer{.entries = {&server}}.has_flow(entry.key) && !is_former_flow(*customer, entry.key)) {
        hashes_by_name[server.name].push_back(rules::hash_flow(entry.key));
      }
    }
  }
  if (hashes_by_name.empty()) return;
  rules::ServerEdit edit;
  edit.imported_flows = std::move(hashes_by_name);
  RuleChanger(api).submit_request(
      {.id = rules::draw_request_id(), .author = "seawall", .is_confirmed = true, .operation = std::move(edit)},
      /*may_be_repeated=*/false, memory, nullptr);
}

void record_joined_flows(AdminApi& api, const rules::ServerEdit& edit, MemoryReservation& memory) {
  wait_for_current_rules(api, /*ignores_pending_set=*/true);
  const auto rule_set = api.get_context().get_rules();
  const rules::Spec& spec = rule_set->get_spec();
  // For each server, the ports of its last assignment have this time.
  std::multimap<Address, std::pair<const rules::Customer*, int64_t>> customers_by_address;
  for (const rules::Server& server : spec.servers) {
    const rules::Customer* customer =
        edit.former_flows.contains(server.name) ? find_customer(spec, server.name) : nullptr;
    if (customer == nullptr) continue;
    int64_t time = customer->assignment_time;
    for (const rules::LaterAssignment& later : customer->later_assignments) time = std::max(time, later.time);
    customers_by_address.emplace(server.address, std::pair{customer, time});
  }
  if (customers_by_address.empty()) return;
  std::vector<SessionEntry> joined;
  const SessionSelector selector{.server = {customers_by_address.begin()->first, customers_by_address.rbegin()->first}};
  scan_sessions(api, selector, [&](std::span<const SessionEntry> entries, double /*fraction*/) {
    for (const SessionEntry& entry : entries) {
      for (auto [item, end] = customers_by_address.equal_range(entry.key.server); item != end; ++item) {
        const auto [customer, time] = item->second;
        if (get_assignment_time(*customer, entry.key) == time && !is_former_flow(*customer, entry.key) &&
            is_flow_of(spec, *customer, entry.key))
          joined.push_back(entry);
      }
    }
  });
  if (!joined.empty()) record_imported_flows(api, joined, /*export_time=*/0, memory);
}

void wait_until_new_sessions_are_visible(AdminApi& api) {
  // The most by which make_activity_test errs: it rounds the age down, and a tick may end at once or be shortened.
  constexpr Duration kTickErrorMax = 2 * replication::kLocalTickDuration + replication::kTickCreditMax;
  const auto now = std::chrono::system_clock::now();
  const Instant end = read_clock() + (std::chrono::ceil<std::chrono::seconds>(now) - now) + kTickErrorMax;
  while (read_clock() < end && !api.is_stopping()) std::this_thread::sleep_for(replication::kPollInterval);
}

std::function<bool(const SessionEntry&)> make_ownership_test(AdminApi& api, const rules::Customer& customer) {
  std::map<int64_t, std::function<bool(const SessionEntry&)>> tests_by_time{
      {customer.assignment_time, make_activity_test(api.get_context(), customer.assignment_time)}};
  for (const rules::LaterAssignment& later : customer.later_assignments)
    tests_by_time.emplace(later.time, make_activity_test(api.get_context(), later.time));
  return [&api, &customer, tests_by_time = std::move(tests_by_time),
          continued = std::optional<traffic::FlowHashes>()](const SessionEntry& entry) mutable {
    // Until record_joined_flows, the filters lack the sessions that started between the scan and the assignment.
    if (!is_former_flow(customer, entry.key)) return tests_by_time.at(get_assignment_time(customer, entry.key))(entry);
    if (!continued) continued = traffic::fetch_continued_flows(api, customer);
    return continued->contains(rules::hash_flow(entry.key));
  };
}

}  // namespace seawall
