#include "node/attacks/attack_client.h"

#include <spdlog/spdlog.h>

#include <future>

#include "attacks/event_log.h"

namespace seawall {

size_t call_nodes(const std::vector<NodeConfig>& nodes, const std::function<void(const NodeConfig&)>& use_node) {
  std::vector<std::future<void>> calls;
  calls.reserve(nodes.size());
  for (const NodeConfig& node : nodes) {
    calls.push_back(std::async(std::launch::async | std::launch::deferred, [&] { use_node(node); }));
  }
  return std::ranges::count_if(calls, [](std::future<void>& call) {
    try {
      call.get();
      return true;
    } catch (const std::exception& error) {
      spdlog::debug("a request about attacks failed: {}", error.what());
      return false;
    }
  });
}

std::optional<std::vector<attacks::Event>> fetch_attacks(const ClusterConfig& cluster, const Secrets& secrets,
                                                         const AttackQuery& query, std::chrono::milliseconds timeout) {
  const HttpQuery parameters = query.format_parameters();
  std::vector<NodeConfig> voters;
  std::ranges::copy_if(cluster.nodes, std::back_inserter(voters), &NodeConfig::is_voter);
  attacks::EventLog log;
  const size_t answer_count = call_nodes(voters, [&](const NodeConfig& voter) {
    for (const nlohmann::json& event :
         AdminClient(voter, secrets).get_json("/v1/attacks/records", parameters, timeout)) {
      log.merge_event(event);
    }
  });
  if (answer_count == 0) return std::nullopt;
  return log.list_events([](const attacks::Event&) { return true; }, query.count_max);
}

}  // namespace seawall
