#include "cli/cluster/upgrade_plan.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

namespace seawall {
namespace {

TEST(UpgradePlanTest, RollbackAlsoUndoesAnUpgradeThatFailedItsFinalCheck) {
  for (const bool is_final_check_due : {false, true}) {
    const UpgradePlan saved{
        .steps = {{.name = "filter-1", .build = "new", .previous_build = "old", .state = StepState::kDone}},
        .is_final_check_due = is_final_check_due};
    UpgradePlan repeated{.steps = {{.name = "filter-1", .build = "new", .previous_build = "new"}}};
    inherit_previous_builds(repeated, saved);
    EXPECT_EQ(make_rollback_plan(repeated, "").steps.at(0).build, is_final_check_due ? "old" : "new");
  }
}

TEST(UpgradePlanTest, SkippedNodeKeepsItsPreviousBuildAndGetsItsInitialBuildOnResume) {
  const UpgradePlan saved{
      .restart_command = "install b",
      .steps = {{.name = "filter-1", .previous_build = "a", .state = StepState::kStarted, .initial_build = "a"}},
      .is_final_check_due = true};
  UpgradePlan plan{.restart_command = "install c", .steps = {{.name = "filter-2", .previous_build = "a"}}};
  inherit_previous_builds(plan, saved);
  ASSERT_EQ(plan.steps.size(), 2);
  EXPECT_FALSE(plan.steps[1].is_due());
  EXPECT_TRUE(make_rollback_plan(plan, "install a").steps[0].is_due());

  reconcile_plan(plan, {{.name = "filter-1", .build = "b"}});
  EXPECT_TRUE(plan.steps[1].is_due());
  EXPECT_EQ(plan.steps[1].previous_build, "a");
  EXPECT_EQ(plan.steps[1].initial_build, "b");
}

/// Returns the status of filter-1, filter-2 and so on, with one build for each character of `builds`.
NodeStatuses make_nodes(std::string_view builds) {
  NodeStatuses nodes;
  for (const char character : builds) {
    const std::string build(1, character);
    const std::string name = "filter-" + std::to_string(nodes.size() + 1);
    nodes.push_back({.name = name, .binary = "/" + build, .build = build});
  }
  return nodes;
}

/// Returns the targets of a rollback of `plan`, in the format of make_nodes.
std::string list_rollback_builds(const UpgradePlan& plan) {
  std::vector<UpgradeStep> steps = make_rollback_plan(plan, "restore").steps;
  std::ranges::sort(steps, {}, &UpgradeStep::name);
  std::string builds;
  for (const UpgradeStep& step : steps) builds += step.build;
  return builds;
}

TEST(UpgradePlanTest, SkippedNodeReturnsToItsBuildFromBeforeTheUpgrade) {
  // The builds: of the others at the start, of filter-3 at the start, of all at the resume, of all after a rollback.
  const std::vector<std::array<std::string, 4>> cases{{"aa", "", "bbb", "aaa"},  {"aa", "", "aab", "aaa"},
                                                      {"aa", "a", "bbb", "aaa"}, {"aa", "b", "bbb", "aab"},
                                                      {"ab", "", "bbb", "abb"},  {"aa", "", "bbz", "aaz"}};
  for (const auto& [initial_builds, skipped_build, resumed_builds, expected_builds] : cases) {
    UpgradePlan plan = make_upgrade_plan(make_nodes(initial_builds), "", "install b");
    plan.skipped_builds["filter-3"] = skipped_build;
    reconcile_plan(plan, make_nodes(resumed_builds));
    infer_previous_builds(plan, make_nodes("b"));
    EXPECT_EQ(list_rollback_builds(plan), expected_builds) << skipped_build << ' ' << resumed_builds;
  }
}

TEST(UpgradePlanTest, NodeThatWasAddedDuringAnUnfinishedPlanInheritsThePreviousBuild) {
  UpgradePlan upgrade = make_upgrade_plan(make_nodes("aa"), "", "install b");
  upgrade.steps.at(0).state = StepState::kDone;
  for (const UpgradePlan& saved : {upgrade, make_rollback_plan(upgrade, "install a")}) {
    UpgradePlan plan = make_upgrade_plan(make_nodes("bab"), "", "install c");
    inherit_previous_builds(plan, saved);
    EXPECT_EQ(list_rollback_builds(plan), "aaa") << saved.is_rollback;
  }
}

}  // namespace
}  // namespace seawall
