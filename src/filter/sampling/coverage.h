#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "filter/sampling/sample.h"

namespace seawall::filter {

/// What `enforce` would do to the running flows of one protected prefix. The counts are estimates for all flows.
struct PrefixCoverage {
  static constexpr uint64_t kCoveredPerUncoveredMin = 999;

  rules::Mode mode = rules::Mode::kEnforce;
  uint64_t sampled_flow_count = 0;
  uint64_t sampled_uncovered_count = 0;
  uint64_t covered_flow_count = 0;    ///< They have a session, or an allow rule forwards them.
  uint64_t uncovered_flow_count = 0;  ///< They keep sending without either.
  /// Sessions at ports that admit no new flow, such as "udp 203.0.113.9:27015": their players could not join again.
  std::map<std::string, uint64_t> unlisted_services;
  /// The uncovered flows by service and verdict, such as "udp 203.0.113.9:27015 provisional".
  std::map<std::string, uint64_t> uncovered_services;

  /// By address, the sessions of its fullest weak service if they exceed max_weak_sessions, so that new players get
  /// none.
  std::map<std::string, uint64_t> full_servers;

  /// Each flow was sampled with a probability of at least 1 in this many.
  uint32_t period = 1;

  /// Returns true if over 0.1% of the sampled flows are uncovered, or new players cannot join one of their services.
  bool has_problem() const {
    return uncovered_flow_count * kCoveredPerUncoveredMin > covered_flow_count || !unlisted_services.empty() ||
           !full_servers.empty();
  }
  /// Returns true if there is no problem, and the sample is large enough to show that with a confidence of 95%.
  bool is_safe_to_enforce() const;
};

/// Estimates coverage from samples that follow some flows. Packet counters cannot: under attack, or under ordinary
/// scanning, most packets without a session are not players'. A player's flow, unlike those, keeps sending.
class CoverageReport {
 public:
  /// A flow without a session counts if it sends this many packets over at least this time.
  static constexpr uint32_t kRunningPacketCountMin = 2;
  static constexpr std::chrono::seconds kRunningDurationMin{4};

  /// `rules` must outlive the report.
  explicit CoverageReport(const rules::RuleSet& rules);

  /// Adds what one filter sampled by flow.
  void add_samples(std::span<const Sample> samples);

  /// An address that has a mode of its own is a prefix of its own. One in bypass mode has no flows.
  const std::map<Prefix, PrefixCoverage>& get_prefixes() const { return prefixes_; }

 private:
  /// Fewer sampled flows say too little about one server.
  static constexpr uint32_t kServerSampleCountMin = 10;

  struct WeakFlowCounts {
    uint64_t sampled_count = 0;
    uint64_t estimated_count = 0;
  };

  /// The flows at one closed port.
  struct ClosedPortFlows {
    std::set<uint16_t> remote_ports;
    uint64_t estimated_count = 0;
  };

  void count_closed_port_flow(const SessionKey& key, uint32_t period, PrefixCoverage& coverage);
  void count_weak_flow(const SessionKey& key, uint32_t period, PrefixCoverage& coverage);
  PrefixCoverage* find_coverage(const Address& address);
  bool admits_new_flows(const Packet& packet) const;

  const rules::RuleSet& rules_;
  std::map<Prefix, PrefixCoverage> prefixes_;
  std::map<uint64_t, WeakFlowCounts> weak_flow_counts_;  ///< By ServiceRef::id.
  std::map<std::string, ClosedPortFlows> closed_port_flows_;
};

}  // namespace seawall::filter
