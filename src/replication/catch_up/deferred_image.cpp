#include "replication/catch_up/deferred_image.h"

#include <algorithm>

#include "replication/catch_up/pace.h"

namespace seawall::replication {
namespace {

/// Longer than the slow start of a transfer.
constexpr Duration kSpeedSampleDuration = std::chrono::seconds(1);

}  // namespace

DeferredImage::DeferredImage(Core& core, SnapshotLoader& loader)
    : table_(core.table),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      local_(core.local),
      loader_(loader) {}

void DeferredImage::defer_read(const SnapshotStart& start) {
  image_epoch_ = start.state.chain.tip.view.epoch;
  local_.image_deferral = ImageDeferral::kProtected;
}

/// The image may spare the link between two sites a snapshot.
bool DeferredImage::is_current_at_this_site(NodeId node) const {
  return peers_.is_reachable(node) && peers_.get_peer(node).summary.is_current && peers_.get_sites().is_local(node);
}

bool DeferredImage::update_holders() {
  bool has_holder = false;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (!peers_.is_reachable(node.id)) continue;
    const Summary& summary = peers_.get_peer(node.id).summary;
    // A later epoch may have started from an older table.
    if (summary.is_verified && summary.applied >= *superseding_version_ &&
        summary.applied.view.epoch == superseding_version_->view.epoch) {
      holder_incarnations_[node.id] = summary.incarnation;
    }
    const auto holder = holder_incarnations_.find(node.id);
    has_holder |= holder != holder_incarnations_.end() && holder->second == summary.incarnation;
  }
  return has_holder;
}

/// A donor that spares its workers takes several times as long as the image, after which the log may still suffice.
bool DeferredImage::is_snapshot_slow(Duration load_duration) const {
  const double fraction = loader_.get_fraction().value_or(1);
  const double partition_count = fraction * static_cast<double>(table_.get_partition_count());
  return fraction < 1 && partition_count * get_step_interval(Pace::kReduced) * 9 / 10 < load_duration;
}

void DeferredImage::update_replaced_image() {
  const auto is_holder = [this](const RosterEntry& node) {
    return node.id != peers_.get_local_id() && peers_.is_reachable(node.id) &&
           peers_.get_peer(node.id).summary.stored >= *restored_version_;
  };
  const bool has_holder = store_.has_version() || std::ranges::any_of(peers_.get_roster().nodes, is_holder);
  if (has_holder || loader_.get_donor()) source_time_ = clock_.get_now();
  local_.image_deferral = has_holder ? ImageDeferral::kNone : ImageDeferral::kProtected;
  is_read_due_ = clock_.poll_timer(std::max(source_time_, clock_.get_resume_time()), kDiscoveryTime);
}

void DeferredImage::update_deferral() {
  if (store_.was_verified()) {
    local_.image_deferral = ImageDeferral::kNone;
    return;
  }
  if (store_.has_version() && peers_.is_voter(peers_.get_local_id())) restored_version_ = store_.get_applied();
  if (restored_version_) return update_replaced_image();
  if (local_.image_deferral == ImageDeferral::kNone) return;
  if (start_time_ == kNever) start_time_ = clock_.get_now();
  if (!superseding_version_ && store_.get_phase() != Store::Phase::kEmpty) {
    const std::optional<NodeId> donor = loader_.get_donor();
    // A forced recovery may have given up this image. Its step starts from an epoch that may be below the image's.
    const bool was_forced = store_.get_applied().view.epoch >= image_epoch_ + kForcedEpochStep / 2;
    if (donor && is_current_at_this_site(*donor) && store_.get_state().awaited_nodes.none() && !was_forced) {
      superseding_version_ = store_.get_applied();
      snapshot_time_ = clock_.get_now();
    } else {
      is_read_due_ = true;
    }
  }
  if (snapshot_time_ != kNever && clock_.has_elapsed(snapshot_time_, kSpeedSampleDuration)) {
    is_read_due_ |= is_snapshot_slow(clock_.get_now() - std::exchange(snapshot_time_, kNever));
  }
  const bool has_holder = superseding_version_ && update_holders();
  const auto may_donate = [this](const RosterEntry& node) { return is_current_at_this_site(node.id); };
  const bool has_donor = !superseding_version_ && clock_.is_recent(start_time_, kProgressTimeout) &&
                         std::ranges::any_of(peers_.get_roster().nodes, may_donate);
  if (has_holder || has_donor) source_time_ = clock_.get_now();
  is_read_due_ |= clock_.poll_timer(std::max({start_time_, source_time_, clock_.get_resume_time()}), kDiscoveryTime);
  local_.image_deferral = has_holder ? ImageDeferral::kSuperseded : ImageDeferral::kProtected;
  if (is_read_due_) loader_.abort();
}

bool DeferredImage::take_read_request() {
  if (!is_read_due_ || local_.image_deferral == ImageDeferral::kNone) return false;
  local_.image_deferral = ImageDeferral::kNone;
  loader_.abort();
  if (std::exchange(restored_version_, std::nullopt)) {
    // The loaded part may be the last copy of sessions that the image lacks.
    if (store_.get_phase() != Store::Phase::kEmpty) store_.diverge("no node is left that can complete the snapshot");
  } else if (store_.get_generation() != 0) {  // Clearing the table takes a pass over its memory.
    store_.discard();
  }
  return true;
}

}  // namespace seawall::replication
