#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "io/bfd/bfd_transport.h"
#include "io/datagram/datagram_port.h"
#include "lab/agent/relay_connection.h"
#include "lab/traffic/attacks/flood_writer.h"
#include "lab/traffic/network/node_sender.h"

namespace seawall::lab {

/// An agent's work during one connection of the lab. The nodes have BFD sessions only while it exists, so a machine
/// that the lab cannot reach sees its router fail.
class AgentSession {
 public:
  AgentSession(const ClusterConfig& cluster, std::span<const NodeConfig> nodes, FileDescriptor socket);

  /// Returns only by throwing an Error, when the connection has ended.
  [[noreturn]] void relay_traffic();

 private:
  struct Flood {
    FloodWriter writer;
    Bytes buffer;
  };

  struct Traffic {
    const TrafficSettings settings;
    const FlowSpace flows{settings};
    const AttackPlan attacks{settings, flows};
    std::map<size_t, Flood> floods;  ///< By phase.
  };

  BfdEndpoint make_bfd_endpoint(const RouterConfig& router, std::span<const NodeConfig> nodes);
  void handle_message(RelayMessage kind, ByteReader& reader);
  void send_packed_datagrams(ByteReader& reader);
  void send_flood(const FloodRange& range);
  void send_datagrams(size_t node, ByteView datagrams, size_t datagram_size);
  void return_forwarded_packets();
  void report_session_changes();

  RelayConnection connection_;
  std::unique_ptr<DatagramPort> next_hop_;
  std::map<size_t, NodeSender> senders_;  ///< By node id.
  std::optional<Traffic> traffic_;
  Bytes unpacked_datagrams_;
  uint64_t send_failure_count_ = 0;

  std::mutex mutex_;
  std::vector<SessionChange> session_changes_;  ///< Guarded by `mutex_`.
  BfdTransport transport_;
};

}  // namespace seawall::lab
