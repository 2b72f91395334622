// Lists, exports and imports the live sessions.
#include <algorithm>
#include <ctime>
#include <nlohmann/json.hpp>
#include <thread>

#include "io/clock.h"
#include "io/http/memory_budget.h"
#include "node/admin/endpoints.h"
#include "node/admin/server_endpoints.h"
#include "node/admin/session_queries.h"
#include "node/admin/tenant_sessions.h"
#include "replication/replica.h"
#include "rules/changes/class_change.h"
#include "rules/formats/session_file.h"
#include "rules/lookup/rule_set.h"
#include "session/entry_codec.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

/// So the requests of all tenants together cannot exhaust the working memory.
constexpr size_t kTenantSessionCountMax = 2000;

json list_sessions(AdminApi& api, const SessionSelector& selector, size_t limit,
                   const std::function<bool(const SessionEntry&)>& is_visible,
                   const std::function<void(double fraction)>& report_progress) {
  std::vector<SessionEntry> listed;
  size_t match_count = 0;
  scan_sessions(api, selector, [&](std::span<const SessionEntry> entries, double fraction) {
    for (const SessionEntry& entry : entries) {
      if (is_visible(entry) && ++match_count <= limit) listed.push_back(entry);
    }
    report_progress(fraction);
  });
  std::ranges::sort(listed, {}, &SessionEntry::key);
  const ExpiryClock clock = api.get_context().get_table().get_clock();
  const auto timeouts = get_timeout_ticks(api.get_context());
  json sessions = json::array();
  for (const SessionEntry& entry : listed) {
    const auto [active_until, proof, timeout_class] = entry.value;
    const Tick horizon = std::min(clock.horizons[timeout_class], clock.tick - timeouts[timeout_class]);
    const int32_t tick_count = std::max(active_until - horizon, 0);
    json& session = sessions.emplace_back(format_session(entry));
    session["expires_in_seconds"] = tick_count * kTickDuration / 1s;
  }
  return {{"match_count", match_count}, {"sessions", std::move(sessions)}};
}

void send_server_sessions(AdminApi& api, const HttpRequest& request, HttpResponse& response) {
  request.refuse_unknown_parameters({"client", "protocol", "limit"});
  const SelectedServer server = select_server(api, request);
  SessionSelector selector = parse_selector(request);
  selector.server = {server.entries.front()->address, server.entries.back()->address};
  const size_t limit = parse_limit(request);
  const bool is_tenant = !request.principal.tenant.empty();
  if (is_tenant && limit > kTenantSessionCountMax)
    throw Error("limit is at most {} for a tenant", kTenantSessionCountMax);
  const auto is_own = is_tenant ? make_ownership_test(api, *server.customer) : nullptr;
  request.memory->reserve_bytes(limit * kListedSessionBytesMax);
  const std::string reply =
      list_sessions(
          api, selector, limit,
          [&](const SessionEntry& entry) { return server.has_flow(entry.key) && (!is_tenant || is_own(entry)); },
          [](double /*fraction*/) {})
          .dump();
  request.memory->release();  // A client that stops reading must delay no other request.
  response.send(200, "application/json", reply + '\n');
}

void export_sessions(AdminApi& api, const HttpRequest& request, HttpResponse& response) {
  request.refuse_unknown_parameters({"client", "server", "protocol"});
  std::string text;
  bool has_begun = false;
  const auto rule_set = api.get_context().get_rules();
  const SessionSelector selector = parse_selector(request, rule_set.get());
  const int64_t export_time = std::time(nullptr);
  scan_sessions(api, selector, [&](std::span<const SessionEntry> entries, double /*fraction*/) {
    if (!std::exchange(has_begun, true)) {
      response.begin_stream("text/csv");
      response.write(rules::format_session_header(export_time));
    }
    text.clear();
    for (const SessionEntry& entry : entries) rules::append_session_row(entry, text);
    if (!text.empty()) response.write(text);
  });
}

constexpr size_t kSliceSize = 1024;  // Keeps each task on the replication thread short.

/// Restarts the idle timeout of the `entries` that are in the table already, as a packet would.
void refresh_entries(AdminApi& api, std::span<const SessionEntry> entries) {
  std::vector<SessionKey> keys;
  std::vector<SessionHit> hits;
  for (size_t offset = 0; offset < entries.size(); offset += kSliceSize) {
    keys.resize(std::min(kSliceSize, entries.size() - offset));
    hits.resize(keys.size());
    std::ranges::transform(entries.subspan(offset, keys.size()), keys.begin(), &SessionEntry::key);
    api.run_on_replica([&](replication::Replica& /*replica*/, Instant /*now*/) {
      api.get_context().get_table().observe(keys, {.mark_all = true}, hits);
    });
  }
}

/// Gives each of `entries` the class of its existing session, unless its own class is longer.
void keep_longer_classes(const SessionTable& table, const rules::Timeouts& timeouts, std::span<SessionEntry> entries) {
  for (SessionEntry& entry : entries) {
    const auto session = table.find(entry.key);
    if (session && timeouts[session->entry.value.timeout_class] >= timeouts[entry.value.timeout_class]) {
      entry.value.timeout_class = session->entry.value.timeout_class;
    }
  }
}

/// Submits `entries` and waits until they are live in this node's table, or stop arriving. Leaves the refused ones.
/// Throws HttpError 503 if a missing one may have been accepted.
void establish_entries(AdminApi& api, const rules::Timeouts& timeouts, std::vector<SessionEntry>& entries) {
  constexpr Duration kStallTimeout = 3s;
  const SessionTable& table = api.get_context().get_table();
  bool was_current = false;
  const auto erase_established = [&]() -> size_t {
    // A table that is not current may hold sessions that have expired.
    if (!was_current)
      api.run_on_replica([&](replication::Replica& replica, Instant) { was_current = replica.is_current(); });
    if (!was_current) return 0;
    return std::erase_if(entries, [&](const SessionEntry& entry) {
      const auto session = table.find(entry.key);
      // An entry that is not live may exist only on this node, such as one of a deposed primary's uncommitted batches.
      return session && session->is_live && session->entry.value.proof >= entry.value.proof &&
             timeouts[session->entry.value.timeout_class] >= timeouts[entry.value.timeout_class];
    });
  };
  erase_established();
  keep_longer_classes(table, timeouts, entries);
  std::span<const SessionEntry> unsent = entries;
  const Instant start_time = read_clock();
  Instant submit_time = start_time;
  for (Instant deadline = read_clock() + kStallTimeout; !entries.empty() && read_clock() < deadline;) {
    size_t progress_count = 0;
    if (unsent.empty()) {
      progress_count = erase_established();
    } else {
      api.run_on_replica([&](replication::Replica& replica, Instant now) {
        const auto slice = unsent.first(std::min(unsent.size(), kSliceSize));
        progress_count = replica.submit_inserts(slice, replication::InsertKind::kAdopted, now);
        submit_time = read_clock();
      });
      unsent = unsent.subspan(progress_count);
    }
    if (progress_count > 0) {
      deadline = read_clock() + kStallTimeout;
    } else {
      std::this_thread::sleep_for(2ms);
    }
  }
  replication::Status status;
  api.run_on_replica([&](replication::Replica& replica, Instant now) { status = replica.get_status(now); });
  erase_established();
  const bool is_decided = status.adoptions_decided_after < start_time && submit_time < status.adoptions_decided_before;
  if (entries.empty() || (was_current && is_decided)) return;
  throw HttpError(kHttpUnavailable, fmt::format("no primary has answered for {} sessions, which may still be "
                                                "established; check `seawall status` and import again",
                                                entries.size()));
}

void import_sessions(AdminApi& api, const HttpRequest& request, HttpResponse& response) {
  constexpr size_t kEntryCountMax = 65536;
  request.refuse_unknown_parameters({"format", "export_time"});
  const auto rule_set = api.get_context().get_rules();
  if (rule_set == nullptr) throw HttpError(kHttpUnavailable, "the node runs no rule set yet; wait until it is ready");
  if (request.get_integer("format", 0) != 1)
    throw Error("this node reads only format=1; use its own release of seawall");
  if (const size_t count = count_entries(to_byte_view(request.body)); count > kEntryCountMax) {
    throw Error("the request has {} sessions; send at most {} at a time", count, kEntryCountMax);
  }
  std::vector<SessionEntry> entries;
  decode_entries(to_byte_view(request.body), {}, entries);
  const size_t unprotected_count = std::erase_if(entries, [&](const SessionEntry& entry) {
    return !rule_set->is_protected(entry.key.server) || rule_set->is_protected(entry.key.remote);
  });
  for (SessionEntry& entry : entries) rules::raise_timeout_class(*rule_set, entry);
  const size_t submitted_count = entries.size();
  // Without a time, the sessions count as older than every assignment.
  const int64_t export_time = request.get_integer("export_time", 0);
  // A site without customers does not wait until its rule set is confirmed. The set may be outdated, and an assignment
  // may scan before the sessions have arrived, so it is tested again afterwards.
  const auto record_flows = [&, submitted_entries = entries] {
    if (!submitted_entries.empty() && !api.get_context().get_rules()->get_spec().customers.empty())
      record_imported_flows(api, submitted_entries, export_time, *request.memory);
  };
  record_flows();
  refresh_entries(api, entries);
  establish_entries(api, rule_set->get_spec().timeouts, entries);
  record_flows();
  response.send_json({{"established_count", submitted_count - entries.size()},
                      {"unprotected_count", unprotected_count},
                      {"refused_count", entries.size()}});
}

}  // namespace

void add_session_endpoints(AdminApi& api) {
  api.add_route("GET", "/v1/sessions", Scope::kSessionsRead,
                [&api](const HttpRequest& request, HttpResponse& response) {
                  request.refuse_unknown_parameters({"client", "server", "protocol", "limit"});
                  const SessionSelector selector = parse_selector(request, api.get_context().get_rules().get());
                  const size_t limit = parse_limit(request);
                  ProgressReply reply(api, response);
                  reply.send_result(*request.memory, limit * kListedSessionBytesMax, [&] {
                    return list_sessions(
                        api, selector, limit, [](const SessionEntry& /*entry*/) { return true; },
                        std::bind_front(&ProgressReply::report_progress, &reply));
                  });
                });
  api.add_route("GET", "/v1/servers/{name}/sessions", open_to_tenants(Scope::kSessionsRead),
                std::bind_front(send_server_sessions, std::ref(api)));
  api.add_route("GET", "/v1/sessions/export", Scope::kSessionsRead, std::bind_front(export_sessions, std::ref(api)));
  api.add_route("POST", "/v1/sessions/import", Scope::kAdmin, std::bind_front(import_sessions, std::ref(api)));
}

}  // namespace seawall
