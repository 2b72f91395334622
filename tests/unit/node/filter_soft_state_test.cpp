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

TEST(FilterSoftState, AcceptsTheFirstFragmentHintsOfTheEarlierRelease) {
  filter::TestFilter test;
  FilterSoftState soft_state(test.state);
  const SessionKey key = filter::TestFilter::make_key(filter::make_udp(filter::kPlayer, 5000));
  soft_state.handle_message(1, HintList{{{key, HintKind::kFirstFragment}}}, {.now = test.context.now});
  EXPECT_EQ(test.get_reason(filter::make_udp(filter::kPlayer, 5000)), filter::Reason::kAdmitted);
}

}  // namespace
}  // namespace seawall::soft_state
