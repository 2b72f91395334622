#pragma once

#include <atomic>
#include <chrono>
#include <vector>

#include "base/time.h"
#include "lab/traffic/model/settings.h"

namespace seawall::lab {

/// Limits the new flows that each simulated server answers, with a burst of one second. Thread-safe.
class ServerCapacity {
 public:
  explicit ServerCapacity(const PopulationSettings& settings)
      : interval_(settings.server_flows_per_second > 0 ? static_cast<int64_t>(1e9 / settings.server_flows_per_second)
                                                       : 0),
        busy_until_(settings.server_count) {}

  bool try_accept_flow(uint32_t server, Instant now) {
    if (interval_ == Duration::zero()) return true;
    // Relaxed: the value orders no other memory.
    Instant busy_until = busy_until_[server].load(std::memory_order_relaxed);
    do {
      if (busy_until > now + std::chrono::seconds(1)) return false;
    } while (!busy_until_[server].compare_exchange_weak(busy_until, std::max(busy_until, now) + interval_,
                                                        std::memory_order_relaxed));
    return true;
  }

 private:
  Duration interval_;
  std::vector<std::atomic<Instant>> busy_until_;
};

}  // namespace seawall::lab
