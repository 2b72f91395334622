#include "cli/rules/rules_client.h"

#include <algorithm>
#include <chrono>
#include <future>

#include "rules/changes/change_request.h"
#include "rules/formats/codec.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;

constexpr auto kQuickTimeout = 300ms;
constexpr auto kQueryTimeout = 2s;
constexpr auto kChangeTimeout = 60s;

/// Asks all nodes at once. The reply of an unreachable node is null; if all are, throws the first one's error.
std::vector<nlohmann::json> query_all_nodes(const std::vector<AdminClient>& clients, const std::string& path) {
  std::vector<std::future<nlohmann::json>> futures;
  futures.reserve(clients.size());
  for (const AdminClient& client : clients) {
    futures.push_back(std::async(std::launch::async, [&] { return client.get_json(path, {}, kQueryTimeout); }));
  }
  std::vector<nlohmann::json> replies(clients.size());
  std::vector<std::string> errors;
  for (size_t index = 0; index < futures.size(); ++index) {
    try {
      replies[index] = futures[index].get();
    } catch (const Error& error) {
      errors.emplace_back(error.what());
    }
  }
  if (errors.size() == clients.size())
    throw Error("no node answers; start the cluster or check --cluster. {}", errors.front());
  return replies;
}

bool is_ready(const AdminClient& client) {
  try {
    return client.get_json("/v1/status", {}, kQuickTimeout).at("state") == "ready";
  } catch (const Error&) {
    return false;
  }
}

rules::Spec download_spec(const AdminClient& client, HttpQuery query) {
  query["format"] = "binary";
  return rules::decode(to_byte_view(client.send_request({.path = "/v1/rules", .query = std::move(query)})));
}

}  // namespace

RulesClient::RulesClient(const CommonOptions& options) : nodes_(options.load_config().nodes) {
  std::ranges::stable_partition(nodes_, [](const NodeConfig& node) { return node.role == Role::kTracker; });
  const Secrets secrets = options.load_secrets();
  for (const NodeConfig& node : nodes_) clients_.emplace_back(node, secrets);
}

const AdminClient& RulesClient::select_node() {
  for (size_t index = 0; selected_ == nullptr && index < clients_.size(); ++index) {
    if (nodes_[index].role == Role::kTracker && is_ready(clients_[index])) selected_ = &clients_[index];
  }
  if (selected_ == nullptr) {
    const std::vector<nlohmann::json> statuses = query_all_nodes(clients_, "/v1/status");
    const auto best = std::ranges::max_element(statuses, {}, [](const nlohmann::json& status) {
      if (status.is_null()) return std::tuple(false, false, uint64_t{0});
      return std::tuple(true, status.at("state") == "ready", status.at("rule_version").get<uint64_t>());
    });
    selected_ = &clients_[best - statuses.begin()];
  }
  return *selected_;
}

const AdminClient& RulesClient::select_primary() {
  const std::vector<nlohmann::json> statuses = query_all_nodes(clients_, "/v1/status");
  for (size_t index = 0; index < statuses.size(); ++index) {
    if (!statuses[index].is_null() && statuses[index].value("is_primary", false)) selected_ = &clients_[index];
  }
  return select_node();
}

HttpQuery make_push_query(const rules::Spec& spec) {
  const rules::ReplacedItems& items = spec.replaced_items;
  if (!items.is_incomplete && items.unrecorded_version == 0) return {};
  return {{"incomplete", items.is_incomplete ? "1" : "0"},
          {"unrecorded_version", std::to_string(items.unrecorded_version)}};
}

rules::Spec RulesClient::fetch_active_spec() { return download_spec(select_node(), {}); }

rules::Spec RulesClient::fetch_running_spec() { return download_spec(select_node(), {{"local", "1"}}); }

rules::Spec RulesClient::fetch_spec(uint64_t version) {
  return rules::decode(to_byte_view(fetch_rules(version, "binary")));
}

std::string RulesClient::fetch_rules(std::optional<uint64_t> version, const char* format, bool has_full_urls) {
  AdminRequest request{.path = "/v1/rules", .query = {{"format", format}}, .timeout = kChangeTimeout};
  if (has_full_urls) request.query["with_feed_urls"] = "1";
  if (version) request.query["version"] = std::to_string(*version);
  try {
    return select_node().send_request(request);
  } catch (const HttpError&) {
    if (!version) throw;
    return select_holder(*version).send_request(request);
  }
}

const AdminClient& RulesClient::select_holder(uint64_t version) {
  const RuleHistory history = fetch_history();
  const auto entry = history.versions.find(version);
  const std::optional<size_t> index = entry == history.versions.end() ? std::nullopt : entry->second.holder_index;
  if (!index) throw Error("no node that answers has the content of version {}; see `seawall rules history`", version);
  return *(selected_ = &clients_[*index]);
}

bool RulesClient::select_next_node(size_t& index) {
  while (index < clients_.size()) {
    selected_ = &clients_[index++];
    if (is_ready(*selected_)) return true;
  }
  return false;
}

RuleHistory RulesClient::fetch_history() const {
  const std::vector<nlohmann::json> replies = query_all_nodes(clients_, "/v1/rules/history");
  RuleHistory history;
  history.running_versions.resize(replies.size());
  for (size_t index = 0; index < replies.size(); ++index) {
    if (replies[index].is_null()) continue;
    history.running_versions[index] = replies[index].at("running_version").get<uint64_t>();
    for (const nlohmann::json& entry : replies[index].at("versions")) {
      RuleHistory::Version& known = history.versions[entry.at("version").get<uint64_t>()];
      if (known.description.is_null() || !entry.value("summary", "").empty()) known.description = entry;
      if (!known.holder_index && entry.value("has_content", true)) known.holder_index = index;
      known.description["has_content"] = known.holder_index.has_value();
    }
  }
  return history;
}

nlohmann::json RulesClient::post_change(AdminRequest request) {
  request.timeout = kChangeTimeout;
  request.query["request_id"] = std::to_string(rules::draw_request_id());
  std::string failure;
  try {
    return select_node().request_json(request);
  } catch (const HttpError&) {
    throw;
  } catch (const Error& error) {
    failure = error.what();
  }
  try {
    selected_ = nullptr;
    return select_node().request_json(request);
  } catch (const Error& error) {
    failure += fmt::format("; at the next attempt: {}", error.what());
  }
  throw Error("{}. The change may still take effect; check `seawall rules history`", failure);
}

}  // namespace seawall
