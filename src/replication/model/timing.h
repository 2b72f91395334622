#pragma once

#include <algorithm>
#include <chrono>

#include "base/time.h"
#include "session/tick.h"

// Every interval is measured on the local clock. docs/protocol.md explains them.
namespace seawall::replication {

inline constexpr Instant kNever = Instant::min();

// ---- Intervals that affect only speed and availability ----

inline constexpr Duration kBatchIntervalMin = std::chrono::milliseconds(1);
inline constexpr Duration kBusyBatchInterval = std::chrono::milliseconds(4);
/// A choice among all peers is made at most this often.
inline constexpr Duration kEvaluationInterval = std::chrono::milliseconds(5);
inline constexpr Duration kLeaderTimeout = std::chrono::milliseconds(150);
/// A request that is unanswered for this long is repeated or given up.
inline constexpr Duration kResponseTimeout = std::chrono::milliseconds(400);
/// A procedure of many requests is given up after this long without progress.
inline constexpr Duration kStallTimeout = std::chrono::milliseconds(1500);
/// A member without progress for this long is lost.
inline constexpr Duration kProgressTimeout = std::chrono::seconds(3);

// ---- Intervals that the promises depend on ----

inline constexpr Duration kPollInterval = std::chrono::milliseconds(20);
/// A peer that has sent nothing for this long is unreachable, and one that has been ahead for this long is no longer
/// just a batch in flight.
inline constexpr Duration kPeerTimeout = std::chrono::milliseconds(100);
/// Routers need this long to move traffic after a BFD session has changed its state.
inline constexpr Duration kRouterReactionTime = std::chrono::milliseconds(100);
/// A node is current while its proof rests on polls that it sent within this time.
inline constexpr Duration kCurrentLease = std::chrono::milliseconds(120);
/// A node that polls for this long has connected to every reachable peer and has its reply.
inline constexpr Duration kDiscoveryTime = std::chrono::milliseconds(250);
/// A full tick on a clock that runs 10% fast.
inline constexpr Duration kLocalTickDuration = Duration(kTickDuration) * 11 / 10;
/// A member counts a tick from the end of the previous one, but from at most this long before it learned of it. Round
/// trips therefore do not lengthen ticks, and a run of ticks is shorter than nominal by this much at most.
inline constexpr Duration kTickCreditMax = std::chrono::milliseconds(100);
/// A mirror may omit a packet if it has copied one of the same flow within this true time before.
inline constexpr Duration kMirrorGapMax = std::chrono::milliseconds(600);
/// A ready node stays ready for this long while it swaps to a newly activated rule set.
inline constexpr Duration kRuleSwapGrace = std::chrono::milliseconds(500);
/// This long after an activation, a node without the set is not ready, even if its clock rate is 90% and ours is 200%.
inline constexpr Duration kRuleAcknowledgementWait =
    (kCurrentLease + kRuleSwapGrace) * 9 / 4 + std::chrono::milliseconds(25);
/// A node acts as a member for this long after it last was a current one.
inline constexpr Duration kMemberLease = std::chrono::seconds(1);

/// Filters report a hit on an entry with active_until < tick + kFilterMarginTicks. Trackers report a tick earlier.
inline constexpr int32_t kFilterMarginTicks = 2;
inline constexpr int32_t kTrackerMarginTicks = 3;
constexpr int32_t get_margin_ticks(bool is_filter) { return is_filter ? kFilterMarginTicks : kTrackerMarginTicks; }
/// A refresh covers this part of the idle timeout in advance, in thousandths.
inline constexpr int32_t kExtensionPerMilleMin = 570;
inline constexpr int32_t kExtensionPerMilleMax = 630;
constexpr int32_t compute_extension_ticks(int32_t timeout_ticks, int32_t per_mille = kExtensionPerMilleMax) {
  return std::max(1, timeout_ticks * per_mille / 1000);
}
/// The ticks by which a hold outlasts the idle timeout.
inline constexpr int32_t kHoldMarginTicks = 6;

/// These return the true time that `interval` takes on a clock whose rate is 10% off.
constexpr Duration convert_from_slow_clock(Duration interval) { return interval * 10 / 9; }
constexpr Duration convert_from_fast_clock(Duration interval) { return interval * 10 / 11; }

static_assert(convert_from_slow_clock(kCurrentLease) + kRouterReactionTime < std::chrono::milliseconds(250),
              "P1: routers must stop using a stale filter as a ready one within 250 ms");
static_assert(convert_from_slow_clock(kPollInterval + 2 * kPeerTimeout) < std::chrono::milliseconds(250),
              "P1: a filter must notice silent voters, hear a peer that is ahead and withdraw within 250 ms");
static_assert(kDiscoveryTime > kPollInterval + 2 * kPeerTimeout,
              "P2: a starting filter must notice silent voters and a peer that is ahead before it serves");
static_assert(convert_from_fast_clock(kLocalTickDuration) >= kTickDuration, "P5: a fast clock shortens no tick");
static_assert(convert_from_slow_clock(kLocalTickDuration) * (1000 + kExtensionPerMilleMax) / 1000 < 2 * kTickDuration,
              "P5: on slow clocks too, an extension and a timeout must end within twice the timeout");
static_assert(kTrackerMarginTicks * kTickDuration - kTickCreditMax > kMirrorGapMax,
              "P5: a tracker's margin must cover the packets that the mirror omits after a copy");
static_assert(kHoldMarginTicks * kTickDuration - kTickCreditMax > convert_from_slow_clock(kMemberLease) + kTickDuration,
              "P5: a hold must cover the hits of a lost member whose lease still runs and whose tick lags");
static_assert(kCurrentLease < kMemberLease && kFilterMarginTicks >= 2 && kTrackerMarginTicks >= kFilterMarginTicks,
              "P5: a ready node must be a member, and report every hit that the next tick would not cover");

}  // namespace seawall::replication
