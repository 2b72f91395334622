#pragma once

#include <cstdint>

#include "session/low_port_index.h"
#include "session/slot.h"

namespace seawall {

/// The most keys of a SessionTable::observe_hashed with ObserverMode::expects_misses. Few of them read a bucket, so
/// it takes this many for their cache misses to overlap.
inline constexpr size_t kFilteredKeyCountMax = 1024;

/// A session key in the form that the table compares, with its hash. A packet loop makes it while the fields are still
/// in registers, and can use the hash for its own tables too.
struct HashedKey {
  uint64_t hash;
  uint64_t key_bits;      ///< As in SlotState.
  uint64_t address_word;  ///< As in Slot::addresses; for IPv6 only the upper half is known.
  LowPortIndex::Cell low_port_cell;
  // Set only for IPv6.
  const Address* remote;
  const Address* server;

  /// `table_hash` is SessionTable::get_key_hash(). The two addresses equal those of `key`, and must outlive this.
  [[gnu::always_inline]] void assign_key(const KeyedHash& table_hash, const SessionKey& key,
                                         const Address& stored_remote, const Address& stored_server) {
    const PackedEntry packed = PackedEntry::pack(key);
    const uint64_t key_hash = packed.hash_key(table_hash);
    hash = key_hash;
    key_bits = packed.state.bits;
    address_word = packed.is_ipv6() ? key_hash << 32 : packed.addresses[0];
    low_port_cell = LowPortIndex::get_cell(packed);
    if (!packed.is_ipv6()) return;
    remote = &stored_remote;
    server = &stored_server;
  }

  bool is_ipv6() const { return SlotState{key_bits}.has(SlotState::kIpv6); }
  PackedEntry to_packed_entry() const {
    if (!is_ipv6()) return {{key_bits}, {address_word}};
    return {{key_bits}, {remote->high, remote->low, server->high, server->low}};
  }
};

}  // namespace seawall
