#include "cli/sessions/history_merge.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace seawall {
namespace {

using nlohmann::json;

/// A session of one fixed tuple. Its ticks are its times divided by 100, so that the trackers' clocks may differ.
json make_session(const char* state, const json& start, const json& end) {
  const auto to_tick = [](const json& time) { return time.is_null() ? json() : json(time.get<int>() / 100); };
  return {{"protocol", "udp"},
          {"client", "c"},
          {"server", "s"},
          {"state", state},
          {"start", start},
          {"end", end},
          {"first_tick", to_tick(start)},
          {"last_tick", to_tick(end)},
          {"last_activity_min", nullptr}};
}

json make_reply(const char* tracker, const std::vector<json>& sessions, const std::vector<json>& events = {}) {
  return {{"tracker", tracker}, {"sessions", sessions},      {"match_count", sessions.size()}, {"events", events},
          {"history_start", 0}, {"warnings", json::array()}, {"gaps", json::array()}};
}

TEST(HistoryMerge, JoinsWhatDifferentTrackersSawOfEachSession) {
  const json merged = merge_histories(
      std::array{make_reply("a", {make_session("expired", 101, nullptr), make_session("live", nullptr, nullptr)}),
                 make_reply("b", {make_session("expired", 100, 500), make_session("live", 900, nullptr)}),
                 make_reply("c", {make_session("expired", nullptr, 502), make_session("expired", 600, 800),
                                  make_session("live", 901, nullptr)})});
  json lives;
  for (const json& session : merged["sessions"]) lives.push_back({session["start"], session["end"], session["state"]});
  EXPECT_EQ(lives, json::parse(R"([[100, 500, "expired"], [600, 800, "expired"], [900, null, "live"]])"));
}

TEST(HistoryMerge, DoesNotTrustARecordThatSpansItsTrackersDowntime) {
  json spanning = make_session("live", 100, nullptr);
  spanning["has_gap"] = true;
  const json alone = merge_histories(std::vector<json>(1, make_reply("a", std::vector<json>(1, spanning))))["sessions"];
  ASSERT_EQ(alone.size(), 1);
  EXPECT_EQ(alone[0]["start"], 100);
  EXPECT_TRUE((HistoryPeriod{600, 800}.is_undecided(alone[0])));

  const json merged = merge_histories(
      std::array{make_reply("a", std::vector<json>(1, spanning)),
                 make_reply("b", {make_session("expired", 100, 500), make_session("live", 900, nullptr)})});
  json lives;
  for (const json& session : merged["sessions"]) lives.push_back({session["start"], session["end"], session["state"]});
  EXPECT_EQ(lives, json::parse(R"([[100, 500, "expired"], [900, null, "live"]])"));
}

/// Tracker "a" held the session before the log did, and was then cut off.
TEST(HistoryMerge, ListsASessionOnceIfACutOffTrackerRecordedAnotherStart) {
  json early = make_session("live", 100, nullptr);
  early["has_gap"] = true;
  const json merged =
      merge_histories(std::array{make_reply("a", std::vector<json>(1, early)),
                                 make_reply("b", std::vector<json>(1, make_session("live", 7000, nullptr)))});
  ASSERT_EQ(merged["sessions"].size(), 1);
  // A reply for a period omits an earlier session, so the command must ask again without the period.
  EXPECT_TRUE((HistoryPeriod{8000, 9000}.is_undecided(merged["sessions"][0])));
}

TEST(HistoryMerge, KeepsTwoStartsApartUnlessATrackerWouldHaveReportedAnEndBetweenThem) {
  json first = make_reply("a", std::vector<json>(1, make_session("expired", 100, nullptr)));
  first["gaps"] = json::parse(R"([{"start": 200, "end": 8000}])");
  for (const char* patch : {R"({"gaps": [{"start": 300, "end": 6000}]})", R"({"history_start": 6000})",
                            R"({"match_count": 2})", R"({"gaps": null})"}) {
    json second = make_reply("b", std::vector<json>(1, make_session("live", 7000, nullptr)));
    second.merge_patch(json::parse(patch));
    EXPECT_EQ(merge_histories(std::array{first, second})["sessions"].size(), 2) << patch;
  }
}

TEST(HistoryMerge, JoinsTwoStartsOnlyIfTheReplyCoversTheTimeBetweenThem) {
  std::array replies{make_reply("a", std::vector<json>(1, make_session("expired", 100, nullptr))),
                     make_reply("b", std::vector<json>(1, make_session("live", 7000, nullptr)))};
  replies[0]["gaps"] = json::parse(R"([{"start": 200, "end": 8000}])");
  for (const auto& [since, expected_count] : {std::pair{100, 1}, {6500, 2}}) {
    for (json& reply : replies) reply["since"] = since;
    EXPECT_EQ(merge_histories(replies)["sessions"].size(), expected_count) << since;
  }
}

/// `replies` is a JSON array of [tracker, periods], where each period is the [start, end] of one fixed cause.
/// The rule versions of its start and its end may follow.
json merge_cause_periods(const char* replies) {
  std::vector<json> parsed_replies;
  for (const json& entry : json::parse(replies)) {
    json& reply = parsed_replies.emplace_back(make_reply(entry[0].get<std::string>().c_str(), {}));
    for (const json& period : entry[1]) {
      reply["causes"].push_back({{"server", "s"}, {"description", "d"}, {"start", period[0]}, {"end", period[1]}});
      if (period.size() > 2) reply["causes"].back()["start_version"] = period[2];
      if (period.size() > 3) reply["causes"].back()["end_version"] = period[3];
    }
  }
  const json merged = merge_histories(parsed_replies);
  json periods;
  for (const json& cause : merged["causes"]) periods.push_back({cause["start"], cause["end"]});
  return periods;
}

TEST(HistoryMerge, KeepsTwoPeriodsOfACauseThatOneTrackerRecorded) {
  for (const char* replies : {
           R"([["a", [[0, 600], [1200, null]]]])",
           R"([["a", [[0, 600], [1200, null]]], ["b", [[50, 650], [1250, null]]], ["c", [[20, null]]]])",
           R"([["a", [[1200, null]]], ["b", [[6000, null]]], ["a", [[0, 600], [1200, null]]], ["b", [[6000, null]]]])",
       }) {
    EXPECT_EQ(merge_cause_periods(replies), json::parse("[[0, 600], [1200, null]]")) << replies;
  }
  EXPECT_EQ(merge_cause_periods(R"([["a", [[0, 600], [1200, null]]], ["b", [[1300, 5000]]]])"),
            json::parse("[[0, 600], [1200, 5000]]"));
}

TEST(HistoryMerge, ListsACauseOnceDespiteClockSkewAndASecondQuery) {
  EXPECT_EQ(merge_cause_periods(R"([["a", [[0, 0]]], ["b", [[900, 900]]], ["a", [[0, 0]]], ["b", [[900, 900]]]])"),
            json::parse("[[0, 0]]"));
}

TEST(HistoryMerge, IgnoresAPartialPeriodOnlyIfALaterReplyOfItsTrackerContainsIt) {
  EXPECT_EQ(merge_cause_periods(R"([["a", []], ["b", [[7000, 12000]]], ["a", [[0, 2600]]], ["b", [[0, 12000]]]])"),
            json::parse("[[0, 2600]]"));
  EXPECT_EQ(merge_cause_periods(R"([["a", [[0, 5000]]], ["a", [[0, null]]]])"), json::parse("[[0, null]]"));
  // A reply explains only its latest sessions, so the second one can lack a period of the first.
  EXPECT_EQ(merge_cause_periods(R"([["a", [[0, 5000]]], ["a", [[9000, null]]]])"),
            json::parse("[[0, 5000], [9000, null]]"));
}

TEST(HistoryMerge, ListsEachOfTwoPeriodsWithinTheAllowedClockSkewOnce) {
  for (const char* replies : {
           R"([["a", [[0, 600, 2, 3]]], ["b", [[1200, null, 4]]]])",
           R"([["a", [[0, 600, 2, 3], [1200, null, 4]]], ["b", [[1500, 2100, 2, 3], [2700, null, 4]]]])",
           R"([["a", [[0, 600, 2, 3], [1200, null, 4]]], ["b", [[20, null, 2]]], ["c", [[9000, null, 7]]]])",
       }) {
    EXPECT_EQ(merge_cause_periods(replies), json::parse("[[0, 600], [1200, null]]")) << replies;
  }
}

TEST(HistoryMerge, RemovesABlockOnlyIfATrackerWithSessionsWouldHaveListedIt) {
  const json block{{"server", "all"}, {"description", "d"}, {"start", 5000}, {"end", 6000}};
  for (const auto& [patch, is_kept] : std::vector<std::pair<json, bool>>{
           {json::object(), false},
           {json::parse(R"({"gaps": [{"start": 4000, "end": 5500}]})"), false},
           {json::parse(R"({"gaps": [{"start": 4000, "end": 7000}]})"), true},
           {json::parse(R"({"causes": null})"), true},  // Commit 1fad856 lists no causes.
           {json::parse(R"({"sessions": []})"), true},
           {json{{"causes", json::array({block})}}, true}}) {
    std::array replies{make_reply("a", {}), make_reply("b", std::vector<json>(1, make_session("expired", 100, 500)))};
    replies[0]["causes"].emplace_back(block)["assumes_no_session"] = true;
    replies[1]["causes"] = json::array();
    replies[1].merge_patch(patch);
    json history = merge_histories(replies);
    remove_unrelated_blocks(history, replies);
    EXPECT_EQ(history["causes"], is_kept ? json::array({block}) : json::array()) << patch;

    history = merge_histories(replies);
    history["sessions"].clear();  // As if they lay outside the period.
    remove_unrelated_blocks(history, replies);
    EXPECT_EQ(history["causes"], json::array({block})) << patch;
  }
}

TEST(HistoryMerge, ReportsOnlyTheGapsOfAllTrackers) {
  std::array replies{make_reply("a", {}), make_reply("b", {})};
  replies[0]["gaps"] = json::parse(R"([{"start": 0, "end": 50}, {"start": 100, "end": 400}, {"start": 500, "end": 600},
                                       {"start": 800, "end": 950}])");
  replies[1]["gaps"] = json::parse(R"([{"start": 600, "end": 700}, {"start": 850, "end": 900}])");
  replies[1]["history_start"] = 300;
  EXPECT_EQ(merge_histories(replies)["gaps"],
            json::parse(R"([{"start": 100, "end": 300}, {"start": 850, "end": 900}])"));
}

TEST(HistoryMerge, TakesTheLastPacketFromTheTrackerThatWasNotPaused) {
  std::vector<json> paused(1, make_session("expired", 190, 500));
  std::vector<json> running(1, make_session("expired", 100, 501));
  paused[0]["last_activity_min"] = 190;
  running[0]["last_activity_min"] = 100;
  const json merged = merge_histories(std::array{make_reply("a", paused), make_reply("b", running)});
  EXPECT_EQ(merged["sessions"][0]["last_activity_min"], 100);
}

TEST(HistoryMerge, LimitKeepsTheLatestSessions) {
  json merged = merge_histories(
      std::array{make_reply("a", {make_session("expired", 100, 200), make_session("live", 900, nullptr)}),
                 make_reply("b", {make_session("expired", 300, 400), make_session("live", 900, nullptr)})});
  limit_sessions(merged, 2);
  ASSERT_EQ(merged["sessions"].size(), 2);
  EXPECT_EQ(merged["sessions"][0]["start"], 300);
  EXPECT_TRUE(merged["is_truncated"]);
}

TEST(HistoryMerge, ShowsAnEventOnceButKeepsItsRepetitions) {
  const auto make_event = [](int time) { return json{{"time", time}, {"kind", "hold_started"}, {"description", ""}}; };
  const json merged = merge_histories(std::array{make_reply("a", {}, {make_event(1000), make_event(1100)}),
                                                 make_reply("b", {}, {make_event(1010), make_event(9000)})});
  json observers;
  for (const json& event : merged["events"]) observers.push_back(event["seen_by"]);
  EXPECT_EQ(observers, json::parse(R"([["a", "b"], ["a"], ["b"]])"));
}

TEST(HistoryPeriod, DecidesOnlyByKnownTimes) {
  const HistoryPeriod period{.since = 100, .until = 200};
  const auto make_record = [](const json& start, const json& end, const char* state) {
    return json{{"start", start}, {"end", end}, {"state", state}};
  };
  for (const json& record : {make_record(nullptr, 300, "expired"), make_record(50, nullptr, "expired")}) {
    EXPECT_TRUE(period.is_undecided(record)) << record;
    EXPECT_FALSE(period.excludes(record)) << record;
    EXPECT_FALSE(HistoryPeriod{}.is_undecided(record)) << record;
  }
  EXPECT_FALSE(period.is_undecided(make_record(50, nullptr, "live")));
  EXPECT_FALSE(period.excludes(make_record(200, 300, "expired")));
  EXPECT_TRUE(period.excludes(make_record(201, nullptr, "live")));
  EXPECT_TRUE(period.excludes(make_record(50, 99, "expired")));
}

}  // namespace
}  // namespace seawall
