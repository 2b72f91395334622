#include "tracker/summary_cipher.h"

#include "tracker_fixture.h"

namespace seawall::tracker {
namespace {

using enum SummaryCipher::OpenResult;

const Endpoint kReceiver{kServer, 9000};
const std::vector<FlowSummary> kSummaries{{.key = {kRemote, kServer, kRemotePort, kServerPort}, .payload_hash = 7}};
constexpr Tick kTick{1000};

class SummaryCipherTest : public testing::Test {
 protected:
  Bytes seal_summary(bool is_late = false, Tick tick = kTick) {
    outbox.size = encode_summary(kSummaries[0], outbox.buffer.data());
    const ByteView datagram = sender.seal_blocks(outbox.take_blocks(), outbox.destination, is_late, tick)[0];
    return {datagram.begin(), datagram.end()};
  }
  SummaryCipher::OpenResult open_datagram(ByteView datagram, Tick tick = kTick) {
    opened.clear();
    return receiver.open_datagram(datagram, tick, opened);
  }

  SummaryCipher sender{SecretKey{1}, {}};
  SummaryCipher receiver{SecretKey{1}, kReceiver};
  SummaryRouter::Outbox outbox{kReceiver, Bytes(kSummarySizeMax)};
  std::vector<FlowSummary> opened;
};

TEST_F(SummaryCipherTest, OpensOnlyUnalteredDatagramsOfItsOwnKey) {
  const Bytes sealed = seal_summary();
  EXPECT_NE(sealed, seal_summary());
  EXPECT_TRUE(std::ranges::search(sealed, std::span(outbox.buffer).first(8)).empty());

  EXPECT_EQ(SummaryCipher(SecretKey{2}, kReceiver).open_datagram(sealed, kTick, opened), kRejected);
  for (size_t index = 0; index < sealed.size(); ++index) {
    Bytes altered = sealed;
    altered[index] ^= 1U;
    EXPECT_EQ(open_datagram(altered), kRejected) << index;
    EXPECT_EQ(open_datagram(std::span(sealed).first(index)), kRejected) << index;
  }
  EXPECT_EQ(open_datagram(sealed), kTimely);
  EXPECT_EQ(opened, kSummaries);
  EXPECT_EQ(open_datagram(seal_summary(true)), kLate);
}

TEST_F(SummaryCipherTest, FollowsAKeyRotation) {
  RotatingKey key(SecretKey{1});
  receiver = SummaryCipher(key, kReceiver);
  key.replace_keys({SecretKey{2}, SecretKey{1}});
  EXPECT_EQ(open_datagram(seal_summary()), kTimely);
  key.replace_keys({SecretKey{2}});
  EXPECT_EQ(open_datagram(seal_summary()), kRejected);
  sender = SummaryCipher(key, {});
  key.replace_keys({SecretKey{3}});
  EXPECT_EQ(open_datagram(seal_summary()), kTimely);
}

TEST_F(SummaryCipherTest, OpensEachDatagramOnceInAnyOrderWithinTheWindow) {
  std::vector<Bytes> datagrams;
  while (datagrams.size() < 3 * ReplayGuard::kWindowSize) datagrams.push_back(seal_summary());
  for (size_t index = 0; index < datagrams.size(); ++index) {
    ASSERT_EQ(open_datagram(datagrams[index ^ (ReplayGuard::kWindowSize - 1)]), kTimely) << index;
  }
  for (const Bytes& datagram : datagrams) {
    ASSERT_EQ(open_datagram(datagram), kReplayed);
    ASSERT_TRUE(opened.empty());
  }
}

TEST_F(SummaryCipherTest, RefusesARecordedDatagramThatItHasNeverSeen) {
  EXPECT_EQ(open_datagram(seal_summary(), kTick + ReplayGuard::kTickDistanceMax + 1), kReplayed);
  EXPECT_EQ(open_datagram(seal_summary(), kTick - ReplayGuard::kTickDistanceMax - 1), kReplayed);
  EXPECT_EQ(open_datagram(seal_summary(), kTick + ReplayGuard::kTickDistanceMax), kLate);
  EXPECT_EQ(open_datagram(seal_summary(), kTick + 1), kTimely);
  EXPECT_EQ(open_datagram(seal_summary(), kTick - 1), kTimely);
  outbox.destination.port += 1;
  EXPECT_EQ(open_datagram(seal_summary()), kReplayed);
}

TEST_F(SummaryCipherTest, RejectsAnAuthenticDatagramWithoutATrailer) {
  const Bytes datagram = parse_payload(
      "0100000102030405060708090a0bada4d51e01e9c267af98d3b29330dcf2"
      "0806bd82fa4072f765b4f1d69a9969007fd8c63ef748ac5d8a68db6500");
  EXPECT_EQ(open_datagram(datagram), kRejected);
  EXPECT_TRUE(opened.empty());
}

TEST(ReplayGuard, ForgetsOnlyTheSendersWhoseDatagramsAreAllTooOld) {
  ReplayGuard guard;
  for (int32_t count = 0; count < 1000; ++count) {
    ASSERT_TRUE(guard.try_accept(count, 5, kTick + count, kTick + count));
    for (int32_t older = std::max(count - 50, 0); older <= count; ++older) {
      ASSERT_FALSE(guard.try_accept(older, 5, kTick + older, kTick + count));
    }
  }
  EXPECT_EQ(guard.get_sender_count(), ReplayGuard::kTickDistanceMax + 1);
}

TEST_F(SummaryCipherTest, RestartedReceiverRefusesWhatItsPredecessorMayHaveAccepted) {
  receiver.set_start_tick(kTick + 12);
  EXPECT_EQ(open_datagram(seal_summary(), kTick + 12), kReplayed);
  EXPECT_EQ(open_datagram(seal_summary(false, kTick + 11), kTick + 12), kTimely);
  EXPECT_EQ(open_datagram(seal_summary(false, kTick + 12), kTick + 15), kReplayed);
  EXPECT_EQ(open_datagram(seal_summary(false, kTick + 13), kTick + 20), kLate);
}

}  // namespace
}  // namespace seawall::tracker
