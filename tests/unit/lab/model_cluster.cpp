#include "model_cluster.h"

#include "io/clock.h"
#include "io/datagram/datagram_udp.h"
#include "io/thread/thread_priority.h"
#include "lab/checker/fault.h"
#include "lab/traffic/model/address_plan.h"
#include "packet/builder.h"
#include "packet/parser.h"

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;

constexpr Address kLoopback = Address::from_ipv4(0x7f00'0001);
constexpr uint32_t kChallengeNumber = 0xc001'c0de;
/// Only this server is above its budget, so that most joins are quick.
constexpr uint32_t kChallengingServer = 3;

Endpoint find_free_endpoint(Address address = kLoopback) {
  return open_udp_port({.local = {address, 0}})->get_local_endpoint();
}

bool is_protected(const Address& address) {
  return kProtectedIpv4Prefix.contains(address) || kProtectedIpv6Prefix.contains(address);
}

auto make_key(const Packet& packet) {
  return is_protected(packet.destination) ? std::tuple{packet.source, packet.destination, packet.source_port,
                                                       packet.destination_port, packet.protocol}
                                          : std::tuple{packet.destination, packet.source, packet.destination_port,
                                                       packet.source_port, packet.protocol};
}

bool has_prefix(const Packet& packet, std::string_view prefix) {
  return to_string_view(packet.get_payload()).starts_with(prefix);
}

}  // namespace

ModelCluster::ModelCluster(ModelDefects defects) : defects_(defects), config_(make_loopback_cluster(1, 2, 20'000)) {
  config_.bfd_interval = 100ms;
  config_.bfd_multiplier = 50;
  for (NodeConfig& node : config_.nodes) {
    ports_.push_back(open_udp_port({.local = {kLoopback, 0}, .buffer_bytes = size_t{64} << 20}));
    node.packet_address = ports_.back()->get_local_endpoint();
  }
  const auto next_hop_reservation = open_udp_port({.local = {kLoopback, 0}});
  config_.next_hop = next_hop_reservation->get_local_endpoint();
  config_.routers.front().bfd_address = find_free_endpoint();
  std::vector<BfdEndpoint> endpoints;
  for (NodeConfig& node : config_.nodes) {
    for (Endpoint* address : {&node.bfd_ready_address, &node.bfd_usable_address}) {
      *address = find_free_endpoint(address->address);
      endpoints.push_back({*address, {config_.routers.front().bfd_address}, [this, id = node.id] {
                             return id != kRejoiningFilter || is_filter_up_;
                           }});
    }
  }
  bfd_ = std::make_unique<BfdTransport>(endpoints, bfd::Timing{100ms, 50});
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void ModelCluster::push_rules(uint16_t marker) {
  if (marker_ == 0 || !defects_.ignores_rule_pushes) marker_ = marker;
}

void ModelCluster::rejoin_filter(unsigned missing_interval) { rejoin_request_ = static_cast<int>(missing_interval); }

void ModelCluster::restore_filter() {
  const int missing_interval = rejoin_request_.exchange(-1);
  if (missing_interval < 0) return;
  int index = 0;
  for (const auto& [key, established] : sessions_) {
    if (missing_interval > 0 && ++index % missing_interval == 0) missing_sessions_.insert(key);
  }
  is_filter_up_ = true;
}

void ModelCluster::run(const std::stop_token& stop) {
  configure_thread("model-cluster", ThreadPriority::kControl);  // It must keep up with the engine's threads.
  for (NodeId filter = 1; !stop.stop_requested(); filter = 3 - filter) {
    restore_filter();
    const std::span<const Datagram> datagrams = ports_[filter]->receive(200us);
    for (auto copies = ports_[0]->receive(0s); !copies.empty(); copies = ports_[0]->receive(0s)) {
      for (const Datagram& copy : copies) {
        Packet packet{};
        if (parse_datagram(copy.payload, packet, Truncation::kAllow) == ParseResult::kOk) observe_packet(packet);
      }
    }
    for (const Datagram& datagram : datagrams) filter_datagram(filter, datagram.payload);
  }
}

void ModelCluster::observe_packet(const Packet& packet) {
  const bool is_tcp = packet.protocol == kProtocolTcp;
  if (is_tcp ? (packet.tcp_flags & kTcpRst) != 0 : packet.captured_payload_length < kTokenOffset + kTokenSize) return;
  const Key key = make_key(packet);
  const uint32_t token = is_tcp ? 0 : load_big_endian_32(packet.payload + kTokenOffset + 4);
  if (is_protected(packet.source)) {
    expected_numbers_[key] = is_tcp ? packet.get_tcp_segment_end() : token;
    if (defects_.establishes_half_open_flows) sessions_.emplace(key, read_clock());
    return;
  }
  const auto expected = expected_numbers_.find(key);
  if (expected != expected_numbers_.end() && expected->second == (is_tcp ? packet.get_tcp_acknowledgement() : token)) {
    sessions_.emplace(key, read_clock());
  }
}

bool ModelCluster::check_challenge(NodeId filter, const Packet& packet) {
  if (packet.protocol != kProtocolTcp || packet.destination != get_server_address(kChallengingServer, false))
    return true;
  if (packet.tcp_flags == kTcpRst && packet.get_tcp_sequence() == kChallengeNumber) {
    verified_clients_.insert(make_key(packet));
    return false;
  }
  if (packet.tcp_flags != kTcpSyn || verified_clients_.contains(make_key(packet))) return true;
  const Bytes challenge = build_datagram({packet.destination, packet.source, kProtocolTcp, packet.destination_port,
                                          packet.source_port, kTcpAck, 0, kChallengeNumber});
  ports_[filter]->send(std::array{ByteView(challenge)}, config_.next_hop);
  return false;
}

void ModelCluster::filter_datagram(NodeId filter, ByteView datagram) {
  Packet packet{};
  if (parse_datagram(datagram, packet) != ParseResult::kOk) return;
  const Key key = make_key(packet);
  const auto session = sessions_.find(key);
  if (session == sessions_.end() ||
      (filter == kRejoiningFilter &&
       (missing_sessions_.contains(key) || read_clock() < session->second + defects_.replication_delay))) {
    if (has_prefix(packet, kProbePrefix) && !defects_.leaks_probes) return;
    if (std::ranges::count(kReflectionPorts, packet.source_port) > 0 || !check_challenge(filter, packet)) return;
    if (packet.destination == kRuleProbeAddress && packet.destination_port != marker_ &&
        packet.destination_port != kCommonMarker)
      return;
  }
  const std::vector<ByteView> copies(defects_.duplicates_packets ? 2 : 1, datagram);
  ports_[filter]->send(copies, config_.next_hop);
}

}  // namespace seawall::lab
