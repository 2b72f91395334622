#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <stop_token>

#include "io/datagram/datagram_port.h"
#include "lab/agent/relay_connection.h"
#include "lab/traffic/network/node_sender.h"
#include "lab/traffic/router/router.h"

namespace seawall::lab {

/// The lab's connections to the agents, one on each machine that has nodes. Any thread may send.
///
/// What is sent to an agent that is not connected is lost, as on a link to a dead machine, whose nodes the router then
/// sees as down. A link that is slow or fails without a declared fault counts as a stall, so it cannot cause a
/// violation.
class AgentLinks {
 public:
  AgentLinks(const TrafficSettings& settings, const ClusterConfig& cluster, Checker& checker, Router& router);

  /// Keeps the connections, and passes what the filters forward to the lab's own `next_hop`.
  void run(const Endpoint& next_hop, const std::stop_token& stop);

  std::unique_ptr<DatagramSender> make_sender(NodeId node);
  void send_datagrams(NodeId node, ByteView datagrams, size_t datagram_size);
  void send_flood(const FloodRange& range);

 private:
  struct Link {
    Endpoint address;
    std::vector<NodeId> nodes;
    Instant heartbeat_time;  ///< When the next heartbeat, or the next attempt to connect, is due.
    Instant confirmed_time;  ///< The latest heartbeat that has returned on this connection.
    uint64_t drop_count = 0;
    std::mutex mutex;  ///< Guards the connection and its output. Only the thread in run() replaces or reads it.
    std::optional<RelayConnection> connection;
  };

  void serve_link(Link& link);
  void connect_link(Link& link);
  void close_link(Link& link);
  void handle_message(Link& link, RelayMessage kind, ByteReader& reader);
  void handle_heartbeat(Link& link, ByteReader& reader);

  const TrafficSettings& settings_;
  Checker& checker_;
  Router& router_;
  std::deque<Link> links_;
  std::array<Link*, kNodeCountMax> node_links_{};
  std::vector<Bytes> forwarded_datagrams_;
};

}  // namespace seawall::lab
