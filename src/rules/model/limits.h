#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

#include "config/text_input.h"

namespace seawall::rules {

/// The established sessions that the per-session rate cap applies to.
enum class SessionCap : uint8_t {
  kWeak,  ///< Weak sessions, while the server's weak traffic exceeds its limit.
  kAll,   ///< Every session, at all times.
  kOff,
};

inline constexpr std::array<EnumName<SessionCap>, 3> kSessionCapNames{
    {{"weak", SessionCap::kWeak}, {"all", SessionCap::kAll}, {"off", SessionCap::kOff}}};

struct TrafficRate {
  uint32_t packets_per_second;
  uint32_t bytes_per_second;
};

/// Above what any player sends. Only a lower per-session cap limits a session to less.
inline constexpr TrafficRate kGuaranteedRateMin{200, 125'000};

/// As a limit on weak traffic, this largest value does not lower the weak quota.
inline constexpr uint32_t kNoWeakLimit = UINT32_MAX;

inline constexpr uint32_t kDefaultFlowRate = 1000;
/// The flows_per_second of a rule file that states none, so that each profile decides. Format 1 has no bit for that,
/// and release 0.1.0 reads this value as nearly its default. The parser rounds a stated 1001 down.
inline constexpr uint32_t kUnstatedFlowRate = kDefaultFlowRate + 1;

/// The budgets and quotas of each service of a server; those for replies, fragments and ICMP are for its whole address.
/// Rates are for the whole site; the filters in use divide them. Zero admits nothing.
struct ServerLimits {
  uint32_t flows_per_second = kUnstatedFlowRate;    ///< New flows admitted. See get_flow_rate.
  uint32_t packets_per_second = 20'000;             ///< Packets of new and admitted flows that are not yet sessions.
  uint32_t admitted_percent = 50;                   ///< The share of packets_per_second reserved for admitted flows.
  uint32_t no_quorum_packets_per_second = 200'000;  ///< For admitted flows while no session can be established.
  uint32_t query_packets_per_second = 2000;         ///< Server-browser queries.
  uint32_t reply_packets_per_second = 100;          ///< Possible replies to flows that the server initiated.
  uint32_t rebinding_packets_per_second = 1000;     ///< Has no effect; released rule files may state it.
  uint32_t fragment_packets_per_second = 5000;      ///< Fragments from an address that has a session with the server.
  uint32_t icmp_packets_per_second = 200;
  uint32_t out_of_state_packets_per_second = 200;  ///< TCP without SYN and without a session.
  uint32_t max_sessions = 1'000'000'000;
  uint32_t max_weak_sessions = 1000;           ///< The parser lowers it to compute_weak_session_quota().
  uint32_t weak_packets_per_second = 200'000;  ///< The limit of all weak sessions' traffic together.
  uint32_t weak_bytes_per_second = 125'000'000;
  uint32_t session_packets_per_second = 1000;  ///< The per-session rate cap. It is not divided among the filters.
  uint32_t session_bytes_per_second = 1'000'000;
  uint32_t challenges_per_second = 1'000'000;
  uint32_t syn_ack_packets_per_second = 200;            ///< SYN-ACKs to any port, for which no hint has arrived.
  uint32_t expected_reply_packets_per_second = 20'000;  ///< Replies to requests that a tracker saw.
  uint32_t active_packets_per_second = 200'000;         ///< Confirmed flows that have no session.
  uint32_t max_active_flows = 10'000;
  uint32_t source_flows_per_minute = 0;  ///< Of one source, with strong proof. With 0, the profile decides.
  uint32_t source_max_connections = 1'000'000'000;
  uint32_t source_block_seconds = 60;
  SessionCap session_cap = SessionCap::kWeak;
  bool tcp_challenge = true;  ///< Challenge a SYN above the budget instead of dropping it.

  /// Returns the budget of new flows. They may use only the packets that are not reserved for admitted flows.
  uint32_t get_flow_rate(uint32_t profile_flow_rate = 0) const {
    uint32_t rate = flows_per_second;
    if (rate == kUnstatedFlowRate) rate = profile_flow_rate != 0 ? profile_flow_rate : kDefaultFlowRate;
    const uint64_t unreserved_rate = (uint64_t{packets_per_second} * (100 - admitted_percent) + 99) / 100;
    return static_cast<uint32_t>(std::min<uint64_t>(rate, unreserved_rate));
  }

  TrafficRate get_session_rate_cap() const { return {session_packets_per_second, session_bytes_per_second}; }

  /// Returns max_weak_sessions, or fewer if that many at kGuaranteedRateMin would exceed the limit on weak traffic.
  uint32_t compute_weak_session_quota() const {
    if (session_cap == SessionCap::kOff) return max_weak_sessions;
    const auto count_fitting = [](uint32_t limit, uint32_t cap, uint32_t rate) {
      return limit == kNoWeakLimit ? limit : limit / std::clamp(cap, 1U, rate);
    };
    return std::min(
        {max_weak_sessions,
         count_fitting(weak_packets_per_second, session_packets_per_second, kGuaranteedRateMin.packets_per_second),
         count_fitting(weak_bytes_per_second, session_bytes_per_second, kGuaranteedRateMin.bytes_per_second)});
  }

  /// Returns the rate that a weak session keeps under any load: its share of the limit when the quota is full.
  TrafficRate get_guaranteed_rate() const {
    const uint32_t quota = std::max(max_weak_sessions, 1U);
    const auto compute_share = [quota](uint32_t limit, uint32_t cap, uint32_t rate_min) {
      return std::min(std::max(limit / quota, rate_min), cap);
    };
    return {compute_share(weak_packets_per_second, session_packets_per_second, kGuaranteedRateMin.packets_per_second),
            compute_share(weak_bytes_per_second, session_bytes_per_second, kGuaranteedRateMin.bytes_per_second)};
  }

  /// Raises each limit on weak traffic until max_weak_sessions fit into it, unless `is_stated(key)`.
  void raise_weak_limits(auto is_stated) {
    const auto raise_limit = [&](std::string_view key, uint32_t& limit, uint64_t session_rate) {
      if (!is_stated(key)) limit = std::clamp<uint64_t>(max_weak_sessions * session_rate, limit, kNoWeakLimit);
    };
    raise_limit("weak_packets_per_second", weak_packets_per_second, kGuaranteedRateMin.packets_per_second);
    raise_limit("weak_bytes_per_second", weak_bytes_per_second, kGuaranteedRateMin.bytes_per_second);
  }

  bool operator==(const ServerLimits&) const = default;
};

/// The limits on weak sessions and on traffic without a session, over all servers.
struct SiteLimits {
  uint32_t max_weak_sessions = 1'000'000'000;
  uint32_t max_weak_percent = 50;  ///< Of the cluster's max_sessions. The lower of the two caps applies.
  uint32_t weak_sessions_per_second = 100'000;
  /// The part of the site's cap and of each server's weak quota that only flows with 10 s of two-way traffic can use.
  uint32_t weak_reserved_percent = 25;
  uint32_t flows_per_second = 500'000;
  uint32_t packets_per_second = 2'000'000;  ///< Everything that the servers' budgets admit, except active flows.
  uint32_t bytes_per_second = 500'000'000;  ///< Of the same packets.
  uint32_t challenges_per_second = 2'000'000;
  uint32_t active_packets_per_second = 10'000'000;       ///< Does not apply while the trackers have no quorum.
  uint32_t query_reply_bytes_per_second = 25'000'000;    ///< What filters answer from their query caches.
  uint32_t query_reply_address_bytes_per_second = 8000;  ///< The part of it for one address.

  uint64_t get_weak_session_cap(uint64_t cluster_max_sessions) const {
    const uint64_t share = cluster_max_sessions * max_weak_percent / 100;
    return share < max_weak_sessions ? share : max_weak_sessions;
  }
  bool operator==(const SiteLimits&) const = default;
};

/// Describes an integer member for the parser, the formatter and the codec. The order is part of the binary format.
template <typename Limits>
struct LimitField {
  std::string_view key;
  uint32_t Limits::* member;
  uint32_t maximum = UINT32_MAX;
  uint32_t first_format_version = 1;  ///< The earliest binary format that has the field.
};

inline constexpr auto kServerLimitFields = std::to_array<LimitField<ServerLimits>>({
    {"flows_per_second", &ServerLimits::flows_per_second},
    {"packets_per_second", &ServerLimits::packets_per_second},
    {"admitted_percent", &ServerLimits::admitted_percent, 100},
    {"no_quorum_packets_per_second", &ServerLimits::no_quorum_packets_per_second},
    {"query_packets_per_second", &ServerLimits::query_packets_per_second},
    {"reply_packets_per_second", &ServerLimits::reply_packets_per_second},
    {"rebinding_packets_per_second", &ServerLimits::rebinding_packets_per_second},
    {"fragment_packets_per_second", &ServerLimits::fragment_packets_per_second},
    {"icmp_packets_per_second", &ServerLimits::icmp_packets_per_second},
    {"out_of_state_packets_per_second", &ServerLimits::out_of_state_packets_per_second},
    {"max_sessions", &ServerLimits::max_sessions},
    {"max_weak_sessions", &ServerLimits::max_weak_sessions},
    {"weak_packets_per_second", &ServerLimits::weak_packets_per_second},
    {"weak_bytes_per_second", &ServerLimits::weak_bytes_per_second},
    {"session_packets_per_second", &ServerLimits::session_packets_per_second},
    {"session_bytes_per_second", &ServerLimits::session_bytes_per_second},
    {"challenges_per_second", &ServerLimits::challenges_per_second, UINT32_MAX, 2},
    {"syn_ack_packets_per_second", &ServerLimits::syn_ack_packets_per_second, UINT32_MAX, 2},
    {"expected_reply_packets_per_second", &ServerLimits::expected_reply_packets_per_second, UINT32_MAX, 2},
    {"active_packets_per_second", &ServerLimits::active_packets_per_second, UINT32_MAX, 2},
    {"max_active_flows", &ServerLimits::max_active_flows, UINT32_MAX, 2},
    {"source_flows_per_minute", &ServerLimits::source_flows_per_minute, UINT32_MAX, 3},
    {"source_max_connections", &ServerLimits::source_max_connections, UINT32_MAX, 3},
    {"source_block_seconds", &ServerLimits::source_block_seconds, 86'400, 3},
});

inline constexpr auto kSiteLimitFields = std::to_array<LimitField<SiteLimits>>({
    {"max_weak_sessions", &SiteLimits::max_weak_sessions},
    {"max_weak_percent", &SiteLimits::max_weak_percent, 100},
    {"weak_sessions_per_second", &SiteLimits::weak_sessions_per_second},
    {"weak_reserved_percent", &SiteLimits::weak_reserved_percent, 100},
    {"flows_per_second", &SiteLimits::flows_per_second, UINT32_MAX, 2},
    {"packets_per_second", &SiteLimits::packets_per_second, UINT32_MAX, 2},
    {"bytes_per_second", &SiteLimits::bytes_per_second, UINT32_MAX, 2},
    {"challenges_per_second", &SiteLimits::challenges_per_second, UINT32_MAX, 2},
    {"active_packets_per_second", &SiteLimits::active_packets_per_second, UINT32_MAX, 2},
    {"query_reply_bytes_per_second", &SiteLimits::query_reply_bytes_per_second, UINT32_MAX, 3},
    {"query_reply_address_bytes_per_second", &SiteLimits::query_reply_address_bytes_per_second, UINT32_MAX, 3},
});

}  // namespace seawall::rules
