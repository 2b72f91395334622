#include "io/http/memory_budget.h"

#include "io/http/http_message.h"

namespace seawall {

void MemoryBudget::Releaser::operator()(MemoryBudget* budget) const {
  const std::scoped_lock lock(budget->mutex_);
  budget->free_bytes_ += byte_count;
  budget->has_changed_.notify_all();
}

MemoryBudget::Reservation MemoryBudget::reserve_bytes(size_t byte_count) {
  if (byte_count <= kExemptBytesMax) return {nullptr, Releaser{}};
  byte_count = std::min(byte_count, capacity_);
  std::unique_lock lock(mutex_);
  const bool is_free = has_changed_.wait_for(lock, timeout_, [&] { return is_stopped_ || free_bytes_ >= byte_count; });
  if (is_stopped_) throw HttpError(kHttpUnavailable, "the node is stopping; ask another node");
  if (!is_free) {
    throw HttpError(kHttpUnavailable, fmt::format("other large requests have used this node's {} MiB for {} ms; repeat "
                                                  "this one later, or ask another node",
                                                  capacity_ >> 20, timeout_.count()));
  }
  free_bytes_ -= byte_count;
  return {this, Releaser{byte_count}};
}

void MemoryBudget::stop() {
  const std::scoped_lock lock(mutex_);
  is_stopped_ = true;
  has_changed_.notify_all();
}

}  // namespace seawall
