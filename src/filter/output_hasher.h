#pragma once

#include <array>
#include <cstdint>

#include "base/keyed_hash.h"
#include "base/time.h"
#include "session/address_index.h"

namespace seawall::filter {

/// One worker's hash of forwarded packets. Packets with equal hashes keep their order and their outer source port.
///
/// A later fragment has no ports, and Linux discards a datagram if over `ipfrag_max_dist` fragments of its source
/// arrive between its own. So all packets of an address pair that sends fragments are hashed by that pair.
class OutputHasher {
 public:
  explicit OutputHasher(const AddressIndex& address_index) : address_index_(address_index) {}

  /// Call it for every forwarded fragment of a batch, before hash_packet for any of its packets.
  void record_fragment(const std::pair<Address, Address>& addresses, Instant now) {
    const uint64_t pair_hash = address_index_.hash_pair(addresses.first, addresses.second);
    last_expiry_ = now + kEntryLifetime;
    entries_[reduce_to_range(pair_hash, entries_.size())] = {pair_hash, last_expiry_};
  }

  /// Returns false while every packet's hash is that of its flow.
  bool is_needed(Instant now) const { return now < last_expiry_; }

  /// `addresses` are the packet's source and destination.
  uint64_t hash_packet(const std::pair<Address, Address>& addresses, bool is_fragment, uint64_t flow_hash,
                       Instant now) const {
    const uint64_t pair_hash = address_index_.hash_pair(addresses.first, addresses.second);
    const Entry& entry = entries_[reduce_to_range(pair_hash, entries_.size())];
    // Another pair may have evicted the entry, so the order among fragments does not depend on it.
    return is_fragment || (entry.pair_hash == pair_hash && now < entry.expiry) ? pair_hash : flow_hash;
  }

 private:
  static constexpr std::chrono::seconds kEntryLifetime{10};

  struct Entry {
    uint64_t pair_hash = 0;
    Instant expiry;
  };

  const AddressIndex& address_index_;
  Instant last_expiry_ = Instant::min();
  std::array<Entry, 1024> entries_{};
};

}  // namespace seawall::filter
