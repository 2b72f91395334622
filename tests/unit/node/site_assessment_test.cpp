#include "node/admin/site_assessment.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace seawall {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::IsEmpty;

/// Nodes 0 to 2 are the voters of sites a, b and c, and nodes 3 to 5 their filters.
class SiteAssessmentTest : public testing::Test {
 protected:
  SiteAssessmentTest() {
    for (const char* role : {"tracker", "filter"}) {
      for (const char* site : {"a", "b", "c"}) {
        json& node = nodes.emplace_back(json{{"role", role}, {"site", site}, {"state", "ready"}});
        node["is_voter"] = node["role"] == "tracker";
        node["site_round_trip_seconds"] = {{"a", 0.061}, {"b", 0.061}, {"c", 0.061}};
        node["site_round_trip_seconds"].erase(site);
      }
    }
  }

  void set_round_trip_between_a_and_c(const json& seconds) {
    for (const size_t index : {0, 3}) nodes[index]["site_round_trip_seconds"]["c"] = seconds;
    for (const size_t index : {2, 5}) nodes[index]["site_round_trip_seconds"]["a"] = seconds;
  }

  std::vector<std::string> list_problems() const {
    std::vector<std::string> texts;
    for (const SiteProblem& problem : assess_sites(nodes)) texts.push_back(problem.text);
    return texts;
  }

  json nodes = json::array();
};

TEST_F(SiteAssessmentTest, OneSlowNodeIsNoSlowLink) {
  nodes[3]["site_round_trip_seconds"]["c"] = 0.09;
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(SiteAssessmentTest, NamesASlowLink) {
  set_round_trip_between_a_and_c(0.08);
  EXPECT_THAT(list_problems(),
              ElementsAre("the link between sites a and c has a round trip of 80 ms; the limit is 60 ms"));
}

TEST_F(SiteAssessmentTest, NamesALinkWithoutAnswers) {
  set_round_trip_between_a_and_c(nullptr);
  EXPECT_THAT(list_problems(), ElementsAre("the link between sites a and c is down or too slow; the limit is 60 ms"));
}

TEST_F(SiteAssessmentTest, DeadSiteIsWithdrawnAndItsLinksAreNotBlamed) {
  set_round_trip_between_a_and_c(nullptr);
  for (const size_t index : {2, 5}) {
    nodes[index]["state"] = "unreachable";
    nodes[index].erase("site_round_trip_seconds");
  }
  EXPECT_THAT(list_problems(), ElementsAre("site c has no ready filter, so its routers withdraw its announcement"));
}

TEST_F(SiteAssessmentTest, AnnouncedSiteWithoutATrackerStopsJoins) {
  nodes[1]["state"] = "down";
  EXPECT_THAT(list_problems(), ElementsAre("site b has no tracker in service, so new players there get no session"));
  EXPECT_TRUE(assess_sites(nodes).at(0).stops_joins);
}

TEST_F(SiteAssessmentTest, NamesASiteThatTheOthersCannotReplace) {
  nodes[4]["site"] = "a";
  nodes[4].erase("site_round_trip_seconds");
  EXPECT_THAT(list_problems(),
              ElementsAre("a failure of site a would stop all new sessions: it has 1 of 3 voters and 2 of 3 filters"));
}

}  // namespace
}  // namespace seawall
