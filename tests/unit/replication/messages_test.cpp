#include "replication/model/messages.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace seawall::replication {
namespace {

const Version kVersion{{1, 2, 3}, 4};
const Version kNextVersion{{1, 2, 3}, 5};

std::vector<Message> make_examples() {
  const Roster roster{{{0, NodeKind::kVoter, "tracker-1", "descriptor"}, {127, NodeKind::kFilter, "filter-1"}}};
  const Summary summary{.incarnation = 9, .applied = kVersion, .health = Health::kReady, .is_intact = true};
  return {
      Poll{summary, Instant(Duration(5)), {.progress = Tick{7}}, Subscription{8, kVersion}},
      Reply{.summary = summary, .site = {.usable_trackers = NodeSet().set(1).set(127)}},
      Batch{kVersion, kNextVersion, {kVersion, 6}, {record::Lost{3}, record::SetRoster{roster, 1}}, to_byte_view("x")},
      FenceAnswer{summary, kVersion, {to_byte_view("first"), to_byte_view("second")}, std::nullopt},
      SnapshotStart{.partition_count = 2, .state = make_initial_state(roster, Tick{10}, 100, 1)},
      Request{1, request::PushRules{{.version = 2}, 1}},
      Response{1, {RequestOutcome::kRefused, "reason"}},
  };
}

TEST(MessagesTest, DecodingRestoresTheMessage) {
  for (const Message& message : make_examples()) {
    const SharedBytes encoded = encode_message(message);
    EXPECT_EQ(*encode_message(decode_message(*encoded)), *encoded) << message.index();
  }
}

TEST(MessagesTest, EveryTruncationIsRefused) {
  for (const Message& message : make_examples()) {
    const SharedBytes encoded = encode_message(message);
    for (size_t size = 0; size < encoded->size(); ++size) {
      EXPECT_THROW(decode_message(ByteView(*encoded).first(size)), DecodeError) << message.index() << " " << size;
    }
  }
}

// Fields are encoded in declaration order, so any edit of a struct would break a rolling upgrade. The hash is that of
// the encoder of commit 6a3d1eb, without each message's version byte.
TEST(MessagesTest, FormatVersionTwoIsUnchanged) {
  Bytes all;
  for (const Message& message : make_examples()) {
    const SharedBytes encoded = downgrade_message(encode_message(message), 2);
    EXPECT_EQ(encoded->front(), 2);
    ByteWriter(all).write_raw(ByteView(*encoded).subspan(1));
  }
  EXPECT_EQ(XXH3_64bits(all.data(), all.size()), 12314054171205300090U);
}

// The hash is that of the encoder of commit f719d86, which has no base in a rule chunk or its request.
TEST(MessagesTest, FormatVersionThreeIsUnchanged) {
  std::vector<Message> messages = make_examples();
  messages.insert(messages.end(), {RuleChunkRequest{{.version = 2}, 3, 4}, RuleChunk{{.version = 2}, 3, "author"},
                                   ExtraSessionPart{}, RosterRequest{}, Submit{}, SubmitResult{}, Acknowledge{},
                                   Fence{}, PreVote{}, PreVoteAnswer{}, HandOver{}, SnapshotRequest{}, SnapshotPart{},
                                   Request{1, request::Drain{}}, Request{1, request::RemoveNode{}}});
  Bytes all;
  for (const Message& message : messages) {
    const SharedBytes encoded = downgrade_message(encode_message(message), 3);
    EXPECT_LE(encoded->front(), 3);
    ByteWriter(all).write_raw(ByteView(*encoded).subspan(1));
  }
  EXPECT_EQ(XXH3_64bits(all.data(), all.size()), 4311966275772760649U);
}

TEST(MessagesTest, VersionOneOfASharedKindIsRead) {
  const std::string encoded = absl::HexStringToBytes("0104010000000200000003000000000000000400000000000000");
  EXPECT_EQ(std::get<Acknowledge>(decode_message(to_byte_view(encoded))).applied, kVersion);
}

TEST(MessagesTest, AnotherFormatVersionIsNamed) {
  Bytes encoded = *encode_message(Acknowledge{kVersion});
  encoded[0] = 5;
  EXPECT_THAT([&] { decode_message(encoded); },
              testing::ThrowsMessage<DecodeError>(testing::HasSubstr("wire format version 5")));
}

TEST(MessagesTest, ImpossibleBatchesAreRefused) {
  EXPECT_THROW(decode_message(*encode_message(Batch{kVersion, kVersion})), DecodeError);
  EXPECT_THROW(decode_message(*encode_message(Batch{kVersion, kNextVersion, {}, {record::Lost{200}}})), DecodeError);
  EXPECT_THROW(decode_message(*encode_message(Batch{kVersion, kNextVersion, {}, {record::ActivateRules{}}})),
               DecodeError);
}

}  // namespace
}  // namespace seawall::replication
