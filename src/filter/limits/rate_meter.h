#pragma once

#include <array>
#include <atomic>
#include <boost/lockfree/queue.hpp>
#include <cstdint>
#include <vector>

#include "base/huge_array.h"
#include "base/prefetch.h"
#include "filter/limits/token_bucket.h"
#include "rules/model/limits.h"
#include "soft_state/messages.h"

namespace seawall::filter {

/// Selects about one packet in kPeriod, at random gaps so that no pattern of packets can avoid it.
class SampleCountdown {
 public:
  static constexpr uint32_t kPeriod = 64;

  explicit SampleCountdown(uint64_t seed) : random_state_(seed) {}

  /// Calls `visit(position)` for the selected ones of the next `count` packets.
  template <typename Visit>
  void visit_selected(size_t count, Visit visit) {
    for (; next_position_ < count; next_position_ += draw_gap()) visit(next_position_);
    next_position_ -= count;
  }

  bool select_next() {
    bool is_selected = false;
    visit_selected(1, [&](size_t /*position*/) { is_selected = true; });
    return is_selected;
  }

 private:
  size_t draw_gap() {
    random_state_ = random_state_ * 6364136223846793005 + 1442695040888963407;
    return 1 + (random_state_ >> 33) % (2 * kPeriod - 1);
  }

  uint64_t random_state_;
  size_t next_position_ = 0;
};

enum class FlowRate : uint8_t {
  kNormal,
  kHeavy,    ///< The flow is above its guaranteed rate, and this packet is within that rate.
  kExcess,   ///< The flow is above its guaranteed rate, and so is this packet.
  kOverCap,  ///< This packet is above the cap too.
};

struct FlowLimits {
  rules::TrafficRate guaranteed;
  rules::TrafficRate cap;  ///< At least `guaranteed`.
  uint64_t rule_version = 0;
};

/// Finds the flows above their guaranteed rate without a counter, or a write, for every flow.
///
/// Sampled packets nominate suspects, and only suspects are metered exactly. A flow is heavy only by the exact meter,
/// so sampling error can delay a cap but never applies one to a player. All accesses are relaxed: a race between
/// workers restarts one flow's measurement.
///
/// A sender can spread one flow over all filters, with IPv6 flow labels. So filters report sampled packets to each
/// other. A flow that two of them see is shared: each then reports what it passes, and the others charge that too.
class RateMeter {
 public:
  /// Returns false while is_metered is false for nearly every flow, and need not be called.
  bool has_suspects(BucketTime now) const { return now < suspects_until_.load(std::memory_order_relaxed); }

  /// May return true for a flow that is not a suspect. It reads one word of a 512 KiB table.
  bool is_metered(uint64_t flow_hash) const {
    bool found = false;
#pragma GCC unroll 4
    for (const auto& tag : tags_[get_set_index(flow_hash)]) {
      found |= tag.load(std::memory_order_relaxed) == get_tag(flow_hash);
    }
    return found;
  }

  void prefetch_tags(uint64_t flow_hash) const { prefetch_memory(&tags_[get_set_index(flow_hash)]); }

  /// Records a packet, or a datagram of `count` fragments, that SampleCountdown selected.
  void add_sample(uint64_t flow_hash, uint32_t size, const FlowLimits& limits, BucketTime now, uint32_t count = 1);
  /// The same for any packet or datagram for which is_metered is true.
  FlowRate measure(uint64_t flow_hash, uint32_t size, const FlowLimits& limits, BucketTime now, uint32_t count = 1);

  /// Tells the other filters that this one receives the flow. A full queue drops it.
  void report_sample(uint64_t flow_hash, uint64_t rule_version) {
    sampled_flows_.bounded_push({flow_hash, rule_version});
  }
  /// Returns what the other filters must pass to add_remote_usage.
  std::vector<soft_state::FlowUsage> take_usage();
  void add_remote_usage(const soft_state::FlowUsage& usage, BucketTime now);

  void prefault_memory() const {
    cells_.prefault();
    tags_.prefault();
  }

 private:
  static constexpr size_t kSetCount = 65536;
  static constexpr size_t kWayCount = 4;
  static constexpr size_t kQueueCapacity = 256;  ///< Bounds the size of a report.

  struct Bucket {
    TokenBucket tokens;
    std::atomic<uint32_t> rate;  ///< At which the debt of a suspect has accrued.
    std::atomic<uint32_t> unreported_count;

    void set_rate(uint32_t new_rate, bool is_new_rule_set, BucketTime now);
    uint32_t get_unreported_microseconds() const;
  };

  struct Meter {
    Bucket packets;
    Bucket bytes;

    BucketTime get_debt(BucketTime now) const {
      return std::max(packets.tokens.get_debt(now), bytes.tokens.get_debt(now));
    }
    void set_rate(rules::TrafficRate rate, bool is_new_rule_set, BucketTime now);
    void add_packets(uint32_t count, uint32_t size, rules::TrafficRate rate, BucketTime now, bool is_shared = false);
    void reset();
  };

  struct Cell {
    std::atomic<uint64_t> flow_hash;
    std::atomic<BucketTime> suspect_until;
    std::atomic<BucketTime> shared_until;
    std::atomic<uint64_t> rule_version;
    Meter guaranteed;
    Meter cap;

    /// In the order of FlowUsage::microseconds.
    std::array<Bucket*, 4> get_buckets() { return {&guaranteed.packets, &guaranteed.bytes, &cap.packets, &cap.bytes}; }
  };

  static size_t get_set_index(uint64_t flow_hash) { return (flow_hash >> 32) % kSetCount; }
  static uint16_t get_tag(uint64_t flow_hash) { return static_cast<uint16_t>(flow_hash) | 1; }
  /// Returns kWayCount if the flow has no cell.
  size_t find_way(uint64_t flow_hash) const;
  /// Returns kWayCount if all cells of the set hold heavy flows.
  size_t find_or_insert_way(uint64_t flow_hash, BucketTime now);
  void start_metering(uint64_t flow_hash, size_t way, BucketTime now);
  void report_usage(uint64_t flow_hash, Cell& cell);
  void keep_suspects(BucketTime now);

  HugeArray<std::array<Cell, kWayCount>> cells_{kSetCount};
  HugeArray<std::array<std::atomic<uint16_t>, kWayCount>> tags_{kSetCount};  ///< Not 0 for a suspect's cell.
  std::atomic<BucketTime> suspects_until_ = 0;
  boost::lockfree::queue<soft_state::FlowUsage> sampled_flows_{kQueueCapacity};
  boost::lockfree::queue<soft_state::FlowUsage> shared_flows_{kQueueCapacity};
};

}  // namespace seawall::filter
