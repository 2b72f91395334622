// The routes below /v1/rules that change nothing; docs/rule-commands.md describes them.
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "io/clock.h"
#include "io/http/json_stream.h"
#include "io/http/memory_budget.h"
#include "node/admin/rule_history.h"
#include "node/admin/rules_endpoints.h"
#include "node/replica/rule_batch_editor.h"
#include "replication/model/timing.h"
#include "rules/changes/feed_redaction.h"
#include "rules/changes/overrides.h"
#include "rules/changes/server_edit.h"
#include "rules/formats/codec.h"
#include "rules/formats/formatter.h"
#include "rules/formats/rules_json.h"
#include "rules/formats/syntax.h"
#include "storage/rule_store.h"

namespace seawall {
namespace {

using nlohmann::json;

/// Covers a failover and the swap of a large set.
constexpr std::chrono::seconds kCurrentRulesTimeout{3};

std::optional<replication::RuleSet> find_rule_version(AdminApi& api, std::optional<uint64_t> version) {
  std::optional<replication::RuleSet> active = api.get_active_rules();
  if (!active) throw_missing_rules();
  if (!version || version == active->id.version) return active;
  return api.get_rule_store().find_in_history(*version);
}

void send_rules(AdminApi& api, const HttpRequest& request, HttpResponse& response) {
  request.refuse_unknown_parameters({"version", "format", "local", "with_feed_urls"});
  const bool has_full_urls = request.get_integer("with_feed_urls", 0) != 0;
  const bool is_admin = request.principal.has_scope(Scope::kAdmin);
  if (has_full_urls && !is_admin) throw HttpError(kHttpForbidden, "with_feed_urls needs a token with the scope admin");
  constexpr std::array<EnumName<bool>, 2> kIsBinaryNames{{{"toml", false}, {"binary", true}}};
  const bool is_binary = parse_enum(request.find_parameter("format").value_or("toml"), kIsBinaryNames);
  const std::optional<uint64_t> version = find_integer_parameter(request, "version");
  if (!version && request.get_integer("local", 0) == 0) wait_for_current_rules(api);
  const replication::RuleSet rule_set = load_rule_version(api, version);
  const char* content_type = is_binary ? "application/octet-stream" : "application/toml";
  // The commands of every release read the stored form.
  if (is_binary && is_admin) return response.send(200, content_type, to_string_view(*rule_set.content));
  request.memory->reserve_bytes(estimate_rule_set_bytes(api));
  const std::string body = [&] {
    rules::Spec spec = open_rule_editor(rule_set).get_spec();
    if (!has_full_urls) rules::redact_feed_urls(spec);
    return is_binary ? std::string(to_string_view(rules::encode(spec))) : rules::format_rules(spec);
  }();
  request.memory->release();  // A client that stops reading must delay no other request.
  response.send(200, content_type, body);
}

void send_history(AdminApi& api, const HttpRequest& request, HttpResponse& response) {
  request.refuse_unknown_parameters({});
  const replication::RuleSet running = api.get_active_rules().value_or(replication::RuleSet{});
  std::map<uint64_t, json, std::greater<>> entries;
  const rules::ChangeLog log = rules::decode_change_log(running.get_change_log(), running.id.version);
  for (const rules::ChangeRecord& record : log.records) {
    if (record.summary.empty()) continue;  // It only marks where the log begins.
    (entries[record.version] = rules::format_record_json(record))["has_content"] = false;
  }
  for (const replication::RuleSet& stored : api.get_rule_store().list_history()) {
    const json description =
        rules::format_record_json({.version = stored.id.version, .time = stored.push_time, .author = stored.author});
    entries.try_emplace(stored.id.version, description).first->second["has_content"] = true;
  }
  json versions = json::array();
  for (auto& [version, entry] : entries) versions.push_back(std::move(entry));
  const auto compiled = api.get_context().get_rules();
  const std::optional<std::string> feature =
      compiled ? rules::find_format2_feature(compiled->get_spec()) : std::nullopt;
  response.send_json({{"running_version", running.id.version},
                      {"format2_feature", feature ? json(*feature) : json()},
                      {"versions", std::move(versions)}});
}

void send_servers(AdminApi& api, const HttpRequest& request, HttpResponse& response) {
  request.refuse_unknown_parameters({"server"});
  const auto active = get_current_rules(api);
  const rules::Spec& spec = active->get_spec();
  const std::optional<std::string> identifier = request.find_parameter("server");
  const std::span<const rules::Server> servers =
      identifier ? rules::find_identified_servers(spec, *identifier) : std::span(spec.servers);
  if (identifier && servers.empty()) {
    throw HttpError(kHttpNotFound, "no listed server has the address or name " + quote_value(*identifier));
  }
  send_json_list(response, {{"version", spec.version}}, "servers", servers.size(), [&](size_t index) {
    json server = rules::format_server_json(servers[index]);
    if (const std::string_view tenant = rules::get_tenant(spec, servers[index].name); !tenant.empty())
      server["tenant"] = tenant;
    server["mode"] =
        format_enum(rules::find_mode(spec, servers[index].address).value_or(rules::Mode::kEnforce), rules::kModeNames);
    return server;
  });
}

void send_blocks(AdminApi& api, const HttpRequest& request, HttpResponse& response) {
  request.refuse_unknown_parameters({});
  const auto active = get_current_rules(api);
  std::vector<const rules::Rule*> blocks;
  for (const rules::Rule& rule : active->get_rules()) {
    if (rules::is_timed_block(rule)) blocks.push_back(&rule);
  }
  send_json_list(response, {{"version", active->get_version()}}, "blocks", blocks.size(),
                 [&](size_t index) { return rules::format_block_json(*blocks[index]); });
}

}  // namespace

std::optional<uint64_t> find_integer_parameter(const HttpRequest& request, std::string_view name) {
  if (!request.find_parameter(name)) return std::nullopt;
  return request.get_integer(name, 0);
}

void throw_missing_rules() {
  throw HttpError(kHttpUnavailable, "this node runs no rule set yet; check `seawall status` and try again");
}

void wait_for_current_rules(AdminApi& api, bool ignores_pending_set) {
  const Instant start_time = read_clock();
  std::optional<uint64_t> version_min;
  while (true) {
    replication::Status status;
    api.run_on_replica([&](replication::Replica& replica, Instant now) {
      status = replica.get_status(now);
      const bool is_complete =
          status.health == replication::Health::kReady || (status.is_draining && status.is_current);
      if (!version_min && is_complete && now - status.lag >= start_time) {
        version_min = std::max(status.active_rule_version, ignores_pending_set ? 0 : status.site_rule_version);
      }
    });
    // A restarted filter may run a set that is not active yet.
    const uint64_t version = status.running_rule_version;
    if (version_min && *version_min <= version && version <= status.active_rule_version) return;
    if (read_clock() - start_time >= kCurrentRulesTimeout) {
      if (version == 0) throw_missing_rules();
      if (version_min && status.site_rule_version > status.active_rule_version) {
        throw HttpError(kHttpUnavailable,
                        fmt::format("filters run version {}, which too few nodes have stored; check `seawall status` "
                                    "and the nodes' disks. `seawall rules show {}` prints this node's set regardless",
                                    status.site_rule_version, version));
      }
      throw HttpError(kHttpUnavailable,
                      fmt::format("two voting trackers have not confirmed that this node's rule set is the active one; "
                                  "check `seawall status`. `seawall rules show {}` prints it regardless",
                                  version));
    }
    std::this_thread::sleep_for(replication::kEvaluationInterval);
  }
}

std::shared_ptr<const rules::RuleSet> get_current_rules(AdminApi& api) {
  wait_for_current_rules(api);
  auto active = api.get_context().get_rules();
  if (!active) throw_missing_rules();
  return active;
}

replication::RuleSet load_rule_version(AdminApi& api, std::optional<uint64_t> version) {
  if (auto rule_set = find_rule_version(api, version)) return std::move(*rule_set);
  wait_for_current_rules(api);
  if (auto rule_set = find_rule_version(api, version)) return std::move(*rule_set);
  throw HttpError(kHttpNotFound,
                  fmt::format("this node does not have the content of version {}; see `seawall rules history`",
                              version.value_or(0)));
}

void add_rules_query_endpoints(AdminApi& api) {
  api.add_route("GET", "/v1/rules", Scope::kRulesRead, std::bind_front(send_rules, std::ref(api)));
  api.add_route("GET", "/v1/rules/history", Scope::kRulesRead, std::bind_front(send_history, std::ref(api)));
  api.add_route("GET", "/v1/rules/servers", Scope::kServersRead, std::bind_front(send_servers, std::ref(api)));
  api.add_route("GET", "/v1/rules/blocks", Scope::kRulesRead, std::bind_front(send_blocks, std::ref(api)));
}

}  // namespace seawall
