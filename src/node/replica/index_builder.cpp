#include "node/replica/index_builder.h"

#include "io/thread/thread_priority.h"

namespace seawall {
namespace {

constexpr size_t kQueueCapacity = size_t{1} << 16;
constexpr size_t kWakeupUpdateCount = kQueueCapacity / 4;
constexpr std::chrono::milliseconds kIdleTimeout{10};

}  // namespace

IndexBuilder::IndexBuilder(AddressIndex& index)
    : index_(index), queue_(kQueueCapacity), thread_([this](const std::stop_token& token) { run_loop(token); }) {
  if (list_allowed_cores().size() == 1) finish();
}

size_t IndexBuilder::queue_updates(std::span<const AddressIndex::Update> updates) {
  if (stop_token_.stop_requested()) return 0;
  const size_t count = queue_.push(updates.data(), updates.size());
  unannounced_count_ += count;
  if (unannounced_count_ >= kWakeupUpdateCount) {
    unannounced_count_ = 0;
    wakeup_.notify();
  }
  return count;
}

void IndexBuilder::run_loop(const std::stop_token& stop_token) {
  configure_thread("index-builder", ThreadPriority::kNormal);
  const std::stop_callback wake_on_stop(stop_token, [this] { wakeup_.notify(); });
  std::array<AddressIndex::Update, 1024> updates{};
  for (bool is_last_pass = false; !is_last_pass; wakeup_.wait(is_last_pass ? Duration::zero() : kIdleTimeout)) {
    is_last_pass = stop_token.stop_requested();
    while (const size_t count = queue_.pop(updates.data(), updates.size())) {
      index_.apply_updates(std::span(updates).first(count));
    }
  }
}

}  // namespace seawall
