// A node that returns with an old table, in a cluster whose table is full.

#include <gtest/gtest.h>

#include "replication/model/messages.h"
#include "session/entry_codec.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr uint32_t kCapacity = 10'000;
constexpr NodeId kFilter = 3;
constexpr NodeId kOtherFilter = 4;

SessionKey make_key(uint32_t remote) { return {Address::from_ipv4(remote), Address::from_ipv4(0)}; }

/// Returns an image with what a warm start has: the last version alone.
std::vector<SharedBytes> make_image_without_log(TestNode& node) {
  const Bytes checkpoint = node.replica.take_checkpoint().value();
  Bytes entries;
  for (size_t index = 0; index < node.table.get_partition_count(); ++index) node.table.encode_partition(index, entries);
  return {copy_bytes(ByteView(checkpoint).subspan(2 * sizeof(uint64_t))),
          encode_message(SnapshotPart{.entries = entries}),
          encode_message(SnapshotEnd{{node.get_status().version, node.table.get_digest()}})};
}

class ReloadTest : public testing::Test {
 protected:
  /// By default, a part of the extra sessions has one partition, so that their transfer is as long as a large one.
  explicit ReloadTest(size_t filter_count = 2, size_t extra_part_slot_count = 0) : cluster(3, filter_count) {
    cluster.options.extra_part_slot_count = extra_part_slot_count;
    cluster.options.max_sessions = kCapacity;
    cluster.options.ring_bytes_max = 16384;
    cluster.options.chunk_bytes = 8192;
    cluster.start_all();
    fill_table();
  }

  uint64_t count_sessions() { return cluster.get_node(kOtherFilter).table.get_counts().total; }
  size_t count_forwarded(NodeId id, uint32_t first_remote, uint32_t count) {
    size_t forwarded_count = 0;
    for (uint32_t index = 0; index < count; ++index) {
      forwarded_count += cluster.get_node(id).table.find(make_key(first_remote + index)) ? 1 : 0;
    }
    return forwarded_count;
  }
  void fill_table() {
    for (uint32_t step = 0; step < kCapacity / 400; ++step) cluster.insert_sessions(400, ProofLevel::kStrong);
    EXPECT_EQ(count_sessions(), kCapacity);
  }
  /// Waits until only the first `active_count` sessions are left, which keep sending through kOtherFilter.
  void expire_sessions(uint32_t active_count = 0) {
    std::vector<SessionKey> keys(active_count);
    for (uint32_t index = 0; index < active_count; ++index) keys[index] = make_key(index + 1);
    std::vector<SessionHit> hits(active_count);
    for (int second = 0; second < 60 && count_sessions() != active_count; ++second) {
      cluster.get_node(kOtherFilter).table.observe(keys, {}, hits);
      cluster.run_for(1s);
    }
    ASSERT_EQ(count_sessions(), active_count);
  }
  TestNode& start_from_image(NodeId id, const std::vector<SharedBytes>& image) {
    TestNode& node = cluster.start_node(id);
    for (const SharedBytes& record : image) EXPECT_TRUE(node.replica.restore_record(*record));
    return node;
  }
  /// Leaves one tracker and half of the filters, from kOtherFilter on. Restores kFilter with sessions that they lack.
  TestNode& start_holder_of_extra_sessions(size_t session_count = 400) {
    expire_sessions();
    decltype(cluster.nodes) survivors;
    survivors.insert(cluster.nodes.extract((cluster.get_primary() + 1) % 3));
    const size_t filter_count = cluster.options.roster.get_nodes(NodeKind::kFilter).count();
    for (size_t index = 0; index < filter_count / 2; ++index)
      survivors.insert(cluster.nodes.extract(static_cast<NodeId>(kOtherFilter + index)));
    cluster.run_for(400ms);
    EXPECT_EQ(cluster.insert_sessions(session_count / 2, ProofLevel::kStrong), session_count / 2);
    if (session_count != 0) earlier_image = make_image_without_log(cluster.get_node(kFilter));
    EXPECT_EQ(cluster.insert_sessions(session_count / 2, ProofLevel::kStrong), session_count / 2);
    const std::vector<SharedBytes> image = make_image_without_log(cluster.get_node(kFilter));
    cluster.nodes = std::move(survivors);
    cluster.run_for(1s);
    return start_from_image(kFilter, image);
  }
  void wait_for_all_ready() {
    ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
    cluster.run_for(1s);
  }
  void change_primary() {
    const NodeId primary = cluster.get_primary();
    auto paused = cluster.nodes.extract(primary);
    cluster.run_for(250ms);
    cluster.nodes.insert(std::move(paused));
    ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
    ASSERT_NE(cluster.get_primary(), primary);
  }

  TestCluster cluster;
  std::vector<SharedBytes> earlier_image;  ///< With half of the holder's extra sessions.
};

TEST_F(ReloadTest, RunningFilterForwardsItsActiveSessionsThroughoutATurnover) {
  constexpr uint32_t kActiveCount = 1000;
  auto paused = cluster.nodes.extract(kFilter);
  expire_sessions(kActiveCount);
  fill_table();
  cluster.nodes.insert(std::move(paused));
  ASSERT_TRUE(cluster.run_until([&] {
    EXPECT_EQ(count_forwarded(kFilter, 1, kActiveCount), kActiveCount);
    return cluster.are_all_ready();
  }));
  EXPECT_EQ(cluster.get_node(kFilter).get_status().counters.snapshots_started, 2) << "at its start and now";
  EXPECT_EQ(count_forwarded(kFilter, 1, kCapacity), kActiveCount);
  EXPECT_EQ(cluster.get_node(kFilter).table.get_counts().total, kCapacity);
}

TEST_F(ReloadTest, VoterStartsFromAnImageOfBeforeATurnover) {
  cluster.run_for(2s);
  const std::vector<SharedBytes> image = cluster.get_node(2).get_image();
  cluster.kill_node(2);
  expire_sessions();
  fill_table();
  const TestNode& voter = start_from_image(2, image);
  ASSERT_EQ(count_forwarded(2, 1, kCapacity), kCapacity);
  wait_for_all_ready();
  EXPECT_EQ(count_forwarded(2, 1, kCapacity), 0);
  EXPECT_EQ(voter.table.get_counts().total, kCapacity);
}

TEST_F(ReloadTest, FilterThatMissedEveryRememberedViewRevivesNothing) {
  auto paused = cluster.nodes.extract(kFilter);
  for (size_t index = 0; index <= ViewChain::kLinkCountMax; ++index) change_primary();
  expire_sessions();
  cluster.nodes.insert(std::move(paused));
  wait_for_all_ready();
  EXPECT_EQ(count_sessions(), 0);
  EXPECT_EQ(count_forwarded(kFilter, 1, kCapacity), 0);
  EXPECT_EQ(cluster.get_node(kFilter).get_status().counters.divergences, 0);
}

TEST_F(ReloadTest, DivergedFilterResubmitsOnlyTheExpiredSessionThatHadAPacket) {
  TestNode& filter = cluster.get_node(kFilter);
  const SessionEntry extra{make_key(999'999), {filter.get_status().tick + 5, ProofLevel::kStrong}};
  filter.table.merge({&extra, 1}, false);
  ASSERT_TRUE(cluster.run_until([&] { return filter.get_status().counters.divergences == 1; }));
  auto paused = cluster.nodes.extract(kFilter);
  expire_sessions();
  cluster.nodes.insert(std::move(paused));
  SessionHit hit;
  filter.table.observe(std::array{make_key(1)}, {.mark_all = true, .second = to_hit_second(cluster.now)}, {&hit, 1});
  EXPECT_TRUE(hit);
  wait_for_all_ready();
  EXPECT_EQ(count_sessions(), 1);
  EXPECT_EQ(count_forwarded(kOtherFilter, 1, 1), 1);
}

TEST_F(ReloadTest, HitFromBeforeALongPauseRevivesNothing) {
  cluster.run_for(6s);
  SessionTable& table = cluster.get_node(kFilter).table;
  SessionHit hit;
  table.observe(std::array{make_key(1)}, {}, {&hit, 1});
  ASSERT_TRUE(table.find(make_key(1)).value_or(StoredSession{}).is_dirty);
  auto paused = cluster.nodes.extract(kFilter);
  expire_sessions();
  cluster.nodes.insert(std::move(paused));
  wait_for_all_ready();
  EXPECT_EQ(count_sessions(), 0);
  EXPECT_EQ(count_forwarded(kFilter, 1, 1), 0);
}

TEST_F(ReloadTest, SubmissionThatWaitedInAStalledConnectionRevivesNothing) {
  const NodeId primary = cluster.get_primary();
  const auto backup = static_cast<NodeId>((primary + 1) % 3);
  const auto paused = cluster.nodes.extract(backup);
  expire_sessions();
  Bytes entries;
  encode_entries(std::array{SessionEntry{make_key(1), {.proof = ProofLevel::kStrong}}}, entries);
  for (const SubmitKind kind : {SubmitKind::kRefresh, SubmitKind::kConfirmed}) {
    cluster.get_node(primary).replica.on_message(backup, Channel::kLive, *encode_message(Submit{1, kind, entries}),
                                                 cluster.now);
    cluster.run_for(100ms);
    EXPECT_EQ(count_sessions(), 0);
  }
}

TEST_F(ReloadTest, StalledSubmissionOfALoadingNodeRevivesNothing) {
  TestNode& primary = cluster.get_node(cluster.get_primary());
  const auto backup = static_cast<NodeId>((cluster.get_primary() + 1) % 3);
  cluster.kill_node(backup);
  expire_sessions();
  Bytes entries;
  encode_entries(std::array{SessionEntry{make_key(1), {.proof = ProofLevel::kStrong}}}, entries);
  const Poll poll{.summary = {.incarnation = 1, .wire_version = kWireFormatVersion}};
  for (const SharedBytes& message :
       {encode_message(poll), encode_message(Submit{1, SubmitKind::kConfirmed, entries})}) {
    primary.replica.on_message(backup, Channel::kLive, *message, cluster.now);
  }
  cluster.run_for(100ms);
  EXPECT_EQ(count_sessions(), 0);
}

TEST_F(ReloadTest, LoadingVoterThatAnswersPollsEstablishesSessions) {
  expire_sessions(1);
  cluster.kill_node(0);
  cluster.run_for(4s);
  for (const auto& [id, node] : cluster.nodes) node->bulk_resume_time = cluster.now + 1min;
  cluster.start_node(0);
  cluster.run_for(300ms);
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  EXPECT_EQ(count_forwarded(0, 1, 1), 0);
}

TEST_F(ReloadTest, LoadingVoterWithALongRoundTripEstablishesSessions) {
  expire_sessions(1);
  cluster.kill_node(0);
  cluster.run_for(4s);
  for (const auto& [id, node] : cluster.nodes) node->bulk_resume_time = cluster.now + 1min;
  cluster.start_node(0).send_delay = 200ms;
  cluster.run_for(1s);
  cluster.insert_sessions(1, ProofLevel::kStrong);
  EXPECT_TRUE(cluster.run_until([this] { return count_forwarded(kOtherFilter, kCapacity + 1, 1) == 1; }));
  EXPECT_EQ(count_forwarded(0, 1, 1), 0);
}

TEST_F(ReloadTest, UncommittedInsertOfAnOldPrimaryExpiresDuringItsAbsence) {
  expire_sessions(1);
  const NodeId primary = cluster.get_primary();
  auto other_nodes = std::exchange(cluster.nodes, decltype(cluster.nodes)());
  cluster.nodes.insert(other_nodes.extract(primary));
  ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 0);
  std::swap(cluster.nodes, other_nodes);
  expire_sessions();
  cluster.run_for(15s);
  cluster.nodes.merge(other_nodes);
  SessionHit hit;
  cluster.get_node(primary).table.observe(std::array{make_key(1)},
                                          {.mark_all = true, .second = to_hit_second(cluster.now)}, {&hit, 1});
  wait_for_all_ready();
  EXPECT_EQ(count_forwarded(kOtherFilter, kCapacity + 1, 1), 0);
}

TEST_F(ReloadTest, RestoredFilterThatIsAheadOfTheLastTrackerServesAllItsSessions) {
  expire_sessions();
  const NodeId primary = cluster.get_primary();
  decltype(cluster.nodes) survivors;
  survivors.insert(cluster.nodes.extract((primary + 1) % 3));
  survivors.insert(cluster.nodes.extract(kOtherFilter));
  cluster.run_for(400ms);
  ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  const std::vector<SharedBytes> image = make_image_without_log(cluster.get_node(kFilter));
  cluster.nodes = std::move(survivors);
  cluster.run_for(1s);
  const TestNode& filter = start_from_image(kFilter, image);
  ASSERT_GT(filter.get_status().version, cluster.get_node(kOtherFilter).get_status().version);
  EXPECT_TRUE(cluster.run_until([&] { return filter.get_status().health == Health::kDegraded; }));
  EXPECT_EQ(count_forwarded(kFilter, kCapacity + 1, 1), 1);

  cluster.run_for(2s);
  EXPECT_EQ(count_forwarded(kOtherFilter, kCapacity + 1, 1), 1);
  EXPECT_EQ(count_forwarded(kOtherFilter, 1, kCapacity), 0);

  // The copy reaches a filter that starts cold, and the log once the voters have returned.
  cluster.start_node(kFilter);
  EXPECT_TRUE(cluster.run_until([&] { return count_forwarded(kFilter, kCapacity + 1, 1) == 1; }));
  cluster.start_node(primary);
  cluster.start_node((primary + 2) % 3);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
  EXPECT_EQ(count_sessions(), 1);
}

TEST_F(ReloadTest, ColdFilterFetchesExtraSessionsBeforeItServes) {
  const TestNode& holder = start_holder_of_extra_sessions();
  ASSERT_TRUE(cluster.run_until([&] { return holder.get_status().health == Health::kDegraded; }));

  cluster.link_delay = 20ms;
  const TestNode& filter = cluster.start_node(kOtherFilter);
  ASSERT_TRUE(cluster.run_until([&] { return filter.get_status().health == Health::kDegraded; }));
  EXPECT_EQ(count_forwarded(kOtherFilter, kCapacity + 1, 400), 400);
  EXPECT_FALSE(cluster.run_until([&] { return !holder.lease.is_serving || !filter.lease.is_serving; }, 2s));
}

TEST_F(ReloadTest, FilterInUseFetchesExtraSessionsOrWithdrawsWithin250Milliseconds) {
  const TestNode& holder = start_holder_of_extra_sessions();
  cluster.link_delay = 10ms;  // Makes the transfer as long as that of a large table.
  ASSERT_TRUE(cluster.run_until([&] { return holder.get_status().health == Health::kDegraded; }));
  const auto has_stopped_dropping = [&] {
    return !cluster.get_node(kOtherFilter).lease.is_serving || count_forwarded(kOtherFilter, kCapacity + 1, 400) == 400;
  };
  EXPECT_TRUE(cluster.run_until(has_stopped_dropping, 250ms));
}

TEST_F(ReloadTest, FilterWithItsOwnExtraSessionsFetchesOthersOrWithdrawsWithin250Milliseconds) {
  cluster.options.stored_rules = cluster.get_node(kFilter).running_rules;
  const TestNode& holder = start_holder_of_extra_sessions();
  const TestNode& filter = start_from_image(kOtherFilter, earlier_image);
  cluster.cut_link(kFilter, kOtherFilter);
  ASSERT_TRUE(cluster.run_until([&] { return holder.lease.is_serving && filter.lease.is_serving; }));
  cluster.link_delay = 10ms;
  cluster.cut_links.clear();
  const auto has_stopped_dropping = [&] {
    return !filter.lease.is_serving || count_forwarded(kOtherFilter, kCapacity + 1, 400) == 400;
  };
  EXPECT_TRUE(cluster.run_until(has_stopped_dropping, 250ms));
  EXPECT_FALSE(cluster.run_until([&] { return !holder.lease.is_serving || !has_stopped_dropping(); }));
  EXPECT_TRUE(filter.lease.is_serving);
}

class DefaultPartSizeTest : public ReloadTest {
 protected:
  DefaultPartSizeTest() : ReloadTest(2, ReplicaOptions{}.extra_part_slot_count) {}
};

TEST_F(DefaultPartSizeTest, ExtraSessionsOfSeveralPartsAllArrive) {
  constexpr uint32_t kExtraCount = 2000;
  start_holder_of_extra_sessions(kExtraCount);
  EXPECT_TRUE(
      cluster.run_until([&] { return count_forwarded(kOtherFilter, kCapacity + 1, kExtraCount) == kExtraCount; }));
}

/// Each filter has a session that the other lacks, so neither can replace the other.
TEST_F(DefaultPartSizeTest, DivergedFiltersExchangeExtraSessionsWithin250Milliseconds) {
  constexpr uint32_t kFirstRemote = 900'000;
  constexpr uint32_t kExtraCount = 50;
  expire_sessions();
  for (const NodeId id : {kFilter, kOtherFilter}) {
    TestNode& filter = cluster.get_node(id);
    for (uint32_t index = 0; index < kExtraCount; ++index) {
      const SessionEntry extra{make_key(kFirstRemote + (id - kFilter) * kExtraCount + index),
                               {filter.get_status().tick + 5, ProofLevel::kStrong}};
      filter.table.merge({&extra, 1}, false);
    }
  }
  const auto has_diverged = [&](NodeId id) { return cluster.get_node(id).get_status().counters.divergences != 0; };
  ASSERT_TRUE(cluster.run_until([&] { return has_diverged(kFilter) && has_diverged(kOtherFilter); }));
  for (const NodeId voter : {0, 1}) cluster.kill_node(voter);
  cluster.cut_link(kFilter, kOtherFilter);
  cluster.run_for(4s);
  ASSERT_TRUE(cluster.get_node(kFilter).lease.is_serving && cluster.get_node(kOtherFilter).lease.is_serving);
  cluster.link_delay = 10ms;
  cluster.cut_links.clear();
  const auto has_all_sessions = [&] {
    EXPECT_TRUE(cluster.get_node(kFilter).lease.is_serving && cluster.get_node(kOtherFilter).lease.is_serving);
    return count_forwarded(kFilter, kFirstRemote, 2 * kExtraCount) == size_t{2} * kExtraCount;
  };
  EXPECT_TRUE(cluster.run_until(has_all_sessions, 250ms));
}

TEST_F(ReloadTest, FiltersThatRestoredTheSameVersionStayInUse) {
  cluster.options.stored_rules = cluster.get_node(kFilter).running_rules;
  start_holder_of_extra_sessions();
  const TestNode& first = start_from_image(kFilter, earlier_image);
  const TestNode& second = start_from_image(kOtherFilter, earlier_image);
  cluster.cut_link(kFilter, kOtherFilter);
  ASSERT_TRUE(cluster.run_until([&] { return first.lease.is_serving && second.lease.is_serving; }));
  cluster.link_delay = 10ms;
  cluster.cut_links.clear();
  EXPECT_FALSE(cluster.run_until([&] { return !first.lease.is_serving || !second.lease.is_serving; }));
}

TEST_F(ReloadTest, FilterStaysInUseBesideAReloadedOneWithoutExtraSessions) {
  const TestNode& reloaded = start_holder_of_extra_sessions(0);
  cluster.link_delay = 10ms;
  EXPECT_FALSE(cluster.run_until([&] { return !cluster.get_node(kOtherFilter).lease.is_serving; }));
  EXPECT_TRUE(reloaded.lease.is_serving);
}

TEST_F(ReloadTest, FilterReturnsWhenTheHolderOfExtraSessionsDies) {
  start_holder_of_extra_sessions();
  cluster.link_delay = 10ms;
  const TestNode& filter = cluster.get_node(kOtherFilter);
  ASSERT_TRUE(cluster.run_until([&] { return !filter.lease.is_serving; }));
  cluster.kill_node(kFilter);
  EXPECT_TRUE(cluster.run_until([&] { return filter.lease.is_serving; }, 120ms));
}

/// With the default BFD timers, a router withdraws a silent filter after 60 ms.
TEST_F(ReloadTest, FilterReturnsBeforeTheRouterWithdrawsAPausedHolder) {
  start_holder_of_extra_sessions();
  cluster.link_delay = 10ms;
  const TestNode& filter = cluster.get_node(kOtherFilter);
  ASSERT_TRUE(cluster.run_until([&] { return !filter.lease.is_serving; }));
  const auto paused = cluster.nodes.extract(kFilter);
  const auto has_returned = [&] { return filter.lease.is_serving; };
  EXPECT_TRUE(cluster.run_until(has_returned, 60ms));
  EXPECT_FALSE(cluster.run_until([&] { return !has_returned(); }, 1s));
}

TEST_F(ReloadTest, FilterWithdrawsAgainOnlyIfTheResumedHolderKeptItsRouter) {
  TestNode& holder = start_holder_of_extra_sessions();
  cluster.link_delay = 10ms;
  const TestNode& filter = cluster.get_node(kOtherFilter);
  const auto has_withdrawn = [&] { return !filter.lease.is_serving; };
  ASSERT_TRUE(cluster.run_until(has_withdrawn));
  for (const bool has_router : {true, false}) {
    auto paused = cluster.nodes.extract(kFilter);
    cluster.run_for(55ms);
    cluster.nodes.insert(std::move(paused));
    ASSERT_FALSE(has_withdrawn());
    cluster.run_for(5ms);
    holder.routing = has_router ? kRouted : kUnrouted;
    EXPECT_EQ(cluster.run_until(has_withdrawn, 200ms), has_router);
  }
}

TEST_F(ReloadTest, FilterStaysOutDuringAPauseThatSlowBfdTimersTolerate) {
  start_holder_of_extra_sessions().routing.detection_time = 900ms;
  cluster.link_delay = 5ms;
  const TestNode& filter = cluster.get_node(kOtherFilter);
  ASSERT_TRUE(cluster.run_until([&] { return !filter.lease.is_serving; }));
  const auto paused = cluster.nodes.extract(kFilter);
  EXPECT_FALSE(cluster.run_until([&] { return filter.lease.is_serving; }, 60ms));
}

TEST_F(ReloadTest, FilterReturnsBeforeAnInterruptedHolderWithdraws) {
  const TestNode& holder = start_holder_of_extra_sessions();
  cluster.link_delay = 10ms;
  const TestNode& filter = cluster.get_node(kOtherFilter);
  ASSERT_TRUE(cluster.run_until([&] { return !filter.lease.is_serving; }));
  const RequestId request = cluster.start_request(kFilter, &Replica::announce_shutdown);
  EXPECT_TRUE(cluster.run_until([&] { return filter.lease.is_serving; }, 20ms));
  EXPECT_FALSE(cluster.run_until([&] { return cluster.results.contains(request); }, 100ms));
  cluster.wait_for_result(request);
  EXPECT_TRUE(holder.lease.is_serving);
  cluster.run_request(kFilter, &Replica::start_shutdown);
  EXPECT_FALSE(holder.lease.is_serving);
  EXPECT_FALSE(cluster.run_until([&] { return !filter.lease.is_serving; }, 1s));
}

TEST_F(ReloadTest, FilterConfirmsTheImageOfAVoterWithoutAPrimary) {
  const NodeId primary = cluster.get_primary();
  ASSERT_TRUE(cluster.run_until([&] {
    return cluster.get_node(primary).get_status().version == cluster.get_node(kFilter).get_status().version;
  }));
  const std::vector<SharedBytes> image = cluster.get_node(primary).get_image();
  for (const NodeId id : {0, 1, 2}) cluster.kill_node(id);
  cluster.run_for(1s);
  const TestNode& voter = start_from_image(primary, image);
  EXPECT_TRUE(cluster.run_until([&] { return voter.get_status().health == Health::kDegraded; }));
}

TEST_F(ReloadTest, ResubmissionsOfTwoNodesDoNotOverfillTheTable) {
  for (const NodeId id : {kFilter, kOtherFilter}) {
    for (uint32_t index = 0; index < kCapacity * 2 / 5; ++index) {
      cluster.get_node(id).table.mark_dirty({make_key(id * 1'000'000 + index), {.proof = ProofLevel::kStrong}});
    }
  }
  cluster.run_for(2s);
  EXPECT_TRUE(cluster.are_all_ready());
  EXPECT_GE(count_sessions(), kCapacity * 7 / 5);
  EXPECT_LE(count_sessions(), kCapacity * 3 / 2);
  EXPECT_EQ(count_forwarded(kFilter, 1, kCapacity), kCapacity);
  EXPECT_EQ(cluster.get_node(kFilter).get_status().hold_remaining, 0s);
  expire_sessions();
}

/// Filters 4 to 6 are in use when kFilter returns with extra sessions.
class ExtraSessionTest : public ReloadTest {
 protected:
  ExtraSessionTest() : ReloadTest(6) {
    start_holder_of_extra_sessions();
    cluster.link_delay = 10ms;
  }

  bool is_serving(NodeId id) { return cluster.get_node(id).lease.is_serving; }
  bool has_all_sessions(NodeId id) { return count_forwarded(id, kCapacity + 1, 400) == 400; }
};

TEST_F(ExtraSessionTest, FiltersReturnAfterOneTransferAndStayInUse) {
  ASSERT_TRUE(cluster.run_until([&] { return !is_serving(4) && !is_serving(5) && !is_serving(6); }));
  ASSERT_TRUE(cluster.run_until([&] {
    EXPECT_TRUE(is_serving(kFilter));
    for (const NodeId id : {4, 5, 6}) EXPECT_TRUE(!is_serving(id) || has_all_sessions(id));
    return has_all_sessions(4) && has_all_sessions(5) && has_all_sessions(6);
  }));
  const auto are_all_serving = [&] { return is_serving(3) && is_serving(4) && is_serving(5) && is_serving(6); };
  ASSERT_TRUE(cluster.run_until(are_all_serving, 200ms));
  EXPECT_FALSE(cluster.run_until([&] { return !are_all_serving(); }, 6s));
}

TEST_F(ExtraSessionTest, FilterThatReachesOnlyACopyGetsAllSessions) {
  for (const NodeId id : {5, 6}) cluster.cut_link(id, kFilter);
  for (const NodeId id : {4, 5}) cluster.cut_link(id, 6);
  ASSERT_TRUE(cluster.run_until([&] { return has_all_sessions(4); }));
  cluster.run_for(250ms);
  EXPECT_TRUE(cluster.run_until([&] {
    EXPECT_TRUE(!is_serving(5) || has_all_sessions(5));
    return is_serving(5);
  }));
}

/// Has more filters than one node polls at a time.
class LargeSiteReloadTest : public ReloadTest {
 protected:
  LargeSiteReloadTest() : ReloadTest(24) {}
};

TEST_F(LargeSiteReloadTest, FilterStaysOutUntilItHasTheExtraSessions) {
  start_holder_of_extra_sessions();
  for (NodeId id = kOtherFilter + 1; id < kFilter + 24; ++id) cluster.kill_node(id);
  cluster.link_delay = 10ms;
  const TestNode& filter = cluster.get_node(kOtherFilter);
  ASSERT_TRUE(cluster.run_until([&] { return !filter.lease.is_serving; }));
  ASSERT_TRUE(cluster.run_until([&] { return filter.lease.is_serving; }));
  EXPECT_EQ(count_forwarded(kOtherFilter, kCapacity + 1, 400), 400);
}

}  // namespace
}  // namespace seawall::replication
