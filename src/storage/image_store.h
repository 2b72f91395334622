#pragma once

#include <functional>
#include <map>
#include <string>

#include "replication/model/environment.h"
#include "storage/data_directory.h"

namespace seawall::storage {

/// Passes the records of the committed image to `restore_record` in order, until it returns false or a record is torn.
/// Returns false after an I/O error.
bool read_image(const DataDirectory& directory, const std::function<bool(ByteView)>& restore_record);

/// Writes a voter's images (see replication::Environment) so that one committed image survives any crash or I/O error.
/// An image has a partial name until its commit renames it over the previous one. A previous image of another history
/// is kept under a name of its own. One thread makes all calls.
class ImageStore {
 public:
  using ImageId = replication::ImageId;
  /// Called once for an image that met an I/O error; its later records and its commit are ignored.
  using FailureHandler = std::function<void(ImageId image, const std::string& message)>;

  /// `directory` must outlive this object.
  ImageStore(const DataDirectory& directory, FailureHandler on_failure);

  /// Buffers `record`, and writes the buffer once it is large.
  void append_record(ImageId image, ByteView record);
  void commit_image(ImageId image);
  void close_image(ImageId image);
  /// Writes all buffered records, so that they survive a crash of the process.
  void flush_images();
  /// Writes and syncs all records, so that they survive a power loss.
  void sync_images();

 private:
  enum class ImageState : uint8_t { kPartial, kCommitted, kAbandoned };

  struct Image {
    Image(ImageId id, uint64_t cluster_id) : id(id), encoder(FileKind::kImage, cluster_id, buffer) {}
    [[nodiscard]] std::string get_name() const;

    ImageId id;
    Bytes buffer;
    RecordEncoder encoder;
    ImageState state = ImageState::kPartial;
    uint64_t file_size = 0;
    bool needs_sync = false;
  };

  enum class WriteLevel : uint8_t { kFlush, kSync, kCommit };

  /// Abandons `image` and calls the failure handler on an I/O error.
  void write_image(Image& image, WriteLevel level);
  void append_buffer(Image& image);
  void abandon_image(Image& image);

  const DataDirectory& directory_;
  FailureHandler on_failure_;
  std::map<ImageId, Image> images_;
};

}  // namespace seawall::storage
