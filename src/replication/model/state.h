#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "replication/model/records.h"
#include "replication/model/view_chain.h"

namespace seawall::replication {

/// Longer idle timeouts are clamped, so that the table's truncated ticks stay unambiguous.
inline constexpr int32_t kTimeoutTicksMax = kTickSpanMax / 2;

/// Only a hold lets a session become this old (45 hours). It is then refreshed as if it had traffic.
inline constexpr int32_t kRenewalAgeTicks = kTickSpanMax / 8 * 5;

struct Member {
  uint64_t incarnation = 0;       ///< Nonzero while the node is a member.
  uint64_t lost_incarnation = 0;  ///< Nonzero from Lost until the next Join.
  /// The hold that this node's loss started. It is lifted if the same incarnation returns and reports.
  std::optional<Tick> hold_start;
  uint32_t loss_count = 0;  ///< Since expiry was last not held.
};

struct ClassTimeout {
  int32_t ticks = 16;       ///< What expiry uses now.
  int32_t next_ticks = 16;  ///< What the active rule set says; never more than `ticks`.
  Tick switch_tick;         ///< When a pending decrease applies.
};

/// Everything that the log replicates, except the sessions. It is a pure function of the applied batches.
struct ReplicatedState {
  ViewChain chain;
  ExpiryClock clock;
  std::array<ClassTimeout, kTimeoutClassCount> timeouts{};
  /// The start of the hold that is never lifted early.
  std::optional<Tick> hold_start;
  /// A lost member may act as one for another second, with a stale tick. Horizons lag for one timeout after that.
  std::optional<Tick> last_loss;
  std::array<Member, kNodeCountMax> members{};
  NodeSet awaited_nodes;
  RuleSetId stored_rules;
  RuleSetId active_rules;
  /// The tokens of the last accepted requests, by which a retry is told from a new request.
  std::vector<uint64_t> request_tokens;
  Roster roster;
  uint64_t max_sessions = 0;

  void apply(const Record& record);
  /// Returns the clock of the next tick: each horizon trails it by the class's timeout, unless the class is held.
  [[nodiscard]] ExpiryClock compute_next_clock(bool restarts_hold) const;
  /// Returns the number of ticks until no class is held.
  [[nodiscard]] int32_t count_held_ticks() const;
  [[nodiscard]] bool has_accepted(uint64_t request_token) const;
};

/// Returns the state of a cluster without sessions. Its version is below that of every real view.
ReplicatedState make_initial_state(const Roster& roster, Tick tick, uint64_t max_sessions, uint64_t random_id);

// These throw DecodeError on values that no correct node sends.
void validate_roster(const Roster& roster);
void validate_record(const Record& record);
void validate_state(const ReplicatedState& state);

}  // namespace seawall::replication
