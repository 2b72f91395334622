#pragma once

#include <atomic>
#include <condition_variable>
#include <future>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "io/disk/sync_budget.h"
#include "storage/image_store.h"

namespace seawall {

/// Runs an ImageStore on its own thread and syncs it every second, so that the disk never delays the log.
/// The queue is bounded: an image that the disk cannot keep up with fails, as it would after an I/O error.
class DiskImageWriter {
 public:
  using ImageId = replication::ImageId;

  /// `on_failure` runs on the writer's thread or inside append_to_image, so it must only post its work.
  DiskImageWriter(const storage::DataDirectory& directory, size_t queued_bytes_max,
                  const storage::ImageStore::FailureHandler& on_failure);

  // The methods of replication::Environment. One thread calls them, and they never wait for the disk.
  void append_to_image(ImageId image, replication::SharedBytes record);
  void commit_image(ImageId image);
  void close_image(ImageId image);
  /// Relaxed: the value only paces the caller.
  [[nodiscard]] size_t get_queued_bytes() const { return queued_bytes_.load(std::memory_order_relaxed); }
  /// See replication::Environment::get_disk_load.
  [[nodiscard]] double get_load() const;
  /// The future is ready once everything queued so far is durable or has been reported to `on_failure`.
  std::future<void> request_sync();
  /// Any thread. Rises every second unless the disk blocks the writer's thread.
  [[nodiscard]] uint64_t get_sync_count() const { return sync_count_; }

 private:
  enum class OperationKind : uint8_t { kAppend, kCommit, kClose, kSync };
  struct Operation {
    OperationKind kind;
    ImageId image;
    replication::SharedBytes record;
    std::unique_ptr<std::promise<void>> synced;
  };

  void enqueue_operation(Operation operation);
  void run_loop(const std::stop_token& stop_token);
  void execute_queue();
  void run_timed_sync();

  size_t queued_bytes_max_;
  storage::ImageStore::FailureHandler on_failure_;
  /// For each open image, whether it has overflowed the queue. Only the caller's thread uses it.
  std::map<ImageId, bool> has_overflowed_;

  std::atomic<size_t> queued_bytes_ = 0;
  std::atomic<uint64_t> sync_count_ = 0;
  SyncBudget budget_;  ///< Only the writer's thread uses it.
  std::atomic<size_t> budget_bytes_ = budget_.get_bytes();
  /// Written since the last timed sync began.
  std::atomic<size_t> written_bytes_ = 0;
  std::atomic<Instant> running_sync_deadline_ = Instant::max();
  std::mutex mutex_;
  std::condition_variable_any wake_condition_;
  std::vector<Operation> queue_;

  storage::ImageStore store_;
  /// Last, so that its destructor writes and syncs the queue while the other members exist.
  std::jthread thread_;
};

}  // namespace seawall
