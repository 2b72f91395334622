#include "cli/cluster/return_path_check.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "config/toml_reader.h"
#include "io/http/cluster_status.h"

namespace seawall {

void require_return_paths(const ClusterDirectory& directory, const ClusterConfig& cluster, const Secrets& secrets) {
  std::string additions;
  for (const Address& router : cluster.list_undeclared_routers()) {
    additions += fmt::format("\n  to the [[router]] with address {}:  {}next_hop = \"{}\"", to_string(router),
                             kNewKeyPrefix, to_string(Endpoint{router, cluster.next_hop.port}));
  }
  if (!additions.empty()) {
    throw Error(
        "filters return each packet to the next_hop of the router that sent it, and do not switch routers. In "
        "cluster.toml, here and on every machine, add{}\nFor a router that does not reach or mirror the servers, write "
        "\"{}\" instead. No node has been changed.",
        additions, to_string(cluster.next_hop));
  }
  const TomlDocument document = TomlDocument::load(directory.get_config_path());  // Without the prefixed lines.
  const auto has_key = [](const TomlTable& router) { return router.contains("next_hop"); };
  if (std::ranges::none_of(document.get_root().get_tables("router"), has_key)) return;
  const nlohmann::json status = fetch_cluster_status(cluster, secrets);
  for (const nlohmann::json& node : status.at("nodes")) {
    if (!node.contains("counters") || node.at("counters").contains("routers_without_next_hop")) continue;
    throw Error(
        "{} runs commit 6a3d1eb, which cannot restart with next_hop in a [[router]] table; start those lines of "
        "cluster.toml with \"{}\", here and on every machine",
        node.at("name").get<std::string>(), kNewKeyPrefix);
  }
}

}  // namespace seawall
