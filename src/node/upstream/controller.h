#pragma once

#include <mutex>
#include <thread>

#include "attacks/join_counter.h"
#include "io/thread/wakeup.h"
#include "node/bgp/speaker.h"
#include "node/upstream/announcement_replica.h"
#include "node/upstream/planner.h"
#include "node/workers/packet_plane.h"

namespace seawall::upstream {

inline constexpr const char* kInboundReportPath = "/v1/upstream/inbound";

bool has_bgp_router(const ClusterConfig& cluster);

/// The sum of all nodes' InboundReports.
struct Observation {
  TrafficBySite sites;
  attacks::TrafficReport undiverted_traffic;
};

/// What the collector found in its last measurement.
struct Findings {
  Instant time;
  std::vector<UplinkLoad> loads;
  std::vector<FloodSample> samples;
  size_t undiverted_count = 0;
  std::vector<std::string> obstacles;
};

/// A tracker's part: it announces the set to its routers. On a voter it keeps checking the FlowSpec rules against the
/// sessions, and on the collector of attack events it also applies the policy.
class Controller {
 public:
  Controller(AdminApi& api, AnnouncementReplica& replica, const attacks::JoinCounter& joins, bgp::Speaker& speaker)
      : api_(api),
        config_(api.get_context().get_cluster().upstream),
        replica_(replica),
        joins_(joins),
        speaker_(speaker) {}

  void start();
  void stop();
  void notify_change() { wakeup_.notify(); }

  /// Asks no node unless `is_forced`, an uplink is declared or a prefix is diverted on demand.
  Observation fetch_observation(bool is_forced = false) const;
  /// The collector calls it once per measurement.
  void apply_policy(const Observation& observation, std::span<const attacks::AttackedTarget> targets);

  /// Runs `command` on the current set. Unless `is_dry_run`, commits the result and returns how many voters lack it.
  size_t run_command(const std::function<void(Planner&)>& command, bool is_dry_run);

  /// Returns null unless this voter is the collector.
  std::shared_ptr<const Findings> get_findings() const;
  const AnnouncementReplica& get_replica() const { return replica_; }
  /// Returns null without a rule set.
  std::shared_ptr<const RuleDiversions> get_rule_diversions() const;
  size_t count_established_sessions() const;
  bool is_node_ready() const;
  std::vector<NamedValue> get_counters() const;

 private:
  /// With `new_sessions`, the planner sees those instead of the table.
  Planner make_planner(const rules::RuleSet& rules, const std::vector<SessionKey>* new_sessions = nullptr) const;
  /// Announces blackholes for `targets` and FlowSpec rules for `rule_targets`. Appends to `findings.obstacles`.
  void escalate_upstream(const rules::RuleSet& rules, const Observation& observation,
                         std::span<const attacks::AttackedTarget> targets,
                         std::span<const attacks::AttackedTarget> rule_targets, Findings& findings);
  void announce_routes();
  void check_flow_rules();
  void check_blocks();

  AdminApi& api_;
  const UpstreamConfig& config_;
  AnnouncementReplica& replica_;
  const attacks::JoinCounter& joins_;
  bgp::Speaker& speaker_;

  /// Held from a scan of the sessions until its rules are in the set, and while new sessions are checked. So every
  /// session is seen by one of the two.
  std::mutex flow_rule_mutex_;
  mutable std::mutex findings_mutex_;  ///< Guards the next two members.
  std::shared_ptr<const Findings> findings_;
  std::vector<std::string> block_obstacles_;
  mutable std::mutex rule_diversion_mutex_;  ///< Guards the next member.
  mutable std::shared_ptr<const RuleDiversions> rule_diversions_;

  std::map<std::string, Instant> saturation_starts_;  ///< By site. It belongs to the caller of apply_policy.

  /// How far one thread has checked the sessions.
  struct CheckProgress {
    uint64_t next_join_index = 0;
    std::shared_ptr<const rules::RuleSet> rules;
    Instant next_scan_time;
  };
  CheckProgress flow_rule_progress_;
  Instant next_fragment_check_time_;  ///< It belongs to the same thread.
  CheckProgress block_progress_;
  WallTime block_scan_time_ = 0;  ///< It belongs to the same thread.

  // These belong to the thread that announces.
  /// The set, the rule version, the numbers of active announcements and of probing blackholes, and whether it is
  /// current.
  std::tuple<std::shared_ptr<const AnnouncementSet>, uint64_t, size_t, size_t, bool> announced_inputs_;
  std::map<std::string, std::string> announced_texts_;  ///< By id.

  Wakeup wakeup_;
  std::jthread announce_thread_;
  std::jthread check_thread_;
  std::jthread block_thread_;
};

}  // namespace seawall::upstream
