#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "session/entry.h"

namespace seawall {

/// Everything of an entry but its addresses, in one word, so that the dirty bit and active_until change atomically.
///
///   bits 0-15  server port   32 TCP    34-35 proof level (0: empty)   39 dirty        41 bucket overflowed
///       16-31  remote port   33 IPv6   36-38 timeout class            40 local only   42-63 active_until
///
/// Bits 39 to 41 are local to a node; the others are also the wire and disk encoding.
struct SlotState {
  static constexpr uint64_t kTcp = uint64_t{1} << 32;
  static constexpr uint64_t kIpv6 = uint64_t{1} << 33;
  static constexpr uint64_t kDirty = uint64_t{1} << 39;
  /// The entry is forwarded, but is not part of the replicated table. Without kDirty it is unconfirmed: it waits for a
  /// snapshot. With kDirty its active_until has no meaning.
  static constexpr uint64_t kLocalOnly = uint64_t{1} << 40;
  /// On a bucket's first slot: some key that hashes to this bucket or an earlier one is stored after it.
  static constexpr uint64_t kOverflow = uint64_t{1} << 41;
  static constexpr uint64_t kLocalMask = kDirty | kLocalOnly | kOverflow;
  static constexpr uint64_t kKeyMask = (uint64_t{1} << 34) - 1;

  uint64_t bits = 0;

  static uint64_t pack_key(const SessionKey& key) {
    return key.server_port | uint64_t{key.remote_port} << 16 | (key.transport == Transport::kTcp ? kTcp : 0) |
           (key.is_ipv4() ? 0 : kIpv6);
  }
  static constexpr uint64_t pack_proof(ProofLevel proof) { return uint64_t{static_cast<uint8_t>(proof)} << 34; }
  static constexpr uint64_t pack_tick(Tick tick) { return uint64_t{tick.value} << kTickShift; }
  static SlotState pack(const SessionEntry& entry) {
    return {pack_key(entry.key) | pack_proof(entry.value.proof) | uint64_t{entry.value.timeout_class} << 36 |
            pack_tick(entry.value.active_until)};
  }

  constexpr bool has(uint64_t flag) const { return (bits & flag) != 0; }
  bool is_empty() const { return get_proof() == ProofLevel::kNone; }
  constexpr ProofLevel get_proof() const { return static_cast<ProofLevel>(bits >> 34 & 3); }
  uint8_t get_timeout_class() const { return bits >> 36 & 7; }
  uint64_t get_replicated_bits() const { return bits & ~kLocalMask; }
  SlotState replace_tick(Tick tick) const { return {(bits & ((uint64_t{1} << kTickShift) - 1)) | pack_tick(tick)}; }
  /// Returns active_until - reference.
  int32_t get_ticks_after(Tick reference) const {
    return static_cast<int32_t>(static_cast<int64_t>(bits - pack_tick(reference)) >> kTickShift);
  }
  SessionValue get_value(Tick reference) const {
    return {reference + get_ticks_after(reference), get_proof(), get_timeout_class()};
  }
  bool is_expired(const ExpiryClock& clock) const { return get_ticks_after(clock.horizons[get_timeout_class()]) <= 0; }
  bool is_live(const ExpiryClock& clock) const { return !has(kLocalOnly) && !is_expired(clock); }

 private:
  static constexpr unsigned kTickShift = 42;
};

/// An entry as the table and the encoding hold it. An IPv4 entry uses only the first of its address words.
struct PackedEntry {
  using AddressWords = std::array<uint64_t, 4>;

  SlotState state;
  AddressWords addresses{};

  static PackedEntry pack(const SessionKey& key, SlotState state) {
    if (key.is_ipv4()) return {state, {key.remote.low << 32 | key.server.to_ipv4()}};
    return {state, {key.remote.high, key.remote.low, key.server.high, key.server.low}};
  }
  static PackedEntry pack(const SessionKey& key) { return pack(key, {SlotState::pack_key(key)}); }
  static PackedEntry pack(const SessionEntry& entry) { return pack(entry.key, SlotState::pack(entry)); }

  bool is_ipv6() const { return state.has(SlotState::kIpv6); }
  Address get_remote() const {
    return is_ipv6() ? Address{addresses[0], addresses[1]} : Address::from_ipv4(addresses[0] >> 32);
  }
  Address get_server() const {
    return is_ipv6() ? Address{addresses[2], addresses[3]} : Address::from_ipv4(static_cast<uint32_t>(addresses[0]));
  }
  SessionEntry unpack(Tick reference) const {
    return {{get_remote(), get_server(), static_cast<uint16_t>(state.bits >> 16), static_cast<uint16_t>(state.bits),
             state.has(SlotState::kTcp) ? Transport::kTcp : Transport::kUdp},
            state.get_value(reference)};
  }
  [[gnu::always_inline]] uint64_t hash_key(const KeyedHash& hash) const {
    const uint64_t key_bits = state.bits & SlotState::kKeyMask;
    if (!is_ipv6()) return hash(addresses[0], key_bits);
    return hash(std::array{addresses[0], addresses[1], addresses[2], addresses[3], key_bits});
  }
};

/// 16 bytes of the table. `addresses` holds both IPv4 addresses, or for IPv6 a 32-bit fingerprint above the index of
/// the full addresses.
struct Slot {
  std::atomic<uint64_t> state;
  std::atomic<uint64_t> addresses;

  SlotState load_state() const { return {state.load(std::memory_order_acquire)}; }
};

}  // namespace seawall
