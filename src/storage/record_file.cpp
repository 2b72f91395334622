#include "storage/record_file.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <utility>

namespace seawall::storage {
namespace {

/// This layout is the same in every format version, so that any release can name the version of any file.
struct FileHeader {
  std::array<char, 8> magic{'S', 'E', 'A', 'W', 'A', 'L', 'L', '\0'};
  uint32_t format_version = kDiskFormatVersion;
  FileKind kind{};
  uint64_t cluster_id = 0;
};

constexpr size_t kRecordHeaderSize = sizeof(uint32_t) + sizeof(uint64_t);
constexpr size_t kReadSizeMin = 4096;
constexpr size_t kReadSizeMax = size_t{1} << 20;

uint64_t compute_checksum(const FileHeader& header) { return XXH3_64bits(&header, sizeof(header)); }

uint64_t compute_checksum(ByteView record, uint64_t previous_checksum) {
  return XXH3_64bits_withSeed(record.data(), record.size(), previous_checksum);
}

}  // namespace

RecordEncoder::RecordEncoder(FileKind kind, uint64_t cluster_id, Bytes& output) {
  const FileHeader header{.kind = kind, .cluster_id = cluster_id};
  checksum_ = compute_checksum(header);
  ByteWriter writer(output);
  writer.write(header);
  writer.write(checksum_);
}

void RecordEncoder::encode_record(ByteView record, Bytes& output) {
  encode_record_header(record, output);
  ByteWriter(output).write_raw(record);
}

void RecordEncoder::encode_record_header(ByteView record, Bytes& output) {
  SEAWALL_ASSERT(record.size() <= kRecordSizeMax);
  checksum_ = compute_checksum(record, checksum_);
  ByteWriter writer(output);
  writer.write(checksum_);
  writer.write(static_cast<uint32_t>(record.size()));
}

RecordReader::RecordReader(const FileSystem& file_system, std::string name, FileKind kind, uint64_t cluster_id)
    : file_system_(file_system), name_(std::move(name)) {
  ByteReader reader(consume_bytes(sizeof(FileHeader) + sizeof(checksum_)));
  const auto header = reader.read<FileHeader>();
  checksum_ = reader.read<uint64_t>();
  if (header.magic != FileHeader{}.magic || checksum_ != compute_checksum(header)) {
    throw DecodeError("the file header is damaged");
  }
  if (header.cluster_id != cluster_id) {
    throw ForeignFileError(
        "{} belongs to cluster {:016x}, but this node is in cluster {:016x}; start it with that cluster's "
        "configuration, or move its data directory away to join this one",
        file_system_.get_path(name_), header.cluster_id, cluster_id);
  }
  if (header.format_version != kDiskFormatVersion) {
    throw ForeignFileError(
        "{} has format version {}, but this release reads version {}; run the release that wrote it, or move the "
        "data directory away so that the node fetches its state from the cluster",
        file_system_.get_path(name_), header.format_version, kDiskFormatVersion);
  }
  if (header.kind != kind) {
    throw DecodeError("file kind {} differs from the expected {}", uint32_t(header.kind), uint32_t(kind));
  }
}

std::optional<ByteView> RecordReader::read_record() {
  if (!fill_buffer(1)) return std::nullopt;
  const uint64_t record_offset = file_offset_ - (buffer_.size() - consumed_size_);
  ByteReader header(consume_bytes(kRecordHeaderSize));
  const auto checksum = header.read<uint64_t>();
  const size_t size = header.read<uint32_t>();
  if (size > kRecordSizeMax) throw DecodeError("the record at offset {} has the invalid size {}", record_offset, size);
  const ByteView record = consume_bytes(size);
  if (checksum != compute_checksum(record, checksum_)) {
    throw DecodeError("the record at offset {} fails its checksum", record_offset);
  }
  checksum_ = checksum;
  return record;
}

ByteView RecordReader::read_required_record() {
  if (const std::optional<ByteView> record = read_record()) return *record;
  throw DecodeError("the file is truncated at offset {}", file_offset_);
}

bool RecordReader::fill_buffer(size_t size) {
  // The buffer grows only as data arrives, so a damaged size field cannot cause an allocation beyond the file's size.
  while (buffer_.size() - consumed_size_ < size) {
    buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<ptrdiff_t>(std::exchange(consumed_size_, 0)));
    const size_t unread_size = buffer_.size();
    buffer_.resize(unread_size + std::clamp<size_t>(file_offset_, kReadSizeMin, kReadSizeMax));
    const size_t read_size = file_system_.read_file(name_, file_offset_, std::span(buffer_).subspan(unread_size));
    buffer_.resize(unread_size + read_size);
    file_offset_ += read_size;
    if (read_size == 0) return false;
  }
  return true;
}

ByteView RecordReader::consume_bytes(size_t size) {
  if (!fill_buffer(size)) throw DecodeError("the file is truncated at offset {}", file_offset_);
  return ByteView(buffer_).subspan(std::exchange(consumed_size_, consumed_size_ + size), size);
}

}  // namespace seawall::storage
