#include "io/thread/thread_heap.h"

#include <malloc.h>
#include <sys/mman.h>

#include <vector>

namespace seawall {
namespace {

/// Larger blocks get mappings of their own, which return to the system when they are freed.
constexpr int kArenaBlockSizeMax = 16 << 20;
constexpr int kArenaCountMax = 256;

}  // namespace

// NOLINTBEGIN(*-no-malloc, *-owning-memory, concurrency-mt-unsafe): the subject is malloc itself
HeapReservation::HeapReservation(size_t size) {
  constexpr size_t kBlockSize = kArenaBlockSizeMax / 2;
  std::vector<decltype(anchor_)> blocks;
  blocks.reserve(size / kBlockSize + 1);
  while (blocks.size() < blocks.capacity()) blocks.emplace_back(std::malloc(kBlockSize), std::free);
  anchor_.reset(std::malloc(kBlockSize));
}

void configure_allocator() {
  mallopt(M_ARENA_MAX, kArenaCountMax);
  mallopt(M_MMAP_THRESHOLD, kArenaBlockSizeMax);
  // Blocks in fast bins do not coalesce, so a few of them would keep all memory of a finished request in its arena.
  mallopt(M_MXFAST, 0);
  mallopt(M_TRIM_THRESHOLD, kArenaBlockSizeMax / 4);
}

void release_free_memory() { malloc_trim(0); }

// glibc cannot trim a single arena, so this allocates the free blocks and discards their pages.
void release_thread_free_memory() {
  constexpr size_t kPageSize = 4096;
  constexpr size_t kBlockSize = size_t{256} << 10;
  constexpr size_t kBlockCount = 512;
  std::vector<std::unique_ptr<void, decltype(&std::free)>> blocks;
  blocks.reserve(kBlockCount);
  while (blocks.size() < kBlockCount) {
    void* block = blocks.emplace_back(std::aligned_alloc(kPageSize, kBlockSize), std::free).get();
    if (block != nullptr) madvise(block, kBlockSize, MADV_DONTNEED);
  }
}
// NOLINTEND(*-no-malloc, *-owning-memory, concurrency-mt-unsafe)

}  // namespace seawall
