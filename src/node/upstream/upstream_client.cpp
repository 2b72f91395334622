#include "node/upstream/upstream_client.h"

#include <atomic>
#include <mutex>
#include <ranges>

#include "node/attacks/attack_client.h"
#include "node/upstream/announcement_replica.h"

namespace seawall::upstream {
namespace {

using nlohmann::json;

constexpr std::chrono::seconds kStateTimeout{1};
/// A command may scan the session table.
constexpr std::chrono::seconds kCommandTimeout{30};

/// Returns the state of each voter that answers, by id.
std::map<NodeId, json> fetch_voter_states(const ClusterConfig& cluster, const Secrets& secrets) {
  std::map<NodeId, json> states;
  std::mutex mutex;
  call_voters(cluster, [&](const NodeConfig& voter) {
    json state = AdminClient(voter, secrets).get_json("/v1/upstream/voter/state", {}, kStateTimeout);
    const std::scoped_lock lock(mutex);
    states[voter.id] = std::move(state);
  });
  if (states.empty()) throw HttpError(kHttpUnavailable, "no voting tracker answers; check them with `seawall status`");
  return states;
}

/// Copies the announcements of `source` to the voters that it may not reach. Returns how many have not stored them.
size_t relay_records(const ClusterConfig& cluster, const Secrets& secrets, const NodeConfig& source) {
  const json records = AdminClient(source, secrets).get_json(kRecordsPath, {}, kStateTimeout);
  std::atomic<size_t> missing_count = std::ranges::count_if(cluster.nodes, &NodeConfig::is_voter);
  call_voters(cluster, [&](const NodeConfig& voter) {
    AdminClient(voter, secrets).post_json(kDurableRecordsPath, records, kStateTimeout);
    --missing_count;
  });
  return missing_count;
}

}  // namespace

json send_upstream_command(const ClusterConfig& cluster, const Secrets& secrets, const std::string& command,
                           const json& body) {
  std::string last_error;
  // A voter that hangs would otherwise delay the command by its timeout.
  const std::map<NodeId, json> states = fetch_voter_states(cluster, secrets);
  std::vector<NodeId> ids;
  std::ranges::copy(std::views::keys(states), std::back_inserter(ids));
  // A ready voter has the current rules and sessions.
  std::ranges::stable_partition(ids, [&](NodeId id) { return states.at(id).value("is_ready", false); });
  for (const NodeId id : ids) {
    try {
      const NodeConfig& voter = *std::ranges::find(cluster.nodes, id, &NodeConfig::id);
      json reply = AdminClient(voter, secrets).post_json("/v1/upstream/voter/" + command, body, kCommandTimeout);
      if (const size_t missing_count = reply.value("missing_voter_count", size_t{0}); missing_count > 0)
        reply["missing_voter_count"] = std::min(missing_count, relay_records(cluster, secrets, voter));
      return reply;
    } catch (const Error& error) {
      const auto* refusal = dynamic_cast<const HttpError*>(&error);
      if (refusal != nullptr && refusal->get_status() != kHttpUnavailable) throw;
      last_error = error.what();
    }
  }
  throw HttpError(kHttpUnavailable, last_error);
}

json fetch_upstream_state(const ClusterConfig& cluster, const Secrets& secrets, bool includes_proposals) {
  json result{{"uplinks", json::array()}, {"obstacles", json::array()}, {"announcements", json::array()}};
  result["rule_diversions"] = {{"count", 0}, {"first", json::array()}};
  AnnouncementSet set;
  size_t session_count = 0;
  for (const auto& [id, state] : fetch_voter_states(cluster, secrets)) {
    for (const json& record : state.at("records")) set.merge_announcement(record);
    session_count += state.at("session_count").get<size_t>();
    if (state.contains("rule_diversions")) result["rule_diversions"] = state["rule_diversions"];
    if (state.contains("uplinks")) result.update({{"uplinks", state["uplinks"]}, {"obstacles", state["obstacles"]}});
  }
  result["bgp_session_count"] = session_count;
  const WallTime now = read_wall_time();
  std::vector<Announcement> announcements = set.list_all();
  std::ranges::stable_sort(announcements, std::greater<>(), [&](const Announcement& entry) {
    return std::pair(entry.is_active(now), entry.start_time);
  });
  for (const Announcement& entry : announcements) result["announcements"].push_back(describe_announcement(entry, now));
  if (includes_proposals) result.update(send_upstream_command(cluster, secrets, "propose", json::object()));
  return result;
}

}  // namespace seawall::upstream
