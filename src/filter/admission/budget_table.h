#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/huge_array.h"
#include "base/keyed_hash.h"
#include "base/prefetch.h"
#include "filter/admission/limiter.h"
#include "filter/admission/load_meter.h"
#include "filter/admission/traffic_class.h"

namespace seawall::filter {

/// This filter's share of one budget of a service or an address, and the load that is offered to it.
struct alignas(64) Budget {
  std::atomic<uint64_t> key;
  RankedBucket bucket;
  LoadMeter load;
  ThresholdLatch rate_latch;
  ThresholdLatch load_level_latch;
};
static_assert(sizeof(Budget) == 64);

/// This filter's share of the budgets of rules::SiteLimits.
struct SiteBudgets {
  struct Traffic {
    alignas(64) RankedBucket packets{};
    alignas(64) RankedBucket bytes{};
  };

  alignas(64) RankedBucket flows{};
  Traffic unconfirmed;
  Traffic running;  ///< The part of `unconfirmed` for provisional flows after their handshake's packets.
  alignas(64) RankedBucket challenges{};
  alignas(64) RankedBucket active_packets{};
};

/// This filter's share of the totals of one server's services, by TrafficClassTraits::server_total_index.
struct ServerTotals {
  /// For the raised budget of provisional flows, which must not start with the debt of the lower rate.
  static constexpr uint8_t kRaisedIndex = 4;

  /// The buckets may span two cache lines.
  void prefetch_buckets() const {
    prefetch_memory(&buckets.front());
    prefetch_memory(&buckets.back());
  }

  std::array<TokenBucket, kRaisedIndex + 1> buckets;
};

/// The budgets that are in use, in fixed memory that all workers share.
///
/// A rule set can have billions of budgets, but one that has refilled needs no state, and the site's budget bounds how
/// many have not. Accesses are relaxed: if two workers claim slots for one key, all later look-ups find the first.
class BudgetTable {
 public:
  BudgetTable(size_t slot_count, const KeyedHash& hash)
      : slots_(slot_count + 2 * kProbeCount), port_loads_(slot_count), multiplier_(hash(1) | 1) {}

  /// `service` is read only for a class whose budgets are per service. The raised budget of provisional flows has a
  /// bucket of its own, so that it does not start with the debt of the lower rate.
  static uint64_t make_key(uint32_t server_index, const rules::CompiledService* service, TrafficClass traffic_class,
                           bool is_raised = false) {
    const uint64_t service_code = get_traits(traffic_class).is_per_service ? service->get_code() : 0;
    const uint64_t kind = is_raised ? 15 : static_cast<uint64_t>(traffic_class) + 1;
    return (service_code << 4 | kind) * rules::kServerIndexLimit + server_index;
  }

  /// A new flow needs its service's budgets for challenges and packets next, so their slots follow its own.
  Budget* locate_budget(uint32_t server_index, const rules::CompiledService* service,
                        TrafficClass traffic_class) const {
    const size_t offset = traffic_class == TrafficClass::kChallenge     ? 1
                          : traffic_class == TrafficClass::kProvisional ? 2
                                                                        : 0;
    return locate_budget(make_key(server_index, service, offset != 0 ? TrafficClass::kNewFlow : traffic_class)) +
           offset;
  }

  /// Returns the first slot that may hold `key`. It reads no memory of the table.
  Budget* locate_budget(uint64_t key) const { return &slots_[compute_index(key)]; }

  static void prefetch(const Budget* first_slot) {
    prefetch_memory(first_slot);
    prefetch_memory(first_slot + 1);
    prefetch_memory(first_slot + 2);
  }

  /// Call it a cache miss after prefetch. It loads the next slots if a budget has been displaced from those three.
  static void prefetch_displaced(const Budget* first_slot, uint64_t key) {
    const uint64_t last_key = first_slot[2].key.load(std::memory_order_relaxed);
    const bool is_last_of_server = (last_key - key) % rules::kServerIndexLimit == 0;
    if (first_slot->key.load(std::memory_order_relaxed) == key && (last_key == 0 || is_last_of_server)) return;
    for (size_t offset = 3; offset < kPrefetchedSlotCountMax; ++offset) prefetch_memory(first_slot + offset);
  }

  /// `key` is not 0, and `first_slot` is always the same for it: a result of locate_budget, or up to 8 slots later.
  static Budget& find_or_insert(Budget* first_slot, uint64_t key, BucketTime now, uint32_t load_epoch) {
    if (first_slot->key.load(std::memory_order_relaxed) == key) [[likely]] {
      return *first_slot;
    }
    return probe_slots(first_slot, key, now, load_epoch);
  }

  /// Returns null if `key` has no slot.
  static Budget* find_budget(Budget* first_slot, uint64_t key);

  /// Returns the load at one port of a service that has several. A service has few meters, so that a flood at all of
  /// its ports does not disturb those of others. Ports share one only if they are a multiple of 251 apart.
  LoadMeter& find_port_load(uint64_t key, uint16_t port) const {
    return port_loads_[(compute_index(key) + port % 251) % port_loads_.size()];
  }

  /// Servers that collide here share their totals, and each of their services still keeps its equal share.
  ServerTotals& find_server_totals(uint32_t server_index, uint32_t entry_index) const {
    constexpr uint32_t kGoldenRatio = 0x9e37'79b9;
    return server_totals_[(server_index + entry_index * kGoldenRatio) % kServerTotalCount];
  }

  void prefault_memory() const {
    server_totals_.prefault();
    slots_.prefault();
    port_loads_.prefault();
  }

 private:
  static constexpr size_t kProbeCount = 8;
  static constexpr size_t kPrefetchedSlotCountMax = 6;
  static constexpr size_t kServerTotalCount = size_t{1} << 18;

  size_t compute_index(uint64_t key) const {
    constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
    const uint64_t product = key * multiplier_;
    return reduce_to_range((product ^ product >> 32) * kGoldenRatio, port_loads_.size());
  }
  static Budget& probe_slots(Budget* first_slot, uint64_t key, BucketTime now, uint32_t load_epoch);

  HugeArray<Budget> slots_;
  HugeArray<LoadMeter> port_loads_;
  HugeArray<ServerTotals> server_totals_{kServerTotalCount};
  uint64_t multiplier_;
};

}  // namespace seawall::filter
