#include "filter/queries/probe_token.h"

#include <sodium/crypto_shorthash.h>

namespace seawall::filter {

ProbeToken ProbeToken::compute(const SecretKey& secret, const QueryKey& key, uint32_t epoch, uint64_t salt) {
  salt %= kSaltCount;
  // Its size differs from those of a challenge's inputs, which have the same secret.
  const std::array<uint64_t, 3> input{
      key.server.address.high, key.server.address.low,
      uint64_t{epoch} << 32 | uint64_t{key.server.port} << 16 | key.query_index << 8 | salt};
  uint64_t mac = 0;
  crypto_shorthash(reinterpret_cast<uint8_t*>(&mac), reinterpret_cast<const uint8_t*>(input.data()), sizeof(input),
                   secret.data());
  return {mac - mac % kSaltCount + salt};
}

std::optional<ProbeToken> find_probe_token(const AcceptedKeys& secrets, const QueryKey& key, const Endpoint& source,
                                           Tick tick) {
  constexpr int32_t kTicksPerEpoch = 16;
  for (const std::optional<SecretKey>& secret : {std::optional(secrets.current), secrets.alternate}) {
    if (!secret) continue;
    // The filter that sent the probe may have been a tick ahead of this one.
    for (const Tick probe_tick : {tick + 1, tick + 1 - kTicksPerEpoch}) {
      const auto token = ProbeToken::compute(*secret, key, ProbeToken::to_epoch(probe_tick), source.address.low);
      if (token.get_source(source.address.is_ipv4()) == source) return token;
    }
  }
  return std::nullopt;
}

}  // namespace seawall::filter
