#pragma once

#include <chrono>

#include "base/bytes.h"
#include "lab/traffic/model/settings.h"

// The messages between the lab and an agent, which must be of one build. They describe test traffic and nothing else.

namespace seawall::lab {

/// Each side writes what it has queued this often, so that a network packet carries many datagrams.
inline constexpr Duration kRelayInterval = std::chrono::milliseconds(5);
inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(20);
/// A connection that is silent for this long is reset, with all that it still holds. So no packet arrives much later.
inline constexpr Duration kRelayTimeout = std::chrono::milliseconds(300);

enum class RelayMessage : uint8_t {
  kSettings,   ///< From the lab, first: write_agent_settings().
  kHeartbeat,  ///< From the lab: its time. The agent returns it, followed by the number of packets that it has dropped.
  kDatagrams,  ///< From the lab: a node id and packed datagrams for it. From the agent: what reached the next hop.
  kFlood,      ///< From the lab: a FloodRange.
  kSession,    ///< From the agent: a SessionChange.
};

/// Packets of a flood that FloodWriter can write: flow `first_number`, and every `thread_count`-th after it.
struct FloodRange {
  uint64_t first_number = 0;
  uint32_t count = 0;
  uint16_t phase_index = 0;
  uint16_t filter = 0;
};

/// A node's BFD session with the agent has come up or gone down.
struct SessionChange {
  NodeId node = 0;
  uint8_t is_ready_session = 0;
  uint8_t is_up = 0;
};

/// Encodes the part of `settings` that determines the floods' packets and the size of a kernel packet.
void write_agent_settings(const TrafficSettings& settings, ByteWriter& writer);
/// Throws an Error if they come from another build.
TrafficSettings read_agent_settings(ByteReader& reader);

/// Packs the datagrams of one direction of a connection without loss. It leaves out the bytes that a datagram shares
/// with the start of the previous one, and its trailing zeros, which leaves about a third of a small one.
class DatagramPacker {
 public:
  void pack_datagram(ByteView datagram, ByteWriter& writer);
  /// The result is valid until the next call.
  ByteView unpack_datagram(ByteReader& reader);

 private:
  Bytes previous_;
};

}  // namespace seawall::lab
