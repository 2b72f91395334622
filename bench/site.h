#pragma once

#include <cmath>
#include <random>

#include "filter/shared_state.h"
#include "packet/builder.h"
#include "rules/formats/parser.h"

// The site that the packet benchmarks filter for: 45,000 servers with Zipf popularity and 100,000 denied prefixes.
namespace seawall::bench {

inline constexpr uint32_t kServerCount = 45'000;
inline constexpr uint32_t kDeniedPrefixCount = 100'000;
inline constexpr uint32_t kFilterCount = 16;
inline constexpr uint16_t kGamePort = 27015;

/// kMixed is that of scenarios/flood-heavy.toml: 22% SYNs, 39% UDP and 39% reflection. kNovagrid is that of
/// scenarios/novagrid.toml: 29% UDP, 15% ACKs, 46% reflection, and 10% half-open flows that the budgets admit.
enum class Attack : uint8_t { kMixed, kUdp, kSyn, kReflection, kNovagrid, kAck, kClosedPort };

struct Workload {
  uint32_t player_percent = 0;
  Attack attack = Attack::kMixed;
  uint32_t ipv6_percent = 20;
  uint32_t target_count = 10;  ///< The servers that SYN, ACK and UDP floods aim at; other attacks aim at all.
  bool is_udp_only = false;    ///< Of the players.
  bool is_retrying = false;    ///< Every second batch repeats the one of 0.4 s earlier.
};

inline uint64_t mix_bits(uint64_t value) { return XXH3_64bits(&value, sizeof(value)); }

inline Address get_server_address(uint32_t index, bool is_ipv6) {
  return is_ipv6 ? Address{0x2001'0db8'0001'0000, index + 1} : Address::from_ipv4(0xc612'0001 + index);
}

/// Returns an address from 1.0.0.0 to 126.255.255.255, or in 2400::/6.
inline Address make_remote_address(uint64_t bits, bool is_ipv6) {
  if (is_ipv6) return {0x2400'0000'0000'0000 | bits >> 6, bits};
  return Address::from_ipv4((1U << 24) + reduce_to_range(bits, 126U << 24));
}

inline uint32_t draw_zipf_server(uint32_t bits) {
  return static_cast<uint32_t>(std::pow(kServerCount, bits / 0x1p32)) - 1;
}

inline SessionKey make_session_key(uint32_t index, bool is_ipv6, Transport transport) {
  const uint64_t bits = mix_bits(index);
  return {make_remote_address(bits, is_ipv6), get_server_address(draw_zipf_server(bits), is_ipv6),
          static_cast<uint16_t>(index | 1024), kGamePort, transport};
}

/// A fifth of the sessions are IPv6, and a third are TCP.
inline SessionKey make_session_key(uint32_t index) {
  return make_session_key(index, index % 5 == 0, index % 3 == 0 ? Transport::kTcp : Transport::kUdp);
}

inline PacketSpec make_inbound_packet(const SessionKey& key) {
  return {key.remote, key.server, static_cast<uint8_t>(key.transport), key.remote_port, key.server_port, kTcpAck};
}

inline PacketSpec make_player_packet(std::mt19937_64& random, uint32_t session_count, const Workload& workload) {
  const bool is_ipv6 = random() % 100 < workload.ipv6_percent;
  for (;;) {
    const uint32_t index = random() % (session_count / 5) * 5 + (is_ipv6 ? 0 : 1 + random() % 4);
    if (!workload.is_udp_only || index % 3 != 0) return make_inbound_packet(make_session_key(index));
  }
}

/// Its source port lacks the bit 1024, which that of every session has.
inline PacketSpec make_attack_packet(std::mt19937_64& random, const Workload& workload) {
  const bool is_ipv6 = random() % 100 < workload.ipv6_percent;
  Attack attack = workload.attack;
  const uint64_t draw = random() % 100;
  const bool is_half_open = attack == Attack::kNovagrid && draw < 10;
  if (attack == Attack::kMixed) {
    attack = draw < 22 ? Attack::kSyn : draw < 61 ? Attack::kUdp : Attack::kReflection;
  } else if (attack == Attack::kNovagrid) {
    attack = draw < 5 ? Attack::kSyn : draw < 39 ? Attack::kUdp : draw < 54 ? Attack::kAck : Attack::kReflection;
  }
  const bool is_tcp = attack == Attack::kSyn || attack == Attack::kAck;
  const bool is_targeted = (is_tcp || attack == Attack::kUdp) && !is_half_open;
  return {make_remote_address(random(), is_ipv6),
          get_server_address(random() % (is_targeted ? workload.target_count : kServerCount), is_ipv6),
          is_tcp ? kProtocolTcp : kProtocolUdp,
          static_cast<uint16_t>(attack == Attack::kReflection ? 123 : 2048),
          attack == Attack::kClosedPort ? uint16_t{80} : kGamePort,
          attack == Attack::kAck ? kTcpAck : kTcpSyn};
}

inline rules::Spec make_spec() {
  rules::Spec spec = rules::parse_rules(R"(version = 1
    protected = [{prefix = "198.18.0.0/15"}, {prefix = "2001:db8:1::/48"}]
    lists.hostile.prefixes = ["192.0.2.0/24"]
    rule = [{action = "deny", source = "@hostile"},
            {action = "deny", protocol = "udp", source_port = [19, 53, 123, 389, 11211]},
            {action = "deny", payload = "'PROB'"}])",
                                        "benchmark");
  const rules::Range ports{kGamePort, kGamePort};
  for (uint32_t index = 0; index < 2 * kServerCount; ++index) {
    spec.servers.push_back({get_server_address(index / 2, index % 2 == 1), "",
                            rules::Policy{.services = {{Transport::kTcp, ports}, {Transport::kUdp, ports}}}});
  }
  for (uint32_t index = 0; index < kDeniedPrefixCount; ++index) {
    const Address address = make_remote_address(mix_bits(~uint64_t{index}), index % 5 == 0);
    spec.lists["hostile"].push_back(address.is_ipv4() ? Prefix{Address::from_ipv4(address.to_ipv4() & ~0xffU), 24}
                                                      : Prefix{{address.high & ~0xffffUL, 0}, 48});
  }
  rules::normalize_spec(spec);
  return spec;
}

/// One filter's state. TCP sessions are strong and UDP sessions weak.
struct Site {
  Site(uint32_t count, size_t max_sessions)
      : session_count(count),
        address_index(max_sessions, HashKey{}, false),
        table({.max_sessions = max_sessions, .address_index = &address_index}),
        state(table, address_index, {}) {
    std::vector<SessionEntry> entries;
    for (uint32_t index = 0; index < session_count; ++index) {
      const SessionKey key = make_session_key(index);
      entries.push_back({key, {Tick{100}, key.transport == Transport::kTcp ? ProofLevel::kStrong : ProofLevel::kWeak}});
      if (entries.size() == 1000 || index + 1 == session_count) table.merge(std::exchange(entries, {}), true);
    }
    state.prefault_memory();
  }

  /// Lets a client answer a challenge once per second. While any answer is unused, every SYN needs one more look-up.
  void answer_challenge(Instant now, Instant& next_time) {
    if (now < next_time) return;
    next_time = now + std::chrono::seconds(1);
    const SessionKey key{make_remote_address(mix_bits(now.time_since_epoch().count()), false),
                         get_server_address(0, false), 2048, kGamePort, Transport::kTcp};
    state.record_challenge_answer(key, filter::FlowCache::to_time(now));
  }

  uint32_t session_count;
  rules::RuleSet rules{make_spec()};
  AddressIndex address_index;
  SessionTable table;
  filter::SharedState state;
};

}  // namespace seawall::bench
