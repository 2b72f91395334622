#pragma once

#include <xdp/xsk.h>

#include <boost/circular_buffer.hpp>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "base/huge_array.h"
#include "io/datagram/receive_queue.h"

namespace seawall {

struct XdpSocketOptions {
  std::string interface_name;
  unsigned queue_index = 0;
  uint32_t receive_ring_size = 0;  ///< A power of two.
  size_t reader_count = 1;         ///< The bound of ReceiveBatch::get_reader_index.
  bool allows_zero_copy = true;
  bool is_routed = false;  ///< The frames hold plain IP packets, and not tunnel packets.
};

/// One AF_XDP socket with its frame memory and rings. The kernel uses zero-copy mode if that is allowed and the driver
/// has it.
///
/// Any thread may receive; a reader's frames stay valid until it reads this socket again. Only one thread may send
/// at a time.
class XdpSocket final : public ReceiveQueue {
 public:
  static constexpr uint32_t kFrameSize = 2048;

  explicit XdpSocket(const XdpSocketOptions& options);

  int get_descriptor() const override { return xsk_socket__fd(socket_.get()); }
  uint64_t read_drop_count() const override;
  /// Returns how often the driver found no free frame. In zero-copy mode it then drops all traffic of its queue.
  uint64_t read_frame_shortage_count() const;
  bool is_zero_copy() const;

  /// Returns `size` bytes to fill before flush_frames(), or nullptr if every transmit frame is in use.
  uint8_t* try_queue_frame(uint32_t size);

  struct FlushResult {
    uint32_t dropped_count = 0;  ///< Frames that the driver refused.
    uint32_t unsent_count = 0;   ///< The last frames queued, if the interface no longer exists.
    bool is_interface_up = true;
  };
  FlushResult flush_frames();
  /// Sends the Ethernet frames that `datagrams` hold in VXLAN, with other MAC addresses. Unlike the two methods above,
  /// it may run on several threads. Returns how many frames the driver took.
  size_t send_inner_frames(std::span<const ByteView> datagrams, const MacAddress& destination,
                           const MacAddress& source);

 private:
  static constexpr uint32_t kTransmitFrameCount = 2048;
  /// A zero-copy driver receives all traffic into this socket's frames, BFD and replication included. These frames are
  /// left for its own ring when a flood has filled the receive ring.
  static constexpr uint32_t kDriverFrameCount = 4096;

  /// The frames below `position` had arrived at `time`. The ring has no timestamps.
  struct ArrivalMark {
    uint32_t position;
    Instant time;
  };

  Backlog dequeue_packets(ReceiveBatch& batch, Instant now) override;
  Backlog measure_backlog(Instant now) override;
  // These two need receive_mutex_.
  Backlog update_arrival_marks(Instant now);
  void refill_frames(std::vector<uint64_t>& offsets);
  void reclaim_sent_frames();

  bool is_routed_;
  uint32_t receive_frame_count_;
  HugeArray<uint8_t> frames_{size_t{receive_frame_count_ + kTransmitFrameCount} * kFrameSize};

  /// Only ever tried, once per batch: no worker waits for another. Guards the next four members.
  std::mutex receive_mutex_;
  xsk_ring_prod fill_ring_{};
  xsk_ring_cons receive_ring_{};
  std::vector<std::vector<uint64_t>> borrowed_offsets_;  ///< By reader.
  boost::circular_buffer<ArrivalMark> arrival_marks_{1024};

  /// Contended only if the interface has fewer queues than the node has workers.
  alignas(64) std::mutex transmit_mutex_;
  xsk_ring_prod transmit_ring_{};
  xsk_ring_cons completion_ring_{};
  std::vector<uint64_t> free_transmit_offsets_;
  uint32_t queued_count_ = 0;

  std::unique_ptr<xsk_umem, int (*)(xsk_umem*)> memory_{nullptr, xsk_umem__delete};
  std::unique_ptr<xsk_socket, void (*)(xsk_socket*)> socket_{nullptr, xsk_socket__delete};
};

}  // namespace seawall
