#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace seawall::filter {

enum class Disposition : uint8_t { kForward, kChallenge, kDrop, kAnswer };

/// Why a packet is forwarded, challenged, answered or dropped. The order is that of kReasons.
enum class Reason : uint8_t {
  kEstablished,
  kAllowRule,
  kAdmitted,
  kAdmittedKnownAddress,
  kAdmittedRetry,
  kAdmittedVerified,
  kProvisional,
  kActiveFlow,
  kExpectedReply,
  kOutOfState,
  kQuery,
  kReply,
  kFragment,
  kIcmp,
  kBypassMode,
  kLocalBypass,

  kChallenged,
  kAnswered,

  kChallengeAnswer,
  kUnlistedRouter,
  kNotIp,
  kMalformed,
  kNoRuleSet,
  kNotProtected,
  kForgedSource,
  kBlockRule,
  kDenyRule,
  kCustomerRule,
  kRateLimit,
  kSessionCap,
  kClosedPort,
  kOtherProtocol,
  kInvalidTcpFlags,
  kUnrelatedFragment,
  kUnrelatedIcmp,
  kInvalidFirstPacket,
  kPrerequisite,
  kSourceBlocked,
  kSourceConnections,
  kSourceBurst,
  kSourceAllowance,
  kFlowBudget,
  kPacketBudget,
  kActiveFlowBudget,
  kExpectedReplyBudget,
  kOutOfStateBudget,
  kQueryBudget,
  kReflectionLimit,
  kReplyBudget,
  kFragmentBudget,
  kIcmpBudget,
  kSiteBudget,
  kOverload,
};

struct ReasonText {
  std::string_view name;
  std::string_view description;
};

inline constexpr auto kReasons = std::to_array<ReasonText>({
    {"established", "the flow is an established session"},
    {"allow_rule", "an allow rule matches"},
    {"admitted", "a new flow within flows_per_second"},
    {"admitted_known_address",
     "a new flow of rank 2: its address had a weak session with the server, or it retried and had a strong one with "
     "any"},
    {"admitted_retry", "a new flow of rank 3: it retried in time"},
    {"admitted_verified",
     "a new flow of rank 1: it answered the challenge, or its address had a strong session with the server"},
    {"provisional", "an admitted flow that is not yet a session, within packets_per_second"},
    {"active_flow", "a confirmed flow that has no session, within active_packets_per_second"},
    {"expected_reply", "a reply to a request that a tracker saw, within expected_reply_packets_per_second"},
    {"out_of_state", "TCP without SYN or session, within out_of_state_packets_per_second"},
    {"query", "a server-browser query within query_packets_per_second"},
    {"reply",
     "a possible reply to the server's own flow, within reply_packets_per_second or syn_ack_packets_per_second"},
    {"fragment", "a later fragment, which passes with its whole datagram"},
    {"icmp", "a ping, a traceroute reply or an error about an admissible flow, within icmp_packets_per_second"},
    {"bypass_mode", "the destination's prefix is in bypass mode"},
    {"local_bypass", "the filter is in local bypass"},
    {"challenged", "a SYN or an A2S query above its budget is answered with a challenge"},
    {"answered", "a query to a flooded server is answered from the cache"},
    {"challenge_answer", "the RST that answers a challenge is consumed"},
    {"unlisted_router", "the datagram's sender is not a router of cluster.toml"},
    {"not_ip", "the frame is neither IPv4 nor IPv6"},
    {"malformed", "a header is truncated or invalid"},
    {"no_rule_set", "the filter may run no rule set yet"},
    {"not_protected", "the destination is in no protected prefix"},
    {"forged_source", "the source is in a protected prefix or is a probe address, and no allow rule names it"},
    {"block_rule", "a block rule matches"},
    {"deny_rule", "a deny rule matches"},
    {"customer_rule", "a rule of the server's customer matches"},
    {"rate_limit", "the matching rule's packets_per_second is exceeded"},
    {"session_cap", "the session exceeds its rate cap"},
    {"closed_port", "no service of the server has this port"},
    {"other_protocol", "the protocol is not TCP, UDP or ICMP, and no rule allows it"},
    {"invalid_tcp_flags", "no TCP stack sends this combination of flags"},
    {"unrelated_fragment", "a fragment whose datagram stayed incomplete or lost its first fragment"},
    {"unrelated_icmp", "ICMP that is not a ping, a traceroute reply or an error about an admissible flow"},
    {"invalid_first_packet",
     "an unknown address does not start as the profile says or has a reflector's port, above a sixteenth of "
     "flows_per_second"},
    {"prerequisite", "the profile requires a retry or a TCP session first"},
    {"source_blocked", "the source has exceeded source_flows_per_minute at this service, and is blocked for a time"},
    {"source_connections", "the source has source_max_connections open at this service"},
    {"source_burst", "the source starts many flows at once, and must retry after the trackers have counted them"},
    {"source_allowance", "a budget for flows is exceeded, and the source has made too many attempts"},
    {"flow_budget", "the service's flows_per_second is exceeded"},
    {"packet_budget", "the service's packets_per_second is exceeded"},
    {"active_flow_budget", "the service's active_packets_per_second is exceeded"},
    {"expected_reply_budget", "the server's expected_reply_packets_per_second is exceeded"},
    {"out_of_state_budget", "the service's out_of_state_packets_per_second is exceeded"},
    {"query_budget", "the service's query_packets_per_second is exceeded"},
    {"reflection_limit",
     "a cached reply would exceed the limit of its address or network, or go to a reflector's port"},
    {"reply_budget", "the server's reply_packets_per_second or syn_ack_packets_per_second is exceeded"},
    {"fragment_budget", "the server's fragment_packets_per_second is exceeded"},
    {"icmp_budget", "the server's icmp_packets_per_second is exceeded"},
    {"site_budget", "a limit of [site] is exceeded"},
    {"overload", "the worker is overloaded, and the service has had its share of the worker's time"},
});
static_assert(kReasons.size() == static_cast<size_t>(Reason::kOverload) + 1);

constexpr const ReasonText& get_text(Reason reason) { return kReasons[static_cast<size_t>(reason)]; }

constexpr Disposition get_disposition(Reason reason) {
  if (reason < Reason::kChallenged) return Disposition::kForward;
  if (reason > Reason::kAnswered) return Disposition::kDrop;
  return reason == Reason::kChallenged ? Disposition::kChallenge : Disposition::kAnswer;
}

constexpr std::string_view to_string(Disposition disposition) {
  return std::array{"forward", "challenge", "drop", "answer"}[static_cast<size_t>(disposition)];
}

/// The decision about one packet.
struct Verdict {
  static constexpr uint16_t kNoRule = UINT16_MAX;

  Reason reason = Reason::kEstablished;
  /// The destination is in observe mode, so the packet is forwarded although `reason` would not forward it.
  bool is_observed = false;
  uint16_t rule_index = kNoRule;  ///< The rule that decided. For kCustomerRule, among those of the server.

  constexpr bool is_forwarded() const {
    return (static_cast<int>(is_observed) | static_cast<int>(reason < Reason::kChallenged)) != 0;  // Without a branch.
  }
  constexpr Disposition get_disposition() const {
    return is_observed ? Disposition::kForward : filter::get_disposition(reason);
  }
  bool operator==(const Verdict&) const = default;
};

}  // namespace seawall::filter
