#pragma once

#include <deque>
#include <optional>

#include "replication/catch_up/pace.h"
#include "replication/catch_up/snapshot_encoder.h"
#include "replication/core/core.h"

namespace seawall::replication {

/// Writes a voter's table and log as a disk image, in the messages of a catch-up. It follows the ring like a
/// subscriber, so a slow disk falls off the ring and starts a new image instead of delaying a commit. A filter writes
/// only the version of its last insert, which shows whether an image is outdated.
///
/// Invariant: no insert waits for refreshes on a slow disk. The log gets only what the next sync has room for. The
/// inserts of the other batches precede it as early records, which repeat the header of the last written batch.
class ImageWriter {
 public:
  explicit ImageWriter(Core& core);

  void handle_failure(ImageId image);
  void write_image();
  /// For a node that is stopping: writes without pacing or retry delay, as far as the disk's queue allows. Returns true
  /// once the applied version is queued for a committed image, or if this node has no table to store.
  bool flush();

 private:
  struct Image {
    ImageId id = 0;
    Version written;
    uint64_t partition_index = 0;
    size_t snapshot_bytes = 0;
    size_t log_bytes = 0;
    /// The batch indexes and entry counts of the early records that the written log lacks, and the sum of the counts.
    std::deque<std::pair<uint64_t, size_t>> early_records;
    size_t early_entry_count = 0;
  };

  struct PendingInsert {
    Instant time;
    Version version;
  };

  void record_last_insert();
  void close_image(std::optional<Image>& image);
  /// Stops at a disk load of 1 unless `ignores_load` is set. Returns false if the ring no longer has the next batch.
  bool append_log(Image& image, bool ignores_load);
  void advance_committed_image();
  /// Returns true if the log that `image` lacks is at most twice as large as `inserts`.
  [[nodiscard]] bool is_mostly_inserts(const Image& image, std::span<const BatchInserts> inserts) const;
  void append_early_records(Image& image, std::span<const BatchInserts> inserts);
  [[nodiscard]] bool is_rewrite_due() const;
  void sync_longer_timeouts();
  void start_image();
  void advance_images();
  [[nodiscard]] bool does_other_voter_lack_image() const;
  [[nodiscard]] Pace choose_pace() const;
  void append_partitions();
  [[nodiscard]] ImageState compute_state() const;
  [[nodiscard]] bool has_table_to_store() const;

  const ReplicaOptions& options_;
  const SessionTable& table_;
  Environment& environment_;
  Clock& clock_;
  Store& store_;
  const PeerTable& peers_;
  const ViewState& view_;
  LocalState& local_;
  SnapshotEncoder encoder_;
  Bytes entries_;
  std::optional<Image> committed_;
  std::optional<Image> growing_;
  /// A committed image that has fallen off the ring. It receives early records until another replaces it.
  std::optional<Image> outdated_;
  /// A filter's inserts that are too recent to record, oldest first.
  std::deque<PendingInsert> pending_inserts_;
  ImageId last_id_ = 0;
  TimeoutTicks written_timeouts_{};
  uint64_t generation_ = 0;
  Instant failure_time_ = kNever;
  Instant partition_time_ = kNever;
  /// Since when this node has had a table but no committed image, while another voter lacks one too.
  Instant urgent_since_;
  bool is_paced_ = true;
};

/// Applies the records of a disk image to the store.
class ImageReader {
 public:
  explicit ImageReader(Core& core) : core_(core) {}

  /// Returns false if the image is unusable from this record on.
  bool restore_record(ByteView record);
  /// Keeps the inserts that the image's log has not reached as extra sessions.
  void finish_image();

 private:
  bool restore_batch(const Batch& batch, ByteView record);

  Core& core_;
  std::deque<BatchInserts> early_inserts_;
};

}  // namespace seawall::replication
