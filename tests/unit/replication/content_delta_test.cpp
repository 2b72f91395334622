#include "replication/rules/content_delta.h"

#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

Bytes draw_bytes(size_t size, std::mt19937_64& random) {
  Bytes bytes(size);
  // Mostly a repeated pattern, like servers that have the same rules.
  for (size_t index = 0; index < size; ++index) bytes[index] = index % 100 < 4 ? random() : index % 100;
  return bytes;
}

void replace_part(Bytes& bytes, size_t size_max, std::mt19937_64& random) {
  const auto first = bytes.begin() + static_cast<ptrdiff_t>(random() % (bytes.size() + 1));
  const auto last = first + std::min<ptrdiff_t>(static_cast<ptrdiff_t>(random() % size_max), bytes.end() - first);
  const Bytes inserted = draw_bytes(random() % size_max, random);
  bytes.insert(bytes.erase(first, last), inserted.begin(), inserted.end());
}

TEST(ContentDelta, RestoresTheTargetAndGrowsOnlyWithTheChanges) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): runs must repeat
  for (int round = 0; round < 300; ++round) {
    const Bytes base = draw_bytes(round < 100 ? round * 7 : 200'000, random);
    Bytes target = base;
    const size_t change_count = random() % 10;
    const size_t size_max = round % 2 == 0 ? 50 : 5000;
    for (size_t count = 0; count < change_count; ++count) replace_part(target, size_max, random);
    const Bytes delta = compute_delta(base, target, SIZE_MAX).value();
    ASSERT_EQ(apply_delta(base, delta, target.size()), target);
    EXPECT_LT(delta.size(), (change_count + 1) * (600 + 2 * size_max)) << round;
    EXPECT_TRUE(delta.empty() || !compute_delta(base, target, delta.size() - 1));
  }
}

TEST(ContentDelta, ADamagedOneStaysWithinItsBounds) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): runs must repeat
  const Bytes base = draw_bytes(5000, random);
  Bytes target = base;
  replace_part(target, 20, random);
  const Bytes delta = compute_delta(base, target, SIZE_MAX).value();
  size_t refusal_count = 0;
  for (size_t index = 0; index < delta.size(); ++index) {
    Bytes damaged = delta;
    damaged[index] ^= 0xff;
    try {
      EXPECT_EQ(apply_delta(base, damaged, target.size()).size(), target.size());
    } catch (const DecodeError&) {
      ++refusal_count;
    }
    EXPECT_THROW(apply_delta(base, ByteView(delta).first(index), target.size()), DecodeError);
  }
  EXPECT_GE(refusal_count, 2 * sizeof(uint64_t));
}

/// Returns how long the push of `content` takes to become active on every node.
Duration time_push(TestCluster& cluster, uint64_t version, const Bytes& content) {
  const Instant start_time = cluster.now;
  const RequestResult result = cluster.run_request(3, [&](Replica& replica, RequestId request, Instant now) {
    replica.push_rules(request, {version, {}, "", 0, std::make_shared<const Bytes>(content)}, now);
  });
  EXPECT_EQ(result.outcome, RequestOutcome::kSucceeded);
  for (const auto& [id, node] : cluster.nodes) EXPECT_EQ(*node->running_rules.content, content);
  return cluster.now - start_time;
}

TEST(ContentDelta, ShortensATransferUnlessANodeHasWireVersion2) {
  TestCluster cluster(3, 2);
  cluster.options.chunk_bytes = 1024;
  cluster.link_delay = 2ms;
  cluster.start_all();
  Bytes content = draw_bytes(1'000'000, cluster.random);
  const Duration whole_time = time_push(cluster, 2, content);
  replace_part(content, 100, cluster.random);
  EXPECT_LT(time_push(cluster, 3, content), whole_time / 4);
  cluster.get_node(4).has_wire_version_2 = true;
  replace_part(content, 100, cluster.random);
  EXPECT_GT(time_push(cluster, 4, content), whole_time / 4);
}

}  // namespace
}  // namespace seawall::replication
