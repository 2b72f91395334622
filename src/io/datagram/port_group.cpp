#include "io/datagram/port_group.h"

#include <spdlog/spdlog.h>

#include <map>

#include "io/datagram/interface_monitor.h"
#include "io/datagram/mirror_sockets.h"
#include "io/datagram/xdp_binding.h"
#include "io/datagram/xdp_sender.h"

namespace seawall {

struct PortGroup::Queues {
  PortGroupOptions options;
  SharedSockets udp_sockets;
  std::unique_ptr<SocketQueue> gre_socket;
  std::unique_ptr<SourcePorts> source_ports;
  /// Changes with each binding and with the routed link. Relaxed loads suffice, because their mutexes order them.
  std::atomic<uint64_t> generation = 1;
  std::unique_ptr<RoutedLink> routed_link;
  XdpLink xdp_link;
  XdpLink output_link;
  std::unique_ptr<InterfaceMonitor> xdp_monitor;
  std::unique_ptr<InterfaceMonitor> output_monitor;  ///< Only if a routed link has two interfaces.
  std::unique_ptr<InterfaceMonitor> tap_monitor;

  std::shared_ptr<XdpBinding> get_xdp_binding() const {
    return xdp_monitor ? std::static_pointer_cast<XdpBinding>(xdp_monitor->get_binding()) : nullptr;
  }
  std::shared_ptr<XdpBinding> get_output_binding() const {
    return output_monitor ? std::static_pointer_cast<XdpBinding>(output_monitor->get_binding()) : get_xdp_binding();
  }
  std::shared_ptr<InterfaceBinding> get_tap_binding() const {
    return tap_monitor ? tap_monitor->get_binding() : nullptr;
  }

  std::shared_ptr<InterfaceBinding> bind_xdp(const NetworkInterface& interface) {
    if (interface.driver == "bonding") {
      spdlog::warn("xdp_interface {} is a bond, on which AF_XDP cannot receive; using UDP sockets", interface.name);
      return nullptr;
    }
    try {
      return std::make_shared<XdpBinding>(xdp_link, interface, XdpSteering{options.udp.local, options.accepts_gre},
                                          options.port_count);
    } catch (const XdpUnsupportedError& error) {
      spdlog::warn("{}; using UDP sockets", error.what());
      return nullptr;
    }
  }
  /// No socket can replace AF_XDP here, so an unsuitable interface is an error.
  std::shared_ptr<InterfaceBinding> bind_routed(const NetworkInterface& interface) {
    if (interface.driver == "bonding") throw Error("{} is a bond, which routed delivery cannot use", interface.name);
    if (interface.mtu > XdpBinding::kMtuMax) {
      throw Error("{} has MTU {}, and routed delivery allows at most {}; lower it here and on the router",
                  interface.name, interface.mtu, XdpBinding::kMtuMax);
    }
    // Drivers send in zero-copy mode only with a program, so the output interface gets the one for tunnels.
    const bool is_input = interface.name == options.routed_link->input_interface;
    XdpSteering steering{options.udp.local};
    if (is_input) steering.local_address_map = routed_link->get_local_address_map();
    return std::make_shared<XdpBinding>(is_input ? xdp_link : output_link, interface, steering, options.port_count);
  }
  std::shared_ptr<InterfaceBinding> bind_tap(const NetworkInterface& interface) const {
    auto binding = std::make_shared<TapBinding>(interface, options.port_count, options.udp.buffer_bytes);
    spdlog::info("receiving every frame of {} as a mirror copy", interface.name);
    return binding;
  }
};

class PortGroup::Port final : public UdpPort {
 public:
  Port(std::shared_ptr<Queues> queues, size_t index)
      : UdpPort(queues->udp_sockets.at(index), queues->options.udp, index), queues_(std::move(queues)), index_(index) {
    follow_bindings();
  }

  std::span<const Datagram> receive(Duration timeout) override {
    if (queues_->generation.load(std::memory_order_relaxed) != generation_) [[unlikely]] {
      follow_bindings();
    }
    return UdpPort::receive(timeout);
  }

  void send_flows(std::span<const ByteView> payloads, std::span<const uint32_t> flow_hashes,
                  const Endpoint& destination) override {
    if (neighbours_) {
      send_routed(payloads, destination);
    } else if (!queues_->source_ports || flow_hashes.empty()) {
      UdpPort::send_flows(payloads, flow_hashes, destination);
    } else if (XdpSender* sender = find_xdp_sender(destination); sender == nullptr || !sender->prepare_batch()) {
      send_from_source_ports(payloads, flow_hashes.data(), destination);
    } else {
      for (size_t index = 0; index < payloads.size(); ++index) {
        index += sender->send_prefix(payloads.subspan(index), &flow_hashes[index]);
        if (index < payloads.size()) send_from_source_ports({&payloads[index], 1}, &flow_hashes[index], destination);
      }
    }
  }

 private:
  struct Output {
    std::vector<ByteView> payloads;
    std::vector<uint32_t> flow_hashes;
  };

  void send_routed(std::span<const ByteView> payloads, const Endpoint& next_hop) {
    size_t sent_count = 0;
    if (const auto* gateway = neighbours_->find_gateway(next_hop);
        gateway != nullptr && gateway->mac_address && output_binding_) {
      const auto sockets = output_binding_->get_sockets();
      sent_count = sockets[index_ % sockets.size()]->send_inner_frames(payloads, *gateway->mac_address,
                                                                       neighbours_->output_mac_address);
    }
    get_mutable_counters().sent_count += sent_count;
    get_mutable_counters().send_failure_count += payloads.size() - sent_count;
  }

  /// Returns null if this port has no AF_XDP socket.
  XdpSender* find_xdp_sender(const Endpoint& destination) {
    if (!xdp_binding_ || index_ >= xdp_binding_->get_sockets().size()) return nullptr;
    const PortGroupOptions& options = queues_->options;
    return &xdp_senders_
                .try_emplace(destination, *xdp_binding_->get_sockets()[index_], options.xdp_interface,
                             options.udp.local.address, destination, *queues_->source_ports, get_mutable_counters())
                .first->second;
  }

  void follow_bindings() {
    generation_ = queues_->generation.load(std::memory_order_relaxed);
    xdp_senders_.clear();
    xdp_binding_ = queues_->get_xdp_binding();
    tap_binding_ = queues_->get_tap_binding();
    if (queues_->routed_link) {
      output_binding_ = queues_->get_output_binding();
      neighbours_ = queues_->routed_link->get_neighbours();
      get_reader().set_routed_sources(neighbours_->sources);
    }
    const PortGroupOptions& options = queues_->options;
    std::vector<ReceiveQueue*> own_queues;
    std::vector<ReceiveQueue*> other_queues;
    const auto assign_queues = [&](const auto& queues) {
      for (size_t index = 0; index < queues.size(); ++index) {
        (index % options.port_count == index_ ? own_queues : other_queues).push_back(std::to_address(queues[index]));
      }
    };
    if (xdp_binding_) assign_queues(xdp_binding_->list_queues());
    if (output_binding_ && queues_->output_monitor) assign_queues(output_binding_->list_queues());
    if (tap_binding_) assign_queues(tap_binding_->list_queues());
    if (queues_->gre_socket) assign_queues(std::span(&queues_->gre_socket, 1));
    assign_queues(queues_->udp_sockets);
    get_reader().set_queues(std::move(own_queues), std::move(other_queues));
  }

  void send_from_source_ports(std::span<const ByteView> payloads, const uint32_t* flow_hashes,
                              const Endpoint& destination) {
    for (size_t index = 0; index < payloads.size(); ++index) {
      Output& output = outputs_[SourcePorts::select_index(flow_hashes[index])];
      output.payloads.push_back(payloads[index]);
      output.flow_hashes.push_back(flow_hashes[index]);
    }
    for (size_t index = 0; index < outputs_.size(); ++index) {
      Output& output = outputs_[index];
      if (output.payloads.empty()) continue;
      get_sender().send(queues_->source_ports->get_descriptor(index), output.payloads, output.flow_hashes, destination);
      output.payloads.clear();
      output.flow_hashes.clear();
    }
  }

  std::shared_ptr<Queues> queues_;
  size_t index_;
  uint64_t generation_ = 0;
  std::shared_ptr<XdpBinding> xdp_binding_;
  std::shared_ptr<InterfaceBinding> tap_binding_;
  std::shared_ptr<XdpBinding> output_binding_;
  std::shared_ptr<const RoutedNeighbours> neighbours_;  ///< Null without a routed link.
  std::map<Endpoint, XdpSender> xdp_senders_;           ///< By destination.
  std::array<Output, SourcePorts::kCount> outputs_;     ///< By source port. Empty between calls.
};

PortGroup::PortGroup(const PortGroupOptions& options) : queues_(std::make_shared<Queues>()) {
  Queues& queues = *queues_;
  queues.options = options;
  UdpPortOptions& udp = queues.options.udp;
  udp.timestamps = true;
  queues.udp_sockets = bind_udp_socket_group(udp, options.port_count);
  udp.local = queues.udp_sockets[0]->read_local_endpoint();
  if (const size_t size = queues.udp_sockets[0]->read_buffer_size(); size < udp.buffer_bytes) {
    spdlog::warn(
        "the kernel limits each receive buffer to {} bytes, so bursts will be dropped; run `sysctl "
        "net.core.rmem_max={}` and restart the node",
        size, udp.buffer_bytes);
  }
  if (options.has_source_port_per_flow) queues.source_ports = std::make_unique<SourcePorts>(udp);
  if (options.accepts_gre) {
    queues.gre_socket = open_gre_socket(udp.local.address, udp.buffer_bytes);
    if (!queues.gre_socket) spdlog::info("mirrors in GRE or ERSPAN are not received without CAP_NET_RAW");
  }
  if (!options.xdp_interface.empty()) {
    queues.xdp_monitor = std::make_unique<InterfaceMonitor>(
        "xdp_interface", options.xdp_interface, std::bind_front(&Queues::bind_xdp, &queues), queues.generation);
  }
  if (const auto& link = options.routed_link) {
    queues.routed_link = std::make_unique<RoutedLink>(*link, queues.generation);
    const auto bind = std::bind_front(&Queues::bind_routed, &queues);
    queues.xdp_monitor =
        std::make_unique<InterfaceMonitor>("input_interface", link->input_interface, bind, queues.generation);
    if (link->output_interface != link->input_interface) {
      queues.output_monitor =
          std::make_unique<InterfaceMonitor>("output_interface", link->output_interface, bind, queues.generation);
    }
  }
  if (!options.mirror_interface.empty()) {
    queues.tap_monitor = std::make_unique<InterfaceMonitor>(
        "mirror_interface", options.mirror_interface, std::bind_front(&Queues::bind_tap, &queues), queues.generation);
  }
}

std::unique_ptr<DatagramPort> PortGroup::open_port(size_t index) const {
  return std::make_unique<Port>(queues_, index);
}

PortGroupStatus PortGroup::read_status() const {
  const Queues& queues = *queues_;
  PortGroupStatus status{.accepts_gre = queues.gre_socket != nullptr,
                         .has_tap = queues.get_tap_binding() != nullptr,
                         .receive_buffer_bytes = queues.udp_sockets[0]->read_buffer_size()};
  for (const auto& socket : queues.udp_sockets) status.drop_count += socket->read_drop_count();
  if (queues.gre_socket) status.drop_count += queues.gre_socket->read_drop_count();
  if (queues.xdp_monitor) status.drop_count += queues.xdp_monitor->read_drop_count();
  if (queues.tap_monitor) status.drop_count += queues.tap_monitor->read_drop_count();
  if (const auto binding = queues.get_xdp_binding()) {
    status.path = binding->get_sockets()[0]->is_zero_copy() ? PacketPath::kXdpZeroCopy : PacketPath::kXdpCopy;
    for (const auto& socket : binding->get_sockets()) {
      status.xdp_frame_shortage_count += socket->read_frame_shortage_count();
    }
  }
  return status;
}

std::string PortGroup::find_routed_failure(const Endpoint& next_hop) const {
  const auto neighbours = queues_->routed_link->get_neighbours();
  const RoutedNeighbours::Gateway* gateway = neighbours->find_gateway(next_hop);
  if (gateway != nullptr && !gateway->failure.empty()) return gateway->failure;
  if (!queues_->get_xdp_binding()) return "AF_XDP is not bound to input_interface; see the node's log";
  return queues_->get_output_binding() ? "" : "AF_XDP is not bound to output_interface; see the node's log";
}

}  // namespace seawall
