#pragma once

#include <string>

#include "tests/simulation/expiry_checker.h"
#include "tests/simulation/fault_injector.h"
#include "tests/simulation/forwarding_checker.h"
#include "tests/simulation/revival_checker.h"
#include "tests/simulation/rule_pusher.h"
#include "tests/simulation/traffic.h"
#include "tests/simulation/version_checker.h"

namespace seawall::simulation {

struct RunResult {
  Findings findings;
  Duration simulated_duration{};
  /// From the end of the last fault until every node is ready.
  Duration recovery_duration{};
  size_t establishment_count = 0;
  size_t restore_count = 0;
  std::map<Finding, uint64_t> lost_packet_counts;
  /// The faults that changed nothing. A run with any is invalid: it does not show what its scenario states.
  std::vector<Fault> ineffective_faults;
};

/// One deterministic run of a scenario. After the faults the cluster must converge, establish new sessions, accept a
/// rule set and expire every session; the run ends there or at the first violation. If the operator restores the site
/// instead, the run continues with a new cluster and new checkers, to which all earlier state is foreign.
class Simulation {
 public:
  /// `scenario` must outlive this object. `trace`, if not null, receives a line for each event.
  explicit Simulation(const Scenario& scenario, std::string* trace = nullptr)
      : world_(scenario, trace), trace_(trace) {}

  RunResult run_scenario();
  /// For tests that add observers.
  World& get_world() { return world_; }

 private:
  void run_phases(RunResult& result);
  void run_restored_site(RunResult& result);
  /// Returns false at a violation, which includes `is_done` staying false for `timeout`.
  bool run_until(const std::function<bool()>& is_done, Duration timeout, std::string_view goal);
  bool run_for(Duration duration);
  /// Runs until the cluster has stayed converged for a moment.
  bool run_until_converged(Duration timeout);
  [[nodiscard]] Duration get_stable_duration() const;
  [[nodiscard]] bool is_converged() const;

  World world_;
  std::string* trace_;
  Router router_{world_};
  FilterUsage usage_{world_, router_};
  RuleChecker rule_checker_{world_, usage_};
  SessionRegistry registry_{world_, rule_checker_};
  ForwardingChecker forwarding_checker_{world_, router_, usage_, registry_};
  ExpiryChecker expiry_checker_{world_, rule_checker_, registry_};
  RevivalChecker revival_checker_{world_, registry_};
  VersionChecker version_checker_{world_, registry_};
  Traffic traffic_{world_, router_, registry_};
  RulePusher rule_pusher_{world_, rule_checker_};
  Administrator administrator_{world_, router_};
  FaultInjector injector_{world_, administrator_, registry_};
};

}  // namespace seawall::simulation
