#include "node/admin/token_endpoints.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <sodium.h>

#include <ctime>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "io/clock.h"
#include "io/http/json_stream.h"
#include "replication/model/timing.h"
#include "rules/formats/customer_format.h"
#include "rules/formats/path_segment.h"
#include "rules/formats/server_edit_json.h"
#include "rules/formats/syntax.h"
#include "rules/lookup/rule_set.h"

namespace seawall {
namespace {

using nlohmann::json;

/// A token is this prefix, its name, "_" and the secret in hexadecimal.
constexpr std::string_view kTokenPrefix = "swt_";
constexpr size_t kSecretSize = 32;
/// A node accepts a token only if it was current this recently.
constexpr std::chrono::milliseconds kRevocationLagMax{500};
/// Covers a failover.
constexpr std::chrono::seconds kCurrentTokensTimeout{2};

/// The secret has 256 random bits, so a fast hash without a salt suffices.
Bytes hash_token(std::string_view text) {
  Bytes hash(crypto_hash_sha256_BYTES);
  crypto_hash_sha256(hash.data(), to_byte_view(text).data(), text.size());
  return hash;
}

std::optional<rules::ApiToken> find_running_token(AdminApi& api, std::string_view text) {
  const auto rule_set = api.get_context().get_rules();
  if (rule_set == nullptr) throw_missing_rules();
  const std::string_view name = text.substr(0, text.rfind('_')).substr(kTokenPrefix.size() - 1);
  const rules::ApiToken* token = name.empty() ? nullptr : rules::find_token(rule_set->get_spec(), name.substr(1));
  if (token == nullptr || sodium_memcmp(token->hash.data(), hash_token(text).data(), token->hash.size()) != 0)
    return std::nullopt;
  return *token;
}

/// Waits until this node runs every revocation that was active kRevocationLagMax before the call.
void wait_for_revocations(AdminApi& api) {
  const Instant start_time = read_clock();
  for (std::optional<uint64_t> version_min; read_clock() < start_time + kCurrentTokensTimeout;) {
    uint64_t running_version = 0;
    api.run_on_replica([&](replication::Replica& replica, Instant now) {
      const replication::Status status = replica.get_status(now);
      if (!version_min && status.is_current && now - status.lag >= start_time - kRevocationLagMax)
        version_min = status.active_rule_version;
      running_version = status.running_rule_version;
    });
    if (version_min && running_version >= *version_min) return;
    std::this_thread::sleep_for(replication::kEvaluationInterval);
  }
  throw HttpError(kHttpUnavailable,
                  "this node is not current, so it cannot tell whether the token is revoked; ask another node");
}

/// Accepts a duration from now, such as "90d", or an RFC 3339 time.
int64_t parse_expiry_time(const std::string& text) {
  const int64_t now = std::time(nullptr);
  const bool is_time = text.find('-', 1) != std::string::npos;
  const int64_t time = is_time ? rules::parse_utc_time(text) : now + parse_long_duration(text, 36'600).count();
  if (time <= now) throw Error("expires = {} is not in the future", quote_value(text));
  return time;
}

rules::Operation read_token(AdminApi& /*api*/, const HttpRequest& request, json& reply) {
  // A repeated request would return a secret whose hash the cluster does not have.
  request.refuse_unknown_parameters({"author"});
  const json body = request.parse_json();
  rules::require_json_object(body, {"name", "scopes", "tenant", "expires"});
  rules::ApiToken token{.name = rules::parse_name(body.value("name", "")), .creation_time = std::time(nullptr)};
  rules::validate_path_segment(token.name);
  if (token.name == "seawall" || token.name == "api")
    throw Error("the history uses {} for other authors; choose another name", quote_value(token.name));
  if (!body.value("tenant", json()).is_null()) token.tenant = rules::parse_name(body.value("tenant", ""));
  if (!body.value("expires", json()).is_null()) token.expiry_time = parse_expiry_time(body.value("expires", ""));
  if (!body.contains("scopes") && !token.tenant.empty()) token.scopes = kTenantScopes;
  for (const std::string& name : body.value("scopes", std::vector<std::string>()))
    token.scopes |= get_scope_bit(parse_enum(name, kScopeNames));
  std::string secret(kSecretSize, '\0');
  randombytes_buf(secret.data(), secret.size());
  const std::string text = fmt::format("{}{}_{}", kTokenPrefix, token.name, absl::BytesToHexString(secret));
  token.hash = hash_token(text);
  rules::validate_token(token);
  reply = rules::format_token_json(token);
  reply["token"] = text;
  return rules::CreateToken{std::move(token)};
}

rules::Operation read_revocation(AdminApi& /*api*/, const HttpRequest& request, json& /*reply*/) {
  return rules::RevokeToken{rules::parse_name(request.get_path_parameter("name"))};
}

void send_tokens(AdminApi& api, const HttpRequest& request, HttpResponse& response) {
  request.refuse_unknown_parameters({});
  const auto rule_set = get_current_rules(api);
  const std::vector<rules::ApiToken>& tokens = rule_set->get_spec().tokens;
  send_json_list(response, {{"version", rule_set->get_version()}}, "tokens", tokens.size(),
                 [&](size_t index) { return rules::format_token_json(tokens[index]); });
}

void send_principal(const HttpRequest& request, HttpResponse& response) {
  request.refuse_unknown_parameters({});
  const Principal& principal = request.principal;
  json reply = rules::format_token_json({.name = principal.name.empty() ? "admin.token" : principal.name,
                                         .scopes = principal.scopes,
                                         .tenant = principal.tenant,
                                         .expiry_time = principal.expiry_time});
  reply.erase("created");
  response.send_json(reply);
}

std::string_view get_scope_name(Scope scope) {
  if (scope == Scope::kPublic) return "public";
  return scope == Scope::kAnyToken ? "any" : format_enum(scope, kScopeNames);
}

}  // namespace

std::optional<Principal> find_token_principal(AdminApi& api, std::string_view text) {
  if (!text.starts_with(kTokenPrefix)) return std::nullopt;
  // Clients without a known token reach the replication thread only while the node is not ready, and one at a time.
  static std::mutex unknown_token_mutex;
  std::unique_lock lock(unknown_token_mutex, std::defer_lock);
  if (!find_running_token(api, text)) {
    if (api.get_context().get_health(read_clock()) == Health::kReady) return std::nullopt;
    if (!lock.try_lock())
      throw HttpError(kHttpUnavailable, "this node is not ready, so it may lack the token; ask another node");
  }
  wait_for_revocations(api);
  const std::optional<rules::ApiToken> token = find_running_token(api, text);
  if (!token) return std::nullopt;
  if (token->expiry_time && *token->expiry_time <= std::time(nullptr)) {
    throw HttpError(kHttpUnauthorized, fmt::format("the token {} expired at {}", token->name,
                                                   rules::format_utc_time(*token->expiry_time)));
  }
  return Principal{token->name, token->tenant, token->scopes, token->expiry_time};
}

void add_token_endpoints(AdminApi& api, const ChangeRouteAdder& add_change_route) {
  api.add_route("GET", "/v1/token", open_to_tenants(Scope::kAnyToken), send_principal);
  api.add_route("GET", "/v1/tokens", Scope::kAdmin, std::bind_front(send_tokens, std::ref(api)));
  add_change_route({"POST", "/v1/tokens", Scope::kAdmin, read_token, {}, ChangeMode::kPlain});
  add_change_route({"DELETE", "/v1/tokens/{name}", Scope::kAdmin, read_revocation, {}, ChangeMode::kPlain});
}

void add_route_list_endpoint(AdminApi& api, const HttpRouter& router) {
  api.add_route("GET", "/v1/routes", open_to_tenants(Scope::kAnyToken),
                [&router](const HttpRequest& request, HttpResponse& response) {
                  request.refuse_unknown_parameters({});
                  send_json_list(response, json::object(), "routes", router.get_routes().size(), [&](size_t index) {
                    const HttpRoute& route = router.get_routes()[index];
                    return json{{"method", route.method},
                                {"path", route.path},
                                {"scope", get_scope_name(route.access.scope)},
                                {"is_open_to_tenants", route.access.is_open_to_tenants}};
                  });
                });
}

}  // namespace seawall
