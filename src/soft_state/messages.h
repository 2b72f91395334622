#pragma once

#include <array>
#include <cstdint>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "packet/fragment.h"
#include "session/hint.h"
#include "session/query_probe.h"
#include "session/source_notice.h"

// Soft state is what nodes tell each other outside the log: losing any of it costs no session. docs/formats.md gives
// the encoding.
namespace seawall::soft_state {

struct HintList {
  std::vector<Hint> hints;

  bool operator==(const HintList&) const = default;
};

/// Routers will soon start or stop using the sending filter. Filters then pass their new flows to each other, and
/// trackers send their active flows to the sender.
struct RouteChange {
  uint64_t request_id = 0;
  bool is_drain = false;

  bool operator==(const RouteChange&) const = default;
};

/// Follows the hints that answer a RouteChange.
struct RouteChangeReply {
  uint64_t request_id = 0;

  bool operator==(const RouteChangeReply&) const = default;
};

/// Names a limit on the traffic of sessions, in the same way on every filter.
struct LimitKey {
  static constexpr int kServiceCodeBitCount = 54;
  /// As a service code, it names the fragment limit of an address.
  static constexpr uint64_t kFragmentsCode = (uint64_t{1} << kServiceCodeBitCount) - 1;

  Address server;
  uint64_t service_code = 0;

  bool operator==(const LimitKey&) const = default;
};

/// Filters of release 0.1.0 send the first and the last, whose usage counts as both packets and bytes.
enum class LimitUnit : uint8_t { kUnstated, kPackets, kBytes, kUnstatedFragments };

struct LimitUsage {
  static constexpr double kSecondsPerAmount = 0.1 / UINT16_MAX;

  LimitKey key;
  LimitUnit unit = LimitUnit::kUnstated;
  uint16_t amount = 0;    ///< The time in which the whole limit admits the sender's traffic since its last such entry.
  uint8_t site_debt = 0;  ///< As the sender knows it, in 256ths of a second. It is valid only if `unit` is stated.

  bool operator==(const LimitUsage&) const = default;
};

/// Follows a FlowUsageReport, whose interval applies to it too.
struct LimitUsageReport {
  std::vector<LimitUsage> limits;

  bool operator==(const LimitUsageReport&) const = default;
};

/// Says that the sending filter receives packets of a session that has a rate cap.
struct FlowUsage {
  uint64_t flow_hash = 0;  ///< As in the session table.
  uint64_t rule_version = 0;
  /// The time in which each limit admits the packets since the previous report: the guaranteed packets and bytes, and
  /// those of the cap. All are 0 until the sender knows that another filter receives the session too.
  std::array<uint32_t, 4> microseconds{};

  bool operator==(const FlowUsage&) const = default;
};

struct FlowUsageReport {
  uint32_t interval_microseconds = 0;  ///< Since the sender's previous report, up to 0.1 s.
  std::vector<FlowUsage> flows;

  bool operator==(const FlowUsageReport&) const = default;
};

/// Says that the sending filter holds a fragment, or that the receiving filter is to forward its own. A filter
/// returns the release of an IPv4 fragment when it has done so.
struct FragmentNotice {
  FragmentHeader header;
  bool is_release = false;

  bool operator==(const FragmentNotice&) const = default;
};

/// Without notices, it says only that the sending filter reports its fragments.
struct FragmentReport {
  std::vector<FragmentNotice> notices;

  bool operator==(const FragmentReport&) const = default;
};

/// From a filter whose replication thread hangs, and which has BFD sessions with `router_count` routers.
struct ReplacementQuery {
  uint32_t router_count = 0;

  bool operator==(const ReplacementQuery&) const = default;
};

/// Answers a ReplacementQuery: the sender serves at least as many routers, and its replication thread runs.
struct ReplacementOffer {
  bool operator==(const ReplacementOffer&) const = default;
};

/// What servers have answered to the probes of any filter. Trackers send it to all filters, and filters to a returning
/// one.
struct ProbeReplyList {
  std::vector<ProbeReply> replies;

  bool operator==(const ProbeReplyList&) const = default;
};

struct SourceReport {
  std::vector<SourceNotice> notices;

  bool operator==(const SourceReport&) const = default;
};

/// An amount of one admission budget.
struct BudgetAmount {
  Address server;
  uint16_t port = 0;  ///< Any port of the service.
  Transport transport = Transport::kUdp;
  uint8_t bucket_index = 0;  ///< Selects one of the service's, the server's or the site's budgets.
  uint32_t microseconds = 0;

  bool operator==(const BudgetAmount&) const = default;
};

/// Asks a filter at another site for the tokens that it does not use. The amounts are the debts of the sender's shares.
struct BudgetRequest {
  Instant send_time;
  std::vector<BudgetAmount> debts;

  bool operator==(const BudgetRequest&) const = default;
};

/// Answers a BudgetRequest. The amounts are times of the whole rate, which the sender has charged to its own shares.
struct BudgetGrant {
  Instant request_time;
  std::vector<BudgetAmount> amounts;

  bool operator==(const BudgetGrant&) const = default;
};

/// Precedes the SourceReports that a node sends to a tracker, so that the receiver can detect a backlog.
struct SourceReportTime {
  Instant send_time;

  bool operator==(const SourceReportTime&) const = default;
};

/// Accompanies a filter's periodic FragmentReport, and tells the receiver how late its own reports arrive.
struct FragmentEcho {
  Instant send_time;
  Instant echoed_time;  ///< The `send_time` of the receiver's last one, or 0 if none has arrived.

  bool operator==(const FragmentEcho&) const = default;
};

/// The index of an alternative is its type on the wire.
using Message = std::variant<HintList, RouteChange, RouteChangeReply, LimitUsageReport, FlowUsageReport, FragmentReport,
                             ReplacementQuery, ReplacementOffer, ProbeReplyList, SourceReport, BudgetRequest,
                             BudgetGrant, SourceReportTime, FragmentEcho>;

Bytes encode_message(const Message& message);
/// Throws DecodeError on malformed input or an unknown type.
Message decode_message(ByteView encoded);

}  // namespace seawall::soft_state
