#pragma once

#include "replication/catch_up/snapshot_encoder.h"
#include "replication/core/core.h"

// A checkpoint names the content of a table whose memory outlives the process: the replicated state, the digest, and
// the incarnation of the voter if the table has its every commit.
// It needs no ordering with the table's writes, because a table that does not have that digest is never adopted.
// The exception is a reload of a node that may be the last holder of sessions and has no image. The checkpoint
// announces it, and the next process then keeps the entries as unconfirmed ones, without a version.
namespace seawall::replication {

/// Runs after every batch, so it keeps its memory between calls.
class CheckpointEncoder {
 public:
  explicit CheckpointEncoder(const Core& core)
      : table_(core.table),
        store_(core.store),
        local_(core.local),
        peers_(core.peers),
        view_(core.view),
        counters_(core.counters),
        encoder_(core) {}

  /// Returns no value if the result would equal the last one, or if no view has committed the version.
  std::optional<Bytes> encode_if_changed(bool has_donor);

 private:
  [[nodiscard]] bool must_announce_reload(bool has_donor) const;

  const SessionTable& table_;
  const Store& store_;
  const LocalState& local_;
  const PeerTable& peers_;
  const ViewState& view_;
  const Counters& counters_;
  SnapshotEncoder encoder_;
  Message message_ = SnapshotStart{};
  uint64_t digest_ = 0;
  uint64_t intact_incarnation_ = 0;
  size_t last_size_ = 0;
};

/// Adopts the table's memory with the standing of a disk image. Returns false, with nothing changed, if the memory
/// does not match `checkpoint`. Throws DecodeError if `checkpoint` is malformed.
bool adopt_checkpoint(Store& store, SessionTable& table, ByteView checkpoint, const ParallelRunner& run_parallel);

}  // namespace seawall::replication
