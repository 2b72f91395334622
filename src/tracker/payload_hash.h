#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "base/keyed_hash.h"

// Two mirrors may truncate one packet differently. The high half of a payload hash therefore covers the length and a
// prefix that every copy has. The low half covers the whole payload, and is zero for a truncated copy.
namespace seawall::tracker {

/// `payload` may be truncated from `length` bytes.
inline uint32_t hash_payload_prefix(ByteView payload, size_t length) {
  constexpr size_t kPrefixSize = 32;  // A frame of 112 bytes has these even with IPv6 and two VLAN tags.
  return static_cast<uint32_t>(XXH3_64bits_withSeed(payload.data(), std::min(payload.size(), kPrefixSize), length));
}

inline uint32_t hash_remote_payload(ByteView payload, size_t length) {
  const uint16_t whole_hash = payload.size() == length ? XXH3_64bits(payload.data(), length) | 1U : 0;
  return hash_payload_prefix(payload, length) << 16U | whole_hash;
}

/// What a half-open flow stores of a result of hash_remote_payload.
struct ShortPayloadHash {
  static constexpr unsigned kBitCount = 29;
  static constexpr unsigned kWholeBitCount = kBitCount - 16;
  static constexpr uint32_t kWholeMask = (1U << kWholeBitCount) - 1;

  uint32_t value;

  static ShortPayloadHash from_hash(uint32_t hash) {
    const uint32_t whole_hash = static_cast<uint16_t>(hash);
    return {hash >> 16U << kWholeBitCount | (whole_hash == 0 ? 0 : whole_hash % kWholeMask + 1)};
  }
  bool is_whole() const { return (value & kWholeMask) != 0; }
  /// Returns false if the two may stem from copies of one packet.
  bool is_distinct_from(ShortPayloadHash other) const {
    return (value ^ other.value) >> (is_whole() && other.is_whole() ? 0U : kWholeBitCount) != 0;
  }
};

}  // namespace seawall::tracker
