#include "rules/model/flow_filter.h"

#include <algorithm>
#include <bit>

namespace seawall::rules {
namespace {

std::array<size_t, 8> list_bit_indexes(size_t byte_count, uint64_t flow_hash) {
  std::array<size_t, 8> indexes{};
  for (size_t& index : indexes) {
    flow_hash = XXH3_64bits(&flow_hash, sizeof(flow_hash));
    index = reduce_to_range(flow_hash, 8 * byte_count);
  }
  return indexes;
}

void add_flows(Bytes& filter, std::span<const uint64_t> flow_hashes) {
  for (const uint64_t flow_hash : flow_hashes) {
    for (const size_t index : list_bit_indexes(filter.size(), flow_hash)) filter[index / 8] |= 1 << index % 8;
  }
}

}  // namespace

uint64_t hash_flow(const SessionKey& key) {
  static const KeyedHash kHash(HashKey{});
  return hash_session_key(kHash, key);
}

Bytes make_flow_filter(std::span<const uint64_t> flow_hashes) {
  if (flow_hashes.empty()) return {};
  Bytes filter(16 + 2 * flow_hashes.size());
  add_flows(filter, flow_hashes);
  return filter;
}

bool extend_flow_filter(Bytes& filter, std::span<const uint64_t> flow_hashes) {
  size_t set_bit_count = 8 * flow_hashes.size();
  for (const uint8_t byte : filter) set_bit_count += std::popcount(byte);
  if (set_bit_count > 2 * filter.size()) return false;
  add_flows(filter, flow_hashes);
  return true;
}

Bytes make_extensible_flow_filter(std::span<const uint64_t> flow_hashes, size_t size_min) {
  Bytes filter(std::max(16 + 4 * flow_hashes.size(), size_min));
  add_flows(filter, flow_hashes);
  return filter;
}

bool may_contain_flow(ByteView filter, uint64_t flow_hash) {
  return !filter.empty() && std::ranges::all_of(list_bit_indexes(filter.size(), flow_hash), [&](size_t index) {
    return (filter[index / 8] >> index % 8 & 1) != 0;
  });
}

}  // namespace seawall::rules
