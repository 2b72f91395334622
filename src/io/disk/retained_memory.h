#pragma once

#include <atomic>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "base/time.h"

namespace seawall {

/// The variable in which a supervisor names the file for RetainedMemory.
inline constexpr const char* kMemoryFileVariable = "SEAWALL_MEMORY_FILE";

/// Memory that outlives the process, in a tmpfs file that its supervisor keeps, so that a restart need not fetch the
/// session table again. A checkpoint at the start of the file says what the rest holds.
class RetainedMemory {
 public:
  /// `layout_id` must change with everything that decides the arrays' sizes, order or meaning. Throws an Error unless
  /// `path` is on a tmpfs with room for `size_max` bytes and no other process uses it.
  RetainedMemory(const std::filesystem::path& path, uint64_t layout_id, size_t size_max);
  ~RetainedMemory();
  RetainedMemory(const RetainedMemory&) = delete;
  RetainedMemory& operator=(const RetainedMemory&) = delete;

  /// Maps the next `size` bytes of the file, until this object is destroyed. All calls precede the other methods'.
  void* allocate(size_t size);
  /// Reserves huge pages in the file for allocated memory, which must precede its first use: a write to a hole of a
  /// full tmpfs is fatal. Where the tmpfs has no room it maps private memory instead, and the next start is cold.
  /// Threads may call it at once for different huge pages.
  void commit(void* memory, size_t size);

  /// Returns no value if the checkpoint is missing, torn, of another layout, or more than an hour old.
  std::optional<Bytes> load_checkpoint() const;
  /// Returns when the checkpoint of load_checkpoint() was stored.
  Instant get_checkpoint_time() const;
  /// Makes no system call. One thread calls it.
  void store_checkpoint(ByteView checkpoint);
  /// Stores bytes after the arrays, for the next process only. A full tmpfs may truncate them.
  void store_trailer(ByteView trailer) const;
  /// Returns what the previous process has stored, if anything.
  Bytes take_trailer() { return std::move(trailer_); }
  /// Sets everything to zero. What is committed stays so.
  void erase();

 private:
  struct Header;

  uint64_t compute_checksum(const Header& header) const;
  void replace_with_private_page(size_t offset);

  FileDescriptor file_;
  uint64_t layout_id_;
  std::span<uint8_t> mapping_;  ///< The address range that is reserved for the file.
  size_t allocated_size_ = 0;
  Header* header_ = nullptr;
  Bytes trailer_;
  std::vector<uint8_t> is_committed_;  ///< By huge page.
  std::atomic<bool> has_private_pages_ = false;
};

/// A supervisor's end: an anonymous file that the kernel frees when the supervisor and its node have exited.
class MemoryFile {
 public:
  MemoryFile();

  /// The value for kMemoryFileVariable.
  const std::string& get_path() const { return path_; }

 private:
  FileDescriptor file_;
  std::string path_;
};

}  // namespace seawall
