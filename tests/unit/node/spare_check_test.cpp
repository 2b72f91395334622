#include "node/spare_check.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace seawall {
namespace {

using nlohmann::json;

json make_status(const char* changes) {
  json status = json::parse(R"({"name": "other", "role": "filter", "state": "degraded", "is_voter": false,
      "is_stop_pending": false, "is_verified": true, "router_count": 2, "connected_router_count": 2, "log_index": 9,
      "session_count": 9, "rule_version": 9})");
  status.update(json::parse(changes));
  return status;
}

TEST(SpareCheck, FilterNeedsAnEquivalentOneThatStays) {
  const json self = make_status(R"({"name": "self"})");
  EXPECT_TRUE(has_replacements(self, json::array({self, make_status("{}")})));
  for (const char* defect : {R"({"is_stop_pending": true})", R"({"state": "down"})", R"({"is_verified": false})",
                             R"({"connected_router_count": 1})", R"({"log_index": 8})", R"({"session_count": 8})",
                             R"({"rule_version": 8})", R"({"role": "tracker"})"}) {
    EXPECT_FALSE(has_replacements(self, json::array({self, make_status(defect)}))) << defect;
  }
}

TEST(SpareCheck, ConfirmationAcceptsOnlyAPendingStopThatHasNotBegun) {
  const json self = make_status(R"({"name": "self"})");
  json other = make_status(R"({"is_stop_pending": true})");
  EXPECT_TRUE(has_replacements(self, json::array({other}), SpareCheckStage::kConfirmation));
  other["state"] = "down";
  EXPECT_FALSE(has_replacements(self, json::array({other}), SpareCheckStage::kConfirmation));
}

TEST(SpareCheck, VoterNeedsTwoReadyVoters) {
  const json self = make_status(R"({"name": "self", "role": "tracker", "is_voter": true})");
  const json ready = make_status(R"({"role": "tracker", "is_voter": true, "state": "ready"})");
  EXPECT_TRUE(has_replacements(self, json::array({ready, ready})));
  EXPECT_FALSE(has_replacements(self, json::array({ready, make_status(R"({"role": "tracker", "is_voter": true})")})));
}

}  // namespace
}  // namespace seawall
