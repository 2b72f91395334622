#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "config/cluster_config.h"
#include "rules/model/limits.h"

// Rates and counts are site-wide unless a member says otherwise. Start times count from Engine::begin_timeline().
// Packet sizes are IP packet sizes; the lab raises one that is too small for its headers and 20 bytes of UDP payload.
namespace seawall::lab {

inline constexpr Duration kForever = std::chrono::hours(24 * 365);
inline constexpr unsigned kPacketSizeMax = 1430;  ///< With VXLAN over IPv6, it fits an MTU of 1500.

/// A period of the timeline. With a `pulse_period`, only the first `pulse_duration` of each period is active.
struct Schedule {
  Duration start{};
  Duration duration = kForever;
  Duration pulse_period{};
  Duration pulse_duration{};

  bool is_active(Duration time) const { return get_active_time(time + Duration(1)) > get_active_time(time); }
  /// Returns how long the schedule has been active before `time`.
  Duration get_active_time(Duration time) const {
    const Duration elapsed = std::min(std::max(time - start, Duration::zero()), duration);
    if (pulse_period == Duration::zero()) return elapsed;
    return elapsed / pulse_period * pulse_duration + std::min(elapsed % pulse_period, pulse_duration);
  }
};

struct IndexRange {
  uint32_t first = 0;
  uint32_t count = 0;

  bool contains(uint32_t index) const { return index - first < count; }
};

/// Consecutive ports of a server. A `count` of 0 means the port of the service.
using PortRange = IndexRange;
/// Server 0 is the most popular one. A `count` of 0 means up to the last server.
using ServerRange = IndexRange;

enum class Hashing : uint8_t { kModulo, kResilient };

/// A change of the Internet's routes, which sends a random part of the flows to another site.
struct SiteMove {
  Duration start{};
  double fraction = 1;
};

struct RouterSettings {
  Hashing hashing = Hashing::kResilient;
  std::vector<double> weights;         ///< Per filter in cluster order; a missing weight is 1.
  std::vector<Duration> reseed_times;  ///< Each moves nearly every flow to another filter.
  Duration convergence_time{};  ///< From a BFD change to the route change. Detection is the cluster's BFD timing.
  std::vector<SiteMove> site_moves;
};

/// kTcp is the three-way handshake, kUdp a generic exchange, and kUdpEcho a game whose client echoes a server token.
/// kQuery is one request and one reply, without a session: a server browser's A2S query, or a server's DNS request.
enum class Handshake : uint8_t { kTcp, kUdp, kUdpEcho, kQuery };
enum class Initiator : uint8_t { kClient, kServer };
enum class Close : uint8_t { kSilent, kFin, kReset };  ///< UDP sessions always close silently.

/// What one session sends in one direction. A keepalive is a low rate, such as 1 / 30.
struct StreamSettings {
  double packets_per_second = 1;
  unsigned packet_size = 100;
  unsigned burst_length = 1;  ///< Packets sent back to back; the mean rate stays the same.
};

struct SessionClass {
  std::string name;
  Handshake handshake = Handshake::kUdp;
  Initiator initiator = Initiator::kClient;
  uint64_t session_count = 0;  ///< Opened before the timeline begins.
  double ipv6_fraction = 0;
  unsigned sessions_per_address = 1;  ///< Above 1 is CGNAT; at most 2048.
  ServerRange servers;                ///< Popularity within the range follows the Zipf exponent.
  PortRange server_ports;             ///< The source ports of the flows that a server initiates.
  /// The index of an earlier class. Its initial sessions have the same addresses, so the cluster knows these clients.
  std::optional<size_t> address_class_index;
  Duration round_trip_min = std::chrono::milliseconds(1);
  Duration round_trip_max = std::chrono::milliseconds(50);
  StreamSettings inbound;
  StreamSettings outbound;
  double arrivals_per_second = 0;
  double departures_per_second = 0;
  Duration mean_lifetime{};  ///< If not zero, sessions also depart after an exponentially distributed time.
  Close close = Close::kSilent;
  double tuple_reuse_fraction = 0;  ///< Of arrivals: they reuse the 5-tuple of a departed session.
  Duration retry_interval = std::chrono::milliseconds(500);  ///< UDP. TCP retries after 1 s and doubles that.
  Duration retry_interval_max{};       ///< If above `retry_interval`, each client draws its interval between the two.
  unsigned attempt_count_max = 0;      ///< Per handshake packet; 0 retries until `join_timeout`.
  bool stays_without_session = false;  ///< A connected player keeps playing after `join_timeout`.
  Duration join_timeout = std::chrono::seconds(5);
  Duration disconnect_timeout = std::chrono::seconds(5);  ///< A gap of this length disconnects the session.
  Duration idle_timeout = std::chrono::seconds(120);      ///< Must equal the rule set's timeout for these sessions.
};

enum class PopulationEventKind : uint8_t { kJoin, kDepart, kSilence, kInboundOnly, kOutboundOnly };

struct PopulationEvent {
  PopulationEventKind kind = PopulationEventKind::kJoin;
  size_t class_index = 0;
  Duration start{};
  Duration duration = std::chrono::seconds(1);  ///< Joins and departures are spread over it.
  uint64_t session_count = 0;                   ///< kJoin and kDepart.
  double fraction = 1;                          ///< The other kinds: the affected part of the class.
};

struct PopulationSettings {
  uint32_t server_count = 100;
  double zipf_exponent = 1;
  double server_flows_per_second = 0;     ///< Each server ignores new flows above this rate; 0 is unlimited.
  double ramp_joins_per_second = 20'000;  ///< The rate at which the initial sessions open.
  /// The initial sessions are already running: they send no handshake, and the cluster adopts them in observe mode.
  bool is_adopted = false;
  bool answers_any_payload = true;  ///< The generic UDP service also answers packets that are not part of a handshake.
  std::vector<SessionClass> classes;
  std::vector<PopulationEvent> events;
};

enum class AttackKind : uint8_t {
  kSyn,
  kAck,
  kSynAck,
  kReset,
  kUdpConnect,         ///< The first packet of a UDP handshake.
  kUdpData,            ///< Packets of one flow differ in payload.
  kReflection,         ///< UDP from kReflectionPorts, which the rule set must deny.
  kFragment,           ///< First and later UDP fragments.
  kMalformed,          ///< Inconsistent IP, TCP and UDP lengths.
  kBlindHandshake,     ///< A handshake with a guessed acknowledgement or token. With kUdp it earns a weak session.
  kCompleteHandshake,  ///< A bot's valid handshake; further packets of the flow are data.
  kQuery,              ///< A2S_INFO.
};

enum class AttackSources : uint8_t {
  kRandom,
  kFixed,  ///< `source_count` spoofed 5-tuples.
  kNearPlayers,
  kReal,  ///< `source_count` hosts that change ports and answer challenges. All phases use the same hosts.
};

inline constexpr uint32_t kHostCountMax = 1U << 22;

struct AttackPhase {
  AttackKind kind = AttackKind::kSyn;
  Handshake handshake =
      Handshake::kUdp;  ///< The target port of the UDP kinds, and the protocol of the handshake kinds.
  Schedule schedule;
  double packets_per_second = 0;
  unsigned packet_size = 0;
  double ipv6_fraction = 0;
  AttackSources sources = AttackSources::kRandom;
  uint32_t source_count = 1000;
  ServerRange servers;  ///< Attacked uniformly. Joins to them count as targeted.
  PortRange ports;
  /// At least 2 for the handshake kinds. Above 1, kSyn and kUdpConnect imitate a client's retries.
  unsigned packets_per_flow = 1;
  Duration packet_interval = std::chrono::milliseconds(20);  ///< Between the packets of one flow.
};

enum class Direction : uint8_t { kInbound, kOutbound };
enum class MirrorPosition : uint8_t { kAfterFilters, kBeforeFilters };

/// An outage is a `loss_fraction` of 1.
struct MirrorImpairment {
  Schedule schedule;
  std::optional<Direction> direction;  ///< Both if empty.
  std::optional<NodeId> tracker;       ///< All if empty.
  double loss_fraction = 0;
  unsigned loss_burst_length = 1;  ///< Consecutive copies lost together; `loss_fraction` stays the mean.
  double duplicate_fraction = 0;
  double reorder_fraction = 0;  ///< These copies are held for `reorder_delay`.
  Duration reorder_delay = std::chrono::milliseconds(10);
  Duration delay{};
};

struct MirrorSettings {
  MirrorPosition position = MirrorPosition::kAfterFilters;
  bool splits_directions = true;  ///< The two directions of a flow are hashed to trackers independently.
  bool truncates = true;          ///< Copies keep only their first 120 bytes.
  bool is_thinned = false;        ///< As by `seawall mirror`.
  std::vector<MirrorImpairment> impairments;
};

/// Sampling rates, and the limits of the rule set that the checks need.
struct CheckerSettings {
  double session_probes_per_second = 2000;
  double control_probes_per_second = 1000;
  double rule_probes_per_second = 500;
  double block_probes_per_second = 0;  ///< They need a block rule, which a filter must match against every packet.
  double propagation_samples_per_second = 500;
  double idle_samples_per_second =
      200;  ///< Departed sessions probed just before the timeout or after the expiry bound.
  double half_open_samples_per_second = 500;
  uint32_t rejoin_probe_count = 20'000;  ///< Misses a filter that lacks 0.1% of its sessions with probability e^-20.
  rules::SiteLimits site_limits;
  bool is_reflection_denied = true;
  bool has_mixture_rules = false;                  ///< The rule sets drop everything to kMixtureProbeAddress.
  bool lists_servers = true;                       ///< Otherwise all ports of a protocol are open, and are one service.
  std::vector<rules::ServerLimits> server_limits;  ///< By server; a missing entry has the default limits.
};

/// How packets travel between the lab and the nodes that it starts.
enum class LinkType : uint8_t {
  kLoopback,
  kVeth,  ///< One frame per packet on a veth pair per node, with an outer source port per flow.
  kXdp,   ///< The same, and the nodes use AF_XDP.
};

struct TrafficSettings {
  uint64_t seed = 1;
  Duration duration = std::chrono::seconds(10);  ///< The planned length of the timeline. A run may last longer.
  unsigned thread_count = 1;
  std::vector<unsigned> cores;  ///< Thread i is pinned to cores[i % size]; empty means no pinning.
  bool use_offloads = true;
  LinkType link_type = LinkType::kLoopback;
  uint16_t agent_port = 0;  ///< If not 0, an agent at this port of each node's machine plays its router and next hop.
  /// Datagrams per kernel packet. 128 needs Linux 6.9 and nearly halves the kernel's cost per packet, but a network
  /// card joins at most 64, so use it only to fit a whole site on one machine. See journal/lab-traffic.md.
  unsigned segments_per_batch = 64;
  Duration batch_interval = std::chrono::milliseconds(1);  ///< Each thread sends what is due once per interval.
  /// Sends each batch's players after all its bursts, where they meet the fullest queue. That is the strictest order
  /// for an overload, but it adds the lab's own timing to the added delay. See journal/lab-traffic.md.
  bool sends_players_last = false;
  RouterSettings router;
  PopulationSettings population;
  std::vector<AttackPhase> attacks;
  MirrorSettings mirror;
  CheckerSettings checker;
};

}  // namespace seawall::lab
