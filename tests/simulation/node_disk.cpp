#include "tests/simulation/node_disk.h"

#include <utility>

#include "storage/ownership_check.h"

namespace seawall::simulation {
namespace {

constexpr size_t kSyncsPerBackup = 3;

}  // namespace

NodeDisk::Stores::Stores(storage::FileSystem& file_system, uint64_t cluster_id,
                         storage::ImageStore::FailureHandler on_image_failed)
    : directory(file_system, cluster_id, [](const std::string&) {}), images(directory, std::move(on_image_failed)) {}

NodeDisk::Stores& NodeDisk::open_stores(storage::ImageStore::FailureHandler on_image_failed) {
  stores_ = std::make_unique<Stores>(files_, cluster_id_, std::move(on_image_failed));
  stores_->directory.remove_partial_files();
  return *stores_;
}

void NodeDisk::close_stores() {
  stores_.reset();
  queue_.clear();
  queued_bytes_ = 0;
  unsynced_last_insert.reset();
}

void NodeDisk::enqueue_write(size_t size, std::function<void(Stores&)> write) {
  queued_bytes_ += size;
  queue_.push_back(std::move(write));
}

void NodeDisk::run_step(Duration now) {
  if (now < stalled_until || (queue_.empty() && now < next_sync_time_)) return;
  files_.remaining_write_count = now < full_until ? 0 : MemoryFileSystem::kUnlimitedWrites;
  if (now >= next_sync_time_ && unsynced_last_insert) {
    enqueue_write(0, [this](Stores& stores) {
      storage::store_last_insert(stores.directory, *unsynced_last_insert);
      unsynced_last_insert.reset();
    });
  }
  for (const auto& write : queue_) {
    try {
      write(*stores_);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the real node only logs these
    }
  }
  queue_.clear();
  queued_bytes_ = 0;
  stores_->images.flush_images();
  if (now < next_sync_time_) return;
  next_sync_time_ = now + 1s;
  stores_->images.sync_images();
  if (++sync_count_ % kSyncsPerBackup == 0) backups_[0] = std::exchange(backups_[1], files_);
}

void NodeDisk::replace_content(DiskState state, Random& random) {
  if (state == DiskState::kOld) files_ = backups_[0];
  if (state == DiskState::kEmpty) files_ = {};
  if (state == DiskState::kDamaged) files_.damage_files(random);
  if (state != DiskState::kForeign) return;
  files_ = foreign_files;
  try {
    storage::require_own_files(files_, cluster_id_);
  } catch (const storage::ForeignFileError&) {
    SEAWALL_ASSERT(files_.files == foreign_files.files);
    files_ = {};
  }
}

uint64_t NodeDisk::read_rule_version() const {
  MemoryFileSystem copy = files_;
  const auto rule_set = Stores(copy, cluster_id_, nullptr).rules.load_rules();
  return rule_set ? rule_set->id.version : 0;
}

}  // namespace seawall::simulation
