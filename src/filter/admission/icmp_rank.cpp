#include "filter/admission/icmp_rank.h"

#include "packet/parser.h"

namespace seawall::filter {
namespace {

constexpr uint16_t kTraceroutePortMin = 33434;
constexpr uint16_t kTraceroutePortMax = 33689;

bool is_traceroute_reply(const Packet& error, const Packet& quoted) {
  const bool is_time_exceeded = error.get_icmp_type() == (error.is_ipv4() ? 11 : 3);
  return is_time_exceeded || (quoted.protocol == kProtocolUdp && quoted.destination_port >= kTraceroutePortMin &&
                              quoted.destination_port <= kTraceroutePortMax);
}

/// Returns whether `rules` let in the flow to which the outbound packet `quoted` replies.
bool is_admissible_flow(const Packet& quoted, const rules::RuleSet& rules) {
  if (quoted.has_ports() &&
      rules.find_server(quoted.source).policy->find_service(Transport{quoted.protocol}, quoted.source_port).is_open) {
    return true;
  }
  return rules.may_allow_flow({.source = quoted.destination,
                               .destination = quoted.source,
                               .source_port = quoted.destination_port,
                               .destination_port = quoted.source_port,
                               .protocol = quoted.protocol});
}

}  // namespace

std::optional<Rank> rank_icmp(const Packet& packet, const SharedState& state, const rules::RuleSet& rules,
                              FlowCache::Time now) {
  if (packet.is_echo_request() || packet.is_echo_reply()) return Rank::kFirstAttempt;
  Packet quoted{};
  if (!packet.is_icmp_error() || !parse_quoted_packet(packet, quoted) || quoted.source != packet.destination)
    return std::nullopt;
  if (quoted.has_ports()) {
    const SessionKey key{quoted.destination, quoted.source, quoted.destination_port, quoted.source_port,
                         Transport{quoted.protocol}};
    if (state.table.find(key)) return Rank::kVerified;
    if (state.flow_cache.locate_flow(state.hash_flow(key)).touch_entry(now)) return Rank::kRetry;
  } else if (quoted.fragment == Fragment::kLater &&
             state.address_index.find(quoted.destination, quoted.source) != PairLevel::kNone) {
    return Rank::kRetry;
  }
  if (quoted.is_icmp() || is_traceroute_reply(packet, quoted)) return Rank::kFirstAttempt;
  // Routers hash an error by its own addresses, so it rarely reaches the filter that passed its flow.
  return is_admissible_flow(quoted, rules) ? std::optional(Rank::kOverAllowance) : std::nullopt;
}

}  // namespace seawall::filter
