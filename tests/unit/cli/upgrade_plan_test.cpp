#include "cli/cluster/upgrade_plan.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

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

  reconcile_plan(plan, nlohmann::json::parse(R"([{"name": "filter-1", "build": "b"}])"));
  EXPECT_TRUE(plan.steps[1].is_due());
  EXPECT_EQ(plan.steps[1].previous_build, "a");
  EXPECT_EQ(plan.steps[1].initial_build, "b");
}

}  // namespace
}  // namespace seawall
