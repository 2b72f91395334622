#pragma once

#include <array>
#include <cstring>

#include "base/bytes.h"
#include "tracker/flow_summary.h"

// A summary is: flags (1 byte), two addresses (8 or 32), two ports (4), token (0, 4 or 8), payload hash (0 or 4).
//
// These functions run per flood packet. They check bounds once per summary, and branch only on the address family.
namespace seawall::tracker {

inline constexpr size_t kSummarySizeMax = 49;

namespace codec_detail {

inline constexpr unsigned kIpv4Flag = 0x01;
/// Outbound: is_bare_acknowledgement or the payload hash. Inbound: IPv6, so that the flags are never zero. In a TCP
/// handshake, is_no_login inverts it, which commit f719d86 ignores.
inline constexpr unsigned kDetailFlag = 0x02;
inline constexpr unsigned kTcpFlag = 0x04;
inline constexpr unsigned kOutboundFlag = 0x08;
inline constexpr unsigned kTokenFlag = 0x10;
inline constexpr unsigned kHandshakeFlag = 0x20;
inline constexpr unsigned kCompanionFlag = 0x40;
inline constexpr unsigned kUpgradeFlag = 0x80;

/// What a summary's flags imply.
struct Layout {
  uint64_t token_mask;
  uint32_t payload_hash_mask;
  uint8_t token_end;
  uint8_t size;
  uint8_t token_shift;  ///< Moves the token to the low end of the 8 bytes before token_end.
  uint8_t outbound_payload_hash;
};

inline constexpr std::array<Layout, 2 * kTokenFlag> kLayouts = [] {
  std::array<Layout, 2 * kTokenFlag> layouts{};
  for (unsigned flags = 0; flags < layouts.size(); ++flags) {
    Layout& layout = layouts[flags];
    const bool has_payload_hash = (flags & (kTcpFlag | kOutboundFlag)) == 0;
    layout.token_shift = (flags & kTcpFlag) != 0 ? 32 : 0;
    layout.token_mask = (flags & kTokenFlag) != 0 ? UINT64_MAX >> layout.token_shift : 0;
    layout.payload_hash_mask = has_payload_hash ? UINT32_MAX : 0;
    layout.token_end = ((flags & kIpv4Flag) != 0 ? 13 : 37) + std::popcount(layout.token_mask) / 8;
    layout.size = layout.token_end + (has_payload_hash ? 4 : 0);
    layout.outbound_payload_hash = (flags & (kTcpFlag | kOutboundFlag | kDetailFlag)) == (kOutboundFlag | kDetailFlag);
  }
  return layouts;
}();

template <typename Value>
uint8_t* store_value(uint8_t* output, const Value& value) {
  std::memcpy(output, &value, sizeof(value));
  return output + sizeof(value);
}

template <typename Value>
Value load_value(const uint8_t* input) {
  Value value;
  std::memcpy(&value, input, sizeof(value));
  return value;
}

}  // namespace codec_detail

/// Returns the encoding's size, which is 17 for most IPv4 packets; its first byte is never zero. May overwrite all
/// kSummarySizeMax bytes at `output`.
inline size_t encode_summary(const FlowSummary& summary, uint8_t* output) {
  using namespace codec_detail;
  const SessionKey& key = summary.key;
  const auto is_outbound = static_cast<unsigned>(summary.is_outbound);
  const unsigned outbound_detail = unsigned{summary.is_bare_acknowledgement} | (summary.payload_hash & is_outbound);
  unsigned flags = outbound_detail * kDetailFlag | unsigned{key.transport == Transport::kTcp} * kTcpFlag |
                   is_outbound * kOutboundFlag | unsigned{summary.has_token} * kTokenFlag |
                   unsigned{summary.is_handshake} * kHandshakeFlag | unsigned{summary.is_companion} * kCompanionFlag |
                   unsigned{summary.is_upgrade} * kUpgradeFlag;
  uint8_t* cursor = output + 1;
  if (key.is_ipv4()) {
    flags |= kIpv4Flag;
    cursor = store_value(store_value(cursor, key.remote.to_ipv4()), key.server.to_ipv4());
  } else {
    flags |= (1 - is_outbound) * kDetailFlag;
    cursor = store_value(store_value(cursor, key.remote), key.server);
  }
  flags ^= unsigned{summary.is_no_login} * kDetailFlag;
  const Layout& layout = kLayouts[flags % kLayouts.size()];
  store_value(output, static_cast<uint8_t>(flags));
  store_value(store_value(store_value(cursor, key.remote_port), key.server_port), summary.token);
  store_value(output + layout.token_end, summary.payload_hash);
  return layout.size;
}

/// Decodes one summary and removes it from `input`. Returns false at padding, at the end, or if it is truncated.
inline bool decode_summary(ByteView& input, FlowSummary& summary) {
  using namespace codec_detail;
  if (input.empty()) return false;
  const uint8_t* bytes = input.data();
  const unsigned flags = bytes[0];
  const Layout& layout = kLayouts[flags % kLayouts.size()];
  if (flags == 0 || input.size() < layout.size) return false;
  input = input.subspan(layout.size);
  SessionKey& key = summary.key;
  const uint8_t* ports = bytes + 1;
  if ((flags & kIpv4Flag) != 0) {
    key.remote = Address::from_ipv4(load_value<uint32_t>(bytes + 1));
    key.server = Address::from_ipv4(load_value<uint32_t>(bytes + 5));
    ports += 2 * sizeof(uint32_t);
  } else {
    key.remote = load_value<Address>(bytes + 1);
    key.server = load_value<Address>(bytes + 17);
    ports += 2 * sizeof(Address);
  }
  key.remote_port = load_value<uint16_t>(ports);
  key.server_port = load_value<uint16_t>(ports + 2);
  key.transport = (flags & kTcpFlag) != 0 ? Transport::kTcp : Transport::kUdp;
  summary.token = load_value<uint64_t>(bytes + layout.token_end - 8) >> layout.token_shift & layout.token_mask;
  summary.payload_hash =
      (load_value<uint32_t>(bytes + layout.size - 4) & layout.payload_hash_mask) | layout.outbound_payload_hash;
  summary.is_outbound = (flags & kOutboundFlag) != 0;
  summary.has_token = (flags & kTokenFlag) != 0;
  summary.is_handshake = (flags & kHandshakeFlag) != 0;
  summary.is_companion = (flags & kCompanionFlag) != 0;
  summary.is_upgrade = (flags & kUpgradeFlag) != 0;
  constexpr unsigned kBareFlags = kTcpFlag | kOutboundFlag | kDetailFlag;
  summary.is_bare_acknowledgement = (flags & (kBareFlags | kHandshakeFlag)) == kBareFlags;
  const bool is_detail_inverted = ((flags & kDetailFlag) != 0) != ((flags & (kOutboundFlag | kIpv4Flag)) == 0);
  summary.is_no_login = (unsigned{(~flags & (kTcpFlag | kHandshakeFlag)) == 0} & unsigned{is_detail_inverted}) != 0;
  return true;
}

}  // namespace seawall::tracker
