#pragma once

#include <string>
#include <vector>
#include "lab/checker/budget_check.h"
#include "lab/traffic/site/site.h"

namespace seawall::lab {

/// P6: checks the attack packets that reached the servers against every budget that they must have been charged to.
/// Players' packets are left out, which errs in the product's favour.
class BudgetMonitor {
 public:
  explicit BudgetMonitor(const Site& site);

  void check_budgets(Findings& findings);

 private:
  enum class Measure : uint8_t {
    kPackets,
    kBytes,
    kNewFlows,  ///< Of the whole site and of all phases.
  };
  /// One limit, for the site or for each address of `servers`, and the attack phases that use it.
  struct Budget {
    std::vector<size_t> phase_indexes;
    ServerRange servers;  ///< Empty for the site.
    Measure measure = Measure::kPackets;
    BudgetCheck check;
  };
  using PhasePredicate = std::function<bool(const AttackPhase&, const AttackTraits&)>;
  using RateFunction = std::function<BudgetRate(const rules::ServerLimits&)>;

  /// Returns those of the phases at `service`, or at any port if it is empty, that `is_selected` accepts.
  std::vector<size_t> select_phases(std::optional<Handshake> service, const PhasePredicate& is_selected) const;
  void add_service_budgets(Handshake service);
  void add_closed_port_budget();
  void add_site_budgets();
  void add_server_budget(const std::string& unit, std::vector<size_t> phase_indexes, const RateFunction& get_rate);
  /// Sums the threads' counts, once for all budgets.
  void collect_arrivals();
  std::vector<uint64_t> count_arrivals(const Budget& budget) const;

  const Site& site_;
  std::vector<Budget> budgets_;
  std::vector<std::vector<uint64_t>> arrivals_;  ///< As ShardExchange::attack_arrivals.
  uint64_t new_flow_count_ = 0;
};

}  // namespace seawall::lab
