#include "tests/simulation/table_sample.h"

#include <vector>

namespace seawall::simulation {
namespace {

constexpr uint16_t kFirstRemotePort = 40000;
constexpr uint16_t kBackgroundPort = 9;
constexpr uint64_t kIpv6Prefix = 0x2001'0db8'0000'0000;

}  // namespace

SessionEntry make_session_entry(size_t index) {
  const auto number = static_cast<uint32_t>(index);
  const bool is_ipv6 = index % 5 == 4;
  return {.key = {.remote = is_ipv6 ? Address{kIpv6Prefix, 0x1000 + number} : Address::from_ipv4(0xc0000200 + number),
                  .server = is_ipv6 ? Address{kIpv6Prefix, 1} : Address::from_ipv4(0xc6336400 + number % 3),
                  .remote_port = static_cast<uint16_t>(kFirstRemotePort + index),
                  .server_port = 27015},
          .value = {.proof = index % 4 == 1 ? ProofLevel::kWeak : ProofLevel::kStrong,
                    .timeout_class = static_cast<uint8_t>(index / 2 % kUsedClassCount)}};
}

void restore_timeout_class(SessionEntry& entry) {
  if (entry.key.server_port == kBackgroundPort) return;
  entry.value.timeout_class = make_session_entry(entry.key.remote_port - kFirstRemotePort).value.timeout_class;
}

SessionEntry make_background_entry(uint32_t number) {
  return {
      .key = {.remote = Address::from_ipv4(number), .server = Address::from_ipv4(1), .server_port = kBackgroundPort},
      .value = {.proof = ProofLevel::kStrong}};
}

TableSample take_table_sample(const SessionTable& table) {
  thread_local std::vector<StoredSession> entries;
  entries.clear();
  for (size_t index = 0; index < table.get_partition_count(); ++index) table.read_partition(index, entries);

  TableSample sample{.tick = table.get_clock().tick};
  for (const StoredSession& stored : entries) {
    if (stored.entry.key.server_port == kBackgroundPort) continue;
    const size_t index = (stored.entry.key.remote_port - kFirstRemotePort) % kSessionCount;
    const SessionEntry expected = make_session_entry(index);
    sample.has_foreign_entry |= sample.visible[index] || stored.entry.key != expected.key ||
                                stored.entry.value.timeout_class != expected.value.timeout_class;
    sample.visible[index] = true;
    sample.live[index] = stored.is_live;
    sample.dirty[index] = stored.is_dirty;
    if (stored.is_live) sample.values[index] = stored.entry.value;
  }
  return sample;
}

}  // namespace seawall::simulation
