#include "lab/agent/agent_session.h"

#include <poll.h>

#include "io/clock.h"
#include "io/datagram/datagram_udp.h"
#include "lab/traffic/network/uplink.h"
#include "lab/traffic/router/router.h"

namespace seawall::lab {
namespace {

constexpr size_t kFloodRangeLengthMax = 1 << 16;
constexpr size_t kPortsPerWorker = 32;

}  // namespace

AgentSession::AgentSession(const ClusterConfig& cluster, std::span<const NodeConfig> nodes, FileDescriptor socket)
    : connection_(std::move(socket)),
      next_hop_(open_udp_port({.local = cluster.get_next_hop(get_router(cluster, nodes.front()))})),
      transport_({make_bfd_endpoint(get_router(cluster, nodes.front()), nodes)},
                 {cluster.bfd_interval, static_cast<uint8_t>(cluster.bfd_multiplier)}) {
  for (const NodeConfig& node : nodes) {
    senders_.try_emplace(node.id, get_router(cluster, node).address, node.packet_address,
                         1 + kPortsPerWorker * (node.worker_count - 1));
  }
}

BfdEndpoint AgentSession::make_bfd_endpoint(const RouterConfig& router, std::span<const NodeConfig> nodes) {
  return make_router_endpoint(router, nodes, [this](NodeId node, bool is_ready_session, bool is_up) {
    const std::scoped_lock lock(mutex_);
    session_changes_.push_back({node, is_ready_session, is_up});
  });
}

void AgentSession::relay_traffic() {
  std::array<pollfd, 2> descriptors{{{connection_.get_descriptor(), POLLIN}, {next_hop_->get_descriptor(), POLLIN}}};
  for (Instant send_time = read_clock();; send_time = read_clock() + kRelayInterval) {
    for (Instant now = read_clock(); now < send_time; now = read_clock()) {
      const timespec timeout{0, (send_time - now).count()};
      ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr);
      connection_.receive_messages(std::bind_front(&AgentSession::handle_message, this));
      return_forwarded_packets();
    }
    report_session_changes();
    connection_.send_messages();
  }
}

void AgentSession::handle_message(RelayMessage kind, ByteReader& reader) {
  if (kind == RelayMessage::kSettings) {
    traffic_.emplace(read_agent_settings(reader));
  } else if (!traffic_ || kind == RelayMessage::kSession) {
    throw DecodeError("message kind {} is out of order", static_cast<int>(kind));
  } else if (kind == RelayMessage::kHeartbeat) {
    connection_.add_message(kind, [&](ByteWriter& writer) {
      writer.write(reader.read<Duration::rep>());
      writer.write(send_failure_count_ + next_hop_->read_drop_count());
    });
  } else if (kind == RelayMessage::kDatagrams) {
    send_packed_datagrams(reader);
  } else {
    send_flood(reader.read<FloodRange>());
  }
}

void AgentSession::send_packed_datagrams(ByteReader& reader) {
  const auto node = reader.read<NodeId>();
  unpacked_datagrams_.clear();
  size_t datagram_size = 0;
  while (reader.get_remaining_size() > 0) {
    const ByteView datagram = connection_.input_packer.unpack_datagram(reader);
    datagram_size = datagram.size();
    ByteWriter(unpacked_datagrams_).write_raw(datagram);
  }
  send_datagrams(node, unpacked_datagrams_, datagram_size);
}

void AgentSession::send_flood(const FloodRange& range) {
  Traffic& traffic = traffic_.value();
  const std::vector<AttackPhase>& phases = traffic.settings.attacks;
  if (range.phase_index >= phases.size() || !FloodWriter::can_write(phases[range.phase_index]) ||
      range.count > kFloodRangeLengthMax) {
    throw DecodeError("attack phase {} has no burst of {} packets", range.phase_index, range.count);
  }
  if (!traffic.floods.contains(range.phase_index)) {
    traffic.floods.emplace(range.phase_index, Flood{{traffic.settings, traffic.attacks, range.phase_index}});
  }
  Flood& flood = traffic.floods.at(range.phase_index);
  const size_t datagram_size = Uplink::get_padded_size(kDatagramIpOffset + phases[range.phase_index].packet_size);
  flood.buffer.resize(std::max(flood.buffer.size(), range.count * datagram_size));
  const std::span<uint8_t> datagrams = std::span(flood.buffer).first(range.count * datagram_size);
  flood.writer.write_datagrams(range.first_number, traffic.settings.thread_count, datagram_size, datagrams);
  send_datagrams(range.filter, datagrams, datagram_size);
}

void AgentSession::send_datagrams(size_t node, ByteView datagrams, size_t datagram_size) {
  const auto sender = senders_.find(node);
  if (sender == senders_.end()) throw Error("node {} is not on this machine; use the same cluster.toml", node);
  if (datagram_size == 0 || datagram_size > Uplink::get_padded_size(kDatagramIpOffset + kPacketSizeMax)) {
    throw DecodeError("a datagram has {} bytes", datagram_size);
  }
  const size_t segment_count = Uplink::get_segment_count(traffic_.value().settings, datagram_size);
  send_failure_count_ += sender->second.send_datagrams(datagrams, datagram_size, segment_count, std::nullopt);
}

void AgentSession::return_forwarded_packets() {
  const std::span<const Datagram> datagrams = next_hop_->receive(Duration::zero());
  if (datagrams.empty()) return;
  connection_.add_message(RelayMessage::kDatagrams, [&](ByteWriter& writer) {
    for (const Datagram& datagram : datagrams) connection_.output_packer.pack_datagram(datagram.payload, writer);
  });
}

void AgentSession::report_session_changes() {
  const std::scoped_lock lock(mutex_);
  for (const SessionChange& change : std::exchange(session_changes_, {})) {
    connection_.add_message(RelayMessage::kSession, [&](ByteWriter& writer) { writer.write(change); });
  }
}

}  // namespace seawall::lab
