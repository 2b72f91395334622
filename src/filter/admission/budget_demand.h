#pragma once

#include <array>
#include <atomic>
#include <boost/lockfree/queue.hpp>
#include <cstdint>

#include "filter/limits/token_bucket.h"
#include "packet/packet.h"
#include "session/entry.h"

namespace seawall::filter {

/// Passes the services whose budgets are in debt from the workers to the BudgetExchange. Whatever does not fit is
/// dropped, and such a service keeps its equal share.
class BudgetDemand {
 public:
  static constexpr BucketTime kDebtMin = kBucketSecond / 20;
  static constexpr size_t kServiceCountMax = 256;

  struct Service {
    Address server;
    uint16_t port;
    Transport transport;
  };

  /// It is enabled while the cluster has filters at other sites.
  bool is_enabled() const { return is_enabled_.load(std::memory_order_relaxed); }
  void set_enabled(bool is_enabled) {
    if (is_enabled != this->is_enabled()) is_enabled_.store(is_enabled, std::memory_order_relaxed);
  }

  /// Queues the service of `packet` about once per `budget_key` and `epoch`, so that workers rarely write.
  void add_service(const Packet& packet, uint64_t budget_key, uint32_t epoch) {
    constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
    // Budgets that collide in one epoch do not in the next.
    std::atomic<uint16_t>& queued_epoch = queued_epochs_[budget_key * (kGoldenRatio * (2 * epoch + 1)) >> 52];
    if (queued_epoch.load(std::memory_order_relaxed) == epoch + 1) return;
    queued_epoch.store(epoch + 1, std::memory_order_relaxed);
    queue_.bounded_push({packet.destination, packet.destination_port,
                         packet.protocol == kProtocolTcp ? Transport::kTcp : Transport::kUdp});
  }

  bool take_service(Service& service) { return queue_.pop(service); }

 private:
  std::atomic<bool> is_enabled_ = false;
  alignas(64) std::array<std::atomic<uint16_t>, 4096> queued_epochs_{};
  boost::lockfree::queue<Service> queue_{kServiceCountMax};
};

}  // namespace seawall::filter
