#include "io/disk/retained_memory.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/huge_array.h"
#include "io/clock.h"

namespace seawall {
namespace {

/// Covers the header and the content of a checkpoint.
constexpr uint64_t kFormatVersion = 2;
/// The address index stores truncated times, which must not come round again.
constexpr std::chrono::hours kCheckpointAgeMax{1};
/// The header, and the rounding of each array to a huge page.
constexpr size_t kOverheadSize = 16 * kHugePageSize;

/// Puts the aligned `range` in huge pages, which a tmpfs does not use by default. Sets errno on failure.
bool populate_huge_pages(std::span<uint8_t> range) {
  constexpr int kCollapseAdvice = 25;  // MADV_COLLAPSE, since Linux 6.1; glibc 2.36 lacks the name.
  constexpr int kAttemptCountMax = 4;
  // The kernel collapses only a range that has at least one page.
  for (size_t offset = 0; offset < range.size(); offset += kHugePageSize) {
    if (madvise(&range[offset], 1, MADV_POPULATE_WRITE) != 0) return false;
  }
  for (int attempt = 1; madvise(range.data(), range.size(), kCollapseAdvice) != 0; ++attempt) {
    if (errno != EAGAIN || attempt == kAttemptCountMax) return false;
  }
  return true;
}

void require_tmpfs_space(int file, const std::filesystem::path& path, size_t size) {
  struct statfs file_system{};
  struct stat status{};
  if (fstatfs(file, &file_system) != 0 || fstat(file, &status) != 0)
    throw_system_error("cannot read {}", path.string());
  if (file_system.f_type != TMPFS_MAGIC) throw Error("{} is not on a tmpfs", path.string());
  // A tmpfs without a limit reports no blocks.
  const size_t available = file_system.f_bavail * file_system.f_bsize + status.st_blocks * 512;
  if (file_system.f_blocks != 0 && available < size) {
    throw Error("the tmpfs of {} has {} MiB free, but needs {} MiB", path.string(), available >> 20, size >> 20);
  }
}

Bytes read_trailer(int file, size_t offset) {
  // A much larger file is that of another layout.
  const off_t size = lseek(file, 0, SEEK_END) - static_cast<off_t>(offset);
  Bytes trailer(size > 0 && std::cmp_less(size, offset / 4) ? size : 0);
  trailer.resize(std::max<ssize_t>(pread(file, trailer.data(), trailer.size(), static_cast<off_t>(offset)), 0));
  return trailer;
}

}  // namespace

struct RetainedMemory::Header {
  uint64_t checksum;  ///< Of the rest, seeded with the layout and the format version.
  int64_t store_time;
  uint64_t size;
  std::array<uint8_t, size_t{1} << 20> checkpoint;
};

RetainedMemory::RetainedMemory(const std::filesystem::path& path, uint64_t layout_id, size_t size_max)
    : file_(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)), layout_id_(layout_id) {
  if (!file_) throw_system_error("cannot open {}", path.string());
  if (flock(file_.get(), LOCK_EX | LOCK_NB) != 0) throw_system_error("another process uses {}", path.string());
  const size_t size = round_to_huge_pages(size_max) + kOverheadSize;
  require_tmpfs_space(file_.get(), path, size);
  trailer_ = read_trailer(file_.get(), size);
  if (ftruncate(file_.get(), static_cast<off_t>(size)) != 0) throw_system_error("cannot resize {}", path.string());
  // A huge page needs an address that is aligned like its file offset.
  void* reserved = mmap(nullptr, size + kHugePageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (reserved == MAP_FAILED) throw_system_error("cannot reserve {} bytes for {}", size, path.string());
  const auto address = reinterpret_cast<uintptr_t>(reserved);
  mapping_ = {static_cast<uint8_t*>(reserved) + (round_to_huge_pages(address) - address), size};
  if (mmap(mapping_.data(), size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file_.get(), 0) == MAP_FAILED) {
    throw_system_error("cannot map {}", path.string());
  }
  madvise(mapping_.data(), size, MADV_HUGEPAGE);
  is_committed_.resize(size / kHugePageSize);
  header_ = static_cast<Header*>(allocate(sizeof(Header)));
  // In small pages, a look-up takes twice as long. That is too high a price for a faster restart.
  if (!populate_huge_pages(mapping_.first(kHugePageSize)) && errno == EINVAL) {
    throw_system_error("this kernel cannot put {} in huge pages", path.string());
  }
  commit(header_, sizeof(Header));
  if (!load_checkpoint()) erase();
}

RetainedMemory::~RetainedMemory() { munmap(mapping_.data(), mapping_.size()); }

void* RetainedMemory::allocate(size_t size) {
  const size_t offset = std::exchange(allocated_size_, allocated_size_ + round_to_huge_pages(size));
  SEAWALL_ASSERT(allocated_size_ <= mapping_.size());
  return &mapping_[offset];
}

void RetainedMemory::commit(void* memory, size_t size) {
  const auto first_offset = static_cast<size_t>(static_cast<uint8_t*>(memory) - mapping_.data());
  const std::span range = mapping_.subspan(first_offset, round_to_huge_pages(size));
  const std::span flags = std::span(is_committed_).subspan(first_offset / kHugePageSize, range.size() / kHugePageSize);
  // Each collapse interrupts the other processors and waits for them, so one call for all pages is far faster.
  if (std::ranges::count(flags, 0) == std::ssize(flags) && populate_huge_pages(range)) std::ranges::fill(flags, 1);
  for (size_t offset = first_offset; offset < first_offset + size; offset += kHugePageSize) {
    if (std::exchange(is_committed_[offset / kHugePageSize], 1) != 0) continue;
    const std::span page = mapping_.subspan(offset, kHugePageSize);
    if (!populate_huge_pages(page) && madvise(page.data(), page.size(), MADV_POPULATE_WRITE) != 0) {
      replace_with_private_page(offset);
    }
  }
}

void RetainedMemory::replace_with_private_page(size_t offset) {
  if (!has_private_pages_.exchange(true)) {
    spdlog::warn("the tmpfs of {} is full, so the next start will fetch the whole table", kMemoryFileVariable);
  }
  uint8_t* page = &mapping_[offset];
  if (mmap(page, kHugePageSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == MAP_FAILED) {
    throw_system_error("cannot map {} bytes; lower max_sessions or add memory", kHugePageSize);
  }
  madvise(page, kHugePageSize, MADV_HUGEPAGE);
  if (pread(file_.get(), page, kHugePageSize, static_cast<off_t>(offset)) < 0) {
    throw_system_error("cannot read the memory file");
  }
}

uint64_t RetainedMemory::compute_checksum(const Header& header) const {
  const size_t size = sizeof(header.store_time) + sizeof(header.size) + header.size;
  return XXH3_64bits_withSeed(&header.store_time, size, layout_id_ + kFormatVersion);
}

std::optional<Bytes> RetainedMemory::load_checkpoint() const {
  if (header_->size > header_->checkpoint.size() || header_->checksum != compute_checksum(*header_) ||
      std::chrono::abs(read_clock() - get_checkpoint_time()) > kCheckpointAgeMax) {
    return std::nullopt;
  }
  return Bytes(header_->checkpoint.begin(), header_->checkpoint.begin() + header_->size);
}

Instant RetainedMemory::get_checkpoint_time() const { return Instant(Duration(header_->store_time)); }

void RetainedMemory::store_checkpoint(ByteView checkpoint) {
  if (checkpoint.size() > header_->checkpoint.size()) return;  // The stale checkpoint causes a cold start.
  header_->store_time = read_clock().time_since_epoch().count();
  header_->size = checkpoint.size();
  std::ranges::copy(checkpoint, header_->checkpoint.begin());
  // With private pages the file lacks a part of what the checkpoint describes.
  header_->checksum = has_private_pages_ ? ~compute_checksum(*header_) : compute_checksum(*header_);
}

void RetainedMemory::store_trailer(ByteView trailer) const {
  std::ignore = pwrite(file_.get(), trailer.data(), trailer.size(), static_cast<off_t>(mapping_.size()));
}

void RetainedMemory::erase() {
  for (size_t index = 0; index < is_committed_.size(); ++index) {
    const std::span<uint8_t> page = mapping_.subspan(index * kHugePageSize, kHugePageSize);
    if (is_committed_[index] != 0) {
      std::ranges::fill(page, 0);
    } else if (madvise(page.data(), page.size(), MADV_REMOVE) != 0) {
      throw_system_error("cannot erase the memory file");
    }
  }
}

MemoryFile::MemoryFile() : file_(memfd_create("seawall-table", MFD_CLOEXEC)) {
  if (!file_ || fchmod(file_.get(), 0600) != 0) throw_system_error("cannot create a memory file");
  path_ = fmt::format("/proc/{}/fd/{}", getpid(), file_.get());
}

}  // namespace seawall
