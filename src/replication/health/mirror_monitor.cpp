#include "replication/health/mirror_monitor.h"

namespace seawall::replication {
namespace {

/// With this many flows per tracker, a working link gets none of them with a probability below e^-8.
constexpr uint64_t kMissedFlowsPerTracker = 8;
/// Each offer of a dead link delays the joins of about a second.
constexpr Duration kWithdrawalMin = std::chrono::seconds(30);
constexpr uint32_t kDoublingCountMax = 5;

}  // namespace

void MirrorMonitor::handle_confirmed_flows(std::span<const SessionEntry> entries) {
  // So many different flows reach every working mirror link, and a repeated count then does no harm.
  constexpr size_t kCountedFlowCountMax = 1024;
  if (counted_flow_hashes_.size() >= kCountedFlowCountMax) {
    if (clock_.is_recent(clear_time_, kPeerTimeout)) return;  // Counting a burst would take 8% of this thread.
    counted_flow_hashes_.clear();
    clear_time_ = clock_.get_now();
  }
  for (const SessionEntry& entry : entries) {
    if (counted_flow_hashes_.size() == kCountedFlowCountMax) return;
    // A replay of summaries confirms established flows again, without any packet on a mirror link.
    if (const auto session = table_.find(entry.key); session && session->is_live) continue;
    const bool is_new = counted_flow_hashes_.insert(hash_session_key(table_.get_key_hash(), entry.key)).second;
    local_.confirmed_flow_count += is_new ? 1 : 0;
  }
}

void MirrorMonitor::handle_packet_time(Instant packet_time) {
  if (std::exchange(packet_time_, packet_time) != packet_time) reset_backoff();
}

void MirrorMonitor::reset_backoff() {
  missed_flow_count_ = 0;
  withdrawal_end_ = kNever;
  withdrawal_count_ = 0;
}

uint64_t MirrorMonitor::count_new_flows() {
  uint64_t new_count = 0;
  const SiteMap& sites = peers_.get_sites();
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    // Each site mirrors its own servers, and may have only one voter.
    if (sites.has_several_sites() ? !sites.is_local(node.id) : node.kind != NodeKind::kVoter) continue;
    const std::optional<uint64_t> count = peers_.get_peer(node.id).summary.confirmed_flow_count;
    if (!count) continue;
    uint64_t& previous_count = confirmed_flow_counts_.try_emplace(node.id, *count).first->second;
    new_count += *count - std::min(*count, std::exchange(previous_count, *count));
  }
  return new_count;
}

bool MirrorMonitor::update_unspread_state() {
  bool is_reported_by_voter = false;
  local_.is_mirror_unspread = clock_.is_recent(unspread_copy_time_, kProgressTimeout);
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (node.kind == NodeKind::kFilter || node.id == peers_.get_local_id() || !peers_.is_reachable(node.id)) continue;
    const Summary& summary = peers_.get_peer(node.id).summary;
    if (!summary.routing || summary.confirmed_flow_count) continue;
    // Non-voting trackers hear only the voters, which therefore repeat their reports.
    is_reported_by_voter |= node.kind == NodeKind::kVoter;
    local_.is_mirror_unspread |= node.kind != NodeKind::kVoter && peers_.is_voter(peers_.get_local_id());
  }
  return local_.is_mirror_unspread || is_reported_by_voter;
}

bool MirrorMonitor::update_withdrawal(Instant routed_since) {
  if (peers_.is_filter(peers_.get_local_id())) return false;
  missed_flow_count_ += count_new_flows();
  if (update_unspread_state()) reset_backoff();
  const bool is_withdrawn = clock_.get_now() < withdrawal_end_;
  // Flows are reported after their packets, so those just after this tracker's last packet predate its silence.
  if (is_withdrawn || clock_.is_recent(routed_since, kRouterReactionTime) ||
      clock_.is_recent(packet_time_, kResponseTimeout)) {
    missed_flow_count_ = 0;
  }
  const size_t tracker_count = peers_.get_roster().nodes.size() - peers_.get_filters().size();
  if (missed_flow_count_ < kMissedFlowsPerTracker * tracker_count ||
      clock_.is_recent(std::max(packet_time_, routed_since), kMemberLease)) {
    return is_withdrawn;
  }
  withdrawal_end_ = clock_.get_now() + kWithdrawalMin * (1U << std::min(withdrawal_count_++, kDoublingCountMax));
  return true;
}

}  // namespace seawall::replication
