#pragma once

#include "attacks/traffic_sampler.h"

namespace seawall {

/// Where a node saw an inbound packet.
enum class TrafficStage : uint8_t {
  kReceived,    ///< At a filter, whatever its verdict.
  kForwarded,   ///< Leaving a filter, in a flow that has outlasted its handshake. A scan of unused addresses has none.
  kMirrored,    ///< At a tracker, from a mirror that is spread over the trackers.
  kTapped,      ///< At a tracker, from a tap or in GRE. Another tracker may get a copy of the same packet.
  kUndiverted,  ///< In a mirror, for an address that is diverted on demand and is not now. Only PrefixTraffic sets it.
  kNone,
};
inline constexpr size_t kTrafficStageCount = static_cast<size_t>(TrafficStage::kNone);

/// One worker's sample of packets, at a cost per second that does not grow with the traffic.
class AddressSampler {
 public:
  /// Stands for the protocol of a packet with a malformed transport header. IANA reserves the number.
  static constexpr uint8_t kMalformedProtocol = 255;
  static constexpr uint8_t kIcmpErrorFlag = 1;

  struct Sample {
    Address source;
    Address destination;
    Instant time;
    uint64_t period = 0;  ///< Bounds the sampling error: the most packets that a sample like this one may stand for.
    uint32_t packet_count = 0;  ///< The packets that the sample stands for.
    uint32_t ip_length = 0;     ///< Of each of them.
    uint16_t source_port = 0;
    uint16_t destination_port = 0;
    uint8_t protocol = 0;
    uint8_t flags = 0;  ///< Those of TCP. For ICMP, kIcmpErrorFlag or 0.
    Fragment fragment = Fragment::kNone;
    TrafficStage stage = TrafficStage::kNone;
    /// With kTapped, the sender of the copy, which is unspecified for a tap.
    Address mirror_source;

    bool has_ports() const {
      return (protocol == kProtocolTcp || protocol == kProtocolUdp) && fragment != Fragment::kLater;
    }
    /// Other packets come from the operator's own networks, whose traffic no router diverts.
    bool is_from_internet(const rules::RuleSet& rules) const;
  };
  /// Holds over a second of samples.
  using Ring = attacks::OverwriteRing<Sample, 16'384>;

  /// Samples a batch of `count` packets. `describe_packet(index)` returns the datagram and the TrafficStage of one.
  /// It neither locks nor allocates.
  template <typename Function>
  void sample_batch(size_t count, Instant now, const Function& describe_packet) {
    sample_batch(count, now, describe_packet, [](size_t /*index*/) { return Address(); });
  }
  /// `get_mirror_source(index)` returns Sample::mirror_source.
  template <typename Function, typename SourceFunction>
  void sample_batch(size_t count, Instant now, const Function& describe_packet,
                    const SourceFunction& get_mirror_source) {
    if (now - interval_start_ >= attacks::SampleSpacing::kInterval) [[unlikely]] {
      spacing_.start_interval(now - std::exchange(interval_start_, now));
      next_index_ = spacing_.get_gap() - 1;
    }
    for (; next_index_ < count; next_index_ += spacing_.get_gap()) {
      const auto [datagram, stage] = describe_packet(next_index_);
      store_sample(datagram, stage, get_mirror_source(next_index_), now);
    }
    next_index_ -= count;
  }

  /// Any thread may read it.
  const Ring& get_ring() const { return ring_; }

 private:
  void store_sample(ByteView datagram, TrafficStage stage, const Address& mirror_source, Instant now);

  attacks::SampleSpacing spacing_{500};
  size_t next_index_ = 0;  ///< In the next batch.
  Instant interval_start_;
  Ring ring_;
};

}  // namespace seawall
