#include "session/session_cache.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

#include "tests/unit/session/session_builder.h"

namespace seawall {
namespace {

constexpr uint32_t kKeyCount = 1000;
constexpr int32_t kTimeoutTicks = 20;

/// Gives two tables the same changes and packets, one of them through a SessionCache.
class SessionCacheTest : public testing::Test {
 protected:
  SessionCacheTest() {
    for (uint32_t index = 0; index < kKeyCount; ++index) keys.push_back(make_test_key(index));
    for (const SessionKey& key : keys)
      hashed_keys.emplace_back().assign_key(table.get_key_hash(), key, key.remote, key.server);
    set_tick(tick);
  }

  void change_tables(auto change) {
    change(table);
    change(reference);
  }
  ExpiryClock get_clock() const { return make_test_clock(tick, kTimeoutTicks); }
  void set_tick(Tick new_tick) {
    tick = new_tick;
    change_tables([&](SessionTable& target) { target.set_clock(get_clock()); });
  }
  /// Merges the first `count` keys.
  void merge_sessions(uint32_t count, SessionValue value) {
    std::vector<SessionEntry> entries;
    entries.reserve(count);
    for (uint32_t index = 0; index < count; ++index) entries.push_back({keys[index], value});
    change_tables([&](SessionTable& target) { target.merge(entries, true); });
  }

  /// Looks up every key, compares the hits and the dirty bits, and returns the number of cached keys.
  uint64_t observe_keys(ObserverMode mode = {}) {
    std::vector<SessionHit> hits(kKeyCount);
    std::vector<SessionHit> expected_hits(kKeyCount);
    const uint64_t previous_count = cache.get_cached_count();
    cache.observe_hashed(hashed_keys, mode, hits);
    reference.observe(keys, mode, expected_hits);
    EXPECT_TRUE(std::ranges::equal(hits, expected_hits, {}, &SessionHit::proof, &SessionHit::proof));
    EXPECT_TRUE(std::ranges::all_of(keys, [&](const SessionKey& key) {
      return table.find(key).value_or(StoredSession{}).is_dirty ==
             reference.find(key).value_or(StoredSession{}).is_dirty;
    }));
    return cache.get_cached_count() - previous_count;
  }
  /// Returns the number of cached keys once the cache has had time to fill.
  uint64_t fill_cache() {
    for (size_t count = 0; count < 4 * SessionCache::kWindowKeyCount; count += kKeyCount) observe_keys();
    return observe_keys();
  }

  Tick tick{1000};
  SessionTable table{{.max_sessions = 10'000}};
  SessionTable reference{{.max_sessions = 10'000}};
  SessionCache cache{table};
  std::vector<SessionKey> keys;
  std::vector<HashedKey> hashed_keys;
};

TEST_F(SessionCacheTest, CachesOnlyStrongSessions) {
  merge_sessions(800, {tick + 10, ProofLevel::kMature});
  merge_sessions(600, {tick + 10, ProofLevel::kStrong});
  const uint64_t cached_count = fill_cache();
  EXPECT_GT(cached_count, 590);
  EXPECT_LE(cached_count, 600);
}

TEST(SessionCache, KeepalivesDisplaceNoActivePlayer) {
  constexpr uint32_t kSessionCount = 1'000'000;
  constexpr uint32_t kPlayerCount = 500;
  constexpr Tick kTick{1000};
  SessionTable table({.max_sessions = kSessionCount});
  table.set_clock(make_test_clock(kTick, kTimeoutTicks));
  std::vector<SessionEntry> entries;
  entries.reserve(kSessionCount);
  for (uint32_t index = 0; index < kSessionCount; ++index) {
    entries.push_back({make_test_key(index), {kTick + 10, ProofLevel::kStrong}});
  }
  table.merge(entries, true);
  SessionCache cache(table);
  // Returns the number of cached keys among the players and `idle_count` sessions from `first_idle_index`.
  const auto observe_sessions = [&](uint32_t first_idle_index, uint32_t idle_count) {
    std::vector<HashedKey> keys(kPlayerCount + idle_count);
    for (uint32_t index = 0; index < keys.size(); ++index) {
      const SessionKey& key = entries[index < kPlayerCount ? index : first_idle_index + index - kPlayerCount].key;
      keys[index].assign_key(table.get_key_hash(), key, key.remote, key.server);
    }
    std::vector<SessionHit> hits(keys.size());
    const uint64_t previous_count = cache.get_cached_count();
    cache.observe_hashed(keys, {}, hits);
    return cache.get_cached_count() - previous_count;
  };
  // An odd batch size, so that the sampling reaches every player.
  constexpr uint32_t kIdleCount = 499;
  uint32_t first_idle_index = kPlayerCount;
  for (; first_idle_index < kSessionCount / 2; first_idle_index += kIdleCount) {
    observe_sessions(first_idle_index, kIdleCount);
  }
  uint64_t cached_count = 0;
  for (uint32_t index = first_idle_index; index + kIdleCount < kSessionCount; index += kIdleCount) {
    ASSERT_EQ(observe_sessions(index, kIdleCount), kPlayerCount);
  }
  for (uint32_t batch = 0; batch < 100; ++batch) {
    cached_count += observe_sessions(first_idle_index + batch * kIdleCount, kIdleCount) - kPlayerCount;
  }
  EXPECT_LT(cached_count, 100 * kIdleCount / 100) << "over 1% of the idle sessions were inserted";
}

TEST_F(SessionCacheTest, IsBypassedInAFlood) {
  merge_sessions(kKeyCount / 10, {tick + 10, ProofLevel::kStrong});
  EXPECT_EQ(fill_cache(), 0);
}

TEST_F(SessionCacheTest, HitSetsTheDirtyBitOfAnUncoveredSession) {
  merge_sessions(kKeyCount, {tick + 10, ProofLevel::kStrong});
  fill_cache();
  set_tick(tick + 8);
  EXPECT_GT(observe_keys(), 0);
  set_tick(tick + 1);
  EXPECT_EQ(observe_keys(), 0);
  EXPECT_TRUE(table.find(keys[0]).value_or(StoredSession{}).is_dirty);
}

TEST_F(SessionCacheTest, MarksEveryHitOfANodeThatIsNoMember) {
  merge_sessions(kKeyCount, {tick + 10, ProofLevel::kStrong});
  ASSERT_GT(fill_cache(), 0);
  EXPECT_EQ(observe_keys({.mark_all = true}), 0);
}

TEST_F(SessionCacheTest, ForgetsAClearedOrReloadedTable) {
  merge_sessions(kKeyCount, {tick + 10, ProofLevel::kStrong});
  ASSERT_GT(fill_cache(), 0);
  change_tables([&](SessionTable& target) { target.clear(get_clock()); });
  EXPECT_EQ(observe_keys(), 0);

  merge_sessions(kKeyCount, {tick + 10, ProofLevel::kStrong});
  ASSERT_GT(fill_cache(), 0);
  change_tables([&](SessionTable& target) { target.reset_for_reload(get_clock(), false); });
  EXPECT_EQ(fill_cache(), 0);
}

TEST_F(SessionCacheTest, ExpiredSessionDoesNotReturnWhenItsTickWraps) {
  merge_sessions(kKeyCount, {tick + 10, ProofLevel::kStrong});
  ASSERT_GT(fill_cache(), 0);
  for (int step = 0; step < 8; ++step) {
    set_tick(tick + (1 << 19));
    change_tables([](SessionTable& target) {
      for (size_t index = 0; index < target.get_partition_count(); ++index) target.reclaim_partition(index);
    });
  }
  EXPECT_EQ(observe_keys(), 0);
}

TEST_F(SessionCacheTest, AgreesWithTheTableUnderRandomChanges) {
  std::mt19937 random(1);
  for (int step = 0; step < 1500 && !HasFailure(); ++step) {
    if (random() % 4 == 0) set_tick(tick + 1);
    if (random() % 8 == 0) {
      merge_sessions(random() % kKeyCount, {tick + static_cast<int32_t>(random() % 30),
                                            static_cast<ProofLevel>(std::min(random() % 8 + 1, 3UL))});
    }
    if (random() % 200 == 0) change_tables([&](SessionTable& target) { target.reset_for_reload(get_clock(), true); });
    observe_keys({.mark_all = random() % 50 == 0});
  }
  EXPECT_GT(cache.get_cached_count(), 100 * kKeyCount);
}

}  // namespace
}  // namespace seawall
