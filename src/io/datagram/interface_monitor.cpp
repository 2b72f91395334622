#include "io/datagram/interface_monitor.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "io/thread/thread_priority.h"

namespace seawall {
namespace {

uint64_t sum_drop_counts(const InterfaceBinding* binding) {
  uint64_t count = 0;
  if (binding == nullptr) return count;
  for (const ReceiveQueue* queue : binding->list_queues()) count += queue->read_drop_count();
  return count;
}

}  // namespace

InterfaceMonitor::InterfaceMonitor(std::string key, std::string interface_name, Binder binder,
                                   std::atomic<uint64_t>& generation)
    : key_(std::move(key)),
      interface_name_(std::move(interface_name)),
      binder_(std::move(binder)),
      generation_(generation),
      bound_interface_(find_network_interface(interface_name_)) {
  if (!bound_interface_) throw Error("{} \"{}\" does not exist; see `ip link`", key_, interface_name_);
  binding_ = binder_(*bound_interface_);
  thread_ = std::jthread([this](const std::stop_token& stop) { monitor_interface(stop); });
}

std::shared_ptr<InterfaceBinding> InterfaceMonitor::get_binding() const {
  const std::scoped_lock lock(mutex_);
  return binding_;
}

uint64_t InterfaceMonitor::read_drop_count() const {
  const std::scoped_lock lock(mutex_);
  return earlier_drop_count_ + sum_drop_counts(binding_.get());
}

void InterfaceMonitor::monitor_interface(const std::stop_token& stop) {
  configure_thread("interface", ThreadPriority::kNormal);
  std::string last_error;
  while (sleep_for(stop, last_error.empty() ? Duration(kPollInterval) : kRetryInterval)) {
    try {
      if (const auto interface = find_network_interface(interface_name_); interface != bound_interface_) {
        if (std::exchange(bound_interface_, std::nullopt)) {
          spdlog::warn("{} {} was {}; it is not used until it is bound again", key_, interface_name_,
                       interface ? "changed" : "removed");
          release_binding(stop);
        }
        if (interface && !stop.stop_requested()) {
          publish_binding(binder_(*interface));
          bound_interface_ = interface;
        }
      }
      last_error.clear();
    } catch (const Error& error) {
      if (std::exchange(last_error, error.what()) != error.what()) spdlog::warn("{}: {}; retrying", key_, last_error);
    }
  }
}

void InterfaceMonitor::release_binding(const std::stop_token& stop) {
  constexpr std::chrono::milliseconds kDrainDuration{50};
  if (const auto binding = get_binding()) binding->stop_steering();
  sleep_for(stop, kDrainDuration);
  // Closing its sockets takes tens of milliseconds, so this thread must hold the last reference, and not a worker.
  const auto binding = publish_binding(nullptr);
  while (binding.use_count() > 1 && sleep_for(stop, kDrainDuration)) {
  }
}

std::shared_ptr<InterfaceBinding> InterfaceMonitor::publish_binding(std::shared_ptr<InterfaceBinding> binding) {
  const std::scoped_lock lock(mutex_);
  earlier_drop_count_ += sum_drop_counts(binding_.get());
  ++generation_;
  return std::exchange(binding_, std::move(binding));
}

bool InterfaceMonitor::sleep_for(const std::stop_token& stop, Duration duration) {
  std::unique_lock lock(mutex_);
  stop_condition_.wait_for(lock, stop, duration, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace seawall
