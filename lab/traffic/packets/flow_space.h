#pragma once

#include <optional>
#include <vector>

#include "lab/checker/packet_record.h"
#include "lab/traffic/model/hashing.h"
#include "lab/traffic/model/zipf_sampler.h"
#include "lab/traffic/packets/frame.h"

namespace seawall::lab {

/// The multiplication makes the port independent of the server and the filter, which `secret` also selects.
inline uint16_t select_port(const PortRange& ports, uint64_t secret) {
  return static_cast<uint16_t>(ports.first +
                               ((static_cast<uint32_t>(secret >> 16) * 0x9e37'79b9U >> 16) * ports.count >> 16));
}

/// Derives every 5-tuple from a number by an invertible mapping, so that no tuple is stored and none collides.
///
/// Players, control probes and attacks use disjoint numbers, which the mapping scatters over the same addresses and
/// ports. Each session class has a range of slots, divided equally among the lab's threads (shards).
class FlowSpace {
 public:
  struct Owner {
    unsigned shard = 0;
    SessionId session;
  };

  /// The server ranges of `settings` must be resolved. Throws an Error if the sessions exceed the slots.
  explicit FlowSpace(const TrafficSettings& settings);

  Flow get_player_flow(unsigned shard, SessionId session) const;
  /// Returns the session that would have this remote end, if it is a player's.
  std::optional<Owner> find_player(uint32_t remote, uint16_t remote_port) const;
  /// Returns whether some session of `server` would have this address. It tries every port, which takes about 0.1 ms.
  bool is_player_address(uint32_t remote, uint32_t server) const;
  /// Returns the flow of attack `number`, still without its server and protocol.
  Flow get_attack_flow(uint64_t number) const { return make_flow(tuples_.apply(kAttackBase + number)); }
  /// Likewise for a flow that only probes use.
  Flow get_control_flow(uint64_t number) const { return make_flow(tuples_.apply(kControlBase + number)); }
  /// Likewise for flow `number` of `host_count` real hosts. They take turns, and each uses all of its ports in turn.
  Flow get_host_flow(uint64_t number, uint32_t host_count) const {
    const uint64_t address_number = kSharedAddressFlag | (kFirstHost + number % host_count);
    return make_flow(address_number << kPortBits | (number / host_count & kPortMask));
  }
  /// Returns the lowest `number` for which get_host_flow() has this remote end.
  std::optional<uint64_t> find_host_flow(uint32_t remote, uint16_t remote_port, uint32_t host_count) const;

  uint32_t get_slots_per_shard(size_t class_index) const { return classes_[class_index].slots_per_shard; }
  /// Returns how many generations of a slot have distinct tuples.
  unsigned get_generation_count(size_t class_index) const {
    return classes_[class_index].has_shared_addresses ? 1U << kSharedGenerationBits : 256;
  }

 private:
  static constexpr unsigned kSlotBits = 28;
  static constexpr unsigned kPortBits = 15;
  static constexpr unsigned kSharedGenerationBits = 4;
  static constexpr uint32_t kPortMask = (1U << kPortBits) - 1;
  static constexpr uint32_t kSharedAddressFlag = 1U << kSlotBits;
  /// The attacks' hosts have the shared addresses from this number on, and the players' slots lie below it.
  static constexpr uint32_t kFirstHost = (1U << kSlotBits) - kHostCountMax;
  /// The port of a shared address names, above this bit, the class that uses another class's addresses.
  static constexpr unsigned kBorrowerShift = 12;
  static constexpr uint64_t kControlBase = uint64_t{1} << 40;
  static constexpr uint64_t kAttackBase = uint64_t{2} << 40;

  struct ClassRange {
    uint32_t first_slot;
    uint32_t slots_per_shard;
    uint32_t sessions_per_address;
    uint32_t first_server;
    double ipv6_fraction;
    Handshake handshake;
    ZipfSampler popularity;
    PortRange server_ports;
    bool is_dns;
    bool has_shared_addresses;
    uint32_t initial_count;  ///< The sessions that the ramp opens in every shard.
    std::optional<size_t> address_class_index;
    std::vector<uint8_t> borrower_indexes;  ///< The classes that use this one's addresses.
    uint32_t borrower_number;               ///< From 1: its position in the `borrower_indexes` of its address class.
  };

  /// `tuple` is an address number followed by kPortBits of port number.
  Flow make_flow(uint64_t tuple) const {
    Flow flow;
    flow.remote = kFirstRemoteAddress | static_cast<uint32_t>(addresses_.apply(tuple >> kPortBits));
    flow.remote_port = static_cast<uint16_t>(tuple | 1U << kPortBits);
    flow.secret = secrets_.apply(tuple);
    return flow;
  }
  void add_class(const TrafficSettings& settings);
  uint64_t get_tuple(unsigned shard, SessionId session) const;
  const ClassRange* find_class(uint32_t slot) const;

  unsigned shard_count_;
  Permutation<kSlotBits + kPortBits> tuples_;
  Permutation<kSlotBits + 1> addresses_;
  Permutation<64> secrets_;
  std::vector<ClassRange> classes_;
};

}  // namespace seawall::lab
