#pragma once

#include <sys/socket.h>

#include <array>
#include <vector>

#include "base/huge_array.h"
#include "io/datagram/datagram_port.h"
#include "io/socket_address.h"
#include "packet/mirror_format.h"

namespace seawall {

/// The Datagram::source of the routed frames that come from a MAC address.
struct FrameSource {
  MacAddress mac_address{};
  Endpoint source;

  bool operator==(const FrameSource&) const = default;
};

/// The datagrams that one DatagramPort::receive collects from its queues, and the memory for those read from sockets.
class ReceiveBatch {
 public:
  using ArrivalTime = std::chrono::system_clock::time_point;
  static constexpr size_t kFrameCountMax = 256;

  /// `reader_index` tells apart the ports that share queues.
  explicit ReceiveBatch(size_t reader_index);

  size_t get_reader_index() const { return reader_index_; }
  std::span<const Datagram> get_datagrams() const { return {datagrams_.data(), datagram_count_}; }
  void clear();

  /// Appends as many of the messages queued on `socket` as the batch has room for. Returns false if more may be queued.
  bool read_socket(int socket, MirrorFormat format);
  /// Each returns zero unless the datagram came from a socket with timestamps.
  ArrivalTime get_arrival_time(const Datagram& datagram) const;
  ArrivalTime get_last_arrival_time() const { return slots_[message_count_ - 1].arrival_time; }
  /// Returns when the first message queued on `socket` arrived, or nothing if there is none. It stays queued.
  static std::optional<ArrivalTime> peek_arrival_time(int socket);

  size_t get_message_byte_count() const { return message_byte_count_; }
  bool has_message_room() const { return message_count_ < message_limit_; }
  size_t get_frame_room() const { return kFrameCountMax - frame_count_; }
  /// Appends a datagram that stays in its queue's memory.
  void append_frame(std::span<uint8_t> payload, const Endpoint& source) {
    datagrams_[datagram_count_++] = {payload, &(frame_sources_[frame_count_++] = source)};
  }
  /// The last of `sources` applies to every other MAC address. They must exist until the next call.
  void set_routed_sources(std::span<const FrameSource> sources) { routed_sources_ = sources; }
  /// Appends an Ethernet frame as a VXLAN datagram, whose header overwrites the bytes before it.
  void append_routed_frame(std::span<uint8_t> frame) {
    const FrameSource* source = routed_sources_.data();
    const uint8_t* mac_address = &frame[sizeof(MacAddress)];
    while (source != &routed_sources_.back() && std::memcmp(&source->mac_address, mac_address, sizeof(MacAddress)) != 0)
      ++source;
    ++frame_count_;
    datagrams_[datagram_count_++] = {prepend_vxlan_header(frame), &source->source};
  }

 private:
  static constexpr size_t kMessageCountMax = 64;
  static constexpr size_t kHeadroom = 64;
  static_assert(kHeadroom >= kMirrorHeadroom);
  /// Holds the largest kernel packet. An odd number of cache lines spreads the buffers over the cache sets.
  static constexpr size_t kBufferStride = 65536 + 37 * 64;
  /// A batch within both targets fills its outgoing messages, and is still in the L2 cache when it is forwarded.
  static constexpr size_t kByteCountTarget = size_t{512} << 10U;
  static constexpr size_t kDatagramCountTarget = 2048;

  struct Slot {
    iovec vector{};
    SocketAddress address;
    Endpoint source;
    ArrivalTime arrival_time;
    size_t segment_size = 0;  ///< Zero unless UDP_GRO joined several datagrams.
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> control{};

    msghdr make_header() { return {&address, sizeof(address), &vector, 1, control.data(), control.size()}; }
    void parse_control(msghdr& header);
  };

  /// Appends the datagrams of one message. Only the last one may be shorter.
  void split_message(const Slot& slot, std::span<uint8_t> message);

  size_t reader_index_;
  HugeArray<uint8_t> buffers_{kMessageCountMax * kBufferStride};
  std::array<Slot, kMessageCountMax> slots_;
  std::array<mmsghdr, kMessageCountMax> headers_{};
  size_t message_limit_ = kMessageCountMax;
  size_t message_count_ = 0;
  size_t message_byte_count_ = 0;
  std::array<Endpoint, kFrameCountMax> frame_sources_;
  std::span<const FrameSource> routed_sources_;
  size_t frame_count_ = 0;
  /// Always has room for one datagram per message and frame. 128 is the kernel's UDP_MAX_SEGMENTS.
  std::vector<Datagram> datagrams_{kMessageCountMax * 129 + kFrameCountMax};
  size_t datagram_count_ = 0;
};

}  // namespace seawall
