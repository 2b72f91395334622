#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <deque>
#include <map>
#include <vector>

#include "filter/admission/budget_charger.h"
#include "filter/counters.h"
#include "filter/queries/query_cache.h"

namespace seawall::filter {

/// A reply or a probe that a worker is to send to the next hop.
struct GeneratedPacket {
  static constexpr size_t kLinkHeaderSizeMax = 64;

  const Packet* query = nullptr;  ///< The packet of the batch that caused it.
  uint64_t flow_hash = 0;
  std::span<uint8_t> datagram;  ///< In `buffer`. It is only the IP packet until prepend_link_header.
  std::array<uint8_t, kLinkHeaderSizeMax + kIpv6HeaderSize + kUdpHeaderSize + QueryPayload::static_capacity> buffer;

  /// Copies the VXLAN and Ethernet headers from `query_datagram`, which contains `query`.
  void prepend_link_header(ByteView query_datagram);
};

/// One worker's part of the query cache: it answers the queries of flooded ports, and probes their servers.
class QueryResponder {
 public:
  QueryResponder(SharedState& state, BudgetCharger& charger)
      : state_(state), cache_(state.query_cache), charger_(charger) {}

  /// `context.rules` must not be null.
  void begin_batch(const BatchContext& context);

  /// `candidate` is a query whose load has been added. Returns true if it has its reason. Otherwise it needs ordinary
  /// admission, for which its `query_state` is set.
  bool try_answer_query(Candidate& candidate) {
    const bool is_contended = charger_.is_contended(candidate);
    return is_enabled_ &&
           (is_contended || is_active_ || candidate.load_level >= kMeteredLoadLevel ||
            candidate.service->port_flood_rate != 0) &&
           try_answer_at_port(candidate, is_contended);
  }

  /// Completes the packets that a batch has generated. `get_datagram(query)` returns the datagram that contains
  /// `query`.
  template <typename GetDatagram>
  void prepend_link_headers(GetDatagram get_datagram) {
    for (; completed_count_ < packet_count_; ++completed_count_) {
      GeneratedPacket& packet = packets_[completed_count_];
      packet.prepend_link_header(get_datagram(*packet.query));
    }
    for (const auto& [renewal, query] : new_renewals_) renewal->store_query(*query, get_datagram(*query));
    new_renewals_.clear();
  }

  bool is_renewal_due(Instant now) const { return !renewals_.empty() && now >= next_renewal_time_; }
  /// Probes the ports whose flood has ended while the filters' cookies are still valid. After the probes of each port,
  /// it calls `send_packets` with their next hop, which must take them. begin_batch must precede it.
  void renew_replies(absl::FunctionRef<void(const Endpoint&)> send_packets);

  /// Calls `visit` with each completed packet, and frees them all. Their memory is intact until the next batch.
  template <typename Visit>
  void take_packets(Visit visit) {
    for (size_t index = 0; index < completed_count_; ++index) visit(packets_[index]);
    packet_count_ = completed_count_ = 0;
  }

  // Any thread may call these.
  uint64_t get_probe_count() const { return probe_count_.get(); }
  uint64_t get_reply_byte_count() const { return reply_byte_count_.get(); }
  uint64_t get_site_limit_count() const { return site_limit_count_.get(); }

 private:
  /// It starts just below rules::CachedQuery::kFloodRateMin.
  static constexpr LoadLevel kMeteredLoadLevel = 2;

  /// How a port's queries compare with its service's `port_flood_rate`.
  struct PortLoad {
    bool exceeds_rate = false;
    bool may_exceed_rate = false;  ///< It does if the other filters have flows like this filter's.
    bool is_same_query = false;    ///< The query equals the last one of its flow.
  };

  /// What a probe needs if no query causes it.
  struct Renewal {
    /// Sets `datagram` to the headers of `query`, which is in `query_datagram`.
    void store_query(const Packet& query, ByteView query_datagram);

    Bytes datagram;
    Endpoint next_hop;
    uint64_t flow_hash = 0;
    Instant end_time;
    FloodedPort port{};  ///< Used once another port has replaced this one in the FloodedPortTable.
  };

  bool try_answer_at_port(Candidate& candidate, bool is_contended);
  /// Returns whether `query` is unfragmented, has a valid source, and its server is in `enforce` mode.
  bool may_answer(const Packet& query) const;
  /// Answers a query with a filter's cookie at a port that is not in the FloodedPortTable.
  bool try_answer_verified_query(Candidate& candidate);
  /// `candidate` must match `query`.
  bool has_filter_cookie(const Candidate& candidate, const rules::CachedQuery& query) const;
  /// Charges the query to the port, which bears `flood_rate` of them. Returns whether the port is flooded. `is_busy`
  /// says that its service may be.
  bool add_offered_query(const Candidate& candidate, FloodedPort& port, uint32_t flood_rate, bool is_busy) const;
  /// Counts the query at its port, whose service's `port_flood_rate` is not 0.
  PortLoad add_port_query(const Candidate& candidate);
  bool has_fresh_reply(const Candidate& candidate) const;
  /// Returns whether the server has recently answered a probe like the query.
  bool has_recent_answer(const Candidate& candidate) const;
  /// With `is_renewal`, the port has no flood, and only the replies that need a cookie are probed.
  void send_due_probes(const Candidate& candidate, FloodedPort& port, bool is_contended, bool has_own_flood_rate,
                       bool is_renewal = false);
  /// Makes renew_replies probe `port` for as long as a cookie from now is valid.
  void record_renewal(const Candidate& candidate, FloodedPort& port);
  /// Returns the reason of the query, or nothing if the cache cannot answer it.
  std::optional<Reason> answer_query(const Candidate& candidate, FloodedPort& port, bool is_flooded);
  /// The same for a port that only may be flooded. It refuses no query, because an honest monitor looks the same.
  std::optional<Reason> answer_unrefused_query(const Candidate& candidate, FloodedPort& port, bool is_same_query);
  /// Returns whether the server knows the cookie of the A2S request, which is not from a filter, or may know it.
  bool may_have_server_cookie(const Candidate& candidate, FloodedPort& port) const;
  /// Returns whether the client may use a cookie for this A2S request in another one that only the server can answer.
  bool may_need_server_cookie(const Candidate& candidate) const;
  std::optional<Reason> answer_gamespy4_handshake(const Candidate& candidate, FloodedPort& port, ByteView session_id);
  std::optional<Reason> send_reply(const Candidate& candidate, FloodedPort& port, std::span<const QueryPayload> reply,
                                   bool is_verified);
  /// Returns whether the server would drop most of what admission passes.
  static bool exceeds_server_limit(const Candidate& candidate) {
    return candidate.service->port_flood_rate != 0 && candidate.load_level >= kMeteredLoadLevel;
  }
  void generate_packet(const Candidate& candidate, const Endpoint& source, const Endpoint& destination,
                       const QueryPayload& payload);
  Tick get_tick() const { return state_.table.get_clock().tick; }

  SharedState& state_;
  QueryCache& cache_;
  BudgetCharger& charger_;
  const rules::RuleSet* rules_ = nullptr;
  Instant now_;
  Endpoint next_hop_;
  uint32_t filters_in_use_ = 1;
  bool is_enabled_ = false;
  bool is_active_ = false;
  /// The first packet_count_ are in use. It only grows, and its elements never move.
  std::deque<GeneratedPacket> packets_;
  size_t packet_count_ = 0;
  size_t completed_count_ = 0;
  std::map<Endpoint, Renewal> renewals_;                          ///< By server. At most ReplyCache::kSlotCount.
  std::vector<std::pair<Renewal*, const Packet*>> new_renewals_;  ///< They lack their datagram.
  Instant next_renewal_time_;
  Counter probe_count_;
  Counter reply_byte_count_;
  Counter site_limit_count_;
};

}  // namespace seawall::filter
