#include "session/table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "session/address_index.h"
#include "session/entry_codec.h"
#include "tests/unit/session/session_builder.h"

namespace seawall {
namespace {

std::vector<SessionEntry> make_entries(uint32_t first_index, uint32_t count, Tick active_until) {
  std::vector<SessionEntry> entries(count);
  for (uint32_t index = 0; index < count; ++index) {
    entries[index] = {make_test_key(first_index + index), {active_until, ProofLevel::kStrong, 0}};
  }
  return entries;
}

TEST(EntryCodecTest, RoundTripsInSixteenBytesPerIpv4Entry) {
  const auto entries = make_entries(0, 30, {UINT32_MAX - 1});
  Bytes encoded;
  encode_entries(entries, encoded);
  EXPECT_EQ(encoded.size(), 20 * 16 + 10 * 40);
  std::vector<SessionEntry> decoded;
  decode_entries(encoded, {5}, decoded);
  EXPECT_EQ(decoded, entries);
}

TEST(SessionTableTest, SmallTableHasSmallPartitions) {
  constexpr uint32_t kSessionCount = 20'000;
  SessionTable table({.max_sessions = kSessionCount});
  table.merge(make_entries(0, kSessionCount, {5}), true);
  size_t session_count = 0;
  for (size_t index = 0; index < table.get_partition_count(); ++index) {
    std::vector<StoredSession> sessions;
    table.read_partition(index, sessions);
    EXPECT_LT(sessions.size(), kSessionCount / 10);
    session_count += sessions.size();
  }
  EXPECT_EQ(session_count, kSessionCount);
}

TEST(EntryCodecTest, TakesEntriesInGroups) {
  const auto entries = make_entries(0, 30, {7});
  Bytes encoded;
  encode_entries(entries, encoded);
  ByteView remaining = encoded;
  std::vector<SessionEntry> decoded;
  take_entries(remaining, 17, {5}, decoded);
  EXPECT_EQ(decoded.size(), 17);
  EXPECT_EQ(count_entries(remaining), 13);
  take_entries(remaining, 17, {5}, decoded);
  EXPECT_TRUE(remaining.empty());
  EXPECT_EQ(decoded, entries);
}

TEST(SessionTableTest, TakesEveryDirtyEntryOfManyBucketsOnce) {
  SessionTable table({.max_sessions = 400'000});
  std::vector<SessionKey> expected_keys;
  for (const SessionEntry& entry : make_entries(0, 5000, {5})) {
    table.mark_dirty(entry);
    expected_keys.push_back(entry.key);
  }
  std::vector<SlotIndex> slot_indexes;
  EXPECT_TRUE(table.take_dirty(10'000, slot_indexes));
  Bytes encoded;
  table.encode_uncovered(slot_indexes, 2, encoded);
  std::vector<SessionEntry> entries;
  decode_entries(encoded, {}, entries);
  std::vector<SessionKey> keys(entries.size());
  std::ranges::transform(entries, keys.begin(), &SessionEntry::key);
  std::ranges::sort(keys);
  std::ranges::sort(expected_keys);
  EXPECT_EQ(keys, expected_keys);
}

TEST(SessionTableTest, MalformedEncodingChangesNothing) {
  SessionTable table({.max_sessions = 1000});
  Bytes encoded;
  encode_entries(make_entries(0, 200, {5}), encoded);
  encoded.pop_back();
  EXPECT_THROW(table.merge_encoded(encoded, true), DecodeError);
  EXPECT_EQ(table.get_counts().total, 0);
}

TEST(SessionTableTest, DigestDependsOnEveryFieldOfAnEntry) {
  const auto compute_digest = [](const SessionEntry& entry) {
    SessionTable table({.max_sessions = 10});
    table.merge({&entry, 1}, true);
    return table.get_digest();
  };
  const SessionEntry entry{make_test_key(1), {{5}, ProofLevel::kWeak, 1}};
  for (const SessionEntry& other :
       {SessionEntry{make_test_key(2), entry.value}, SessionEntry{entry.key, {{6}, ProofLevel::kWeak, 1}},
        SessionEntry{entry.key, {{5}, ProofLevel::kStrong, 1}}, SessionEntry{entry.key, {{5}, ProofLevel::kWeak, 2}}}) {
    EXPECT_NE(compute_digest(entry), compute_digest(other));
  }
}

TEST(SessionTableTest, MarkedEntryIsForwardedButNotReplicated) {
  SessionTable table({.max_sessions = 10});
  const SessionEntry entry = make_entries(1, 1, {5})[0];
  table.mark_dirty(entry);
  const auto stored = table.find(entry.key);
  ASSERT_TRUE(stored);
  EXPECT_TRUE(stored->is_dirty && !stored->is_live);
  EXPECT_EQ(table.get_digest(), 0);
  Bytes live;
  Bytes with_dirty;
  table.encode_partition(0, live);
  table.encode_partition(0, with_dirty, true);
  EXPECT_EQ(count_entries(live), 0);
  EXPECT_EQ(count_entries(with_dirty), 1);
}

TEST(SessionTableTest, ReadersSeeEveryStableKeyAndNoAbsentKeyWhileSlotsAreReused) {
  constexpr uint32_t kStableCount = 120;
  constexpr uint32_t kChurnCount = 360;
  SessionTable table({.max_sessions = 200});
  table.merge(make_entries(0, kStableCount, {1'000'000}), true);
  std::vector<SessionKey> keys;
  keys.reserve(kStableCount + kChurnCount);
  for (uint32_t index = 0; index < kStableCount; ++index) keys.push_back(make_test_key(index));
  for (uint32_t index = 0; index < kChurnCount; ++index) {
    keys.push_back(make_test_key(kStableCount + index));
    keys.back().server_port = 1;  // The addresses of churning keys with the ports of other churning keys.
  }

  std::atomic<uint64_t> wrong_count = 0;
  std::atomic<uint64_t> batch_count = 0;
  {
    const std::jthread reader([&](const std::stop_token& stop) {
      for (std::vector<SessionHit> hits(keys.size()); !stop.stop_requested(); ++batch_count) {
        table.observe(keys, {}, hits);
        for (size_t index = 0; index < keys.size(); ++index) wrong_count += bool(hits[index]) != (index < kStableCount);
      }
    });
    for (Tick tick{1}; tick.value < 5000 || batch_count < 1000; tick = tick + 1) {
      table.set_clock(make_test_clock(tick, 1));
      const bool is_odd = tick.value % 2 == 1;
      auto entries = make_entries(kStableCount + (is_odd ? kChurnCount : 0), kChurnCount, tick);
      for (SessionEntry& entry : entries) entry.key.server_port = is_odd ? 1 : 0;
      table.merge(entries, true);
      ASSERT_TRUE(table.scan_next_partition());
    }
  }
  EXPECT_EQ(wrong_count, 0);
}

TEST(AddressIndexTest, RemembersPairsForMinutesAfterExpiry) {
  AddressIndex index(1000, {}, true);
  SessionTable table({.max_sessions = 1000, .address_index = &index});
  const Tick start{UINT32_MAX - 3000};
  table.set_clock(make_test_clock(start, 480));
  SessionEntry entry{make_test_key(0), {start + 2, ProofLevel::kWeak, 0}};
  table.merge({&entry, 1}, true);
  EXPECT_EQ(index.find(entry.key.remote, entry.key.server), PairLevel::kWeak);
  entry.value.proof = ProofLevel::kStrong;
  table.merge({&entry, 1}, true);
  const Address same_subnet{entry.key.remote.high, 99};
  EXPECT_EQ(index.find(same_subnet, entry.key.server), PairLevel::kStrongTcp);
  EXPECT_EQ(index.find(entry.key.remote, make_test_key(12).server), PairLevel::kNone);

  table.set_clock(make_test_clock(start + 482 + 8 * 240, 480));
  EXPECT_EQ(index.find(entry.key.remote, entry.key.server), PairLevel::kStrongTcp);
  table.set_clock(make_test_clock(start + 482 + 26 * 240, 480));
  EXPECT_EQ(index.find(entry.key.remote, entry.key.server), PairLevel::kNone);

  // Only a TCP session is remembered for hours. Each call sweeps one bucket.
  const uint64_t pair_hash = index.hash_pair(entry.key.remote, entry.key.server);
  for (const int minutes : {130, 260, 280}) {
    for (int sweep = 0; sweep < 1000; ++sweep) index.set_clock(make_test_clock(start + 482 + minutes * 240, 480));
    EXPECT_EQ(index.had_tcp_session(pair_hash), minutes < 280) << minutes;
  }
}

TEST(AddressIndexTest, KeepsThePairOfEveryLiveSessionThroughChurnAndAHold) {
  constexpr uint32_t kHalfCount = 20'000;
  const Address server = Address::from_ipv4(1);
  for (const bool has_pairs_only : {false, true}) {
    AddressIndex index(2 * size_t{kHalfCount}, {1}, has_pairs_only);
    SessionTable table({.max_sessions = 2 * size_t{kHalfCount}, .address_index = &index});
    ExpiryClock clock = make_test_clock({1000}, 1);
    table.set_clock(clock);
    // The sessions of round 0 stay, because the horizon of their class stands still. The others last one round.
    for (uint32_t round = 0; round < 10; ++round) {
      for (uint32_t remote = round * kHalfCount; remote < (round + 1) * kHalfCount; ++remote) {
        const SessionValue value{clock.tick, ProofLevel::kStrong, static_cast<uint8_t>(round != 0)};
        table.merge(std::array{SessionEntry{{Address::from_ipv4(remote), server}, value}}, true);
      }
      uint32_t missing_count = 0;
      for (uint32_t offset = 0; offset < kHalfCount; ++offset) {
        for (const uint32_t remote : {offset, round * kHalfCount + offset}) {
          missing_count += index.find(Address::from_ipv4(remote), server) == PairLevel::kNone ? 1 : 0;
        }
      }
      ASSERT_EQ(missing_count, 0) << "round " << round;
      clock.horizons[1] = clock.tick;
      clock.tick = clock.tick + 1000;
      table.set_clock(clock);
    }
  }
}

TEST(UnconfirmedEntryTest, BecomesDirtyOnlyIfItsHighestTickIsAboveTheHorizon) {
  SessionTable table({.max_sessions = 100});
  table.reset_for_reload(make_test_clock({100}, 40), /*restarts_timeouts=*/false);
  table.add_unconfirmed({make_test_key(0), {Tick{110}, ProofLevel::kStrong}});
  for (const Tick tick : {Tick{110}, Tick{190}, Tick{120}}) {
    table.add_unconfirmed({make_test_key(1), {tick, ProofLevel::kStrong}});
  }
  EXPECT_TRUE(table.find(make_test_key(0)));
  EXPECT_TRUE(table.verify_partition(0));

  table.reset_for_reload(make_test_clock({200}, 40), /*restarts_timeouts=*/false);
  EXPECT_EQ(table.resolve_unconfirmed(0, UnexpiredAction::kMarkDirty, /*includes_wrapped=*/true), 1);
  EXPECT_FALSE(table.find(make_test_key(0)));
  EXPECT_TRUE(table.find(make_test_key(1)).value_or(StoredSession{}).is_dirty);
}

TEST(AddressIndexTest, KeepsThePairsOfUnconfirmedSessionsDuringAReload) {
  constexpr uint32_t kHalfCount = 20'000;
  const Address server = Address::from_ipv4(1);
  AddressIndex index(2 * size_t{kHalfCount}, {1}, false);
  SessionTable table({.max_sessions = 2 * size_t{kHalfCount}, .address_index = &index});
  for (uint32_t remote = 0; remote < 2 * kHalfCount; ++remote) {
    if (remote == kHalfCount) table.reset_for_reload(make_test_clock({9000}, 40), /*restarts_timeouts=*/false);
    const SessionValue value{table.get_clock().tick + 1, ProofLevel::kStrong};
    table.merge(std::array{SessionEntry{{Address::from_ipv4(remote), server}, value}}, true);
  }
  for (uint32_t remote = 0; remote < 2 * kHalfCount; ++remote) {
    ASSERT_NE(index.find(Address::from_ipv4(remote), server), PairLevel::kNone) << remote;
  }
}

TEST(AddressIndexTest, EndingTheSessionsLosesNoUpdateOfASecondThread) {
  constexpr uint32_t kPairCount = 1000;
  const Address server = Address::from_ipv4(1);
  for (int round = 0; round < 50; ++round) {
    AddressIndex index(2 * size_t{kPairCount}, {1}, true);
    std::jthread builder([&] {
      for (uint32_t remote = 0; remote < kPairCount; ++remote) {
        index.insert(index.hash_pair(Address::from_ipv4(remote), server), PairLevel::kStrong, {100});
      }
    });
    for (int pass = 0; pass < 50; ++pass) index.end_sessions({});
    builder.join();
    for (uint32_t remote = 0; remote < kPairCount; ++remote) {
      ASSERT_EQ(index.find(Address::from_ipv4(remote), server), PairLevel::kStrong) << remote;
    }
  }
}

TEST(AddressIndexTest, MeetsItsStatedErrorRatesWhenFull) {
  constexpr uint32_t kPairCount = 200'000;
  constexpr uint32_t kProbeCount = 4'000'000;
  for (const bool has_pairs_only : {false, true}) {
    AddressIndex index(kPairCount, {1}, has_pairs_only);
    const auto hash_pair = [&](uint32_t remote) {
      return index.hash_pair(Address::from_ipv4(remote), Address::from_ipv4(1));
    };
    for (uint32_t remote = 0; remote < kPairCount; ++remote) index.insert(hash_pair(remote), PairLevel::kStrong, {100});
    uint32_t found_count = 0;
    uint32_t false_count = 0;
    for (uint32_t remote = 0; remote < kPairCount + kProbeCount; ++remote) {
      if (index.find(hash_pair(remote)) != PairLevel::kNone) ++(remote < kPairCount ? found_count : false_count);
    }
    EXPECT_GT(found_count, kPairCount * 0.99);
    EXPECT_LE(false_count, has_pairs_only ? 0 : 40);
  }
}

}  // namespace
}  // namespace seawall
