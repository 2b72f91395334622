#include "io/http/cluster_status.h"

#include <algorithm>
#include <future>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "io/http/admin_client.h"

namespace seawall {
namespace {

nlohmann::json fetch_node_status(const NodeConfig& node, const Secrets& secrets, std::chrono::milliseconds timeout) {
  try {
    return AdminClient(node, secrets).get_json("/v1/status", {}, timeout);
  } catch (const Error& error) {
    nlohmann::json status{{"name", node.name},
                          {"role", to_string(node.role)},
                          {"is_voter", node.is_voter},
                          {"state", "unreachable"},
                          {"packet_address", to_string(node.packet_address)},
                          {"error", error.what()}};
    for (const char* key : {"pid", "table_version", "table_digest", "session_count", "rule_version"})
      status[key] = nullptr;
    if (!node.site.empty()) status["site"] = node.site;
    if (dynamic_cast<const CertificateError*>(&error) != nullptr) status["has_certificate_error"] = true;
    return status;
  }
}

}  // namespace

nlohmann::json fetch_cluster_status(const ClusterConfig& config, const Secrets& secrets,
                                    std::chrono::milliseconds timeout) {
  std::vector<std::future<nlohmann::json>> replies;
  replies.reserve(config.nodes.size());
  for (const NodeConfig& node : config.nodes) {
    replies.push_back(std::async(std::launch::async | std::launch::deferred, fetch_node_status, std::cref(node),
                                 std::cref(secrets), timeout));
  }
  auto nodes = nlohmann::json::array();
  for (auto& reply : replies) nodes.push_back(reply.get());
  return {{"nodes", std::move(nodes)}};
}

std::vector<std::string> list_omitted_nodes(const nlohmann::json& nodes) {
  std::vector<std::string> names;
  const auto newest = std::ranges::max_element(nodes, {}, [](const nlohmann::json& node) {
    return std::tuple{node.contains("peers"), node.value("is_primary", false), node.value("log_index", uint64_t{0})};
  });
  if (newest == nodes.end() || !newest->contains("peers")) return names;
  for (const nlohmann::json& peer : newest->at("peers")) names.push_back(peer.at("name"));
  for (const nlohmann::json& node : nodes) std::erase(names, node.at("name").get<std::string>());
  return names;
}

}  // namespace seawall
