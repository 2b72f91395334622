#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <vector>

#include "base/address.h"
#include "base/branchless.h"
#include "rules/lookup/block_bitmap.h"
#include "rules/lookup/range_map.h"

namespace seawall::rules {

/// Consecutive IPv4 addresses; none by default.
struct Ipv4Range {
  uint64_t first_low = 0;  ///< As in Address::low.
  uint64_t count = 0;

  bool contains(const Address& address) const { return address.low - first_low < count && address.high == 0; }
};

/// An immutable longest-prefix match over both address families.
class PrefixMap {
 public:
  struct Item {
    Prefix prefix;
    uint32_t label = 0;

    auto operator<=>(const Item&) const = default;
  };
  /// Returns the value inside a prefix from the value around it and the prefix's label.
  using Combine = std::function<uint32_t(uint32_t outer_value, uint32_t label)>;

  static constexpr size_t kBatchSizeMax = RangeMap<uint32_t>::kBatchSizeMax;

  PrefixMap() = default;
  /// `items` must be sorted by prefix. An address outside all of them has the value 0.
  PrefixMap(const std::vector<Item>& items, const Combine& combine);

  [[gnu::always_inline]] uint32_t find(const Address& address) const {
    if (address.is_ipv4()) return ipv4_.find(address.to_ipv4());
    return finish_ipv6_lookup(ipv6_networks_.find(address.high), address);
  }

  /// Returns addresses around `address` that all have its value; none for IPv6.
  Ipv4Range find_ipv4_range(const Address& address) const {
    if (!address.is_ipv4()) return {};
    const auto [first, last] = ipv4_.find_bounds(address.to_ipv4());
    return {Address::from_ipv4(first).low, uint64_t{last} - first + 1};
  }

  /// Returns false only if all IPv4 addresses from `first` to `last` have the value 0.
  bool may_contain_any(uint32_t first, uint32_t last) const {
    return ipv4_.find(first) != 0 || ipv4_.find_bounds(first).second < last;
  }

  /// A quick test: if it is false, find returns 0.
  [[gnu::always_inline]] bool may_contain(const Address& address) const {
    return address.is_ipv4() ? ipv4_blocks_.may_have_value(address.to_ipv4())
                             : ipv6_blocks_.may_have_value(address.high);
  }
  /// The bitmaps of may_contain. That of IPv6 takes Address::high.
  const BlockBitmap<uint32_t>& get_ipv4_blocks() const { return ipv4_blocks_; }
  const BlockBitmap<uint64_t>& get_ipv6_blocks() const { return ipv6_blocks_; }
  /// Equal to find(address) != 0, and faster where that is rare.
  [[gnu::always_inline]] bool contains(const Address& address) const {
    return may_contain(address) && find(address) != 0;
  }

  /// Calls `visit(index, find(get_address(index)))` for each index below `count`, which is at most kBatchSizeMax. It
  /// may skip those whose value is 0.
  template <typename GetAddress, typename Visit>
  void find_batch(size_t count, GetAddress get_address, Visit visit) const {
    PendingKeys<uint32_t> ipv4;  // NOLINT(*-member-init): written before it is read
    PendingKeys<uint64_t> ipv6;  // NOLINT(*-member-init)
    size_t ipv4_count = 0;
    size_t ipv6_count = 0;
    for (size_t index = 0; index < count; ++index) {
      const Address& address = get_address(index);
      if (address.is_ipv4()) [[likely]] {
        ipv4.set_key(ipv4_count, address.to_ipv4(), index);
        ipv4_count += to_opaque_count(ipv4_blocks_.may_have_value(address.to_ipv4()));
      } else {
        ipv6.set_key(ipv6_count, address.high, index);
        ipv6_count += to_opaque_count(ipv6_blocks_.may_have_value(address.high));
      }
    }
    ipv4_.find_batch({ipv4.keys.data(), ipv4_count},
                     [&](size_t position, uint32_t value) { visit(ipv4.indexes[position], value); });
    ipv6_networks_.find_batch({ipv6.keys.data(), ipv6_count}, [&](size_t position, uint32_t value) {
      visit(ipv6.indexes[position], finish_ipv6_lookup(value, get_address(ipv6.indexes[position])));
    });
  }

 private:
  /// Marks a /64 that contains a longer prefix. Few do, so most look-ups need only 64-bit keys.
  static constexpr uint32_t kDividedNetwork = UINT32_MAX;

  template <typename Key>
  struct PendingKeys {
    std::array<Key, kBatchSizeMax> keys;
    std::array<uint16_t, kBatchSizeMax> indexes;

    void set_key(size_t position, Key key, size_t index) {
      keys[position] = key;
      indexes[position] = static_cast<uint16_t>(index);
    }
  };

  uint32_t finish_ipv6_lookup(uint32_t network_value, const Address& address) const {
    return network_value == kDividedNetwork ? find_in_divided_network(address) : network_value;
  }
  uint32_t find_in_divided_network(const Address& address) const;
  void index_ipv6_ranges(const std::vector<RangeMap<__uint128_t>::Entry>& ranges);

  BlockBitmap<uint32_t> ipv4_blocks_;
  BlockBitmap<uint64_t> ipv6_blocks_;  ///< Of ipv6_networks_.
  RangeMap<uint32_t> ipv4_;
  RangeMap<uint64_t> ipv6_networks_;
  RangeMap<__uint128_t> ipv6_addresses_;  ///< Valid only inside divided networks.
};

}  // namespace seawall::rules
