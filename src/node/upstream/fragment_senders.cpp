#include "node/upstream/fragment_senders.h"

#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "io/thread/periodic_thread.h"
#include "node/admin/endpoints.h"
#include "node/attacks/attack_client.h"
#include "node/upstream/rule_derivation.h"

namespace seawall::upstream {
namespace {

using nlohmann::json;

constexpr const char* kPath = "/v1/upstream/fragment-senders";
constexpr std::chrono::milliseconds kReadInterval{100};
constexpr std::chrono::seconds kPruneInterval{10};
constexpr std::chrono::milliseconds kRequestTimeout{700};

/// Its size is bounded by that of the session table.
class FragmentSenderSet {
 public:
  FragmentSenderSet(WorkerContext& context, std::vector<const attacks::JoinCounter*> rings)
      : context_(context), rings_(std::move(rings)), next_indexes_(rings_.size()) {}

  void read_rings() {
    std::vector<SessionKey> keys;
    for (size_t index = 0; index < rings_.size(); ++index) rings_[index]->read_sessions(next_indexes_[index], &keys);
    const std::scoped_lock lock(mutex_);
    senders_.insert(keys.begin(), keys.end());
    const Instant now = read_clock();
    if (now < next_prune_time_ || context_.get_health(now) == Health::kDown) return;
    absl::erase_if(senders_, [this](const SessionKey& key) { return !context_.get_table().find(key); });
    next_prune_time_ = now + kPruneInterval;
  }

  json list_senders(const std::vector<FlowMatch>& matches) const {
    json rows = json::array();
    const std::scoped_lock lock(mutex_);
    for (const FlowMatch& match : matches) {
      const size_t row_count_max = rows.size() + Exemptions::kCountMax + 1;
      for (const SessionKey& key : senders_) {
        if (rows.size() == row_count_max || !match.matches_session(key)) continue;
        rows.push_back({to_string(key.remote), to_string(key.server), key.remote_port, key.server_port, key.transport});
      }
    }
    return rows;
  }

 private:
  WorkerContext& context_;
  std::vector<const attacks::JoinCounter*> rings_;
  std::vector<uint64_t> next_indexes_;  ///< Parallel to rings_.
  Instant next_prune_time_;
  mutable std::mutex mutex_;  ///< Guards the next member.
  absl::flat_hash_set<SessionKey> senders_;
};

}  // namespace

std::jthread start_fragment_sender_recorder(AdminApi& api, std::vector<const attacks::JoinCounter*> rings) {
  const auto senders = std::make_shared<FragmentSenderSet>(api.get_context(), std::move(rings));
  api.add_route("POST", kPath, Scope::kAdmin, [senders](const HttpRequest& request, HttpResponse& response) {
    response.send_json(senders->list_senders(request.parse_json()));
  });
  return start_periodic_thread("fragment-flows", kReadInterval,
                               [senders](const std::stop_token&) { senders->read_rings(); });
}

std::vector<SessionKey> fetch_fragment_senders(AdminApi& api, std::span<const FlowMatch> matches) {
  const json body = std::vector(matches.begin(), matches.end());
  std::vector<SessionKey> keys;
  std::mutex mutex;
  bool has_tracker_reply = false;
  call_nodes(get_current_cluster(api).nodes, [&](const NodeConfig& node) {
    const json rows = AdminClient(node, api.get_context().get_secrets()).post_json(kPath, body, kRequestTimeout);
    const std::scoped_lock lock(mutex);
    has_tracker_reply |= node.role == Role::kTracker;
    for (const json& row : rows) {
      keys.push_back({parse_address(row.at(0).get<std::string>()), parse_address(row.at(1).get<std::string>()),
                      row.at(2), row.at(3), row.at(4)});
    }
  });
  if (!has_tracker_reply) throw Error("no tracker has reported which sessions send fragments");
  rules::sort_unique(keys);
  return keys;
}

}  // namespace seawall::upstream
