#include "node/soft_state/filter_soft_state.h"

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
  for (int step = 0; step < 10; ++step, context.now += 1s) soft_state.send_pending(context);
  context.sent_messages.clear();
  const Hint answer{make_key(1), HintKind::kChallengeAnswer};
  queues.new_flows.push({make_key(2), HintKind::kProvisionalFlow});
  queues.new_flows.push(answer);
  for (int step = 0; step < 2; ++step) soft_state.send_pending(context);
  for (const NodeId target : {1, 2}) EXPECT_EQ(context.sent_messages[target], std::vector<Message>{HintList{{answer}}});
}

TEST(FilterSoftState, SendsFirstFragmentHintsWithoutARouteChange) {
  filter::TestFilter test;
  TestContext context;
  context.other_filters = 0b10;
  FilterSoftState soft_state(test.state);
  FilterSoftStateQueues& queues = soft_state.add_worker();
  for (int step = 0; step < 10; ++step, context.now += 1s) soft_state.send_pending(context);
  context.sent_messages.clear();
  const Hint hint{make_key(1), HintKind::kFirstFragment};
  queues.new_flows.push(hint);
  for (int step = 0; step < 2; ++step) soft_state.send_pending(context);
  ASSERT_EQ(context.sent_messages[1], std::vector<Message>{HintList{{hint}}});
  EXPECT_NO_THROW(soft_state.handle_message(1, context.sent_messages[1][0], context));
}

}  // namespace
}  // namespace seawall::soft_state
