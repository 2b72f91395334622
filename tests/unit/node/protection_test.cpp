#include "node/admin/protection.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <nlohmann/json.hpp>

namespace seawall {
namespace {

using nlohmann::json;

/// Returns the summary for a healthy filter and tracker, after the given JSON merge patches.
std::string summarize_site(const char* filter_patch, const char* tracker_patch = "{}") {
  json nodes = json::array();
  for (const auto& [role, patch] : {std::pair{"filter", filter_patch}, {"tracker", tracker_patch}}) {
    json& node = nodes.emplace_back(json::parse(R"({"state": "ready", "has_quorum": true, "router_count": 1,
        "connected_router_count": 1, "session_count": 10, "max_sessions": 100, "uptime_seconds": 1000,
        "counters": {"protected_prefixes": {"enforce": 2}},
        "recent": {"packets_received": 90000, "packets_forwarded": 5000,
                   "mirror_packets": {"inbound": 900, "outbound": 900}}})"));
    node["name"] = node["role"] = role;
    if (node["role"] == "filter") node["recent"].erase("mirror_packets");
    node.merge_patch(json::parse(patch));
  }
  return assess_protection(nodes).at("summary");
}

TEST(ProtectionTest, IgnoresOldAndNegligibleFaults) {
  EXPECT_EQ(summarize_site(R"({"recent": {"socket_drops": 50, "send_failures": 1}, "disk_error_age_seconds": 700,
                               "counters": {"consecutive_crashes": 1}, "is_holding": true})"),
            "Players are protected.");
}

TEST(ProtectionTest, ReportsSaturationAndWhatPreventsADiversion) {
  EXPECT_EQ(summarize_site("{}", R"({"counters": {"uplink_saturated": {"a": 1}, "uplink_percent": {"a": 98}}})"),
            "Players are only partly protected: the uplink a is saturated, at 98% of its capacity.");
  EXPECT_EQ(summarize_site("{}", R"({"counters": {"on_demand_prefixes": 1, "announcing_sessions": 1,
                                                  "uplink_saturated": {"a": 0}, "announcements": {"diversion": 3}}})"),
            "Players are protected.");
  EXPECT_THAT(summarize_site("{}", R"({"counters": {"on_demand_prefixes": 1}})"),
              testing::StartsWith("Players are only partly protected: no tracker has a BGP session"));
  EXPECT_THAT(summarize_site("{}", R"({"counters": {"undiverted_attacks": 2}})"),
              testing::StartsWith("Players are only partly protected: some attacked targets are not diverted (2)"));
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST(ProtectionTest, IgnoresAFiltersStatusFromBeforeTheLossOfTheQuorum) {
  const char* later_voter = R"({"has_quorum": false, "is_voter": true})";
  EXPECT_THAT(summarize_site(R"({"has_quorum": false})", later_voter), testing::HasSubstr("no quorum"));
  const std::string summary = summarize_site(R"({"has_quorum": true})", later_voter);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(summary, testing::HasSubstr("no quorum")), "summary");
}

TEST(ProtectionTest, NamesTheWorstProblem) {
  EXPECT_EQ(summarize_site(R"({"state": "unreachable"})", R"({"disk_error_age_seconds": 1})"),
            "Players are NOT protected: no filter answers.");
  EXPECT_EQ(summarize_site(R"({"state": "down"})"), "Players are NOT protected: no filter is in service.");
  EXPECT_EQ(summarize_site(R"({"recent": {"socket_drops": 10000}, "router_count": 2})"),
            "Players are only partly protected: filter loses 10.0% of its packets at a full receive queue.");
  EXPECT_EQ(summarize_site(R"({"router_count": 2})"),
            "Players are protected, but filter has no BFD session with 1 of 2 routers.");
  EXPECT_EQ(summarize_site(R"({"counters": {"protected_prefixes": {"bypass": 1}}})"),
            "Players are only partly protected: bypass mode forwards attacks on 1 of 3 prefixes.");
  EXPECT_EQ(summarize_site(R"({"counters": {"protected_prefixes": {"enforce": 0, "observe": 1},
                                            "server_modes": {"enforce": 1}}})"),
            "Players are only partly protected: observe mode forwards attacks on 1 of 1 prefixes.");
}

TEST(ProtectionTest, ClaimsNothingAboutAFilterThatCannotBeAuthenticated) {
  EXPECT_EQ(summarize_site(R"({"state": "unreachable", "has_certificate_error": true})"),
            "Protection is unknown: filter answers, but could not be authenticated.");
}

TEST(ProtectionTest, ReportsAFaultyMirrorButNotATrackerOfAnEarlierBuild) {
  EXPECT_THAT(summarize_site("{}", R"({"recent": {"mirror_packets": {"inbound": 0, "outbound": 0}}})"),
              testing::HasSubstr("no tracker receives the mirror"));
  EXPECT_THAT(summarize_site("{}", R"({"recent": {"mirror_packets": {"outbound": 0}}})"),
              testing::HasSubstr("the mirror has no outbound packets"));
  EXPECT_EQ(summarize_site("{}", R"({"recent": null})"), "Players are protected.");
}

TEST(ProtectionTest, WarnsWhileTheRulesAreFrozen) {
  json nodes = json::array();
  for (const char* role : {"tracker", "tracker", "tracker", "filter", "filter"}) {
    nodes.push_back({{"name", role},
                     {"role", role},
                     {"is_voter", role[0] == 't'},
                     {"state", "ready"},
                     {"has_quorum", true},
                     {"connected_router_count", 1}});
  }
  nodes[0]["state"] = "unreachable";
  EXPECT_THAT(assess_protection(nodes).dump(), testing::Not(testing::HasSubstr("frozen")));
  nodes[4]["state"] = "unreachable";
  EXPECT_EQ(assess_protection(nodes).at("summary"),
            "Players are protected, but the rules are frozen, because only 2 of 3 voters and 1 of 2 filters answer.");
}

TEST(ProtectionTest, ReportsANodeOfTheRosterThatWasNotAsked) {
  EXPECT_EQ(summarize_site("{}", R"({"is_primary": true, "peers": [{"name": "filter"}, {"name": "filter-9"}]})"),
            "Players are protected, but nothing is known about filter-9, which this cluster.toml lacks.");
}

TEST(ProtectionTest, KeepsNamingAFailedOutputAfterTheFiltersHaveWithdrawn) {
  EXPECT_EQ(summarize_site(R"({"state": "down", "has_output_failure": true})"),
            "Players are NOT protected: the filters cannot send to the next hop.");
}

}  // namespace
}  // namespace seawall
