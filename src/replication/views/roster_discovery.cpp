#include "replication/views/roster_discovery.h"

namespace seawall::replication {

RosterDiscovery::RosterDiscovery(Core& core)
    : clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      local_(core.local),
      outbox_(core.outbox) {
  local_.unlisted_nodes = core.options.unlisted_nodes;
}

bool RosterDiscovery::may_adopt_roster() const {
  return !store_.was_verified() && peers_.is_voter(peers_.get_local_id());
}

bool RosterDiscovery::is_newer(const Version& version) const {
  return version > std::max(store_.get_stored(), adopted_version_);
}

bool RosterDiscovery::try_start_answer(NodeId node) {
  Instant& answer_time = answer_times_.try_emplace(node, kNever).first->second;
  if (clock_.is_recent(answer_time, kPeerTimeout)) return false;
  answer_time = clock_.get_now();
  return true;
}

void RosterDiscovery::handle_unlisted_message(NodeId source, const Message& message) {
  if (!may_adopt_roster()) {
    SharedBytes notice = try_start_answer(source) ? encode_removal_notice() : nullptr;
    if (notice) outbox_.send_encoded(source, Channel::kLive, std::move(notice));
  } else if (const auto* poll = std::get_if<Poll>(&message)) {
    local_.unlisted_nodes.set(source, is_newer(poll->summary.applied));
    if (local_.unlisted_nodes.test(source) && try_start_answer(source)) outbox_.send(source, RosterRequest{});
  } else if (const auto* response = std::get_if<RosterResponse>(&message)) {
    if (is_newer(response->version) && view_.try_adopt_later_roster(response->roster))
      adopted_version_ = response->version;
  }
}

void RosterDiscovery::handle_request(NodeId source) {
  if (store_.has_version()) outbox_.send(source, RosterResponse{store_.get_applied(), store_.get_state().roster});
}

void RosterDiscovery::update_unlisted_nodes() {
  if (local_.unlisted_nodes.none()) return;
  local_.unlisted_nodes &= may_adopt_roster() ? ~peers_.get_roster().get_nodes() : NodeSet();
}

SharedBytes RosterDiscovery::encode_removal_notice() const {
  const bool has_replicated_roster = store_.is_verified() && store_.get_state().roster == peers_.get_roster();
  return has_replicated_roster ? encode_message(RemovalNotice{store_.get_applied()}) : nullptr;
}

}  // namespace seawall::replication
