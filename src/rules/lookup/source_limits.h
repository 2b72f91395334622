#pragma once

#include <algorithm>
#include <cstdint>

#include "rules/lookup/server_map.h"
#include "session/key.h"

namespace seawall::rules {

/// Lets 250 players behind one NAT address connect at once.
inline constexpr uint32_t kDefaultSourceFlowsPerMinute = 15'000;
inline constexpr uint32_t kSourceBurstMin = 5;

inline uint32_t get_source_flows_per_minute(const CompiledService& service) {
  if (service.limits->source_flows_per_minute != 0) return service.limits->source_flows_per_minute;
  const uint32_t profile_rate = service.profile->source_flows_per_minute;
  return profile_rate != 0 ? profile_rate : kDefaultSourceFlowsPerMinute;
}

/// Returns how many flows a source may start at once: those of one second.
inline uint32_t get_source_burst(const CompiledService& service) {
  return std::max(get_source_flows_per_minute(service) / 60, kSourceBurstMin);
}

/// Returns whether the flows that start before a refusal takes effect can far exceed the burst.
inline bool has_small_source_burst(const CompiledService& service) { return get_source_burst(service) <= 50; }

inline bool limits_source_connections(const ServerLimits& limits) {
  return limits.source_max_connections != ServerLimits{}.source_max_connections;
}

/// Returns whether a few more flows matter to a limit of `service`, so that they must be counted without delay.
inline bool has_tight_source_limit(const CompiledService& service) {
  return has_small_source_burst(service) || limits_source_connections(*service.limits);
}

/// A source is an IPv4 address or an IPv6 /64.
inline Address to_source(const Address& address) { return address.is_ipv4() ? address : Address{address.high, 0}; }

inline std::string format_source(const Address& address) {
  return address.is_ipv4() ? to_string(address) : to_string(Prefix{to_source(address), 64});
}

/// Returns the key that all flows of one source at `service` share. Its ports are the service's last and first.
inline SessionKey make_source_key(const SessionKey& flow, const CompiledService& service) {
  return {to_source(flow.remote), flow.server, service.ports.last, service.ports.first, flow.transport};
}

}  // namespace seawall::rules
