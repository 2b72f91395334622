#pragma once

#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "io/disk/disk_file_system.h"
#include "node/workers/worker_context.h"
#include "replication/model/status.h"
#include "storage/history_store.h"

namespace seawall {

class AdminApi;

/// Records session starts and ends and the site's events on a tracker's disk.
///
/// The replication thread only appends to memory. Another thread writes every 100 ms and syncs once a second, so a slow
/// or full disk loses history and never delays a session.
class HistoryRecorder final : public SessionListener {
 public:
  explicit HistoryRecorder(WorkerContext& context);

  void start_writer();
  /// Writes what is pending.
  void stop_writer();

  // The replication thread calls these.
  void on_changes(ByteView added, ByteView removed) override;
  void on_class_changes(ByteView changed) override;
  void on_event(const replication::Event& event);

  /// Writes what is pending, then reads as storage::read_history does.
  std::vector<std::string> read_blocks(const std::function<void(const storage::HistoryBlock&, double)>& visit);

  uint64_t get_lost_count() const { return lost_count_.load(std::memory_order_relaxed); }

 private:
  /// These two need `mutex_`.
  storage::HistoryBlock& get_open_block();
  storage::HistoryBlock& add_block(storage::WallTime now);
  void run_writer(const std::stop_token& stop_token);
  /// These two need `writer_mutex_`.
  void record_rule_changes();
  void write_pending_blocks(bool is_sync_due);

  WorkerContext& context_;
  DiskFileSystem file_system_;
  /// False while the table is first loaded: those sessions did not start now. Only the replication thread uses it.
  bool is_recording_ = false;
  /// True from the start of a snapshot until the table is verified. A refresh then looks like a start, and an outdated
  /// entry like an end. Only the replication thread uses it.
  bool is_reloading_ = false;

  std::mutex mutex_;  ///< Guards the next three members. Never held during I/O.
  std::vector<storage::HistoryBlock> pending_blocks_;
  size_t pending_size_ = 0;
  /// The servers' endpoints at which a session has changed its timeout class since the last write.
  std::set<Endpoint> changed_services_;

  std::timed_mutex writer_mutex_;  ///< Guards the next three members.
  storage::HistoryWriter writer_;
  std::shared_ptr<const rules::RuleSet> recorded_rules_;
  bool is_disk_failing_ = false;

  std::atomic<uint64_t> lost_count_ = 0;  ///< A statistic: relaxed.
  std::jthread thread_;
};

/// Registers `GET /v1/sessions/history`.
void add_history_endpoint(AdminApi& api, HistoryRecorder& recorder);

}  // namespace seawall
