#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <optional>
#include <span>

#include "base/huge_array.h"
#include "session/table.h"
#include "soft_state/context.h"
#include "soft_state/delay_detector.h"
#include "soft_state/source_rate.h"

namespace seawall::rules {
struct CompiledService;
}

namespace seawall::soft_state {

/// One tracker's part of the limits per source. Only flows that have proved their address can exceed a burst, so
/// no spoofed packet starts a refusal. That excess pauses the source. The filters then report the flows that they
/// refuse, and a block follows only if those keep exceeding the rate.
///
/// Each pair of a source and a service has an owner among the usable trackers. The others pass its flows there, and
/// the owner tells all filters while to refuse it. A new owner starts to count again.
class SourceLimiter {
 public:
  static constexpr size_t kRefusedSourceCountMax = 65'536;
  static constexpr size_t kConnectionCountMax = 262'144;
  static constexpr std::chrono::seconds kRenewalInterval{2};
  /// A filter ends a pause that is not renewed for this long, because retries pile up while its owner is unreachable.
  static constexpr std::chrono::milliseconds kPauseLifetime{750};

  SourceLimiter(NodeId local_id, const SessionTable& table) : local_id_(local_id), table_(table) {
    rates_.prefault();
    recent_flows_.prefault();
  }

  /// Takes notices of this tracker's workers.
  void route_notices(std::span<const SourceNotice> notices, const Context& context);
  /// Takes a SourceReport or a SourceReportTime, and ignores any other message.
  void handle_message(NodeId sender, const Message& message, const Context& context);
  /// Sends the notices for other owners and for the filters.
  void send_reports(const Context& context);

  uint64_t get_block_count() const { return block_count_; }
  size_t get_refused_source_count() const { return refused_count_; }

 private:
  struct Rate : SourceRate {
    uint64_t source_hash = 0;
  };

  using RateLine = std::array<Rate, 4>;

  /// A source that is refused, or was blocked recently.
  struct Refusal {
    SessionKey flow;  ///< Any of its flows, which selects the service.
    std::optional<SourceEvent> announced_event;
    uint32_t block_count = 0;
    Instant block_start;
    double excess = 0;  ///< SourceRate::get_excess at `excess_time`. The source is paused only if it is positive.
    Instant excess_time;
    uint32_t spaced_flow_count = 0;  ///< Progress towards a persistent excess.
    Instant spaced_flow_time;
    bool is_observed = false;  ///< Its server was not in enforce mode at the last update.
  };

  struct Connection {
    SessionKey source;
    bool is_open = false;  ///< A closed one is kept briefly, because its opening may be reported later.
  };

  struct ConnectionCheck {
    SessionKey flow;
    Instant start_time;
    Instant due_time;
    uint64_t rule_version = 0;  ///< The check is due at once under another rule set.
  };

  NodeId find_owner(const SessionKey& source, const Context& context) const;
  /// Returns whether this thread has not run for so long that its input is a backlog.
  bool is_stalled(Instant now) const { return send_time_ && now - *send_time_ > DelayDetector::kDelayMax; }
  /// Counts the notices that this tracker owns, which are all if `are_owned`, and queues the others for their owners.
  /// With `are_late`, it charges none.
  void process_notices(std::span<const SourceNotice> notices, bool are_owned, bool are_late, const Context& context);
  void add_notice(const SourceNotice& notice, const rules::CompiledService& service, const Context& context);
  void add_refused_flow(const SourceNotice& notice, const rules::CompiledService& service, bool is_late,
                        const Context& context);
  Rate& find_rate(const SessionKey& source, Instant now);
  /// Charges each flow once, and refunds it once if it is a status request.
  void charge_rate(const SourceNotice& notice, const SessionKey& source, const rules::CompiledService& service,
                   Instant now);
  /// Starts or ends the pause of `source`, or turns it into a block.
  void apply_excess(const SessionKey& source, const SessionKey& flow, Rate& rate, const rules::CompiledService& service,
                    Instant now);
  void count_connection(const SourceNotice& notice, const rules::CompiledService& service, const Context& context);
  void close_connection(Connection& connection);
  /// Forgets all connections if their closing may have been reported to another owner, and otherwise some of those that
  /// have no session, are no longer limited, or whose source has another owner.
  void check_connections(const Context& context);
  Refusal* find_refusal(const SessionKey& source);
  /// Returns null if the table is full.
  Refusal* find_or_insert_refusal(const SessionKey& source, const SessionKey& flow);
  /// Queues a notice if the refusal has changed, or with `is_renewal`. Returns false if it can be forgotten.
  bool update_refusal(const SessionKey& source, Refusal& refusal, const Context& context, bool is_renewal = false);

  NodeId local_id_;
  const SessionTable& table_;
  HugeArray<RateLine> rates_{65'536};
  /// Hashes, with flags in their lowest bits. A flow is reported again while its profile delays its session.
  HugeArray<uint64_t> recent_flows_{65'536};
  absl::flat_hash_map<SessionKey, Refusal> refusals_;
  absl::flat_hash_map<SessionKey, Connection> connections_;
  absl::flat_hash_map<SessionKey, uint32_t> connection_counts_;  ///< By source.
  std::deque<ConnectionCheck> connection_checks_;                ///< One for each of connections_.
  std::map<NodeId, std::vector<SourceNotice>> owner_notices_;
  absl::flat_hash_map<SessionKey, SourceEvent> filter_events_;  ///< By source.
  std::map<NodeId, DelayDetector> delay_detectors_;             ///< By sender.
  NodeSet usable_trackers_;
  std::optional<Instant> send_time_;  ///< Of the last call of send_reports.
  Instant owner_send_time_;
  Instant update_time_;
  Instant renewal_time_;
  uint64_t block_count_ = 0;
  size_t refused_count_ = 0;
};

}  // namespace seawall::soft_state
