// The routes below /v1/rules that make a version; docs/rule-commands.md describes them.
#include "node/admin/rules_endpoints.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <atomic>
#include <memory>
#include <nlohmann/json.hpp>

#include "io/http/http_server.h"
#include "io/http/memory_budget.h"
#include "node/admin/endpoints.h"
#include "node/admin/rule_changer.h"
#include "node/admin/rule_history.h"
#include "node/admin/server_endpoints.h"
#include "node/admin/token_endpoints.h"
#include "node/feeds/feed_fetcher.h"
#include "node/replica/rule_batch_editor.h"
#include "rules/changes/feed_redaction.h"
#include "rules/formats/codec.h"
#include "rules/formats/parser.h"
#include "rules/formats/rules_json.h"
#include "rules/formats/server_edit_json.h"
#include "rules/formats/syntax.h"
#include "storage/rule_store.h"

namespace seawall {
namespace {

using nlohmann::json;
using rules::Operation;

/// Three times the text of 45,000 servers. The parser takes up to 50 times the size of its input.
constexpr size_t kTomlBodyBytesMax = size_t{16} << 20;

constexpr size_t kSmallBodyBytesMax = size_t{16} << 10;
/// The memory per byte of an encoded rule set or of a request, for two decoded and two compiled sets.
constexpr size_t kRuleExpansionFactor = 64;

/// Changes that wait for a quorum leave room for the requests that diagnose and restore it.
constexpr size_t kChangeCountMax = HttpServer::kRequestCountMax - 8;

rules::ServerChoice read_server_choice(const HttpRequest& request) {
  return parse_enum(request.find_parameter("servers").value_or("merge"), rules::kServerChoiceNames);
}

/// An unset variable in a script must not widen a block to every server.
std::string read_optional_server(const HttpRequest& request) {
  const std::optional<std::string> server = request.find_parameter("server");
  if (server == "") throw Error("the server is empty; give an address or a name, or omit it");
  return server.value_or("");
}

bool has_request_id(const HttpRequest& request) { return !request.find_parameter("request_id").value_or("").empty(); }

/// Covers the whole request, so that a client that reuses a `request_id` for another change does not lose that change.
uint64_t read_request_id(const HttpRequest& request) {
  if (!has_request_id(request)) return rules::draw_request_id();
  std::string key = request.path;
  if (request.method != "POST") key += "\n" + request.method;
  if (!request.principal.name.empty()) key += "\n" + request.principal.name;
  for (const auto& [name, value] : request.query) key += fmt::format("\n{}={}", name, value);
  return rules::derive_request_id(key + "\n" + request.body);
}

/// `file` may derive from `rules show` of any version in the history.
void resolve_feed_urls(AdminApi& api, rules::Spec& file) {
  if (const auto active = api.get_context().get_rules()) rules::resolve_redacted_urls(active->get_spec(), file);
  if (!rules::has_redacted_urls(file)) return;
  for (const replication::RuleSet& listed : api.get_rule_store().list_history()) {
    if (const auto stored = api.get_rule_store().find_in_history(listed.id.version))
      rules::resolve_redacted_urls(rules::decode(*stored->content), file);
    if (!rules::has_redacted_urls(file)) return;
  }
}

/// The body is an encoded rule set or self-contained TOML.
Operation read_push(AdminApi& api, const HttpRequest& request, json& /*reply*/) {
  const ByteView body = to_byte_view(request.body);
  if (!rules::is_encoded(body) && body.size() > kTomlBodyBytesMax) {
    throw HttpError(kHttpContentTooLarge,
                    fmt::format("a TOML body is limited to {} MiB; use `seawall rules push`", kTomlBodyBytesMax >> 20));
  }
  rules::Spec spec = rules::is_encoded(body) ? rules::decode(body) : rules::parse_rules(request.body, "request body");
  resolve_feed_urls(api, spec);
  rules::Push push{rules::encode(spec), read_server_choice(request)};
  push.has_unknown_origins = spec.replaced_items.is_incomplete || request.get_integer("incomplete", 0) != 0;
  push.unrecorded_version =
      find_integer_parameter(request, "unrecorded_version").value_or(spec.replaced_items.unrecorded_version);
  if (rules::has_edit_records(spec)) push.encoded_log = rules::encode_change_log(rules::make_initial_log(spec), spec);
  return push;
}

Operation read_rollback(AdminApi& api, const HttpRequest& request, json& reply) {
  rules::Push push{.server_choice = read_server_choice(request), .is_rollback = true};
  std::optional<uint64_t> version = find_integer_parameter(request, "version");
  if (!version) wait_for_current_rules(api);
  const replication::RuleSet active = load_rule_version(api);
  const rules::ChangeLog log = rules::decode_change_log(active.get_change_log(), active.id.version);
  // The primary answers a repeated request from its record, so this node need not have the restored set.
  const bool is_repeated =
      std::ranges::count(log.records, read_request_id(request), &rules::ChangeRecord::request_id) != 0;
  if (!version || is_repeated) push.undone_policy_version = log.policy_version;
  if (!version && !is_repeated) {
    version = find_previous_policy(api, log, push.server_choice);
    // Without a record, policy_version may be an edit. Commit 1fad856 undoes one only if it is the newest change.
    if (!log.has_policy_record() && active.id.version > log.policy_version) {
      throw HttpError(kHttpConflict, fmt::format("no record says whether version {} was a push or an edit; give a "
                                                 "version from `seawall rules history`",
                                                 log.policy_version));
    }
  }
  const replication::RuleSet restored = is_repeated ? active : load_rule_version(api, version);
  reply["restored_version"] = restored.id.version;
  push.encoded_spec = *restored.content;
  const rules::RuleEditor editor = open_rule_editor(restored);  // It gives an initial set its log.
  push.encoded_log = rules::encode_change_log(editor.get_log(), editor.get_spec());
  return push;
}

Operation read_server_edit(AdminApi& /*api*/, const HttpRequest& request, json& /*reply*/) {
  return rules::parse_server_edit(request.parse_json());
}

uint32_t parse_block_seconds(const std::string& text) {
  return static_cast<uint32_t>(std::min<int64_t>(parse_long_duration(text, 366).count(), UINT32_MAX));
}

Operation read_block(AdminApi& /*api*/, const HttpRequest& request, json& /*reply*/) {
  return rules::Block{parse_prefix(request.get_parameter("source")), read_optional_server(request),
                      parse_block_seconds(request.get_parameter("for"))};
}

Operation read_kick(AdminApi& /*api*/, const HttpRequest& request, json& /*reply*/) {
  const Endpoint client = parse_endpoint(request.get_parameter("client"));
  if (client.port == 0) throw Error("the client's port is 0; take ADDRESS:PORT from `seawall sessions list`");
  return rules::Kick{{rules::make_host_prefix(client.address), read_optional_server(request),
                      parse_block_seconds(request.find_parameter("for").value_or("10m"))},
                     client.port};
}

Operation read_unblock(AdminApi& /*api*/, const HttpRequest& request, json& /*reply*/) {
  return rules::Unblock{parse_prefix(request.get_parameter("source")), read_optional_server(request)};
}

Operation read_mode(AdminApi& /*api*/, const HttpRequest& request, json& /*reply*/) {
  std::vector<EnumName<std::optional<rules::Mode>>> names{{"default", std::nullopt}};
  for (const auto& [name, mode] : rules::kModeNames) names.push_back({name, mode});
  return rules::SetMode{request.get_parameter("server"), parse_enum(request.get_parameter("mode"), names)};
}

void send_dry_run(RuleChanger& changer, rules::ChangeRequest change, json reply, const HttpRequest& request,
                  HttpResponse& response) {
  RuleChanger::Preview preview = changer.preview_request(change);
  auto* push = std::get_if<rules::Push>(&change.operation);
  if (push != nullptr && preview.result.status == rules::ChangeStatus::kRefused) {
    reply["refusal"] = preview.result.error;  // The content of a stale file is still compared.
    rules::Spec file = rules::decode(push->encoded_spec);
    if (!push->is_rollback) file.version = preview.active.version + 1;
    push->encoded_spec = rules::encode(file);
    preview = changer.preview_request(change);
  }
  require_change_success(preview.result);
  const bool sends_progress = request.get_integer("progress", 0) != 0;
  bool is_streaming = false;
  const auto send_line = [&](const json& line) {
    if (!std::exchange(is_streaming, true)) response.begin_stream("application/x-ndjson");
    response.write(line.dump() + "\n");
  };
  if (request.get_integer("sessions", 1) != 0) {
    reply.update(rules::format_impact_json(changer.analyze_impact(preview, nullptr, [&](double fraction) {
      if (sends_progress) send_line({{"progress", fraction}});
    })));
  }
  reply.update({{"active_version", preview.active.version},
                {"changes", rules::format_changes_json(rules::diff_specs(preview.active, preview.proposed))},
                {"notes", preview.result.notes},
                {"hazards", preview.result.hazards}});
  sends_progress ? send_line(reply) : response.send_json(reply);
}

void handle_change(AdminApi& api, RuleChanger& changer, const ChangeRoute& route, const HttpRequest& request,
                   HttpResponse& response) {
  const bool is_dry_run = route.mode == ChangeMode::kDryRun || request.get_integer("dry_run", 0) != 0;
  std::vector<std::string_view> parameters = route.parameters;
  parameters.insert(parameters.end(), {"author", "request_id"});
  if (route.mode != ChangeMode::kPlain) parameters.insert(parameters.end(), {"expected_version", "confirm", "dry_run"});
  if (is_dry_run) parameters.insert(parameters.end(), {"progress", "sessions"});
  request.refuse_unknown_parameters(parameters);

  // A small edit or a block does not open the rule set unless its sessions need a check, so it waits for nothing.
  if (is_dry_run || route.read_operation == read_rollback ||
      (request.body.size() > kSmallBodyBytesMax && route.mode != ChangeMode::kPlain)) {
    request.memory->reserve_bytes(estimate_rule_set_bytes(api, request.body.size()));
  }
  json reply = json::object();
  rules::ChangeRequest change{.id = read_request_id(request),
                              .author = read_author(request),
                              .expected_version = find_integer_parameter(request, "expected_version"),
                              .is_confirmed = request.get_integer("confirm", 0) != 0,
                              .operation = route.read_operation(api, request, reply)};
  if (auto* push = std::get_if<rules::Push>(&change.operation)) {
    const auto active = api.get_context().get_rules();
    fetch_new_feeds(active ? &active->get_spec() : nullptr, *push, change.is_confirmed, [&] {
      request.memory->reserve_bytes(estimate_rule_set_bytes(api, request.body.size()) + kFetchBytesMax);
    });
  }
  if (is_dry_run) {
    wait_for_current_rules(api);
    return send_dry_run(changer, std::move(change), std::move(reply), request, response);
  }

  const bool is_server_edit = std::holds_alternative<rules::ServerEdit>(change.operation);
  const bool sets_customer_rules = std::holds_alternative<rules::SetCustomerRules>(change.operation);
  const rules::ChangeResult result =
      changer.submit_request(std::move(change), has_request_id(request), *request.memory, &response);
  reply.update({{"version", result.version}, {"changed", result.status == rules::ChangeStatus::kApplied}});
  if (result.restored_version) reply["restored_version"] = *result.restored_version;
  if (is_server_edit) reply["server_count"] = result.server_count;
  if (sets_customer_rules) reply["rules_version"] = result.version;
  if (!result.notes.empty()) reply["notes"] = result.notes;
  response.send_json(reply);
}

}  // namespace

std::string read_author(const HttpRequest& request) {
  if (!request.principal.name.empty()) return request.principal.name;
  return rules::parse_free_text(request.find_parameter("author").value_or("api"));
}

std::chrono::seconds parse_long_duration(const std::string& text, uint64_t day_count_max) {
  return text.ends_with('d') && !text.ends_with("second")
             ? std::chrono::days(
                   parse_unsigned(text.substr(0, text.size() - 1), 1, day_count_max, "the number of days"))
             : std::chrono::ceil<std::chrono::seconds>(parse_duration(text));
}

size_t estimate_rule_set_bytes(AdminApi& api, size_t request_size) {
  const std::optional<replication::RuleSet> active = api.get_active_rules();
  return kRuleExpansionFactor * (request_size + (active ? active->content->size() : 0));
}

void add_rules_endpoints(AdminApi& api) {
  add_rules_query_endpoints(api);
  const auto changer = std::make_shared<RuleChanger>(api);
  const auto change_count = std::make_shared<std::atomic<size_t>>();
  const auto add_change_route = [&](const ChangeRoute& route) {
    api.add_route(route.method, route.path, route.access,
                  [&api, changer, change_count, route](const HttpRequest& request, HttpResponse& response) {
                    const absl::Cleanup release_capacity = [&] { --*change_count; };
                    if (++*change_count > kChangeCountMax) {
                      throw HttpError(kHttpUnavailable,
                                      fmt::format("{} changes are waiting; repeat this one later", kChangeCountMax));
                    }
                    handle_change(api, *changer, route, request, response);
                  });
  };
  const std::vector<std::string_view> push_parameters{"servers", "incomplete", "unrecorded_version"};
  add_change_route({"POST", "/v1/rules", Scope::kRulesWrite, read_push, push_parameters});
  add_change_route({"POST", "/v1/rules/dry-run", Scope::kRulesWrite, read_push, push_parameters, ChangeMode::kDryRun});
  add_change_route({"POST", "/v1/rules/rollback", Scope::kRulesWrite, read_rollback, {"version", "servers"}});
  add_change_route({"POST", "/v1/rules/servers", Scope::kServersWrite, read_server_edit});
  add_change_route({"POST", "/v1/rules/block", Scope::kBlocksWrite, read_block, {"source", "server", "for"}});
  add_change_route({"POST", "/v1/sessions/kick", Scope::kBlocksWrite, read_kick, {"client", "server", "for"}});
  add_change_route({"POST", "/v1/rules/unblock", Scope::kBlocksWrite, read_unblock, {"source", "server"}});
  add_change_route({"POST", "/v1/rules/mode", Scope::kRulesWrite, read_mode, {"server", "mode"}});
  add_server_endpoints(api, add_change_route);
  add_token_endpoints(api, add_change_route);
}

}  // namespace seawall
