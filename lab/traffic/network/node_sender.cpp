#include "lab/traffic/network/node_sender.h"

#include <netinet/udp.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "base/error.h"
#include "io/socket_address.h"

namespace seawall::lab {
namespace {

constexpr int kAttemptCountMax = 16;
constexpr int kSendBufferSize = 32 << 20;
/// A full send buffer is worth a short wait, but an unresolved neighbour must not stall the thread.
constexpr timeval kSendTimeout{0, 2000};

}  // namespace

bool DatagramSender::try_configure_sending(int descriptor) {
  const auto try_set_option = [&](int name, const auto& value) {
    return setsockopt(descriptor, SOL_SOCKET, name, &value, sizeof(value)) == 0;
  };
  return (try_set_option(SO_SNDBUFFORCE, kSendBufferSize) || try_set_option(SO_SNDBUF, kSendBufferSize)) &&
         try_set_option(SO_SNDTIMEO, kSendTimeout);
}

size_t DatagramSender::send_messages(int descriptor, std::span<mmsghdr> messages) {
  size_t index = 0;
  for (int failure_count = 0; index < messages.size() && failure_count < kAttemptCountMax;) {
    const int count = sendmmsg(descriptor, &messages[index], static_cast<unsigned>(messages.size() - index), 0);
    // These two only report an ICMP error for an earlier packet, such as one to a dead node.
    if (count < 0 && errno != ECONNREFUSED && errno != EHOSTUNREACH) break;
    failure_count = count > 0 ? 0 : failure_count + 1;
    index += static_cast<size_t>(std::max(count, 0));
  }
  return index;
}

FileDescriptor NodeSender::connect_socket(const Address& source, const Endpoint& destination) {
  const auto local = SocketAddress::from_endpoint({source, 0});
  const auto remote = SocketAddress::from_endpoint(destination);
  FileDescriptor result(socket(local.generic.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!result || !try_configure_sending(result.get()) || bind(result.get(), &local.generic, local.get_size()) != 0 ||
      connect(result.get(), &remote.generic, remote.get_size()) != 0) {
    throw_system_error("cannot open a UDP socket from {} to {}", to_string(source), to_string(destination));
  }
  return result;
}

NodeSender::NodeSender(const Address& source, const Endpoint& destination, size_t port_count) {
  while (sockets_.size() < port_count) sockets_.push_back(connect_socket(source, destination));
}

size_t NodeSender::send_datagrams(ByteView datagrams, size_t datagram_size, size_t segment_count,
                                  std::optional<uint64_t> flow_hash) {
  const auto segment_size = static_cast<uint16_t>(datagram_size);
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(segment_size))> control{};
  const cmsghdr option{CMSG_LEN(sizeof(segment_size)), SOL_UDP, UDP_SEGMENT};
  std::memcpy(control.data(), &option, sizeof(option));
  std::memcpy(&control[CMSG_LEN(0)], &segment_size, sizeof(segment_size));
  vectors_.clear();
  headers_.clear();
  for (size_t offset = 0; offset < datagrams.size(); offset += segment_count * datagram_size) {
    vectors_.push_back({const_cast<uint8_t*>(&datagrams[offset]),  // sendmmsg only reads it.
                        std::min(segment_count * datagram_size, datagrams.size() - offset)});
  }
  for (iovec& vector : vectors_) {
    headers_.push_back({{nullptr, 0, &vector, 1, control.data(), segment_count > 1 ? control.size() : 0}});
  }

  const int descriptor = sockets_[(flow_hash ? *flow_hash : next_socket_index_++) % sockets_.size()].get();
  const size_t index = send_messages(descriptor, headers_);
  if (index == headers_.size()) return 0;
  const ByteView unsent = datagrams.subspan(index * segment_count * datagram_size);
  const bool is_segmentation_refused = segment_count > 1 && (errno == EINVAL || errno == EMSGSIZE || errno == EIO);
  return is_segmentation_refused ? send_datagrams(unsent, datagram_size, segment_count / 2, flow_hash)
                                 : unsent.size() / datagram_size;
}

}  // namespace seawall::lab
