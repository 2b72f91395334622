#pragma once

#include <sys/socket.h>

#include <optional>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "base/file_descriptor.h"

namespace seawall::lab {

/// The path from one lab thread to one node.
class DatagramSender {
 public:
  virtual ~DatagramSender() = default;

  /// Sends `datagrams`, with up to `segment_count` of them in one kernel packet. Returns how many the kernel refused.
  /// If they all belong to one flow, its `flow_hash` selects the source port.
  virtual size_t send_datagrams(ByteView datagrams, size_t datagram_size, size_t segment_count,
                                std::optional<uint64_t> flow_hash) = 0;

 protected:
  /// Sets the socket's send buffer and timeout.
  static bool try_configure_sending(int descriptor);
  /// Returns how many of the first messages were sent. If not all, errno has the cause.
  static size_t send_messages(int descriptor, std::span<mmsghdr> messages);
};

/// Sends datagrams of one size to one node, straight from the buffer in which they were written.
///
/// The kernel's cost is per kernel packet, per system call and per wake-up of the node, so one call takes several
/// kernel packets. Its sockets are connected, which saves a route look-up for each.
class NodeSender final : public DatagramSender {
 public:
  /// A node spreads outer flows over its workers, so calls take turns among `port_count` source ports.
  NodeSender(const Address& source, const Endpoint& destination, size_t port_count);

  size_t send_datagrams(ByteView datagrams, size_t datagram_size, size_t segment_count,
                        std::optional<uint64_t> flow_hash) override;

 private:
  static FileDescriptor connect_socket(const Address& source, const Endpoint& destination);

  std::vector<FileDescriptor> sockets_;
  size_t next_socket_index_ = 0;
  std::vector<iovec> vectors_;
  std::vector<mmsghdr> headers_;
};

}  // namespace seawall::lab
