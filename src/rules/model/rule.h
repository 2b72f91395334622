#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "config/text_input.h"
#include "packet/packet.h"
#include "rules/model/profile.h"

namespace seawall::rules {

/// An inclusive range of ports, lengths, protocol numbers or TTLs.
struct Range {
  uint16_t first = 0;
  uint16_t last = 0;

  bool contains(uint32_t value) const { return first <= value && value <= last; }
  auto operator<=>(const Range&) const = default;
};

/// The union of inline prefixes and named prefix lists.
struct AddressMatch {
  std::vector<Prefix> prefixes;
  std::vector<std::string> list_names;

  bool matches_all() const { return prefixes.empty() && list_names.empty(); }
  bool operator==(const AddressMatch&) const = default;
};

/// A set of Fragment values: bit i stands for the value i.
enum class FragmentMatch : uint8_t { kNone = 1, kFirst = 2, kLater = 4, kAnyFragment = 6, kAll = 7 };

inline constexpr std::array<EnumName<FragmentMatch>, 4> kFragmentMatchNames{{{"none", FragmentMatch::kNone},
                                                                             {"first", FragmentMatch::kFirst},
                                                                             {"later", FragmentMatch::kLater},
                                                                             {"any", FragmentMatch::kAnyFragment}}};

/// The conditions of a rule. A packet must meet all of them, and an empty one is always met.
struct Match {
  AddressMatch source;
  AddressMatch destination;
  std::vector<Range> protocols;
  std::vector<Range> source_ports;  ///< A condition on ports is met only by TCP and UDP packets that carry them.
  std::vector<Range> destination_ports;
  MaskedByte tcp_flags;        ///< A mask other than zero is met only by a packet with a TCP header.
  std::vector<Range> lengths;  ///< Of the IP packet, headers included.
  std::vector<Range> ttls;
  FragmentMatch fragment = FragmentMatch::kAll;
  uint16_t payload_offset = 0;
  std::vector<MaskedByte> payload;

  bool operator==(const Match&) const = default;
};

enum class Action : uint8_t {
  kAllow,      ///< Forward without admission; with a rate limit, drop the excess. Ends the evaluation.
  kDeny,       ///< Drop. Ends the evaluation.
  kCount,      ///< Count and continue.
  kRateLimit,  ///< Drop the excess; continue with the rest.
  kBlock,      ///< Drop, established sessions included. Evaluated before the session table and all other rules.
  kExempt,     ///< Lift the limits per source, and continue.
};

inline constexpr std::array<EnumName<Action>, 6> kActionNames{{{"allow", Action::kAllow},
                                                               {"deny", Action::kDeny},
                                                               {"count", Action::kCount},
                                                               {"rate_limit", Action::kRateLimit},
                                                               {"block", Action::kBlock},
                                                               {"exempt", Action::kExempt}}};

enum class RateScope : uint8_t { kSite, kFilter, kSource };

inline constexpr std::array<EnumName<RateScope>, 3> kRateScopeNames{
    {{"site", RateScope::kSite}, {"filter", RateScope::kFilter}, {"source", RateScope::kSource}}};

/// One budget for all the packets that a rule matches, or one for each source at each filter.
struct RateLimit {
  uint32_t packets_per_second = 0;
  RateScope scope = RateScope::kSite;

  bool operator==(const RateLimit&) const = default;
};

/// Says whether an edit or a rule file last set an item. It decides what a push keeps, and is no part of the item's
/// meaning: comparisons and the encoded rule set ignore it.
struct Origin {
  bool is_edit = false;
  bool is_set_by_push = false;  ///< Only `--servers keep` has set `is_edit`, so a rollback may clear it.
  /// A version that had the edit, or 0. An edit sets it for a block or a mode, and a rollback for a restored server.
  uint64_t restored_version = 0;

  bool operator==(const Origin& /*other*/) const { return true; }
};

struct Rule {
  std::string name;  ///< Unique; letters, digits, ".", "_" and "-".
  Action action = Action::kDeny;
  std::optional<RateLimit> rate_limit;  ///< Required by kRateLimit, optional for kAllow.
  Match match;
  std::optional<int64_t> expiry_time;  ///< Seconds since 1970. The primary then removes the rule, in a new version.
  Origin origin;

  bool operator==(const Rule&) const = default;
};

inline bool is_timed_block(const Rule& rule) { return rule.action == Action::kBlock && rule.expiry_time; }

}  // namespace seawall::rules
