#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "replication/model/messages.h"
#include "replication/model/options.h"
#include "replication/model/state.h"
#include "replication/store/log.h"
#include "replication/store/retained_log.h"
#include "replication/store/snapshot_merger.h"
#include "session/table.h"

namespace seawall::replication {

/// The encoded entries of the sessions that one batch has added.
struct BatchInserts {
  Version version;
  Bytes entries;
};

/// This node's copy of the replicated data: the table, the state and the log, and how far they can be trusted. Every
/// change to them goes through here.
class Store {
 public:
  enum class Phase : uint8_t {
    kEmpty,      ///< No replicated entry; dirty and unconfirmed ones may exist.
    kLoading,    ///< Merging a snapshot beside the live stream. Horizons do not apply.
    kVerifying,  ///< Waiting for a donor to name a digest that this node has too.
    kRestored,   ///< A complete disk image that no running node has confirmed.
    kVerified,
  };

  /// Entries that a batch covers lose their dirty bit only if this says so.
  enum class DirtyBits : uint8_t { kKeep, kClearCovered };

  Store(const ReplicaOptions& options, SessionTable& table, Environment& environment, Counters& counters);

  [[nodiscard]] Phase get_phase() const { return phase_; }
  [[nodiscard]] bool is_verified() const { return phase_ == Phase::kVerified; }
  [[nodiscard]] bool was_verified() const { return was_verified_; }
  [[nodiscard]] bool has_version() const { return phase_ >= Phase::kRestored; }
  [[nodiscard]] bool is_intact() const { return is_intact_ && is_verified(); }
  /// Returns the earlier process of this voter whose every commit this table has applied, or 0.
  [[nodiscard]] uint64_t get_retained_incarnation() const { return retained_incarnation_; }
  /// Returns the process of `node` that was last a member. The state does not name one that has left, so that is known
  /// only if this process has applied its Leave since the last snapshot.
  [[nodiscard]] uint64_t get_last_member_incarnation(NodeId node) const;
  [[nodiscard]] bool is_from_disk() const { return is_from_disk_; }
  /// Returns true while an unconfirmed entry may be a session that the snapshot's branch has never had.
  [[nodiscard]] bool may_have_extra_sessions() const { return may_have_extra_sessions_; }
  /// During a reload, the table counts only the sessions that the snapshot has confirmed, but still serves the others.
  [[nodiscard]] SessionCounts get_session_counts() const;
  [[nodiscard]] const ReplicatedState& get_state() const { return state_; }
  [[nodiscard]] const Log& get_log() const { return log_; }
  /// The last applied batch, even during a snapshot.
  [[nodiscard]] const Version& get_applied() const { return state_.chain.tip; }
  [[nodiscard]] const Version& get_stored() const;
  /// The newest version from which the table may hold entries.
  [[nodiscard]] Version get_merged() const { return std::max(get_applied(), snapshot_version_); }
  /// The last version at which the table was verified. Its sessions stay in the table during a later snapshot.
  [[nodiscard]] const Version& get_verified_version() const { return verified_version_; }
  /// No applied batch after this one has added a session.
  [[nodiscard]] const Version& get_last_insert() const { return last_insert_; }
  /// Returns the ring's batches from the last insert back to `after`, exclusively, or until they hold `byte_count_max`.
  [[nodiscard]] std::vector<const LogEntry*> list_last_inserts(const Version& after, size_t byte_count_max) const;
  [[nodiscard]] bool has_applied(const Version& version) const { return state_.chain.contains(version); }
  [[nodiscard]] bool has_stored(const Version& version) const;
  /// Changes whenever the table stops being the product of one unbroken log.
  [[nodiscard]] uint64_t get_generation() const { return generation_; }
  /// Counts the occasions on which entries were marked dirty so that they are resubmitted.
  [[nodiscard]] uint64_t get_resubmission_count() const { return resubmission_count_; }
  /// Counts the reloads and the warm start that kept sessions which their version lacked.
  [[nodiscard]] uint64_t get_extra_set_count() const { return extra_set_count_; }
  /// Returns true if this process started with extra sessions of the previous one.
  [[nodiscard]] bool has_adopted_extra_sessions() const { return has_adopted_extra_sessions_; }
  [[nodiscard]] uint64_t get_roster_revision() const { return roster_revision_; }

  // ---- Log ----

  /// Applies a committed batch if it directly follows the applied version, and ignores it otherwise.
  void apply_committed(const Batch& batch, ByteView message, DirtyBits dirty_bits);
  /// Stores an uncommitted batch in place of any conflicting ones. Returns false if its predecessor is missing.
  bool store_uncommitted(const Batch& batch, SharedBytes message);
  /// Applies the stored batches up to `index`.
  void commit_through(uint64_t index, DirtyBits dirty_bits);
  /// Drops the stored batches after `index`, and keeps their entries: one of them may have been established.
  void truncate_tail(uint64_t index);
  /// Marks those entries dirty, unless the table has them or they have expired meanwhile. The node must be current.
  void resubmit_truncated_entries();
  /// Adds those of `entries` that the table lacks, and that have not expired, as dirty entries.
  void keep_extra_sessions(ByteView entries);
  /// While this is set, each applied batch is searched for its inserts, at the cost of one more look-up per entry.
  void set_collects_inserts(bool collects_inserts) { collects_inserts_ = collects_inserts; }
  [[nodiscard]] bool collects_inserts() const { return collects_inserts_; }
  std::vector<BatchInserts> take_collected_inserts() { return std::exchange(collected_inserts_, {}); }

  // ---- Snapshots ----

  /// Adopts `state`. The table's sessions stay forwarded until the snapshot has reached their partition.
  void start_snapshot(const ReplicatedState& state, bool is_from_disk, SnapshotSize size = {});
  void merge_snapshot_part(const SnapshotPart& part);
  /// Merges the entries of a batch that the snapshot includes, so that they need not wait for their partitions.
  void merge_early(ByteView entries);
  void finish_snapshot();
  /// Accepts a disk image whose log has reached `claim`, or discards it.
  void finish_image(const DigestClaim& claim);
  /// After a warm start: fills the ring with the batches that the previous process applied last.
  /// `intact_incarnation` names that process if it was intact at its checkpoint, and is 0 otherwise.
  void restore_ring(uint64_t intact_incarnation);
  /// Instead, if the previous process died in a reload from `state`: makes the table's entries unconfirmed.
  void resume_reload(const ReplicatedState& state);
  /// After a warm start: has the table's extra sessions, if any, offered to the filters and resubmitted.
  void adopt_extra_sessions();
  /// Returns true if this node had the claimed digest. A mismatch counts as divergence.
  bool check_digest(const DigestClaim& claim);
  /// Encodes a partition's live entries, and returns true if it matches its checksum. A mismatch counts as divergence.
  bool encode_partition(size_t partition_index, Bytes& entries);
  /// Checks the next partition of the background scan, which also reclaims its expired slots.
  void scan_next_partition();
  /// A snapshot does not tell which batch last added a session, but a verified `peer` does.
  void learn_last_insert(const Summary& peer);
  void mark_verified();
  void mark_intact() { is_intact_ = true; }
  /// Gives up the version. Unless they came from a disk image, the sessions stay, and those that the next snapshot
  /// lacks and has not expired are resubmitted.
  void diverge(const std::string& reason);
  /// Gives up the version and the sessions.
  void discard();

 private:
  void apply_batch(const Batch& batch, SharedBytes message, DirtyBits dirty_bits);
  void collect_inserts(const Batch& batch);
  void update_left_incarnations(const Record& record);
  void check_clock(const Batch& batch) const;
  /// Runs `merge`, and returns true unless the table was full, which counts as divergence.
  template <typename Merge>
  bool try_merge(Merge merge);
  [[nodiscard]] ViewChain get_merged_chain() const;
  void prepare_reload(const ReplicatedState& state);
  void report_divergence(const std::string& reason);
  void abandon_version();
  void report_dropped_entries();
  void forget_version();
  void report_damaged_memory();

  NodeId local_id_;
  SessionTable& table_;
  Environment& environment_;
  Counters& counters_;
  ReplicatedState state_;
  Log log_;
  RetainedLog retained_log_;
  Phase phase_ = Phase::kEmpty;
  /// The newest version of a merged snapshot part. Digests mean nothing before it.
  Version snapshot_version_;
  /// Nor do the digests that the ring recorded before this index.
  uint64_t first_exact_index_ = 0;
  /// Set while a snapshot replaces earlier sessions.
  std::optional<SnapshotMerger> merger_;
  SessionCounts counts_before_reload_;  ///< Zero while the table is verified.
  /// The sessions that the live stream has added since the snapshot started.
  uint64_t streamed_session_count_ = 0;
  /// The ancestry of the sessions that the table holds in phase kEmpty.
  ViewChain abandoned_chain_;
  bool may_have_extra_sessions_ = false;
  std::vector<SessionEntry> truncated_entries_;
  std::vector<BatchInserts> collected_inserts_;
  Version verified_version_;
  Version last_insert_;
  /// Nonzero from a node's Leave until its next Join.
  std::array<uint64_t, kNodeCountMax> left_incarnations_{};
  uint64_t retained_incarnation_ = 0;
  uint64_t generation_ = 0;
  uint64_t resubmission_count_ = 0;
  uint64_t extra_set_count_ = 0;
  uint64_t roster_revision_ = 0;
  bool collects_inserts_ = false;
  bool was_verified_ = false;
  bool is_intact_ = false;
  bool is_from_disk_ = false;
  bool has_adopted_extra_sessions_ = false;
};

}  // namespace seawall::replication
