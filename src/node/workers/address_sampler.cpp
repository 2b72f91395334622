#include "node/workers/address_sampler.h"

#include "packet/parser.h"
#include "packet/thinning_marker.h"

namespace seawall {

bool AddressSampler::Sample::is_from_internet(const rules::RuleSet& rules) const {
  static const std::array kPrivatePrefixes{parse_prefix("10.0.0.0/8"),     parse_prefix("172.16.0.0/12"),
                                           parse_prefix("192.168.0.0/16"), parse_prefix("169.254.0.0/16"),
                                           parse_prefix("fc00::/7"),       parse_prefix("fe80::/10")};
  return !rules.is_protected(source) &&
         std::ranges::none_of(kPrivatePrefixes, [&](const Prefix& prefix) { return prefix.contains(source); });
}

void AddressSampler::store_sample(ByteView datagram, TrafficStage stage, const Address& mirror_source, Instant now) {
  constexpr uint32_t kPacketSizeMax = 1500;  // A tap's network card may have merged several packets into a larger one.
  const uint32_t gap = spacing_.get_gap();
  spacing_.count_sample(gap);
  Packet packet{};
  const ParseResult result =
      stage == TrafficStage::kNone ? ParseResult::kNotIp : parse_datagram(datagram, packet, Truncation::kAllow);
  if (result != ParseResult::kOk && result != ParseResult::kMalformedTransport)
    return ring_.append_value({.time = now, .period = gap});
  const uint32_t segment_count = std::max((packet.ip_length + kPacketSizeMax - 1) / kPacketSizeMax, 1U);
  const auto marker = stage == TrafficStage::kMirrored ? find_thinning_marker(datagram) : std::nullopt;
  Sample sample{.source = packet.source,
                .destination = packet.destination,
                .time = now,
                .period = gap,
                .packet_count = gap * segment_count * (marker ? marker->weight : 1),
                .ip_length = packet.ip_length / segment_count,
                .protocol = kMalformedProtocol,
                .stage = stage,
                .mirror_source = mirror_source};
  if (result == ParseResult::kOk) {
    sample.source_port = packet.source_port;
    sample.destination_port = packet.destination_port;
    sample.protocol = packet.protocol;
    sample.flags = packet.is_icmp() && packet.is_icmp_error() ? kIcmpErrorFlag : packet.tcp_flags;
    sample.fragment = packet.fragment;
  }
  if (sample.has_ports()) sample.period *= uint64_t{segment_count} * (marker ? thinning::kSamplePeriod : 1);
  ring_.append_value(sample);
}

}  // namespace seawall
