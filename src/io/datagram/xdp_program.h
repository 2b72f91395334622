#pragma once

#include <cstdint>

#include "base/address.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "io/datagram/network_interface.h"

namespace seawall {

/// The interface's driver cannot run XDP programs.
class XdpUnsupportedError : public Error {
 public:
  using Error::Error;
};

/// The attachment of successive programs to an interface. Drivers restart all queues when an interface gains or loses
/// its program, but not when one replaces another. The kernel detaches the program when this object or its process
/// ends.
class XdpLink {
 public:
  void attach_program(const NetworkInterface& interface, int program_descriptor);

 private:
  FileDescriptor link_;
  unsigned interface_index_ = 0;
};

/// Steers one UDP endpoint's datagrams from an interface to AF_XDP sockets. Everything else, such as BFD, replication
/// and ARP, continues to the kernel. So do the endpoint's datagrams that the fast path does not handle: those on a
/// queue without a socket or on a lower device, fragments, and those with another destination MAC address, a VLAN tag,
/// IP options or more than kFrameSizeMax bytes.
class XdpProgram {
 public:
  static constexpr int32_t kFrameSizeMax = 1792;

  /// `endpoint` must be IPv4. With `accepts_gre`, GRE packets to its address are steered too.
  XdpProgram(XdpLink& link, const NetworkInterface& interface, const Endpoint& endpoint, bool accepts_gre);

  void add_socket(unsigned queue_index, int socket_descriptor) const;
  void remove_socket(unsigned queue_index) const;

 private:
  FileDescriptor socket_map_;
};

}  // namespace seawall
