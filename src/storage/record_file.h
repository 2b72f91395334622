#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "storage/file_system.h"

// Every file of a node is a header followed by checksummed records; see docs/formats.md.
namespace seawall::storage {

inline constexpr uint32_t kDiskFormatVersion = 1;
inline constexpr size_t kRecordSizeMax = size_t{512} << 20;

enum class FileKind : uint32_t { kRules = 1, kRoster = 2, kImage = 3, kHistory = 4, kHints = 6, kLastInsert = 7 };

/// An intact file of another cluster or format version. The node must not start, or it would overwrite the file.
class ForeignFileError : public Error {
 public:
  using Error::Error;
};

/// Frames the records of one file. Each checksum is seeded with the previous one, so a record is valid only at its
/// own position in its own file.
class RecordEncoder {
 public:
  /// Appends the file header to `output`.
  RecordEncoder(FileKind kind, uint64_t cluster_id, Bytes& output);

  void encode_record(ByteView record, Bytes& output);
  /// The same without the payload, which the caller writes after `output`.
  void encode_record_header(ByteView record, Bytes& output);

 private:
  uint64_t checksum_;
};

/// Reads a file's records in order, in memory bounded by the largest record.
class RecordReader {
 public:
  /// Throws ForeignFileError, DecodeError if the header is damaged, or an Error if the file is unreadable.
  RecordReader(const FileSystem& file_system, std::string name, FileKind kind, uint64_t cluster_id);

  /// Returns no value at the end of the file, and throws DecodeError at a torn or damaged record. The view is valid
  /// until the next call.
  std::optional<ByteView> read_record();
  /// The same, but the end of the file is a DecodeError too.
  ByteView read_required_record();

 private:
  /// Makes `size` unread bytes available, or returns false if the file ends first.
  bool fill_buffer(size_t size);
  ByteView consume_bytes(size_t size);

  const FileSystem& file_system_;
  std::string name_;
  Bytes buffer_;
  size_t consumed_size_ = 0;
  uint64_t file_offset_ = 0;
  uint64_t checksum_ = 0;
};

}  // namespace seawall::storage
