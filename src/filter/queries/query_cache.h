#pragma once

#include <atomic>

#include "config/rotating_key.h"
#include "filter/admission/pair_cache.h"
#include "filter/queries/flooded_port_table.h"
#include "filter/queries/reflection_limiter.h"
#include "filter/queries/reply_cache.h"

namespace seawall::filter {

/// What the workers of a filter share to answer the queries of flooded servers. See docs/query-cache.md.
struct QueryCache {
  QueryCache(const KeyedHash& hash, RotatingKey key)
      : probe_key(std::move(key)), replies(hash), ports(hash), limiter(hash) {}

  void prefault_memory() const {
    ports.prefault_memory();
    limiter.prefault_memory();
    recent_flows.prefault_memory();
  }

  /// A ProbeReplyReceiver sets it before the workers start. Without one, no probe would get a reply.
  bool has_receiver = false;
  /// Until this time some port is, or has recently been, flooded. Later, uncontended queries need no look-up.
  std::atomic<Instant> active_until = Instant::min();
  std::atomic<Instant> reply_expiry = Instant::min();  ///< From this time on, `replies` has no fresh one.
  RotatingKey probe_key;
  ReplyCache replies;
  FloodedPortTable ports;
  ReflectionLimiter limiter;
  /// The flows that have recently queried a service with a `port_flood_rate`, each with a hash of its last query.
  PairCache recent_flows{size_t{1} << 14, FlowCache::to_time(std::chrono::seconds(2))};
};

}  // namespace seawall::filter
