#include "node/attacks/attack_client.h"

#include <spdlog/spdlog.h>

#include <future>
#include <mutex>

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

size_t call_voters(const ClusterConfig& cluster, const std::function<void(const NodeConfig&)>& use_voter) {
  std::vector<NodeConfig> voters;
  std::ranges::copy_if(cluster.nodes, std::back_inserter(voters), &NodeConfig::is_voter);
  std::once_flag refusal_flag;
  std::string refusal;
  const size_t answer_count = call_nodes(voters, [&](const NodeConfig& voter) {
    try {
      use_voter(voter);
    } catch (const HttpError& error) {
      if (error.get_status() == kHttpBadRequest || error.get_status() == kHttpNotFound)
        std::call_once(refusal_flag, [&] { refusal = error.what(); });
      throw;
    }
  });
  if (answer_count > 0 || refusal.empty()) return answer_count;
  throw HttpError(kHttpUnavailable,
                  fmt::format("the voting trackers do not know this request; finish the upgrade first ({})", refusal));
}

std::optional<std::vector<attacks::Event>> fetch_attacks(const ClusterConfig& cluster, const Secrets& secrets,
                                                         const AttackQuery& query, std::chrono::milliseconds timeout) {
  const HttpQuery parameters = query.format_parameters();
  attacks::EventLog log;
  const size_t answer_count = call_voters(cluster, [&](const NodeConfig& voter) {
    for (const nlohmann::json& event :
         AdminClient(voter, secrets).get_json("/v1/attacks/records", parameters, timeout)) {
      log.merge_event(event);
    }
  });
  if (answer_count == 0) return std::nullopt;
  return log.list_events([](const attacks::Event&) { return true; }, query.count_max);
}

}  // namespace seawall
