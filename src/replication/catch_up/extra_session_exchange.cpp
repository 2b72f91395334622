#include "replication/catch_up/extra_session_exchange.h"

#include <algorithm>
#include <iterator>

#include "replication/catch_up/pace.h"

namespace seawall::replication {
namespace {

/// Bounds a reply. Beyond it, one new id replaces all others.
constexpr size_t kSetIdCountMax = size_t{2} * kNodeCountMax;

void merge_set_ids(std::vector<uint64_t>& target, const std::vector<uint64_t>& source) {
  if (std::ranges::includes(target, source)) return;
  std::vector<uint64_t> merged;
  std::ranges::set_union(target, source, std::back_inserter(merged));
  target = std::move(merged);
}

/// View::id is random, so the ids of two views, and random ids, do not collide.
uint64_t compute_set_id(const Version& version) { return version.view.id + version.index; }

/// Returns true if `set_id` is the result of compute_set_id for a version of `chain`.
bool contains_set_id(const ViewChain& chain, uint64_t set_id) {
  return std::ranges::any_of(
      chain.links, [&](const ViewChain::Link& link) { return chain.contains({link.view, set_id - link.view.id}); });
}

}  // namespace

ExtraSessionExchange::ExtraSessionExchange(Core& core)
    : options_(core.options),
      table_(core.table),
      environment_(core.environment),
      counters_(core.counters),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      local_(core.local),
      outbox_(core.outbox) {}

void ExtraSessionExchange::handle_request(NodeId source, const ExtraSessionRequest& request) {
  if (!store_.is_verified() || request.partition_index >= table_.get_partition_count()) return;
  Bytes entries;
  uint64_t end_index = request.partition_index;
  size_t slot_count = 0;
  do {
    slot_count += table_.encode_extra_entries(end_index++, entries);
  } while (end_index < table_.get_partition_count() && slot_count < options_.extra_part_slot_count &&
           entries.size() < options_.chunk_bytes);
  const bool is_last = end_index == table_.get_partition_count();
  SetIds set_ids = local_.extra_set_ids;
  merge_set_ids(set_ids, local_.copied_set_ids);
  outbox_.send(source, ExtraSessionPart{request, is_last, entries, std::move(set_ids), end_index}, Channel::kBulk);
}

void ExtraSessionExchange::handle_part(NodeId source, const ExtraSessionPart& part) {
  const auto position = transfers_.find(source);
  if (position == transfers_.end() || position->second.request != part.request || !must_fetch_from(source)) return;
  store_.keep_extra_sessions(part.entries);
  merge_set_ids(local_.copied_set_ids, part.set_ids);
  // No node holds the set with a new id, so none skips the wait for sessions of an unknown origin.
  if (part.set_ids.empty() || local_.copied_set_ids.size() > kSetIdCountMax) {
    local_.copied_set_ids = {part.request.nonce};
  }
  Transfer& transfer = position->second;
  transfer.request.partition_index = std::max(part.request.partition_index + 1, part.end_index.value_or(0));
  transfer.request_time = kNever;
  transfer.is_complete = part.is_last;
  if (transfer.is_complete) merge_set_ids(local_.extra_set_ids, transfer.set_ids);
}

void ExtraSessionExchange::update_set_ids() {
  const bool is_full = local_.extra_set_ids.size() > kSetIdCountMax;
  const bool has_resubmitted = local_.summary.is_current && !local_.summary.has_extra_sessions;
  if (is_full || has_resubmitted) local_.extra_set_ids.clear();
  if (has_resubmitted) local_.copied_set_ids.clear();
  if (store_.get_phase() == Store::Phase::kRestored) restored_chain_ = store_.get_state().chain;
  if (counters_.divergences != 0) restored_chain_ = {};
  const uint64_t previous_count = std::exchange(extra_set_count_, store_.get_extra_set_count());
  if (is_full || previous_count != extra_set_count_) {
    // The restored version does not include the extra sessions of the previous process.
    const bool is_restored_set =
        !is_full && previous_count == 0 && restored_chain_.tip.is_set() && !store_.has_adopted_extra_sessions();
    merge_set_ids(local_.extra_set_ids,
                  {is_restored_set ? compute_set_id(restored_chain_.tip) : environment_.draw_token()});
  }
  if (store_.is_verified() && local_.extra_set_ids.empty()) restored_chain_ = {};
  adopt_ancestor_set_ids();
}

void ExtraSessionExchange::adopt_ancestor_set_ids() {
  if (!restored_chain_.tip.is_set()) return;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (!must_fetch_from(node.id)) continue;
    for (const uint64_t set_id : get_set_ids(node.id)) {
      if (local_.extra_set_ids.size() < kSetIdCountMax && contains_set_id(restored_chain_, set_id))
        merge_set_ids(local_.extra_set_ids, {set_id});
    }
  }
}

void ExtraSessionExchange::start_transfer(NodeId holder) {
  transfers_[holder] = {.holder_incarnation = peers_.get_peer(holder).summary.incarnation,
                        .request = {.nonce = environment_.draw_token()},
                        .is_first = !local_.summary.has_extra_sessions,
                        .set_ids = get_set_ids(holder)};
}

void ExtraSessionExchange::restart_outdated_transfers() {
  SetIds expected_ids = local_.extra_set_ids;
  for (const auto& [holder, transfer] : transfers_) {
    if (peers_.can_fetch_from(holder) && !transfer.is_complete) merge_set_ids(expected_ids, transfer.set_ids);
  }
  for (const auto& [holder, transfer] : transfers_) {
    if (!peers_.can_fetch_from(holder) || std::ranges::includes(expected_ids, get_set_ids(holder))) continue;
    start_transfer(holder);
    merge_set_ids(expected_ids, transfer.set_ids);
  }
}

/// Two branches count their ticks apart, so the holder must be in this node's view.
bool ExtraSessionExchange::must_fetch_from(NodeId node) const {
  const Summary& summary = peers_.get_peer(node).summary;
  return node != peers_.get_local_id() && summary.has_extra_sessions && summary.is_verified && !summary.is_current &&
         store_.is_verified() && summary.applied.view == store_.get_applied().view;
}

bool ExtraSessionExchange::has_only_copies(NodeId node) const {
  const Peer& peer = peers_.get_peer(node);
  return !peer.copied_set_ids.empty() && std::ranges::includes(local_.extra_set_ids, peer.copied_set_ids) &&
         std::ranges::includes(local_.extra_set_ids, peer.extra_set_ids);
}

void ExtraSessionExchange::update_transfers() {
  local_.unfetched_holders.reset();
  local_.first_unfetched_holders.reset();
  local_.superset_holders.reset();
  local_.copy_holders.reset();
  update_set_ids();
  if (local_.summary.is_current || !peers_.is_filter(peers_.get_local_id())) return transfers_.clear();
  std::erase_if(transfers_, [this](const auto& item) {
    const auto& [holder, transfer] = item;
    return !must_fetch_from(holder) || transfer.holder_incarnation != peers_.get_peer(holder).summary.incarnation;
  });
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (must_fetch_from(node.id) && peers_.can_fetch_from(node.id) && !transfers_.contains(node.id))
      start_transfer(node.id);
  }
  restart_outdated_transfers();
  for (const auto& [holder, transfer] : transfers_) {
    if (transfer.is_complete || !peers_.can_fetch_from(holder)) continue;
    const SetIds& holder_ids = get_set_ids(holder);
    local_.unfetched_holders.set(holder);
    local_.first_unfetched_holders.set(holder, transfer.is_first);
    local_.copy_holders.set(holder, has_only_copies(holder));
    local_.superset_holders.set(
        holder, holder_ids != local_.extra_set_ids && std::ranges::includes(holder_ids, local_.extra_set_ids));
  }
}

void ExtraSessionExchange::request_parts() {
  // The transfers that bring a new set go first. The others bring only copies, unless a holder failed during one.
  NodeSet holders;
  for (const auto& [holder, transfer] : transfers_) {
    holders.set(holder, local_.unfetched_holders.test(holder) &&
                            !std::ranges::includes(local_.extra_set_ids, transfer.set_ids));
  }
  if (holders.none()) holders = local_.unfetched_holders;
  for (auto& [holder, transfer] : transfers_) {
    if (!holders.test(holder) || clock_.is_recent(transfer.request_time, kPeerTimeout)) continue;
    if (!clock_.poll_timer(step_time_, get_step_interval(Pace::kFull))) return;
    transfer.request_time = step_time_ = clock_.get_now();
    outbox_.send(holder, transfer.request, Channel::kBulk);
  }
}

}  // namespace seawall::replication
