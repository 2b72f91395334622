#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <optional>
#include <span>

#include "base/huge_array.h"
#include "session/table.h"
#include "soft_state/context.h"

namespace seawall::rules {
struct CompiledService;
}

namespace seawall::soft_state {

/// One tracker's part of the limits per source. It counts only flows that have proved their address, so no spoofed
/// packet counts against a player.
///
/// Each pair of a source and a service has an owner among the usable trackers. The others pass its flows there, and
/// the owner tells all filters while to refuse it. A new owner starts to count again.
class SourceLimiter {
 public:
  static constexpr size_t kRefusedSourceCountMax = 65'536;
  static constexpr size_t kConnectionCountMax = 262'144;
  static constexpr std::chrono::seconds kRenewalInterval{2};

  SourceLimiter(NodeId local_id, const SessionTable& table) : local_id_(local_id), table_(table) {
    rates_.prefault();
    recent_flows_.prefault();
  }

  /// Takes notices of this tracker's workers.
  void route_notices(std::span<const SourceNotice> notices, const Context& context);
  void handle_report(const SourceReport& report, const Context& context);
  /// Sends the notices for other owners and for the filters.
  void send_reports(const Context& context);

  uint64_t get_block_count() const { return block_count_; }
  size_t get_refused_source_count() const { return refused_count_; }

 private:
  struct Rate {
    uint64_t source_hash;
    Instant last_flow_time;
    Instant spent_until;
    /// A decaying count of the flows that came at the permitted pace, as of `spent_until`. It raises the burst, so that
    /// the players behind one address can all return after a restart of their server.
    double credit;

    double get_credit(Instant now) const;
  };

  using RateLine = std::array<Rate, 4>;

  /// A source that is refused, or was blocked recently.
  struct Refusal {
    SessionKey flow;  ///< Any of its flows, which selects the service.
    std::optional<SourceEvent> announced_event;
    uint32_t block_count = 0;
    Instant block_start;
    Instant repaid_time;  ///< Its rate has a token again.
  };

  struct Connection {
    SessionKey source;
    bool is_open = false;  ///< A closed one is kept briefly, because its opening may be reported later.
  };

  struct ConnectionCheck {
    SessionKey flow;
    Instant start_time;
    Instant due_time;
  };

  NodeId find_owner(const SessionKey& source, const Context& context) const;
  /// Counts the notices that this tracker owns, which are all if `are_owned`, and queues the others for their owners.
  void process_notices(std::span<const SourceNotice> notices, bool are_owned, const Context& context);
  void add_notice(const SourceNotice& notice, const rules::CompiledService& service, const Context& context);
  Rate& find_rate(const SessionKey& source, Instant now);
  void charge_rate(const SessionKey& flow, const rules::CompiledService& service, Instant now);
  void count_connection(const SourceNotice& notice, const rules::CompiledService& service, Instant now);
  void close_connection(Connection& connection);
  /// Forgets some of the connections that have no session, or whose source has another owner.
  void check_connections(const Context& context);
  /// Returns null if the table is full.
  Refusal* find_or_insert_refusal(const SessionKey& source, const SessionKey& flow);
  /// Queues a notice if the refusal has changed, or with `is_renewal`. Returns false if it can be forgotten.
  bool update_refusal(const SessionKey& source, Refusal& refusal, const Context& context, bool is_renewal = false);

  NodeId local_id_;
  const SessionTable& table_;
  HugeArray<RateLine> rates_{65'536};
  /// Hashes. A flow is reported again while its profile delays its session.
  HugeArray<uint64_t> recent_flows_{65'536};
  absl::flat_hash_map<SessionKey, Refusal> refusals_;
  absl::flat_hash_map<SessionKey, Connection> connections_;
  absl::flat_hash_map<SessionKey, uint32_t> connection_counts_;  ///< By source.
  std::deque<ConnectionCheck> connection_checks_;                ///< One for each of connections_.
  std::map<NodeId, std::vector<SourceNotice>> owner_notices_;
  std::vector<SourceNotice> filter_notices_;
  Instant owner_send_time_;
  Instant update_time_;
  Instant renewal_time_;
  uint64_t block_count_ = 0;
  size_t refused_count_ = 0;
};

}  // namespace seawall::soft_state
