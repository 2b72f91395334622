#include "rules/lookup/range_map.h"

#include <utility>

#include "base/error.h"

namespace seawall::rules {

template <typename Key>
RangeMap<Key>::RangeMap(std::vector<Entry> entries) : entries_(std::move(entries)) {
  SEAWALL_ASSERT(!entries_.empty() && entries_.front().start == 0 && entries_.size() < kChildFlag);
  const auto entry_count = static_cast<uint32_t>(entries_.size());
  entries_.resize(entry_count + kScanLength, {static_cast<Key>(~Key{0}), entries_.back().value});
  if (entry_count - 1 <= kScanLength) {
    slots_.push_back(0);
  } else {
    root_ = build_node(1, entry_count);
  }
}

/// Indexes the entries [begin, end).
template <typename Key>
typename RangeMap<Key>::Node RangeMap<Key>::build_node(uint32_t begin, uint32_t end) {
  Node node{entries_[begin].start, entries_[end - 1].start, static_cast<uint32_t>(slots_.size()), 0};
  const Key span = node.highest - node.lowest;
  while ((span >> node.shift) >= Key{2} * (end - begin)) ++node.shift;
  const size_t slot_end = node.get_slot_index(node.highest) + 1;
  slots_.resize(slot_end);
  for (size_t slot_index = node.first_slot; slot_index < slot_end; ++slot_index) {
    uint32_t next = begin;
    while (next < end && node.get_slot_index(entries_[next].start) == slot_index) ++next;
    if (next - begin <= kScanLength) {
      slots_[slot_index] = begin - 1;
    } else {
      const Node child = build_node(begin, next);
      slots_[slot_index] = kChildFlag | static_cast<uint32_t>(children_.size());
      children_.push_back(child);
    }
    begin = next;
  }
  return node;
}

template class RangeMap<uint32_t>;
template class RangeMap<uint64_t>;
template class RangeMap<__uint128_t>;

}  // namespace seawall::rules
