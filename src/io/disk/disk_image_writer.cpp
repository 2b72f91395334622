#include "io/disk/disk_image_writer.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "io/clock.h"
#include "io/thread/thread_priority.h"

namespace seawall {
namespace {

/// The thread wakes at this interval or backlog, so that most appends cost the caller no system call.
constexpr Duration kFlushInterval = std::chrono::milliseconds(50);
constexpr size_t kWakeBytes = size_t{256} << 10;
constexpr Duration kSyncInterval = std::chrono::seconds(1);

/// Includes the queue entry and the allocations, which dominate for small records.
size_t get_memory_size(const Bytes& record) { return record.size() + 128; }

}  // namespace

DiskImageWriter::DiskImageWriter(const storage::DataDirectory& directory, size_t queued_bytes_max,
                                 const storage::ImageStore::FailureHandler& on_failure)
    : queued_bytes_max_(queued_bytes_max),
      on_failure_(on_failure),
      store_(directory, on_failure),
      thread_([this](const std::stop_token& stop_token) { run_loop(stop_token); }) {}

void DiskImageWriter::append_to_image(ImageId image, replication::SharedBytes record) {
  const auto [entry, is_new] = has_overflowed_.try_emplace(image, false);
  if (entry->second) return;
  const size_t size = get_memory_size(*record);
  if (get_queued_bytes() + size > queued_bytes_max_) {
    entry->second = true;
    if (!is_new) enqueue_operation({OperationKind::kClose, image});
    on_failure_(image, fmt::format("the disk is too slow: {} bytes wait to be written", get_queued_bytes()));
    return;
  }
  const size_t previous_bytes = queued_bytes_.fetch_add(size, std::memory_order_relaxed);
  enqueue_operation({OperationKind::kAppend, image, std::move(record)});
  if (previous_bytes + size >= kWakeBytes) wake_condition_.notify_one();
}

void DiskImageWriter::commit_image(ImageId image) {
  const auto entry = has_overflowed_.find(image);
  if (entry != has_overflowed_.end() && !entry->second) enqueue_operation({OperationKind::kCommit, image});
}

void DiskImageWriter::close_image(ImageId image) {
  const auto entry = has_overflowed_.extract(image);
  if (entry && !entry.mapped()) enqueue_operation({OperationKind::kClose, image});
}

std::future<void> DiskImageWriter::request_sync() {
  auto synced = std::make_unique<std::promise<void>>();
  std::future<void> future = synced->get_future();
  enqueue_operation({.kind = OperationKind::kSync, .synced = std::move(synced)});
  wake_condition_.notify_one();
  return future;
}

void DiskImageWriter::enqueue_operation(Operation operation) {
  const std::scoped_lock lock(mutex_);
  queue_.push_back(std::move(operation));
}

void DiskImageWriter::run_loop(const std::stop_token& stop_token) {
  configure_thread("disk-image", ThreadPriority::kNormal);
  Instant sync_deadline = read_clock() + kSyncInterval;
  while (!stop_token.stop_requested()) {
    {
      std::unique_lock lock(mutex_);
      wake_condition_.wait_for(lock, stop_token, kFlushInterval, [this] {
        return !queue_.empty() && (get_queued_bytes() >= kWakeBytes || queue_.back().synced);
      });
    }
    execute_queue();
    // Half of the budget is what a snapshot may use.
    if (const Instant now = read_clock(); now >= sync_deadline || 2 * written_bytes_ >= budget_.get_bytes()) {
      run_timed_sync();
      sync_deadline = now + kSyncInterval;
    }
  }
  execute_queue();
  store_.sync_images();
}

void DiskImageWriter::run_timed_sync() {
  const Instant start = read_clock();
  const size_t byte_count = written_bytes_.exchange(0);
  running_sync_deadline_ = start + budget_.get_sync_timeout();
  store_.sync_images();
  budget_.record_sync(byte_count, read_clock() - start);
  budget_bytes_ = budget_.get_bytes();
  running_sync_deadline_ = Instant::max();
  ++sync_count_;
}

double DiskImageWriter::get_load() const {
  const Instant deadline = running_sync_deadline_;
  const bool is_overdue = deadline != Instant::max() && read_clock() > deadline;
  return static_cast<double>(get_queued_bytes() + written_bytes_) /
         static_cast<double>(is_overdue ? SyncBudget::kBytesMin : budget_bytes_.load());
}

void DiskImageWriter::execute_queue() {
  std::vector<Operation> operations;
  {
    const std::scoped_lock lock(mutex_);
    operations.swap(queue_);
  }
  for (Operation& operation : operations) {
    switch (operation.kind) {
      case OperationKind::kAppend:
        store_.append_record(operation.image, *operation.record);
        written_bytes_ += get_memory_size(*operation.record);
        queued_bytes_.fetch_sub(get_memory_size(*operation.record), std::memory_order_relaxed);
        operation.record.reset();
        break;
      case OperationKind::kCommit:
        store_.commit_image(operation.image);
        break;
      case OperationKind::kClose:
        store_.close_image(operation.image);
        break;
      case OperationKind::kSync:
        store_.sync_images();
        operation.synced->set_value();
        break;
    }
  }
  store_.flush_images();
}

}  // namespace seawall
