#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace seawall {

class TomlTable;

/// A link by which the Internet reaches a site.
struct UplinkConfig {
  std::string name;
  double bits_per_second = 0;
  std::string site;  ///< Empty in a cluster without sites.

  bool operator==(const UplinkConfig&) const = default;
};

/// The tables [[uplink]] and [upstream] of cluster.toml. docs/upstream.md describes them.
struct UpstreamConfig {
  std::vector<UplinkConfig> uplinks;
  unsigned saturation_percent = 80;
  /// Restores players' traffic during a flood above the uplink. It is off because the provider must accept the rules;
  /// turn it on once it does. See journal/upstream-escalation.md.
  bool uses_flowspec = false;
  Duration flowspec_hold = std::chrono::minutes{1};
  Duration blackhole_hold = std::chrono::minutes{5};
  Duration diversion_hold = std::chrono::minutes{5};
  unsigned flowspec_count_max = 20;
  unsigned blackhole_count_max = 4;
  unsigned diversion_count_max = 256;

  bool operator==(const UpstreamConfig&) const = default;
};

/// `site_names` has the site of each node.
UpstreamConfig read_upstream_config(const TomlTable& root, const std::vector<std::string>& site_names);

/// Parses a rate such as "10 Gbit/s", "2.5Gbps" or "500M", and returns bits per second.
double parse_bit_rate(std::string_view text);

}  // namespace seawall
