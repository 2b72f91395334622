#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "rules/model/rule.h"

namespace seawall::upstream {

using rules::Range;

inline constexpr Range kAllPorts{0, UINT16_MAX};
/// Replies to a server's own flows arrive at ports from here up.
inline constexpr uint16_t kEphemeralPortMin = 32768;

/// No ICMP error is this long (RFC 1812 section 4.3.2.3, RFC 4443 section 2.4).
inline constexpr uint16_t kOversizedIcmpErrorLength = 1281;

/// A sampled inbound packet that has no session.
struct FloodSample {
  Address source;
  Address destination;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint16_t ip_length = 0;
  uint8_t protocol = 0;
  bool is_later_fragment = false;
  double bits_per_second = 0;  ///< Of the packets that it stands for.
  bool is_icmp_error = false;
};

/// The packets that a FlowSpec rule selects. An empty condition is always met.
struct FlowMatch {
  /// Per list of ports; see bgp::count_operators. FRR resets the session on which a rule with more arrives.
  static constexpr size_t kOperatorCountMax = 5;

  Prefix destination;
  std::optional<Prefix> source;
  std::optional<uint8_t> protocol;
  std::vector<Range> source_ports;
  std::vector<Range> destination_ports;
  uint16_t length_min = 0;  ///< Of the IP packet.
  bool is_later_fragment = false;

  /// Sessions depend on ICMP errors, so a match for ICMP always omits the types of errors unless it cannot include one.
  bool omits_icmp_errors() const;
  bool matches_sample(const FloodSample& sample) const;
  /// Returns whether a packet of the flow can match, whatever its length. A rule on fragments ignores the ports.
  bool matches_session(const SessionKey& key) const;

  bool operator==(const FlowMatch&) const = default;
};

/// Returns a text such as "udp to 198.51.100.10/32 source-port 123 length 256+".
std::string to_string(const FlowMatch& match);

// The keys are `destination`, `source`, `protocol`, `source_ports`, `destination_ports`, `min_length` and `fragment`.
// from_json validates them, and throws an Error or a JSON exception.
void to_json(nlohmann::json& encoded, const FlowMatch& match);
void from_json(const nlohmann::json& encoded, FlowMatch& match);

bool overlaps_prefix(const Prefix& left, const Prefix& right);
/// An empty list stands for all values in this function and the next two.
bool contains_value(const std::vector<Range>& ranges, uint16_t value);
bool overlaps_ranges(const std::vector<Range>& left, const std::vector<Range>& right);
/// Returns the ports of `ranges` outside `removed`, in ascending order. Here, an empty result means none.
std::vector<Range> subtract_ranges(const std::vector<Range>& ranges, const std::vector<Range>& removed);
/// Distributes `ranges` over ascending lists that each fit into one rule. The widest ranges share the first list.
std::vector<std::vector<Range>> group_ranges(std::vector<Range> ranges);

}  // namespace seawall::upstream
