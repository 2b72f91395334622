// The session table at full size: 25 million entries and random keys. Arguments are percentages.

#include <benchmark/benchmark.h>

#include <memory>
#include <random>

#include "bench/session_count.h"
#include "session/address_index.h"
#include "session/table.h"

namespace seawall {
namespace {

const uint64_t kSessionCount = bench::kSessionCount;
const int64_t kLookUpCount = int64_t{bench::kSessionCount} * 8 / 5;
constexpr size_t kBatchSize = 500;

SessionKey make_key(uint64_t index, int64_t ipv6_percent) {
  const uint64_t mixed = index * 0x9e37'79b9'7f4a'7c15;
  const auto port = static_cast<uint16_t>(mixed >> 16);
  const auto server = static_cast<uint32_t>(mixed >> 49);
  if (static_cast<int64_t>(reduce_to_range(mixed << 24, 100)) < ipv6_percent) {
    return {{0x2001'0db8'0000'0000 + index, mixed}, {0x2001'0db8'ffff'0000, server}, port, 27015};
  }
  return {Address::from_ipv4(index), Address::from_ipv4(0xc612'0000 + server), port, 27015};
}

/// A table with its address index, whose capacity is such that kSessionCount is `fill_percent` of max_sessions.
struct Replica {
  Replica(int64_t fill_percent, int64_t ipv6_percent, bool is_tracker = false)
      : ipv6_percent(ipv6_percent),
        index(kSessionCount * 100 / fill_percent, {2}, is_tracker),
        table({.max_sessions = kSessionCount * 100 / fill_percent,
               .hash_key = {1},
               .count_servers = is_tracker,
               .address_index = &index}) {
    table.prefault_memory();
    index.prefault_memory();
  }

  void merge_batch(uint64_t first_index, uint32_t active_until) {
    std::array<SessionEntry, kBatchSize> entries;
    for (size_t offset = 0; offset < kBatchSize; ++offset) {
      entries[offset] = {make_key(first_index + offset, ipv6_percent), {{active_until}, ProofLevel::kStrong}};
    }
    table.merge(entries, true);
  }
  void fill() {
    for (uint64_t first_index = 0; first_index < kSessionCount; first_index += kBatchSize)
      merge_batch(first_index, 100);
  }

  int64_t ipv6_percent;
  AddressIndex index;
  SessionTable table;
};

std::unique_ptr<Replica> make_filled_replica(const benchmark::State& state) {
  auto replica = std::make_unique<Replica>(state.range(0), state.range(1));
  replica->fill();
  return replica;
}

void measure_observe(benchmark::State& state) {
  const auto replica = make_filled_replica(state);
  std::mt19937_64 random(std::random_device{}());
  std::vector<SessionKey> keys(kBatchSize << 16);
  std::vector<bool> is_present(keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    is_present[index] = static_cast<int64_t>(random() % 100) < state.range(2);
    keys[index] = make_key(random() % kSessionCount + (is_present[index] ? 0 : kSessionCount), replica->ipv6_percent);
  }
  std::vector<SessionHit> hits(keys.size());
  while (state.KeepRunningBatch(static_cast<int64_t>(keys.size()))) replica->table.observe(keys, {}, hits);
  if (!std::ranges::equal(hits, is_present, {}, [](SessionHit hit) { return bool(hit); })) {
    state.SkipWithError("a look-up returned the wrong result");
  }
}

void measure_insert(benchmark::State& state) {
  Replica replica(state.range(0), state.range(1), state.range(2) != 0);
  for (uint64_t index = 0; state.KeepRunningBatch(kBatchSize); index += kBatchSize) replica.merge_batch(index, 100);
}

void measure_refresh(benchmark::State& state) {
  const auto replica = make_filled_replica(state);
  for (uint64_t index = 0; state.KeepRunningBatch(kBatchSize); index += kBatchSize) {
    replica->merge_batch(index % kSessionCount, 101 + index / kSessionCount);
  }
}

/// Reports the donor's and the receiver's seconds for one whole snapshot, and the seconds of one background scan.
void measure_snapshot(benchmark::State& state) {
  const auto donor = make_filled_replica(state);
  Replica receiver(state.range(0), state.range(1));
  const auto add_time = [&](const char* counter, auto action) {
    const auto start = std::chrono::steady_clock::now();
    action();
    state.counters[counter] += std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
  };
  for (Bytes partition; state.KeepRunning();) {
    for (size_t index = 0; index < donor->table.get_partition_count(); ++index, partition.clear()) {
      add_time("encode_seconds", [&] { donor->table.encode_partition(index, partition); });
      add_time("merge_seconds", [&] { receiver.table.merge_encoded(partition, true); });
    }
    for (size_t index = 0; index < donor->table.get_partition_count(); ++index) {
      add_time("scan_seconds", [&] { benchmark::DoNotOptimize(donor->table.scan_next_partition()); });
    }
  }
  if (receiver.table.get_digest() != donor->table.get_digest()) state.SkipWithError("the digests differ");
}

BENCHMARK(measure_observe)
    ->ArgNames({"fill", "ipv6", "hit"})
    ->ArgsProduct({{50, 83, 95, 100}, {20}, {10, 90}})
    ->ArgsProduct({{83}, {0, 100}, {10, 90}})
    ->Iterations(kLookUpCount);
BENCHMARK(measure_insert)
    ->ArgNames({"fill", "ipv6", "tracker"})
    ->ArgsProduct({{83}, {20}, {0, 1}})
    ->Iterations(bench::kSessionCount);
BENCHMARK(measure_refresh)->ArgNames({"fill", "ipv6"})->ArgsProduct({{83}, {0, 20}})->Iterations(kLookUpCount);
BENCHMARK(measure_snapshot)->ArgNames({"fill", "ipv6"})->ArgsProduct({{83, 93}, {0, 20}})->Iterations(1);

}  // namespace
}  // namespace seawall
