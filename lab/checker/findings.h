#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"

namespace seawall::lab {

enum class Promise : uint8_t { kP1, kP2, kP3, kP4, kP5, kP6, kP7 };
inline constexpr size_t kPromiseCount = 7;

/// The only circumstances that excuse the loss of a session's packet.
enum class AcceptedLimit : uint8_t {
  kFailedFilter,       ///< It was on its way to a dead, paused or cut-off filter before the router could react.
  kUnreachableHolder,  ///< No filter was ready, and its filter could reach no node that held the session.
  kNoHolder,           ///< No node that held the session, or no filter at all, had survived.
  kLoadingSnapshot,    ///< The end of kUnreachableHolder: its filter had reached a holder, and was loading a snapshot.
};

struct ExcusedLosses {
  uint64_t packet_count = 0;  ///< Of players.
  uint64_t probe_count = 0;
};

/// The joins that a running filter in use did not forward 250 ms after their handshake.
struct LateSessions {
  uint64_t count = 0;
  uint64_t excused_count = 0;  ///< Others, which a fault or real pressure explains.
  Duration longest_wait{};     ///< Of `count`, until the probe that showed it.
};

struct CheckResult {
  static constexpr size_t kExampleCountMax = 8;

  uint64_t sample_count = 0;
  uint64_t violation_count = 0;
  uint64_t overflow_loss_count = 0;   ///< The violations that are losses at a filter whose receive queue overflowed.
  std::vector<std::string> examples;  ///< The first few violations, each with its time and node.

  /// Counts a violation. `describe` returns its text, and is called only for the first few.
  template <typename Describe>
  void add_violation(const Describe& describe) {
    ++violation_count;
    if (examples.size() < kExampleCountMax) examples.push_back(describe());
  }
  void merge(const CheckResult& other);
};

/// The joins of one class at flooded services. Each has a lower bound on its chance to connect.
struct FloodedJoins {
  uint64_t count = 0;
  uint64_t connected_count = 0;
  double chance_sum = 0;
  double variance_sum = 0;

  void add_join(double chance, bool is_connected) { merge({1, is_connected ? 1U : 0U, chance, chance * (1 - chance)}); }
  void merge(const FloodedJoins& other) {
    count += other.count;
    connected_count += other.connected_count;
    chance_sum += other.chance_sum;
    variance_sum += other.variance_sum;
  }
};

/// The results of the seven checks. Each thread keeps its own, and they are merged at the end.
struct Findings {
  std::array<CheckResult, kPromiseCount> checks;  ///< Index 0 is P1.
  /// Checks that failed near a stall of the lab's machine. Either may be the cause, so each makes the run invalid.
  CheckResult undecided;
  LateSessions late_sessions;
  uint64_t expiry_sample_count = 0;  ///< The P5 samples that check that a session did expire.
  /// Probes that had to pass, but that a late lab thread misrouted or an overloaded filter may have shed.
  uint64_t inconclusive_probe_count = 0;
  std::array<ExcusedLosses, 4> excused_losses;  ///< By AcceptedLimit.

  CheckResult& operator[](Promise promise) { return checks[static_cast<size_t>(promise)]; }
  const CheckResult& operator[](Promise promise) const { return checks[static_cast<size_t>(promise)]; }

  template <typename Describe>
  void add_violation(Promise promise, const Describe& describe) {
    (*this)[promise].add_violation(describe);
  }
  /// Counts a violation that a stall of the machine can also cause, as `undecided` if `is_near_stall`.
  template <typename Describe>
  void add_timing_violation(Promise promise, bool is_near_stall, const Describe& describe) {
    (is_near_stall ? undecided : (*this)[promise]).add_violation(describe);
  }

  void merge(const Findings& other);
  uint64_t count_violations() const;
};

}  // namespace seawall::lab
