#include "session/server_counter.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace seawall {
namespace {

PackedEntry make_entry(uint32_t server) {
  return PackedEntry::pack(
      SessionEntry{{Address::from_ipv4(1), Address::from_ipv4(server), 5000, 27015}, {.proof = ProofLevel::kStrong}});
}

TEST(ServerCounterTest, KeepsExactCountsWhileServersComeAndGo) {
  constexpr uint32_t kServerCount = 20'000;
  constexpr uint32_t kLiveCount = 1000;
  ServerCounter counter;
  for (uint32_t server = 0; server < kServerCount; ++server) {
    counter.add(make_entry(server), 1);
    if (server >= kLiveCount) counter.add(make_entry(server - kLiveCount), -1);
  }
  ServerCounter doubled;
  doubled.merge(counter);
  doubled.merge(counter);
  for (uint32_t server = 0; server < kServerCount; ++server) {
    const std::span<const PortCounts> ports = doubled.get_counts(Address::from_ipv4(server));
    ASSERT_EQ(ports.empty() ? 0 : ports[0].total, server >= kServerCount - kLiveCount ? 2 : 0) << server;
  }
}

TEST(ServerCounterTest, KeepsExactCountsOfMorePortsThanItsCacheHolds) {
  constexpr uint32_t kServerCount = 50'000;
  constexpr size_t kChangesPerRead = 900'000;  // The cache takes over a third of them.
  const auto make_server = [](uint32_t index) {
    return index % 2 == 0 ? Address{0, index} : Address::from_ipv4(index);
  };
  std::mt19937 random(1);
  ServerCounter counter;
  std::vector<SessionEntry> entries;
  for (int round = 0; round < 2; ++round) {
    for (size_t step = 0; step < kChangesPerRead; ++step) {
      if (!entries.empty() && random() % 5 < 2) {
        std::swap(entries[random() % entries.size()], entries.back());
        counter.add(PackedEntry::pack(entries.back()), -1);
        entries.pop_back();
        continue;
      }
      // Server 0 at TCP port 0 has the key of an unused cell of the cache.
      const Address server = make_server(random() % (random() % 8 == 0 ? 4 : kServerCount));
      const SessionKey key{server, server, 5000, static_cast<uint16_t>(random() % 3),
                           random() % 2 == 0 ? Transport::kTcp : Transport::kUdp};
      entries.push_back({key, {.proof = static_cast<ProofLevel>(1 + random() % 3)}});
      counter.add(PackedEntry::pack(entries.back()), 1);
    }
    std::map<Address, std::map<uint32_t, PortCounts>> expected_counts;
    for (const auto& [key, value] : entries) {
      const uint32_t port_key = PortCounts::make_port_key(key.transport, key.server_port);
      PortCounts& counts = expected_counts[key.server].try_emplace(port_key, PortCounts{port_key}).first->second;
      ++counts.total;
      counts.weak += value.proof == ProofLevel::kWeak ? 1 : 0;
      counts.mature += value.proof == ProofLevel::kMature ? 1 : 0;
    }
    for (uint32_t index = 0; index < kServerCount; ++index) {
      ASSERT_TRUE(std::ranges::equal(counter.get_counts(make_server(index)), expected_counts[make_server(index)], {},
                                     {}, [](const auto& port) { return port.second; }))
          << index;
    }
  }
}

}  // namespace
}  // namespace seawall
