#include "node/soft_state/tracker_soft_state.h"

#include "rules/formats/parser.h"
#include "tests/unit/soft_state/test_context.h"

namespace seawall::soft_state {
namespace {

TEST(TrackerSoftState, SendsAllActiveFlowsAgainOnceAFailedConnectionHolds) {
  const rules::RuleSet rule_set(
      rules::parse_rules("version = 1\nprotected = [{ prefix = '198.18.0.0/16', services = 'udp/*' }]", "test.toml"));
  TestContext context;
  context.rules = &rule_set;
  context.other_filters = 0b110;
  const SessionTable table({.max_sessions = 1000});
  TrackerSoftState soft_state(0, table);
  soft_state.add_worker().active_flows.push({make_key(1), 20});
  const auto count_hint_lists = [&](NodeId filter) {
    return std::ranges::count(context.sent_messages[filter], Message{HintList{{{make_key(1), HintKind::kActiveFlow}}}});
  };
  for (const bool is_partitioned : {true, false}) {
    for (int step = 0; step < 10; ++step, context.now += 150ms) {
      soft_state.send_pending(context);
      if (is_partitioned) soft_state.handle_disconnection(1);
    }
    EXPECT_EQ(count_hint_lists(1), is_partitioned ? 1 : 2);
    EXPECT_EQ(count_hint_lists(2), 1);
  }
}

TEST(TrackerSoftState, ProbesTheLinksAndResendsAnExpectedReplyForOneSecond) {
  TestContext context;
  context.other_filters = 0b110;
  const SessionTable table({.max_sessions = 1000});
  TrackerSoftState tracker(0, table);
  const Hint hint{make_key(1), HintKind::kExpectedReply};
  const Message hint_list = HintList{{hint}};
  const Message probe = HintList{};
  tracker.add_worker().expected_replies.push(hint);
  tracker.send_pending(context);
  for (const Duration delay : {900ms, 200ms}) {
    context.now += delay;
    tracker.handle_disconnection(2);
    tracker.send_pending(context);
  }
  EXPECT_EQ(context.sent_messages[1], (std::vector{hint_list, probe}));
  EXPECT_EQ(context.sent_messages[2], (std::vector{hint_list, hint_list, probe}));
}

}  // namespace
}  // namespace seawall::soft_state
