#pragma once

#include <sys/socket.h>

#include <array>
#include <cstdint>

#include "base/huge_array.h"
#include "io/datagram/datagram_port.h"
#include "io/socket_address.h"

namespace seawall {

/// Sends a batch of datagrams in as few kernel packets as possible, because the kernel's cost is per packet.
///
/// UDP_SEGMENT carries up to 128 datagrams of one size in a message, so payloads are grouped by size. Small ones are
/// copied together, which is cheaper than one iovec each; large ones are sent from where they are.
/// See journal/datagram-batching.md.
class UdpSender {
 public:
  UdpSender(bool use_segmentation, bool preserve_order, DatagramCounters& counters);

  /// See DatagramPort::send_flows.
  void send(int descriptor, std::span<const ByteView> payloads, std::span<const uint32_t> flow_hashes,
            const Endpoint& destination);

 private:
  static constexpr size_t kMessageCountMax = 64;
  static constexpr size_t kSegmentCountMax = 128;
  static constexpr size_t kOldKernelSegmentCountMax = 64;  ///< UDP_MAX_SEGMENTS of older kernels.
  /// A refused segment size is tried again after this many flushes, because a path MTU can rise.
  static constexpr size_t kFlushesPerSizeRetry = 1024;
  static constexpr size_t kMessageSizeMax = 65'000;
  static constexpr size_t kCopySizeMax = 512;
  static constexpr size_t kFlowSlotsPerPayload = 4;
  static constexpr size_t kPayloadCountMax = kMessageCountMax * kSegmentCountMax;

  struct Message {
    size_t segment_size;
    size_t segment_count;
    size_t segment_capacity;
    bool is_copied;       ///< Its payloads are in `copies`.
    size_t vector_count;  ///< If not.
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(uint16_t))> control;
    std::array<iovec, kSegmentCountMax> vectors;
    std::array<uint8_t, kSegmentCountMax * kCopySizeMax> copies;
  };

  /// A flow slot holds the flow hash's upper bits above the index of the last message with a payload of that flow. It
  /// is 0 if unused.
  static constexpr uint32_t kMessageIndexMask = kMessageCountMax - 1;

  /// Puts payloads into messages until kMessageCountMax are in use. Returns how many.
  size_t queue_payloads(std::span<const ByteView> payloads);
  size_t queue_flows(std::span<const ByteView> payloads, const uint32_t* flow_hashes);
  /// Returns the index of a message, not below `index_min`, with room for a payload of `size` bytes.
  size_t select_message(size_t size, size_t index_min);
  static void append_payload(Message& message, ByteView payload);
  mmsghdr make_header(Message& message);
  void flush_messages();
  /// Lowers the limit that made the kernel refuse `message`, and sends its datagrams singly.
  void send_unsegmented(const Message& message);

  int descriptor_ = -1;
  bool preserve_order_;
  size_t segment_count_max_;
  size_t segment_size_max_ = kMessageSizeMax;  ///< Falls when the kernel refuses a size, as it does above the path MTU.
  DatagramCounters& counters_;
  SocketAddress destination_;
  HugeArray<Message> messages_{kMessageCountMax};
  size_t message_count_ = 0;
  std::array<uint8_t, 2048> message_index_by_size_{};  ///< A hint, checked on use.
  /// Each flush uses only as many as it needs, so that they stay in the L1 cache.
  HugeArray<uint32_t> flow_slots_{kFlowSlotsPerPayload * kPayloadCountMax};
  size_t flush_count_ = 0;
};

}  // namespace seawall
