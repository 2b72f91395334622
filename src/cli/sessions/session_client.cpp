#include "cli/sessions/session_client.h"

#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/common/progress.h"
#include "io/clock.h"
#include "io/http/cluster_status.h"
#include "node/admin/session_queries.h"
#include "rules/lookup/server_selection.h"

namespace seawall {

using namespace std::chrono_literals;
using nlohmann::json;

std::shared_ptr<HttpQuery> add_selector_options(CLI::App& command, bool has_limit) {
  auto query = std::make_shared<HttpQuery>();
  const auto add_option = [&](const std::string& name, const char* type_name, const char* description) {
    const auto store = [query, name](const std::string& value) {
      (*query)[name] = value;
      try {
        if (name != "server" || !rules::is_server_name(value)) parse_selector({.query = {{name, value}}});
        parse_limit({.query = *query});
      } catch (const Error& error) {
        throw CLI::ValidationError("--" + name, error.what());
      }
    };
    command.add_option_function<std::string>("--" + name, store, description)->type_name(type_name);
  };
  add_option("client", "ADDRESS", "The remote end: an address, ADDRESS:PORT or a prefix");
  add_option("server", "SERVER", "The protected end: an address, ADDRESS:PORT, a prefix or a name");
  add_option("protocol", "tcp|udp", "Only this protocol");
  if (has_limit) add_option("limit", "COUNT", "Show at most this many sessions (default 1000)");
  return query;
}

std::vector<AdminClient> find_serving_nodes(const CommonOptions& common, bool trackers_only) {
  const ClusterConfig config = common.load_config();
  const Secrets secrets = common.load_secrets();
  std::vector<json> nodes;
  // The first timeout keeps a paused node from delaying the command; the second is for a busy cluster.
  for (const auto timeout : {400ms, 5000ms}) {
    nodes = fetch_cluster_status(config, secrets, timeout)["nodes"].get<std::vector<json>>();
    std::erase_if(nodes, [&](const json& node) {
      return (node["state"] != "ready" && node["state"] != "degraded") || !node.value("is_verified", true) ||
             (trackers_only && node["role"] != "tracker");
    });
    if (!nodes.empty()) break;
  }
  if (nodes.empty()) {
    throw Error("no {} is ready; check `seawall status --cluster {}`", trackers_only ? "tracker" : "node",
                common.directory.root.string());
  }
  std::ranges::stable_sort(nodes, {}, [](const json& node) {
    return std::tuple(node["state"] != "ready", node["role"] != "tracker", node.value("is_primary", false));
  });
  if (nodes[0]["state"] != "ready") {
    print_progress("warning: no node is ready, so the answer may be out of date", stderr);
  }
  std::vector<AdminClient> clients;
  clients.reserve(nodes.size());
  for (const json& node : nodes) clients.emplace_back(config.get_node(node["name"].get<std::string>()), secrets);
  return clients;
}

}  // namespace seawall
