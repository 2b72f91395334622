#pragma once

#include <algorithm>
#include <bitset>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/huge_array.h"
#include "base/keyed_hash.h"
#include "base/time.h"
#include "session/entry.h"

namespace seawall {

class AddressIndex;
struct HashedKey;

/// Dates a hit, in whole seconds of the node's clock. 0 means "never".
using HitSecond = uint32_t;

/// Returns the first second that begins after `instant`.
constexpr HitSecond to_hit_second(Instant instant) {
  return static_cast<HitSecond>(std::max<int64_t>(instant.time_since_epoch() / std::chrono::seconds(1), 0) + 1);
}

/// How a packet worker records the hits that it observes.
struct ObserverMode {
  /// A hit on an entry with active_until < tick + margin_ticks sets its dirty bit. Trackers use more than 2.
  int32_t margin_ticks = 2;
  /// Every hit sets the dirty bit: the node has not been a current member within the last second.
  bool mark_all = false;
  /// One bit for each timeout class whose timeout has passed since the packets arrived. Their hits set the dirty bit,
  /// but are not dated: they refresh a live session, and restore none that the cluster has expired.
  uint8_t outdated_classes = 0;
  static_assert(kTimeoutClassCount <= 8);
  /// Most keys have no session, so a look-up in the KeyFilter first saves time. It changes no result.
  bool expects_misses = false;
  /// Dates the hits of `mark_all`. The packets arrived before it, however long a pause delays their look-up.
  HitSecond second = 1;
};

/// The result of a look-up. It converts to true if the session is live, dirty or unconfirmed.
struct SessionHit {
  ProofLevel proof = ProofLevel::kNone;
  uint8_t timeout_class = 0;

  explicit operator bool() const { return proof != ProofLevel::kNone; }
};

/// An entry with its local flags.
struct StoredSession {
  SessionEntry entry;
  bool is_dirty = false;
  /// Replicated and not expired. An entry that is not live is visible only while it is dirty or unconfirmed.
  bool is_live = false;
};

/// The position of an entry in one table. It does not change while the entry is live or dirty.
using SlotIndex = uint32_t;

struct SessionCounts {
  uint64_t total = 0;
  uint64_t weak = 0;  ///< ProofLevel::kWeak only.
  uint64_t mature = 0;
};

/// The counts of the entries at one port of a server.
struct PortCounts {
  static uint32_t make_port_key(Transport transport, uint16_t port) {
    return uint32_t{transport == Transport::kUdp} << 16 | port;
  }

  uint32_t port_key = 0;
  uint32_t total = 0;
  uint32_t weak = 0;
  uint32_t mature = 0;

  bool operator==(const PortCounts&) const = default;
};

/// Is told that `entry` was removed or replaced (-1), or is the upgrade of a live session (1), but of no new session.
using CountObserver = std::function<void(const SessionEntry& entry, int32_t change)>;

/// Receives slot changes in batches on the writer's thread, by the end of the next merge or scan.
class SessionListener {
 public:
  virtual ~SessionListener() = default;
  /// Both hold encoded entries. `added` includes those of a snapshot. `removed` are expired ones that were reclaimed,
  /// or replaced by a new session on the same tuple.
  virtual void on_changes(ByteView added, ByteView removed) = 0;
  /// `upgraded` holds the encoded entries of existing sessions whose proof has become strong.
  virtual void on_upgrades(ByteView /*upgraded*/) {}
  /// `changed` holds the encoded entries of existing sessions that have got another timeout class.
  virtual void on_class_changes(ByteView /*changed*/) {}
};

/// Names the meaning of the memory that a table and its address index take from an allocator.
inline constexpr uint64_t kTableLayoutVersion = 3;

/// Calls `task` once for each index below `count`, on any threads, and returns when all calls have.
using ParallelRunner = std::function<void(size_t count, const std::function<void(size_t index)>& task)>;

struct TableOptions {
  size_t max_sessions = 0;
  /// The same on every node of a cluster: digests depend on it, and snapshots then load in memory order.
  HashKey hash_key{};
  /// Maintains get_server_counts(), which only a node that can become primary needs.
  bool count_servers = false;
  /// Maintains the KeyFilter for ObserverMode::expects_misses.
  bool has_key_filter = true;
  /// An upper limit: small tables use fewer. A partition of this size takes about 0.1 ms to encode or scan.
  size_t slots_per_partition = 16384;
  /// Optional; updated on every merged entry.
  AddressIndex* address_index = nullptr;
  SessionListener* listener = nullptr;
  /// Optional: memory that outlives the table. Unless it is zero, the first call must be adopt_memory.
  HugeAllocator allocator;
  /// Must suit `allocator`. Any thread may call it.
  HugeCommitter committer = prefault_huge_memory;
};

/// A merge found no slot for an entry. The table is consistent, and has some of the call's entries.
class TableFullError : public Error {
 public:
  using Error::Error;
};

/// What resolve_unconfirmed does with an unconfirmed entry that has not expired by the table's clock.
enum class UnexpiredAction : uint8_t { kRemove, kKeep, kMarkDirty };

/// The set of established sessions. Any number of threads look up without locks while one thread writes.
class SessionTable {
 public:
  explicit SessionTable(const TableOptions& options);
  ~SessionTable();
  SessionTable(const SessionTable&) = delete;
  SessionTable& operator=(const SessionTable&) = delete;

  // ---- Any thread ----

  /// Looks up `keys` with pipelined prefetching, fills `hits` and sets the dirty bits that `mode` demands.
  void observe(std::span<const SessionKey> keys, ObserverMode mode, std::span<SessionHit> hits);
  /// The same for keys hashed with get_key_hash(): up to kHashedKeyCountMax, or kFilteredKeyCountMax in its mode.
  void observe_hashed(std::span<const HashedKey> keys, ObserverMode mode, std::span<SessionHit> hits);
  static constexpr size_t kHashedKeyCountMax = 256;
  const KeyedHash& get_key_hash() const;
  /// Looks up a live or dirty entry without counting as traffic.
  std::optional<StoredSession> find(const SessionKey& key) const;
  /// Returns the SlotState of `key`, which is empty if it has no slot.
  uint64_t find_state_bits(const HashedKey& key) const;
  ExpiryClock get_clock() const;
  /// Rises after a live, strong entry has been removed or has lost that standing, and before a new clock for that
  /// change is published. Expiry does not count.
  uint64_t get_generation() const;
  /// Partitions depend on max_sessions, so an index has meaning only for the table that it came from. An entry
  /// never moves while it is live or dirty.
  size_t get_partition_count() const;
  /// Appends the live and the dirty entries of a partition.
  void read_partition(size_t partition_index, std::vector<StoredSession>& output) const;
  /// Appends the live entries of a partition, and with `include_dirty` the other dirty ones, as encode_entries does.
  void encode_partition(size_t partition_index, Bytes& output, bool include_dirty = false) const;
  /// Appends a partition's dirty entries that are neither replicated, expired nor corrupted. Only the writer may call
  /// it. Returns the number of slots that it has read: only those of such entries, unless they have changed since the
  /// last call.
  size_t encode_extra_entries(size_t partition_index, Bytes& output);
  /// Commits the memory that does not grow with use. Safe beside any other call.
  void prefault_memory() const;
  /// Commits memory for the next 65,536 IPv6 sessions or more, which the writer would otherwise have to wait for.
  void reserve_ipv6_records();

  // ---- The writer's thread ----

  /// Takes over the entries that an earlier table with the same options left in the allocator's memory, without their
  /// dirty bits, if those that are live under `clock` have `expected_digest` and the overflow counts match the slots.
  /// Otherwise changes nothing and returns false: the caller must then zero the memory. No other thread may use the
  /// table meanwhile. Of the entries outside the replicated table, the dirty, unexpired ones stay, and stay dirty.
  /// Without `expected_digest` the unconfirmed ones stay too, and reset_for_reload must follow.
  bool adopt_memory(const ExpiryClock& clock, std::optional<uint64_t> expected_digest,
                    const ParallelRunner& run_parallel);
  /// Returns what adopt_memory otherwise computes from the slots, with a checksum of their memory.
  Bytes encode_derived_state(const ParallelRunner& run_parallel);
  /// The next adopt_memory uses `encoded` instead of its scan, if the memory has not changed since. Any bytes are safe.
  void offer_derived_state(Bytes encoded);
  /// Returns true if an entry is outside the replicated table.
  bool has_local_entries() const;
  /// Advances the clock; expiry costs O(1) per tick. Horizons must not decrease unless the table is empty, or
  /// since reset_for_reload. A clock more than kTickSpanMax ahead needs that reset too.
  void set_clock(const ExpiryClock& clock);
  /// Merges by maximum. Values that are already expired are ignored. With `clear_covered`, an entry that ends with
  /// active_until >= tick + 2 loses its dirty bit: pass true only while the node is a current member.
  void merge(std::span<const SessionEntry> entries, bool clear_covered);
  /// The same for encoded entries, without a copy. Throws DecodeError before any change. Returns the entry count.
  size_t merge_encoded(ByteView entries, bool clear_covered);
  /// Merges only the entries whose keys have a slot, and returns the others.
  Bytes merge_existing(ByteView entries);
  /// Batched find, also for any thread: `output[i].entry.value.proof` is kNone where `keys[i]` is neither live nor
  /// dirty.
  void find_batch(std::span<const SessionKey> keys, std::span<StoredSession> output) const;

  /// Appends the slots whose entries became dirty since they were last returned, stopping soon after `count_max`. It
  /// may repeat a slot that is still dirty. Returns true at the end of a pass, which has returned every entry that was
  /// dirty before its first call. The cost follows the dirty count.
  bool take_dirty(size_t count_max, std::vector<SlotIndex>& slot_indexes);
  /// Clears the dirty bit of each of these slots that is live with active_until >= tick + margin_ticks. Keeps only the
  /// slots that are still dirty, and appends their encoded entries to `entries`, in one run per address family.
  void encode_uncovered(std::vector<SlotIndex>& slot_indexes, int32_t margin_ticks, Bytes& entries);
  /// Sets the dirty bit; an absent or expired entry is created as dirty and not live, or dropped if no slot is free.
  void mark_dirty(const SessionEntry& entry);
  /// After reset_for_reload and before any merge: adds `entry` as an unconfirmed one, or raises the active_until of the
  /// stored entry to its own. It is dropped if no slot is free.
  void add_unconfirmed(const SessionEntry& entry);
  /// Returns true if a look-up with ObserverMode::mark_all has ever had a hit.
  bool has_marked_hit() const;
  /// Takes back slots from take_dirty: removes the expired entries of `timeout_classes` whose last marked hit is dated
  /// before their class's element of `recent_seconds`, and queues the other dirty ones for take_dirty again.
  void remove_expired_dirty(std::span<const SlotIndex> slot_indexes, std::bitset<kTimeoutClassCount> timeout_classes,
                            const std::array<HitSecond, kTimeoutClassCount>& recent_seconds);
  /// Drops the entries in these slots that are dirty and not live.
  void drop_unreplicated(std::span<const SlotIndex> slot_indexes);
  /// Drops a partition's entries that are not live, dirty ones last, as far as its share of `session_count` live ones
  /// needs their slots. An insert does the same where it finds no slot nearby.
  void reserve_slots(size_t partition_index, uint64_t session_count);
  /// Returns the number of entries that were dropped since the last call.
  uint64_t take_dropped_count();

  /// Empties the digest and adopts any `clock`. Dirty entries stay dirty, and the other live ones become unconfirmed:
  /// forwarded but not live, until a merge confirms them or a hit makes them dirty. They keep their active_until, or
  /// with `restarts_timeouts` count as active at the new tick. One full pass, which also verifies every partition.
  void reset_for_reload(const ExpiryClock& clock, bool restarts_timeouts);
  /// Removes a partition's expired unconfirmed entries, and applies `action` to the others. Entries that have
  /// overflowed from the end of the table to its start are removed only with `includes_wrapped`. Returns the
  /// number of unexpired entries that remain outside the replicated table.
  size_t resolve_unconfirmed(size_t partition_index, UnexpiredAction action, bool includes_wrapped);
  /// Returns the number of whole partitions within the first `hash_fraction` of the hash range.
  size_t count_partitions_below(double hash_fraction) const;
  /// Removes every entry, dirty ones too, and adopts any `clock`.
  void clear(const ExpiryClock& clock);

  /// Reclaims the expired slots of the next partition and recomputes its checksum from memory. Returns false on a
  /// mismatch. Call it steadily, so that a pass takes seconds to minutes.
  [[nodiscard]] bool scan_next_partition();
  /// Only reclaims the expired slots of a partition, which costs a fraction of the scan.
  void reclaim_partition(size_t partition_index);
  /// Only recomputes the checksum. After a mismatch here or in the scan, the partition's entries are suspect.
  [[nodiscard]] bool verify_partition(size_t partition_index);
  /// The same, and in the same pass replaces `output` with what encode_partition appends.
  [[nodiscard]] bool encode_verified_partition(size_t partition_index, Bytes& output);
  /// Once a snapshot has followed reset_for_reload: removes the suspect entries that it did not confirm.
  void discard_suspect_entries();

  /// The order-independent sum over the live entries.
  uint64_t get_digest() const;
  /// Exact counts of live entries.
  SessionCounts get_counts() const;
  /// Counts of a server's entries, expired ones included until the scan reclaims them, in the order of their ports.
  /// They are valid until the table changes.
  std::span<const PortCounts> get_server_counts(const Address& server) const;
  /// `observer`, which may be empty, receives the changes of those counts.
  void set_count_observer(CountObserver observer);

  class Implementation;

 private:
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace seawall
