#include <algorithm>

#include "soft_state/handover_log.h"
#include "soft_state/route_announcer.h"
#include "tests/unit/soft_state/test_context.h"

namespace seawall::soft_state {
namespace {

Message make_list(uint32_t flow_index) { return HintList{{{make_key(flow_index), HintKind::kProvisionalFlow}}}; }

TEST(HandoverLog, SendsRecentAndNewFlowsOnceAndOnlyAroundARouteChange) {
  TestContext context;
  context.other_filters = 0b110;
  HandoverLog log;
  const auto admit_flow = [&](Duration delay, uint32_t flow_index) {
    context.now += delay;
    log.append_flows(std::get<HintList>(make_list(flow_index)).hints, context);
    log.send_flows(context);
  };
  admit_flow(0s, 1);
  admit_flow(6s, 2);
  EXPECT_TRUE(context.sent_messages.empty());

  log.start_streaming(context.now);
  admit_flow(1s, 3);
  log.send_all_flows(0b100, context);
  admit_flow(1s, 4);
  admit_flow(4s, 5);
  EXPECT_EQ(context.sent_messages[1], (std::vector{make_list(2), make_list(3), make_list(4)}));
  EXPECT_EQ(context.sent_messages[2],
            (std::vector{make_list(2), make_list(3), make_list(2), make_list(3), make_list(4)}));
}

TEST(HandoverLog, RetainsOnlyItsShareOfAFlood) {
  TestContext context;
  context.other_filters = 0b10;
  context.filters_in_use = 100;
  HandoverLog log;
  for (int count = 0; count < 50; ++count) log.append_flows(std::vector(1000, Hint{make_key(1)}), context);
  log.start_streaming(context.now);
  for (int count = 0; count < 50; ++count) log.send_flows(context);
  EXPECT_EQ(context.sent_messages[1].size(), 10);
}

TEST(HandoverLog, StreamsAFloodAtABoundedRateAndKeepsAQuietServersFlows) {
  TestContext context;
  context.other_filters = 0b10;
  context.filters_in_use = 100;
  HandoverLog log;
  std::vector flows(1000, Hint{make_key(1)});
  flows[700].key.server.low += 1;
  for (int step = 0; step < 200; ++step, context.now += 10ms) {
    if (step == 100) context.sent_messages.clear();
    log.start_streaming(context.now);
    log.append_flows(flows, context);
    log.send_flows(context);
  }
  ASSERT_EQ(context.sent_messages[1].size(), 100);
  for (const Message& message : context.sent_messages[1]) {
    const std::vector<Hint>& hints = std::get<HintList>(message).hints;
    EXPECT_EQ(hints.size(), 20);
    EXPECT_EQ(std::ranges::count(hints, flows[700]), 1);
  }
}

TEST(HandoverLog, SendsABacklogNewestFirstInBoundedBurstsBesideBusyWorkers) {
  TestContext context;
  context.other_filters = 0b10;
  context.filters_in_use = 10;
  context.has_busy_worker = true;
  HandoverLog log;
  for (uint32_t step = 1; step <= 1000; ++step) {
    context.now += 10ms;
    log.append_flows(std::vector(2000, Hint{make_key(step)}), context);
    log.send_flows(context);
  }
  log.start_streaming(context.now);
  std::vector<Hint> hints;
  for (int call_index = 0; call_index < 100; ++call_index) {
    const size_t previous_count = hints.size();
    log.send_flows(context);
    for (const Message& message : std::exchange(context.sent_messages[1], {})) {
      std::ranges::copy(std::get<HintList>(message).hints, std::back_inserter(hints));
    }
    EXPECT_LE(hints.size() - previous_count, 400);
  }
  ASSERT_EQ(hints.size(), 501 * 50);
  EXPECT_EQ(hints[399].key, make_key(1000));
}

TEST(HandoverLog, SendsEveryNewFlowButEverLessOftenBesideBusyWorkers) {
  TestContext context;
  context.other_filters = 0xfffe;
  context.filters_in_use = 16;
  context.has_busy_worker = true;
  HandoverLog log;
  log.start_streaming(context.now);
  std::vector<int> send_milliseconds;
  for (int millisecond = 1; millisecond < 5000; ++millisecond) {
    context.now += 1ms;
    log.append_flows({{make_key(millisecond), HintKind::kProvisionalFlow}}, context);
    const size_t previous_count = context.sent_messages[1].size();
    log.send_flows(context);
    if (context.sent_messages[1].size() == previous_count) continue;
    EXPECT_EQ(context.sent_messages[1].size(), millisecond);
    EXPECT_LE(millisecond - previous_count, std::min(millisecond / 16 + 1, 60));
    send_milliseconds.push_back(millisecond);
  }
  EXPECT_GE(send_milliseconds.back(), 4940);
  EXPECT_LE(send_milliseconds.size(), 150);
}

TEST(RouteAnnouncer, WaitsForEveryConnectedNodeUntilTheTimeout) {
  TestContext context;
  RouteAnnouncer announcer;
  announcer.announce_change(0b110, /*is_drain=*/false, context);
  const uint64_t request_id = std::get<RouteChange>(context.sent_messages[1].at(0)).request_id;
  announcer.handle_disconnection(2);
  announcer.handle_reply(1, {request_id - 1});
  EXPECT_TRUE(announcer.is_waiting(context.now + 499ms));
  EXPECT_FALSE(announcer.is_waiting(context.now + 500ms));
  announcer.handle_reply(1, {request_id});
  EXPECT_FALSE(announcer.is_waiting(context.now));
}

}  // namespace
}  // namespace seawall::soft_state
