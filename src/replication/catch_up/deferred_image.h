#pragma once

#include <map>
#include <optional>

#include "replication/catch_up/snapshot_loader.h"
#include "replication/core/core.h"

namespace seawall::replication {

/// Decides whether a starting voter must read its disk image. A running cluster has moved on by the time a large image
/// is read, so the voter tries a snapshot first. The image stays on disk until a verified table replaces it.
///
/// Invariant: a voter with a deferred image answers an election only while it hears a process that has all of the
/// image's sessions. A current node has them unless its view awaits a node or a recovery has been forced since the
/// image began. It keeps them even if it diverges.
///
/// A voter that has given up its restored table for a snapshot is in the same state until it is verified. It reads the
/// image again once no node with that table's version is left, and keeps the loaded sessions as extra ones.
class DeferredImage {
 public:
  DeferredImage(Core& core, SnapshotLoader& loader);

  /// `start` is the first record of the image.
  void defer_read(const SnapshotStart& start);
  void update_deferral();
  /// Returns true if the image must be read now. It then ends the deferral and the snapshot.
  bool take_read_request();

 private:
  [[nodiscard]] bool is_current_at_this_site(NodeId node) const;
  /// Returns true if a process that has had `superseding_version_` is reachable.
  bool update_holders();
  void update_replaced_image();
  [[nodiscard]] bool is_snapshot_slow(Duration load_duration) const;

  const SessionTable& table_;
  Clock& clock_;
  Store& store_;
  const PeerTable& peers_;
  LocalState& local_;
  SnapshotLoader& loader_;
  /// A version that has every session of the image.
  std::optional<Version> superseding_version_;
  /// The version of the table that this voter has read from its image or adopted from its previous process.
  std::optional<Version> restored_version_;
  uint32_t image_epoch_ = 0;
  std::map<NodeId, uint64_t> holder_incarnations_;
  Instant start_time_ = kNever;
  /// The start of the first snapshot, until its speed has been checked.
  Instant snapshot_time_ = kNever;
  /// When this node last heard a holder, or before the snapshot a possible donor.
  Instant source_time_ = kNever;
  bool is_read_due_ = false;
};

}  // namespace seawall::replication
