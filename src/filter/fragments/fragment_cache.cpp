#include "filter/fragments/fragment_cache.h"

#include "packet/parser.h"

namespace seawall::filter {
namespace {

constexpr int kPortShift = 8;
constexpr int kSecondShift = 24;

uint64_t to_second(Instant now) {
  return std::chrono::duration_cast<std::chrono::seconds>(now.time_since_epoch()).count();
}

/// The parser has checked the bounds of the extension headers, and found a fragment header among them.
uint32_t read_ipv6_identification(const Packet& fragment) {
  const uint8_t* header = fragment.ip_header + kIpv6HeaderSize;
  for (uint8_t type = fragment.ip_header[6]; type != kProtocolFragment; header += (size_t{header[1]} + 1) * 8) {
    type = header[0];
  }
  return load_big_endian_32(header + 4);
}

}  // namespace

uint64_t FragmentCache::hash_fragment(const KeyedHash& hash, const Packet& fragment) {
  const uint64_t identification = fragment.is_ipv4()
                                      ? uint64_t{fragment.protocol} << 16 | load_big_endian_16(fragment.ip_header + 4)
                                      : read_ipv6_identification(fragment);
  return hash(std::array{fragment.source.high, fragment.source.low, fragment.destination.high, fragment.destination.low,
                         identification});
}

void FragmentCache::insert_session(uint64_t fragment_hash, Session session, Instant now) {
  Set& set = sets_[reduce_to_range(fragment_hash, kSetCount)];
  auto* match = std::ranges::find_if(
      set.slots, [&](const Slot& slot) { return slot.read_session(fragment_hash, now).has_value(); });
  Slot& slot = match != set.slots.end()
                   ? *match
                   : set.slots[set.insertion_count.fetch_add(1, std::memory_order_relaxed) % kWayCount];
  const uint64_t stamp = to_second(now) << kSecondShift | uint64_t{session.server_port} << kPortShift |
                         static_cast<uint8_t>(session.proof);
  slot.flow_hash.store(session.flow_hash, std::memory_order_relaxed);
  slot.check.store(session.flow_hash ^ fragment_hash ^ stamp, std::memory_order_relaxed);
}

std::optional<FragmentCache::Session> FragmentCache::find_session(uint64_t fragment_hash, Instant now) const {
  for (const Slot& slot : sets_[reduce_to_range(fragment_hash, kSetCount)].slots) {
    if (const std::optional<Session> session = slot.read_session(fragment_hash, now)) return session;
  }
  return std::nullopt;
}

std::optional<FragmentCache::Session> FragmentCache::Slot::read_session(uint64_t fragment_hash, Instant now) const {
  const uint64_t stored_hash = flow_hash.load(std::memory_order_relaxed);
  const uint64_t stamp = check.load(std::memory_order_relaxed) ^ stored_hash ^ fragment_hash;
  // Another worker may have read the clock later, in the next second.
  if (to_second(now) + 1 - (stamp >> kSecondShift) > 2) return std::nullopt;
  return Session{stored_hash, static_cast<ProofLevel>(stamp & 0xff), static_cast<uint16_t>(stamp >> kPortShift)};
}

}  // namespace seawall::filter
