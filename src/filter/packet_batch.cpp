#include "filter/packet_batch.h"

#include <smmintrin.h>

#include <bit>
#include <cstring>

#include "base/error.h"
#include "filter/index_groups.h"
#include "filter/shared_state.h"
#include "packet/parser.h"

namespace seawall::filter {
namespace {

using rules::HeaderScreen;

constexpr PerPacket<Verdict> kEstablishedVerdicts{};

/// Returns a bit for each of kIndexGroupSize `results` that has no session.
unsigned find_misses(const SessionHit* results) {
  static_assert(sizeof(SessionHit) == 2 && offsetof(SessionHit, proof) == 0);
  const __m128i proofs = _mm_slli_epi16(_mm_loadu_si128(reinterpret_cast<const __m128i*>(results)), 8);
  return _mm_movemask_epi8(_mm_packs_epi16(_mm_cmpeq_epi16(proofs, _mm_setzero_si128()), _mm_setzero_si128()));
}

/// Only orders the parser's work, so it need not be exact.
bool may_be_later_ipv4_fragment(ByteView datagram) {
  constexpr size_t kFieldOffset = kPlainIpOffset + 6;
  return datagram.size() >= kFieldOffset + 2 && (load_big_endian_16(&datagram[kFieldOffset]) & 0x1fff) != 0;
}

}  // namespace

void PacketBatch::read_datagrams(std::span<const ByteView> input, const KeyedHash& table_hash,
                                 const HeaderScreen& screen) {
  SEAWALL_ASSERT(input.size() <= kBatchSizeMax);
  datagrams = input;
  has_fragments = has_portless_packets = false;
  std::memcpy(verdicts.data(), kEstablishedVerdicts.data(), input.size() * sizeof(Verdict));
  IndexList others;
  read_plain_ipv4_datagrams(table_hash, screen, others);
  if (!others.empty()) read_other_datagrams(others, table_hash, screen);
}

[[gnu::always_inline]] inline void PacketBatch::store_packet(size_t index, const uint8_t* datagram,
                                                             const Packet& packet, const KeyedHash& table_hash,
                                                             const HeaderScreen& screen) {
  PacketHeader& header = headers[index];
  header.ip_length = static_cast<uint16_t>(packet.ip_length);
  header.payload_length = packet.payload_length;
  header.payload_byte = screen.get_payload_byte(packet);
  header.kind = HeaderScreen::get_kind(packet);
  header.payload_offset = static_cast<uint16_t>(packet.payload - datagram);
  header.fragment = packet.fragment;
  if (packet.is_ipv4()) {
    // From the headers' words, which the compiler does not recognize in the packet's members.
    const uint64_t transport_bit = packet.protocol == kProtocolTcp ? SlotState::kTcp : 0;
    const PackedEntry key{{load_big_endian_32(packet.transport_header) | transport_bit},
                          {__builtin_bswap64(load_unaligned<uint64_t>(packet.ip_header + 12))}};
    keys[index].hash = key.hash_key(table_hash);
    keys[index].key_bits = key.state.bits;
    keys[index].address_word = key.addresses[0];
    keys[index].low_port_cell = LowPortIndex::get_cell(key);
    return;
  }
  auto& [source, destination] = addresses_[index];
  source = {packet.source.high, packet.source.low};
  destination = {packet.destination.high, packet.destination.low};
  keys[index].assign_key(table_hash, make_inbound_key(packet), source, destination);
  keys[index].address_word |= digest_address(packet.destination);
}

[[gnu::noinline, gnu::flatten]] void PacketBatch::read_plain_ipv4_datagrams(const KeyedHash& table_hash,
                                                                            const HeaderScreen& screen,
                                                                            IndexList& others) {
  const KeyedHash hash = table_hash;  // A copy, which the stores below cannot alias.
  const std::span<const ByteView> input = datagrams;
  for (size_t index = 0; index < input.size(); ++index) {
    const ByteView datagram = input[index];
    const auto store = [&](const Packet& packet) __attribute__((always_inline)) {
      store_packet(index, datagram.data(), packet, hash, screen);
    };
    if (!visit_plain_datagram<true>(datagram, Truncation::kRefuse, store)) [[unlikely]] {
      others.append(index);
    }
  }
}

[[gnu::noinline, gnu::flatten]] void PacketBatch::read_other_datagrams(const IndexList& indexes,
                                                                       const KeyedHash& table_hash,
                                                                       const HeaderScreen& screen) {
  const KeyedHash hash = table_hash;  // A copy, which the stores below cannot alias.
  IndexList unusual;
  for (const size_t index : indexes) {
    const ByteView datagram = datagrams[index];
    const auto store = [&](const Packet& packet) __attribute__((always_inline)) {
      store_packet(index, datagram.data(), packet, hash, screen);
    };
    if (!visit_plain_datagram<false>(datagram, Truncation::kRefuse, store)) [[unlikely]] {
      unusual.append(index);
    }
  }
  if (unusual.empty()) return;
  // First and later fragments alternate unpredictably, and the parser branches on that many times.
  IndexList later_fragments;
  unusual.move_if(later_fragments, [this](size_t index) { return may_be_later_ipv4_fragment(datagrams[index]); });
  unusual.append(later_fragments);
  read_unusual_datagrams(unusual, table_hash, screen);
}

[[gnu::always_inline]] inline void PacketBatch::store_portless_header(size_t index, const PacketHeader& header) {
  has_portless_packets = true;
  keys[index] = {.key_bits = SlotState::kIpv6, .low_port_cell = LowPortIndex::kEmptyCell};
  headers[index] = header;
  headers[index].kind = HeaderScreen::kPortlessKind;
}

[[gnu::noinline, gnu::flatten]] void PacketBatch::read_unusual_datagrams(const IndexList& indexes,
                                                                         const KeyedHash& table_hash,
                                                                         const HeaderScreen& screen) {
  for (const size_t index : indexes) {
    const ByteView datagram = datagrams[index];
    const auto store = [&](const Packet& packet) __attribute__((always_inline)) {
      has_fragments = has_fragments || packet.fragment != Fragment::kNone;
      if (packet.has_ports()) {
        store_packet(index, datagram.data(), packet, table_hash, screen);
        headers[index].protocol = packet.protocol;
        return;
      }
      store_portless_header(index, {.ip_length = static_cast<uint16_t>(packet.ip_length),
                                    .payload_offset = static_cast<uint16_t>(packet.payload - datagram.data()),
                                    .fragment = packet.fragment,
                                    .protocol = packet.protocol});
      keys[index].address_word = digest_address(packet.destination);
      addresses_[index] = {packet.source, packet.destination};
    };
    if (visit_plain_fragment(datagram, store)) continue;
    Packet packet{};
    if (const ParseResult result = parse_any_datagram(datagram, packet); result == ParseResult::kOk) {
      store(packet);
    } else {
      store_portless_header(index, {.ip_length = static_cast<uint16_t>(datagram.size()), .parse_result = result});
      addresses_[index] = {packet.source, packet.destination};
    }
  }
}

void PacketBatch::look_up_sessions(SessionCache& cache, std::optional<ObserverMode> mode) {
  const size_t count = datagrams.size();
  const SessionTable& table = cache.get_table();
  if (mode) cache.observe_hashed({keys.data(), count}, *mode, lookup_results);
  for (size_t index = 0; !mode && index < count; ++index) {
    const auto session = has_ports(index) ? table.find(keys[index].to_packed_entry().unpack({}).key) : std::nullopt;
    lookup_results[index].proof = session ? session->entry.value.proof : ProofLevel::kNone;
  }
  // Hits and misses alternate unpredictably, so they are separated without a branch.
  hits.clear();
  misses.clear();
  uint16_t* const hit_indexes = hits.get_end();
  uint16_t* const miss_indexes = misses.get_end();
  size_t hit_count = 0;
  size_t index = 0;
  for (; index + kIndexGroupSize <= count; index += kIndexGroupSize) {
    const unsigned miss_bits = find_misses(&lookup_results[index]);
    store_indexes(index, ~miss_bits & UINT8_MAX, &hit_indexes[hit_count]);
    store_indexes(index, miss_bits, &miss_indexes[index - hit_count]);
    hit_count += kIndexGroupSize - std::popcount(miss_bits);
  }
  for (; index < count; ++index) {
    hit_indexes[hit_count] = miss_indexes[index - hit_count] = static_cast<uint16_t>(index);
    hit_count += to_opaque_count(static_cast<bool>(lookup_results[index]));
  }
  hits.set_end(hit_indexes + hit_count);
  misses.set_end(miss_indexes + (count - hit_count));
}

}  // namespace seawall::filter
