#pragma once

// Which packets a thinned mirror copies. docs/mirrors.md explains the rule. This header is also compiled to BPF, so it
// uses no C++ library.
#include <stdint.h>

namespace seawall::thinning {

/// Each direction of a flow starts with this many copies.
inline constexpr uint8_t kHeadPacketCount = 15;
/// A packet is omitted only if its flow and its direction had a copy less than these intervals ago.
inline constexpr uint32_t kFlowIntervalMs = 500;
inline constexpr uint32_t kDirectionIntervalMs = 1000;
/// A flow starts again with a packet whose direction has had no copy for this long, such as a server's first answer to
/// a client that has been retrying.
inline constexpr uint32_t kRestartIntervalMs = 2000;
/// After a segment and its exact acknowledgement have been copied, no such pair is sought for this long.
inline constexpr uint16_t kTcpPairIntervalMs = 3000;
/// One in this many of the other packets is copied at random, with this weight.
inline constexpr uint8_t kSamplePeriod = 32;

/// Omitted packets are counted up to this number, so that those of a fast flow write nothing.
inline constexpr uint8_t kOmittedCountMax = 7;

/// The source MAC address of a copy.
struct Marker {
  uint8_t prefix[4] = {0x02, 0x5e, 0xa3, 0xa1};
  /// The packets of this direction since its previous copy.
  uint8_t omitted_count = 0;
  /// The number of packets that the copy stands for in a count of traffic, or 0 if there is no copy.
  uint8_t weight = 1;
};
inline constexpr unsigned kMarkerOffset = 6;

/// What the rule needs of an unfragmented TCP or UDP packet.
struct PacketFacts {
  uint32_t time_ms = 0;
  uint32_t random = 0;
  /// 0 or 1. It only has to tell the two directions of a flow apart.
  uint32_t direction = 0;
  // The others are for TCP only.
  bool is_syn = false;
  bool is_fin_or_reset = false;
  bool has_data = false;
  uint32_t segment_end = 0;
  uint32_t acknowledgement = 0;
};

struct DirectionState {
  uint32_t copy_time_ms = 0;
  /// While `awaits_acknowledgement`, the end of a copied segment of this direction.
  uint32_t awaited_end = 0;
  uint16_t pair_time_ms = 0;
  uint8_t head_count : 4 = 0;
  uint8_t omitted_count : 4 = 0;
  bool awaits_acknowledgement = false;
};

/// The default value is a flow without a packet.
struct FlowState {
  DirectionState directions[2];
};

inline uint32_t get_time_since_copy(const FlowState& flow, uint32_t time_ms) {
  const uint32_t first = time_ms - flow.directions[0].copy_time_ms;
  const uint32_t second = time_ms - flow.directions[1].copy_time_ms;
  return first < second ? first : second;
}

/// Returns true if `packet` is the first to acknowledge the segment that `peer` awaits. A tracker needs such a pair to
/// confirm a connection whose handshake it has not seen.
inline bool complete_tcp_pair(DirectionState& peer, const PacketFacts& packet) {
  if (!peer.awaits_acknowledgement || static_cast<int32_t>(packet.acknowledgement - peer.awaited_end) < 0) return false;
  peer.awaits_acknowledgement = false;
  if (packet.acknowledgement != peer.awaited_end) return false;
  peer.pair_time_ms = static_cast<uint16_t>(packet.time_ms);
  return true;
}

/// Decides whether to copy `packet`. The expected weight of every packet is 1.
inline Marker select_copy(FlowState& flow, const PacketFacts& packet) {
  DirectionState& own = flow.directions[packet.direction & 1U];
  DirectionState& peer = flow.directions[~packet.direction & 1U];
  const uint32_t time_since_copy = get_time_since_copy(flow, packet.time_ms);
  if (packet.is_syn || packet.time_ms - own.copy_time_ms >= kRestartIntervalMs) own.head_count = peer.head_count = 0;

  const bool is_required = complete_tcp_pair(peer, packet) || packet.is_fin_or_reset ||
                           own.head_count < kHeadPacketCount || time_since_copy >= kFlowIntervalMs ||
                           packet.time_ms - own.copy_time_ms >= kDirectionIntervalMs;
  if (!is_required && packet.random % kSamplePeriod != 0) {
    if (own.omitted_count < kOmittedCountMax) ++own.omitted_count;
    return {.weight = 0};
  }

  const Marker marker{.omitted_count = own.omitted_count, .weight = is_required ? uint8_t{1} : kSamplePeriod};
  own.omitted_count = 0;
  own.copy_time_ms = packet.time_ms;
  if (own.head_count < kHeadPacketCount) {
    ++own.head_count;
    own.awaits_acknowledgement = false;  // The number may be that of an earlier connection.
  } else if (packet.has_data && !own.awaits_acknowledgement &&
             static_cast<uint16_t>(packet.time_ms - own.pair_time_ms) >= kTcpPairIntervalMs) {
    own.awaited_end = packet.segment_end;
    own.awaits_acknowledgement = true;
  }
  return marker;
}

}  // namespace seawall::thinning
