#pragma once

#include <absl/container/flat_hash_map.h>
#include <emmintrin.h>

#include <array>
#include <bit>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "rules/lookup/prefix_map.h"
#include "rules/model/spec.h"

namespace seawall::rules {

/// Every server index of every rule set is below this, so per-server state can be allocated once.
inline constexpr size_t kServerIndexLimit = size_t{1} << 20;

/// How the flows of a port are treated. All addresses with the same policy share it.
struct CompiledService {
  static constexpr uint8_t kCounterIndexLimit = 13;

  const Profile* profile = nullptr;      ///< Never null.
  const ServerLimits* limits = nullptr;  ///< Never null: those of the server entry that lists the service.
  uint32_t flow_rate = 0;                ///< The budget of new flows, from `limits` and `profile`.
  uint32_t first_key = 0;                ///< The lowest port for which find_service returns this, as in get_key.
  Range ports{1, 0};                     ///< As listed; narrower services may take some of them. Empty if closed.
  uint16_t entry_index = 0;              ///< Of its server entry, among those that share the address.
  uint16_t entry_service_count = 0;      ///< The services of that entry. 0 if closed.
  uint16_t port_flood_rate = 0;          ///< See find_port_flood_rate.
  TimeoutClass timeout_class = TimeoutClass::kUdp;
  bool is_open = false;  ///< False for a port that no service lists: it has the default profile and class.
  /// Selects one of an address's few counters of load. For TCP, the next index is for the SYNs.
  uint8_t counter_index = 0;
  bool shares_counter = false;  ///< The service is open, and other ports may have the same counter_index.

  static uint32_t get_key(Transport transport, uint16_t port) { return (transport == Transport::kUdp) << 16 | port; }
  /// Returns 33 bits that tell the service from the others of its address, on every node and in every version. The
  /// closed ports of a transport count as one service.
  uint64_t get_code() const { return uint64_t{first_key >> 16} << 32 | uint32_t{ports.last} << 16 | ports.first; }
};

class CompiledPolicy {
 public:
  /// `services` must cover every port of both transports, in key order.
  CompiledPolicy(const ServerLimits& server_limits, std::span<const CompiledService> services);

  const CompiledService& find_service(Transport transport, uint16_t port) const {
    if (!has_short_lists_) [[unlikely]] {
      return search_services(transport, port);
    }
    const ShortList& list = short_lists_[transport == Transport::kUdp ? 1 : 0];
    const __m128i is_later = _mm_cmpgt_epi16(_mm_load_si128(reinterpret_cast<const __m128i*>(&list.first_ports)),
                                             _mm_set1_epi16(to_signed_port(port)));
    return *(list.last_service - std::popcount(static_cast<unsigned>(_mm_movemask_epi8(is_later))) / 2);
  }

  /// Returns true if every port has the same timeout class as in `other`.
  bool has_same_classes(const CompiledPolicy& other) const;

  /// For the traffic of an address that belongs to no service. If servers share the address, those of the first.
  const ServerLimits* limits;

 private:
  /// The services of one transport, if one vector comparison can search them.
  struct alignas(16) ShortList {
    std::array<int16_t, 8> first_ports;  ///< Of all but the first service, from to_signed_port; then port 0.
    const CompiledService* last_service;
  };

  /// Keeps the order of ports under a signed comparison.
  static int16_t to_signed_port(uint16_t port) { return static_cast<int16_t>(port ^ 0x8000); }
  const CompiledService& search_services(Transport transport, uint16_t port) const;

  bool has_short_lists_ = true;
  std::array<ShortList, 2> short_lists_{};
  std::span<const CompiledService> services_;
};

struct CompiledPrefix {
  Mode mode = Mode::kEnforce;
  bool is_direct = false;  ///< Each address has its own server index: address + index_offset.
  uint32_t index_offset = 0;
  uint32_t policy_index = 0;  ///< Of unlisted addresses.
};

/// A service of a protected address: the unit of isolation for budgets and quotas.
struct ServiceRef {
  /// Selects the service's state on this node. Like the server's index it stays the same in the next version.
  uint64_t id = 0;
  const CompiledService* service = nullptr;
};

/// A protected address.
struct ServerRef {
  /// Selects the server's budgets. It stays the same in the next version, so that a push grants no new burst.
  uint32_t index = 0;
  const CompiledPolicy* policy = nullptr;

  /// `policy` must not be null.
  ServiceRef find_service(Transport transport, uint16_t port) const {
    const CompiledService& service = policy->find_service(transport, port);
    return {uint64_t{index} << 33 | service.get_code(), &service};
  }
};

class PolicyGroupTable;

/// Maps protected addresses to their mode, their policy and an index for per-server state.
///
/// IPv4 prefixes are direct, smallest first, up to kDirectIndexCountMax addresses. In other prefixes a listed server
/// has its own index, and unlisted addresses are hashed to kSharedIndexCount indexes.
class ServerMap {
 public:
  static constexpr uint32_t kDirectIndexCountMax = 1U << 19;
  static constexpr uint32_t kSharedIndexCount = 1U << 16;

  /// `spec` must outlive the map. Direct prefixes and listed servers keep the indexes that they have in `previous`.
  ServerMap(const Spec& spec, const ServerMap* previous);
  ServerMap(const ServerMap&) = delete;
  ServerMap& operator=(const ServerMap&) = delete;

  /// Returns null if `address` is not protected.
  const CompiledPrefix* find_prefix(const Address& address) const {
    const uint32_t number = prefix_numbers_.find(address);
    return number == 0 ? nullptr : &prefixes_[number - 1];
  }

  Ipv4Range find_ipv4_range(const Address& address) const { return prefix_numbers_.find_ipv4_range(address); }
  bool is_protected(const Address& address) const { return prefix_numbers_.contains(address); }
  const PrefixMap& get_protected_addresses() const { return prefix_numbers_; }

  Duration get_longest_timeout(Transport transport) const { return longest_timeouts_[transport == Transport::kUdp]; }

  /// Starts the memory reads of find_server.
  void prefetch_server(const CompiledPrefix& prefix, const Address& address) const {
    if (prefix.is_direct) {
      prefetch_memory(&direct_policy_indexes_[address.to_ipv4() + prefix.index_offset]);
    } else {
      listed_servers_.prefetch(address);
    }
  }

  /// `prefix` must be the result of find_prefix(address).
  ServerRef find_server(const CompiledPrefix& prefix, const Address& address) const {
    if (prefix.is_direct) {
      const uint32_t index = address.to_ipv4() + prefix.index_offset;
      return {index, &policies_[direct_policy_indexes_[index]]};
    }
    if (const auto listed = listed_servers_.find(address); listed != listed_servers_.end()) {
      return {listed->second.index, &policies_[listed->second.policy_index]};
    }
    return {kDirectIndexCountMax + hash_address(address), &policies_[prefix.policy_index]};
  }

 private:
  struct ListedServer {
    uint32_t index;
    uint32_t policy_index;
  };

  /// Needs no key: whoever could aim at a collision could as well attack the other address.
  static uint32_t hash_address(const Address& address) {
    constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
    return ((address.high * kGoldenRatio + address.low) * kGoldenRatio) >> 48;
  }

  void assign_direct_indexes(const Spec& spec, const ServerMap* previous);
  void assign_listed_indexes(const ServerMap* previous);
  /// Gives each address of Spec::modes a copy of its prefix. `items` are those of prefix_numbers_.
  void add_mode_prefixes(const Spec& spec, std::vector<PrefixMap::Item> items);
  void compile_policies(const Spec& spec, const PolicyGroupTable& groups);

  PrefixMap prefix_numbers_;  ///< One more than the index in prefixes_.
  std::vector<CompiledPrefix> prefixes_;
  std::vector<uint32_t> direct_policy_indexes_;
  absl::flat_hash_map<Address, ListedServer> listed_servers_;
  std::vector<CompiledPolicy> policies_;
  std::vector<CompiledService> services_;
  std::array<Duration, 2> longest_timeouts_{};  ///< Of services_: TCP, then UDP.
  std::map<Prefix, uint32_t> first_direct_indexes_;
};

}  // namespace seawall::rules
