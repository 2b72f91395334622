#pragma once

#include <vector>

#include "lab/traffic/model/pacing.h"
#include "lab/traffic/network/uplink.h"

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

/// Copies packets to the trackers that the routes name, with the scenario's impairments.
class Mirror {
 public:
  Mirror(ShardContext& context, Uplink& uplink) : context_(context), uplink_(uplink) {}

  /// Selects the impairments of this batch, and sends the delayed copies that are due.
  void begin_batch();

  /// Returns true if the copy is sent in this batch: it is neither lost nor delayed.
  bool copy_packet(const Frame& frame);
  /// Copies an inbound packet if the mirror is at `position`. Returns false if it is, and the copy is lost or delayed.
  bool copy_inbound_packet(MirrorPosition position, const Frame& frame) {
    return position != context_.settings.mirror.position || copy_packet(frame);
  }

 private:
  struct ActiveImpairment {
    const MirrorImpairment* settings = nullptr;
    uint64_t* copy_count = nullptr;
  };
  struct DelayedCopy {
    NodeId tracker = 0;
    Frame frame;
  };

  bool send_impaired(NodeId tracker, const Frame& frame);
  void send_copy(NodeId tracker, const Frame& frame);

  ShardContext& context_;
  Uplink& uplink_;
  std::vector<uint64_t>& copy_counts_ = context_.statistics.impaired_copy_counts;
  std::vector<ActiveImpairment> active_impairments_;
  TimerQueue<DelayedCopy> delayed_copies_;
};

}  // namespace seawall::lab
