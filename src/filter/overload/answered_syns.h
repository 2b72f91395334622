#pragma once

#include "filter/packet_batch.h"
#include "filter/shared_state.h"

namespace seawall::filter {

/// Calls `visit(index)` for those `syns` of `batch` for which SharedState::count_unused_answers is not 0. The cache
/// misses overlap.
template <typename Visit>
[[gnu::flatten]] void visit_answered_syns(const SharedState& state, const PacketBatch& batch, const IndexList& syns,
                                          FlowCache::Time now, Visit visit) {
  PerPacket<uint64_t> pair_hashes;  // NOLINT(*-member-init): written before it is read
  PerPacket<uint16_t> indexes;      // NOLINT(*-member-init)
  size_t count = 0;
  for (const uint16_t index : syns) {
    const auto hash_pair = [&](const auto& addresses) {
      return state.address_index.hash_pair(addresses.first, addresses.second);
    };
    const uint64_t hash = batch.keys[index].is_ipv6() ? hash_pair(batch.get_addresses<true>(index))
                                                      : hash_pair(batch.get_addresses<false>(index));
    pair_hashes[count] = hash;
    indexes[count] = index;
    count += to_opaque_count(state.unused_answers.may_contain(hash, now));
  }
  for (const uint64_t hash : std::span(pair_hashes).first(count)) state.unused_answers.prefetch(hash);
  for (size_t position = 0; position < count; ++position) {
    if (state.unused_answers.find_value(pair_hashes[position], now) > 0U) [[unlikely]] {
      visit(indexes[position]);
    }
  }
}

}  // namespace seawall::filter
