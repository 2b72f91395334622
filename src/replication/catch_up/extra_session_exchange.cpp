#include "replication/catch_up/extra_session_exchange.h"

#include "replication/catch_up/pace.h"

namespace seawall::replication {

ExtraSessionExchange::ExtraSessionExchange(Core& core)
    : table_(core.table),
      environment_(core.environment),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      local_(core.local),
      outbox_(core.outbox) {}

void ExtraSessionExchange::handle_request(NodeId source, const ExtraSessionRequest& request) {
  if (!store_.is_verified() || request.partition_index >= table_.get_partition_count()) return;
  Bytes entries;
  table_.encode_extra_entries(request.partition_index, entries);
  const bool is_last = request.partition_index + 1 == table_.get_partition_count();
  outbox_.send(source, ExtraSessionPart{request, is_last, entries}, Channel::kBulk);
}

void ExtraSessionExchange::handle_part(NodeId source, const ExtraSessionPart& part) {
  const auto position = transfers_.find(source);
  if (position == transfers_.end() || position->second.request != part.request || !must_fetch_from(source)) return;
  store_.keep_extra_sessions(part.entries);
  Transfer& transfer = position->second;
  ++transfer.request.partition_index;
  transfer.request_time = kNever;
  transfer.is_complete = part.is_last;
}

/// Two branches count their ticks apart, so the holder must be in this node's view.
bool ExtraSessionExchange::must_fetch_from(NodeId node) const {
  const Summary& summary = peers_.get_peer(node).summary;
  return node != peers_.get_local_id() && summary.has_extra_sessions && summary.is_verified && !summary.is_current &&
         summary.wire_version && store_.is_verified() && summary.applied.view == store_.get_applied().view;
}

void ExtraSessionExchange::update_transfers() {
  local_.unfetched_holders.reset();
  local_.first_unfetched_holders.reset();
  if (local_.summary.is_current || !peers_.is_filter(peers_.get_local_id())) return transfers_.clear();
  std::erase_if(transfers_, [this](const auto& item) {
    const auto& [holder, transfer] = item;
    return !must_fetch_from(holder) || transfer.holder_incarnation != peers_.get_peer(holder).summary.incarnation;
  });
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (!must_fetch_from(node.id) || !peers_.can_fetch_from(node.id)) continue;
    const auto [position, is_new] = transfers_.try_emplace(node.id);
    Transfer& transfer = position->second;
    if (is_new) {
      transfer = {.holder_incarnation = peers_.get_peer(node.id).summary.incarnation,
                  .request = {.nonce = environment_.draw_token()},
                  .is_first = !local_.summary.has_extra_sessions};
    }
    local_.unfetched_holders.set(node.id, !transfer.is_complete);
    local_.first_unfetched_holders.set(node.id, !transfer.is_complete && transfer.is_first);
  }
}

void ExtraSessionExchange::request_parts() {
  for (auto& [holder, transfer] : transfers_) {
    if (!local_.unfetched_holders.test(holder) || clock_.is_recent(transfer.request_time, kPeerTimeout)) continue;
    if (!clock_.poll_timer(step_time_, get_step_interval(Pace::kFull))) return;
    transfer.request_time = step_time_ = clock_.get_now();
    outbox_.send(holder, transfer.request, Channel::kBulk);
  }
}

}  // namespace seawall::replication
