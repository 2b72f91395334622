#include "tests/unit/soft_state/test_context.h"

namespace seawall::soft_state {
namespace {

TEST(SoftStateMessages, SurviveTheEncodingAndRefuseTruncation) {
  const SessionKey ipv6_key{parse_address("2001:db8::1"), parse_address("2001:db8::2"), 1, 2, Transport::kTcp};
  for (const Message& message : std::vector<Message>{
           HintList{{{make_key(1), HintKind::kActiveFlow}, {ipv6_key, HintKind::kProvisionalFlow, 7}}}, RouteChange{5},
           RouteChange{5, true}, RouteChangeReply{6},
           FragmentReport{{{{{ipv6_key.remote, ipv6_key.server, 7}, {8, 9, true}}, true}}},
           LimitUsageReport{{{{ipv6_key.server, 9}, LimitUnit::kBytes, 1234, 56}}},
           FlowUsageReport{7, {{1, 2, {3, 4, 5, 6}}}}, ReplacementQuery{2}, ReplacementOffer{},
           SourceReport{{{make_key(1), SourceEvent::kFlowClosed}, {ipv6_key, SourceEvent::kAtConnectionLimit}}},
           SourceReport{{{make_key(1), SourceEvent::kStatusRequest}}}, SourceReportTime{Instant(3s)},
           FragmentEcho{Instant(4s), Instant(5s)},
           BudgetRequest{Instant(1s), {{ipv6_key.server, 1, Transport::kTcp, 2, 3}}},
           BudgetGrant{Instant(2s), {{ipv6_key.server, 4, Transport::kUdp, 5, 6}}},
           ProbeReplyList{{{make_key(1), {1, 2, 3}, 4}}}}) {
    const Bytes encoded = encode_message(message);
    EXPECT_EQ(decode_message(encoded), message);
    EXPECT_THROW(decode_message(ByteView(encoded).first(encoded.size() - 1)), DecodeError);
  }
  EXPECT_THROW(decode_message({}), DecodeError);
  EXPECT_THROW(decode_message(Bytes{255}), DecodeError);
  const SessionKey mixed_key{parse_address("192.0.2.1"), ipv6_key.server};
  EXPECT_THROW(decode_message(encode_message(HintList{{{mixed_key}}})), DecodeError);
}

TEST(SoftStateMessages, HaveTheDocumentedLayout) {
  Bytes encoded{0, 0x92, 1, 0, 0, 10, 2, 0, 0x12, 0xc6, 0x50, 0xc3, 53, 0};
  EXPECT_EQ(encode_message(HintList{{{make_key(1, 2, 53), HintKind::kProvisionalFlow, 2}}}), encoded);
  encoded[1] = 0x84;
  EXPECT_EQ(decode_message(encoded), (Message{HintList{{{make_key(1, 2, 53), HintKind::kFirstFragment}}}}));
  encoded[1] = 0x85;
  EXPECT_THROW(decode_message(encoded), DecodeError) << "an unknown kind";
}

TEST(SoftStateMessages, OfRelease010StateNoUnit) {
  Bytes encoded{3};
  ByteWriter writer(encoded);
  const Address server = make_key(1).server;
  for (const uint64_t service_code : {uint64_t{9}, UINT64_MAX}) {
    writer.write(server);
    writer.write(service_code);
    writer.write(uint16_t{1234});
  }
  const LimitUsageReport expected{{{{server, 9}, LimitUnit::kUnstated, 1234},
                                   {{server, LimitKey::kFragmentsCode}, LimitUnit::kUnstatedFragments, 1234, 255}}};
  EXPECT_EQ(decode_message(encoded), Message{expected});
}

}  // namespace
}  // namespace seawall::soft_state
