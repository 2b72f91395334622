#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "base/address.h"
#include "base/huge_array.h"
#include "base/keyed_hash.h"
#include "filter/limits/token_bucket.h"
#include "rules/model/profile.h"

namespace seawall::filter {

/// The state of one port that has had too many queries. All workers share it. Accesses are relaxed: a race
/// costs one probe or one charge.
struct FloodedPort {
  struct ProbeState {
    std::atomic<Instant> send_time;
    std::atomic<bool> awaits_challenge;  ///< The last probe had no cookie.
  };

  /// `has_own_flood_rate` says that the query's CachedQuery::flood_rate is below the budget.
  bool is_paused(Instant now, bool has_own_flood_rate) const {
    return now < pause_end.load(std::memory_order_relaxed) &&
           (has_own_flood_rate || pauses_all_queries.load(std::memory_order_relaxed));
  }

  TokenBucket offered_queries;        ///< Charged with every query, at the rate above which they are a flood.
  TokenBucket foreign_cookies;        ///< The same for the A2S requests whose cookie is not from a filter.
  TokenBucket admitted_flow_cookies;  ///< For those of them in a flow that has reached the server.
  TokenBucket reply_bytes;            ///< The port's share of the site's limit.
  std::atomic<Instant> next_scan_time;
  std::atomic<Instant> next_renewal_record_time;
  std::atomic<Instant> reply_expiry;  ///< Of one of the cached replies.
  std::atomic<Instant> pause_end;     ///< Of the pause, in which the server gets only the queries of known addresses.
  std::atomic<uint32_t> pause_epoch;
  std::atomic<bool> pauses_all_queries;                    ///< The budget was contended at the start of the pause.
  std::array<ProbeState, rules::kPatternCountMax> probes;  ///< By QueryKey::query_index.
};

/// Two estimates of the site's queries to one port, from those that this filter receives.
struct PortMeters {
  TokenBucket lower_estimate;  ///< The other filters have no flow that repeats its query.
  TokenBucket upper_estimate;  ///< Each of them has as many queries as this one.
};

/// A set-associative table of FloodedPort.
class FloodedPortTable {
 public:
  static constexpr size_t kPortCount = 4096;

  explicit FloodedPortTable(const KeyedHash& hash) : hash_(hash) {}

  /// Returns null if the port is absent, and either `may_insert` is false or every port of its set has a load.
  FloodedPort* find_port(const Endpoint& server, bool may_insert, BucketTime now) const {
    const uint64_t key_hash = hash_port(server);
    const size_t first_index = reduce_to_range(key_hash, kPortCount / kWayCount) * kWayCount;
    for (size_t index = first_index; index < first_index + kWayCount; ++index) {
      if (key_hashes_[index].load(std::memory_order_relaxed) == key_hash) return &ports_[index];
    }
    if (!may_insert) return nullptr;
    for (size_t index = first_index; index < first_index + kWayCount; ++index) {
      FloodedPort& port = ports_[index];
      if (port.offered_queries.get_debt(now) != 0) continue;
      key_hashes_[index].store(key_hash, std::memory_order_relaxed);
      port.pause_epoch.store(UINT32_MAX, std::memory_order_relaxed);
      return &port;
    }
    return nullptr;
  }

  /// Returns the meters of a port whose service has a `port_flood_rate`. Ports share them by their hash.
  PortMeters& find_meters(const Endpoint& server) const {
    return meters_[reduce_to_range(hash_port(server), meters_.size())];
  }

  void prefault_memory() const {
    ports_.prefault();
    meters_.prefault();
  }

 private:
  static constexpr size_t kWayCount = 4;

  /// Never 0, which marks an unused entry.
  uint64_t hash_port(const Endpoint& server) const {
    return hash_(std::array{server.address.high, server.address.low, uint64_t{server.port}}) | 1;
  }

  const KeyedHash& hash_;
  /// Any such port has a meter, so that quiet ones take no entry of ports_.
  HugeArray<PortMeters> meters_{size_t{1} << 18};
  HugeArray<FloodedPort> ports_{kPortCount};
  /// Parallel to ports_, so that the look-up of an absent port reads 32 bytes and not a cache line per way.
  mutable std::vector<std::atomic<uint64_t>> key_hashes_ = std::vector<std::atomic<uint64_t>>(kPortCount);
};

}  // namespace seawall::filter
