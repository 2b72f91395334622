#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "rules/lookup/rule_set.h"
#include "session/table.h"

namespace seawall::rules {

/// What a new rule set does to an established session that the old one did not.
enum class Effect : uint8_t {
  kBlocked,
  kPartlyBlocked,
  kUnprotected,
  kModeChanged,
  kRateCapTightened,
  kTimeoutShortened,
  kCannotReconnect,
};

struct EffectName {
  std::string_view key;
  std::string_view description;
};

inline constexpr auto kEffectNames = std::to_array<EffectName>({
    {"blocked", "would be disconnected by a block rule"},
    {"partly_blocked", "would lose the packets that meet a block rule's other conditions"},
    {"unprotected", "are with a server that would be outside every protected prefix"},
    {"mode_changed", "are in a prefix whose mode would change"},
    {"rate_cap_tightened", "would get a stricter rate cap"},
    {"timeout_shortened", "would get a shorter idle timeout"},
    {"cannot_reconnect", "would stay up, but a new flow like them would be refused"},
});

/// For each Effect, the number of sessions that have it, and one of them.
struct EffectCounts {
  std::array<uint64_t, kEffectNames.size()> counts{};
  std::array<std::optional<SessionKey>, kEffectNames.size()> examples;

  /// `effects` has one bit per Effect.
  void add_session(unsigned effects, const SessionKey& key);
  void merge(const EffectCounts& other);
};

struct Impact {
  uint64_t session_count = 0;
  uint64_t affected_count = 0;  ///< Sessions with at least one effect.
  EffectCounts effects;
  EffectCounts same_mode_effects;  ///< Of the sessions without Effect::kModeChanged.
  bool is_estimate = false;        ///< The counts are extrapolated from a sample of the sessions.

  void merge(const Impact& other);
  void extrapolate_counts(double factor);
};

/// Returns only the conditions on addresses, protocol and ports.
Match keep_tuple_conditions(const Match& match);

/// Evaluates a rule set for a 5-tuple alone, when no packet is at hand.
class TupleEvaluator {
 public:
  static constexpr size_t kBatchSizeMax = 64;

  enum class Blocking : uint8_t { kNone, kSomePackets, kAllPackets };

  /// `spec` may be released afterwards.
  explicit TupleEvaluator(const Spec& spec);

  struct Outcome {
    Blocking blocking = Blocking::kNone;
    /// The action of the first rule that allows or denies every packet of the tuple, if there is one.
    std::optional<bool> is_allowed;
  };

  /// Takes at most kBatchSizeMax tuples.
  void evaluate_tuples(std::span<const Packet> tuples, std::span<Outcome> outcomes) const;
  Outcome evaluate_tuple(const Packet& tuple) const;
  /// Returns the other conditions of each block rule that matches the 5-tuple.
  absl::InlinedVector<const Match*, 8> list_block_conditions(const Packet& tuple) const;

 private:
  Spec tuple_spec_;                         ///< The lists, and the rules with only their conditions on the 5-tuple.
  std::vector<bool> has_other_conditions_;  ///< By rule index.
  std::vector<Match> other_conditions_;     ///< By rule index.
  BlockMatcher block_rules_;
  Matcher deciding_rules_;
};

/// Counts the established sessions that a change of rule set would affect. Any number of threads may share one.
class ImpactAnalyzer {
 public:
  /// Both sets must outlive the analyzer.
  ImpactAnalyzer(const RuleSet& old_rules, const RuleSet& new_rules);

  void add_sessions(std::span<const StoredSession> sessions, Impact& impact) const;

 private:
  struct Side {
    const RuleSet& rules;
    TupleEvaluator evaluator;
  };

  /// Returns whether a new block rule drops packets of `tuple` that no single old one does.
  bool has_wider_block(const Packet& tuple) const;
  /// Returns one bit per Effect.
  unsigned find_effects(const SessionEntry& session, const TupleEvaluator::Outcome& new_outcome) const;

  Side old_;
  Side new_;
};

/// Each returns whether the change can tighten the cap of a session, or close its port to new flows.
bool may_restrict_sessions(const ServerLimits& old_limits, const ServerLimits& new_limits);
bool may_restrict_sessions(const Profile& old_profile, const Profile& new_profile);

}  // namespace seawall::rules
