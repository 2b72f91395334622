#include "node/replica/parallel_runner.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>
#include <vector>

#include "io/thread/thread_priority.h"

namespace seawall {

void run_in_parallel(size_t count, const std::function<void(size_t)>& task) {
  constexpr size_t kThreadCountMax = 8;
  if (count == 1) return task(0);
  std::atomic<size_t> next_index = 0;
  std::vector<std::future<void>> threads(std::min({list_allowed_cores().size(), count, kThreadCountMax}));
  for (auto& thread : threads) {
    thread = std::async(std::launch::async | std::launch::deferred, [&, caller = std::this_thread::get_id()] {
      // If no thread can be created, the caller runs this.
      if (std::this_thread::get_id() != caller) configure_thread("table-start", ThreadPriority::kNormal);
      for (size_t index = next_index++; index < count; index = next_index++) task(index);
    });
  }
  for (auto& thread : threads) thread.get();
}

}  // namespace seawall
