#pragma once

#include <array>
#include <cstdint>

#include "config/rotating_key.h"
#include "rules/model/profile.h"
#include "session/query_probe.h"
#include "session/tick.h"

namespace seawall::filter {

/// One cached query of one port of a server.
struct QueryKey {
  Endpoint server;
  size_t query_index = 0;  ///< In Profile::get_cached_queries().
};

/// Determines the source and the nonce of a probe. It is a MAC of the QueryKey and of the cluster's tick, so every
/// filter can verify the reply to any filter's probe for 4 to 8 s, without state.
struct ProbeToken {
  /// The salt selects the probe's address, because servers limit the queries of each address.
  static constexpr uint64_t kSaltCount = 8;

  uint64_t value = 0;

  static uint32_t to_epoch(Tick tick) { return tick.value >> 4; }
  static ProbeToken compute(const SecretKey& secret, const QueryKey& key, uint32_t epoch, uint64_t salt);

  Endpoint get_source(bool is_ipv4) const {
    constexpr uint16_t kPortMin = 16384;
    Address address = is_ipv4 ? kFirstIpv4ProbeAddress : kFirstIpv6ProbeAddress;
    address.low += value % kProbeAddressCount;
    return {address, static_cast<uint16_t>(kPortMin + (value >> 8 & 0xff'ffff) % (0x1'0000 - kPortMin))};
  }

  /// Returns lower-case letters, which are valid as text and as a positive number.
  std::array<uint8_t, rules::CachedQuery::kNonceSizeMax> get_nonce() const {
    std::array<uint8_t, rules::CachedQuery::kNonceSizeMax> nonce{};
    for (size_t index = 0; index < nonce.size(); ++index) nonce[index] = 'a' + (value >> (32 + 4 * index) & 0xf);
    return nonce;
  }
};

/// Returns the token of the recent probe for `key` that had `source`.
std::optional<ProbeToken> find_probe_token(const AcceptedKeys& secrets, const QueryKey& key, const Endpoint& source,
                                           Tick tick);

}  // namespace seawall::filter
