#include "io/disk/disk_store.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <utility>

#include "io/disk/disk_file_system.h"
#include "io/disk/disk_image_writer.h"
#include "io/thread/thread_priority.h"
#include "storage/last_insert_store.h"
#include "storage/ownership_check.h"

namespace seawall {
namespace {

constexpr size_t kImageQueueBytesMax = size_t{128} << 20;
constexpr size_t kPendingHistoryCountMax = 8;
constexpr std::chrono::seconds kMaintenanceInterval{1};
/// Intervals are counted, not timed, so that a pause of the whole process is not taken for a stall of its disk.
constexpr size_t kStalledIntervalCount = 10;

}  // namespace

struct DiskStore::Parts {
  Parts(const std::filesystem::path& path, uint64_t cluster_id, std::function<void(replication::ImageId)> on_failure)
      : file_system(path),
        directory(file_system, cluster_id, [this](const std::string& message) { report_problem(message); }),
        image_writer(
            directory, kImageQueueBytesMax,
            [this, on_failure = std::move(on_failure)](replication::ImageId image, const std::string& message) {
              report_problem(message);
              on_failure(image);
            }) {
    boost::asio::post(file_thread, [] { configure_thread("disk-files", ThreadPriority::kNormal); });
  }

  void report_problem(const std::string& message) {
    ++error_count;
    spdlog::warn("disk: {}", message);
  }

  /// Returns false after reporting the Error that `write` threw.
  bool try_write(const std::function<void()>& write) {
    try {
      write();
      return true;
    } catch (const Error& error) {
      report_problem(error.what());
      return false;
    }
  }

  void write_roster() {
    if (unstored_roster && try_write([&] { storage::store_roster(directory, *unstored_roster, retired_addresses); }))
      unstored_roster.reset();
  }

  void write_last_insert() {
    if (unstored_last_insert && try_write([&] { storage::store_last_insert(directory, *unstored_last_insert); }))
      unstored_last_insert.reset();
  }

  /// Also repeats a write that has failed.
  void post_last_insert() {
    is_last_insert_queued = true;
    boost::asio::post(file_thread, [this, version = std::exchange(unposted_last_insert, std::nullopt)] {
      if (version) unstored_last_insert = version;
      write_last_insert();
      is_last_insert_queued = false;
    });
  }

  std::optional<replication::Version> unposted_last_insert;
  std::atomic<bool> is_last_insert_queued = false;
  std::optional<replication::Roster> unstored_roster;  ///< Only file_thread uses this member and the next two.
  std::optional<replication::Version> unstored_last_insert;
  storage::RetiredAddresses retired_addresses;
  Instant maintenance_deadline = Instant::min();
  uint64_t last_sync_count = 0;
  size_t unsynced_interval_count = 0;
  std::atomic<uint64_t> error_count = 0;
  std::atomic<size_t> pending_history_count = 0;
  DiskFileSystem file_system;
  storage::DataDirectory directory;
  storage::RuleStore rule_store{directory};
  DiskImageWriter image_writer;
  boost::asio::thread_pool file_thread{1};
};

DiskStore::DiskStore(const std::filesystem::path& directory, uint64_t cluster_id,
                     std::function<void(replication::ImageId)> on_image_failed)
    : parts_(std::make_unique<Parts>(directory, cluster_id, std::move(on_image_failed))) {
  storage::require_own_files(parts_->file_system, cluster_id);
  parts_->directory.remove_partial_files();
}

DiskStore::~DiskStore() {
  parts_->post_last_insert();
  parts_->file_thread.join();
}

std::optional<replication::RuleSet> DiskStore::load_rules() const { return parts_->rule_store.load_rules(); }

std::optional<replication::Roster> DiskStore::load_roster(storage::RetiredAddresses* retired_addresses) const {
  return storage::load_roster(parts_->directory, retired_addresses);
}

replication::Version DiskStore::load_last_insert() const { return storage::load_last_insert(parts_->directory); }

bool DiskStore::read_image(const std::function<bool(ByteView)>& restore_record) const {
  return storage::read_image(parts_->directory, restore_record);
}

void DiskStore::store_rules(const replication::RuleSet& rule_set, std::function<void(bool)> on_stored) {
  boost::asio::post(parts_->file_thread, [this, rule_set, on_stored = std::move(on_stored)] {
    on_stored(parts_->try_write([&] { parts_->rule_store.store_rules(rule_set); }));
  });
}

void DiskStore::add_to_history(const replication::RuleSet& rule_set, storage::RuleHistoryKind kind) {
  if (parts_->pending_history_count >= kPendingHistoryCountMax) {
    parts_->report_problem(fmt::format("the disk is too slow: the history omits rule version {}", rule_set.id.version));
    return;
  }
  ++parts_->pending_history_count;
  boost::asio::post(parts_->file_thread, [this, rule_set, kind] {
    parts_->try_write([&] { parts_->rule_store.add_to_history(rule_set, kind); });
    --parts_->pending_history_count;
  });
}

void DiskStore::post_write(std::function<void()> write) {
  boost::asio::post(parts_->file_thread, [this, write = std::move(write)] { parts_->try_write(write); });
}

void DiskStore::store_roster(const replication::Roster& roster, const storage::RetiredAddresses& retired_addresses) {
  boost::asio::post(parts_->file_thread, [this, roster, retired_addresses] {
    parts_->retired_addresses = retired_addresses;
    parts_->unstored_roster = roster;
    parts_->write_roster();
  });
}

void DiskStore::store_last_insert(const replication::Version& version) { parts_->unposted_last_insert = version; }

void DiskStore::append_to_image(replication::ImageId image, replication::SharedBytes record) {
  parts_->image_writer.append_to_image(image, std::move(record));
}

void DiskStore::commit_image(replication::ImageId image) { parts_->image_writer.commit_image(image); }

void DiskStore::close_image(replication::ImageId image) { parts_->image_writer.close_image(image); }

std::future<void> DiskStore::sync_images() { return parts_->image_writer.request_sync(); }

void DiskStore::run_maintenance(Instant now) {
  if (now < parts_->maintenance_deadline) return;
  parts_->maintenance_deadline = now + kMaintenanceInterval;
  boost::asio::post(parts_->file_thread, [this] { parts_->write_roster(); });
  if (!parts_->is_last_insert_queued) parts_->post_last_insert();
  const uint64_t sync_count = parts_->image_writer.get_sync_count();
  if (std::exchange(parts_->last_sync_count, sync_count) != sync_count) parts_->unsynced_interval_count = 0;
  if (++parts_->unsynced_interval_count % kStalledIntervalCount != 0) return;
  report_problem(fmt::format("the disk is stalled: the image has not been synced for {} s",
                             (parts_->unsynced_interval_count * kMaintenanceInterval).count()));
}

void DiskStore::report_problem(const std::string& message) { parts_->report_problem(message); }

size_t DiskStore::get_queued_bytes() const { return parts_->image_writer.get_queued_bytes(); }

double DiskStore::get_load() const { return parts_->image_writer.get_load(); }

uint64_t DiskStore::get_error_count() const { return parts_->error_count; }

const storage::RuleStore& DiskStore::get_rule_store() const { return parts_->rule_store; }

}  // namespace seawall
