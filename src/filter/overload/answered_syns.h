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
  for (size_t position = 0; position < syns.size(); ++position) {
    const size_t index = syns[position];
    const auto hash_pair = [&](const auto& addresses) {
      return state.address_index.hash_pair(addresses.first, addresses.second);
    };
    pair_hashes[position] = batch.keys[index].is_ipv6() ? hash_pair(batch.get_addresses<true>(index))
                                                        : hash_pair(batch.get_addresses<false>(index));
  }
  for (const uint64_t hash : std::span(pair_hashes).first(syns.size())) state.unused_answers.prefetch(hash);
  for (size_t position = 0; position < syns.size(); ++position) {
    if (state.unused_answers.find_value(pair_hashes[position], now) > 0U) [[unlikely]] {
      visit(syns[position]);
    }
  }
}

}  // namespace seawall::filter
