#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "storage/image_store.h"
#include "storage/rule_store.h"
#include "tests/simulation/memory_file_system.h"
#include "tests/simulation/scenario.h"

namespace seawall::simulation {

/// A node's disk under the production storage code, with the queue and the sync interval of the real writer threads.
class NodeDisk {
 public:
  static constexpr uint64_t kClusterId = 0x1122334455667788;

  /// The storage objects of one process.
  struct Stores {
    Stores(storage::FileSystem& file_system, uint64_t cluster_id, storage::ImageStore::FailureHandler on_image_failed);

    storage::DataDirectory directory;
    storage::RuleStore rules{directory};
    storage::ImageStore images;
  };

  explicit NodeDisk(uint64_t restore_count = 0) : cluster_id_(kClusterId + restore_count) {}

  /// Starts a process's use of the disk.
  Stores& open_stores(storage::ImageStore::FailureHandler on_image_failed);
  /// Ends it, and loses the queue.
  void close_stores();
  /// `write` runs in a later step. An Error that it throws is ignored.
  void enqueue_write(size_t size, std::function<void(Stores&)> write);
  /// Executes the queue, and syncs when that is due.
  void run_step(Duration now);
  [[nodiscard]] size_t get_queued_bytes() const { return queued_bytes_; }

  MemoryFileSystem& get_files() { return files_; }
  void lose_power(Random& random) { files_.lose_power(random); }
  /// The operator empties a disk that the node refuses. Asserts that the refusal has left it unchanged.
  void replace_content(DiskState state, Random& random);
  /// Unmounts the data volume, or mounts it again.
  void exchange_volume() { std::swap(files_, unmounted_files_); }
  /// Returns the version of the rule set that a process would load now, or 0.
  [[nodiscard]] uint64_t read_rule_version() const;

  MemoryFileSystem foreign_files;
  /// The next sync writes it.
  std::optional<replication::Version> unsynced_last_insert;
  Duration full_until{};
  Duration stalled_until{};

 private:
  uint64_t cluster_id_;
  MemoryFileSystem files_;
  MemoryFileSystem unmounted_files_;
  /// Copies of the disk from the last two backup times, the older one first.
  std::array<MemoryFileSystem, 2> backups_;
  std::unique_ptr<Stores> stores_;
  std::vector<std::function<void(Stores&)>> queue_;
  size_t queued_bytes_ = 0;
  Duration next_sync_time_{};
  size_t sync_count_ = 0;
};

}  // namespace seawall::simulation
