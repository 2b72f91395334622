#include "tracker/mirror_intake.h"

#include <algorithm>

#include "base/branchless.h"
#include "packet/datagram_groups.h"
#include "packet/parser.h"
#include "packet/thinning_marker.h"
#include "session/hint.h"
#include "tracker/payload_hash.h"
#include "tracker/status_request.h"
#include "tracker/token.h"

namespace seawall::tracker {
namespace {

/// Has no branch, because the two directions alternate unpredictably.
[[gnu::always_inline]] inline SessionKey make_key(const Packet& packet, bool is_outbound) {
  const uint64_t mask = -to_opaque_count(is_outbound);
  const uint64_t high = (packet.source.high ^ packet.destination.high) & mask;
  const uint64_t low = (packet.source.low ^ packet.destination.low) & mask;
  const auto port = static_cast<uint16_t>((packet.source_port ^ packet.destination_port) & mask);
  return {{packet.source.high ^ high, packet.source.low ^ low},
          {packet.destination.high ^ high, packet.destination.low ^ low},
          static_cast<uint16_t>(packet.source_port ^ port),
          static_cast<uint16_t>(packet.destination_port ^ port),
          Transport{packet.protocol}};
}

Counter get_direction_counter(bool is_outbound) {
  return is_outbound ? Counter::kOutboundPackets : Counter::kInboundPackets;
}

/// Returns whether the UDP `summary` describes its payload by the PayloadChangeCache.
bool needs_change_bit(const FlowSummary& summary, const rules::Profile& profile) {
  return summary.is_outbound && !summary.has_token && profile.needs_repair();
}

}  // namespace

std::span<FlowSummary> MirrorIntake::process_datagrams(std::span<const ByteView> datagrams, const rules::RuleSet* rules,
                                                       ObserverMode mode, SummaryShedder* shedder) {
  SEAWALL_ASSERT(datagrams.size() <= kBatchSizeMax);
  requests_.clear();
  fragment_senders_.clear();
  source_notices_.clear();
  probe_reply_collector_.clear();
  if (rules == nullptr) {
    observe_both_directions(datagrams, mode);
    return {};
  }
  parse_datagrams(datagrams, *rules);
  table_.observe_hashed(std::span(hashed_keys_).first(count_), mode, std::span(hits_).first(count_));
  if (rules->get_version() != rule_version_) {
    rule_version_ = rules->get_version();
    needs_closed_flows_ = SourceNoticeCollector::needs_closed_flows(*rules);
    can_upgrade_ = std::ranges::any_of(rules->get_spec().profiles,
                                       [](const auto& entry) { return entry.second.has_strong_proof(); });
    checks_tcp_handshakes_ = std::ranges::any_of(rules->get_spec().profiles,
                                                 [](const auto& entry) { return entry.second.checks_tcp_handshake(); });
  }

  if (needs_closed_flows_) collect_closed_flows(*rules);
  select_candidates();
  if (shedder != nullptr) {
    sample_sessions(*shedder);
    shed_candidates(*shedder);
  }
  check_prefixes(*rules);
  find_services(*rules, shedder != nullptr || checks_tcp_handshakes_);
  std::span<FlowSummary> summaries = summarize_candidates(datagrams, *rules, shedder);
  if (shedder != nullptr) summaries = summaries.first(select_summaries(summaries, *shedder));
  counters_[Counter::kSummariesCreated] += summaries.size();
  return summaries;
}

void MirrorIntake::parse_datagrams(std::span<const ByteView> datagrams, const rules::RuleSet& rules) {
  count_ = 0;
  const DatagramGroups<kBatchSizeMax> groups(datagrams);
  for (const bool is_tcp : {true, false}) {
    parse_group<true>(groups.get_indexes(true, is_tcp), datagrams.data(), rules);
    parse_group<false>(groups.get_indexes(false, is_tcp), datagrams.data(), rules);
  }
}

template <bool IsIpv4>
void MirrorIntake::parse_group(std::span<const uint16_t> indexes, const ByteView* datagrams,
                               const rules::RuleSet& rules) {
  const KeyedHash hash = table_.get_key_hash();  // A copy, which the stores below cannot alias.
  size_t count = count_;
  const auto add_packet = [&](const Packet& packet, uint16_t index, bool is_known_ipv4) __attribute__((always_inline)) {
    const rules::CompiledPrefix* source_prefix = rules.find_prefix(packet.source);
    SessionKey key = make_key(packet, source_prefix != nullptr);
    if (is_known_ipv4) {  // No change, but the compiler then drops the code for IPv6.
      key.remote = Address::from_ipv4(key.remote.to_ipv4());
      key.server = Address::from_ipv4(key.server.to_ipv4());
    }
    MirroredPacket& mirrored = packets_[count];
    mirrored = {key,
                source_prefix,
                packet.transport_header,
                packet.payload,
                packet.payload_length,
                packet.captured_payload_length,
                packet.tcp_flags,
                index};
    hashed_keys_[count++].assign_key(hash, key, mirrored.key.remote, mirrored.key.server);
  };
  for (const uint16_t index : indexes) {
    Packet plain;  // NOLINT(*-member-init): the parser sets every member
    if (parse_plain_datagram<IsIpv4>(datagrams[index], plain, Truncation::kAllow)) [[likely]] {
      add_packet(plain, index, IsIpv4);
    } else if (Packet unusual{}; parse_unusual_datagram(datagrams[index], unusual, rules)) {
      add_packet(unusual, index, false);
    }
  }
  count_ = count;
}

[[gnu::noinline]] bool MirrorIntake::parse_unusual_datagram(ByteView datagram, Packet& packet,
                                                            const rules::RuleSet& rules) {
  if (const ParseResult result = parse_datagram(datagram, packet, Truncation::kAllow); result != ParseResult::kOk) {
    ++counters_[result == ParseResult::kNotIp ? Counter::kUnprotectedPackets : Counter::kMalformedPackets];
    return false;
  }
  if (packet.has_ports()) {
    if (const SessionKey key = make_key(packet, false); packet.fragment == Fragment::kFirst && table_.find(key))
      fragment_senders_.push_back(key);
    return true;
  }
  const bool is_outbound = rules.is_protected(packet.source);
  const bool has_direction = is_outbound != rules.is_protected(packet.destination);
  ++counters_[has_direction ? get_direction_counter(is_outbound) : Counter::kUnprotectedPackets];
  return false;
}

// After a remote's FIN, the server may keep the connection. A remote's RST gets no answer, so it must count.
void MirrorIntake::collect_closed_flows(const rules::RuleSet& rules) {
  for (const MirroredPacket& packet : std::span(packets_).first(count_)) {
    if ((packet.tcp_flags & (packet.is_outbound() ? kTcpFin | kTcpRst : kTcpRst)) != 0) [[unlikely]] {
      source_notices_.add_notice({packet.key, SourceEvent::kFlowClosed}, rules);
    }
  }
}

void MirrorIntake::select_candidates() {
  const ProofLevel final_level = can_upgrade_ ? ProofLevel::kStrong : ProofLevel::kWeak;
  const size_t count = count_;
  size_t hit_count = 0;
  size_t outbound_count = 0;
  size_t candidate_count = 0;
  for (size_t index = 0; index < count; ++index) {
    hit_count += static_cast<size_t>(static_cast<bool>(hits_[index]));
    outbound_count += static_cast<size_t>(packets_[index].is_outbound());
    candidates_[candidate_count].index = index;
    candidate_count += to_opaque_count(hits_[index].proof < final_level);
  }
  candidate_count_ = candidate_count;
  counters_[Counter::kSessionPackets] += hit_count;
  counters_[Counter::kOutboundPackets] += outbound_count;
  counters_[Counter::kInboundPackets] += count - outbound_count;
}

[[gnu::flatten]] void MirrorIntake::check_prefixes(const rules::RuleSet& rules) {
  size_t kept_count = 0;
  for (size_t position = 0, count = candidate_count_; position < count; ++position) {
    const size_t index = candidates_[position].index;
    const MirroredPacket& packet = packets_[index];
    const size_t is_outbound = to_opaque_count(packet.is_outbound());
    const std::array prefixes{rules.find_prefix(*std::array{&packet.key.server, &packet.key.remote}[is_outbound]),
                              packet.source_prefix};
    const rules::CompiledPrefix* prefix = prefixes[is_outbound];
    // A packet between protected addresses may be an inbound one that forges a server's reply.
    if (prefix == nullptr || prefixes[1 - is_outbound] != nullptr) [[unlikely]] {
      --counters_[get_direction_counter(packet.is_outbound())];
      ++counters_[Counter::kUnprotectedPackets];
    } else if (prefix->mode != rules::Mode::kBypass) {
      if (packet.key.transport == Transport::kUdp) rules.prefetch_server(*prefix, packet.key.server);
      candidates_[kept_count++] = {index, prefix, nullptr};
    }
  }
  candidate_count_ = kept_count;
}

[[gnu::flatten]] void MirrorIntake::find_services(const rules::RuleSet& rules, bool includes_tcp) {
  for (Candidate& candidate : std::span(candidates_).first(candidate_count_)) {
    const MirroredPacket& packet = packets_[candidate.index];
    const SessionKey& key = packet.key;
    if (key.transport == Transport::kTcp && !includes_tcp) continue;
    candidate.service =
        &rules.find_server(*candidate.prefix, key.server).policy->find_service(key.transport, key.server_port);
    if (key.transport == Transport::kTcp) continue;
    if (candidate.service->profile->companion)
      address_index_.prefetch(address_index_.hash_pair(key.remote, key.server));
  }
}

[[gnu::flatten]] void MirrorIntake::shed_candidates(SummaryShedder& shedder) {
  size_t kept_count = 0;
  for (const Candidate& candidate : std::span(candidates_).first(candidate_count_)) {
    const size_t index = candidate.index;
    const MirroredPacket& packet = packets_[index];
    const bool is_shed =
        packet.key.transport == Transport::kUdp && !packet.is_outbound() && !hits_[index] &&
        shedder.try_shed_udp_packet(packet.key, hashed_keys_[index].hash,
                                    {packet.payload, packet.captured_payload_length}, packet.payload_length);
    if (!is_shed) candidates_[kept_count++].index = index;
  }
  candidate_count_ = kept_count;
}

void MirrorIntake::sample_sessions(SummaryShedder& shedder) {
  for (; next_sample_index_ < count_; next_sample_index_ += SummaryShedder::kSessionSamplePeriod) {
    if (hits_[next_sample_index_]) shedder.add_session_sample(packets_[next_sample_index_].key.server);
  }
  next_sample_index_ -= count_;
}

[[gnu::flatten]] std::span<FlowSummary> MirrorIntake::summarize_candidates(std::span<const ByteView> datagrams,
                                                                           const rules::RuleSet& rules,
                                                                           const SummaryShedder* shedder) {
  FlowSummary* summary = summaries_.data();
  for (const Candidate candidate : std::span(candidates_).first(candidate_count_)) {
    const MirroredPacket& packet = packets_[candidate.index];
    const SessionKey& key = packet.key;
    const FlowSummary* const own_summary = summary;
    summary->key = key;  // Field by field: GCC copies a braced value through the stack, which stalls.
    summary->token = summary->payload_hash = 0;
    summary->is_outbound = packet.is_outbound();
    summary->has_token = summary->is_handshake = summary->is_companion = summary->is_bare_acknowledgement = false;
    summary->is_no_login = false;
    summary->is_upgrade = static_cast<bool>(hits_[candidate.index]);
    const auto find_service = [&]() -> const rules::CompiledService& {
      if (candidate.service != nullptr) return *candidate.service;
      return rules.find_server(*candidate.prefix, key.server).policy->find_service(key.transport, key.server_port);
    };
    if (key.transport == Transport::kTcp) {
      const bool is_kept = summarize_tcp(packet, *summary);
      if (checks_tcp_handshakes_ && !packet.is_outbound() && packet.payload_length != 0) {
        const std::optional<rules::PatternList>& patterns = find_service().profile->tcp_handshakes;
        const ByteView payload(packet.payload, packet.captured_payload_length);
        summary->is_handshake = patterns && patterns->matches(payload, packet.payload_length);
        summary->is_no_login = summary->is_handshake && is_minecraft_status_request(payload);
      }
      summary += to_opaque_count(is_kept);
      // A SYN-ACK or a RST may answer a spoofed packet. Any other segment from a closed port belongs to a connection.
      const int flags = packet.tcp_flags & (kTcpSyn | kTcpAck | kTcpRst);
      if ((int{packet.is_outbound()} & (int{flags == kTcpSyn} | int{flags == kTcpAck})) != 0) [[unlikely]] {
        if (flags == kTcpSyn || !find_service().is_open) requests_.push_back(key);
      }
    } else if (is_probe_address(key.remote)) [[unlikely]] {
      ++counters_[Counter::kQueryPackets];
      if (!packet.is_outbound()) continue;
      probe_reply_collector_.add_reply(key, find_service(), packet.transport_header, packet.captured_payload_length);
    } else {
      const rules::CompiledService& service = *candidate.service;
      if (!service.is_open) [[unlikely]] {
        if (!record_closed_port_packet(candidate)) continue;
      }
      if (summarize_udp(packet, *service.profile, *summary)) {
        const uint64_t flow_hash = hashed_keys_[candidate.index].hash;
        if (needs_change_bit(*summary, *service.profile)) {
          payload_changes_.prefetch_flow(flow_hash);
          if (shedder == nullptr) unhashed_summaries_.emplace_back(candidate, summary);
        } else if (shedder == nullptr) {
          hash_payload(packet, flow_hash, *service.profile, *summary);
        }
        ++summary;
      }
    }
    if (shedder != nullptr) {
      if (summary == own_summary) continue;
      candidates_[own_summary - summaries_.data()] = candidate;
      shedder->prefetch_load(*own_summary, *candidate.service);
      continue;
    }
    // The owner measures the rate of an active flow by its summaries, so the omitted packets get duplicates.
    const ByteView datagram = datagrams[packet.datagram_index];
    if (has_thinning_marker(datagram) && summary != own_summary && !packet.is_outbound()) [[unlikely]] {
      summary = std::fill_n(summary, find_thinning_marker(datagram)->omitted_count, *own_summary);
    }
  }
  for (const auto& [candidate, outbound_summary] : unhashed_summaries_) {
    hash_payload(packets_[candidate.index], hashed_keys_[candidate.index].hash, *candidate.service->profile,
                 *outbound_summary);
  }
  unhashed_summaries_.clear();
  return {summaries_.data(), summary};
}

[[gnu::flatten]] size_t MirrorIntake::select_summaries(std::span<FlowSummary> summaries, SummaryShedder& shedder) {
  size_t kept_count = 0;
  for (size_t position = 0; position < summaries.size(); ++position) {
    const Candidate& candidate = candidates_[position];
    const uint64_t flow_hash = hashed_keys_[candidate.index].hash;
    if (!shedder.select_summary(summaries[position], *candidate.service, flow_hash)) continue;
    FlowSummary& summary = summaries[kept_count++] = summaries[position];
    if (summary.key.transport == Transport::kUdp) {
      hash_payload(packets_[candidate.index], flow_hash, *candidate.service->profile, summary);
    }
  }
  return kept_count;
}

/// A RST copies its number from the packet that it answers, and a bare SYN acknowledges nothing.
inline bool MirrorIntake::summarize_tcp(const MirroredPacket& mirrored, FlowSummary& summary) {
  const Packet packet{.transport_header = mirrored.transport_header,
                      .payload_length = mirrored.payload_length,
                      .tcp_flags = mirrored.tcp_flags};
  summary.has_token = true;
  if (!summary.is_outbound) {
    summary.token = packet.get_tcp_acknowledgement();
    return (packet.tcp_flags & (kTcpRst | kTcpAck)) == kTcpAck;
  }
  summary.token = packet.get_tcp_segment_end();
  summary.is_handshake = (packet.tcp_flags & kTcpSyn) != 0;
  summary.is_no_login = (packet.tcp_flags & (kTcpSyn | kTcpAck)) == kTcpSyn;
  summary.is_bare_acknowledgement = summary.token == packet.get_tcp_sequence();
  return (packet.tcp_flags & kTcpRst) == 0;
}

void MirrorIntake::observe_both_directions(std::span<const ByteView> datagrams, ObserverMode mode) {
  std::array<SessionKey, kBatchSizeMax> keys;
  for (const bool is_outbound : {false, true}) {
    size_t count = 0;
    for (const ByteView datagram : datagrams) {
      Packet packet{};
      if (parse_datagram(datagram, packet, Truncation::kAllow) != ParseResult::kOk || !packet.has_ports()) continue;
      keys[count++] = make_key(packet, is_outbound);
    }
    table_.observe(std::span(keys).first(count), mode, std::span(hits_).first(count));
  }
}

[[gnu::noinline]] bool MirrorIntake::record_closed_port_packet(const Candidate& candidate) {
  const MirroredPacket& packet = packets_[candidate.index];
  if (packet.is_outbound()) requests_.push_back(packet.key);
  // Filters pass some UDP to a closed ephemeral port, because it may be a reply that is faster than its hint.
  if (packet.key.server_port < kEphemeralPortMin || candidate.prefix->mode == rules::Mode::kObserve) return true;
  return !closed_port_flows_.record_packet(hashed_keys_[candidate.index].hash, packet.is_outbound(), now_);
}

inline bool MirrorIntake::summarize_udp(const MirroredPacket& packet, const rules::Profile& profile,
                                        FlowSummary& summary) {
  const SessionKey& key = summary.key;
  if (!profile.has_strong_proof() && summary.is_upgrade) return false;

  const ByteView payload(packet.payload, packet.captured_payload_length);
  const size_t length = packet.payload_length;
  // A filter's A2S challenge has the server's address, but shows nothing about the server.
  const bool is_challenge =
      summary.is_outbound && length == 9 && to_string_view(payload).starts_with("\xff\xff\xff\xff\x41");
  if (is_challenge || (summary.is_outbound ? profile.query_replies : profile.queries).matches(payload, length)) {
    ++counters_[Counter::kQueryPackets];
    return false;
  }
  if (const auto& locations = summary.is_outbound ? profile.server_tokens : profile.remote_tokens; !locations.empty()) {
    if (const std::optional<ByteView> token = find_token(locations, payload, length)) {
      const bool is_usable = !token->empty() && !(summary.is_outbound && quic_checker_.is_keyed_by(payload, *token));
      summary.has_token = is_usable || summary.is_outbound;
      summary.token = is_usable ? XXH3_64bits(token->data(), token->size()) : kUnusableToken;
    }
  }
  summary.is_handshake = summary.is_outbound && profile.verdicts.matches(payload, length);
  summary.is_companion = profile.companion && address_index_.find(key.remote, key.server) == PairLevel::kStrongTcp;
  return !summary.is_upgrade || summary.has_token || summary.is_handshake || summary.is_companion;
}

inline void MirrorIntake::hash_payload(const MirroredPacket& packet, uint64_t flow_hash, const rules::Profile& profile,
                                       FlowSummary& summary) {
  if (summary.is_outbound && !needs_change_bit(summary, profile)) return;
  const ByteView payload(packet.payload, packet.captured_payload_length);
  summary.payload_hash = summary.is_outbound ? payload_changes_.compute_change_bit(
                                                   flow_hash, hash_payload_prefix(payload, packet.payload_length))
                                             : hash_remote_payload(payload, packet.payload_length);
}

}  // namespace seawall::tracker
