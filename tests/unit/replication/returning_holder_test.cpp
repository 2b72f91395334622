#include <gtest/gtest.h>

#include "replication/model/messages.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

/// The other filter has only a partial copy of the holder's extra sessions.
TEST(ReturningHolder, HolderDoesNotWaitForCopiesOfItsOwnSessions) {
  constexpr NodeId kOtherFilter = 3;
  constexpr NodeId kHolder = 4;
  TestCluster cluster(3, 2);
  cluster.options.max_sessions = 10'000;
  cluster.options.extra_part_slot_count = 0;  // One partition per part.
  cluster.start_all();
  decltype(cluster.nodes) survivors;
  survivors.insert(cluster.nodes.extract((cluster.get_primary() + 1) % 3));
  survivors.insert(cluster.nodes.extract(kOtherFilter));
  cluster.run_for(400ms);
  ASSERT_EQ(cluster.insert_sessions(400, ProofLevel::kStrong), 400);

  TestNode& original = cluster.get_node(kHolder);
  const Bytes checkpoint = original.replica.take_checkpoint().value();
  Bytes entries;
  for (size_t index = 0; index < original.table.get_partition_count(); ++index)
    original.table.encode_partition(index, entries);
  const std::array image{copy_bytes(ByteView(checkpoint).subspan(2 * sizeof(uint64_t))),
                         encode_message(SnapshotPart{.entries = entries}),
                         encode_message(SnapshotEnd{{original.get_status().version, original.table.get_digest()}})};
  cluster.nodes = std::move(survivors);
  cluster.run_for(1s);
  TestNode& holder = cluster.start_node(kHolder);
  for (const SharedBytes& record : image) ASSERT_TRUE(holder.replica.restore_record(*record));

  cluster.link_delay = 10ms;  // Makes the transfer as long as that of a large table.
  const TestNode& filter = cluster.get_node(kOtherFilter);
  ASSERT_TRUE(cluster.run_until([&] { return !filter.lease.is_serving; }));
  ASSERT_TRUE(holder.lease.is_serving);
  holder.routing = kUnrouted;
  cluster.run_for(100ms);
  holder.routing = kRouted;
  const auto is_holder_serving = [&] { return holder.lease.is_serving; };
  EXPECT_TRUE(cluster.run_until(is_holder_serving, 250ms));
}

TEST(ReturningHolder, HolderWaitsForAPartialCopyOfTheSessionsOfAFailedHolder) {
  constexpr NodeId kCopyingFilter = 3;
  constexpr NodeId kHolder = 4;
  constexpr NodeId kFailingHolder = 5;
  constexpr uint32_t kExtraCount = 200;
  TestCluster cluster(3, 3);
  cluster.options.max_sessions = 10'000;
  cluster.options.extra_part_slot_count = 0;  // One partition per part.
  cluster.start_all();
  const auto make_key = [](NodeId origin, uint32_t index) {
    return SessionKey{Address::from_ipv4(index + 1), Address::from_ipv4(origin)};
  };
  for (const NodeId id : {kHolder, kFailingHolder}) {
    TestNode& filter = cluster.get_node(id);
    const SessionValue value{filter.get_status().tick + 5, ProofLevel::kStrong};
    for (uint32_t index = 0; index < kExtraCount; ++index) {
      filter.table.merge(std::array{SessionEntry{make_key(id, index), value}}, false);
    }
  }
  const auto count_failed_holder_sessions = [&](NodeId id) {
    size_t count = 0;
    for (uint32_t index = 0; index < kExtraCount; ++index) {
      count += cluster.get_node(id).table.find(make_key(kFailingHolder, index)) ? 1 : 0;
    }
    return count;
  };
  const auto has_diverged = [&](NodeId id) { return cluster.get_node(id).get_status().counters.divergences != 0; };
  ASSERT_TRUE(cluster.run_until([&] { return has_diverged(kHolder) && has_diverged(kFailingHolder); }));
  for (const NodeId voter : {0, 1}) cluster.kill_node(voter);
  cluster.cut_link(kHolder, kFailingHolder);
  for (const NodeId id : {kHolder, kFailingHolder}) cluster.cut_link(id, kCopyingFilter);
  cluster.run_for(4s);

  cluster.link_delay = 10ms;
  cluster.cut_links.clear();
  cluster.cut_link(kHolder, kFailingHolder);
  TestNode& holder = cluster.get_node(kHolder);
  holder.bulk_resume_time = cluster.now + 2s;  // It fetches nothing until it has lost its router.
  ASSERT_TRUE(cluster.run_until([&] { return count_failed_holder_sessions(kCopyingFilter) >= kExtraCount / 2; }));
  cluster.kill_node(kFailingHolder);
  holder.routing = kUnrouted;
  cluster.run_for(200ms);
  holder.routing = kRouted;
  const size_t copied_count = count_failed_holder_sessions(kCopyingFilter);
  ASSERT_LT(copied_count, kExtraCount);
  ASSERT_LT(count_failed_holder_sessions(kHolder), copied_count);
  ASSERT_TRUE(cluster.run_until([&] { return holder.lease.is_serving; }));
  EXPECT_EQ(count_failed_holder_sessions(kHolder), copied_count);
}

}  // namespace
}  // namespace seawall::replication
