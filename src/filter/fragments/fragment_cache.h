#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>

#include "base/huge_array.h"
#include "base/keyed_hash.h"
#include "base/time.h"
#include "packet/packet.h"
#include "session/entry.h"

namespace seawall::filter {

/// Links the later fragments of an IP packet, which have no ports, to the session of its first fragment.
///
/// All workers share it with relaxed accesses. A slot that is torn by a race, or overwritten, matches nothing.
class FragmentCache {
 public:
  struct Session {
    uint64_t flow_hash;
    ProofLevel proof;
    uint16_t server_port;
  };

  /// Returns a hash of the fields that the fragments of one packet share (RFC 791; RFC 8200, section 4.5).
  static uint64_t hash_fragment(const KeyedHash& hash, const Packet& fragment);

  void insert_session(uint64_t fragment_hash, Session session, Instant now);
  /// Finds a session for 1 to 2 s after its insertion.
  std::optional<Session> find_session(uint64_t fragment_hash, Instant now) const;
  void prefault_memory() const { sets_.prefault(); }

 private:
  static constexpr size_t kSetCount = size_t{1} << 15;
  static constexpr size_t kWayCount = 7;

  struct Slot {
    std::atomic<uint64_t> flow_hash;
    /// The exclusive or of flow_hash, the fragment hash, the second of the insertion, the port and the proof level.
    std::atomic<uint64_t> check;

    std::optional<Session> read_session(uint64_t fragment_hash, Instant now) const;
  };

  /// A packet replaces the oldest one of its set, so it lasts until kWayCount others have arrived there.
  struct alignas(64) Set {
    std::array<Slot, kWayCount> slots;
    std::atomic<uint64_t> insertion_count;
  };

  HugeArray<Set> sets_{kSetCount};
};

}  // namespace seawall::filter
