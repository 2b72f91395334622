#include "replication/views/view_change_responder.h"

namespace seawall::replication {

ViewChangeResponder::ViewChangeResponder(Core& core)
    : clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      local_(core.local),
      outbox_(core.outbox) {}

bool ViewChangeResponder::must_protect_image() const {
  if (local_.image_deferral == ImageDeferral::kProtected) return true;
  if (!local_.has_unread_image || store_.was_verified()) return false;
  const auto has_table = [this](NodeId node) {
    return node != peers_.get_local_id() && peers_.is_reachable(node) && peers_.get_peer(node).summary.stored.is_set();
  };
  const auto is_surviving_holder = [&](const RosterEntry& node) {
    return has_table(node.id) && peers_.get_peer(node.id).summary.is_survivor();
  };
  return !peers_.get_quorums().intersects_every_commit(peers_.count_nodes(has_table)) &&
         std::ranges::none_of(peers_.get_roster().nodes, is_surviving_holder);
}

void ViewChangeResponder::handle_hand_over(const HandOver& hand_over) {
  if (hand_over.view == view_.get_fence()) hand_over_time_ = clock_.get_now();
}

void ViewChangeResponder::handle_pre_vote(NodeId source, const PreVote& pre_vote) {
  if (!may_answer()) return;
  // A voter that did not hear the primary is already asking, and would win against the chosen successor.
  if (source != peers_.get_local_id() && clock_.is_recent(hand_over_time_, kLeaderTimeout)) return;
  if (peers_.is_voter(peers_.get_local_id()) && view_.find_leader()) return;
  outbox_.send(source, PreVoteAnswer{local_.summarize(), pre_vote.send_time});
}

void ViewChangeResponder::handle_fence(NodeId source, const Fence& fence) {
  if (!peers_.is_voter(source) || fence.summary.fence < view_.get_fence() || !may_answer()) return;
  view_.raise_fence(fence.summary.fence);
  view_.record_summary(source, fence.summary);
  if (fence.is_recovery && store_.get_stored().view != fence.summary.fence) view_.enter_recovery();

  FenceAnswer answer{.summary = local_.summarize(), .chain = store_.get_state().chain};
  if (!store_.is_from_disk()) {
    answer.merged = std::max(store_.get_merged(), store_.get_stored());
  }
  for (const LogEntry& entry : store_.get_log().get_tail())
    answer.uncommitted_batch_messages.emplace_back(*entry.message);
  outbox_.send(source, answer);
}

void ViewChangeResponder::update_intact_state() {
  // A node that has applied a batch of a view follows that view.
  if (store_.get_phase() != Store::Phase::kEmpty) view_.raise_fence(store_.get_applied().view);
  if (std::exchange(generation_, store_.get_generation()) != store_.get_generation()) {
    generation_time_ = clock_.get_now();
    confirmed_version_.reset();
  }
  if (!peers_.is_voter(peers_.get_local_id())) return;
  if (view_.is_in_recovery() && store_.is_verified() && store_.get_applied().view == view_.get_fence()) {
    // From here on it acknowledges as an intact voter, so losing its table again also loses that right.
    store_.mark_intact();
    view_.leave_recovery();
  }
  if (store_.is_verified() && !store_.is_intact()) regain_intactness();
}

std::optional<Version> ViewChangeResponder::find_confirmed_version() const {
  std::optional<Version> version;
  bool has_backup = false;
  for (const NodeId voter : peers_.get_voters()) {
    const Peer& peer = peers_.get_peer(voter);
    if (voter == peers_.get_local_id() || peer.answered_poll_time <= generation_time_ || !peers_.is_reachable(voter) ||
        !peer.summary.is_intact || peer.summary.fence != view_.get_fence()) {
      continue;
    }
    if (peer.summary.leadership == Leadership::kPrimary) version = peer.summary.stored;
    has_backup |= peer.summary.leadership == Leadership::kFollowing;
  }
  return has_backup ? version : std::nullopt;
}

void ViewChangeResponder::regain_intactness() {
  if (!confirmed_version_ || confirmed_fence_ != view_.get_fence()) {
    confirmed_version_ = find_confirmed_version();
    confirmed_fence_ = view_.get_fence();
  }
  if (!confirmed_version_ || !store_.has_applied(*confirmed_version_)) return;
  store_.mark_intact();
  outbox_.request_poll();
}

}  // namespace seawall::replication
