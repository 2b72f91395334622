#pragma once

#include <cstddef>
#include <cstdlib>
#include <memory>

namespace seawall {

/// Gives the calling thread's malloc arena `size` bytes of address space in advance, for this object's lifetime.
///
/// An arena otherwise grows by mprotect and mmap, which wait for every other thread that holds the address-space lock.
/// On a busy machine a preempted thread of low priority can hold it for over 100 ms; see journal/tail-latency.md.
class HeapReservation {
 public:
  explicit HeapReservation(size_t size);

 private:
  /// Lies above the reserved space, so that the arena cannot return it.
  std::unique_ptr<void, decltype(&std::free)> anchor_{nullptr, std::free};
};

/// Gives each thread an arena of its own, and lets arenas serve and keep large blocks. Call it before any thread
/// starts.
void configure_allocator();

/// Returns the free pages of all arenas to the system. It locks each arena, so call it only before the node serves.
void release_free_memory();

/// Returns the large free blocks of the calling thread's arena to the system, up to 128 MiB. It locks no other arena.
void release_thread_free_memory();

}  // namespace seawall
