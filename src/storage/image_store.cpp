#include "storage/image_store.h"

#include <algorithm>
#include <utility>

namespace seawall::storage {
namespace {

constexpr const char* kCommittedName = "image";
constexpr size_t kFlushSize = size_t{1} << 20;

}  // namespace

bool read_image(const DataDirectory& directory, const std::function<bool(ByteView)>& restore_record) {
  return directory.read_file(kCommittedName, FileKind::kImage, [&](RecordReader& records) {
    while (const std::optional<ByteView> record = records.read_record()) {
      if (!restore_record(*record)) return;
    }
  });
}

std::string ImageStore::Image::get_name() const {
  return state == ImageState::kCommitted ? kCommittedName : fmt::format("{}-{}{}", kCommittedName, id, kPartialSuffix);
}

ImageStore::ImageStore(const DataDirectory& directory, FailureHandler on_failure)
    : directory_(directory), on_failure_(std::move(on_failure)) {}

void ImageStore::append_record(ImageId image, ByteView record) {
  Image& target = images_.try_emplace(image, image, directory_.get_cluster_id()).first->second;
  if (target.state == ImageState::kAbandoned) return;
  target.encoder.encode_record(record, target.buffer);
  if (target.buffer.size() >= kFlushSize) write_image(target, WriteLevel::kFlush);
}

void ImageStore::commit_image(ImageId image) {
  const auto found = images_.find(image);
  if (found != images_.end() && found->second.state == ImageState::kPartial) {
    write_image(found->second, WriteLevel::kCommit);
  }
}

void ImageStore::close_image(ImageId image) {
  const auto found = images_.find(image);
  if (found == images_.end()) return;
  if (found->second.state == ImageState::kCommitted) write_image(found->second, WriteLevel::kSync);
  abandon_image(found->second);
  images_.erase(found);
}

void ImageStore::flush_images() {
  for (auto& [id, image] : images_) write_image(image, WriteLevel::kFlush);
}

void ImageStore::sync_images() {
  for (auto& [id, image] : images_) write_image(image, WriteLevel::kSync);
}

void ImageStore::write_image(Image& image, WriteLevel level) {
  if (image.state == ImageState::kAbandoned) return;
  FileSystem& file_system = directory_.get_file_system();
  try {
    // An empty append checks that the file is still there.
    if (!image.buffer.empty() || level >= WriteLevel::kSync) append_buffer(image);
    if (level >= WriteLevel::kSync && std::exchange(image.needs_sync, false)) file_system.sync_file(image.get_name());
    if (level == WriteLevel::kCommit) {
      // Older images stop first: even a rename that reports a failure may have given their name to this image.
      for (auto& [id, other] : images_) {
        if (id < image.id || other.state == ImageState::kCommitted) abandon_image(other);
      }
      file_system.rename_file(image.get_name(), kCommittedName);
      image.state = ImageState::kCommitted;
    }
  } catch (const Error& error) {
    abandon_image(image);
    on_failure_(image.id, error.what());
  }
}

void ImageStore::append_buffer(Image& image) {
  const auto append = [&] {
    directory_.get_file_system().append_to_file(image.get_name(), image.file_size, image.buffer);
  };
  try {
    append();
  } catch (const Error& error) {
    // A rewrite may have filled the disk. The committed image's log has priority over it.
    const auto partial =
        std::ranges::find_if(images_, [](const auto& item) { return item.second.state == ImageState::kPartial; });
    if (image.state != ImageState::kCommitted || partial == images_.end()) throw;
    abandon_image(partial->second);
    on_failure_(partial->first, error.what());
    append();
  }
  image.needs_sync |= !image.buffer.empty();
  image.file_size += image.buffer.size();
  image.buffer.clear();
}

void ImageStore::abandon_image(Image& image) {
  if (image.state == ImageState::kPartial) directory_.discard_file(image.get_name());
  image.state = ImageState::kAbandoned;
  image.buffer = Bytes();
}

}  // namespace seawall::storage
