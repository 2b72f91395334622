#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <thread>

#include "node/admin/admin_api.h"
#include "node/upstream/announcement.h"

namespace seawall::upstream {

inline constexpr const char* kRecordsPath = "/v1/upstream/records";
inline constexpr const char* kDurableRecordsPath = "/v1/upstream/durable-records";
/// Every node answers it with `{"is_ready": BOOLEAN}`.
inline constexpr const char* kReadinessPath = "/v1/upstream/readiness";

WallTime read_wall_time();

/// A tracker's copy of the announcements. It uses only the admin API, so it needs no quorum: a change is sent to every
/// tracker at once, and each tracker fetches the voters' copies every second. Any thread may call its methods.
class AnnouncementReplica {
 public:
  /// Adds the routes /v1/upstream/records. `on_change` runs on any thread, after a merge has changed the set.
  AnnouncementReplica(AdminApi& api, std::function<void()> on_change);

  void start();
  /// Returns once the set is on disk.
  void stop() { thread_ = {}; }

  std::shared_ptr<const AnnouncementSet> get_set() const;
  /// False until the other voters have been asked once, because the copy on disk may be outdated.
  bool is_synchronized() const { return is_synchronized_; }
  /// False while the other nodes may have ended announcements without this one: it reaches no majority of the voters,
  /// and its site's filters do not show that the quorum is lost for them too.
  bool is_current() const { return failed_round_count_ < kFailedRoundCountMax; }
  /// Merges `draft`. Unless that only renews announcements, sends it to the other trackers. It waits for no disk.
  void publish_set(const AnnouncementSet& draft);
  /// Returns whether an announcement has started or ended, or a command has changed it.
  bool merge_announcements(const std::vector<Announcement>& announcements);
  /// Has every tracker merge the set and write it to disk. Returns how many voters, this one included, did not confirm
  /// that. Throws an HttpError if none did.
  size_t commit_set();
  uint64_t get_disk_error_count() const { return disk_error_count_; }

 private:
  static constexpr unsigned kFailedRoundCountMax = 3;

  /// Returns how many voters did not confirm.
  size_t send_records(const char* path);
  void load_file_once();
  /// Returns whether a majority of the voters has answered.
  bool fetch_records();
  bool is_quorum_lost_for_filters() const;
  void save_file();

  AdminApi& api_;
  std::function<void()> on_change_;
  std::filesystem::path path_;
  mutable std::mutex mutex_;  ///< Guards the next member.
  std::shared_ptr<const AnnouncementSet> set_ = std::make_shared<AnnouncementSet>();
  std::atomic<bool> is_synchronized_ = false;
  std::atomic<uint64_t> disk_error_count_ = 0;
  std::atomic<unsigned> failed_round_count_ = kFailedRoundCountMax;  ///< Consecutive ones.
  std::once_flag load_flag_;
  std::mutex file_mutex_;  ///< Guards the file and the next member.
  uint64_t saved_digest_ = 0;
  std::jthread thread_;
};

}  // namespace seawall::upstream
