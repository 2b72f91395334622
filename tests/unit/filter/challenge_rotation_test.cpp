#include <gtest/gtest.h>

#include "filter/admission/challenge.h"
#include "packet/builder.h"
#include "packet/parser.h"

namespace seawall::filter {
namespace {

TEST(ChallengeRotationTest, AcceptsAnAnswerUntilItsKeyIsRetired) {
  constexpr Tick kTick{1000};
  RotatingKey key(SecretKey{1});
  const Challenger challenge(key);
  PacketSpec spec{Address::from_ipv4(1), Address::from_ipv4(2), kProtocolTcp, 40'000, 25'565, kTcpSyn};
  Packet packet{};
  const Bytes syn = build_datagram(spec);
  ASSERT_EQ(parse_datagram(syn, packet), ParseResult::kOk);
  Bytes reply(syn.size());
  challenge.write_challenge(packet, kTick, reply);

  spec.tcp_flags = kTcpRst;
  spec.tcp_sequence = load_big_endian_32(&reply[kIpv4HeaderSize + 8]);
  const Bytes answer = build_datagram(spec);
  ASSERT_EQ(parse_datagram(answer, packet), ParseResult::kOk);
  key.replace_keys({SecretKey{2}, SecretKey{1}});
  EXPECT_TRUE(challenge.verify_answer(packet, kTick));
  key.replace_keys({SecretKey{2}});
  EXPECT_FALSE(challenge.verify_answer(packet, kTick));
}

}  // namespace
}  // namespace seawall::filter
