#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "cli/sessions/history_merge.h"

namespace seawall {
namespace {

using nlohmann::json;

/// A reply with one expired session without packets. `end` is null until the tracker has reclaimed the entry.
json make_reply(const char* tracker, int start, const json& end) {
  const json session{{"protocol", "udp"},
                     {"client", "c"},
                     {"server", "s"},
                     {"state", "expired"},
                     {"start", start},
                     {"end", end},
                     {"first_tick", 1},
                     {"last_tick", end.is_null() ? json() : json(1)},
                     {"last_activity_min", end.is_null() ? json() : json(start)}};
  return {{"tracker", tracker},      {"sessions", json::array({session})}, {"match_count", 1},
          {"events", json::array()}, {"warnings", json::array()},          {"history_start", 0},
          {"gaps", json::array()}};
}

json merge_activity_min(const json& first, const json& second) {
  return merge_histories(std::array{first, second}).at("sessions").at(0).at("last_activity_min");
}

TEST(HistoryLastPacketTest, PausedTrackerDoesNotDelayTheLastPacket) {
  for (const json& running_tracker_end : {json(15'000), json()}) {
    for (const bool has_gap : {false, true}) {
      json paused = make_reply("paused", 4000, 15'000);
      paused["sessions"][0]["has_gap"] = has_gap;
      const json running = make_reply("running", 1000, running_tracker_end);
      EXPECT_EQ(merge_activity_min(paused, running), 1000);
      EXPECT_EQ(merge_activity_min(running, paused), 1000);
    }
  }
}

TEST(HistoryLastPacketTest, KeepsTheBoundOfAPacketAfterTheStart) {
  json paused = make_reply("paused", 4000, 15'000);
  paused["sessions"][0]["last_activity_min"] = 6000;
  EXPECT_EQ(merge_activity_min(paused, make_reply("running", 1000, nullptr)), 6000);
}

}  // namespace
}  // namespace seawall
