#include "rules/lookup/prefix_map.h"

#include <utility>

namespace seawall::rules {
namespace {

__uint128_t to_number(const Address& address) { return __uint128_t{address.high} << 64 | address.low; }

/// Appends a range that starts at or after the last one, which it then replaces.
template <typename Entry>
void append_range(std::vector<Entry>& ranges, Entry range) {
  if (!ranges.empty() && ranges.back().start == range.start) ranges.pop_back();
  if (ranges.empty() || ranges.back().value != range.value) ranges.push_back(range);
}

/// Turns sorted, possibly nested prefixes of one family into adjacent ranges.
template <typename Key>
class PrefixFlattener {
 public:
  void add_prefix(Key first, Key last, uint32_t label, const PrefixMap::Combine& combine) {
    while (!open_prefixes_.empty() && open_prefixes_.back().last < first) close_prefix();
    open_prefixes_.push_back({last, combine(get_open_value(), label)});
    start_range(first);
  }

  std::vector<typename RangeMap<Key>::Entry> take_ranges() {
    while (!open_prefixes_.empty()) close_prefix();
    return std::move(entries_);
  }

 private:
  struct OpenPrefix {
    Key last;
    uint32_t value;
  };

  uint32_t get_open_value() const { return open_prefixes_.empty() ? 0 : open_prefixes_.back().value; }

  void close_prefix() {
    const Key next_start = open_prefixes_.back().last + 1;
    open_prefixes_.pop_back();
    if (next_start != 0) start_range(next_start);
  }

  void start_range(Key start) { append_range(entries_, {start, get_open_value()}); }

  std::vector<OpenPrefix> open_prefixes_;  ///< Those that contain the current address, outermost first.
  std::vector<typename RangeMap<Key>::Entry> entries_{{0, 0}};
};

}  // namespace

PrefixMap::PrefixMap(const std::vector<Item>& items, const Combine& combine) {
  PrefixFlattener<uint32_t> ipv4;
  PrefixFlattener<__uint128_t> ipv6;
  for (const auto& [prefix, label] : items) {
    const Address last = prefix.get_last_address();
    if (prefix.address.is_ipv4()) {
      ipv4.add_prefix(prefix.address.to_ipv4(), last.to_ipv4(), label, combine);
    } else {
      ipv6.add_prefix(to_number(prefix.address), to_number(last), label, combine);
    }
  }
  std::vector<RangeMap<uint32_t>::Entry> ipv4_ranges = ipv4.take_ranges();
  ipv4_blocks_ = BlockBitmap<uint32_t>(ipv4_ranges);
  ipv4_ = RangeMap<uint32_t>(std::move(ipv4_ranges));
  index_ipv6_ranges(ipv6.take_ranges());
}

void PrefixMap::index_ipv6_ranges(const std::vector<RangeMap<__uint128_t>::Entry>& ranges) {
  std::vector<RangeMap<uint64_t>::Entry> networks;
  std::vector<RangeMap<__uint128_t>::Entry> addresses{{0, 0}};
  uint32_t previous_value = 0;
  for (auto range = ranges.begin(); range != ranges.end(); previous_value = range++->value) {
    const auto network = static_cast<uint64_t>(range->start >> 64);
    if (static_cast<uint64_t>(range->start) == 0) {
      append_range(networks, {network, range->value});
      continue;
    }
    append_range(networks, {network, kDividedNetwork});
    append_range(addresses, {to_number({network, 0}), previous_value});
    for (; range + 1 != ranges.end() && range[1].start >> 64 == network; ++range) append_range(addresses, *range);
    append_range(addresses, *range);
    if (network != UINT64_MAX) append_range(networks, {network + 1, range->value});
  }
  ipv6_blocks_ = BlockBitmap<uint64_t>(networks);
  ipv6_networks_ = RangeMap<uint64_t>(std::move(networks));
  ipv6_addresses_ = RangeMap<__uint128_t>(std::move(addresses));
}

uint32_t PrefixMap::find_in_divided_network(const Address& address) const {
  return ipv6_addresses_.find(to_number(address));
}

}  // namespace seawall::rules
