// The CPU time per change of a primary, a backup and a filter, under the load of scenarios/scale-changes.toml. Five
// replicas run on one thread in virtual time, without sockets or disks, so the result does not depend on idle cores.

#include <benchmark/benchmark.h>

#include "bench/session_count.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

using bench::kSessionCount;

constexpr NodeId kVoterCount = 3;
constexpr NodeId kFilterCount = 2;

uint64_t mix_bits(uint64_t value) {
  value *= 0x9e3779b97f4a7c15;
  value = (value ^ value >> 32) * 0xd6e8feb86659fd93;
  return value ^ value >> 32;
}

/// A fifth of the sessions are IPv6, and a tenth are weak.
SessionEntry make_entry(uint64_t index) {
  const uint64_t bits = mix_bits(index);
  const auto server = static_cast<uint32_t>(bits % 45'000);
  SessionKey key{Address::from_ipv4(static_cast<uint32_t>(index * 2654435761)), Address::from_ipv4(0xc6120000 + server),
                 static_cast<uint16_t>(1024 + (bits >> 48) % 60'000), 27015};
  if ((bits >> 20) % 5 == 0) std::tie(key.remote, key.server) = std::pair(Address{bits | 1, index}, Address{1, server});
  return {key, {.proof = (bits >> 30) % 10 == 0 ? ProofLevel::kMature : ProofLevel::kStrong}};
}

class LoadedCluster : public TestCluster {
 public:
  LoadedCluster() : TestCluster(kVoterCount, kFilterCount) {
    options.max_sessions = uint64_t{kSessionCount} * 6 / 5;
    limits.timeouts.fill(30s);
    keeps_images = false;
    for (const RosterEntry& node : options.roster.nodes) start_node(node.id);
    // Snapshots are paced by the table's capacity, so even the empty ones take seconds.
    SEAWALL_ASSERT(run_until([this] { return are_all_ready(); }, 60s));
  }

  /// Each keepalive reaches one filter, and one tracker in each direction. Reports the costs under the prefix `name`.
  void measure_load(benchmark::State& state, const std::string& name, Duration duration, size_t joins_per_millisecond,
                    size_t keepalives_per_millisecond) {
    const uint64_t previous_count = get_node(0).get_status().counters.changes_applied;
    std::map<NodeId, Duration> costs;
    for (const Instant end = now + duration; now < end;) {
      send_keepalives(keepalives_per_millisecond);
      std::vector<SessionEntry> joins(joins_per_millisecond);
      for (SessionEntry& entry : joins) entry = make_entry(join_count_++);
      get_node(random() % kVoterCount).replica.submit_inserts(joins, InsertKind::kConfirmed, now);
      now += 1ms;
      for (const auto& [id, node] : nodes) {
        node->table.reserve_ipv6_records();
        const auto start = std::chrono::steady_clock::now();
        node->run_step(now);
        costs[id] += std::chrono::steady_clock::now() - start;
      }
    }
    const auto offered_count =
        static_cast<double>(duration / 1ms * (joins_per_millisecond + keepalives_per_millisecond));
    const uint64_t change_count = get_node(0).get_status().counters.changes_applied - previous_count;
    state.counters[name + "_logged_fraction"] = static_cast<double>(change_count) / offered_count;
    for (const auto& [role, id] : {std::pair<const char*, NodeId>{"_primary_ns", get_primary()},
                                   {"_backup_ns", (get_primary() + 1) % kVoterCount},
                                   {"_filter_ns", kVoterCount}}) {
      state.counters[name + role] = static_cast<double>(costs[id].count()) / offered_count;
    }
  }

 private:
  void send_keepalives(size_t count) {
    std::array<std::vector<SessionKey>, kVoterCount + kFilterCount> keys;
    for (; count > 0; --count) {
      const uint64_t index = keepalive_count_++ % kSessionCount;
      const uint64_t bits = mix_bits(~index);
      for (const size_t id :
           {bits % kVoterCount, (bits >> 16) % kVoterCount, kVoterCount + (bits >> 40) % kFilterCount}) {
        keys[id].push_back(make_entry(index).key);
      }
    }
    for (const auto& [id, node] : nodes) {
      std::vector<SessionHit> hits(keys[id].size());
      node->table.observe(keys[id], node->lease.get_observer_mode(now), hits);
    }
  }

  uint64_t join_count_ = 0;
  uint64_t keepalive_count_ = 0;
};

void measure_roles(benchmark::State& state) {
  for ([[maybe_unused]] auto iteration : state) {
    LoadedCluster cluster;
    for (const auto& [id, node] : cluster.nodes) node->table.prefault_memory();
    const size_t visits_per_millisecond = kSessionCount / 20'000;  // Of each session once in 20 s.
    cluster.measure_load(state, "ramp", 20s, visits_per_millisecond, 0);
    cluster.measure_load(state, "steady", 10s, kSessionCount / 304'000, visits_per_millisecond);
  }
}

BENCHMARK(measure_roles)->Iterations(1)->Unit(benchmark::kSecond);

}  // namespace
}  // namespace seawall::replication
