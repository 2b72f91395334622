#include "rules/formats/server_edit_json.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "rules/formats/rules_json.h"
#include "rules/formats/syntax.h"

namespace seawall::rules {
namespace {

using nlohmann::json;

void require_object(const json& object, std::initializer_list<std::string_view> keys) {
  if (!object.is_object())
    throw Error("{} is not a JSON object", quote_value(object.is_array() ? "[...]" : object.dump()));
  for (const auto& item : object.items()) {
    if (std::ranges::find(keys, item.key()) == keys.end()) {
      throw Error("unknown key {}; {}", quote_value(item.key()), suggest_word(item.key(), {keys.begin(), keys.end()}));
    }
  }
}

Server parse_server(const json& object) {
  require_object(object, {"address", "name", "services", "limits"});
  Server server{parse_address(object.at("address").get<std::string>()), object.value("name", "")};
  Policy policy{object.value("limits", kDefaultLimitsName)};
  for (const auto& text : object.at("services").get<std::vector<std::string>>()) {
    policy.services.push_back(parse_service(text));
  }
  server.policy = std::move(policy);
  return server;
}

}  // namespace

json format_server_edit(const ServerEdit& edit) {
  json added = json::array();
  for (size_t index = 0; index < edit.added_servers.size(); ++index) {
    json& object = added.emplace_back(format_server_json(edit.added_servers[index]));
    if (edit.get_omitted_settings(index).is_name_omitted) object.erase("name");
    if (edit.get_omitted_settings(index).are_limits_omitted) object.erase("limits");
  }
  return {{"add", std::move(added)},
          {"remove", edit.removed_servers},
          {"replace", edit.replaces_existing},
          {"remove_others", edit.removes_all_others}};
}

ServerEdit parse_server_edit(const json& body) {
  require_object(body, {"add", "remove", "replace", "remove_others"});
  ServerEdit edit{.removed_servers = body.value("remove", std::vector<std::string>{}),
                  .replaces_existing = body.value("replace", false),
                  .removes_all_others = body.value("remove_others", false)};
  if (body.contains("add")) {
    if (!body["add"].is_array()) throw Error(R"("add" is not an array; write "add": [{{...}}])");
    for (const json& object : body["add"]) {
      edit.added_servers.push_back(parse_server(object));
      edit.omitted_settings.push_back({!object.contains("name"), !object.contains("limits")});
    }
  }
  return edit;
}

}  // namespace seawall::rules
