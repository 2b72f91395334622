#include "replication/core/local_state.h"

#include "replication/core/fixed_mirrors.h"

namespace seawall::replication {

Summary LocalState::summarize() const {
  Summary result = summary;
  result.fence = view_.get_fence();
  if (store_.has_version()) {
    result.applied = store_.get_applied();
    result.stored = store_.get_stored();
  }
  result.leadership = !view_.is_leader() && view_.find_leader() ? Leadership::kFollowing : view_.get_leadership();
  result.is_verified = store_.is_verified();
  result.was_verified = store_.was_verified();
  result.is_intact = store_.is_intact();
  result.can_acknowledge = view_.can_acknowledge();
  result.is_excluded = view_.is_excluded();
  result.last_insert = store_.get_last_insert();
  result.wire_version = kWireFormatVersion;
  result.routing = routing;
  if (peers_.is_voter(peers_.get_local_id())) {
    const NodeSet trackers = find_fixed_mirror_trackers(peers_, routing);
    if (trackers.any()) result.routing->fixed_mirror_trackers = trackers;
  }
  if (image_deferral == ImageDeferral::kProtected) result.image_state = ImageState::kCommitted;
  const bool may_bootstrap = clock_.get_now() < bootstrap_deadline && peers_.is_voter(peers_.get_local_id());
  if (!store_.was_verified() && (may_bootstrap || stored_last_insert.is_set()))
    result.start_state = StartState{may_bootstrap, stored_last_insert};
  if (store_.get_retained_incarnation() != 0 && !store_.is_intact() &&
      summary.disk_rules.version >= store_.get_state().stored_rules.version) {
    result.retained_incarnation = store_.get_retained_incarnation();
  }
  if (!is_mirror_unspread && !peers_.is_filter(peers_.get_local_id()))
    result.confirmed_flow_count = confirmed_flow_count;
  return result;
}

SiteData LocalState::assess_reachable_data() const {
  if (store_.was_verified()) return SiteData::kSufficient;
  const Summary own_summary = summarize();
  const auto find_summary = [&](NodeId node) {
    if (node == peers_.get_local_id()) return &own_summary;
    return peers_.is_reachable(node) ? &peers_.get_peer(node).summary : nullptr;
  };
  // No data is known to be missing while a voter has yet to read its image.
  const auto has_deferred_image = [&](NodeId voter) {
    return find_summary(voter) != nullptr && find_summary(voter)->image_state == ImageState::kCommitted;
  };
  if (std::ranges::any_of(peers_.get_voters(), has_deferred_image)) return SiteData::kSufficient;
  return assess_site_data(peers_, find_summary);
}

bool LocalState::is_member() const {
  return store_.get_phase() != Store::Phase::kEmpty &&
         store_.get_state().members.at(peers_.get_local_id()).incarnation == summary.incarnation;
}

bool LocalState::lacks_rules_of(const Summary& peer) const {
  return peer.get_held_rule_version() >
         std::min(store_.get_state().active_rules.version, summary.get_held_rule_version());
}

Store::DirtyBits LocalState::get_dirty_bit_policy() const {
  return store_.is_verified() && clock_.get_now() < clear_dirty_until ? Store::DirtyBits::kClearCovered
                                                                      : Store::DirtyBits::kKeep;
}

}  // namespace seawall::replication
