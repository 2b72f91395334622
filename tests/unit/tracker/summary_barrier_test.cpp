#include "tracker/summary_barrier.h"

#include "tracker_fixture.h"

namespace seawall::tracker {
namespace {

using State = SummaryBarrier::State;

const Endpoint kFirstPeer{kServer, 1};
const Endpoint kSecondPeer{kServer, 2};

class SummaryBarrierTest : public testing::Test {
 protected:
  SummaryBarrierTest() { barrier.set_peers({kFirstPeer, kSecondPeer}); }

  std::vector<std::pair<BarrierMessage, Endpoint>> sent_messages;
  SummaryBarrier barrier{
      10, [this](BarrierMessage message, const Endpoint& peer) { sent_messages.emplace_back(message, peer); }};
  Instant now{100s};
};

TEST_F(SummaryBarrierTest, PassesOnceEveryPeerHasRepliedToTheCurrentRound) {
  barrier.start_round();
  barrier.send_requests(now);
  ASSERT_EQ(sent_messages.size(), 2);
  const uint64_t round_number = sent_messages[0].first.round_number;
  barrier.handle_message({round_number, true}, kFirstPeer);
  barrier.handle_message({round_number - 1, true}, kSecondPeer);
  EXPECT_EQ(barrier.get_state(), State::kWaiting);
  barrier.send_requests(now + SummaryBarrier::kRequestInterval);
  ASSERT_EQ(sent_messages.size(), 3);
  EXPECT_EQ(sent_messages[2].second, kSecondPeer);
  barrier.handle_message({round_number, true}, kSecondPeer);
  EXPECT_EQ(barrier.get_state(), State::kPassed);
}

TEST_F(SummaryBarrierTest, AsksAgainForTheCopiesThatAPeerStoleAfterItsReply) {
  barrier.set_peers({kFirstPeer, kSecondPeer}, /*has_work_stealing=*/true);
  barrier.start_round();
  for (const State expected_state : {State::kWaiting, State::kPassed}) {
    sent_messages.clear();
    barrier.send_requests(now);
    ASSERT_EQ(sent_messages.size(), 2);
    for (const auto& [request, peer] : sent_messages) {
      for (int copy = 0; copy < 2; ++copy) barrier.handle_message({request.round_number, true}, peer);
    }
    EXPECT_EQ(barrier.get_state(), expected_state);
  }
}

TEST_F(SummaryBarrierTest, FailsAfterOneSecondWithoutAReply) {
  barrier.start_round();
  for (const Instant end = now + 1s; now < end; now += 1ms) barrier.send_requests(now);
  EXPECT_EQ(barrier.get_state(), State::kWaiting);
  barrier.send_requests(now);
  EXPECT_EQ(barrier.get_state(), State::kFailed);
  EXPECT_EQ(sent_messages.size(), 2 * SummaryBarrier::kRequestCountMax);
}

TEST_F(SummaryBarrierTest, FailsIfAnAwaitedPeerLeaves) {
  barrier.start_round();
  barrier.set_peers({});
  EXPECT_EQ(barrier.get_state(), State::kFailed);
  barrier.start_round();
  EXPECT_EQ(barrier.get_state(), State::kPassed);
}

TEST_F(SummaryBarrierTest, RepliesOnceTheMirrorIsReadUpToTheFirstRequestOfTheRound) {
  barrier.handle_message({7, false}, kFirstPeer);
  barrier.send_replies(now);
  barrier.record_mirror_read(now);
  barrier.handle_message({7, false}, kFirstPeer);
  barrier.record_mirror_read(now + 20ms);
  barrier.send_replies(now - 1ms);
  EXPECT_TRUE(sent_messages.empty());
  barrier.send_replies(now);
  barrier.send_replies(now + 1s);
  ASSERT_EQ(sent_messages.size(), 1);
  EXPECT_EQ(sent_messages[0].first.round_number, 7);
  EXPECT_TRUE(sent_messages[0].first.is_reply);
}

}  // namespace
}  // namespace seawall::tracker
