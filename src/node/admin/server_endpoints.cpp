#include "node/admin/server_endpoints.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <nlohmann/json.hpp>

#include "io/http/json_stream.h"
#include "rules/changes/overrides.h"
#include "rules/formats/customer_format.h"
#include "rules/formats/rules_json.h"
#include "rules/formats/server_edit_json.h"

namespace seawall {
namespace {

using nlohmann::json;
using rules::Server;

std::optional<SelectedServer> find_server(std::shared_ptr<const rules::RuleSet> rule_set, const HttpRequest& request) {
  if (rule_set == nullptr) return std::nullopt;
  const rules::Spec& spec = rule_set->get_spec();
  SelectedServer selected{std::move(rule_set), request.get_path_parameter("name")};
  for (const Server& server : spec.servers) {
    if (server.name == selected.name) selected.entries.push_back(&server);
  }
  selected.customer = rules::find_customer(spec, selected.name);
  if (selected.entries.empty() || !request.principal.may_see(selected.get_tenant())) return std::nullopt;
  return selected;
}

/// `entries` have one name.
json format_server(const rules::Spec& spec, std::span<const Server* const> entries) {
  const rules::Customer* customer = rules::find_customer(spec, entries[0]->name);
  json addresses = json::array();
  for (const Server* server : entries) {
    json& entry = addresses.emplace_back(rules::format_server_json(*server));
    entry.erase("name");
    entry["mode"] =
        format_enum(rules::find_mode(spec, server->address).value_or(rules::Mode::kEnforce), rules::kModeNames);
    const rules::ProtectedPrefix* prefix = rules::find_protected_prefix(spec, rules::make_host_prefix(server->address));
    entry["is_on_demand"] = prefix != nullptr && prefix->is_on_demand;
  }
  return {{"name", entries[0]->name},
          {"tenant", customer == nullptr || customer->tenant.empty() ? json() : json(customer->tenant)},
          {"rule_count", customer == nullptr ? 0 : rules::count_customer_rules(*customer)},
          {"addresses", std::move(addresses)}};
}

/// Selects servers by a part of their name, tenant or address in any letter case, by an address or by ADDRESS:PORT.
class ServerSearch {
 public:
  explicit ServerSearch(std::string_view text)
      : text_(absl::AsciiStrToLower(std::string(trim_spaces(text)))),
        address_(rules::try_parse_address(text)),
        endpoint_(rules::try_parse_endpoint(text)) {}

  bool matches_server(const Server& server, std::string_view tenant) const {
    if (text_.empty() || contains_text(server.name) || contains_text(std::string(tenant))) return true;
    if (address_) return server.address == *address_;
    if (!endpoint_) return contains_text(to_string(server.address));
    return server.address == endpoint_->address &&
           std::ranges::any_of(server.policy->services, [this](const rules::Service& service) {
             return service.ports.contains(endpoint_->port);
           });
  }

 private:
  bool contains_text(const std::string& value) const { return absl::StrContains(absl::AsciiStrToLower(value), text_); }

  std::string text_;
  std::optional<Address> address_;
  std::optional<Endpoint> endpoint_;
};

void send_servers(AdminApi& api, const HttpRequest& request, HttpResponse& response) {
  request.refuse_unknown_parameters({"search", "tenant", "limit", "offset"});
  const ServerSearch search(request.find_parameter("search").value_or(""));
  const std::optional<std::string> tenant = request.find_parameter("tenant");
  const auto rule_set = get_current_rules(api);
  const rules::Spec& spec = rule_set->get_spec();
  std::vector<const Server*> visible;
  for (const Server& server : spec.servers) {
    if (server.name.empty()) continue;
    const bool needs_tenant = tenant || !request.principal.tenant.empty();
    const std::string_view server_tenant = needs_tenant ? rules::get_tenant(spec, server.name) : "";
    if (request.principal.may_see(server_tenant) && (!tenant || *tenant == server_tenant)) visible.push_back(&server);
  }
  std::ranges::stable_sort(visible, {}, &Server::name);
  std::vector<std::span<const Server* const>> matches;
  for (auto first = visible.begin(); first != visible.end();) {
    const auto last =
        std::find_if(first, visible.end(), [&](const Server* next) { return next->name != (*first)->name; });
    const std::span<const Server* const> entries(std::exchange(first, last), last);
    const std::string_view server_tenant = rules::get_tenant(spec, entries[0]->name);
    if (std::ranges::any_of(entries,
                            [&](const Server* server) { return search.matches_server(*server, server_tenant); }))
      matches.push_back(entries);
  }
  const size_t offset = std::min(request.get_integer("offset", 0), matches.size());
  send_json_list(response, {{"version", spec.version}, {"match_count", matches.size()}}, "servers",
                 std::min(request.get_integer("limit", SIZE_MAX), matches.size() - offset),
                 [&](size_t index) { return format_server(spec, matches[offset + index]); });
}

void send_server(AdminApi& api, const HttpRequest& request, HttpResponse& response) {
  request.refuse_unknown_parameters({});
  const SelectedServer server = select_server(api, request);
  response.send_json(format_server(server.rules->get_spec(), server.entries));
}

void send_customer_rules(AdminApi& api, const HttpRequest& request, HttpResponse& response) {
  request.refuse_unknown_parameters({});
  const SelectedServer server = select_server(api, request);
  const rules::Customer customer = server.customer == nullptr ? rules::Customer{} : *server.customer;
  response.send_json({{"rules_version", customer.rules_version},
                      {"rules", rules::format_customer_rules(rules::decode_customer_rules(customer.encoded_rules))}});
}

rules::Operation read_server_batch(AdminApi& /*api*/, const HttpRequest& request, json& /*reply*/) {
  return rules::parse_named_server_edit(request.parse_json());
}

rules::Operation read_server(AdminApi& /*api*/, const HttpRequest& request, json& /*reply*/) {
  rules::ServerEdit edit;
  rules::add_named_server(request.get_path_parameter("name"), request.parse_json(), edit);
  return edit;
}

rules::Operation read_server_removal(AdminApi& /*api*/, const HttpRequest& request, json& /*reply*/) {
  return rules::ServerEdit{.replaced_names = {request.get_path_parameter("name")}};
}

rules::Operation read_customer_rules(AdminApi& api, const HttpRequest& request, json& /*reply*/) {
  // The primary checks the tenant again, so a server that this node knows needs no wait for the active set.
  if (!find_server(api.get_context().get_rules(), request)) select_server(api, request);
  const json body = request.parse_json();
  rules::require_json_object(body, {"rules", "rules_version"});
  rules::SetCustomerRules setting{
      .server_name = request.get_path_parameter("name"),
      .tenant = request.principal.tenant,
      .encoded_rules = rules::encode_customer_rules(rules::parse_customer_rules(body.value("rules", json())))};
  if (const auto version = body.find("rules_version"); version != body.end())
    setting.rules_version = parse_unsigned(version->dump(), 0, rules::kVersionMax, "rules_version");
  return setting;
}

}  // namespace

bool SelectedServer::has_flow(const SessionKey& key) const {
  return std::ranges::any_of(entries, [&](const Server* server) {
    return server->address == key.server && std::ranges::any_of(server->policy->services, [&](const auto& service) {
             return service.transport == key.transport && service.ports.contains(key.server_port);
           });
  });
}

SelectedServer select_server(AdminApi& api, const HttpRequest& request) {
  if (auto server = find_server(get_current_rules(api), request)) return std::move(*server);
  throw HttpError(kHttpNotFound, "no server is named " + quote_value(request.get_path_parameter("name")));
}

void add_server_endpoints(AdminApi& api, const ChangeRouteAdder& add_change_route) {
  const RouteAccess read_access = open_to_tenants(Scope::kServersRead);
  api.add_route("GET", "/v1/servers", read_access, std::bind_front(send_servers, std::ref(api)));
  api.add_route("GET", "/v1/servers/{name}", read_access, std::bind_front(send_server, std::ref(api)));
  api.add_route("GET", "/v1/servers/{name}/rules", read_access, std::bind_front(send_customer_rules, std::ref(api)));
  add_change_route({"POST", "/v1/servers", Scope::kServersWrite, read_server_batch});
  add_change_route({"PUT", "/v1/servers/{name}", Scope::kServersWrite, read_server});
  add_change_route({"DELETE", "/v1/servers/{name}", Scope::kServersWrite, read_server_removal});
  add_change_route({"PUT",
                    "/v1/servers/{name}/rules",
                    open_to_tenants(Scope::kFirewallWrite),
                    read_customer_rules,
                    {},
                    ChangeMode::kPlain});
}

}  // namespace seawall
