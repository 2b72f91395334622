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

/// Which packets go to AF_XDP.
struct XdpSteering {
  /// Its datagrams, except those that the kernel's sockets take instead: fragments and those with IP options. IPv4.
  Endpoint endpoint;
  bool accepts_gre = false;  ///< Also GRE packets to the address of `endpoint`.
  /// If set, it replaces both: every IP packet whose destination is not in this RoutedLink::get_local_address_map.
  std::optional<int> local_address_map;
};

/// Steers packets from an interface to AF_XDP sockets. Everything else, such as BFD, replication and ARP, continues to
/// the kernel. So do the frames on a lower device, and those with another destination MAC address, a VLAN tag or more
/// than kFrameSizeMax bytes. On a queue without a socket, a tunnel packet continues and a routed one is dropped.
class XdpProgram {
 public:
  static constexpr int32_t kFrameSizeMax = 1792;

  XdpProgram(XdpLink& link, const NetworkInterface& interface, const XdpSteering& steering);

  void add_socket(unsigned queue_index, int socket_descriptor) const;
  void remove_socket(unsigned queue_index) const;

 private:
  FileDescriptor socket_map_;
};

}  // namespace seawall
