#include "node/soft_state/filter_soft_state.h"

#include <gtest/gtest-spi.h>

#include "tests/unit/filter/test_filter.h"
#include "tests/unit/soft_state/test_context.h"

namespace seawall::soft_state {
namespace {

TEST(FilterSoftState, SendsChallengeAnswersButNoProvisionalFlowsWithoutARouteChange) {
  filter::TestFilter test;
  TestContext context;
  context.other_filters = 0b110;
  FilterSoftState soft_state(test.state);
  FilterSoftStateQueues& queues = soft_state.add_worker();
  for (int step = 0; step < 10; ++step) {
    context.now += 1s;
    soft_state.send_pending(context);
  }
  context.sent_messages.clear();
  const Hint answer{make_key(1), HintKind::kChallengeAnswer};
  queues.new_flows.push({make_key(2), HintKind::kProvisionalFlow});
  queues.new_flows.push(answer);
  for (int step = 0; step < 2; ++step) soft_state.send_pending(context);
  for (const NodeId target : {1, 2}) EXPECT_EQ(context.sent_messages[target], std::vector<Message>{HintList{{answer}}});
}

TEST(FilterSoftState, PassesTheTrackersActiveFlowsToAReturningFilterWhileTheyLast) {
  filter::TestFilter test;
  TestContext context;
  context.other_filters = 0b0110;
  context.other_trackers = 0b1000;
  FilterSoftState soft_state(test.state);
  const Message tracker_hints = HintList{{{make_key(1), HintKind::kActiveFlow}}};
  const Message filter_hints = HintList{{{make_key(2), HintKind::kActiveFlow}}};
  soft_state.handle_message(3, tracker_hints, context);
  soft_state.handle_message(2, filter_hints, context);
  for (const int expected_count : {1, 0}) {
    context.now += 9s;
    soft_state.send_pending(context);
    context.sent_messages.clear();
    soft_state.handle_message(1, RouteChange{}, context);
    EXPECT_EQ(std::ranges::count(context.sent_messages[1], tracker_hints), expected_count);
    EXPECT_EQ(std::ranges::count(context.sent_messages[1], filter_hints), 0);
  }
}

TEST(FilterSoftState, DatesAProbeReplyByItsTrackersClock) {
  filter::TestFilter test;
  TestContext context;
  context.rules = test.context.rules;
  FilterSoftState soft_state(test.state);
  const filter::QueryKey key{{filter::kServer, filter::kGamePort}};
  const uint32_t epoch = filter::ProbeToken::to_epoch(test.table.get_clock().tick);
  const Endpoint source =
      filter::ProbeToken::compute(test.state.query_cache.probe_key.get_keys().current, key, epoch, 0).get_source(true);
  const ProbeReply reply{{source.address, filter::kServer, source.port, filter::kGamePort}, {255, 255, 255, 255, 'I'}};
  soft_state.handle_message(3, SourceReportTime{Instant(7s)}, context);
  const Instant send_time = context.now + 3s;
  context.now += 1400ms;
  soft_state.handle_message(3, SourceReportTime{Instant(8s)}, context);
  context.now = send_time + 3s;
  soft_state.handle_message(3, SourceReportTime{Instant(10s)}, context);
  soft_state.handle_message(3, ProbeReplyList{{reply}}, context);
  const filter::ReplyCache::Slot* slot = test.state.query_cache.replies.find_slot(key);
  ASSERT_NE(slot, nullptr);
  EXPECT_EQ(slot->get_reply_time(), send_time);

  soft_state.handle_disconnection(3);
  context.now += 1s;
  soft_state.handle_message(3, SourceReportTime{Instant(1s)}, context);
  soft_state.handle_message(3, ProbeReplyList{{reply}}, context);
  EXPECT_EQ(slot->get_reply_time(), context.now) << "after a reboot of the tracker's host";

  context.now += 1s + 60ms;
  soft_state.handle_message(3, SourceReportTime{Instant(2s)}, context);
  soft_state.handle_message(3, ProbeReplyList{{reply}}, context);
  EXPECT_EQ(slot->get_reply_time(), context.now) << "after a drift of the clocks, which is no delay";

  // A known issue of the README: no message measures the drift between two floods.
  context.now += 1h + 300ms;
  soft_state.handle_message(3, SourceReportTime{Instant(1h + 2s)}, context);
  soft_state.handle_message(3, ProbeReplyList{{reply}}, context);
  const Duration reply_age = context.now - slot->get_reply_time();
  EXPECT_LE(reply_age, 360ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply_age, Duration{}), "reply_age");
}

/// Returns the soft state's timeout 2 s after a route change, beside a busy worker and `other_count` other filters.
Duration stream_for_two_seconds(FilterSoftState& soft_state, TestContext& context, size_t other_count) {
  context.other_filters = ((uint64_t{1} << other_count) - 1) << 1;
  context.has_busy_worker = true;
  soft_state.handle_message(1, RouteChange{.is_drain = true}, context);
  EXPECT_EQ(soft_state.send_pending(context), 1ms);
  EXPECT_TRUE(soft_state.is_streaming(context.now));
  context.now += 2s;
  return soft_state.send_pending(context);
}

TEST(FilterSoftState, SleepsUntilTheNextSendOfASparseHandover) {
  filter::TestFilter test;
  TestContext context;
  FilterSoftState soft_state(test.state);
  FilterSoftStateQueues& queues = soft_state.add_worker();
  EXPECT_EQ(stream_for_two_seconds(soft_state, context, 2), 8ms);
  EXPECT_FALSE(soft_state.is_streaming(context.now));  // So the channel wakes for each message.
  context.sent_messages.clear();
  const Hint flow{make_key(2), HintKind::kProvisionalFlow};
  queues.new_flows.push(flow);
  context.now += 3ms;
  EXPECT_EQ(soft_state.send_pending(context), 5ms);
  context.now += 5ms;
  EXPECT_EQ(soft_state.send_pending(context), 8ms);
  EXPECT_EQ(context.sent_messages[2], std::vector<Message>{HintList{{flow}}});

  // The channel then ignores arriving messages, so the handover's must be polled for.
  queues.new_flows.push({make_key(1), HintKind::kChallengeAnswer});
  EXPECT_EQ(soft_state.send_pending(context), 1ms);
  EXPECT_TRUE(soft_state.is_streaming(context.now));
}

TEST(FilterSoftState, KeepsPollingDuringAHandoverAmongManyFilters) {
  filter::TestFilter test;
  TestContext context;
  FilterSoftState soft_state(test.state);
  EXPECT_EQ(stream_for_two_seconds(soft_state, context, 15), 1ms);
  EXPECT_TRUE(soft_state.is_streaming(context.now));
}

TEST(FilterSoftState, ReturningFilterAwaitsOnlyTheNodesThatAVoterNames) {
  for (const bool is_ready : {true, false}) {
    SCOPED_TRACE(is_ready);
    filter::TestFilter test;
    TestContext context;
    context.other_filters = 0b00110;
    context.other_trackers = 0b11000;
    context.used_filters = 0b00011;
    context.usable_trackers = 0b01000;
    context.is_serving = true;
    context.is_ready_and_used = is_ready;
    FilterSoftState soft_state(test.state);
    soft_state.send_pending(context);
    for (const NodeId source : {1, 3}) {
      EXPECT_TRUE(soft_state.is_loading());
      const uint64_t request_id = std::get<RouteChange>(context.sent_messages[source].at(0)).request_id;
      soft_state.handle_message(source, RouteChangeReply{request_id}, context);
      soft_state.send_pending(context);
    }
    EXPECT_EQ(soft_state.is_loading(), !is_ready);
  }
}

TEST(FilterSoftState, AcceptsTheFirstFragmentHintsOfTheEarlierRelease) {
  filter::TestFilter test;
  FilterSoftState soft_state(test.state);
  const SessionKey key = filter::TestFilter::make_key(filter::make_udp(filter::kPlayer, 5000));
  soft_state.handle_message(1, HintList{{{key, HintKind::kFirstFragment}}}, {.now = test.context.now});
  EXPECT_EQ(test.get_reason(filter::make_udp(filter::kPlayer, 5000)), filter::Reason::kAdmitted);
}

}  // namespace
}  // namespace seawall::soft_state
