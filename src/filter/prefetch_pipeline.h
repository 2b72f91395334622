#pragma once

#include <algorithm>
#include <array>

#include "filter/packet_batch.h"

namespace seawall::filter {

/// Calls `visit(index, prepare(index))` for `indexes` in order. Between the two, it calls `prefetch` with the results
/// of `prepare` in short runs, so that the cache misses overlap and the loaded lines stay in the L1 cache.
[[gnu::always_inline]] inline void visit_with_prefetch(const IndexList& indexes, auto prepare, auto prefetch,
                                                       auto visit) {
  constexpr size_t kRunLength = 16;
  std::array<decltype(prepare(size_t{})), 2 * kRunLength> items;  // NOLINT(*-member-init): written before it is read
  const size_t count = indexes.size();
  for (size_t position = 0, prepared_count = 0; position < count;) {
    const size_t prepared_end = std::min(position + items.size(), count);
    for (size_t next = prepared_count; next < prepared_end; ++next) items[next % items.size()] = prepare(indexes[next]);
    while (prepared_count < prepared_end) prefetch(items[prepared_count++ % items.size()]);
    for (const size_t end = std::min(position + kRunLength, count); position < end; ++position) {
      visit(indexes[position], items[position % items.size()]);
    }
  }
}

}  // namespace seawall::filter
