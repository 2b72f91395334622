#include "node/exit_timer.h"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <thread>

#include "io/thread/thread_priority.h"

namespace seawall {
namespace {

/// Above the 10 s in which a voter may save its image, and below the 15 s after which `seawall up` kills a node.
constexpr std::chrono::seconds kExitTimeout{12};
/// The timeout is counted in these intervals, so that a pause of the whole process uses up only one of them.
constexpr std::chrono::milliseconds kSleepInterval{500};
/// The log is asynchronous, and a flush could block.
constexpr std::chrono::milliseconds kLogDelay{100};

}  // namespace

ExitTimer::ExitTimer() {
  // The thread is detached, because the timeout also covers the shutdown of the log. Logging fails after that.
  const std::shared_ptr<spdlog::logger> logger = spdlog::default_logger()->clone("");
  logger->set_error_handler([](const std::string& /*message*/) {});
  std::thread([logger, start_future = start_promise_.get_future()] {
    configure_thread("exit-timer", ThreadPriority::kNormal);
    start_future.wait();
    for (int64_t count = 0; count < kExitTimeout / kSleepInterval; ++count) std::this_thread::sleep_for(kSleepInterval);
    logger->error("a thread has not ended within {} s, so the process exits without a clean stop; check the disk",
                  kExitTimeout.count());
    std::this_thread::sleep_for(kLogDelay);
    std::_Exit(EXIT_FAILURE);
  }).detach();
}

}  // namespace seawall
