#include "node/replacement_check.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace seawall {
namespace {

using nlohmann::json;
using replication::StopObstacle;

/// Three voters that do not answer, and two degraded filters, of which filter-1 asks to stop.
class ReplacementCheckTest : public testing::Test {
 protected:
  ReplacementCheckTest() {
    for (const char* name : {"tracker-1", "tracker-2", "tracker-3"}) {
      config_.nodes.push_back({.name = name, .role = Role::kTracker, .is_voter = true});
      statuses_[name] = {{"name", name}, {"role", "tracker"}, {"state", "unreachable"}};
    }
    for (const char* name : {"filter-1", "filter-2"}) {
      config_.nodes.push_back({.name = name, .role = Role::kFilter, .is_voter = false});
      reset_status(name, "{}");
    }
  }

  void reset_status(const std::string& name, const char* changes) {
    json& status = statuses_[name] = json::parse(R"({"role": "filter", "state": "degraded", "is_verified": true,
        "router_count": 2, "connected_router_count": 2, "log_index": 9, "session_count": 9, "rule_version": 9,
        "peers": [{"name": "tracker-1", "is_member": true}, {"name": "tracker-2", "is_member": true},
                  {"name": "tracker-3", "is_member": true}]})");
    status["name"] = name;
    status.update(json::parse(changes));
  }

  void end_membership(size_t voter_index) { statuses_["filter-1"]["peers"][voter_index]["is_member"] = false; }

  std::optional<StopObstacle> find_obstacle(const std::string& name = "filter-1",
                                            StopStage stage = StopStage::kBeforeWithdrawal) {
    NodeStatuses nodes;
    for (const auto& [node_name, status] : statuses_) nodes.push_back(parse_node_status(status));
    const auto refusal = check_stop_without_primary(*find_status(nodes, name), nodes, config_, stage);
    return refusal ? std::optional(refusal->obstacle) : std::nullopt;
  }

 private:
  ClusterConfig config_;
  std::map<std::string, json> statuses_;
};

TEST_F(ReplacementCheckTest, FilterNeedsAnEquivalentOneThatStays) {
  EXPECT_EQ(find_obstacle(), std::nullopt);
  for (const char* defect : {R"({"is_stop_pending": true})", R"({"state": "down"})", R"({"is_verified": false})",
                             R"({"connected_router_count": 1})", R"({"log_index": 8})", R"({"session_count": 8})",
                             R"({"rule_version": 8})", R"({"role": "tracker"})"}) {
    reset_status("filter-2", defect);
    EXPECT_NE(find_obstacle(), std::nullopt) << defect;
  }
}

TEST_F(ReplacementCheckTest, ConfirmationAcceptsOnlyAPendingStopThatHasNotBegun) {
  reset_status("filter-2", R"({"is_stop_pending": true})");
  EXPECT_EQ(find_obstacle("filter-1", StopStage::kAfterWithdrawal), std::nullopt);
  reset_status("filter-2", R"({"is_stop_pending": true, "state": "down"})");
  EXPECT_EQ(find_obstacle("filter-1", StopStage::kAfterWithdrawal), StopObstacle::kNoReplacement);
}

TEST_F(ReplacementCheckTest, VoterNeedsTwoReadyVoters) {
  const char* ready = R"({"role": "tracker", "is_voter": true, "state": "ready"})";
  for (const char* name : {"tracker-1", "tracker-2", "tracker-3"}) reset_status(name, ready);
  EXPECT_EQ(find_obstacle("tracker-1"), std::nullopt);
  reset_status("tracker-3", R"({"role": "tracker", "is_voter": true})");
  EXPECT_EQ(find_obstacle("tracker-1"), StopObstacle::kNoReplacement);
}

TEST_F(ReplacementCheckTest, StopThatAPrimaryWouldRefuseIsRefusedWithoutOne) {
  end_membership(2);
  EXPECT_EQ(find_obstacle(), StopObstacle::kQuorum);
  EXPECT_EQ(find_obstacle("filter-1", StopStage::kAfterDrain), StopObstacle::kQuorum);
}

TEST_F(ReplacementCheckTest, DrainedFilterNeedsOnlyTheQuorum) {
  reset_status("filter-2", R"({"state": "unreachable"})");
  EXPECT_EQ(find_obstacle("filter-1", StopStage::kAfterDrain), std::nullopt);
}

TEST_F(ReplacementCheckTest, BypassedFilterWithoutATableNeedsAnotherBypassedOne) {
  const char* bypassed = R"({"is_verified": false, "is_bypassed": true})";
  reset_status("filter-1", bypassed);
  EXPECT_EQ(find_obstacle(), StopObstacle::kNoReplacement);
  reset_status("filter-2", bypassed);
  EXPECT_EQ(find_obstacle(), std::nullopt);
  reset_status("filter-2", R"({"is_bypassed": true, "state": "down"})");
  EXPECT_EQ(find_obstacle(), StopObstacle::kNoReplacement);
}

}  // namespace
}  // namespace seawall
