#include "node/replica/worker_core_sharing.h"

#include <gtest/gtest.h>

#include <thread>

namespace seawall {
namespace {

using namespace std::chrono_literals;

TEST(WorkerCoreSharing, ThreadUsesTheWorkersCoreOnlyForASecondAfterItWaitedForItsOwn) {
  const std::vector<unsigned> cores = list_allowed_cores();
  ASSERT_GE(cores.size(), 2);
  const std::vector other_cores(cores.begin() + 1, cores.end());
  std::thread([&] {
    set_cores_allowed(std::span(cores).first(1), false);
    WorkerCoreSharing sharing({cores[0]});
    sharing.update_affinity(1ms, Instant{1s});
    EXPECT_EQ(list_allowed_cores(), other_cores);
    sharing.update_affinity(5ms, Instant{2s});
    sharing.update_affinity(0ms, Instant{2900ms});
    EXPECT_EQ(list_allowed_cores(), cores);
    sharing.update_affinity(0ms, Instant{3s});
    EXPECT_EQ(list_allowed_cores(), other_cores);
  }).join();
}

}  // namespace
}  // namespace seawall
