#pragma once

#include <cstdint>

#include "base/address.h"
#include "base/bytes.h"
#include "session/key.h"

// A probe is a server-browser query that a filter sends to a flooded server, to cache its reply. Probes come from
// 192.0.0.192/26 and 100::ffff:c000:c0/122, which the Internet does not route (RFC 6890, RFC 6666), so only the mirror
// receives the replies.
namespace seawall {

inline constexpr uint64_t kProbeAddressCount = 64;
inline constexpr Address kFirstIpv4ProbeAddress = Address::from_ipv4(0xc00000c0);
/// It has the low word of the IPv4 address, so that one comparison excludes both ranges.
inline constexpr Address kFirstIpv6ProbeAddress{uint64_t{0x0100} << 48, kFirstIpv4ProbeAddress.low};

/// The largest UDP payload that is cached. With the bytes that it copies from a query, it fits into 1,500 bytes of
/// IPv6.
inline constexpr size_t kProbeReplySizeMax = 1400;

constexpr bool is_probe_address(const Address& address) {
  return address.low - kFirstIpv4ProbeAddress.low < kProbeAddressCount &&
         (address.high == kFirstIpv4ProbeAddress.high || address.high == kFirstIpv6ProbeAddress.high);
}

/// A server's UDP datagram to a probe address.
struct ProbeReply {
  SessionKey key;
  Bytes payload;                  ///< Empty if it is too large, or if the mirror has only a part of it.
  uint16_t age_milliseconds = 0;  ///< Not 0 if a filter passes it on.

  bool operator==(const ProbeReply&) const = default;
};

}  // namespace seawall
