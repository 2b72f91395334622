#pragma once

#include "attacks/traffic_sampler.h"

namespace seawall {

/// Where a node saw an inbound packet.
enum class TrafficStage : uint32_t {
  kReceived,   ///< At a filter, whatever its verdict.
  kForwarded,  ///< Leaving a filter, in a flow that has outlasted its handshake. A scan of unused addresses has none.
  kMirrored,   ///< At a tracker, from a mirror that is spread over the trackers.
  kTapped,     ///< At a tracker, from a tap or in GRE. Another tracker may get a copy of the same packet.
  kNone,
};
inline constexpr size_t kTrafficStageCount = static_cast<size_t>(TrafficStage::kNone);

/// One worker's sample of packets, at a cost per second that does not grow with the traffic.
class AddressSampler {
 public:
  struct Sample {
    Address source;
    Address destination;
    uint32_t packet_count = 0;  ///< The packets that the sample stands for.
    TrafficStage stage = TrafficStage::kNone;
    uint64_t period = 0;  ///< Bounds the sampling error: the most packets that a sample like this one may stand for.
  };
  /// Holds over a second of samples.
  using Ring = attacks::OverwriteRing<Sample, 16'384>;

  /// Samples a batch of `count` packets. `describe_packet(index)` returns the datagram and the TrafficStage of one.
  /// It neither locks nor allocates.
  template <typename Function>
  void sample_batch(size_t count, Instant now, const Function& describe_packet) {
    if (now - interval_start_ >= attacks::SampleSpacing::kInterval) [[unlikely]] {
      spacing_.start_interval(now - std::exchange(interval_start_, now));
      next_index_ = spacing_.get_gap() - 1;
    }
    for (; next_index_ < count; next_index_ += spacing_.get_gap()) {
      const auto [datagram, stage] = describe_packet(next_index_);
      store_sample(datagram, stage);
    }
    next_index_ -= count;
  }

  /// Any thread may read it.
  const Ring& get_ring() const { return ring_; }

 private:
  void store_sample(ByteView datagram, TrafficStage stage);

  attacks::SampleSpacing spacing_{500};
  size_t next_index_ = 0;  ///< In the next batch.
  Instant interval_start_;
  Ring ring_;
};

}  // namespace seawall
