#include "node/upstream/announcement_replica.h"

#include <absl/time/clock.h>

#include "base/file.h"
#include "io/thread/periodic_thread.h"
#include "node/admin/endpoints.h"
#include "node/attacks/attack_client.h"

namespace seawall::upstream {
namespace {

using nlohmann::json;

constexpr std::chrono::milliseconds kRequestTimeout{700};

std::vector<NodeConfig> list_other_trackers(AdminApi& api) {
  std::vector<NodeConfig> trackers = get_current_cluster(api).nodes;
  std::erase_if(trackers, [&](const NodeConfig& node) {
    return node.role != Role::kTracker || node.id == api.get_context().get_node().id;
  });
  return trackers;
}

}  // namespace

WallTime read_wall_time() { return absl::ToUnixMillis(absl::Now()); }

AnnouncementReplica::AnnouncementReplica(AdminApi& api, std::function<void()> on_change)
    : api_(api),
      on_change_(std::move(on_change)),
      path_(api.get_context().get_directory().get_data_directory(api.get_context().get_node().name) / "announcements") {
  api.add_route("GET", kRecordsPath, Scope::kAdmin, [this](const HttpRequest& request, HttpResponse& response) {
    const auto set = get_set();
    const bool is_known = request.get_integer("digest", 0) == set->compute_digest();
    response.send_json(is_known ? json::array() : json(set->list_all()));
  });
  api.add_route("POST", kRecordsPath, Scope::kAdmin, [this](const HttpRequest& request, HttpResponse& response) {
    merge_announcements(request.parse_json());
    response.send_json(json::object());
  });
  api.add_route("POST", kDurableRecordsPath, Scope::kAdmin, [this](const HttpRequest& request, HttpResponse& response) {
    merge_announcements(request.parse_json());
    save_file();
    response.send_json(json::object());
  });
}

void AnnouncementReplica::start() {
  thread_ = start_periodic_thread("upstream-sync", std::chrono::seconds(1), [this](const std::stop_token& stop_token) {
    load_file_once();
    if (!stop_token.stop_requested() && !api_.is_stopping()) {
      const bool has_evidence = fetch_records() || is_quorum_lost_for_filters();
      failed_round_count_ = has_evidence ? 0 : std::min(failed_round_count_ + 1, kFailedRoundCountMax);
      if (!is_synchronized_.exchange(true)) on_change_();
    }
    save_file();
  });
}

std::shared_ptr<const AnnouncementSet> AnnouncementReplica::get_set() const {
  const std::scoped_lock lock(mutex_);
  return set_;
}

bool AnnouncementReplica::merge_announcements(const std::vector<Announcement>& announcements) {
  const WallTime now = read_wall_time();
  bool is_urgent = false;
  {
    const std::scoped_lock lock(mutex_);
    auto merged = std::make_shared<AnnouncementSet>(*set_);
    for (const Announcement& announcement : announcements) {
      const Announcement* known = set_->find_announcement(announcement.get_id());
      const Announcement& result = merged->merge_announcement(announcement);
      is_urgent |= known == nullptr || known->is_active(now) != result.is_active(now) ||
                   known->command_time != result.command_time;
    }
    merged->forget_old_entries(now);
    if (merged->compute_digest() == set_->compute_digest()) return false;
    set_ = std::move(merged);
  }
  on_change_();
  return is_urgent;
}

void AnnouncementReplica::publish_set(const AnnouncementSet& draft) {
  if (merge_announcements(draft.list_all())) send_records(kRecordsPath);
}

size_t AnnouncementReplica::commit_set() {
  const size_t missing_count = send_records(kDurableRecordsPath);
  try {
    save_file();
  } catch (const std::runtime_error& error) {
    if (std::cmp_less(missing_count, std::ranges::count_if(list_other_trackers(api_), &NodeConfig::is_voter)))
      return missing_count + 1;
    throw HttpError(kHttpUnavailable,
                    fmt::format("the change is in effect, but no voter has it on disk: {}", error.what()));
  }
  return missing_count;
}

size_t AnnouncementReplica::send_records(const char* path) {
  const json records = get_set()->list_all();
  const std::vector<NodeConfig> trackers = list_other_trackers(api_);
  std::atomic<size_t> missing_count = std::ranges::count_if(trackers, &NodeConfig::is_voter);
  call_nodes(trackers, [&](const NodeConfig& tracker) {
    AdminClient(tracker, api_.get_context().get_secrets()).post_json(path, records, kRequestTimeout);
    if (tracker.is_voter) --missing_count;
  });
  return missing_count;
}

bool AnnouncementReplica::fetch_records() {
  merge_announcements({});  // Forgets old entries.
  std::vector<NodeConfig> voters = list_other_trackers(api_);
  std::erase_if(voters, [](const NodeConfig& tracker) { return !tracker.is_voter; });
  const HttpQuery query{{"digest", std::to_string(get_set()->compute_digest())}};
  const size_t reply_count = call_nodes(voters, [&](const NodeConfig& voter) {
    const json records =
        AdminClient(voter, api_.get_context().get_secrets()).get_json(kRecordsPath, query, kRequestTimeout);
    if (!records.empty()) merge_announcements(records);
  });
  const size_t own_count = api_.get_context().get_node().is_voter ? 1 : 0;
  return 2 * (reply_count + own_count) > voters.size() + own_count;
}

bool AnnouncementReplica::is_quorum_lost_for_filters() const {
  const WorkerContext& context = api_.get_context();
  std::vector<NodeConfig> filters = get_current_cluster(api_).nodes;
  std::erase_if(filters, [&](const NodeConfig& node) {
    return node.role != Role::kFilter || node.site != context.get_node().site;
  });
  std::atomic<bool> has_ready_filter = false;
  const size_t reply_count = call_nodes(filters, [&](const NodeConfig& filter) {
    if (AdminClient(filter, context.get_secrets()).get_json(kReadinessPath, {}, kRequestTimeout).at("is_ready"))
      has_ready_filter = true;
  });
  return !has_ready_filter && reply_count > 0 && 2 * reply_count >= filters.size();
}

void AnnouncementReplica::load_file_once() {
  std::call_once(load_flag_, [this] {
    try {
      if (std::filesystem::exists(path_)) merge_announcements(json::parse(read_file(path_)));
    } catch (const std::exception& error) {
      ++disk_error_count_;
      spdlog::warn("{} is ignored: {}", path_.string(), error.what());
    }
  });
}

void AnnouncementReplica::save_file() {
  load_file_once();
  const std::scoped_lock lock(file_mutex_);
  const auto set = get_set();
  if (set->compute_digest() == saved_digest_) return;
  try {
    replace_file(path_, json(set->list_all()).dump() + "\n", kOwnerOnlyPermissions);
  } catch (const std::runtime_error&) {
    ++disk_error_count_;
    throw;
  }
  saved_digest_ = set->compute_digest();
}

}  // namespace seawall::upstream
