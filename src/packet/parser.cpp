#include "packet/parser.h"

#include <utility>

namespace seawall {

// A source-routed packet goes on to a destination that no rule has seen (RFC 7126, sections 4.3 and 4.4).
bool packet_detail::are_ipv4_options_acceptable(ByteView options) {
  constexpr uint8_t kEndOfList = 0;
  constexpr uint8_t kNoOperation = 1;
  constexpr uint8_t kLooseSourceRoute = 131;
  constexpr uint8_t kStrictSourceRoute = 137;
  while (!options.empty() && options[0] != kEndOfList) {
    if (options[0] == kLooseSourceRoute || options[0] == kStrictSourceRoute) return false;
    const bool has_length = options[0] != kNoOperation;
    if (has_length && (options.size() < 2 || options[1] < 2 || options[1] > options.size())) return false;
    options = options.subspan(has_length ? options[1] : 1);
  }
  return true;
}

ParseResult packet_detail::skip_extension_headers(ByteView captured, HeaderChain& chain) {
  constexpr size_t kUnitSize = 8;
  bool has_fragment_header = false;
  for (int count = 0; is_extension_header(chain.protocol) && chain.fragment != Fragment::kLater; ++count) {
    if (count == kExtensionHeaderCountMax || chain.offset + kUnitSize > captured.size()) {
      return ParseResult::kMalformedTransport;
    }
    const uint8_t* header = &captured[chain.offset];
    // Hop-by-hop options come first, and there is one fragment header at most (RFC 8200, section 4.1).
    if (chain.protocol == kProtocolHopByHop && count > 0) return ParseResult::kMalformedTransport;
    // With segments left, the destination address is not the final one (section 4.4).
    if (chain.protocol == kProtocolRouting && header[3] != 0) return ParseResult::kMalformedTransport;
    if (chain.protocol == kProtocolFragment) {
      if (std::exchange(has_fragment_header, true)) return ParseResult::kMalformedTransport;
      const uint16_t field = load_big_endian_16(header + 2);
      if (field >> 3 != 0) {
        chain.fragment = Fragment::kLater;
      } else if ((field & 1) != 0) {
        chain.fragment = Fragment::kFirst;
      }
      chain.offset += kUnitSize;
    } else {
      chain.offset += (size_t{header[1]} + 1) * kUnitSize;
    }
    chain.protocol = header[0];
  }
  return ParseResult::kOk;
}

[[gnu::flatten]] ParseResult packet_detail::parse_unusual_datagram(ByteView bytes, Packet& packet,
                                                                   Truncation truncation) {
  if (visit_plain_fragment(bytes, [&](const Packet& parsed) { packet = parsed; })) return ParseResult::kOk;
  return parse_any_datagram(bytes, packet, truncation);
}

bool parse_quoted_packet(const Packet& error, Packet& quoted) {
  const ByteView bytes = error.get_payload();
  size_t offset = 0;
  const ParseResult result = error.is_ipv4() ? packet_detail::parse_ipv4_header(bytes, quoted, offset)
                                             : packet_detail::parse_ipv6_header(bytes, quoted, offset);
  if (result != ParseResult::kOk) return false;
  quoted.source_port = quoted.destination_port = 0;
  if (!quoted.has_ports()) return true;
  if (offset + 4 > bytes.size()) return false;
  quoted.source_port = load_big_endian_16(&bytes[offset]);
  quoted.destination_port = load_big_endian_16(&bytes[offset + 2]);
  return true;
}

}  // namespace seawall
