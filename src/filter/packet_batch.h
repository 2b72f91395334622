#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "base/branchless.h"
#include "filter/verdict.h"
#include "packet/parser.h"
#include "rules/lookup/header_screen.h"
#include "session/hashed_key.h"
#include "session/session_cache.h"

namespace seawall::filter {

/// Large enough that the few packets of a batch which reach the later stages overlap their cache misses.
inline constexpr size_t kBatchSizeMax = 1024;

template <typename T>
using PerPacket = std::array<T, kBatchSizeMax>;

/// Indexes of packets in a batch.
class IndexList {
 public:
  const uint16_t* begin() const { return indexes_.data(); }
  const uint16_t* end() const { return begin() + count_; }
  size_t size() const { return count_; }
  bool empty() const { return count_ == 0; }
  uint16_t operator[](size_t position) const { return indexes_[position]; }

  void clear() { count_ = 0; }
  void append(size_t index) { indexes_[count_++] = static_cast<uint16_t>(index); }
  void append(std::span<const uint16_t> other) { set_end(std::ranges::copy(other, get_end()).out); }

  /// For loops that keep their position in a register. They may write one element beyond the end that they then set.
  uint16_t* get_end() { return indexes_.data() + count_; }
  void set_end(const uint16_t* end) { count_ = end - begin(); }

  /// Removes the indexes for which `is_removed` is true, keeping the order of the others.
  template <typename Predicate>
  [[gnu::always_inline]] void remove_if(Predicate is_removed) {
    uint16_t* kept_end = indexes_.data();
    for (const size_t index : *this) {
      *kept_end = static_cast<uint16_t>(index);
      kept_end += is_removed(index) ? 0 : 1;
    }
    set_end(kept_end);
  }

  /// Moves the indexes for which `is_moved` is true to the end of `target`, without a branch.
  template <typename Predicate>
  [[gnu::always_inline]] void move_if(IndexList& target, Predicate is_moved) {
    uint16_t* const kept = indexes_.data();
    uint16_t* const moved = target.get_end();
    size_t moved_count = 0;
    const size_t count = count_;
    for (size_t position = 0; position < count; ++position) {
      const uint16_t index = moved[moved_count] = kept[position - moved_count] = kept[position];
      moved_count += to_opaque_count(is_moved(index));
    }
    count_ = count - moved_count;
    target.count_ += moved_count;
  }

 private:
  size_t count_ = 0;
  std::array<uint16_t, kBatchSizeMax + 1> indexes_;  // NOLINT(*-member-init): written before it is read
};

/// Returns an IPv4 address itself, and a hash of an IPv6 address. It needs no key: whoever could aim at a collision
/// could as well attack the other address.
[[gnu::always_inline]] inline uint32_t digest_address(const Address& address) {
  constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
  return address.is_ipv4() ? address.to_ipv4() : (address.high * kGoldenRatio + address.low) * kGoldenRatio >> 32;
}

/// What the early stages need of a packet, beside its key.
struct alignas(16) PacketHeader {
  uint16_t ip_length;  ///< For an invalid datagram, its size.
  uint16_t payload_length;
  uint16_t payload_byte;    ///< From rules::HeaderScreen::get_payload_byte.
  uint16_t kind;            ///< From rules::HeaderScreen::get_kind. Its lower byte holds the flags of TCP.
  uint16_t payload_offset;  ///< In the datagram; 0 if that is invalid.
  Fragment fragment;
  uint8_t protocol;          ///< Set only for fragments and packets without ports.
  ParseResult parse_result;  ///< Set only for an invalid datagram.

  bool is_valid() const { return payload_offset != 0; }
};

/// One batch of VXLAN datagrams in a compact form, which most packets never leave. All arrays are by index in the
/// batch.
struct PacketBatch {
  /// Validates every datagram, and gives it a key, a header and the verdict of a session.
  void read_datagrams(std::span<const ByteView> input, const KeyedHash& table_hash, const rules::HeaderScreen& screen);
  /// Sets `lookup_results`, `hits` and `misses`. Without a `mode`, the packets do not count as their sessions' traffic.
  void look_up_sessions(SessionCache& cache, std::optional<ObserverMode> mode);

  bool has_ports(size_t index) const { return headers[index].kind != rules::HeaderScreen::kPortlessKind; }

  /// Returns the source and the destination of a datagram whose key is of the family. It is valid, or has
  /// ParseResult::kMalformedTransport.
  template <bool IsIpv6>
  [[gnu::always_inline]] std::pair<Address, Address> get_addresses(size_t index) const {
    if constexpr (IsIpv6) return addresses_[index];
    const uint64_t word = keys[index].address_word;
    return {Address::from_ipv4(word >> 32), Address::from_ipv4(static_cast<uint32_t>(word))};
  }
  [[gnu::always_inline]] std::pair<Address, Address> get_addresses(size_t index) const {
    return keys[index].is_ipv6() ? get_addresses<true>(index) : get_addresses<false>(index);
  }
  /// Returns digest_address of the destination of a valid datagram, without a branch on its family.
  uint32_t get_destination_digest(size_t index) const { return static_cast<uint32_t>(keys[index].address_word); }
  uint16_t get_source_port(size_t index) const { return static_cast<uint16_t>(keys[index].key_bits >> 16); }
  uint16_t get_destination_port(size_t index) const { return static_cast<uint16_t>(keys[index].key_bits); }
  ByteView get_payload(size_t index) const {
    return {datagrams[index].data() + headers[index].payload_offset, headers[index].payload_length};
  }

  std::span<const ByteView> datagrams;
  bool has_fragments = false;
  bool has_portless_packets = false;  ///< Or invalid datagrams.
  /// A datagram without ports has the hash 0, and looks like IPv6 in that its addresses are stored separately.
  PerPacket<HashedKey> keys{};
  PerPacket<PacketHeader> headers{};
  PerPacket<SessionHit> lookup_results{};
  PerPacket<Verdict> verdicts{};
  IndexList hits;
  IndexList misses;  ///< Those without a verdict yet. At first they include the invalid datagrams.

 private:
  void read_plain_ipv4_datagrams(const KeyedHash& table_hash, const rules::HeaderScreen& screen, IndexList& others);
  void read_other_datagrams(const IndexList& indexes, const KeyedHash& table_hash, const rules::HeaderScreen& screen);
  void read_unusual_datagrams(const IndexList& indexes, const KeyedHash& table_hash, const rules::HeaderScreen& screen);
  void store_portless_header(size_t index, const PacketHeader& header);
  void store_packet(size_t index, const uint8_t* datagram, const Packet& packet, const KeyedHash& table_hash,
                    const rules::HeaderScreen& screen);

  PerPacket<std::pair<Address, Address>> addresses_{};
};

}  // namespace seawall::filter
