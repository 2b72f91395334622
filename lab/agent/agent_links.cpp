#include "lab/agent/agent_links.h"

#include <algorithm>
#include <thread>

#include "io/clock.h"
#include "io/datagram/datagram_udp.h"
#include "io/socket_address.h"

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReconnectInterval = 100ms;
/// A heartbeat waits for up to one kRelayInterval at each end. The rest is the shortest stall of a CPU that counts.
constexpr Duration kRoundTripMax = 2 * kRelayInterval + 40ms;
/// Behind a longer queue, a packet can return after the checker has given it up. A silent link is closed sooner.
constexpr Duration kBacklogMax = 2 * kRelayTimeout;
static_assert(kBacklogMax < kLossTimeout);

class AgentSender final : public DatagramSender {
 public:
  AgentSender(AgentLinks& links, NodeId node) : links_(links), node_(node) {}

  size_t send_datagrams(ByteView datagrams, size_t datagram_size, size_t /*segment_count*/,
                        std::optional<uint64_t> /*flow_hash*/) override {
    links_.send_datagrams(node_, datagrams, datagram_size);
    return 0;
  }

 private:
  AgentLinks& links_;
  NodeId node_;
};

}  // namespace

AgentLinks::AgentLinks(const TrafficSettings& settings, const ClusterConfig& cluster, Checker& checker, Router& router)
    : settings_(settings), checker_(checker), router_(router) {
  for (const NodeConfig& node : cluster.nodes) {
    const Endpoint address{node.peer_address.address, settings.agent_port};
    const auto found = std::ranges::find(links_, address, &Link::address);
    node_links_[node.id] = found == links_.end() ? &links_.emplace_back(address) : &*found;
    node_links_[node.id]->nodes.push_back(node.id);
  }
  // A machine's failure takes its agent along.
  checker.update_history([](History& history) { history.detection_time += kRelayTimeout; });
}

std::unique_ptr<DatagramSender> AgentLinks::make_sender(NodeId node) {
  return std::make_unique<AgentSender>(*this, node);
}

void AgentLinks::send_datagrams(NodeId node, ByteView datagrams, size_t datagram_size) {
  Link& link = *node_links_[node];
  const std::scoped_lock lock(link.mutex);
  if (!link.connection || datagrams.empty()) return;
  link.connection->add_message(RelayMessage::kDatagrams, [&, &packer = link.connection->output_packer](auto& writer) {
    writer.write(node);
    for (size_t offset = 0; offset < datagrams.size(); offset += datagram_size) {
      packer.pack_datagram(datagrams.subspan(offset, datagram_size), writer);
    }
  });
}

void AgentLinks::send_flood(const FloodRange& range) {
  Link& link = *node_links_[range.filter];
  const std::scoped_lock lock(link.mutex);
  if (!link.connection || range.count == 0) return;
  link.connection->add_message(RelayMessage::kFlood, [&](ByteWriter& writer) { writer.write(range); });
}

void AgentLinks::run(const Endpoint& next_hop, const std::stop_token& stop) {
  const auto port = open_udp_port({.local = {next_hop.address, 0}});
  while (!stop.stop_requested()) {
    const Instant begin = read_clock();
    for (Link& link : links_) {
      try {
        serve_link(link);
      } catch (const Error&) {
        close_link(link);
      }
    }
    port->send(std::vector<ByteView>(forwarded_datagrams_.begin(), forwarded_datagrams_.end()), next_hop);
    forwarded_datagrams_.clear();
    std::this_thread::sleep_for(begin + kRelayInterval - read_clock());
  }
}

void AgentLinks::serve_link(Link& link) {
  const Instant now = read_clock();
  if (!link.connection && now >= link.heartbeat_time) connect_link(link);
  if (!link.connection) return;
  link.connection->receive_messages([&](RelayMessage kind, ByteReader& reader) { handle_message(link, kind, reader); });
  if (now >= link.heartbeat_time && link.confirmed_time != Instant() && now > link.confirmed_time + kBacklogMax) {
    checker_.update_history([&](History& history) {
      history.stalls.add({link.confirmed_time, now});
      history.socket_drops.add({link.confirmed_time, now});
    });
  }
  const std::scoped_lock lock(link.mutex);
  if (now >= link.heartbeat_time) {
    link.heartbeat_time = now + kHeartbeatInterval;
    link.connection->add_message(RelayMessage::kHeartbeat,
                                 [&](ByteWriter& writer) { writer.write(now.time_since_epoch().count()); });
  }
  link.connection->send_messages();
}

void AgentLinks::connect_link(Link& link) {
  const auto address = SocketAddress::from_endpoint(link.address);
  FileDescriptor descriptor(socket(address.generic.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor || (connect(descriptor.get(), &address.generic, address.get_size()) != 0 && errno != EINPROGRESS)) {
    throw_system_error("cannot connect to the agent at {}", to_string(link.address));
  }
  const std::scoped_lock lock(link.mutex);
  link.connection.emplace(std::move(descriptor)).add_message(RelayMessage::kSettings, [&](ByteWriter& writer) {
    write_agent_settings(settings_, writer);
  });
}

void AgentLinks::close_link(Link& link) {
  {
    const std::scoped_lock lock(link.mutex);
    link.connection.reset();
  }
  const Interval silence{std::exchange(link.confirmed_time, {}), read_clock()};
  link.heartbeat_time = silence.end + kReconnectInterval;
  link.drop_count = 0;
  for (const NodeId node : link.nodes) {
    for (const bool is_ready_session : {true, false}) router_.record_session_change(node, is_ready_session, false);
  }
  if (silence.begin == Instant()) return;
  checker_.update_history([&](History& history) {
    const auto has_fault = [&](NodeId node) { return history.has_node_fault(node, silence); };
    if (std::ranges::any_of(link.nodes, has_fault)) return;
    history.stalls.add(silence);
    history.socket_drops.add(silence);  // The connection's queued packets are lost.
  });
}

void AgentLinks::handle_message(Link& link, RelayMessage kind, ByteReader& reader) {
  if (kind == RelayMessage::kHeartbeat) {
    handle_heartbeat(link, reader);
  } else if (kind == RelayMessage::kSession) {
    const auto change = reader.read<SessionChange>();
    if (std::ranges::count(link.nodes, change.node) == 0) throw DecodeError("node {} has another agent", change.node);
    router_.record_session_change(change.node, change.is_ready_session != 0, change.is_up != 0);
  } else if (kind == RelayMessage::kDatagrams) {
    while (reader.get_remaining_size() > 0) {
      const ByteView datagram = link.connection.value().input_packer.unpack_datagram(reader);
      forwarded_datagrams_.emplace_back(datagram.begin(), datagram.end());
    }
  }
}

void AgentLinks::handle_heartbeat(Link& link, ByteReader& reader) {
  const Interval round_trip{Instant(Duration(reader.read<Duration::rep>())), read_clock()};
  const auto drop_count = reader.read<uint64_t>();
  const Instant previous_time = std::exchange(link.confirmed_time, round_trip.begin);
  if (previous_time == Instant()) return;  // The first one has waited for the connection.
  if (round_trip.end - round_trip.begin > kRoundTripMax ||
      round_trip.begin - previous_time > kHeartbeatInterval + kRoundTripMax) {
    checker_.update_history([&](History& history) { history.stalls.add({previous_time, round_trip.end}); });
  }
  if (std::exchange(link.drop_count, drop_count) != drop_count) {
    checker_.update_history([&](History& history) { history.socket_drops.add({previous_time, round_trip.end}); });
  }
}

}  // namespace seawall::lab
