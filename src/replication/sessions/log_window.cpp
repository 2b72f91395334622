#include "replication/sessions/log_window.h"

#include <algorithm>
#include <functional>
#include <vector>

namespace seawall::replication {
namespace {

constexpr int64_t kReserveDivisor = 8;

}  // namespace

LogWindow::LogWindow(Core& core)
    : clock_(core.clock), peers_(core.peers), view_(core.view), chunk_bytes_(core.options.chunk_bytes) {
  ready_times_.fill(kNever);
}

void LogWindow::record_entries(uint64_t index, SubmitKind kind, size_t size) {
  if (size == 0) return;
  unapplied_.push_back({index, kind, size});
  unapplied_bytes_.at(static_cast<size_t>(kind)) += size;
  for (auto& [filter, path] : paths_) path.record_sent(index, size);
}

void LogWindow::record_batch(uint64_t index) {
  for (auto& [filter, path] : paths_) path.record_sent(index, 0);
}

uint64_t LogWindow::get_applied_index(NodeId filter) const {
  const Version& applied = peers_.get_peer(filter).summary.applied;
  return applied.view == view_.get_fence() ? applied.index : 0;
}

/// A filter that returns from a network partition is not ready, although its delayed polls claim so.
void LogWindow::update_paths() {
  std::erase_if(paths_, [this](const auto& item) {
    const Peer& peer = peers_.get_peer(item.first);
    return !peer.summary.is_verified || clock_.has_elapsed(peer.summary_time, kMemberLease);
  });
  for (const NodeId filter : peers_.get_filters()) {
    const Peer& peer = peers_.get_peer(filter);
    Instant& ready_time = ready_times_.at(filter);
    if (peer.summary.health == Health::kReady &&
        (clock_.is_recent(ready_time, kMemberLease) || peers_.has_timely_polls(filter))) {
      ready_time = std::max(ready_time, peer.summary_time);
    }
    if (!peer.summary.is_verified || !peers_.is_reachable(filter)) continue;
    DelayWindow& path = paths_.try_emplace(filter, clock_, chunk_bytes_).first->second;
    path.record_acknowledgement(get_applied_index(filter), peer.summary_time);
  }
}

/// A filter whose lease has just ended still counts, or each withdrawal would permit the next. Without a ready filter,
/// the routers use the degraded ones.
NodeSet LogWindow::find_awaited_filters() const {
  NodeSet filters;
  for (const NodeId filter : peers_.get_filters()) {
    filters.set(filter, clock_.is_recent(ready_times_.at(filter), kMemberLease));
  }
  return filters.any() ? filters : peers_.find_used_filters(kMemberLease);
}

std::optional<NodeId> LogWindow::find_limiting_filter() const {
  const NodeSet awaited = find_awaited_filters();
  std::vector<NodeId> filters;
  for (const auto& [filter, path] : paths_) {
    if (awaited.test(filter) && !peers_.get_peer(filter).summary.is_draining) filters.push_back(filter);
  }
  if (filters.empty()) return std::nullopt;
  // A silent filter may be dead, so it is waited for only if all are silent.
  const auto is_reachable = [this](NodeId filter) { return peers_.is_reachable(filter); };
  if (std::ranges::any_of(filters, is_reachable)) std::erase_if(filters, std::not_fn(is_reachable));

  std::ranges::sort(filters, std::greater(), [this](NodeId filter) { return paths_.at(filter).get_free_bytes(); });
  const size_t required_count = std::min(filters.size(), awaited.count() - count_spare_nodes(awaited.count()));
  const auto is_congested = [this](NodeId filter) { return paths_.at(filter).is_congested(); };
  const bool waits_for_all_ready =
      filters.size() - static_cast<size_t>(std::ranges::count_if(filters, is_congested)) < required_count;
  for (size_t index = filters.size() - 1; waits_for_all_ready && index >= required_count; --index) {
    if (peers_.get_peer(filters[index]).summary.health == Health::kReady) return filters[index];
  }
  return filters[required_count - 1];
}

void LogWindow::update_window() {
  if (clock_.is_recent(update_time_, kBatchIntervalMin)) return;
  update_time_ = clock_.get_now();
  update_paths();
  limiting_filter_ = find_limiting_filter();
  const uint64_t applied_index = limiting_filter_ ? get_applied_index(*limiting_filter_) : UINT64_MAX;
  for (; !unapplied_.empty() && unapplied_.front().index <= applied_index; unapplied_.pop_front()) {
    unapplied_bytes_.at(static_cast<size_t>(unapplied_.front().kind)) -= unapplied_.front().size;
  }
}

size_t LogWindow::get_free_bytes(SubmitKind kind) const {
  if (!limiting_filter_) return chunk_bytes_;
  const DelayWindow& path = paths_.at(*limiting_filter_);
  const int64_t reserved_bytes =
      path.get_size() / kReserveDivisor - static_cast<int64_t>(unapplied_bytes_.at(static_cast<size_t>(kind)));
  return static_cast<size_t>(std::max({path.get_free_bytes(), reserved_bytes, int64_t{0}}));
}

}  // namespace seawall::replication
