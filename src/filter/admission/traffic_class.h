#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "filter/verdict.h"
#include "packet/packet.h"
#include "rules/lookup/server_map.h"
#include "rules/model/reflector_ports.h"
#include "session/hint.h"

namespace seawall::filter {

/// The kinds of packets without a session. Each has its own budget. The order is that of kTrafficClasses.
enum class TrafficClass : uint8_t {
  // Their attempts are recorded, so that a retry ranks higher. Only the first is charged as a new flow.
  kNewFlow,     ///< UDP or a SYN to an open port.
  kOutOfState,  ///< TCP without SYN to an open port.
  kQuery,
  kSynAck,
  kOutOfStateReply,  ///< TCP without SYN to a closed ephemeral port.

  kReply,  ///< UDP to a closed ephemeral port.
  kIcmp,
  kChallenge,
  // Flows that have an entry in the FlowCache, in the order of its kinds.
  kProvisional,
  kExpectedReply,
  kActiveFlow,

  kClosedPort,  ///< Passes only by a hint.
};

struct TrafficClassTraits {
  uint32_t rules::ServerLimits::* rate;
  bool is_per_service;  ///< Otherwise the budget is one for the whole address.
  Reason admission;
  Reason refusal;
  /// Set if the services of a server together get no more than one of them may.
  std::optional<uint8_t> server_total_index = std::nullopt;
};

inline constexpr auto kTrafficClasses = std::to_array<TrafficClassTraits>({
    {&rules::ServerLimits::flows_per_second, true, Reason::kAdmitted, Reason::kFlowBudget, 0},
    {&rules::ServerLimits::out_of_state_packets_per_second, true, Reason::kOutOfState, Reason::kOutOfStateBudget, 1},
    {&rules::ServerLimits::query_packets_per_second, true, Reason::kQuery, Reason::kQueryBudget, 2},
    {&rules::ServerLimits::syn_ack_packets_per_second, false, Reason::kReply, Reason::kReplyBudget},
    {&rules::ServerLimits::out_of_state_packets_per_second, false, Reason::kOutOfState, Reason::kOutOfStateBudget},
    {&rules::ServerLimits::reply_packets_per_second, false, Reason::kReply, Reason::kReplyBudget},
    {&rules::ServerLimits::icmp_packets_per_second, false, Reason::kIcmp, Reason::kIcmpBudget},
    {&rules::ServerLimits::challenges_per_second, true, Reason::kChallenged, Reason::kFlowBudget},
    {&rules::ServerLimits::packets_per_second, true, Reason::kProvisional, Reason::kPacketBudget, 3},
    {&rules::ServerLimits::expected_reply_packets_per_second, false, Reason::kExpectedReply,
     Reason::kExpectedReplyBudget},
    {&rules::ServerLimits::active_packets_per_second, true, Reason::kActiveFlow, Reason::kActiveFlowBudget},
});
static_assert(kTrafficClasses.size() == static_cast<size_t>(TrafficClass::kClosedPort));

constexpr const TrafficClassTraits& get_traits(TrafficClass traffic_class) {
  return kTrafficClasses[static_cast<size_t>(traffic_class)];
}
constexpr bool starts_flow(TrafficClass traffic_class) { return traffic_class == TrafficClass::kNewFlow; }
constexpr bool records_attempts(TrafficClass traffic_class) { return traffic_class <= TrafficClass::kOutOfStateReply; }

inline bool is_initial_syn(const Packet& packet) { return (packet.tcp_flags & (kTcpSyn | kTcpAck)) == kTcpSyn; }

/// Returns false for an unspecified, loopback, multicast or broadcast address, from which a SYN must be ignored
/// (RFC 9293, section 3.9.2.3). The operators are bitwise, because a flood makes the result unpredictable.
inline bool is_valid_source(const Address& address) {
  if (!address.is_ipv4()) return address.high != 0 && address.high >> 56 != 0xff;
  const uint32_t network = address.to_ipv4() >> 24;
  return (int{network != 0} & int{network != 127} & int{network >> 4 != 0xe} & int{address.to_ipv4() != UINT32_MAX}) !=
         0;
}

inline bool may_start_udp_flow(const Packet& packet, const rules::Profile& profile) {
  return !rules::is_reflector_port(packet.source_port) &&
         profile.is_valid_first_packet(packet.get_payload(), packet.payload_length);
}

/// Returns the class of a TCP or UDP packet to `service` whose flow has no entry in the FlowCache.
inline TrafficClass classify_traffic(const Packet& packet, const rules::CompiledService& service) {
  const bool is_udp = packet.protocol == kProtocolUdp;
  if (!is_udp && (packet.tcp_flags & (kTcpSyn | kTcpAck)) == (kTcpSyn | kTcpAck)) return TrafficClass::kSynAck;
  if (service.is_open) {
    if (!is_udp) return is_initial_syn(packet) ? TrafficClass::kNewFlow : TrafficClass::kOutOfState;
    const bool is_query = service.profile->is_query(packet.get_payload(), packet.payload_length);
    return is_query ? TrafficClass::kQuery : TrafficClass::kNewFlow;
  }
  if (packet.destination_port < kEphemeralPortMin || is_initial_syn(packet)) return TrafficClass::kClosedPort;
  return is_udp ? TrafficClass::kReply : TrafficClass::kOutOfStateReply;
}

}  // namespace seawall::filter
