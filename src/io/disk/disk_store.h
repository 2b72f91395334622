#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <optional>

#include "replication/model/environment.h"
#include "storage/roster_store.h"
#include "storage/rule_store.h"

namespace seawall {

/// A node's data directory. Writes run on two threads, so that a rule set never waits behind an image and the caller
/// waits for neither. Failures are logged and counted; callbacks may run on any thread and must only post their work.
class DiskStore {
 public:
  /// Creates and locks `directory`. Throws an Error if another process uses it.
  DiskStore(const std::filesystem::path& directory, uint64_t cluster_id,
            std::function<void(replication::ImageId)> on_image_failed);
  /// Waits until everything queued is durable. Callbacks may still run meanwhile.
  ~DiskStore();

  // ---- At start. These ignore damaged data, and throw an Error for a file of another cluster or format version. ----

  [[nodiscard]] std::optional<replication::RuleSet> load_rules() const;
  [[nodiscard]] std::optional<replication::Roster> load_roster(
      storage::RetiredAddresses* retired_addresses = nullptr) const;
  [[nodiscard]] replication::Version load_last_insert() const;
  /// Passes the committed image's records to `restore_record` (Replica::restore_record) until it returns false.
  /// Returns false after an I/O error.
  bool read_image(const std::function<bool(ByteView)>& restore_record) const;

  // ---- The replication thread: see replication::Environment. ----

  void store_rules(const replication::RuleSet& rule_set, std::function<void(bool is_durable)> on_stored);
  /// Records an activated set. It is omitted from the history if the disk is far behind.
  void add_to_history(const replication::RuleSet& rule_set,
                      storage::RuleHistoryKind kind = storage::RuleHistoryKind::kMajor);
  /// Runs `write` in order with the writes of rule sets, and reports an Error that it throws.
  void post_write(std::function<void()> write);
  /// run_maintenance repeats a failed write.
  void store_roster(const replication::Roster& roster, const storage::RetiredAddresses& retired_addresses = {});
  /// run_maintenance and the destructor write the latest `version`.
  void store_last_insert(const replication::Version& version);
  void append_to_image(replication::ImageId image, replication::SharedBytes record);
  void commit_image(replication::ImageId image);
  void close_image(replication::ImageId image);
  /// The future is ready once the images' queued records are durable or `on_image_failed` has been called.
  std::future<void> sync_images();
  /// Call it many times per second. Reports a disk that has blocked the image's writer for 10 s.
  void run_maintenance(Instant now);

  // ---- Any thread ----

  /// Logs and counts `message`.
  void report_problem(const std::string& message);
  [[nodiscard]] size_t get_queued_bytes() const;
  [[nodiscard]] double get_load() const;
  /// Failed writes and damaged files since the start.
  [[nodiscard]] uint64_t get_error_count() const;
  /// For list_history and find_in_history, which read the disk on the calling thread.
  [[nodiscard]] const storage::RuleStore& get_rule_store() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace seawall
