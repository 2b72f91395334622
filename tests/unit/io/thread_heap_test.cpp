#include "io/thread/thread_heap.h"

#include <gtest/gtest.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "base/bytes.h"

namespace seawall {
namespace {

std::string read_mappings() { return (std::ostringstream() << std::ifstream("/proc/self/maps").rdbuf()).str(); }

TEST(ThreadHeapTest, AThreadAllocatesWithinItsReservationWithoutChangingAMapping) {
#ifdef SEAWALL_HAS_SANITIZER
  GTEST_SKIP() << "a sanitizer replaces malloc";
#endif
  configure_allocator();
  std::jthread([] {
    const HeapReservation heap(size_t{100} << 20);
    const std::string mappings = read_mappings();
    std::vector<Bytes> blocks(80, Bytes(size_t{1} << 20));
    EXPECT_EQ(read_mappings(), mappings);
    blocks.clear();
    EXPECT_EQ(read_mappings(), mappings);
  }).join();
}

size_t read_resident_bytes() {
  size_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * 4096;
}

TEST(ThreadHeapTest, AThreadReturnsTheFreeMemoryBelowALiveBlock) {
#ifdef SEAWALL_HAS_SANITIZER
  GTEST_SKIP() << "a sanitizer replaces malloc";
#endif
  configure_allocator();
  std::jthread([] {
    const Bytes content(size_t{1} << 20, 1);
    std::vector<Bytes> blocks(41, content);
    blocks.erase(blocks.begin(), blocks.end() - 1);
    const size_t resident_bytes = read_resident_bytes();
    release_thread_free_memory();
    EXPECT_LT(read_resident_bytes(), resident_bytes - (size_t{30} << 20));
    EXPECT_EQ(blocks.front(), content);
  }).join();
}

}  // namespace
}  // namespace seawall
