#pragma once

#include "io/datagram/network_interface.h"
#include "io/datagram/xdp_program.h"
#include "io/datagram/xdp_socket.h"

namespace seawall {

/// Receives packets by AF_XDP, from every receive queue of an interface.
class XdpBinding final : public InterfaceBinding {
 public:
  /// The largest MTU at which every frame fits an AF_XDP frame, with two VLAN tags and the frame check sequence.
  static constexpr unsigned kMtuMax = XdpProgram::kFrameSizeMax - 26;

  XdpBinding(XdpLink& link, const NetworkInterface& interface, const XdpSteering& steering, size_t reader_count);

  std::vector<ReceiveQueue*> list_queues() const override;
  void stop_steering() override;

  /// By queue index.
  std::span<const std::unique_ptr<XdpSocket>> get_sockets() const { return sockets_; }

 private:
  std::vector<std::unique_ptr<XdpSocket>> sockets_;
  XdpProgram program_;
};

}  // namespace seawall
