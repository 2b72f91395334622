#pragma once

#include <vector>

#include "lab/traffic/model/pacing.h"
#include "lab/traffic/network/uplink.h"
#include "packet/mirror_thinning.h"

namespace seawall::lab {

/// Where the mirror sent the packets of one handshake.
struct HandshakeCopies {
  bool is_complete = true;                               ///< No impairment lost or delayed one.
  std::array<std::pair<NodeId, Timestamp>, 3> copies{};  ///< The tracker and the time of each packet.
  uint8_t copy_count = 0;

  /// Returns whether a copy was impaired, or went to a tracker that was dead or paused.
  bool has_lost_copy(const History& history) const {
    return !is_complete || std::ranges::any_of(std::span(copies).first(copy_count), [&](const auto& copy) {
      const Instant time = history.to_instant(copy.second);
      return copy.first != kNoRoute && history.is_sent_to_stopped_node(copy.first, {time, time});
    });
  }
};

/// What a thinned mirror remembers of one flow. Zero is a flow without a packet.
struct ThinningState {
  thinning::FlowState flow;
  bool is_latest_copy_sent;
};

/// Copies packets to the trackers that the routes name, with the scenario's impairments.
class Mirror {
 public:
  Mirror(ShardContext& context, Uplink& uplink) : context_(context), uplink_(uplink) {}

  /// Selects the impairments of this batch, and sends the delayed copies that are due.
  void begin_batch();

  /// Returns true if the copy is sent in this batch: it is neither lost nor delayed. A thinned mirror can omit a packet
  /// of a flow that has a `state`, and the result is then that of the flow's latest copy.
  bool copy_packet(const Frame& frame, ThinningState* state = nullptr);
  /// Copies an inbound packet if the mirror is at `position`. Returns false if it is, and the copy is lost or delayed.
  bool copy_inbound_packet(MirrorPosition position, const Frame& frame, ThinningState* state = nullptr) {
    return position != context_.settings.mirror.position || copy_packet(frame, state);
  }

 private:
  struct ActiveImpairment {
    const MirrorImpairment* settings = nullptr;
    uint64_t* copy_count = nullptr;
  };
  struct DelayedCopy {
    NodeId tracker = 0;
    Frame frame;
    thinning::Marker marker;
  };

  thinning::PacketFacts describe_packet(const Frame& frame);
  bool route_copy(const Frame& frame, thinning::Marker marker);
  bool send_impaired(NodeId tracker, const Frame& frame, thinning::Marker marker);
  void send_copy(NodeId tracker, const Frame& frame, thinning::Marker marker);

  ShardContext& context_;
  Uplink& uplink_;
  std::vector<uint64_t>& copy_counts_ = context_.statistics.impaired_copy_counts;
  std::vector<ActiveImpairment> active_impairments_;
  TimerQueue<DelayedCopy> delayed_copies_;
};

}  // namespace seawall::lab
