#pragma once

#include "filter/admission/source_gate.h"
#include "filter/counters.h"
#include "filter/packet_batch.h"
#include "rules/lookup/rule_set.h"

// The stages that apply the rules::HeaderScreen to a batch.
namespace seawall::filter {

/// Misses that no rule matches, with an unprotected source and a destination in enforce mode, or that the rules have
/// left undecided.
struct AdmissibleMisses {
  IndexList ipv4;
  IndexList ipv6;  ///< And those without ports.

  void append(const PacketBatch& batch, size_t index) { (batch.keys[index].is_ipv6() ? ipv6 : ipv4).append(index); }
};

/// Appends the hits of `batch` that a block rule may match to `suspects`.
void screen_hits(const PacketBatch& batch, const rules::RuleSet& rules, IndexList& suspects);

/// Removes the IPv4 misses from a low source port that a rule denies with certainty, and counts those matches. For a
/// reflected flood that is faster than shedding.
void deny_reflected_misses(PacketBatch& batch, const rules::RuleSet& rules, RuleCounters& counters);

/// Applies the denials and the rates per source that are certain for the misses of `batch`, and counts those matches.
/// Appends each other miss to `admissible`, or to `unscreened` if it needs the rule set's matchers.
void screen_misses(PacketBatch& batch, const rules::RuleSet& rules, RuleCounters& counters, SourceGate& source_gate,
                   Instant now, AdmissibleMisses& admissible, IndexList& unscreened);

}  // namespace seawall::filter
