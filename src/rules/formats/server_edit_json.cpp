#include "rules/formats/server_edit_json.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "rules/formats/rules_json.h"
#include "rules/formats/syntax.h"

namespace seawall::rules {
namespace {

using nlohmann::json;

std::string get_string(const json& value, std::string_view key) {
  if (!value.is_string()) throw Error(R"("{}" has a value of type {}, not a string)", key, value.type_name());
  return value.get<std::string>();
}

const json& get_array(const json& object, const char* key) {
  static const json kEmptyArray = json::array();
  if (!object.contains(key)) return kEmptyArray;
  if (!object[key].is_array()) throw Error(R"("{0}" is not an array; write "{0}": [...])", key);
  return object[key];
}

std::vector<Service> parse_services(const json& object, const char* key) {
  std::vector<Service> services;
  for (const json& text : get_array(object, key)) services.push_back(parse_service(get_string(text, key)));
  return services;
}

/// The value of `key` is a list of services, or a boolean that stands for all or none of those of `server`.
std::vector<Service> parse_kept_services(const json& object, const char* key, const Server& server) {
  if (!object.contains(key) || !object[key].is_boolean()) return parse_services(object, key);
  return object[key].get<bool>() ? server.policy->services : std::vector<Service>();
}

void write_kept_services(std::span<const Service> services, const char* key, const Server& server, json& object) {
  const auto get_ports = [](const Service& service) { return std::pair(service.transport, service.ports); };
  if (!services.empty() && std::ranges::equal(services, server.policy->services, {}, get_ports, get_ports)) {
    object[key] = true;
    return;
  }
  for (const Service& service : services) object[key].push_back(format_service(service));
}

Server parse_server(const json& object) {
  for (const char* key : {"address", "services"}) {
    if (!object.contains(key)) throw Error(R"(a server lacks the key "{}"; add it)", key);
  }
  Server server{parse_address(get_string(object["address"], "address")),
                get_string(object.value("name", json("")), "name")};
  server.policy = Policy{get_string(object.value("limits", json(kDefaultLimitsName)), "limits"),
                         parse_services(object, "services")};
  return server;
}

void read_tenant(const json& object, const std::string& name, ServerEdit& edit) {
  const auto value = object.find("tenant");
  if (value == object.end()) return;
  if (!value->is_null() && !value->is_string()) throw Error("tenant is {}, not a string or null", value->type_name());
  set_tenant(edit, name, value->is_null() ? "" : value->get<std::string>());
}

}  // namespace

void require_json_object(const json& object, std::initializer_list<std::string_view> keys) {
  if (!object.is_object())
    throw Error("{} is not a JSON object", quote_value(object.is_array() ? "[...]" : object.dump()));
  for (const auto& item : object.items()) {
    if (std::ranges::find(keys, item.key()) == keys.end()) {
      throw Error("unknown key {}; {}", quote_value(item.key()), suggest_word(item.key(), {keys.begin(), keys.end()}));
    }
  }
}

void add_named_server(const std::string& name, const json& object, ServerEdit& edit) {
  require_json_object(object, {"name", "tenant", "addresses", "rule_count"});
  if (name.empty()) throw Error("a server has no name; add one");
  if (object.value("name", name) != name)
    throw Error("the body names {}, not {}", quote_value(object.value("name", "")), quote_value(name));
  if (get_array(object, "addresses").empty()) {
    throw Error(R"(the server {} has no address; add "addresses": [{{"address": ..., "services": [...]}}])",
                quote_value(name));
  }
  for (const json& entry : get_array(object, "addresses")) {
    require_json_object(entry, {"address", "services", "limits", "mode", "is_on_demand"});
    edit.added_servers.emplace_back(parse_server(entry)).name = name;
  }
  edit.replaced_names.push_back(name);
  read_tenant(object, name, edit);
}

ServerEdit parse_named_server_edit(const json& body) {
  require_json_object(body, {"put", "delete", "expected_hash"});
  ServerEdit edit;
  if (const auto hash = body.find("expected_hash"); hash != body.end())
    edit.expected_hash = parse_unsigned(hash->dump(), 0, INT64_MAX, "expected_hash");
  for (const json& object : get_array(body, "put"))
    add_named_server(object.is_object() ? object.value("name", "") : "", object, edit);
  for (const json& name : get_array(body, "delete")) edit.replaced_names.push_back(get_string(name, "delete"));
  std::ranges::sort(edit.replaced_names);
  if (const auto name = std::ranges::adjacent_find(edit.replaced_names); name != edit.replaced_names.end())
    throw Error("the request names the server {} twice; remove one", quote_value(*name));
  return edit;
}

json format_server_edit(const ServerEdit& edit) {
  json added = json::array();
  for (size_t index = 0; index < edit.added_servers.size(); ++index) {
    json& object = added.emplace_back(format_server_json(edit.added_servers[index]));
    const OmittedSettings omitted = edit.get_omitted_settings(index);
    if (omitted.is_name_omitted) object.erase("name");
    if (omitted.are_limits_omitted) object.erase("limits");
    write_kept_services(omitted.services_without_profile, "keep_profile", edit.added_servers[index], object);
    write_kept_services(omitted.services_without_timeout, "keep_timeout", edit.added_servers[index], object);
    if (const auto tenant = edit.tenants.find(edit.added_servers[index].name); tenant != edit.tenants.end())
      object["tenant"] = tenant->second;
  }
  return {{"add", std::move(added)},
          {"remove", edit.removed_servers},
          {"replace", edit.replaces_existing},
          {"remove_others", edit.removes_all_others}};
}

ServerEdit parse_server_edit(const json& body) {
  require_json_object(body, {"add", "remove", "replace", "remove_others"});
  ServerEdit edit{.removed_servers = body.value("remove", std::vector<std::string>{}),
                  .replaces_existing = body.value("replace", false),
                  .removes_all_others = body.value("remove_others", false)};
  for (const json& object : get_array(body, "add")) {
    require_json_object(object, {"address", "name", "services", "limits", "tenant", "keep_profile", "keep_timeout"});
    const Server& server = edit.added_servers.emplace_back(parse_server(object));
    edit.omitted_settings.push_back({!object.contains("name"), !object.contains("limits"),
                                     parse_kept_services(object, "keep_profile", server),
                                     parse_kept_services(object, "keep_timeout", server)});
    read_tenant(object, server.name, edit);
  }
  return edit;
}

}  // namespace seawall::rules
