#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "replication/model/messages.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

/// A known issue of the README. The other filter has only a partial copy of the holder's extra sessions.
TEST(ReturningHolder, HolderDoesNotWaitForCopiesOfItsOwnSessions) {
  constexpr NodeId kOtherFilter = 3;
  constexpr NodeId kHolder = 4;
  TestCluster cluster(3, 2);
  cluster.options.max_sessions = 10'000;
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
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster.run_until(is_holder_serving, 250ms)), "is_holder_serving");
  EXPECT_TRUE(cluster.run_until(is_holder_serving));
}

}  // namespace
}  // namespace seawall::replication
