#include "node/admin/tenant_sessions.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <set>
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

/// Returns all entries of the added servers of `edit` whose scan is pending.
std::vector<rules::Server> list_unscanned_servers(const rules::Spec& spec, const rules::ServerEdit& edit) {
  std::set<std::string_view> names;
  for (const rules::Server& server : edit.added_servers) {
    // An added server may omit its name, and keep that of the listed one.
    for (const rules::Server& listed : find_servers(spec, server.address)) {
      const rules::Customer* customer = find_customer(spec, listed.name);
      if ((server.name.empty() || server.name == listed.name) && customer != nullptr && has_pending_scan(*customer))
        names.insert(listed.name);
    }
  }
  std::vector<rules::Server> servers;
  if (names.empty()) return servers;
  std::ranges::copy_if(spec.servers, std::back_inserter(servers),
                       [&](const rules::Server& server) { return names.contains(server.name); });
  return servers;
}

/// Returns, by name, a flow filter of the sessions on the ports of `servers`.
std::map<std::string, Bytes> scan_flows(AdminApi& api, const std::vector<rules::Server>& servers) {
  std::multimap<Address, SelectedServer> servers_by_address;
  std::map<std::string, std::vector<uint64_t>> hashes_by_name;
  std::map<std::string, Bytes> filters_by_name;
  for (const rules::Server& server : servers) {
    servers_by_address.emplace(server.address, SelectedServer{.name = server.name, .entries = {&server}});
    hashes_by_name[server.name];
    filters_by_name[server.name] = rules::make_full_flow_filter();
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
  for (const auto& [name, hashes] : hashes_by_name) filters_by_name[name] = rules::make_flow_filter(hashes);
  return filters_by_name;
}

/// Returns the newest version once `edit` is active.
uint64_t submit_flows(AdminApi& api, rules::ServerEdit edit, const std::string& author, MemoryReservation& memory) {
  rules::ChangeRequest request{
      .id = rules::draw_request_id(), .author = author, .is_confirmed = true, .operation = std::move(edit)};
  return RuleChanger(api).submit_request(std::move(request), /*may_be_repeated=*/false, memory, nullptr).version;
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

bool prepare_assignment(AdminApi& api, const rules::ServerEdit& edit) {
  if (list_assigned_servers(api.get_context().get_rules()->get_spec(), edit).empty()) return false;
  wait_for_current_rules(api, /*ignores_pending_set=*/true);
  return true;
}

std::optional<uint64_t> record_former_flows(AdminApi& api, const rules::ServerEdit& edit, const std::string& author,
                                            uint64_t version, MemoryReservation& memory) {
  auto rule_set = api.get_context().get_rules();
  if (edit.added_servers.empty() || (rule_set->get_spec().customers.empty() && edit.tenants.empty())) return {};
  if (rule_set->get_spec().version >= version && list_unscanned_servers(rule_set->get_spec(), edit).empty()) return {};
  wait_for_current_rules(api, /*ignores_pending_set=*/true);
  rule_set = api.get_context().get_rules();
  const uint64_t scan_version = rule_set->get_spec().version;
  const std::vector<rules::Server> servers = list_unscanned_servers(rule_set->get_spec(), edit);
  rule_set.reset();  // The next activation frees it.
  if (servers.empty()) return {};
  // The table then has every session that was established before `scan_version`, also after a pause or a partition.
  wait_for_current_rules(api, /*ignores_pending_set=*/true);
  return submit_flows(api, {.former_flows = scan_flows(api, servers), .scan_version = scan_version}, author, memory);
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
          SelectedServer{.entries = {&server}}.has_flow(entry.key) &&
          (has_pending_scan(*customer) || !is_former_flow(*customer, entry.key))) {
        hashes_by_name[server.name].push_back(rules::hash_flow(entry.key));
      }
    }
  }
  if (!hashes_by_name.empty()) submit_flows(api, {.imported_flows = std::move(hashes_by_name)}, "seawall", memory);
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
    // The filters lack a session whose handshake preceded the assignment, and whose insert followed the scan.
    if (!is_former_flow(customer, entry.key)) return tests_by_time.at(get_assignment_time(customer, entry.key))(entry);
    if (!continued) continued = traffic::fetch_continued_flows(api, customer);
    return continued->contains(rules::hash_flow(entry.key));
  };
}

}  // namespace seawall
