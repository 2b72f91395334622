#pragma once

#include <optional>
#include <vector>
#include "lab/traffic/network/uplink.h"

namespace seawall::lab {

/// Consecutive packets of one attack phase that go to one filter in one system call.
struct Burst {
  size_t phase_index = 0;
  NodeId filter = 0;
  std::span<uint8_t> datagrams;
  size_t datagram_size = 0;
  std::optional<uint64_t> flow_hash;  ///< Set if all have one 5-tuple.
  /// Set if the filter's agent writes the packets, from this flow on. Only the size of `datagrams` then matters.
  std::optional<uint64_t> first_number;
};

/// Puts each packet of a client without a session at a uniformly random position within the flood that it competes
/// with.
///
/// The lab sends in batches, and a filter's token buckets refill between them. A client at the start of a batch, or
/// between two bursts, would find a token far more often than on a real link. See journal/honest-lab.md.
class Interleaver {
 public:
  Interleaver(ShardContext& context, Uplink& uplink);

  /// Declares that the phase is sent with send_burst(), `burst_length` packets at a time.
  void set_burst_length(size_t phase_index, size_t burst_length) { phases_[phase_index].burst_length = burst_length; }

  /// Selects the active phases, and sends the waiting packets whose burst will not come.
  void begin_batch();
  /// Takes the place of Uplink::send_recorded(). The packet leaves in this batch, or with its filter's next burst.
  void add_client_packet(Frame& frame, const PacketRecord& record);
  /// Returns `count` frames for the caller to set. They are valid until the next call.
  std::span<Frame> add_attack_frames(size_t count);
  /// Sends the burst, with the waiting packets among its own. It leaves `burst.datagrams` unchanged.
  void send_burst(const Burst& burst);
  /// Sends the attack frames and the other client packets of this batch, in random order.
  void finish_batch();

 private:
  struct ClientPacket {
    Frame frame;
    PacketRecord* record = nullptr;
    size_t flood_datagram_size = 0;
    size_t position = 0;
  };
  struct Phase {
    size_t burst_length = 0;
    std::array<std::vector<ClientPacket>, kNodeCountMax> waiting_packets;  ///< By filter.
  };

  /// Draws, by rate, one of the active phases that come closest to the service of `flow`.
  size_t draw_competing_phase(const Flow& flow);
  /// Gives each packet a random position below `position_count`, and sorts them by it.
  void draw_positions(std::vector<ClientPacket>& packets, size_t position_count);
  /// Sends a packet that cannot share a kernel packet with its flood, after all that precede it.
  void send_separately(const ClientPacket& packet);
  void send_agent_burst(const Burst& burst, uint64_t first_number);
  void release_packets(std::vector<ClientPacket>& packets);

  ShardContext& context_;
  Uplink& uplink_;
  std::vector<Phase> phases_;
  std::vector<size_t> active_indexes_;
  std::shared_ptr<const Routes> routes_;
  Instant next_release_time_;
  std::vector<Frame> attack_frames_;  ///< It never shrinks, so that frames are not initialized for each batch.
  size_t attack_frame_count_ = 0;
  std::vector<ClientPacket> client_packets_;
  std::vector<PacketRecord*> records_;
  std::vector<std::pair<uint8_t*, std::array<uint8_t, kFrameHeadSize>>> replaced_heads_;
};

}  // namespace seawall::lab
