#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "config/cluster_config.h"
#include "lab/checker/filter_use.h"
#include "lab/checker/findings.h"

namespace seawall::lab {

/// Percentiles in milliseconds.
struct Distribution {
  uint64_t sample_count = 0;
  double p50 = 0;
  double p99 = 0;
  double max = 0;
};

/// The buckets of a histogram that are not empty: the upper bound in microseconds, and the count.
using Buckets = std::vector<std::pair<uint32_t, uint64_t>>;

/// `buckets` may be in any order, and may repeat a bound.
Distribution compute_distribution(Buckets buckets);

/// The state of a run. Counts are cumulative and include the ramp. Deliveries and losses are known 2 s after the send.
struct Progress {
  uint64_t session_count = 0;
  uint64_t target_session_count = 0;  ///< What the ramp opens.
  uint64_t attack_sent_count = 0;
  uint64_t attack_forwarded_count = 0;
  uint64_t half_open_answered_count = 0;
  uint64_t player_sent_count = 0;       ///< Inbound packets of established sessions.
  uint64_t player_delivered_count = 0;  ///< Counted on arrival.
  uint64_t player_failover_loss_count = 0;
  uint64_t player_dropped_count = 0;
  uint64_t join_success_count = 0;
  uint64_t join_failure_count = 0;
  uint64_t violation_count = 0;
  unsigned ready_filter_count = 0;
  unsigned ready_tracker_count = 0;
  double lab_cpu_seconds = 0;
  Buckets propagation;  ///< This and the next three: since the previous call of Engine::get_progress().
  Buckets disturbed_propagation;
  Buckets lost_copy_propagation;
  Buckets added_delay;
};

struct JoinCounts {
  uint64_t attempt_count = 0;
  uint64_t success_count = 0;

  void add_join(bool is_success) { merge({1, is_success ? 1U : 0U}); }
  void merge(const JoinCounts& other) {
    attempt_count += other.attempt_count;
    success_count += other.success_count;
  }
};

/// The inbound game packets of connected players. Every loss counts, whatever its cause.
struct Delivery {
  uint64_t sent_count = 0;
  uint64_t lost_count = 0;
  Duration longest_gap{};

  void merge(const Delivery& other) {
    sent_count += other.sent_count;
    lost_count += other.lost_count;
    longest_gap = std::max(longest_gap, other.longest_gap);
  }
};

/// What the clients of one session class experienced.
struct ClassCounts {
  JoinCounts joins;                   ///< A success has a session or, for a query, was delivered.
  uint64_t connected_count = 0;       ///< The attempts whose handshake completed.
  uint64_t uncounted_join_count = 0;  ///< See JoinLog.
  FloodedJoins flooded_joins;
  Delivery before_session;
  Delivery in_session;

  void merge(const ClassCounts& other) {
    joins.merge(other.joins);
    connected_count += other.connected_count;
    uncounted_join_count += other.uncounted_join_count;
    flooded_joins.merge(other.flooded_joins);
    before_session.merge(other.before_session);
    in_session.merge(other.in_session);
  }
};

struct ClassResults {
  ClassCounts counts;
  Distribution join_time_ms;  ///< From a client's first packet until the server has the handshake's last one.
};

/// Joins during the timeline. A join is targeted if an attack phase was aimed at its server while it ran.
struct JoinResults {
  JoinCounts targeted;
  JoinCounts untargeted;
  JoinCounts targeted_tcp;
  JoinCounts targeted_udp;
};

/// Where the time of one slow join went. The offsets count from `handshake_end`.
struct SlowJoin {
  Instant handshake_end;
  Duration handshake_time{};  ///< From the client's first packet.
  size_t class_index = 0;
  uint32_t server = 0;
  NodeId tracker = 0;      ///< It received the handshake's last inbound packet.
  Duration first_probe{};  ///< Above P1's bound if the join was traced only because it had missed that bound.
  std::optional<Duration> first_filter;  ///< Empty if the session was not established within `last_filter`.
  Duration last_filter{};
  std::vector<std::pair<NodeId, Duration>> late_filters;  ///< Those that were well behind the first one.
  Duration filter_delay{};  ///< The longest time that a passing probe took from the lab's send call to the next hop.
  Duration send_lag{};      ///< The longest time by which the lab was late with a round of probes.
  Duration receive_lag{};   ///< The longest time that a passed probe waited for the lab.
};

/// Rates are those achieved during the timeline; attack rates are averaged over the time in which they were active.
struct TrafficResults {
  Findings findings;
  std::vector<std::string> invalid_reasons;  ///< If not empty, the run neither passed nor failed.

  uint64_t session_count = 0;  ///< The peak.
  double attack_pps = 0;
  double attack_gbit_per_second = 0;
  double player_pps = 0;  ///< Inbound.
  double mirror_pps = 0;
  double half_open_per_second = 0;           ///< New spoofed flows that open with a SYN or a UDP connect.
  double half_open_answered_per_second = 0;  ///< Those that a server answered.
  double joins_per_second = 0;
  double departures_per_second = 0;
  uint64_t filter_packet_count = 0;   ///< Sent to filters during the timeline, probes included.
  uint64_t tracker_packet_count = 0;  ///< Sent to trackers during the timeline.

  uint64_t sessions_disconnected = 0;  ///< A filter lacked them, or their gap reached the disconnect timeout.
  uint64_t sessions_lapsed = 0;        ///< Idle for their whole timeout, so they had to join again.
  uint64_t established_packets_dropped = 0;
  uint64_t failover_packets_lost = 0;   ///< Sent to a failed filter before the router reacted.
  uint64_t misrouted_packets_lost = 0;  ///< Sent by a late lab thread to a filter that was out of use.
  uint64_t delivered_packet_count = 0;
  double establishment_pause_ms = 0;  ///< The longest time between two sampled establishments of one lab thread.
  double establishment_pause_end_seconds = 0;
  Distribution propagation_ms;            ///< Without tracker faults, pressure or mirror impairments.
  Distribution disturbed_propagation_ms;  ///< The other joins, such as those during a primary failure.
  Distribution lost_copy_propagation_ms;  ///< Except those whose mirror copy did not reach a live tracker at once.
  uint64_t repaired_sample_count = 0;     ///< Samples of the timeline that took as long as a repair, or got no session.
  Distribution ramp_propagation_ms;
  std::vector<SlowJoin> slow_joins;  ///< The slowest, in descending order.
  Distribution added_delay_ms;
  JoinResults joins;
  std::vector<ClassResults> classes;  ///< In the order of the settings.
  ClassResults all_classes;
  uint64_t challenge_count = 0;          ///< SYN challenges that reached a player.
  uint64_t filter_withdrawal_count = 0;  ///< Times that a filter left `ready` without a fault of its own.
  std::optional<FilterUse> filter_use;   ///< During the timeline.
  std::vector<Interval> loss_periods;    ///< See Statistics.
  uint64_t lab_socket_drop_count = 0;    ///< At the lab's own receive sockets.
  double lab_cpu_seconds = 0;
  std::vector<Duration> stalls;  ///< Of a CPU or of the lab's router.
};

}  // namespace seawall::lab
