#pragma once

#include <memory>

#include "base/huge_array.h"
#include "rules/lookup/customer_program.h"

namespace seawall::rules {

/// The protected end of a packet.
struct CustomerTarget {
  Address address;
  Transport transport;
  uint16_t port;
};

/// The compiled customer rules of all servers. It is immutable, and no query allocates. See journal/tenants.md.
class CustomerMatcher {
 public:
  static constexpr size_t kTargetCountMax = 64;

  /// Copies the program of each server that has the same rules in `previous_spec` from `previous`. Both may be null.
  /// Throws an Error for invalid rules.
  CustomerMatcher(const Spec& spec, const CustomerMatcher* previous, const Spec* previous_spec);

  /// Finds the rules of the servers that have the ports of up to kTargetCountMax `targets`, so that their cache misses
  /// overlap.
  void find_programs(std::span<const CustomerTarget> targets, CustomerProgram* programs) const;
  CustomerProgram find_program(const CustomerTarget& target) const {
    CustomerProgram program;
    find_programs({&target, 1}, &program);
    return program;
  }

  bool has_block_rules() const { return has_block_rules_; }
  /// A quick test of a packet from `network`, as get_ipv4_network or get_ipv6_network numbers it: if it is false, no
  /// block rule matches.
  [[gnu::always_inline]] bool may_block(uint32_t network, const Address& destination) const {
    uint64_t missing_bits = get_missing_bits(make_block_key(network, destination));
    if (has_wide_blocks_)
      missing_bits = std::min(missing_bits, get_missing_bits(make_block_key(kAnyNetwork, destination)));
    return missing_bits == 0;
  }

 private:
  /// Ports of one transport, as in CompiledService::get_key.
  struct PortRange {
    uint32_t first_key;
    uint32_t last_key;
    uint32_t program_offset;
  };

  /// An element of a hash table with linear probing. Its ranges are sorted and disjoint.
  struct alignas(32) AddressSlot {
    Address address;
    uint32_t range_offset;
    uint32_t range_count;  ///< 0 in an empty slot.
  };

  static constexpr uint32_t kNoIndex = UINT32_MAX;
  static constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;

  static uint64_t hash_address(const Address& address) {
    return (address.high * kGoldenRatio + address.low) * kGoldenRatio;
  }
  static uint64_t make_block_key(uint32_t network, const Address& destination) {
    return (hash_address(destination) + network) * kGoldenRatio;
  }
  /// A key sets two bits of one word.
  static uint64_t get_block_bits(uint64_t key) { return uint64_t{1} << (key >> 58) | uint64_t{1} << (key >> 52 & 63); }
  uint64_t& get_block_word(uint64_t key) const { return block_filter_[(key >> 28) & (block_filter_.size() - 1)]; }
  uint64_t get_missing_bits(uint64_t key) const { return get_block_bits(key) & ~get_block_word(key); }

  size_t get_first_slot_index(const Address& address) const {
    return (hash_address(address) >> 32) * slots_.size() >> 32;
  }
  /// Returns the slot of `address`, or else an empty one.
  AddressSlot& find_slot(const Address& address) const;

  /// Returns, for each customer of `previous_spec`, its index in `spec` or kNoIndex.
  std::vector<uint32_t> build_programs(const Spec& spec, const CustomerMatcher* previous, const Spec* previous_spec);
  void link_servers(const Spec& spec, const CustomerMatcher* previous, const Spec* previous_spec,
                    std::span<const uint32_t> new_indexes);
  void index_servers(const Spec& spec);

  HugeArray<uint32_t> programs_{1};
  HugeArray<PortRange> port_ranges_{1};
  HugeArray<AddressSlot> slots_{1};
  HugeArray<uint64_t> block_filter_{1};  ///< A Bloom filter, whose size is a power of two.
  bool has_block_rules_ = false;
  bool has_wide_blocks_ = false;
  std::vector<uint32_t> program_offsets_;   ///< By index in Spec::customers; kNoIndex for no rules.
  std::vector<uint32_t> customer_indexes_;  ///< By index in Spec::servers.
};

}  // namespace seawall::rules
