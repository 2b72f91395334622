#pragma once

#include <cstdint>

namespace seawall::filter {

/// The evidence of a packet without a session, from the best. Under contention it decides who gets a budget's tokens.
/// Filters pass the values to each other in hints.
enum class Rank : uint8_t {
  kVerified,      ///< It answered a challenge, or its address had a strong session with this server.
  kKnownAddress,  ///< Its address had a weak session with this server; or it retried, and had a strong one with any.
  kRetry,
  kFirstAttempt,
  kOverAllowance,  ///< Its source has made too many attempts.
  kInvalid,        ///< No client starts like this. It gets only the reserve of kOverAllowance, even without contention.
  kUnranked,       ///< The evidence is not yet looked up. It gets a token only while there is no contention.
};

/// How much traffic without a session a service or a port has recently received, beyond what its joins explain.
using LoadLevel = uint8_t;
inline constexpr LoadLevel kLoadLevelMax = 3;

/// The order in which a contended bucket serves packets.
struct Priority {
  static constexpr uint8_t kSublevelMax = 3;
  static_assert(kLoadLevelMax <= kSublevelMax);

  Rank rank = Rank::kUnranked;
  uint8_t sublevel = 0;      ///< Within a rank the lowest goes first. For an attempt it is the LoadLevel.
  bool is_promoted = false;  ///< It goes between retries and first attempts, but keeps the reserve of `rank`.
  bool has_loaded_competitors = false;  ///< Read only if `is_promoted`: retries of kLoadLevelMax compete with it.
  /// It uses its reserve only at a debt that refuses promoted packets too, or the reserve's burst would use up their
  /// lead.
  bool yields_to_promoted = false;
};

}  // namespace seawall::filter
