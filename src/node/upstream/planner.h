#pragma once

#include "attacks/detector.h"
#include "node/upstream/announcement.h"
#include "node/upstream/rule_derivation.h"
#include "node/upstream/uplink_load.h"

namespace seawall::upstream {

/// A diversion that is not renewed gets its successor this long before it ends.
inline constexpr WallTime kHandoverTime = 3000;

/// Returns why `spec` does not permit `announcement`, or an empty string. Sessions are not considered.
std::string find_prohibition(const Announcement& announcement, const rules::Spec& spec);

/// Decides, at one moment, what to announce. It changes its own copy of the set, and uses no clock, thread or socket.
class Planner {
 public:
  Planner(const UpstreamConfig& config, const rules::RuleSet& rules, AnnouncementSet set, SessionSources sessions,
          WallTime now)
      : config_(config), rules_(rules), set_(std::move(set)), sessions_(std::move(sessions)), now_(now) {}

  const AnnouncementSet& get_set() const { return set_; }
  /// Returns what the policy should have done and could not.
  const std::vector<std::string>& get_obstacles() const { return obstacles_; }

  /// Returns the addresses whose packets without a session are a large share of `traffic`, if they are undiverted or
  /// have a FlowSpec rule. Large packets can saturate an uplink below the packet rate of an attack, and a filter holds
  /// the fragments that a rule has orphaned for 2 s before it reports them.
  std::vector<attacks::AttackedTarget> find_heavy_targets(const SiteTraffic& traffic,
                                                          const DivertedAddresses& diverted) const;
  /// Diverts the `targets` in on-demand prefixes, or renews their diversions. Returns how many stay undiverted.
  size_t update_diversions(std::span<const attacks::AttackedTarget> targets);

  /// Diverts the on-demand addresses at which a block without a destination matches a session, or renews their
  /// diversions. It leaves half of `max_diversions` to attacks.
  void divert_blocked_sessions();

  /// Renews the automatic FlowSpec rules and blackholes whose flood still arrives, at the rate that they let pass, and
  /// their addresses' diversions: that rate may be too low for an attack.
  void renew_flow_rules(std::span<const FloodSample> samples);
  /// Returns new rules for the flood in `traffic` that is aimed at `targets`, as many as the limit leaves room for.
  /// They include a service's port only if the rules that do not would leave the uplink saturated.
  /// This and the other methods that scan sessions throw an Error if the table is incomplete.
  std::vector<Announcement> propose_flow_rules(const SiteTraffic& traffic,
                                               std::span<const attacks::AttackedTarget> targets);
  /// Returns blackholes for the `targets` that permit one and that take a large share of `traffic`.
  std::vector<Announcement> propose_blackholes(const SiteTraffic& traffic,
                                               std::span<const attacks::AttackedTarget> targets) const;
  /// Starts those blackholes if the uplinks have been saturated for long enough, or the same blackhole has just ended.
  void start_blackholes(const SiteTraffic& traffic, std::span<const attacks::AttackedTarget> targets,
                        WallTime saturation_duration);
  /// Starts `proposal`, unless it is suspended or its kind is at its limit. If it has just ended, its hold doubles.
  bool start_automatically(Announcement proposal);

  /// Ends what the rules no longer permit.
  void end_prohibited();
  /// Replaces each FlowSpec rule that includes legitimate traffic by its other parts. A rule that discards hides its
  /// flood, and a command may precede it; the other rules keep only the parts that match `samples`.
  void narrow_flow_rules(std::span<const FloodSample> samples);

  // The commands throw an Error that says why they are refused.
  Announcement start_manually(Announcement announcement, WallTime duration);
  /// Also ends the parts that have replaced it. The policy does not announce them again for `suspension`.
  std::vector<Announcement> withdraw_manually(const std::string& id, WallTime suspension);

  /// Returns the rate that a FlowSpec rule lets pass, which is 0 without an uplink.
  double get_flow_rule_rate() const;

 private:
  struct RulePart : WeightedMatch {
    bool includes_services = false;
  };

  size_t count_free_slots(Kind kind) const;
  /// Appends the parts of `signatures` that may be announced to `parts`, and erases their `samples`. Returns the
  /// obstacles of the signatures without a part.
  std::vector<std::string> add_rule_parts(std::span<const CheckedMatch> signatures, double rate_min,
                                          std::vector<FloodSample>& samples, std::vector<RulePart>& parts) const;
  CheckedMatch make_checked_match(const Announcement& rule) const;
  /// Call it after `rule` has ended.
  std::vector<FlowMatch> list_successors(const Announcement& rule, const Exemptions& exemptions,
                                         std::span<const FloodSample> samples) const;
  void renew_announcement(Announcement announcement);
  /// Renews `diversion`. A manual one that is about to end becomes automatic, for the attack or block of `cause`.
  void continue_diversion(Announcement diversion, const Announcement& cause);
  void end_announcement(Announcement announcement, std::string reason);

  const UpstreamConfig& config_;
  const rules::RuleSet& rules_;
  AnnouncementSet set_;
  SessionSources sessions_;
  WallTime now_;
  std::vector<std::string> obstacles_;
};

/// The settings of one kind of announcement.
struct KindPolicy {
  WallTime hold = 0;
  size_t count_max = 0;
  const char* count_key = "";
};

KindPolicy get_kind_policy(const UpstreamConfig& config, Kind kind);

}  // namespace seawall::upstream
