#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace seawall::simulation {

/// What a checker can report. The limits and the exceptions of docs/promises.md come last, and are no violations.
enum class Finding : uint8_t {
  kAssertion,
  kSessionMissing,
  kUnreachableInsert,
  kEstablishmentSlow,
  kNeedlessWithdrawal,
  kVersionConflict,
  kUnverifiedService,
  kRuleRollback,
  kRuleConflict,
  kRuleResult,
  kStaleRules,
  kEarlyExpiry,
  kLateExpiry,
  kForeignSession,
  kRevivedSession,
  kForeignRules,
  kNoRules,
  kNoRecovery,
  kStopBreaksQuorum,
  kLimitUndetectedFailure,
  kLimitNoHolderReachable,
  kLimitStillLoading,
  kLimitOlderRules,
  kLimitStateLost,
  kLimitSoleMirrorCopy,
  kExceptionForcedRecovery,
  kExceptionStoppedClock,
  kExceptionDamagedMemory,
};

inline constexpr std::array kFindingNames = {
    "assertion",
    "p1-session-missing",
    "p1-unreachable-insert",
    "p1-establishment-slow",
    "p1-needless-withdrawal",
    "p2-version-conflict",
    "p2-unverified-service",
    "p3-rule-rollback",
    "p3-rule-conflict",
    "p3-rule-result",
    "p3-stale-rules",
    "p5-early-expiry",
    "p5-late-expiry",
    "p6-foreign-session",
    "p6-revived-session",
    "p6-foreign-rules",
    "p6-no-rules",
    "no-recovery",
    "stop-breaks-quorum",
    "limit-1-undetected-failure",
    "limit-2-no-holder-reachable",
    "limit-2-still-loading",
    "limit-2-older-rules",
    "limit-3-state-lost",
    "limit-sole-mirror-copy",
    "exception-forced-recovery",
    "exception-stopped-clock",
    "exception-damaged-memory",
};

inline std::string_view to_string(Finding finding) { return kFindingNames.at(static_cast<size_t>(finding)); }
inline bool is_violation(Finding finding) { return finding < Finding::kLimitUndetectedFailure; }

/// The description of the first finding of each kind.
using Findings = std::map<Finding, std::string>;

inline bool has_violation(const Findings& findings) {
  return !findings.empty() && is_violation(findings.begin()->first);
}

}  // namespace seawall::simulation
