#include "replication/core/view_state.h"

namespace seawall::replication {

void ViewState::update_roster() {
  const bool has_caught_up = removal_version_ && *removal_version_ <= store_.get_applied();
  if (has_caught_up) removal_version_.reset();
  const bool ends_later_roster = store_.is_verified() && std::exchange(has_later_roster_, false);
  const bool has_changed =
      std::exchange(roster_revision_, store_.get_roster_revision()) != store_.get_roster_revision();
  if (!has_changed && !has_caught_up && !ends_later_roster) return;
  const Roster& replicated = store_.get_state().roster;
  // The roster predates this node.
  if (replicated.find_node(peers_.get_local_id()) == nullptr && !was_in_replicated_roster_) return;
  was_in_replicated_roster_ = true;
  adopt_roster(replicated, has_local_entry(replicated) && !removal_version_);
}

bool ViewState::has_local_entry(const Roster& roster) const {
  const RosterEntry* entry = roster.find_node(peers_.get_local_id());
  return entry != nullptr && entry->kind == local_entry_.kind && entry->name == local_entry_.name;
}

bool ViewState::try_adopt_later_roster(const Roster& roster) {
  if (!has_local_entry(roster)) return false;
  stop_leading();  // Its election has counted the quorums of the earlier roster.
  has_later_roster_ = true;
  adopt_roster(roster, /*lists_this_node=*/true);
  return true;
}

void ViewState::handle_removal(const Version& version) {
  if (!store_.was_verified() || version <= std::max(store_.get_applied(), store_.get_verified_version())) return;
  removal_version_ = version;
  adopt_roster(peers_.get_roster(), /*lists_this_node=*/false);
}

void ViewState::adopt_roster(Roster roster, bool lists_this_node) {
  if (!lists_this_node) std::erase_if(roster.nodes, [this](const auto& node) { return node.id == local_entry_.id; });
  if (roster == peers_.get_roster()) return;
  peers_.set_roster(roster);
  if (!peers_.is_voter(peers_.get_local_id())) stop_leading();
  environment_.apply_roster(peers_.get_roster());
}

void ViewState::record_summary(NodeId source, const Summary& summary) {
  peers_.record_summary(source, summary);
  if (source == peers_.get_local_id()) return;
  record_fence(summary.fence);
  // Other nodes are fenced only by a recovery view or by the log, so that a failed election does not unready them.
  if (peers_.is_voter(peers_.get_local_id())) raise_fence(summary.fence);
  if (!summary.is_leader() || !peers_.is_voter(source) || summary.fence < fence_) return;
  const std::optional<NodeId> leader = find_leader();
  if (!leader || peers_.get_peer(*leader).summary.fence <= summary.fence) leader_ = source;
}

void ViewState::raise_fence(const View& view) {
  if (view <= fence_) return;
  stop_leading();
  fence_ = view;
  record_fence(view);
}

void ViewState::record_fence(const View& view) {
  if (view <= foreign_fence_ || own_fences_.contains(view)) return;
  foreign_fence_ = view;
  own_fences_.erase(own_fences_.begin(), own_fences_.lower_bound(view));
}

void ViewState::start_election(const View& view) {
  SEAWALL_ASSERT(view > fence_ && peers_.is_voter(peers_.get_local_id()));
  own_fences_.insert(view);
  raise_fence(view);
  leadership_ = Leadership::kElecting;
}

void ViewState::become_primary() {
  SEAWALL_ASSERT(leadership_ == Leadership::kElecting && store_.is_intact());
  leadership_ = Leadership::kPrimary;
}

void ViewState::stop_leading() {
  if (is_primary()) {
    environment_.report_event(
        {EventKind::kPrimaryResigned, peers_.get_local_id(), 0, "this node is no longer the primary"});
  }
  leadership_ = Leadership::kNone;
}

std::optional<NodeId> ViewState::find_leader() const {
  if (is_leader()) return peers_.get_local_id();
  if (!leader_) return std::nullopt;
  const Peer& peer = peers_.get_peer(*leader_);
  const bool is_leading = peer.summary.is_leader() && peer.summary.fence >= fence_;
  return is_leading && clock_.is_recent_excluding_stall(peer.summary_time, kLeaderTimeout) ? leader_ : std::nullopt;
}

std::optional<NodeId> ViewState::find_primary() const {
  const std::optional<NodeId> leader = find_leader();
  if (!leader) return std::nullopt;
  const Leadership leadership = is_leader() ? leadership_ : peers_.get_peer(*leader).summary.leadership;
  return leadership == Leadership::kPrimary ? leader : std::nullopt;
}

std::optional<NodeId> ViewState::find_excluded_voter() const {
  const std::vector<NodeId>& voters = peers_.get_voters();
  const auto is_absent = [this](NodeId voter) { return store_.get_state().members.at(voter).incarnation == 0; };
  if (voters.size() < kVoterCountMax || std::ranges::count_if(voters, is_absent) != 1) return std::nullopt;
  return *std::ranges::find_if(voters, is_absent);
}

bool ViewState::is_excluded() const { return find_excluded_voter() == peers_.get_local_id(); }

bool ViewState::holds_every_commit() const {
  const View& view = store_.get_stored().view;
  const std::optional<NodeId> excluded = find_excluded_voter();
  const bool is_in_every_commit = own_fences_.contains(view) || (excluded && excluded != peers_.get_local_id());
  // A backup may have applied this change, and the quorums of its roster need not intersect those of this node's.
  const auto changes_roster = [](const LogEntry& entry) {
    return std::ranges::any_of(decode_batch(*entry.message).records,
                               [](const Record& record) { return std::holds_alternative<record::SetRoster>(record); });
  };
  return store_.is_intact() && is_in_every_commit && foreign_fence_ <= view &&
         std::ranges::none_of(store_.get_log().get_tail(), changes_roster);
}

bool ViewState::can_acknowledge() const {
  return peers_.is_voter(peers_.get_local_id()) && ((store_.is_intact() && !is_excluded()) || is_in_recovery());
}

NodeSet ViewState::find_missing_nodes() const {
  NodeSet nodes = store_.get_state().awaited_nodes;
  if (nodes.none()) return nodes;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (node.id == peers_.get_local_id() || peers_.is_reachable(node.id)) nodes.reset(node.id);
  }
  return nodes;
}

bool ViewState::has_witnesses() const {
  if (store_.get_state().awaited_nodes.any()) return false;
  return Quorums::is_voter_quorum(peers_.count_nodes([this](NodeId node) {
    const Summary& summary = peers_.get_peer(node).summary;
    return summary.is_intact && summary.fence >= fence_ && peers_.is_answering(node);
  }));
}

bool ViewState::can_serve(NodeId requester) const {
  if (store_.is_verified()) return true;
  const Summary& summary = peers_.get_peer(requester).summary;
  return store_.has_version() && summary.leadership == Leadership::kElecting && summary.fence == fence_;
}

}  // namespace seawall::replication
