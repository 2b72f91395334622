#include "io/http/memory_budget.h"

#include "io/http/http_message.h"

namespace seawall {

void MemoryBudget::stop() {
  const std::scoped_lock lock(mutex_);
  is_stopped_ = true;
  has_changed_.notify_all();
}

void MemoryReservation::release() {
  if (byte_count_ == 0) return;
  const std::scoped_lock lock(budget_.mutex_);
  budget_.free_bytes_ += std::exchange(byte_count_, 0);
  budget_.has_changed_.notify_all();
}

void MemoryReservation::reserve_bytes(size_t byte_count, const std::function<void()>& report_wait) {
  constexpr std::chrono::milliseconds kReportInterval{200};
  byte_count = std::min(byte_count, budget_.capacity_);
  if (byte_count <= std::max(byte_count_, MemoryBudget::kExemptBytesMax)) return;
  release();
  const auto has_ended = [&] { return budget_.is_stopped_ || budget_.free_bytes_ >= byte_count; };
  std::unique_lock lock(budget_.mutex_);
  while (!budget_.has_changed_.wait_for(lock, report_wait ? kReportInterval : budget_.timeout_, has_ended)) {
    if (!report_wait) {
      throw HttpError(kHttpUnavailable,
                      fmt::format("other large requests have used this node's {} MiB for {} ms, so this one did not "
                                  "run; repeat it later, or ask another node",
                                  budget_.capacity_ >> 20, budget_.timeout_.count()));
    }
    lock.unlock();
    report_wait();
    lock.lock();
  }
  if (budget_.is_stopped_) throw HttpError(kHttpUnavailable, "the node is stopping; ask another node");
  budget_.free_bytes_ -= byte_count;
  byte_count_ = byte_count;
}

}  // namespace seawall
